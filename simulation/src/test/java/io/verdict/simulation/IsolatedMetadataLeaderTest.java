package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.metadata.BrokerMetadata;
import java.time.Duration;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A metadata leader that can send, but receives nothing from other nodes. */
class IsolatedMetadataLeaderTest {
  @Test
  void marksNoOtherBrokerAsDown() {
    // The result depends on the phases of the brokers' heartbeats.
    for (int offsetMillis = 0; offsetMillis < 500; offsetMillis += 50) {
      checkIsolation(offsetMillis);
    }
  }

  private static void checkIsolation(int offsetMillis) {
    Scenario scenario =
        Scenario.startCluster(
            new ClusterPlan(3, 5, 3, 1, 1, ClusterPlan.createDefault(3, 5, 1).components()));
    scenario.runFor(Duration.ofSeconds(30).plusMillis(offsetMillis));
    SimulatedNode leader = Objects.requireNonNull(scenario.cluster.findLeader(GroupIds.METADATA));

    for (SimulatedNode node : scenario.cluster.nodes) {
      if (node != leader) {
        scenario.network.blockLink(node.getHost(), leader.getHost());
      }
    }

    for (int millis = 0; millis < 2_000; millis++) {
      scenario.runFor(Duration.ofMillis(1));
      var actual = scenario.cluster.getMetadata().getBrokers();
      assertAll(
          () ->
              assertThat(actual)
                  .filteredOn(broker -> broker.nodeId() != leader.getNodeId())
                  .allMatch(BrokerMetadata::alive));
    }
  }
}
