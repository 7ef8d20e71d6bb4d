package io.verdict.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.Committed;
import io.verdict.protocol.message.RaftMessage;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.server.partition.read.ReadResult;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One event loop leads two compacted partitions, and only the followers of the first one fail. */
class BlockedCompactionTest {
  private static final int KEY_COUNT = 20;

  /** Each record fills a chunk. */
  private static final int VALUE_BYTES = 140 << 10;

  private static final Duration COMPACTION_TIME = Duration.ofSeconds(30);

  private final Scenario scenario = Scenario.startCluster(3, 5, 1);
  private final OutcomeClients clients = new OutcomeClients(scenario);
  private final List<SimulatedNode> failingFollowers = scenario.cluster.brokers.subList(1, 3);
  private int blockedGroupId;
  private int healthyGroupId;

  @BeforeEach
  void createTopics() {
    blockedGroupId = createTopic("blocked", 0, 1, 2);
    healthyGroupId = createTopic("healthy", 0, 3, 4);
  }

  @Test
  void passThatIsDueWithFullFollowersBlocksNoOtherPartition() {
    fillFollowerDisks();
    scenario.runFor(Duration.ofSeconds(2));
    compactTopic("blocked");

    assertHealthyTopicIsCompacted();
    failingFollowers.forEach(node -> node.disk.clearFaults());
    assertBlockedTopicIsCompacted();
  }

  @Test
  void passWhoseFollowersFillUpBlocksNoOtherPartition() {
    interceptFirstChunk(this::fillFollowerDisks, Duration.ofMillis(150).toNanos());
    compactTopic("blocked");

    assertHealthyTopicIsCompacted();
    failingFollowers.forEach(node -> node.disk.clearFaults());
    assertBlockedTopicIsCompacted();
  }

  @Test
  void passWithAnUncommittedChunkBlocksNoOtherPartition() {
    interceptFirstChunk(
        () -> failingFollowers.forEach(SimulatedNode::killProcess),
        SimulatedNetwork.Interceptor.DROP);
    compactTopic("blocked");

    assertHealthyTopicIsCompacted();
    failingFollowers.forEach(SimulatedNode::startProcess);
    assertBlockedTopicIsCompacted();
  }

  /** Every chunk gets {@code delayNanos}, so that the pass outlasts the detection of the fault. */
  private void interceptFirstChunk(Runnable fault, long delayNanos) {
    AtomicBoolean isInjected = new AtomicBoolean();
    scenario.simulation.setInterceptor(
        (source, target, message) -> {
          if (!(message instanceof RaftMessage.Append append)
              || append.groupId() != blockedGroupId
              || append.entries().stream()
                  .allMatch(entry -> entry.payload().length < VALUE_BYTES)) {
            return 0;
          }
          if (!isInjected.getAndSet(true)) {
            fault.run();
          }
          return delayNanos;
        });
  }

  private void fillFollowerDisks() {
    failingFollowers.forEach(node -> node.disk.limitUsableBytes(64 << 20));
  }

  private void assertHealthyTopicIsCompacted() {
    scenario.simulation.setInterceptor((source, target, message) -> 0);
    compactTopic("healthy");
    assertThat(scenario.cluster.findLeader(healthyGroupId))
        .isEqualTo(scenario.cluster.brokers.get(0));
    assertThat(isCompacted(healthyGroupId)).isTrue();
  }

  private void assertBlockedTopicIsCompacted() {
    scenario.runFor(COMPACTION_TIME);
    assertThat(isCompacted(blockedGroupId)).isTrue();
  }

  /** Returns whether only one of the last key's two records remains. */
  private boolean isCompacted(int groupId) {
    ReadResult result = clients.readBatches(groupId, KEY_COUNT - 1);
    assertThat(result.status()).isEqualTo(ReadResult.Status.OK);
    return result.batches().stream()
        .allMatch(
            batch -> MemoryRecords.readableRecords(batch).firstBatch().baseOffset() == KEY_COUNT);
  }

  private void compactTopic(String topic) {
    scenario.performOperation(
        new AdminOperation.ConfigureTopic(topic, Map.of("segment.ms", "1000"), List.of()));
    scenario.runFor(COMPACTION_TIME);
  }

  private int createTopic(String topic, int... brokerIndexes) {
    // Group ids that differ by 12 share an event loop on a node with up to 4 loops.
    scenario.performOperation(
        new AdminOperation.CreateTopic(topic, 12, 3, Map.of("cleanup.policy", "compact")));
    int[] nodeIds =
        Arrays.stream(brokerIndexes)
            .map(index -> scenario.cluster.brokers.get(index).getNodeId())
            .toArray();
    for (int[] targetIds : List.of(new int[] {nodeIds[0]}, nodeIds)) {
      scenario.performOperation(new AdminOperation.ReassignPartition(topic, 0, targetIds));
      scenario.runFor(Duration.ofSeconds(5));
    }
    var producer = clients.openProducer(null);
    for (int offset = 0; offset <= KEY_COUNT; offset++) {
      String key = "key" + Math.min(offset, KEY_COUNT - 1);
      var records = List.of(new ProducerRecord<>(topic, 0, key, "x".repeat(VALUE_BYTES)));
      assertThat(clients.waitFor(producer.commitRecordsAsync(topic + offset, null, records)))
          .isInstanceOf(Committed.class);
    }
    return requireNonNull(scenario.cluster.getMetadata().getTopic(topic)).groupIds()[0];
  }
}
