package io.verdict.server.controller;

import static io.verdict.server.controller.ControllerCluster.CONTROLLER_IDS;
import static io.verdict.server.controller.ControllerCluster.FIRST_BROKER_ID;
import static io.verdict.server.controller.ControllerCluster.SHARD_GROUP_ID;
import static io.verdict.server.controller.ControllerCluster.getAddress;
import static io.verdict.server.controller.ControllerCluster.getHost;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.cluster.ClusterClient;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.ControllerMessage.Ping;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.RaftMessage.Suspicion;
import io.verdict.protocol.message.RaftMessage.Vote;
import io.verdict.protocol.metadata.AdminOperation.CreateTopic;
import io.verdict.protocol.metadata.AdminOperation.DeleteTopic;
import io.verdict.protocol.metadata.AdminOperation.Rebalance;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.net.Peer;
import io.verdict.server.raft.Replica;
import io.verdict.testkit.simulator.SimulatedNetwork.Interceptor;
import io.verdict.testkit.simulator.SimulatedProcess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterClientTest {
  private final ControllerCluster cluster = new ControllerCluster(1, 3).createTopic(6);
  private final ClusterClient client = cluster.client;

  private List<Integer> recordRouteChanges() {
    List<Integer> groupIds = new ArrayList<>();
    client.addListener(
        new ClusterView.Listener() {
          @Override
          public void onRouteChange(int groupId) {
            groupIds.add(groupId);
          }
        });
    return groupIds;
  }

  private Connection openConnection(int groupId) {
    cluster.runUntil(() -> client.getConnection(client.getLeaderId(groupId), groupId) != null);
    return client.getConnection(client.getLeaderId(groupId), groupId);
  }

  @Test
  void bootstrapsPastDeadAndPausedServers() {
    cluster.getNode(FIRST_BROKER_ID).process.kill();
    cluster.getNode(FIRST_BROKER_ID + 1).process.pause();
    for (int count = 0; count < 6; count++) {
      ClusterClient second =
          cluster.startClient(
              List.of(getAddress(FIRST_BROKER_ID), getAddress(FIRST_BROKER_ID + 1), getAddress(1)));
      assertThat(cluster.runUntil(() -> second.getMetadata().getTopic("orders") != null))
          .isLessThan(ofSeconds(1));
    }
  }

  private boolean confirmMetadata(ControllerCluster.Node node) {
    List<Boolean> results = new ArrayList<>();
    node.process.getLoops().get(0).execute(() -> node.view.confirmMetadata(results::add));
    cluster.runUntil(() -> !results.isEmpty());
    return results.get(0);
  }

  @Test
  void confirmsNoMetadataThroughADeposedLeader() {
    ControllerCluster.Node broker = cluster.getNode(FIRST_BROKER_ID);
    assertThat(confirmMetadata(broker)).isTrue();

    List<Integer> isolatedIds = List.of(FIRST_BROKER_ID, cluster.getMetadataLeaderId());
    for (int nodeId : cluster.listNodeIds()) {
      if (!isolatedIds.contains(nodeId)) {
        for (int isolatedId : isolatedIds) {
          cluster.simulator.getNetwork().blockLink(getHost(nodeId), getHost(isolatedId));
          cluster.simulator.getNetwork().blockLink(getHost(isolatedId), getHost(nodeId));
        }
      }
    }
    assertThat(confirmMetadata(broker)).isFalse();
    assertThat(broker.view.isMetadataCaughtUp()).isTrue();

    cluster.simulator.getNetwork().healLinks();
    cluster.simulator.runFor(ofSeconds(10));
    assertThat(confirmMetadata(broker)).isTrue();
  }

  @Test
  void namesUnreachableBootstrapServer() {
    cluster.getNode(FIRST_BROKER_ID).process.kill();
    ClusterClient second = cluster.startClient(List.of(getAddress(FIRST_BROKER_ID)));
    cluster.simulator.runFor(ofSeconds(1));
    assertThat(second.getDescription()).isNull();
    assertThat(second.getLastConnectionError()).contains(getAddress(FIRST_BROKER_ID).toString());
  }

  @Test
  void connectsToLoopThatOwnsGroupAndReportsUnsentRoutes() {
    List<Integer> routeChanges = recordRouteChanges();
    List<Integer> groupIds =
        Arrays.stream(cluster.getMetadata().getTopic("orders").groupIds()).boxed().toList();
    assertThat(groupIds).noneMatch(groupId -> client.sendToLeader(groupId, new Ping()));
    cluster.runUntil(() -> routeChanges.containsAll(groupIds));
    for (int groupId : groupIds) {
      Peer peer = openConnection(groupId).getPeer();
      assertThat(peer.node().nodeId()).isEqualTo(client.getLeaderId(groupId));
      assertThat(peer.loopIndex()).isEqualTo(GroupIds.getLoopIndex(groupId, peer.loopCount()));
    }
  }

  @Test
  void replacesBlackHoledConnection() {
    PartitionMetadata partition = cluster.getPartition(0);
    Connection connection = openConnection(partition.groupId());
    List<Integer> routeChanges = recordRouteChanges();
    cluster.simulator.getNetwork().blockLink(getHost(partition.leaderId()), "client0");
    assertThat(cluster.runUntil(() -> !connection.isOpen())).isLessThan(ofSeconds(6));
    cluster.simulator.getNetwork().healLinks();
    cluster.runUntil(() -> routeChanges.contains(partition.groupId()));
    assertThat(client.sendToLeader(partition.groupId(), new Ping())).isTrue();
  }

  @Test
  void sendsNothingToAnotherClusterAtKnownAddress() throws IOException {
    int leaderId = client.getLeaderId(SHARD_GROUP_ID);
    openConnection(SHARD_GROUP_ID);
    cluster.getNode(leaderId).process.kill();
    SimulatedProcess other = cluster.simulator.startProcess(getHost(leaderId), 2);
    other.setLocalIdentity(new NodeIdentity(new UUID(2, 2), leaderId, 1, 1));
    List<Message> received = new ArrayList<>();
    other.listen(
        getAddress(leaderId),
        index ->
            (connection, message) -> {
              if (connection.getPeer().node() == null) {
                received.add(message);
              }
            });
    cluster.simulator.runFor(ofMillis(10));
    for (int count = 0; count < 200; count++) {
      assertThat(client.getConnection(leaderId, SHARD_GROUP_ID)).isNull();
      cluster.simulator.runFor(ofMillis(10));
    }
    assertThat(received).isEmpty();
    assertThat(client.getLastConnectionError()).contains("another node or cluster");
  }

  @Test
  void learnsNewShardLeaderWithoutLosingQuorumEvidence() {
    List<Integer> routeChanges = recordRouteChanges();
    int leaderId = client.getLeaderId(SHARD_GROUP_ID);
    cluster.simulator.addInvariantCheck(
        () -> assertThat(client.hasQuorum(SHARD_GROUP_ID)).isTrue());
    cluster.getNode(leaderId).process.pause();
    cluster.runUntil(() -> routeChanges.contains(SHARD_GROUP_ID));
    assertThat(client.getLeaderId(SHARD_GROUP_ID)).isNotEqualTo(leaderId);
    int successorId = client.getLeaderId(SHARD_GROUP_ID);
    cluster.getNode(leaderId).process.resume();
    cluster.simulator.runFor(ofSeconds(3));
    assertThat(client.getLeaderId(SHARD_GROUP_ID)).isEqualTo(successorId);
  }

  @Test
  void reportsQuorumLossWhileLeaderStillAnswers() {
    int leaderId = client.getLeaderId(SHARD_GROUP_ID);
    List<Integer> followerIds =
        CONTROLLER_IDS.stream().filter(nodeId -> nodeId != leaderId).toList();
    followerIds.forEach(nodeId -> cluster.getNode(nodeId).process.pause());
    assertThat(cluster.runUntil(() -> !client.hasQuorum(SHARD_GROUP_ID)))
        .isLessThan(ofMillis(2_500));
    cluster.getNode(followerIds.get(0)).process.resume();
    assertThat(cluster.runUntil(() -> client.hasQuorum(SHARD_GROUP_ID))).isLessThan(ofSeconds(3));
  }

  @Test
  void keepsAnnouncingLeaderThatBrieflyLostContact() {
    int leaderId = client.getLeaderId(SHARD_GROUP_ID);
    Replica leader = cluster.getReplica(leaderId, SHARD_GROUP_ID);
    long term = leader.getTerm();
    // The followers are paused, so the leader cannot reconnect, and their campaigns are dropped.
    cluster
        .simulator
        .getNetwork()
        .setInterceptor(
            (source, target, message) ->
                message instanceof Vote || message instanceof Suspicion ? Interceptor.DROP : 0);
    List<Integer> followerIds =
        CONTROLLER_IDS.stream().filter(nodeId -> nodeId != leaderId).toList();
    followerIds.forEach(nodeId -> cluster.getNode(nodeId).process.pauseFor(ofMillis(300)));
    cluster.simulator.getNetwork().resetConnections(getHost(leaderId));
    cluster.simulator.runFor(ofSeconds(5));
    assertThat(leader.isLeader()).isTrue();
    assertThat(leader.getTerm()).isEqualTo(term);
    assertThat(client.hasQuorum(SHARD_GROUP_ID)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void leavesMetadataSourceThatIsBehind(int controllerId) {
    List<String> otherHosts =
        CONTROLLER_IDS.stream()
            .filter(nodeId -> nodeId != controllerId)
            .map(ControllerCluster::getHost)
            .toList();
    cluster.simulator.getNetwork().partitionHosts(List.of(getHost(controllerId)), otherHosts);
    cluster.simulator.runFor(ofSeconds(3));
    client.sendAdminRequest(new DeleteTopic("orders"), false, SECONDS.toNanos(10), response -> {});
    assertThat(cluster.runUntil(() -> client.getMetadata().getTopics().isEmpty()))
        .isLessThan(ofSeconds(2));
  }

  @Test
  void catchesUpBySnapshotAfterManyChanges() {
    ClusterClient second = cluster.startClient(List.of(getAddress(1)));
    cluster.runUntil(() -> second.getMetadata().getTopic("orders") != null);
    cluster.simulator.getNetwork().isolateHost("client1");
    cluster.simulator.getNetwork().resetConnections("client1");
    cluster.performOperation(new DeleteTopic("orders"));
    for (int count = 0; count < 300; count++) {
      cluster.performOperation(new Rebalance(false));
    }
    cluster.performOperation(new CreateTopic("stock", 2, 3, Map.of()));
    cluster.simulator.getNetwork().healLinks();
    cluster.runUntil(() -> second.getMetadata().getVersion() == client.getMetadata().getVersion());
    assertThat(second.getMetadata().getTopics())
        .extracting(TopicMetadata::name)
        .containsExactly("stock");
    assertThat(second.getMetadata().getPartitions()).hasSize(2);
  }
}
