package io.verdict.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.Committed;
import io.verdict.client.Transaction;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.CoordinatorMessage.PushOutcome;
import io.verdict.protocol.metadata.AdminOperation.CreateTopic;
import io.verdict.server.recovery.plan.Findings;
import io.verdict.server.recovery.plan.RecoveryPlan;
import io.verdict.testkit.simulator.SimulatedNetwork.Interceptor;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The surviving controller lacks an acknowledged commit that is open in one of its two partitions.
 */
class MarkedCommitTest {
  private final Scenario scenario = Scenario.startCluster(3, 3, 1);
  private final SimulatedCluster cluster = scenario.cluster;
  private final OutcomeClients clients = new OutcomeClients(scenario);

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void deliversBothRecordsOnlyIfOneHasAMarker(boolean hasMarker, boolean survivorKnowsEpoch)
      throws IOException {
    scenario.performOperation(new CreateTopic("payments", 2, 3, Map.of()));
    int[] groupIds = requireNonNull(cluster.getMetadata().getTopic("payments")).groupIds();
    SimulatedNode survivor = cluster.controllers.get(2);
    if (!survivorKnowsEpoch) {
      survivor.killProcess();
    }
    var producer = clients.openProducer(null);
    scenario.runFor(Duration.ofSeconds(1));
    survivor.killProcess();
    scenario.runFor(Duration.ofSeconds(3));
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            message instanceof PushOutcome push && (!hasMarker || push.groupId() == groupIds[1])
                ? Interceptor.DROP
                : 0);
    Transaction transaction = producer.beginTransaction();
    producer.sendRecord(transaction, new ProducerRecord<>("payments", 0, "first", "order"));
    producer.sendRecord(transaction, new ProducerRecord<>("payments", 1, "second", "order"));
    assertThat(clients.waitFor(producer.commitTransactionAsync(transaction)))
        .isInstanceOf(Committed.class);
    scenario.runFor(Duration.ofSeconds(1));
    cluster.controllers.subList(0, 2).forEach(SimulatedNode::eraseDisk);

    RecoveryPlan plan = new SimulatedRecovery(scenario).applyPlan(List.of());
    scenario.simulation.setInterceptor((source, target, message) -> 0);
    cluster.startNodes();
    scenario.runFor(Duration.ofSeconds(20));

    assertThat(plan.findings().undeliveredBatches())
        .flatMap(Findings.UndeliveredBatch::recordKeys)
        .isEqualTo(hasMarker ? List.of() : List.of("first", "second"));
    for (int groupId : groupIds) {
      assertThat(cluster.findLeader(groupId).findPartition(groupId).listOpenTransactions(1))
          .isEmpty();
      assertThat(clients.countRecords(groupId)).isEqualTo(hasMarker ? 1 : 0);
    }
    clients.assertError(
        clients.admin.resolveOutcomeAsync(transaction.getHandle()), ErrorCode.OUTCOME_LOST);
  }
}
