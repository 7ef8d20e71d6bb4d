package io.verdict.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.LossMessage;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A log can state a time that follows its lost commits, which must not start the lost interval. */
class LostIntervalTest {
  private final Scenario scenario = Scenario.startCluster(3, 3, 1);
  private final SimulatedCluster cluster = scenario.cluster;
  private final OutcomeClients clients = new OutcomeClients(scenario);

  @BeforeEach
  void createTopic() {
    clients.createTopic();
    scenario.runFor(Duration.ofMinutes(1));
  }

  @Test
  void coversTheCommitsThatADeposedLeaderMissed() throws IOException {
    var producer = clients.openProducer(null);
    int shard = clients.commitNewKey(producer, "kept").transactionId().shard();
    SimulatedNode deposed = cluster.findLeader(GroupIds.getShardGroupId(shard));
    scenario.runFor(Duration.ofSeconds(1));
    deposed.getProcess().pause();
    scenario.network.isolateHost(deposed.getHost());
    scenario.runFor(Duration.ofSeconds(3));
    long commitMillis = clients.getNow().toEpochMilli();
    int number = 0;
    while (clients.commitNewKey(producer, "lost-" + number).transactionId().shard() != shard) {
      number++;
    }
    scenario.runFor(Duration.ofSeconds(20));
    cluster.controllers.stream()
        .filter(node -> !node.equals(deposed))
        .forEach(SimulatedNode::eraseDisk);
    deposed.getProcess().resume();
    scenario.runFor(Duration.ofSeconds(3));
    deposed.killProcess();
    scenario.network.healLinks();

    new SimulatedRecovery(scenario).recoverCluster();

    assertEveryIntervalStartsShortlyBefore(commitMillis);
  }

  @Test
  void coversTheCommitsBeforeARollbackThatIsReportedLate() {
    var producer = clients.openProducer(null);
    ClusterCopy copies = ClusterCopy.copyNodes(scenario);
    cluster.startNodes();
    scenario.runFor(Duration.ofSeconds(5));
    long commitMillis = clients.getNow().toEpochMilli();
    TransactionHandle lost = clients.commitNewKey(producer, "lost");
    scenario.runFor(Duration.ofSeconds(5));

    copies.replaceDisks(cluster.nodes);
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            message instanceof LossMessage.ConfirmRuns ? SimulatedNetwork.Interceptor.DROP : 0);
    cluster.startNodes();
    scenario.runFor(Duration.ofSeconds(15));
    scenario.simulation.setInterceptor((source, target, message) -> 0);
    // Only a new connection reports the runs.
    scenario.network.resetConnections("application");

    clients.assertError(clients.admin.resolveOutcomeAsync(lost), ErrorCode.OUTCOME_LOST);
    assertEveryIntervalStartsShortlyBefore(commitMillis);
  }

  @Test
  void coversTheCommitsOfControllersWhoseClocksAreFast() {
    var producer = clients.openProducer(null);
    cluster.controllers.forEach(node -> node.getProcess().stepWallClock(Duration.ofMinutes(5)));
    scenario.runFor(Duration.ofSeconds(30));
    ClusterCopy copies = ClusterCopy.copyNodes(scenario);
    cluster.startNodes();
    scenario.runFor(Duration.ofSeconds(5));
    long commitMillis = clients.getNow().toEpochMilli();
    TransactionHandle lost = clients.commitNewKey(producer, "lost");
    scenario.runFor(Duration.ofSeconds(5));

    copies.replaceDisks(cluster.nodes);
    cluster.startNodes();
    scenario.runFor(Duration.ofSeconds(15));

    clients.assertError(clients.admin.resolveOutcomeAsync(lost), ErrorCode.OUTCOME_LOST);
    long startMillis = requireNonNull(clients.getLoss().getUnacknowledgedInterval()).startMillis();
    assertThat(startMillis).isLessThanOrEqualTo(commitMillis);
    assertEveryIntervalStartsShortlyBefore(commitMillis);
  }

  private void assertEveryIntervalStartsShortlyBefore(long commitMillis) {
    assertThat(clients.getLoss().lossesByShard().values())
        .isNotEmpty()
        .allSatisfy(
            loss ->
                assertThat(loss.interval().startMillis())
                    .isBetween(commitMillis - 30_000, commitMillis));
  }
}
