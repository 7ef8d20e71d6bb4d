package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.server.node.ComponentConfigs;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.MemoryConfig;
import io.verdict.server.runtime.MemoryUse;
import io.verdict.server.wal.StorageConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** Each producer sends one request. All times are simulated. */
class StockBackPressureTest {
  private static final TopicPartition PARTITION = new TopicPartition("events", 0);

  private final List<Errors> results = new ArrayList<>();
  private Scenario scenario;
  private SimulatedNode leader;
  private LoopContext leaderLoop;

  @Test
  void delaysProducersInsteadOfExhaustingTheMemoryForWrites() {
    startCluster(MemoryConfig.DEFAULT.withLimit(MemoryUse.WRITES, 4 << 20));

    sendBatches(80, 100_000);

    scenario.waitUntil(
        Duration.ofSeconds(10),
        () -> {
          assertThat(leaderLoop.getBudget(MemoryUse.WRITES).isHalfUsed())
              .as("native producers would get the least credit")
              .isFalse();
          return results.size() == 80;
        });
    assertThat(results).containsOnly(Errors.NONE);
  }

  @Test
  void pacesBulkProducersWithMoreInFlightThanTheLoopQueues() {
    startCluster(MemoryConfig.DEFAULT);
    leaderLoop
        .loop()
        .execute(
            () ->
                leaderLoop
                    .loop()
                    .scheduleRepeating(
                        Duration.ofMillis(1).toNanos(),
                        () ->
                            leaderLoop
                                .background()
                                .recordCommitWrite(100, leaderLoop.loop().getMonotonicNanos())));
    scenario.runFor(Duration.ofMillis(200));

    sendBatches(40, 900_000);

    // The paced rate starts at 8 MiB/s, and grows by a tenth every 50 ms.
    scenario.runFor(Duration.ofMillis(500));
    assertThat(results).hasSizeLessThan(10);
    scenario.waitUntil(Duration.ofSeconds(10), () -> results.size() == 40);
    assertThat(results).containsOnly(Errors.NONE);
  }

  private void startCluster(MemoryConfig memory) {
    ComponentConfigs components =
        ComponentConfigs.DEFAULT
            .withStorage(StorageConfig.createForHeap(memory.heapBytes()))
            .withMemory(memory);
    scenario = Scenario.startCluster(new ClusterPlan(1, 3, 0, 1, 1, components));
    new BlockingKafkaClient(scenario, /* isJava= */ true)
        .callNode(
            scenario.cluster.brokers.get(0), KafkaRequests.createTopicCreation(PARTITION.topic()));
    scenario.runFor(Duration.ofSeconds(2));
    int groupId = scenario.cluster.getMetadata().getTopic(PARTITION.topic()).groupIds()[0];
    leader = scenario.cluster.findLeader(groupId);
    leaderLoop =
        leader.getLoops().stream()
            .map(loop -> loop.context())
            .filter(context -> context.ownsGroup(groupId))
            .findFirst()
            .orElseThrow();
  }

  private void sendBatches(int producerCount, int batchBytes) {
    for (int producer = 0; producer < producerCount; producer++) {
      var client = new BlockingKafkaClient(scenario, /* isJava= */ true, "bulk-" + producer);
      MemoryRecords batch =
          MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[batchBytes]));
      client.connections.sendToNode(
          leader.getNodeId(),
          KafkaRequests.createProduce(null, PARTITION, batch),
          (error, response) -> results.add(error));
    }
  }
}
