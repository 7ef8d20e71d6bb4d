package io.verdict.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.verdict.client.Committed;
import io.verdict.client.FinalOutcome;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.message.NodeMessage.StartupQuery;
import io.verdict.protocol.message.RaftMessage;
import io.verdict.protocol.message.RaftMessage.GroupMessage;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** One of the two replicas that stored a commit returns to a snapshot from just before it. */
class RecentRollbackTest {
  private final Scenario scenario = Scenario.startCluster(3, 3, 1);
  private final SimulatedCluster cluster = scenario.cluster;

  @Test
  void keepsACommitFromOneSecondBeforeTheCrash() {
    assertThat(resolveAfterRollback(ofSeconds(1), RaftMessage.class)).isInstanceOf(Committed.class);
  }

  @Test
  void keepsACommitFromDirectlyBeforeTheCrash() {
    assertThat(resolveAfterRollback(Duration.ZERO, RaftMessage.class))
        .isInstanceOf(Committed.class);
  }

  @Test
  void keepsACommitWhileItsWitnessIsStillStarting() {
    assertThat(resolveAfterRollback(Duration.ZERO, StartupQuery.class))
        .isInstanceOf(Committed.class);
  }

  @Test
  @ExpectedToFail(
      value = "unwitnessed-rollback: the first election waits only 6 s for a starting voter",
      withExceptions = MultipleFailuresError.class)
  void keepsACommitWhoseWitnessNeedsTenSecondsToStart() {
    TransactionHandle handle = commitAndRollBack(cluster.controllers, Duration.ZERO);
    restartNodes(cluster.controllers.get(1), StartupQuery.class, ofSeconds(10));

    FinalOutcome outcome = new OutcomeClients(scenario).resolveHandle(handle);
    assertAll(() -> assertThat(outcome).isInstanceOf(Committed.class));
  }

  @Test
  void keepsACommitWhoseWitnessPausesBriefly() {
    assertThat(resolveAfterWitnessPause(Duration.ofMillis(500))).isInstanceOf(Committed.class);
  }

  @Test
  @ExpectedToFail(
      value = "unwitnessed-rollback: a voter that is silent for 1 s counts as failed",
      withExceptions = MultipleFailuresError.class)
  void keepsACommitWhoseWitnessPausesForTwoSeconds() {
    FinalOutcome outcome = resolveAfterWitnessPause(ofSeconds(2));

    assertAll(() -> assertThat(outcome).isInstanceOf(Committed.class));
  }

  @Test
  void keepsTheRecordOfACommitFromDirectlyBeforeTheCrash() {
    int groupId = cluster.getMetadata().getNextGroupId();
    commitAndRollBack(cluster.brokers, Duration.ZERO);
    restartNodes(cluster.brokers.get(1), RaftMessage.class, ofSeconds(5));
    scenario.waitUntilReplicated();

    assertThat(new OutcomeClients(scenario).countRecords(groupId)).isOne();
  }

  @Test
  void restartedMajorityResolvesInTimeBesideAVoterThatNeverAnswers() {
    OutcomeClients clients = new OutcomeClients(scenario);
    clients.createTopic();
    TransactionHandle handle = clients.commitNewKey(clients.openProducer(null), "order");
    cluster.controllers.forEach(SimulatedNode::killProcess);
    dropMessages(cluster.controllers.get(1), RaftMessage.class);
    cluster.startNodes();

    var outcome = clients.admin.resolveOutcomeAsync(handle);
    scenario.waitUntil(ofSeconds(10), outcome::isDone);
    assertThat(outcome.join()).isInstanceOf(Committed.class);
  }

  private FinalOutcome resolveAfterRollback(Duration crashDelay, Class<?> droppedType) {
    TransactionHandle handle = commitAndRollBack(cluster.controllers, crashDelay);
    // A dropped query is repeated only after another 2 s.
    Duration dropDuration = ofSeconds(droppedType == StartupQuery.class ? 3 : 5);
    restartNodes(cluster.controllers.get(1), droppedType, dropDuration);
    return new OutcomeClients(scenario).resolveHandle(handle);
  }

  /** The witness answers probes, and pauses before it has taken part in an election. */
  private FinalOutcome resolveAfterWitnessPause(Duration pauseDuration) {
    TransactionHandle handle = commitAndRollBack(cluster.controllers, Duration.ZERO);
    SimulatedNode witness = cluster.controllers.get(1);
    restartNodes(witness, GroupMessage.class, ofSeconds(2));
    witness.getProcess().pauseFor(pauseDuration);
    return new OutcomeClients(scenario).resolveHandle(handle);
  }

  /**
   * Kills every process {@code crashDelay} after a commit. The first of {@code replicas} is rolled
   * back, the second is the witness, and the third has missed the commit.
   */
  private TransactionHandle commitAndRollBack(List<SimulatedNode> replicas, Duration crashDelay) {
    OutcomeClients clients = new OutcomeClients(scenario);
    clients.createTopic();
    VerdictProducer<String, String> producer = clients.openProducer(null);
    SimulatedNode restoredNode = replicas.get(0);
    replicas.get(2).killProcess();
    scenario.runFor(ofSeconds(5));
    SimulatedNode.Backup snapshot = restoredNode.createBackup();
    TransactionHandle handle = clients.commitNewKey(producer, "order");
    scenario.runFor(crashDelay);
    clients.killProcess();
    cluster.nodes.forEach(SimulatedNode::killProcess);

    restoredNode.restoreBackup(snapshot);
    scenario.simulation.monitor.resetHistory();
    return handle;
  }

  /** The witness answers the startup checks, but misses the elections of {@code dropDuration}. */
  private void restartNodes(SimulatedNode witness, Class<?> droppedType, Duration dropDuration) {
    dropMessages(witness, droppedType);
    cluster.startNodes();
    scenario.runFor(dropDuration);
    scenario.simulation.setInterceptor((source, target, message) -> 0);
    cluster.startNodes();
  }

  private void dropMessages(SimulatedNode sender, Class<?> type) {
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            type.isInstance(message) && source.equals(sender.getHost())
                ? SimulatedNetwork.Interceptor.DROP
                : 0);
  }
}
