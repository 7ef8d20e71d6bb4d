package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.timing.Timing;
import io.verdict.server.node.NodeConfig;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The lowest valid timing settings. */
class MinimalTimingTest {
  private static final Timing TIMING =
      new Timing(Timing.MIN_BASE_MILLIS, Timing.MIN_BASE_MILLIS, Timing.MIN_BASE_MILLIS);

  @Test
  void demotesNoIdleControllerWithSeveralEventLoops() {
    Scenario scenario = Scenario.startCluster(3, 3, 1);
    scenario.cluster.nodes.forEach(node -> restartNode(node, TIMING));
    scenario.runFor(Duration.ofSeconds(5));

    for (int count = 0; count < 100; count++) {
      scenario.runFor(Duration.ofMillis(30));
      assertThat(scenario.cluster.controllers)
          .flatMap(SimulatedNode::getLoops)
          .hasSize(6)
          .flatMap(loop -> loop.raft().getControllerImpairments())
          .isEmpty();
    }
  }

  static void restartNode(SimulatedNode node, Timing timing) {
    NodeConfig config = node.config;
    node.killProcess();
    node.setLoopCount(2);
    node.config =
        new NodeConfig(
            config.nodeId(),
            config.roles(),
            config.controllers(),
            config.listener(),
            config.advertisedListener(),
            config.rack(),
            config.shardCount(),
            timing);
    node.startProcess();
  }
}
