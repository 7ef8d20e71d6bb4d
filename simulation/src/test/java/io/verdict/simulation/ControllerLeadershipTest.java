package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.GatewayMessage.BacklogReport;
import io.verdict.protocol.metadata.Impairment;
import io.verdict.protocol.metadata.Impairment.Cause;
import io.verdict.protocol.net.Connection;
import io.verdict.server.runtime.ShardPacketBudget;
import io.verdict.testkit.history.Event.Api;
import io.verdict.testkit.history.Event.Intent;
import io.verdict.testkit.simulator.DiskOperation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Elected leaderships leave a failed or impaired controller. Node N leads group N at first. */
class ControllerLeadershipTest {
  private static final Duration FAULT_DURATION = Duration.ofSeconds(40);
  private static final Duration LEADER_MESSAGE_COST = Duration.ofNanos(500_000);

  private final Scenario scenario = Scenario.startCluster(5, 3, 1);
  private final CommitLoad load = new CommitLoad(scenario);
  private final SimulatedNode shardLeader = scenario.cluster.nodes.get(1);

  @Test
  void killedLeaderIsReplacedAtOnce() {
    assertThat(measureLongestCommit(shardLeader::killProcess)).isLessThan(60);
  }

  @Test
  void everyPossibleSuccessorIsConnectedWithEveryBroker() {
    for (SimulatedNode controller : scenario.cluster.controllers) {
      for (SimulatedNode broker : scenario.cluster.brokers) {
        ClusterView shardView = controller.findLoop(1).context().cluster();
        ClusterView brokerView = broker.getLoops().get(0).context().cluster();
        assertThat(shardView.getConnection(broker.getNodeId(), GroupIds.FIRST_PARTITION))
            .matches(Connection::isOpen);
        assertThat(brokerView.getConnection(controller.getNodeId(), 1)).matches(Connection::isOpen);
      }
    }
  }

  @Test
  void twoShardsOnOneControllerShareItsPacketRate() {
    ShardPacketBudget budget =
        new ShardPacketBudget(
            scenario.cluster.brokers.get(0).getLoops().get(0).context().cluster());

    shardLeader.getProcess().pauseFor(Duration.ofSeconds(1));
    scenario.runFor(Duration.ofSeconds(1));
    assertThat(budget.getPacketIntervalNanos()).isEqualTo(2 * 50_150);

    scenario.runFor(FAULT_DURATION);
    assertThat(budget.getPacketIntervalNanos()).isEqualTo(50_150);
  }

  @Test
  void brokersLearnOfASuccessorBeforeItsFirstEntryCommits() {
    scenario.network.setDelay(Duration.ofMillis(20), Duration.ofMillis(21));
    ClusterView view = scenario.cluster.brokers.get(0).getLoops().get(0).context().cluster();
    shardLeader.killProcess();

    scenario.context.simulator.runUntil(() -> view.getLeaderId(1) == 2, Duration.ofSeconds(1));

    assertThat(scenario.cluster.findLeader(1)).isNull();
  }

  @Test
  void pausedLeaderIsReplacedAfterTheTimeout() {
    assertThat(measureLongestCommit(shardLeader.getProcess()::pause)).isLessThan(260);
  }

  @Test
  void twoLeadersThatLosePowerAreReplacedTogether() {
    Runnable fault = () -> scenario.cluster.nodes.subList(1, 3).forEach(SimulatedNode::losePower);

    assertThat(measureLongestCommit(fault)).isLessThan(300);
    assertThat(getLeaderIds()).containsExactly(0, 0, 3, 3);
  }

  @Test
  void successorThatStartsSlowlyIsNotReplaced() {
    shardLeader.killProcess();
    scenario.runFor(Duration.ofMillis(100));

    scenario.cluster.nodes.get(2).getProcess().pauseFor(Duration.ofMillis(500));

    scenario.runFor(Duration.ofSeconds(2));
    assertThat(scenario.cluster.findLeader(1).findReplica(1).getTerm()).isEqualTo(2);
  }

  /** The second successor's timeout is 1,600 ms, whatever the phase of the heartbeats. */
  @ParameterizedTest
  @CsvSource({"0, 1200", "17, 1200", "34, 1200", "0, 1450", "25, 1450"})
  void backlogThatSilencesEverySuccessorCausesTwoElections(int phaseMillis, int pauseMillis) {
    scenario.runFor(Duration.ofMillis(phaseMillis));
    shardLeader.killProcess();
    long pausedTerm = 1;

    for (int step = 0; step < 400; step++) {
      scenario.runFor(Duration.ofMillis(20));
      SimulatedNode leader = scenario.cluster.findLeader(1);
      if (leader != null && leader.findReplica(1).getTerm() > pausedTerm) {
        pausedTerm = leader.findReplica(1).getTerm();
        leader.getProcess().pauseFor(Duration.ofMillis(pauseMillis));
      }
    }

    assertThat(pausedTerm).isEqualTo(3);
  }

  @Test
  void restartedControllerIsNotTheFirstSuccessor() {
    SimulatedNode firstSuccessor = scenario.cluster.nodes.get(2);
    firstSuccessor.killProcess();
    firstSuccessor.startProcess();
    scenario.runFor(Duration.ofSeconds(5));

    shardLeader.killProcess();
    scenario.runFor(Duration.ofMillis(100));

    assertThat(getLeaderIds()).containsExactly(0, 0, 3, 3);
  }

  @Test
  void stallOfAllDisksMovesNothingAndDoesNotDelayTheNextElection() {
    for (SimulatedNode node : scenario.cluster.controllers) {
      node.disk.stallOperation(DiskOperation.SYNC, Duration.ofSeconds(2));
    }
    load.measureLatencies(Duration.ofSeconds(2));
    assertThat(getLeaderIds()).containsExactly(0, 1, 2, 3);

    scenario.deposeLeaders();
    scenario.runFor(Duration.ofMillis(100));

    assertThat(scenario.getElectionCount()).isEqualTo(8);
  }

  @Test
  void commitsResumeWhenAMajorityReturns() {
    scenario.cluster.nodes.subList(1, 4).forEach(node -> node.getProcess().pause());
    scenario.runFor(Duration.ofSeconds(8));

    shardLeader.getProcess().resume();

    scenario.runFor(Duration.ofSeconds(1));
    assertThat(load.measureLatencies(Duration.ofSeconds(1)).getMaxMillis()).isLessThan(50);
  }

  @Test
  void slowSenderIsDemotedAndLaterReinstated() {
    scenario.network.setSendDelay(shardLeader.getHost(), Duration.ofMillis(200));

    assertDemotion(Cause.SLOW);
    scenario.runFor(FAULT_DURATION);
    assertThat(getLeaderIds()).doesNotContain(1);

    scenario.network.healLinks();
    scenario.runFor(Duration.ofSeconds(28));
    assertThat(getLeaderIds()).doesNotContain(1);
    assertThat(load.measureLatencies(Duration.ofSeconds(6)).getMaxMillis()).isLessThan(50);
    assertThat(getLeaderIds()).containsExactly(0, 1, 2, 3);
    scenario.checkPromises();
  }

  @Test
  void slowMetadataLeaderIsDemoted() {
    scenario.network.setSendDelay("node0", Duration.ofMillis(200));

    scenario.runFor(Duration.ofSeconds(2));

    assertThat(getLeaderIds()).containsExactly(1, 1, 2, 3);
  }

  @Test
  void controllerThatRunsATenthOfTheTimeIsDemoted() {
    scenario.context.scheduleRepeating(
        Duration.ofMillis(100), () -> shardLeader.getProcess().pauseFor(Duration.ofMillis(90)));

    assertDemotion(Cause.SLOW);
  }

  @ParameterizedTest
  @EnumSource(names = {"STORE_READ", "STORE_WRITE", "SYNC", "FILE_WRITE"})
  void controllerWithAStalledDiskOperationIsDemoted(DiskOperation operation) {
    shardLeader.disk.stallOperation(operation, FAULT_DURATION);

    assertDemotion(Cause.DISK);
  }

  @Test
  void controllerThatLosesPacketsIsDemoted() {
    shardLeader.getProcess().setReportedLoss(50);

    assertDemotion(Cause.PACKET_LOSS);
  }

  @Test
  void shardLeavesAControllerWhoseAnnouncingLoopHasStalled() {
    // Each start draws a number of event loops.
    while (shardLeader.getLoops().size() == 1) {
      shardLeader.killProcess();
      shardLeader.startProcess();
      scenario.waitUntil(Duration.ofSeconds(5), shardLeader::isServing);
    }
    scenario.waitUntil(FAULT_DURATION, () -> scenario.cluster.findLeader(1) == shardLeader);

    shardLeader.getProcess().stallLoop(0, FAULT_DURATION);

    assertThat(load.measureLatencies(Duration.ofSeconds(2)).getMaxMillis()).isLessThan(50);
    assertThat(getLeaderIds()).doesNotContain(1);
    scenario.commitTransaction(scenario.openProducer());
  }

  @Test
  void flappingControllerCausesOneElection() {
    long electionCount = scenario.getElectionCount();

    for (int count = 0; count < 12; count++) {
      shardLeader.getProcess().pauseFor(Duration.ofSeconds(1));
      scenario.runFor(Duration.ofSeconds(4));
    }

    assertThat(scenario.getElectionCount()).isEqualTo(electionCount + 1);
  }

  @Test
  void slowSuccessorOfASlowLeaderIsDemoted() {
    scenario.network.setSendDelay(shardLeader.getHost(), Duration.ofMillis(100));
    scenario.waitUntil(Duration.ofSeconds(3), () -> !shardLeader.findReplica(1).isLeader());
    scenario.network.healLinks();
    scenario.runFor(Duration.ofSeconds(1));

    scenario.network.setSendDelay("node2", Duration.ofMillis(400));
    scenario.runFor(Duration.ofSeconds(3));

    assertThat(getLeaderIds()).doesNotContain(2);
  }

  @Test
  void idleShardLeavesEachSuccessorThatBecomesSlowLater() {
    for (int count = 0; count < 3; count++) {
      SimulatedNode leader = scenario.cluster.findLeader(1);
      scenario.network.setSendDelay(leader.getHost(), Duration.ofMillis(120));
      scenario.waitUntil(Duration.ofSeconds(3), () -> !leader.findReplica(1).isLeader());
      scenario.network.healLinks();
      scenario.runFor(Duration.ofSeconds(3));
    }
  }

  @Test
  void controllerThatIsSlowWheneverItLeadsWaitsLongerAfterEachRelapse() {
    scenario.network.setInterceptor(
        (source, target, message) ->
            shardLeader.getHost().equals(source) && scenario.cluster.findLeader(1) == shardLeader
                ? Duration.ofMillis(100).toNanos()
                : 0);

    scenario.runFor(Duration.ofSeconds(150));

    // One demotion, and a return with a further demotion after 30 s and after another 60 s.
    assertThat(scenario.cluster.findLeader(1).findReplica(1).getTerm()).isEqualTo(6);
  }

  @Test
  void loadThatSlowsEveryLeaderMovesNothing() {
    delayEveryLeader(3, Duration.ofMillis(60));
    long electionCount = scenario.getElectionCount();

    scenario.runFor(FAULT_DURATION);

    assertThat(scenario.getElectionCount()).isEqualTo(electionCount);
  }

  @Test
  void loadThatOverwhelmsEveryLeaderMovesNothing() {
    // One step of 190 ms would be a silence, and cause an election.
    delayEveryLeader(3, Duration.ofMillis(95));
    scenario.runFor(Duration.ofMillis(300));
    delayEveryLeader(3, Duration.ofMillis(190));

    scenario.runFor(FAULT_DURATION);

    assertThat(scenario.cluster.findLeader(3).findReplica(3).getTerm()).isEqualTo(1);
  }

  @Test
  void leaderWhoseQueueExplainsItsSilenceIsNotReplaced() {
    long electionCount = scenario.getElectionCount();

    // From 10 ms on, the messages of one iteration take longer than the minimum timeout.
    for (int costMillis : new int[] {2, 3, 4, 6, 8, 10, 0}) {
      shardLeader.getProcess().setMessageCost(Duration.ofMillis(costMillis));
      scenario.runFor(Duration.ofMillis(400));
    }

    assertThat(scenario.getElectionCount()).isEqualTo(electionCount);
  }

  @Test
  void leaderThatWaitsForAProcessorReportsNoCongestion() {
    List<BacklogReport> reports = new ArrayList<>();
    scenario.network.setInterceptor(
        (source, target, message) -> {
          if (shardLeader.getHost().equals(source) && message instanceof BacklogReport report) {
            reports.add(report);
          }
          return 0;
        });
    for (SimulatedNode node : scenario.cluster.controllers) {
      node.getProcess().setSchedulingDelay(Duration.ofMillis(90));
      node.getProcess().setMessageCost(Duration.ofNanos(150_000));
    }

    load.measureLatencies(Duration.ofSeconds(6));

    assertThat(shardLeader.findLoop(1).context().load().getQueueDelayNanos())
        .isGreaterThan(Duration.ofMillis(50).toNanos());
    assertThat(reports).isNotEmpty().noneMatch(BacklogReport::congested);
  }

  @Test
  void controllerThatIsSlowUnderTheLoadOfItsPeersIsDemoted() {
    scenario.cluster.controllers.forEach(
        node -> node.getProcess().setMessageCost(LEADER_MESSAGE_COST));
    scenario.runFor(Duration.ofSeconds(7));

    scenario.network.setSendDelay(shardLeader.getHost(), Duration.ofMillis(100));

    scenario.waitUntil(Duration.ofSeconds(3), () -> !shardLeader.findReplica(1).isLeader());
  }

  @Test
  void leaderWhoseProcessorBecomesSlowerUnderAnUnchangedLoadIsReplaced() {
    scenario.cluster.controllers.forEach(
        node -> node.getProcess().setMessageCost(Duration.ofNanos(100_000)));
    load.measureLatencies(Duration.ofSeconds(7));

    shardLeader.getProcess().setMessageCost(Duration.ofMillis(2));
    load.measureLatencies(Duration.ofSeconds(5));

    assertThat(getLeaderIds()).doesNotContain(shardLeader.getNodeId());
  }

  @ParameterizedTest
  @ValueSource(ints = {2_250, 3_000, 3_500})
  void leaderWithASlowProcessorResignsDespiteItsLongIterations(int messageCostMicros) {
    SimulatedProducer producer = scenario.openProducer();
    load.measureLatencies(Duration.ofSeconds(4));

    shardLeader.getProcess().setMessageCost(Duration.ofNanos(1_000L * messageCostMicros));
    for (int index = 0; index < 350; index++) {
      scenario.startCheckout(producer, Api.COMMIT_RECORDS, Intent.COMMIT);
      scenario.runFor(Duration.ofMillis(20));
    }

    assertThat(scenario.cluster.findLeader(1)).isNotEqualTo(shardLeader);
  }

  @Test
  void reportsNoSlowProcessorForTheUncompiledCodeOfARestartedController() {
    load.measureLatencies(Duration.ofSeconds(4));
    shardLeader.killProcess();
    shardLeader.startProcess();
    shardLeader.getProcess().setMessageCost(Duration.ofMillis(2));

    for (int second = 0; second < 10; second++) {
      load.measureLatencies(Duration.ofSeconds(1));

      assertThat(scenario.cluster.nodes.get(2).findLoop(1).raft().getControllerImpairments())
          .noneMatch(impairment -> impairment.cause() == Cause.SLOW);
    }
  }

  @Test
  void pausesOfAllControllersExtendTheTimeout() {
    for (SimulatedNode node : scenario.cluster.controllers) {
      scenario.context.scheduleRepeating(
          Duration.ofMillis(3_000 + 170L * node.getNodeId()),
          () -> node.getProcess().pauseFor(Duration.ofMillis(300)));
    }
    scenario.runFor(Duration.ofSeconds(5));
    long electionCount = scenario.getElectionCount();

    scenario.runFor(Duration.ofSeconds(25));

    assertThat(scenario.getElectionCount()).isEqualTo(electionCount);
  }

  /** The group's load uses its leader's CPU, and its packets wait in a queue outside the loop. */
  private void delayEveryLeader(int groupId, Duration delay) {
    scenario.network.setInterceptor(
        (source, target, message) -> {
          SimulatedNode leader = scenario.cluster.findLeader(groupId);
          for (SimulatedNode node : scenario.cluster.controllers) {
            node.getProcess()
                .setMessageCost(node.equals(leader) ? LEADER_MESSAGE_COST : Duration.ZERO);
          }
          return leader != null && leader.getHost().equals(source) ? delay.toNanos() : 0;
        });
  }

  private long measureLongestCommit(Runnable fault) {
    scenario.context.simulator.schedule(Duration.ofMillis(200), fault);
    long longestMillis = load.measureLatencies(Duration.ofSeconds(1)).getMaxMillis();
    assertThat(getLeaderIds()).doesNotContain(1);
    return longestMillis;
  }

  private void assertDemotion(Cause cause) {
    assertThat(load.measureLatencies(Duration.ofSeconds(2)).getMaxMillis()).isLessThan(2_000);
    assertThat(getLeaderIds()).containsExactly(0, 2, 2, 3);
    assertThat(load.measureLatencies(Duration.ofSeconds(2)).getMaxMillis()).isLessThan(50);
    assertThat(scenario.cluster.nodes.get(2).findLoop(1).raft().getControllerImpairments())
        .extracting(Impairment::nodeId, Impairment::cause)
        .containsExactly(tuple(1, cause));
  }

  private List<Integer> getLeaderIds() {
    return IntStream.rangeClosed(0, 3)
        .mapToObj(groupId -> scenario.cluster.findLeader(groupId).getNodeId())
        .toList();
  }
}
