package io.verdict.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.RaftMessage;
import io.verdict.protocol.message.TunnelMessage.OpenTunnel;
import io.verdict.server.health.ClusterSurvey;
import io.verdict.server.health.Diagnosis;
import io.verdict.server.health.Problem;
import io.verdict.server.health.SurveyCollector;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HealthSurveyTest {
  private final Scenario scenario = Scenario.startCluster(3, 3, 1);

  @Test
  void reportsNoOutageIfOneControllerIsSlowToConnect() {
    String leaderHost =
        requireNonNull(scenario.cluster.findLeader(GroupIds.getShardGroupId(0))).getHost();
    long connectedNanos = scenario.context.getNowNanos() + Duration.ofSeconds(2).toNanos();
    scenario.simulation.setInterceptor(
        (source, target, message) -> {
          if (message instanceof OpenTunnel) {
            return SimulatedNetwork.Interceptor.DROP;
          }
          return source.equals(leaderHost) && target.equals("health")
              ? Math.max(0, connectedNanos - scenario.context.getNowNanos())
              : 0;
        });

    assertThat(findProblems(scenario)).isEmpty();
  }

  @Test
  void reportsControllersThatAnswerButCannotReachEachOther() {
    List<String> hosts = scenario.cluster.controllers.stream().map(SimulatedNode::getHost).toList();
    scenario.disableRouting();
    scenario.network.partitionHosts(hosts.subList(0, 1), hosts.subList(1, 3));
    scenario.network.partitionHosts(hosts.subList(1, 2), hosts.subList(2, 3));
    scenario.runFor(Duration.ofSeconds(3));

    assertThat(findProblems(scenario)).extracting(Problem::kind).contains(Problem.Kind.NO_QUORUM);
  }

  @Test
  void reportsGroupsBetweenTwoLeaders() {
    Resolver client = new Resolver(scenario.context, scenario.cluster, "health");
    scenario.runFor(Duration.ofSeconds(1));
    assertThat(findProblems(scenario, client)).isEmpty();
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            message instanceof RaftMessage.Vote ? SimulatedNetwork.Interceptor.DROP : 0);
    scenario.deposeLeaders();
    // The client's evidence of each quorum outlasts this.
    scenario.runFor(Duration.ofMillis(100));

    assertThat(findProblems(scenario, client))
        .extracting(problem -> problem.kind().getStatus())
        .contains(Problem.Status.DEGRADED);
  }

  static List<Problem> findProblems(Scenario scenario) {
    return findProblems(scenario, new Resolver(scenario.context, scenario.cluster, "health"));
  }

  private static List<Problem> findProblems(Scenario scenario, Resolver client) {
    // The response timeout is in real time, and every node answers.
    CompletableFuture<ClusterSurvey> survey =
        new SurveyCollector(client.admin, Duration.ofMinutes(5)).collectSurvey();
    scenario.waitUntil(Duration.ofSeconds(5), survey::isDone);
    return new Diagnosis(survey.join()).getProblems();
  }
}
