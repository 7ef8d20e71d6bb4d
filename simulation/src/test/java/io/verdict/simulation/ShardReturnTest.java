package io.verdict.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.message.RaftMessage;
import io.verdict.server.controller.RackPreference;
import io.verdict.server.node.ComponentConfigs;
import io.verdict.server.node.NodeLoop;
import io.verdict.server.raft.RaftConfig;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** When a shard returns to its preferred controller. Node N modulo 5 leads group N at first. */
class ShardReturnTest {
  /** A tenth of the default, so a deferred return is 60 s later. */
  private static final Duration REBALANCE_DELAY = ofSeconds(3);

  /** Also covers the averaging of the utilization. */
  private static final Duration RETURN_TIMEOUT = ofSeconds(15);

  private static final double MODERATE_UTILIZATION = 0.4;

  private Scenario scenario;
  private double utilization = MODERATE_UTILIZATION;

  @Test
  void loadedShardReturnsLateAfterACrash() {
    startLoadedCluster(List.of());
    getNode(1).killProcess();
    scenario.runFor(ofSeconds(1));
    getNode(1).startProcess();

    scenario.runFor(ofSeconds(62));
    assertThat(getLeaderId(1)).isEqualTo(2);

    scenario.waitUntil(ofSeconds(5), () -> getLeaderId(1) == 1);
  }

  @Test
  void loadedShardStaysAwayFromADemotedControllerUntilTheLoadEnds() {
    startLoadedCluster(List.of());
    scenario.network.setSendDelay(getNode(1).getHost(), ofMillis(100));
    scenario.waitUntil(ofSeconds(3), () -> getLeaderId(1) == 2);
    scenario.network.healLinks();

    scenario.runFor(RETURN_TIMEOUT);
    assertThat(getLeaderId(1)).isEqualTo(2);

    utilization = 0.02;
    scenario.waitUntil(RETURN_TIMEOUT, () -> getLeaderId(1) == 1);
  }

  @Test
  void loadedShardReturnsAfterAPlannedRestart() {
    startLoadedCluster(List.of());
    NodeLoop loop = getNode(1).findLoop(1);
    loop.context().loop().execute(loop.raft()::prepareShutdown);
    scenario.waitUntil(ofSeconds(1), () -> getLeaderId(1) == 2);
    getNode(1).killProcess();
    scenario.runFor(ofSeconds(1));
    getNode(1).startProcess();

    scenario.waitUntil(REBALANCE_DELAY.plusSeconds(2), () -> getLeaderId(1) == 1);
  }

  @Test
  void shardLeavesALeaderThatIsCloseToCongestion() {
    startLoadedCluster(List.of());
    pauseNodes(1);
    scenario.runFor(RETURN_TIMEOUT);
    assertThat(getLeaderId(1)).isEqualTo(2);

    utilization = 0.85;

    scenario.waitUntil(RETURN_TIMEOUT, () -> getLeaderId(1) == 1);
  }

  @Test
  void controllerDoesNotKeepOverTwiceItsShare() {
    startLoadedCluster(List.of());
    pauseNodes(1, 2);
    scenario.runFor(RETURN_TIMEOUT);
    assertThat(countLedShards(0)).isEqualTo(2);

    pauseNodes(4);

    scenario.waitUntil(RETURN_TIMEOUT, () -> countLedShards(0) <= 2);
    assertThat(scenario.cluster.findLeader(1)).isEqualTo(getNode(1));
  }

  @Test
  void loadedShardsReturnToThePreferredRack() {
    startLoadedCluster(List.of("rack1"));
    scenario.waitUntil(RETURN_TIMEOUT, () -> countLedShards(1) + countLedShards(4) == 5);

    pauseNodes(1, 4);
    assertThat(countLedShards(1) + countLedShards(4)).isZero();

    scenario.waitUntil(RETURN_TIMEOUT, () -> countLedShards(1) + countLedShards(4) == 5);
  }

  private void startLoadedCluster(List<String> preferredRacks) {
    ComponentConfigs defaults = ClusterPlan.createDefault(5, 3, 1).components();
    RaftConfig raft = defaults.raft();
    ComponentConfigs components =
        new ComponentConfigs(
            defaults.storage(),
            new RaftConfig(
                REBALANCE_DELAY.toNanos(),
                raft.maxMessageBytes(),
                raft.maxFollowerInFlightBytes(),
                raft.maxConnectionInFlightBytes(),
                raft.maxUncommittedBytes(),
                raft.catchUpBytesPerSecond()),
            defaults.controller().withRackPreference(new RackPreference(preferredRacks)),
            defaults.coordinator(),
            defaults.broker());
    scenario = Scenario.startCluster(new ClusterPlan(5, 3, 0, 5, 1, components), 3);
    scenario.cluster.controllers.forEach(this::regulateUtilization);
    scenario.runFor(ofSeconds(8));
  }

  /** Adjusts the cost of a message, so that the loop of group 1 has {@link #utilization}. */
  private void regulateUtilization(SimulatedNode node) {
    // Another number of loops after a restart would change the node's total.
    node.setLoopCount(node.getLoops().size());
    double[] costNanos = {100_000};
    scenario.context.scheduleRepeating(
        ofMillis(200),
        () -> {
          if (node.isServing() && !node.getProcess().isPaused()) {
            double current = node.findLoop(1).context().load().getUtilization();
            costNanos[0] *= Math.min(1.3, Math.sqrt(utilization / current));
            node.getProcess().setMessageCost(Duration.ofNanos((long) costNanos[0]));
          }
        });
  }

  /**
   * Drops the appends to the paused nodes. At the inflated cost of a message, the answers to that
   * backlog would silence a leader, and so move a further shard.
   */
  private void pauseNodes(int... nodeIds) {
    List<String> hosts = IntStream.of(nodeIds).mapToObj(id -> getNode(id).getHost()).toList();
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            message instanceof RaftMessage.Append && hosts.contains(target)
                ? SimulatedNetwork.Interceptor.DROP
                : 0);
    IntStream.of(nodeIds).forEach(nodeId -> getNode(nodeId).getProcess().pauseFor(ofSeconds(3)));
    scenario.runFor(ofSeconds(3));
    scenario.simulation.setInterceptor((source, target, message) -> 0);
  }

  private long countLedShards(int nodeId) {
    return IntStream.rangeClosed(1, 5).filter(groupId -> getLeaderId(groupId) == nodeId).count();
  }

  /** Returns -1 during an election. */
  private int getLeaderId(int groupId) {
    SimulatedNode leader = scenario.cluster.findLeader(groupId);
    return leader == null ? -1 : leader.getNodeId();
  }

  private SimulatedNode getNode(int nodeId) {
    return scenario.cluster.nodes.get(nodeId);
  }
}
