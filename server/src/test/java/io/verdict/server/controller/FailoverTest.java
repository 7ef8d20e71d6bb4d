package io.verdict.server.controller;

import static io.verdict.server.controller.ControllerCluster.CONTROLLER_IDS;
import static io.verdict.server.controller.ControllerCluster.FIRST_BROKER_ID;
import static io.verdict.server.controller.ControllerCluster.getHost;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.metadata.AdminOperation.CreateTopic;
import io.verdict.protocol.metadata.AdminOperation.GrowTopic;
import io.verdict.protocol.metadata.AdminOperation.ReassignPartition;
import io.verdict.protocol.metadata.PartitionMetadata;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All durations are simulated time, so they do not depend on the machine. */
class FailoverTest {
  private static final int BROKER_ID = FIRST_BROKER_ID;

  private static ControllerCluster startCluster(long seed) {
    return new ControllerCluster(seed, 6).createTopic(24);
  }

  private static boolean hasFailedOver(ControllerCluster cluster) {
    return cluster.countLeaderships(BROKER_ID) == 0 && cluster.areAllPartitionsServing();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void movesLeadershipsAfterKillAndReturnsThemLater(long seed) {
    ControllerCluster cluster = startCluster(seed);
    cluster.getNode(BROKER_ID).process.kill();
    assertThat(cluster.runUntil(() -> hasFailedOver(cluster))).isLessThan(ofMillis(200));
    assertThat(cluster.getMetadata().getBroker(BROKER_ID).alive()).isFalse();
    assertThat(cluster.listNodeIds()).allMatch(nodeId -> cluster.countLeaderships(nodeId) <= 6);

    cluster.startNode(BROKER_ID);
    cluster.simulator.runFor(ofSeconds(25));
    assertThat(cluster.countLeaderships(BROKER_ID)).isZero();
    cluster.runUntil(
        () -> cluster.countLeaderships(BROKER_ID) == 4 && cluster.areAllPartitionsServing());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void movesLeadershipsAfterPause(long seed) {
    ControllerCluster cluster = startCluster(seed);
    cluster.getNode(BROKER_ID).process.pause();
    assertThat(cluster.runUntil(() -> hasFailedOver(cluster))).isLessThan(ofMillis(250));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void failsOverWhenMetadataLeaderIsKilledWithBroker(long seed) {
    ControllerCluster cluster = startCluster(seed);
    cluster.getNode(cluster.getMetadataLeaderId()).process.kill();
    cluster.getNode(BROKER_ID).process.kill();
    assertThat(cluster.runUntil(() -> hasFailedOver(cluster))).isLessThan(ofSeconds(1));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void keepsLeadersThroughStormAndElections(long seed) {
    ControllerCluster cluster = startCluster(seed);
    long version = cluster.getMetadata().getVersion();
    cluster.simulator.getNetwork().setDelay(Duration.ZERO, ofMillis(50));
    Set<Integer> metadataLeaderIds = new HashSet<>();
    for (int step = 1; step <= 1_200; step++) {
      for (int nodeId : cluster.listNodeIds()) {
        if (cluster.simulator.getRandom().nextInt(50) == 0) {
          cluster.getDisk(nodeId).stallFor(ofMillis(300));
        }
      }
      if (step % 30 == 0) {
        cluster.deposeLeaders();
      }
      cluster.simulator.runFor(ofMillis(100));
      metadataLeaderIds.add(cluster.getMetadataLeaderId());
    }
    assertThat(metadataLeaderIds).hasSizeGreaterThan(1);
    assertThat(cluster.getMetadata().getVersion()).isEqualTo(version);
  }

  @Test
  void returnsLeadershipsInGrowingBatchesThatAreSecondsApart() {
    ControllerCluster cluster = new ControllerCluster(1, 3).createTopic(120);
    cluster.getNode(BROKER_ID).process.pauseFor(ofSeconds(10));
    cluster.runUntil(() -> hasFailedOver(cluster));
    cluster.simulator.runFor(ofSeconds(30));
    cluster.runUntil(() -> cluster.countLeaderships(BROKER_ID) > 0);

    assertThat(cluster.countLeaderships(BROKER_ID)).isEqualTo(1);
    for (int expectedCount : new int[] {4, 16, 40}) {
      assertThat(cluster.runUntil(() -> cluster.countLeaderships(BROKER_ID) == expectedCount))
          .isBetween(ofSeconds(3), ofSeconds(5));
    }
  }

  @Test
  void returnsUpToATenthOfThePartitionsInOneBatch() {
    ControllerCluster cluster = new ControllerCluster(1, 3).createTopic(450);
    cluster.simulator.runFor(ofSeconds(25));
    cluster.getNode(BROKER_ID).process.pauseFor(ofMillis(500));
    cluster.runUntil(() -> hasFailedOver(cluster));

    cluster.runUntil(() -> cluster.countLeaderships(BROKER_ID) > 16);

    assertThat(cluster.countLeaderships(BROKER_ID)).isEqualTo(16 + 45);
  }

  @Test
  void returnsNoLeadershipToABrokerThatLeadsMoreThanItsPeerAfterAFailover() {
    ControllerCluster cluster = new ControllerCluster(1, 3).createTopic(60);
    cluster.simulator.runFor(ofSeconds(5));
    cluster.getNode(BROKER_ID).process.pauseFor(ofMillis(500));
    cluster.runUntil(() -> hasFailedOver(cluster));
    cluster.runUntil(() -> cluster.countLeaderships(BROKER_ID) > 0);

    cluster.getNode(BROKER_ID + 1).process.kill();
    cluster.simulator.runFor(ofSeconds(20));
    assertThat(cluster.countLeaderships(BROKER_ID)).isBetween(29L, 31L);

    cluster.startNode(BROKER_ID + 1);
    cluster.simulator.runFor(ofSeconds(60));
    assertThat(cluster.getMetadata().getPartitions())
        .allMatch(partition -> partition.leaderId() == partition.targetNodeIds()[0]);
  }

  @Test
  void loadsRestartedBrokerGraduallyWhenItsPeerFails() {
    ControllerCluster cluster = new ControllerCluster(1, 3).createTopic(60);
    cluster.getNode(BROKER_ID).process.kill();
    cluster.runUntil(() -> hasFailedOver(cluster));
    cluster.startNode(BROKER_ID);
    cluster.simulator.runFor(ofSeconds(5));

    cluster.getNode(BROKER_ID + 1).process.kill();
    cluster.runUntil(() -> cluster.countLeaderships(BROKER_ID + 1) == 0);
    assertThat(cluster.countLeaderships(BROKER_ID)).isEqualTo(1);
    for (int expectedCount : new int[] {4, 16}) {
      assertThat(cluster.runUntil(() -> cluster.countLeaderships(BROKER_ID) == expectedCount))
          .isLessThan(ofSeconds(5));
    }
  }

  @Test
  void keepsLeadersWhenControllersPause() {
    ControllerCluster cluster = startCluster(1);
    long version = cluster.getMetadata().getVersion();
    for (int pauseMillis : new int[] {700, 1_100, 5_000}) {
      cluster.getNode(cluster.getMetadataLeaderId()).process.pauseFor(ofMillis(pauseMillis));
      cluster.simulator.runFor(ofSeconds(10));
      CONTROLLER_IDS.forEach(
          nodeId -> cluster.getNode(nodeId).process.pauseFor(ofMillis(pauseMillis)));
      cluster.simulator.runFor(ofSeconds(10));
    }
    assertThat(cluster.getMetadata().getVersion()).isEqualTo(version);
  }

  @ParameterizedTest
  @ValueSource(ints = {900, 1_300, 3_000, 20_000})
  void keepsLeadersWhenMetadataLeaderIsIsolated(int isolationMillis) {
    ControllerCluster cluster = startCluster(isolationMillis);
    long version = cluster.getMetadata().getVersion();
    cluster.simulator.getNetwork().isolateHost(getHost(cluster.getMetadataLeaderId()));
    cluster.simulator.runFor(ofMillis(isolationMillis));
    cluster.simulator.getNetwork().healLinks();
    cluster.deposeLeaders();
    cluster.simulator.runFor(ofSeconds(10));
    assertThat(cluster.getMetadata().getVersion()).isEqualTo(version);
  }

  @Test
  void keepsLeadersWhenConnectionsAreReset() {
    ControllerCluster cluster = startCluster(1);
    for (int count = 0; count < 10; count++) {
      cluster.simulator.getNetwork().resetConnections(getHost(BROKER_ID));
      cluster.simulator.runFor(ofSeconds(1));
    }
    assertThat(cluster.getMaxLeaderEpoch()).isEqualTo(1);
  }

  @Test
  void extendsTimeoutWhileHeartbeatsArriveLate() {
    ControllerCluster cluster = startCluster(1);
    int ledCount = (int) cluster.countLeaderships(BROKER_ID);
    for (int pauseMillis : new int[] {700, 1_100, 1_700}) {
      cluster.getNode(BROKER_ID).process.pauseFor(ofMillis(pauseMillis));
      for (int elapsedMillis = 0; elapsedMillis < 4_000; elapsedMillis++) {
        cluster.simulator.runFor(ofMillis(1));
        assertThat(cluster.getMetadata().getBroker(BROKER_ID).alive()).isTrue();
      }
    }
    // The first pause moves the broker's own leaderships, and nothing else moves.
    assertThat(cluster.getMetadata().getPartitions())
        .filteredOn(partition -> partition.leaderEpoch() > 1)
        .hasSize(ledCount)
        .allMatch(partition -> partition.leaderEpoch() == 2);
  }

  @Test
  void handsMetadataLogToControllerThatHearsBrokers() {
    ControllerCluster cluster = startCluster(1);
    int leaderId = cluster.getMetadataLeaderId();
    List<String> brokerHosts =
        IntStream.range(0, 6).mapToObj(index -> getHost(FIRST_BROKER_ID + index)).toList();
    cluster.simulator.getNetwork().partitionHosts(List.of(getHost(leaderId)), brokerHosts);
    cluster.simulator.runFor(ofSeconds(90));
    assertThat(cluster.getMetadataLeaderId()).isNotEqualTo(leaderId);
    assertThat(cluster.getMaxLeaderEpoch()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void givesEveryLeaderNewEpochAfterAllNodesLosePower(long seed) {
    ControllerCluster cluster = startCluster(seed);
    cluster.listNodeIds().forEach(nodeId -> cluster.getNode(nodeId).process.losePower());
    cluster.listNodeIds().forEach(cluster::startNode);
    cluster.runUntil(cluster::areAllPartitionsServing);
    assertThat(cluster.getMetadata().getPartitions())
        .allMatch(partition -> partition.leaderEpoch() == 2)
        .allMatch(partition -> partition.leaderId() == partition.targetNodeIds()[0]);
  }

  @Test
  void appointsLeavingReplicaWhenEveryTargetIsEmpty() {
    ControllerCluster cluster = startCluster(1);
    int[] replicaIds = cluster.getPartition(0).replicaNodeIds();
    int[] newIds =
        IntStream.range(FIRST_BROKER_ID, FIRST_BROKER_ID + 6)
            .filter(nodeId -> !NodeIds.contains(replicaIds, nodeId))
            .toArray();
    Arrays.stream(newIds).forEach(nodeId -> cluster.getNode(nodeId).process.pause());
    cluster.performOperation(
        new ReassignPartition("orders", 0, new int[] {replicaIds[0], newIds[0], newIds[1]}));

    cluster.listNodeIds().forEach(nodeId -> cluster.getNode(nodeId).process.losePower());
    cluster.eraseDisk(replicaIds[0]);
    cluster.listNodeIds().forEach(cluster::startNode);

    assertThat(cluster.runUntil(cluster::areAllPartitionsServing)).isLessThan(ofSeconds(5));
  }

  @Test
  void replacesLeaderThatIsCutOffFromFollowersOnce() {
    ControllerCluster cluster = startCluster(1);
    List<String> otherHosts =
        IntStream.range(1, 6).mapToObj(index -> getHost(FIRST_BROKER_ID + index)).toList();
    cluster.simulator.getNetwork().partitionHosts(List.of(getHost(BROKER_ID)), otherHosts);
    assertThat(cluster.runUntil(() -> hasFailedOver(cluster))).isLessThan(ofSeconds(5));
    cluster.simulator.runFor(Duration.ofMinutes(2));
    assertThat(cluster.getMaxLeaderEpoch()).isEqualTo(2);
  }

  @Test
  void findsOnlyReplicasThatReachMajority() {
    ControllerCluster cluster = new ControllerCluster(1, 5);
    cluster.performOperation(new CreateTopic("orders", 5, 5, Map.of()));
    cluster.runUntil(cluster::areAllPartitionsServing);
    // Only the last broker reaches the others.
    for (int first = FIRST_BROKER_ID; first < FIRST_BROKER_ID + 4; first++) {
      for (int second = FIRST_BROKER_ID; second < first; second++) {
        cluster
            .simulator
            .getNetwork()
            .partitionHosts(List.of(getHost(first)), List.of(getHost(second)));
      }
    }
    cluster.runUntil(
        () ->
            cluster.countLeaderships(FIRST_BROKER_ID + 4) == 5
                && cluster.areAllPartitionsServing());
  }

  @Test
  void reportsPartitionWithoutMajorityAndStopsAppointing() {
    ControllerCluster cluster = startCluster(1);
    PartitionMetadata partition = cluster.getPartition(0);
    int[] nodeIds = partition.replicaNodeIds();
    cluster.getNode(nodeIds[1]).process.kill();
    cluster.getNode(nodeIds[2]).process.kill();
    cluster.runUntil(() -> !cluster.client.hasQuorum(partition.groupId()));
    cluster.simulator.runFor(ofSeconds(20));
    cluster.startNode(nodeIds[1]);
    cluster.runUntil(
        () -> cluster.client.hasQuorum(partition.groupId()) && cluster.areAllPartitionsServing());
    cluster.simulator.runFor(ofSeconds(10));
    assertThat(cluster.getPartition(0).leaderEpoch()).isEqualTo(1);
  }

  @Test
  void replacesLeaderWithStalledDisk() {
    ControllerCluster cluster = startCluster(1);
    cluster.getDisk(BROKER_ID).stallFor(ofSeconds(20));
    // New replicas give the disk something to sync.
    cluster.performOperation(new GrowTopic("orders", 30));
    assertThat(cluster.runUntil(() -> hasFailedOver(cluster))).isLessThan(ofSeconds(3));
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 10})
  void keepsLeadersWhileAllDisksStall(int stallSeconds) {
    ControllerCluster cluster = startCluster(1);
    for (int index = 0; index < 6; index++) {
      cluster
          .getDisk(FIRST_BROKER_ID + index)
          .stallFor(ofSeconds(stallSeconds).plusMillis(70L * index));
    }
    // New replicas give the disks something to sync.
    cluster.performOperation(new GrowTopic("orders", 30));

    cluster.simulator.runFor(ofSeconds(stallSeconds + 6));

    assertThat(cluster.getMaxLeaderEpoch()).isEqualTo(1);
  }

  @Test
  void movesLeadershipsBeforeGracefulShutdown() {
    ControllerCluster cluster = startCluster(1);
    ControllerCluster.Node node = cluster.getNode(BROKER_ID);
    AtomicReference<Boolean> completed = new AtomicReference<>(false);
    node.process
        .getLoops()
        .get(0)
        .execute(() -> node.registration.prepareShutdown(ofSeconds(10), () -> completed.set(true)));
    assertThat(cluster.runUntil(completed::get)).isLessThan(ofMillis(200));
    assertThat(cluster.runUntil(() -> hasFailedOver(cluster))).isLessThan(ofMillis(200));
    assertThat(cluster.getMetadata().getBroker(BROKER_ID).alive()).isTrue();
  }

  @Test
  void replacesWipedBrokerInEveryMembership() {
    ControllerCluster cluster = startCluster(1);
    cluster.getNode(BROKER_ID).process.losePower();
    cluster.eraseDisk(BROKER_ID);
    cluster.startNode(BROKER_ID);
    cluster.runUntil(() -> hasFailedOver(cluster));
    cluster.simulator.runFor(ofSeconds(20));
    cluster.runUntil(
        () -> cluster.countLeaderships(BROKER_ID) == 4 && cluster.areAllPartitionsServing());
  }
}
