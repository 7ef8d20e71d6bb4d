package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.server.runtime.MemoryBudget;
import io.verdict.server.runtime.MemoryConfig;
import io.verdict.server.runtime.MemoryUse;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Each node has both roles, so its partitions and shards share one total. */
class NodeTotalTest {
  @Test
  void delaysOpensAndKeepsCommittingWhileStateFillsTheTotal() {
    Scenario scenario = Scenario.startClusterWithTinyStorage();
    SimulatedProducer existing = scenario.openProducer();
    scenario.runFor(Duration.ofSeconds(1));
    for (SimulatedNode node : scenario.cluster.nodes) {
      assertThat(getBudget(node, MemoryUse.OPEN_PRODUCERS).getUsedBytes()).isPositive();
    }

    reserveState(scenario, MemoryConfig.DEFAULT.heapBytes() / 4);
    SimulatedProducer added =
        new SimulatedProducer(
            scenario.context, scenario.cluster.createClientConfig(), 99, -1, 10_000);
    scenario.runFor(Duration.ofSeconds(2));
    assertThat(added.isOpen()).isFalse();
    scenario.commitTransaction(existing);

    reserveState(scenario, -MemoryConfig.DEFAULT.heapBytes() / 4);
    scenario.waitUntil(Duration.ofSeconds(10), added::isOpen);
  }

  private static void reserveState(Scenario scenario, long byteCount) {
    for (SimulatedNode node : scenario.cluster.nodes) {
      getBudget(node, MemoryUse.CONSUMER_OFFSETS).reserveBytes(byteCount);
      getBudget(node, MemoryUse.OPEN_PRODUCERS).reserveBytes(byteCount);
    }
  }

  private static MemoryBudget getBudget(SimulatedNode node, MemoryUse use) {
    return node.getLoops().get(0).context().getBudget(use);
  }
}
