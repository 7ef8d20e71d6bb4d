package io.verdict.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.message.NodeMessage.StartupAnswer;
import io.verdict.protocol.message.NodeMessage.StartupQuery;
import io.verdict.protocol.timing.Timing;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How long a majority with a restarted controller waits for the third one. */
class VoterTimeoutTest {
  private final Scenario scenario = Scenario.startCluster(3, 3, 1);
  private final SimulatedNode survivor = scenario.cluster.controllers.get(0);
  private final SimulatedNode restartedNode = scenario.cluster.controllers.get(1);
  private final SimulatedNode failingNode = scenario.cluster.controllers.get(2);
  private final OutcomeClients clients = new OutcomeClients(scenario);

  @Test
  void ignoresASilentVoterWhoseStartupQueryWasMissed() {
    scenario.waitUntilReplicated();
    failingNode.killProcess();
    survivor.getProcess().pause();
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            message instanceof StartupQuery && target.equals(survivor.getHost())
                ? SimulatedNetwork.Interceptor.DROP
                : 0);
    failingNode.startProcess();
    scenario.waitUntil(ofSeconds(10), failingNode::isServing);
    survivor.getProcess().resume();
    scenario.runFor(ofSeconds(3));
    scenario.simulation.setInterceptor((source, target, message) -> 0);
    stopRestartedNode();
    failingNode.getProcess().pause();

    assertResolvedAfterRestart(ofSeconds(3));
  }

  @Test
  void ignoresAVoterThatExitedDuringItsStart() {
    scenario.waitUntilReplicated();
    stopRestartedNode();
    startWithoutServing();
    failingNode.killProcess();

    assertResolvedAfterRestart(ofSeconds(3));
  }

  @Test
  void followersThatHaveCaughtUpWaitForNoVoter() {
    restartedNode.killProcess();
    scenario.runFor(ofSeconds(3));
    restartedNode.startProcess();
    scenario.waitUntilReplicated();
    startWithoutServing();
    failingNode.getProcess().pause();
    scenario.runFor(ofSeconds(10));

    scenario.deposeLeaders();
    assertResolved(ofSeconds(3));
  }

  @ParameterizedTest
  @CsvSource({"300,500,200", "960,20,20", "20,960,20", "20,20,960"})
  void resolvesInTimeBesideAVoterThatHangsInItsStart(
      int roundTripMillis, int diskStallMillis, int processPauseMillis) {
    Timing timing = new Timing(roundTripMillis, diskStallMillis, processPauseMillis);
    scenario.cluster.nodes.forEach(node -> MinimalTimingTest.restartNode(node, timing));
    scenario.waitUntilReplicated();
    stopRestartedNode();
    startWithoutServing();
    failingNode.getProcess().pause();

    assertResolvedAfterRestart(ofSeconds(10));
  }

  /** Leaves its logs behind, so that the survivor is the candidate. */
  private void stopRestartedNode() {
    restartedNode.killProcess();
    scenario.runFor(ofSeconds(5));
    clients.waitFor(resolveKeys("earlier"));
  }

  private void startWithoutServing() {
    failingNode.killProcess();
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            message instanceof StartupAnswer && target.equals(failingNode.getHost())
                ? SimulatedNetwork.Interceptor.DROP
                : 0);
    failingNode.startProcess();
    scenario.runFor(ofSeconds(1));
    assertThat(failingNode.isServing()).isFalse();
  }

  private void assertResolvedAfterRestart(Duration timeout) {
    scenario.runFor(ofSeconds(10));
    restartedNode.startProcess();
    scenario.waitUntil(ofSeconds(10), restartedNode::isServing);
    assertResolved(timeout);
  }

  private void assertResolved(Duration timeout) {
    var outcomes = resolveKeys("later");
    scenario.waitUntil(timeout, outcomes::isDone);
    assertThat(outcomes).isCompleted();
  }

  /** Resolves enough unused keys to need an entry in every shard. */
  private CompletableFuture<Void> resolveKeys(String prefix) {
    return CompletableFuture.allOf(
        IntStream.range(0, 20)
            .mapToObj(index -> clients.admin.resolveKeyAsync(prefix + index, null))
            .toArray(CompletableFuture[]::new));
  }
}
