package io.verdict.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.Impairment;
import io.verdict.protocol.metadata.Impairment.Cause;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.simulation.CommitLoad.Latencies;
import io.verdict.testkit.simulator.DiskOperation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every checkout writes to every broker. All durations are simulated time. */
@Execution(ExecutionMode.CONCURRENT)
class PartitionLeadershipTest {
  private static final Duration FAULT_DURATION = ofSeconds(20);
  private static final Duration BUSY_MESSAGE_COST = ofMillis(1);

  private final Scenario scenario = Scenario.startCluster(5, 6, 6);
  private final CommitLoad load = new CommitLoad(scenario);
  private final Latencies calm = load.measureLatencies(ofSeconds(2));
  private final SimulatedNode broker = scenario.cluster.brokers.get(0);

  @Test
  void replacesKilledBroker() {
    broker.killProcess();
    assertThat(load.measureLatencies(ofSeconds(1)).getMaxMillis()).isLessThan(50);
  }

  @Test
  void replacesPausedBroker() {
    broker.getProcess().pauseFor(FAULT_DURATION);
    assertThat(load.measureLatencies(ofMillis(500)).getMaxMillis()).isLessThan(250);
    assertDemoted(broker, Cause.UNRESPONSIVE);
  }

  @Test
  void declaresTwoPausedReplicasDownWithinHalfTheBrokerTimeout() {
    List<SimulatedNode> paused = List.of(broker, findPeer(broker));

    paused.forEach(node -> node.getProcess().pauseFor(FAULT_DURATION));
    scenario.runFor(ofMillis(600));

    assertThat(scenario.cluster.getMetadata().getBrokers())
        .filteredOn(registration -> !registration.alive())
        .extracting(BrokerMetadata::nodeId)
        .containsExactlyInAnyOrder(paused.get(0).getNodeId(), paused.get(1).getNodeId());
  }

  @Test
  void demotesSlowSenderAndReturnsItsLeadershipsWithoutDelayingCheckouts() {
    long leadershipCount = countLeaderships(broker);
    scenario.network.setSendDelay(broker.getHost(), ofMillis(200));
    assertCalmAfterTwoSeconds();
    assertDemoted(broker, Cause.SLOW);

    scenario.network.healLinks();
    scenario.runFor(ofSeconds(28));
    assertThat(scenario.cluster.getMetadata().getImpairments()).isEmpty();
    assertThat(countLeaderships(broker)).isZero();
    assertThat(load.measureLatencies(ofSeconds(9)).getMaxMillis())
        .isLessThanOrEqualTo(2 * calm.getMaxMillis());
    assertThat(countLeaderships(broker)).isEqualTo(leadershipCount);
    scenario.checkPromises();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 1_000})
  void demotesBrokerThatRunsATenthOfTheTime(int periodMillis) {
    scenario.context.scheduleRepeating(
        ofMillis(periodMillis),
        () -> broker.getProcess().pauseFor(ofMillis(periodMillis * 9 / 10)));
    assertCalmAfterTwoSeconds();
    assertThat(countLeaderships(broker)).isZero();
  }

  @Test
  void replacesBrokerWhoseCpuBecomesSlowerUnderAnUnchangedLoad() {
    broker.getProcess().setMessageCost(BUSY_MESSAGE_COST);

    assertAll(this::assertCalmAfterTwoSeconds);
    scenario.runFor(ofSeconds(15));
    assertThat(countLeaderships(broker)).isZero();
  }

  @Test
  void returnsLeadershipsOnTimeToARestartedBrokerWhoseCodeWasUncompiled() {
    long leadershipCount = countLeaderships(broker);
    load.measureLatencies(ofSeconds(2));
    broker.killProcess();
    broker.startProcess();

    broker.getProcess().setMessageCost(BUSY_MESSAGE_COST.multipliedBy(2));
    load.measureLatencies(ofSeconds(15));
    broker.getProcess().setMessageCost(Duration.ZERO);
    scenario.runFor(ofSeconds(25));
    assertThat(countLeaderships(broker)).isEqualTo(leadershipCount);
  }

  @Test
  void keepsBrokerDemotedWhoseRoundTripSpansSeveralProbes() {
    scenario.network.setSendDelay(broker.getHost(), ofMillis(2_600));

    for (int step = 0; step < 60; step++) {
      scenario.runFor(ofMillis(500));

      assertThat(scenario.cluster.getMetadata().isInService(broker.getNodeId())).isFalse();
    }
  }

  @Test
  void demotesBrokerThatLosesPackets() {
    broker.getProcess().setReportedLoss(30);
    scenario.runFor(ofSeconds(2));
    assertDemoted(broker, Cause.PACKET_LOSS);
  }

  @Test
  void movesNothingOntoBrokerThatMakesBothPeersRetransmit() {
    scenario.cluster.getHosts(listLeaderships(broker).get(0).groupId()).stream()
        .filter(node -> !node.equals(broker))
        .forEach(node -> node.getProcess().setReportedLoss(15));
    scenario.runFor(ofSeconds(3));
    assertThat(scenario.cluster.getMetadata().getImpairments()).isEmpty();
  }

  @Test
  void demotesBrokerWithStalledSync() {
    broker.disk.stallOperation(DiskOperation.SYNC, FAULT_DURATION);
    load.measureLatencies(ofMillis(1_600));
    assertDemoted(broker, Cause.DISK);
  }

  @Test
  void demotesBrokerWithStalledRead() {
    broker.getProcess().stallWorkers("segment-reader", FAULT_DURATION);
    int groupId = listLeaderships(broker).get(0).groupId();
    broker
        .findLoop(groupId)
        .context()
        .loop()
        .execute(() -> broker.findReplica(groupId).readSegmentState(0, state -> {}));
    scenario.runFor(ofSeconds(2));
    assertDemoted(broker, Cause.DISK);
  }

  @Test
  void demotesBrokerWithOneStalledEventLoop() {
    for (PartitionMetadata partition : scenario.cluster.getMetadata().getPartitions()) {
      SimulatedNode leader = scenario.cluster.nodes.get(partition.leaderId());
      int loopIndex = leader.findLoop(partition.groupId()).context().loopIndex();
      // Loop 0 sends the heartbeats.
      if (loopIndex > 0) {
        leader.getProcess().stallLoop(loopIndex, FAULT_DURATION);
        assertThat(load.measureLatencies(ofSeconds(8)).getMaxMillis()).isLessThan(250);
        assertDemoted(leader, Cause.UNRESPONSIVE);
        return;
      }
    }
    throw new AssertionError("Every partition is led on loop 0");
  }

  @Test
  void movesLeadershipsOfFlappingBrokerOnce() {
    long expectedEpochSum = sumLeaderEpochs() + countLeaderships(broker);
    for (int count = 0; count < 8; count++) {
      broker.getProcess().pauseFor(ofMillis(600));
      scenario.runFor(ofSeconds(4));
    }
    assertThat(sumLeaderEpochs()).isEqualTo(expectedEpochSum);
  }

  @Test
  void keepsFlappingBrokerOutOfServiceBetweenItsPauses() {
    for (int count = 0; count < 3; count++) {
      broker.getProcess().pauseFor(ofSeconds(2));
      scenario.runFor(ofSeconds(7));

      assertThat(scenario.cluster.getMetadata().isInService(broker.getNodeId()))
          .isEqualTo(count == 0);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void survivesPowerLossOfRackWithTwoControllers(int oneWayDelayMillis) {
    scenario.network.setDelay(ofMillis(oneWayDelayMillis), ofMillis(oneWayDelayMillis + 1));
    load.measureLatencies(ofSeconds(2));
    assertThat(scenario.cluster.getMetadata().getImpairments()).isEmpty();

    int leaderId = scenario.cluster.findLeader(GroupIds.METADATA).getNodeId();
    scenario.cluster.controllers.get(leaderId).losePower();
    scenario.cluster.controllers.get((leaderId + 1) % 5).losePower();
    listOneBrokerPerCell().forEach(SimulatedNode::losePower);
    assertThat(load.measureLatencies(ofSeconds(2)).getMaxMillis()).isLessThan(1_000);
  }

  @Test
  void replacesPausedBrokerWhileMetadataLeaderIsSlow() {
    scenario.network.setSendDelay(
        scenario.cluster.findLeader(GroupIds.METADATA).getHost(), ofMillis(200));
    broker.getProcess().pauseFor(FAULT_DURATION);
    scenario.runFor(ofMillis(800));
    assertDemoted(broker, Cause.UNRESPONSIVE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void movesNothingForOneFailedLink(boolean endsAtMetadataLeader) {
    SimulatedNode target =
        endsAtMetadataLeader ? scenario.cluster.findLeader(GroupIds.METADATA) : findPeer(broker);
    long epochSum = sumLeaderEpochs();
    scenario.network.blockLink(broker.getHost(), target.getHost());
    assertCalmAfterTwoSeconds();
    assertThat(sumLeaderEpochs()).isEqualTo(epochSum);
  }

  @ParameterizedTest
  @ValueSource(ints = {1_800, 2_900})
  void movesNothingWhenEveryDiskStalls(int stallMillis) {
    long epochSum = sumLeaderEpochs();
    scenario.cluster.brokers.forEach(
        node -> node.disk.stallOperation(DiskOperation.SYNC, ofMillis(stallMillis)));
    load.measureLatencies(ofSeconds(3));
    assertThat(sumLeaderEpochs()).isEqualTo(epochSum);
  }

  @Test
  void neverConcentratesCellWhoseDisksStallInTurn() {
    List<SimulatedNode> cell = scenario.cluster.getHosts(listLeaderships(broker).get(0).groupId());
    long epochSum = sumLeaderEpochs();
    long partitionCount = cell.stream().mapToLong(this::countLeaderships).sum();

    for (int step = 0; step < 12; step++) {
      cell.get(step % 3).disk.stallOperation(DiskOperation.SYNC, ofMillis(1_700));
      load.measureLatencies(ofMillis(1_800));
      assertThat(scenario.cluster.getMetadata().getImpairments())
          .filteredOn(Impairment::demoted)
          .hasSizeLessThanOrEqualTo(1);
    }

    assertThat(sumLeaderEpochs()).isLessThanOrEqualTo(epochSum + partitionCount);
  }

  @Test
  void keepsPartitionThatSlowsEveryLeader() {
    PartitionMetadata hot = listLeaderships(broker).get(0);
    for (int step = 0; step < 200; step++) {
      SimulatedNode leader = scenario.cluster.findLeader(hot.groupId());
      for (SimulatedNode node : scenario.cluster.brokers) {
        setLoad(node, ofMillis(node.equals(leader) ? 60 : 0));
      }
      scenario.runFor(ofMillis(100));
    }
    PartitionMetadata current = scenario.cluster.getMetadata().getPartition(hot.groupId());
    assertThat(current.leaderEpoch()).isEqualTo(hot.leaderEpoch());
    assertThat(scenario.cluster.getMetadata().getImpairments())
        .extracting(Impairment::nodeId, Impairment::cause, Impairment::demoted)
        .containsExactly(tuple(current.leaderId(), Cause.SLOW, false));
  }

  @Test
  void keepsPartitionWhoseBacklogGrowsOnEveryLeader() {
    PartitionMetadata hot = listLeaderships(broker).get(0);
    SimulatedNode previousLeader = broker;
    int delayMillis = 0;
    for (int step = 0; step < 150; step++) {
      SimulatedNode leader = scenario.cluster.findLeader(hot.groupId());
      if (leader != null && !leader.equals(previousLeader)) {
        setLoad(previousLeader, Duration.ZERO);
        previousLeader = leader;
        delayMillis = 0;
      }
      delayMillis = Math.min(600, delayMillis + 20);
      setLoad(previousLeader, ofMillis(delayMillis));
      scenario.runFor(ofMillis(100));
    }
    assertThat(scenario.cluster.getMetadata().getPartition(hot.groupId()).leaderEpoch())
        .isEqualTo(hot.leaderEpoch());
  }

  @Test
  void movesPartitionThatSilencesEveryLeaderTwiceAndNeverConcentratesItsCell() {
    PartitionMetadata hot = listLeaderships(broker).get(0);
    for (int step = 0; step < 16; step++) {
      int leaderId = scenario.cluster.getMetadata().getPartition(hot.groupId()).leaderId();
      SimulatedNode leader = scenario.cluster.nodes.get(leaderId);
      for (SimulatedNode node : scenario.cluster.brokers) {
        node.getProcess().setMessageCost(node.equals(leader) ? BUSY_MESSAGE_COST : Duration.ZERO);
      }
      // The pauses grow with the backlog, faster than any timeout that is learned from them.
      leader.getProcess().pauseFor(ofMillis(Math.min(900, 250 + 200 * step)));
      scenario.runFor(ofMillis(1_200));
      assertThat(scenario.cluster.getMetadata().getImpairments())
          .filteredOn(Impairment::demoted)
          .hasSizeLessThanOrEqualTo(1);
    }

    assertThat(scenario.cluster.getMetadata().getPartition(hot.groupId()).leaderEpoch())
        .isLessThanOrEqualTo(hot.leaderEpoch() + 2);
  }

  @Test
  void demotesBrokerWithStalledEventLoopDuringHoldDownOfItsPeer() {
    PartitionMetadata partition =
        scenario.cluster.getMetadata().getPartitions().stream()
            .filter(candidate -> getLeaderLoopIndex(candidate) > 0)
            .findFirst()
            .orElseThrow();
    SimulatedNode leader = scenario.cluster.nodes.get(partition.leaderId());
    scenario.network.setSendDelay(findPeer(leader).getHost(), ofMillis(100));
    scenario.runFor(ofSeconds(3));

    leader.getProcess().stallLoop(getLeaderLoopIndex(partition), FAULT_DURATION);
    scenario.runFor(ofMillis(900));
    assertThat(countLeaderships(leader)).isPositive();
    scenario.runFor(ofMillis(700));

    assertThat(countLeaderships(leader)).isZero();
  }

  @Test
  void demotesEachBrokerOfAnIdleCellThatBecomesSlowLongAfterTheLast() {
    for (SimulatedNode node : scenario.cluster.getHosts(listLeaderships(broker).get(0).groupId())) {
      scenario.network.setSendDelay(node.getHost(), ofMillis(100));
      scenario.runFor(ofMillis(500));
      scenario.network.setSendDelay(node.getHost(), ofMillis(200));
      scenario.runFor(ofSeconds(2));

      assertDemoted(node, Cause.SLOW);

      scenario.network.healLinks();
      scenario.runFor(ofSeconds(6));
    }
  }

  @Test
  void demotesIdleBrokerThatBecomesSlowSecondsAfterItsSlowPeer() {
    assertDemotionAfterSlowPeer(ofMillis(2_500));
  }

  @Test
  void demotesBrokerThatBecomesSlowAsItsSlowPeerIsDemoted() {
    assertDemotionAfterSlowPeer(Duration.ZERO);
  }

  private void assertDemotionAfterSlowPeer(Duration interval) {
    SimulatedNode peer = findPeer(broker);
    scenario.network.setSendDelay(broker.getHost(), ofMillis(60));
    scenario.waitUntil(ofSeconds(3), () -> countLeaderships(broker) == 0);
    scenario.network.healLinks();
    scenario.runFor(interval);

    scenario.network.setSendDelay(peer.getHost(), ofMillis(500));

    scenario.waitUntil(ofSeconds(10), () -> countLeaderships(peer) == 0);
  }

  @Test
  void givesTheSuccessorOfAHotPartitionNoOtherLeadership() {
    List<PartitionMetadata> leaderships = listLeaderships(broker);
    PartitionMetadata hot = leaderships.get(0);
    String topic = scenario.cluster.getMetadata().getTopic(hot.topicId()).name();
    load.measureLatencies(
        ofSeconds(14), List.of(new CheckoutAttempt.Target(topic, hot.partitionIndex())));

    broker.killProcess();
    scenario.runFor(ofMillis(200));

    SimulatedNode successor = scenario.cluster.findLeader(hot.groupId());
    assertThat(leaderships)
        .hasSizeGreaterThan(2)
        .filteredOn(partition -> scenario.cluster.findLeader(partition.groupId()) == successor)
        .containsExactly(hot);
  }

  @Test
  void movesNothingWhenSaturationSpreadsRoundTrips() {
    long epochSum = sumLeaderEpochs();
    List<SimulatedNode> cell = scenario.cluster.getHosts(listLeaderships(broker).get(0).groupId());
    for (SimulatedNode node : cell) {
      scenario.network.setSendDelay(node.getHost(), ofMillis(node.equals(broker) ? 30 : 10));
    }
    scenario.runFor(ofSeconds(5));
    assertThat(sumLeaderEpochs()).isEqualTo(epochSum);
  }

  @Test
  void movesNothingWhileEveryEventLoopRunsLate() {
    for (SimulatedNode node : scenario.cluster.nodes) {
      scenario.context.scheduleRepeating(
          ofMillis(610 + 10L * node.getNodeId()), () -> node.getProcess().pauseFor(ofMillis(100)));
    }
    scenario.runFor(ofSeconds(8));
    long epochSum = sumLeaderEpochs();
    long electionCount = scenario.getElectionCount();

    for (SimulatedNode node : List.of(broker, scenario.cluster.findLeader(1))) {
      node.getProcess().pauseFor(ofMillis(300));
      scenario.network.setSendDelay(node.getHost(), ofMillis(120));
    }
    scenario.runFor(ofSeconds(4));

    assertThat(sumLeaderEpochs()).isEqualTo(epochSum);
    assertThat(scenario.getElectionCount()).isEqualTo(electionCount);
  }

  @Test
  void keepsBusyBrokerInBusyCluster() {
    long epochSum = sumLeaderEpochs();
    scenario.network.setDelay(ofMillis(2), ofMillis(3));
    scenario.network.setSendDelay(broker.getHost(), ofMillis(50));
    scenario.runFor(ofSeconds(5));
    assertThat(sumLeaderEpochs()).isEqualTo(epochSum);
  }

  @Test
  void keepsBusyBrokerThatLeadsForItsPeer() {
    SimulatedNode peer = findPeer(broker);
    broker.getProcess().pauseFor(ofSeconds(3));
    scenario.runFor(ofSeconds(12));
    setLoad(peer, ofMillis(80));
    scenario.runFor(ofSeconds(5));
    assertThat(scenario.cluster.getMetadata().getImpairments())
        .extracting(Impairment::nodeId, Impairment::demoted)
        .containsExactly(tuple(peer.getNodeId(), false));

    peer.getProcess().setMessageCost(Duration.ZERO);
    scenario.network.setSendDelay(peer.getHost(), ofMillis(200));
    scenario.runFor(ofSeconds(2));
    assertDemoted(peer, Cause.SLOW);
  }

  @Test
  void demotesBrokerThatBecomesSlowJustAfterItsPeerPaused() {
    SimulatedNode peer = findPeer(broker);
    broker.getProcess().pauseFor(ofMillis(500));
    scenario.runFor(ofSeconds(3));
    scenario.network.setSendDelay(peer.getHost(), ofMillis(100));
    scenario.runFor(ofMillis(500));
    scenario.network.setSendDelay(peer.getHost(), ofMillis(200));
    scenario.runFor(ofSeconds(4));
    assertDemoted(peer, Cause.SLOW);
  }

  @Test
  void takesStoppingBrokerOutOfService() {
    var loop = broker.getLoops().get(0);
    loop.context()
        .loop()
        .execute(() -> loop.registration().prepareShutdown(FAULT_DURATION, () -> {}));
    scenario.runFor(ofMillis(150));
    assertDemoted(broker, Cause.STOPPING);
  }

  @Test
  void stopsDemotingWhenEveryBrokerPauses() {
    pauseBrokersInTurn(2);
    long demotedEpochSum = sumLeaderEpochs();
    long displacedCount =
        scenario.cluster.getMetadata().getPartitions().stream()
            .filter(partition -> partition.leaderId() != partition.targetNodeIds()[0])
            .count();
    pauseBrokersInTurn(30);
    assertThat(scenario.cluster.getMetadata().getImpairments()).isEmpty();
    assertThat(sumLeaderEpochs()).isLessThanOrEqualTo(demotedEpochSum + displacedCount);
  }

  /** A load uses the broker's CPU, and its packets wait in a queue outside the loop. */
  private void setLoad(SimulatedNode node, Duration queueDelay) {
    node.getProcess().setMessageCost(queueDelay.isZero() ? Duration.ZERO : BUSY_MESSAGE_COST);
    scenario.network.setSendDelay(node.getHost(), queueDelay);
  }

  private void pauseBrokersInTurn(int pauseCount) {
    for (int index = 0; index < pauseCount; index++) {
      scenario.cluster.brokers.get(index % 6).getProcess().pauseFor(ofMillis(400));
      scenario.runFor(ofMillis(700));
    }
  }

  private void assertCalmAfterTwoSeconds() {
    load.measureLatencies(ofSeconds(2));
    Latencies latencies = load.measureLatencies(ofSeconds(3));
    assertThat(latencies.getPercentileMillis(50))
        .isLessThanOrEqualTo(calm.getPercentileMillis(50) + 1);
    assertThat(latencies.getPercentileMillis(99))
        .isLessThanOrEqualTo(calm.getPercentileMillis(99) * 3 / 2);
  }

  private void assertDemoted(SimulatedNode node, Cause cause) {
    assertThat(scenario.cluster.getMetadata().getImpairments())
        .extracting(Impairment::nodeId, Impairment::cause, Impairment::demoted)
        .containsExactly(tuple(node.getNodeId(), cause, true));
    assertThat(countLeaderships(node)).isZero();
  }

  private List<SimulatedNode> listOneBrokerPerCell() {
    return scenario.cluster.getMetadata().getPartitions().stream()
        .map(partition -> scenario.cluster.getHosts(partition.groupId()).get(0))
        .distinct()
        .toList();
  }

  private int getLeaderLoopIndex(PartitionMetadata partition) {
    SimulatedNode leader = scenario.cluster.nodes.get(partition.leaderId());
    return leader.findLoop(partition.groupId()).context().loopIndex();
  }

  private SimulatedNode findPeer(SimulatedNode node) {
    return scenario.cluster.nodes.get(listLeaderships(node).get(0).targetNodeIds()[1]);
  }

  private List<PartitionMetadata> listLeaderships(SimulatedNode node) {
    return scenario.cluster.getMetadata().getPartitions().stream()
        .filter(partition -> partition.leaderId() == node.getNodeId())
        .toList();
  }

  private long countLeaderships(SimulatedNode node) {
    return listLeaderships(node).size();
  }

  private long sumLeaderEpochs() {
    return scenario.cluster.getMetadata().getPartitions().stream()
        .mapToLong(PartitionMetadata::leaderEpoch)
        .sum();
  }
}
