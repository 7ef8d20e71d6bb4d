package io.verdict.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.verdict.client.Committed;
import io.verdict.client.FinalOutcome;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.message.RaftMessage;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** One of the two controllers that stored a commit returns to a snapshot from just before it. */
class RecentRollbackTest {
  private final Scenario scenario = Scenario.startCluster(3, 3, 1);
  private final SimulatedCluster cluster = scenario.cluster;

  @Test
  void keepsACommitFromOneSecondBeforeTheCrash() {
    assertThat(resolveAfterRollback(ofSeconds(1))).isInstanceOf(Committed.class);
  }

  @Test
  @ExpectedToFail(
      value = "unwitnessed-rollback: peers store a node's position up to 1 s later",
      withExceptions = MultipleFailuresError.class)
  void keepsACommitFromDirectlyBeforeTheCrash() {
    var actual = resolveAfterRollback(Duration.ZERO);
    assertAll(() -> assertThat(actual).isInstanceOf(Committed.class));
  }

  /** Kills every process {@code crashDelay} after a commit, and resolves it after the restart. */
  private FinalOutcome resolveAfterRollback(Duration crashDelay) {
    OutcomeClients clients = new OutcomeClients(scenario);
    clients.createTopic();
    VerdictProducer<String, String> producer = clients.openProducer(null);
    SimulatedNode restoredNode = cluster.controllers.get(0);
    String witnessHost = cluster.controllers.get(1).getHost();
    cluster.controllers.get(2).killProcess();
    scenario.runFor(ofSeconds(5));
    SimulatedNode.Backup snapshot = restoredNode.createBackup();
    TransactionHandle handle = clients.commitNewKey(producer, "order");
    scenario.runFor(crashDelay);
    clients.killProcess();
    cluster.nodes.forEach(SimulatedNode::killProcess);

    restoredNode.restoreBackup(snapshot);
    scenario.simulation.monitor.resetHistory();
    // The witness answers the startup checks, but misses the first election.
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            message instanceof RaftMessage && source.equals(witnessHost)
                ? SimulatedNetwork.Interceptor.DROP
                : 0);
    cluster.startNodes();
    scenario.runFor(ofSeconds(5));
    scenario.simulation.setInterceptor((source, target, message) -> 0);
    cluster.startNodes();
    return new OutcomeClients(scenario).resolveHandle(handle);
  }
}
