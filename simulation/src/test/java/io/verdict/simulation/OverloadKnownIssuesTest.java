package io.verdict.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.net.Connection;
import io.verdict.simulation.load.LoadPlan;
import io.verdict.simulation.load.LoadResult;
import io.verdict.simulation.load.LoadResult.Criterion;
import io.verdict.simulation.load.LoadScenario;
import io.verdict.simulation.load.Phase;
import io.verdict.simulation.load.Setup;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Open bugs of flow control and of the failure detector. All durations are simulated time. */
class OverloadKnownIssuesTest {
  @Test
  @ExpectedToFail(
      value = "credit-regressions: the backlog of the storm's onset does not drain",
      withExceptions = MultipleFailuresError.class)
  void refusesNothingWhenAStormBeginsWithoutSpareCpu() {
    assertNoRefusal(LoadScenario.FAILURES, "peak:2,ramp:1:1x,storm:5:1x", /* firstSecond= */ 3);
  }

  @Test
  @ExpectedToFail(
      value = "credit-regressions: hedged calls are a surge",
      withExceptions = MultipleFailuresError.class)
  void refusesNothingAfterAStallWithHedgedCalls() {
    assertNoRefusal(
        LoadScenario.STALL, "peak:2,ramp:1:0.6x,stall:2:0.6x,ramp:2:0.6x", /* firstSecond= */ 5);
  }

  @Test
  @ExpectedToFail(
      value = "credit-feedback: retries sustain the refusals",
      withExceptions = MultipleFailuresError.class)
  void refusesNothingOnceTheRetriesOfAnOverloadHaveExpired() {
    assertNoRefusal(
        LoadScenario.OVERLOAD, "peak:2,overload:3:2x,recovery:4:0.9x", /* firstSecond= */ 8);
  }

  @Test
  @ExpectedToFail(
      value = "load-is-not-failure: a slow controller keeps its shards for 3 s",
      withExceptions = MultipleFailuresError.class)
  void commitsWithinASecondWhenTheShardLeadersProcessorBecomesSlow() {
    // With some costs the leader falls silent instead, and is replaced at once.
    for (int costMicros = 2_000; costMicros <= 3_000; costMicros += 250) {
      Scenario scenario = Scenario.startCluster(5, 3, 1);
      CommitLoad load = new CommitLoad(scenario);
      load.measureLatencies(ofSeconds(4));
      SimulatedNode leader = scenario.cluster.findLeader(GroupIds.getShardGroupId(0));

      leader.getProcess().setMessageCost(ofNanos(1_000L * costMicros));

      assertAll(
          () -> assertThat(load.measureLatencies(ofSeconds(5)).getMaxMillis()).isLessThan(1_000));
    }
  }

  @Test
  @ExpectedToFail(
      value = "load-is-not-failure: a load above every proven one excuses a fault",
      withExceptions = MultipleFailuresError.class)
  void demotesASlowSenderDirectlyAfterTheLoadHasRisen() {
    Scenario scenario = Scenario.startCluster(5, 6, 6);
    CommitLoad load = new CommitLoad(scenario);
    load.measureLatencies(ofSeconds(2));
    SimulatedNode broker = scenario.cluster.brokers.get(0);

    scenario.cluster.brokers.forEach(node -> node.getProcess().setMessageCost(ofNanos(200_000)));
    load.measureLatencies(ofSeconds(1));
    scenario.network.setSendDelay(broker.getHost(), ofMillis(80));
    load.measureLatencies(ofMillis(1_200));

    assertAll(
        () -> assertThat(scenario.cluster.getMetadata().isInService(broker.getNodeId())).isFalse());
  }

  @Test
  @ExpectedToFail(
      value = "failover-timelines: a controller connects only to a broker's first event loop",
      withExceptions = MultipleFailuresError.class)
  void connectsEveryPossibleSuccessorWithEveryLoopOfAGateway() {
    Scenario scenario = Scenario.startCluster(5, 3, 1);
    int groupId = GroupIds.getShardGroupId(0);
    SimulatedNode leader = scenario.cluster.findLeader(groupId);
    SimulatedNode follower =
        scenario.cluster.controllers.stream()
            .filter(node -> !node.equals(leader))
            .findFirst()
            .orElseThrow();
    ClusterView view = follower.findLoop(groupId).context().cluster();
    SimulatedNode broker = scenario.cluster.brokers.get(0);
    broker.killProcess();
    broker.setLoopCount(2);
    broker.startProcess();
    scenario.runFor(ofSeconds(5));
    assertThat(view.getConnection(broker.getNodeId(), GroupIds.FIRST_PARTITION))
        .matches(Connection::isOpen);

    Connection connection = view.getConnection(broker.getNodeId(), GroupIds.FIRST_PARTITION + 1);

    assertAll(() -> assertThat(connection).matches(Connection::isOpen));
  }

  /** Any change of the code selects other failing seeds, so this tries several. */
  private static void assertNoRefusal(LoadScenario scenario, String phases, int firstSecond) {
    LoadPlan plan =
        scenario
            .createPlan()
            .withSetup(Setup.SMALL)
            .withScale(100)
            .withPhases(Phase.parsePhases(phases));
    for (long seed = 1; seed <= 20; seed++) {
      LoadResult result = LoadRunner.runPlan(plan, seed);

      String report = result.formatSeconds() + result.formatSummary();
      assertThat(result.hasFailed(Criterion.SAFETY)).as(report).isFalse();
      assertAll(
          () ->
              assertThat(result.seconds().stream().skip(firstSecond))
                  .as(report)
                  .allMatch(second -> second.refusedCount() == 0));
    }
  }
}
