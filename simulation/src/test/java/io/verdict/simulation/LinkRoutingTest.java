package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.Aborted;
import io.verdict.client.FinalOutcome;
import io.verdict.client.VerdictAdmin;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.ControllerMessage.BrokerHeartbeat;
import io.verdict.protocol.message.MessageCodec;
import io.verdict.protocol.message.TunnelMessage.TunnelData;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.testkit.history.Event.Api;
import io.verdict.testkit.history.Event.Intent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One link stays failed, and its traffic takes a third node. Nodes 0 to 2 are controllers. */
class LinkRoutingTest {
  @ParameterizedTest(name = "from node {1} to node {2}, with {0} controllers")
  @CsvSource({
    "3, 3, 0", "3, 0, 3", "3, 4, 1", "3, 1, 4", "3, 1, 2", "3, 2, 1", "3, 3, 4", "1, 0, 1",
    "1, 1, 0"
  })
  void commitsContinueWhileOneDirectionIsBlocked(int controllerCount, int sourceId, int targetId) {
    Scenario scenario = Scenario.startCluster(controllerCount, 3, 3);
    CommitLoad load = new CommitLoad(scenario);

    scenario.network.blockLink("node" + sourceId, "node" + targetId);

    assertThat(load.measureLatencies(Duration.ofSeconds(2)).getMaxMillis()).isLessThan(2_500);
    assertThat(load.measureLatencies(Duration.ofSeconds(6)).getMaxMillis()).isLessThan(100);
    CommitLoad newProducers = new CommitLoad(scenario);
    assertThat(newProducers.measureLatencies(Duration.ofSeconds(1)).getMaxMillis()).isLessThan(100);
    assertThat(getRelayedNodeIds(scenario)).isNotEmpty().isSubsetOf(sourceId, targetId);

    scenario.network.healLinks();
    scenario.runFor(Duration.ofSeconds(5));
    assertThat(getRelayedNodeIds(scenario)).isNotEmpty();
    scenario.waitUntil(Duration.ofSeconds(15), () -> getRelayedNodeIds(scenario).isEmpty());
    scenario.checkPromises();
  }

  @Test
  void linkThatCompletesHandshakesButCarriesNoMessagesIsBypassed() {
    Scenario scenario = Scenario.startCluster(3, 3, 3);
    scenario.network.setInterceptor(
        (source, target, message) ->
            source.equals("node3") && target.equals("node1") ? Duration.ofHours(1).toNanos() : 0);
    scenario.runFor(Duration.ofSeconds(2));

    assertThat(new CommitLoad(scenario).measureLatencies(Duration.ofSeconds(6)).getMaxMillis())
        .isLessThan(100);
  }

  @Test
  void requestsOnASharedConnectionDoNotHideItsFailedDirection() {
    Scenario scenario = Scenario.startCluster(3, 3, 3);
    scenario.runFor(Duration.ofSeconds(1));

    scenario.network.blockLink("node3", "node4");
    scenario.runFor(Duration.ofSeconds(2));

    assertThat(scenario.cluster.nodes.get(3).getLoops())
        .allMatch(loop -> loop.context().cluster().getRelayedNodeIds().contains(4));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void newAdminClientThatReachesOnlyBrokersResolvesAKey(int controllerCount) {
    Scenario scenario = Scenario.startCluster(controllerCount, 3, 1);
    for (int controllerId = 0; controllerId < controllerCount; controllerId++) {
      scenario.network.partitionHosts(List.of("operator"), List.of("node" + controllerId));
    }
    VerdictAdmin admin =
        VerdictAdmin.open(
            scenario.cluster.createClientConfig(),
            scenario.context.simulator.startProcess("operator", 1).getLoops().get(0));

    CompletableFuture<?> status = admin.resolveKeyAsync("order");

    scenario.waitUntil(Duration.ofSeconds(10), status::isDone);
    assertThat(status).isCompleted();
  }

  @Test
  void failedRelayIsReplaced() {
    Scenario scenario = Scenario.startCluster(5, 3, 3);
    CommitLoad load = new CommitLoad(scenario);
    scenario.network.partitionHosts(List.of("node1"), List.of("node5"));
    scenario.runFor(Duration.ofSeconds(2));

    for (int relayId : List.of(0, 2, 3, 4, 6, 7)) {
      scenario.cluster.nodes.get(relayId).getProcess().pauseFor(Duration.ofSeconds(5));
      scenario.runFor(Duration.ofSeconds(4));
      assertThat(load.measureLatencies(Duration.ofMillis(400)).getMaxMillis())
          .as("while node %d is paused", relayId)
          .isLessThan(500);
      scenario.runFor(Duration.ofSeconds(3));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void isolatedRelayOfARecoveredLinkIsLeftWithinHalfTheHeartbeatTimeout(boolean relayStillSends) {
    Scenario scenario = Scenario.startCluster(3, 3, 3);
    List<String> relayHosts = new ArrayList<>();
    scenario.simulation.setInterceptor(
        (source, target, message) -> {
          if (source.equals("node3")
              && message instanceof TunnelData data
              && MessageCodec.INSTANCE.decode(data.message()) instanceof BrokerHeartbeat) {
            relayHosts.add(target);
          }
          return 0;
        });
    ClusterView view = scenario.cluster.nodes.get(3).getLoops().get(0).context().cluster();
    scenario.network.partitionHosts(List.of("node0"), List.of("node3"));
    scenario.waitUntil(Duration.ofSeconds(3), () -> !relayHosts.isEmpty());
    scenario.network.healLinks();
    scenario.runFor(Duration.ofSeconds(2));
    assertThat(view.getRelayedNodeIds()).contains(0);

    if (relayStillSends) {
      scenario.network.blockLink("node3", relayHosts.get(0));
    } else {
      scenario.network.isolateHost(relayHosts.get(0));
    }
    scenario.runFor(Duration.ofMillis(450));

    assertThat(view.getRelayedNodeIds()).doesNotContain(0);
  }

  @Test
  void backlogOnOneLinkChangesNoRoute() {
    Scenario scenario = Scenario.startCluster(3, 3, 1);
    scenario.network.setLinkDelay("node3", "node1", Duration.ofMillis(650), Duration.ofMillis(650));

    for (int count = 0; count < 100; count++) {
      scenario.runFor(Duration.ofMillis(50));
      assertThat(getRelayedNodeIds(scenario)).isEmpty();
    }
  }

  /** A client of release 0.1 opens no tunnels. */
  @Test
  void followerForwardsTheResolutionOfAClientWithoutRouting() {
    Scenario scenario = Scenario.startCluster(3, 3, 1);
    scenario.disableRouting();
    CheckoutAttempt attempt =
        scenario.startCheckout(scenario.openProducer(), Api.TRANSACTION, Intent.ABANDON);
    scenario.runFor(Duration.ofMillis(100));
    int shard = ((TransactionHandle) attempt.getHandle()).transactionId().shard();
    SimulatedNode leader = scenario.cluster.findLeader(GroupIds.getShardGroupId(shard));
    scenario.network.partitionHosts(List.of("resolver"), List.of(leader.getHost()));

    CompletableFuture<FinalOutcome> outcome = scenario.resolveHandle(attempt);

    scenario.waitUntil(Duration.ofSeconds(5), outcome::isDone);
    assertThat(outcome.join()).isInstanceOf(Aborted.class);
  }

  @Test
  void pausedNodeChangesNoRoute() {
    Scenario scenario = Scenario.startCluster(3, 3, 1);
    scenario.cluster.nodes.get(1).getProcess().pauseFor(Duration.ofSeconds(2));

    for (int count = 0; count < 100; count++) {
      scenario.runFor(Duration.ofMillis(50));
      assertThat(getRelayedNodeIds(scenario)).isEmpty();
    }
  }

  @Test
  void adminClientReachesTheMetadataLeaderThroughAnotherController() {
    Scenario scenario = Scenario.startCluster(3, 3, 1);
    String leaderHost = scenario.cluster.findLeader(GroupIds.METADATA).getHost();
    scenario.network.partitionHosts(List.of("operator"), List.of(leaderHost));
    String topic = scenario.simulation.workload.listPermanentPartitions().get(0).topic();

    CompletableFuture<?> result =
        new Resolver(scenario.context, scenario.cluster, "operator")
            .admin.performOperationAsync(new AdminOperation.DeleteTopic(topic));

    scenario.waitUntil(Duration.ofSeconds(3), result::isDone);
    assertThat(result).isCompleted();
  }

  private static List<Integer> getRelayedNodeIds(Scenario scenario) {
    return scenario.cluster.nodes.stream()
        .flatMap(node -> node.getLoops().stream())
        .flatMap(loop -> loop.context().cluster().getRelayedNodeIds().stream())
        .toList();
  }
}
