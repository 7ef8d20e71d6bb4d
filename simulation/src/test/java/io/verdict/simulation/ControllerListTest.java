package io.verdict.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.verdict.client.VerdictAdmin;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.metadata.ClusterDescription.Controller;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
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

  @Test
  void commitsAfterEachStepOfARemoval() {
    SimulatedProducer producer = scenario.openProducer();
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      restartWithThreeControllers(nodeId);
      scenario.commitTransaction(producer);
    }
    scenario.cluster.nodes.subList(3, 5).forEach(SimulatedNode::killProcess);
    scenario.runFor(Duration.ofSeconds(10));
    scenario.commitTransaction(producer);
    for (SimulatedNode broker : scenario.cluster.brokers) {
      scenario.restartController(broker, broker.config.controllers().subList(0, 3));
      scenario.commitTransaction(producer);
    }

    assertVoterCount(3);
  }

  @Test
  void seesEveryQuorumWithAShorterList() {
    restartWithThreeControllers(0);

    ClusterView cluster = scenario.cluster.nodes.get(0).getLoops().get(0).context().cluster();
    var actual = listElectedGroupIds();
    assertAll(() -> assertThat(actual).allMatch(cluster::hasQuorum));
  }

  @Test
  void everyLogHasALeaderWhileTheLastRemainingControllerRestarts() {
    restartWithThreeControllers(0);
    restartWithThreeControllers(1);
    // The restarted controllers get their leaderships back after 30 s.
    scenario.runFor(Duration.ofSeconds(40));

    scenario.cluster.nodes.get(2).killProcess();
    scenario.runFor(Duration.ofSeconds(10));

    ClusterView cluster = scenario.cluster.brokers.get(0).getLoops().get(0).context().cluster();
    var actual = listElectedGroupIds();
    assertAll(() -> assertThat(actual).allMatch(cluster::hasQuorum));
  }

  @Test
  void clientWithAShorterListLooksUpKeys() {
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      restartWithThreeControllers(nodeId);
    }
    VerdictAdmin admin =
        VerdictAdmin.open(
            Map.of("bootstrap.servers", scenario.cluster.nodes.get(0).config.listener().toString()),
            scenario.context.simulator.startProcess("application", 1).getLoops().get(0));

    var lookups =
        IntStream.range(0, 20).mapToObj(index -> admin.lookupKeyAsync("order-" + index)).toList();
    scenario.runFor(Duration.ofSeconds(10));

    assertAll(() -> assertThat(lookups).allMatch(CompletableFuture::isDone));
    assertThat(lookups).noneMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void keepsRemovedControllersAcrossRestartsUntilTheyHaveLostTheirVotes() {
    SimulatedNode node = scenario.cluster.nodes.get(0);
    var removed = node.config.controllers().subList(3, 5);
    restartWithThreeControllers(0);
    restartWithThreeControllers(0);
    assertUnlistedControllers(node, removed);

    restartWithThreeControllers(1);
    restartWithThreeControllers(2);
    scenario.cluster.nodes.subList(3, 5).forEach(SimulatedNode::killProcess);
    scenario.runFor(Duration.ofSeconds(10));

    assertUnlistedControllers(node, List.of());
  }

  private static void assertUnlistedControllers(SimulatedNode node, List<Controller> expected) {
    assertThat(node.getLoops())
        .isNotEmpty()
        .map(
            loop -> requireNonNull(loop.context().cluster().getDescription()).unlistedControllers())
        .containsOnly(expected);
  }

  private List<Integer> listElectedGroupIds() {
    return IntStream.rangeClosed(0, scenario.cluster.plan.shardCount()).boxed().toList();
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
