package io.verdict.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.verdict.server.coordinator.store.ShardMemory;
import io.verdict.server.runtime.MemoryBudget;
import io.verdict.server.runtime.MemoryConfig;
import io.verdict.server.runtime.MemoryUse;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A follower cannot refuse the state that leaders with other state admit for it. */
class MixedRoleMemoryTest {
  private static final long HEAP_BYTES = MemoryConfig.DEFAULT.heapBytes();

  /** The key filters, registrations and store writes of a controller. */
  private static final long FIXED_BYTES = HEAP_BYTES / 32 * 7;

  private static final List<MemoryUse> BROKER_USES =
      List.of(MemoryUse.SEQUENCES, MemoryUse.CONSUMER_OFFSETS, MemoryUse.OPEN_TRANSACTIONS);

  @ParameterizedTest
  @CsvSource({"3, 4, 3", "3, 3, 1", "3, 1, 1", "5, 5, 5"})
  void stateThatAnyLeadersAdmitFitsANodeWithBothRoles(
      int controllerCount, int brokerCount, int sharedNodeCount) {
    SimulatedCluster cluster = startCluster(controllerCount, brokerCount, sharedNodeCount);

    long admittedBytes = getMaxAvailableBytes(cluster.controllers, MemoryUse.OPEN_PRODUCERS);
    for (MemoryUse use : BROKER_USES) {
      admittedBytes += getMaxAvailableBytes(cluster.brokers, use);
    }

    assertThat(FIXED_BYTES + admittedBytes).isLessThanOrEqualTo(HEAP_BYTES / 8 * 5);
  }

  @Test
  void stateThatDifferentLeadersAdmitFitsTheirCommonFollower() {
    SimulatedCluster cluster = startCluster(3, 7, 0);

    long admittedBytes =
        BROKER_USES.stream().mapToLong(use -> getMaxAvailableBytes(cluster.brokers, use)).sum();

    assertThat(admittedBytes).isLessThanOrEqualTo(HEAP_BYTES / 8 * 5);
  }

  /** With two replicas, each peer shares other partitions with the third broker. */
  @Test
  @ExpectedToFail(
      value = "three brokers keep the full limits, even if their partitions differ",
      withExceptions = MultipleFailuresError.class)
  void stateThatTwoPeersAdmitFitsTheThirdBroker() {
    SimulatedCluster cluster = startCluster(3, 3, 0);

    long admittedBytes =
        BROKER_USES.stream().mapToLong(use -> getMaxAvailableBytes(cluster.brokers, use)).sum();

    assertAll(() -> assertThat(admittedBytes).isLessThanOrEqualTo(HEAP_BYTES / 8 * 5));
  }

  @ParameterizedTest
  @CsvSource({"3, 3, 0", "3, 3, 3", "1, 1, 1"})
  void keepsTheFullLimitsWithSeparateRolesOrEqualNodes(
      int controllerCount, int brokerCount, int sharedNodeCount) {
    SimulatedCluster cluster = startCluster(controllerCount, brokerCount, sharedNodeCount);

    assertThat(cluster.nodes)
        .extracting(node -> getBudget(node, MemoryUse.SEQUENCES).getLimitBytes())
        .containsOnly(HEAP_BYTES / 4);
  }

  @Test
  void controllerWithoutTheBrokerRoleOpensOnlyTheProducersThatFitBesideABrokersState() {
    int shardCount = 1;
    MemoryConfig memory =
        MemoryConfig.DEFAULT.withLimit(MemoryUse.OPEN_PRODUCERS, 2L * 80 * ShardMemory.EPOCH_BYTES);
    var components = ClusterPlan.createDefault(3, 3, 1).components().withMemory(memory);
    Scenario scenario = Scenario.startCluster(new ClusterPlan(3, 3, 1, shardCount, 1, components));

    scenario.openProducer();

    assertThatThrownBy(() -> IntStream.range(0, 30).forEach(index -> scenario.openProducer()))
        .hasMessageContaining("Timed out");
  }

  private static SimulatedCluster startCluster(
      int controllerCount, int brokerCount, int sharedNodeCount) {
    var components = ClusterPlan.createDefault(controllerCount, brokerCount, 1).components();
    Scenario scenario =
        new Scenario(
            new ClusterPlan(controllerCount, brokerCount, sharedNodeCount, 1, 1, components));
    scenario.waitUntil(
        ofSeconds(10), () -> scenario.cluster.getMetadata().getBrokers().size() == brokerCount);
    scenario.runFor(ofSeconds(1));
    return scenario.cluster;
  }

  private static long getMaxAvailableBytes(List<SimulatedNode> nodes, MemoryUse use) {
    return nodes.stream()
        .mapToLong(node -> getBudget(node, use).getAvailableBytes())
        .max()
        .orElseThrow();
  }

  private static MemoryBudget getBudget(SimulatedNode node, MemoryUse use) {
    return node.getLoops().get(0).context().getBudget(use);
  }
}
