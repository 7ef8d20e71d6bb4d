package io.verdict.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.Committed;
import io.verdict.protocol.message.RaftMessage;
import io.verdict.protocol.metadata.AdminOperation.CreateTopic;
import io.verdict.server.broker.Partition;
import io.verdict.server.broker.ReadResult;
import io.verdict.server.health.RecoveryProcedure;
import io.verdict.server.health.RecoveryProcedure.Findings;
import io.verdict.server.health.RecoveryProcedure.LogState;
import io.verdict.server.health.RecoveryProcedure.Survivor;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code verdict recover} while a survivor has a snapshot, but not all compacted records. */
class CompactedRecoveryTest {
  private static final int KEY_COUNT = 4;

  /** Each record fills a chunk. */
  private static final int VALUE_BYTES = 140 << 10;

  private final Scenario scenario = Scenario.startClusterWithSmallAppends(5, VALUE_BYTES);
  private final OutcomeClients clients = new OutcomeClients(scenario);
  private int groupId;

  @ParameterizedTest
  @CsvSource({"0, 3, 4", "0, 4, 3", "1, 3, 4", "1, 4, 3"})
  void continuesFromTheSurvivorThatHasTheCompactedRecords(
      int earlierPassCount, int completeIndex, int incompleteIndex) throws IOException {
    List<SimulatedNode> hosts = createTopic(5, earlierPassCount);
    SimulatedNode complete = hosts.get(completeIndex);
    SimulatedNode incomplete = hosts.get(incompleteIndex);
    complete.killProcess();
    interruptCopyAfterFirstChunk(incomplete);
    // The recovery discards entries that only this survivor has committed.
    scenario.simulation.monitor.excludeNode(incomplete);

    Findings findings = recoverWithout(hosts.subList(0, 3));

    assertThat(readKeys()).contains("key0", "key1", "key2", "key3");
    assertThat(findings.survivors())
        .filteredOn(survivor -> survivor.logState() == LogState.SUPERSEDED)
        .extracting(Survivor::nodeId)
        .contains(incomplete.getNodeId())
        .doesNotContain(complete.getNodeId());
    assertThat(incomplete.disk.listDirectory(""))
        .anyMatch(name -> name.startsWith("suspect-group-" + groupId));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void listsAndServesAnIncompleteOnlySurvivor(int earlierPassCount) throws IOException {
    List<SimulatedNode> hosts = createTopic(3, earlierPassCount);
    interruptCopyAfterFirstChunk(hosts.get(2));

    Findings findings = recoverWithout(hosts.subList(0, 2));
    commitRecord("new", "value");

    assertThat(readKeys()).contains("key0", "new");
    assertThat(findings.survivors())
        .filteredOn(survivor -> survivor.logState() == LogState.INCOMPLETE)
        .extracting(Survivor::groupId)
        .containsExactly(groupId);
  }

  @Test
  void keepsTheLatestSurvivorWhoseOldRecordsExpiredBeforeTheTopicWasCompacted() throws IOException {
    scenario.performOperation(new CreateTopic("table", 1, 5, Map.of()));
    groupId = requireNonNull(scenario.cluster.getMetadata().getTopic("table")).groupIds()[0];
    List<SimulatedNode> hosts = scenario.cluster.getHosts(groupId);
    commitRecord("expired", "value");
    scenario.runFor(Duration.ofSeconds(40));
    hosts.get(4).killProcess();
    configureTopic("retention.ms", "1000");
    scenario.runFor(Duration.ofSeconds(60));
    configureTopic("retention.ms", "-1");
    commitRecord("latest", "value");
    scenario.runFor(Duration.ofSeconds(40));
    assertThat(requireNonNull(hosts.get(3).findPartition(groupId)).getLogStartOffset())
        .isPositive();
    hosts.get(3).killProcess();
    configureTopic("cleanup.policy", "compact");

    recoverWithout(hosts.subList(0, 3));

    assertThat(readKeys()).containsExactly("latest");
  }

  private void configureTopic(String key, String value) {
    clients.waitFor(clients.admin.configureTopicAsync("table", Map.of(key, value), List.of()));
  }

  private List<SimulatedNode> createTopic(int replicationFactor, int passCount) {
    scenario.performOperation(
        new CreateTopic(
            "table",
            1,
            replicationFactor,
            Map.of("cleanup.policy", "compact", "min.cleanable.dirty.ratio", "0")));
    groupId = requireNonNull(scenario.cluster.getMetadata().getTopic("table")).groupIds()[0];
    for (int index = 0; index < KEY_COUNT; index++) {
      commitRecord("key" + index, "x".repeat(VALUE_BYTES));
    }
    if (passCount > 0) {
      compactTopic();
    }
    return scenario.cluster.getHosts(groupId);
  }

  private void compactTopic() {
    configureTopic("segment.ms", "1000");
    scenario.runFor(Duration.ofSeconds(60));
  }

  private void interruptCopyAfterFirstChunk(SimulatedNode follower) {
    follower.killProcess();
    commitRecord("later", "value");
    compactTopic();
    AtomicLong firstChunkIndex = new AtomicLong(Long.MAX_VALUE);
    scenario.simulation.setInterceptor(
        (source, target, message) -> {
          if (!target.equals(follower.getHost())
              || !(message instanceof RaftMessage.Append append)
              || append.groupId() != groupId) {
            return 0;
          }
          if (append.entries().stream().anyMatch(entry -> entry.payload().length > VALUE_BYTES)) {
            firstChunkIndex.accumulateAndGet(append.previousIndex(), Math::min);
          }
          return append.previousIndex() > firstChunkIndex.get()
              ? SimulatedNetwork.Interceptor.DROP
              : 0;
        });
    follower.startProcess();
    scenario.runFor(Duration.ofSeconds(5));
    assertThat(requireNonNull(follower.findReplica(groupId)).getLogReader().getBaseIndex())
        .isPositive();
  }

  private Findings recoverWithout(List<SimulatedNode> lostNodes) throws IOException {
    lostNodes.forEach(SimulatedNode::eraseDisk);
    scenario.simulation.setInterceptor((source, target, message) -> 0);
    scenario.simulation.monitor.resetHistory();
    scenario.cluster.startNodes();
    // Every replica is appointed once, and tries to adopt the best log.
    scenario.runFor(Duration.ofMinutes(2));
    Findings findings =
        new RecoveryProcedure(clients.admin, new SimulatedWaiter(scenario)).recoverCluster();
    scenario.runFor(Duration.ofSeconds(30));
    scenario.waitUntilReplicated();
    return findings;
  }

  private void commitRecord(String key, String value) {
    var producer = clients.openProducer(null);
    var records = List.of(new ProducerRecord<>("table", key, value));
    assertThat(clients.waitFor(producer.commitRecordsAsync(key, null, records)))
        .isInstanceOf(Committed.class);
    clients.waitFor(producer.closeAsync());
    scenario.runFor(Duration.ofSeconds(1));
  }

  private Set<String> readKeys() {
    SimulatedNode leader = requireNonNull(scenario.cluster.findLeader(groupId));
    Partition partition = requireNonNull(leader.findPartition(groupId));
    Set<String> keys = new TreeSet<>();
    for (long offset = partition.getLogStartOffset(); offset < partition.getLogEndOffset(); ) {
      ReadResult result = clients.readBatches(groupId, offset);
      assertThat(result.nextOffset()).as("%s", result.status()).isGreaterThan(offset);
      result
          .batches()
          .forEach(
              batch ->
                  MemoryRecords.readableRecords(batch)
                      .records()
                      .forEach(record -> keys.add(Utils.utf8(record.key()))));
      offset = result.nextOffset();
    }
    return keys;
  }
}
