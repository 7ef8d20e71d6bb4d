package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.Committed;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.message.AuditMessage.MarkerPage;
import io.verdict.protocol.message.AuditMessage.PartitionEvent;
import io.verdict.protocol.message.AuditMessage.ReadMarkers;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.format.LoggedCommit;
import io.verdict.server.coordinator.format.StateLogEntry;
import io.verdict.server.raft.Replica;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** The state log shows which records of a commit a recovery has lost. */
class AuditEvidenceTest {
  /** What the state log and the recovered partition store after the transaction began. */
  private record Evidence(
      TransactionId transactionId,
      int groupId,
      List<LoggedCommit> commits,
      List<PartitionEvent> events) {}

  @Test
  void commitWithLostRecordsDiffersFromOneWithoutRecords() throws IOException {
    Evidence afterLoss = commitAndRecover(/* recordCount= */ 1);
    Evidence withoutRecords = commitAndRecover(/* recordCount= */ 0);

    assertThat(afterLoss.events()).isEqualTo(withoutRecords.events()).isEmpty();
    assertThat(afterLoss.commits())
        .singleElement()
        .satisfies(
            commit -> {
              assertThat(commit.transactionId()).isEqualTo(afterLoss.transactionId());
              assertThat(commit.idempotencyKey()).isEqualTo("order");
              assertThat(commit.participantGroupIds()).containsExactly(afterLoss.groupId());
              assertThat(commit.offsets()).containsExactly(0);
              assertThat(commit.wallClockMillis()).isPositive();
            });
    assertThat(withoutRecords.commits().get(0).participantGroupIds()).isEmpty();
  }

  /** Commits while one broker is down, and continues the partition from that broker's replica. */
  private static Evidence commitAndRecover(int recordCount) throws IOException {
    Scenario scenario = Scenario.startCluster(3, 3, 1);
    SimulatedCluster cluster = scenario.cluster;
    OutcomeClients clients = new OutcomeClients(scenario);
    clients.createTopic();
    int groupId = cluster.getMetadata().getTopic("outcomes").groupIds()[0];
    VerdictProducer<String, String> producer = clients.openProducer(null);
    cluster.brokers.get(2).killProcess();
    scenario.runFor(Duration.ofSeconds(3));

    Transaction transaction = producer.beginTransaction("order", null);
    TransactionId id = transaction.getHandle().transactionId();
    int shardGroupId = GroupIds.getShardGroupId(id.shard());
    Replica shard = cluster.findLeader(shardGroupId).findReplica(shardGroupId);
    long firstIndex = shard.getAppliedIndex() + 1;
    for (int count = 0; count < recordCount; count++) {
      producer.sendRecord(transaction, new ProducerRecord<>("outcomes", "order"));
    }
    assertThat(clients.waitFor(producer.commitTransactionAsync(transaction)))
        .isInstanceOf(Committed.class);
    scenario.runFor(Duration.ofSeconds(1));
    assertThat(clients.countRecords(groupId)).isEqualTo(recordCount);

    for (SimulatedNode broker : cluster.brokers.subList(0, 2)) {
      broker.killProcess();
      broker.eraseDisk();
    }
    new SimulatedRecovery(scenario).recoverCluster();
    scenario.waitUntilReplicated();
    MarkerPage page =
        (MarkerPage)
            clients.sendRequest(
                cluster.findLeader(groupId), groupId, new ReadMarkers(0, groupId, 0));
    assertThat(page.isServing()).isTrue();
    return new Evidence(id, groupId, listCommits(shard, firstIndex), page.events());
  }

  private static List<LoggedCommit> listCommits(Replica shard, long firstIndex) {
    List<LoggedCommit> commits = new ArrayList<>();
    for (long index = firstIndex; index <= shard.getAppliedIndex(); index++) {
      LogEntry entry = shard.getLogReader().getCachedEntry(index);
      if (entry.type() == LogEntry.Type.COMMAND) {
        commits.addAll(StateLogEntry.decodePayload(entry.payload()).listCommits());
      }
    }
    return commits;
  }
}
