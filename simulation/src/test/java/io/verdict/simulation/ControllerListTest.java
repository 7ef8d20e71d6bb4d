package io.verdict.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ControllerListTest {
  private final Scenario scenario = Scenario.startCluster(5, 3, 1);

  @Test
  void oneShorterListRemovesNoVoter() {
    restartWithThreeControllers(1);

    // The restarted controller gets its leaderships back after 30 s.
    for (int count = 0; count < 60; count++) {
      scenario.runFor(Duration.ofSeconds(1));
      assertVoterCount(5);
    }
  }

  @Test
  void majorityWithTheSameListRemovesVoters() {
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      restartWithThreeControllers(nodeId);
    }
    scenario.cluster.nodes.subList(3, 5).forEach(SimulatedNode::killProcess);

    scenario.runFor(Duration.ofSeconds(10));

    assertVoterCount(3);
  }

  private void restartWithThreeControllers(int nodeId) {
    SimulatedNode node = scenario.cluster.nodes.get(nodeId);
    scenario.restartController(node, node.config.controllers().subList(0, 3));
  }

  private void assertVoterCount(int expectedCount) {
    for (int groupId = 0; groupId <= scenario.cluster.plan.shardCount(); groupId++) {
      assertThat(requireNonNull(scenario.cluster.nodes.get(0).findReplica(groupId)).getVoters())
          .hasSize(expectedCount);
    }
  }
}
