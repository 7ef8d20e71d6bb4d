package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.Committed;
import io.verdict.client.FinalOutcome;
import io.verdict.client.VerdictAdmin;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A handle resolves in time although connections are silent. All times are simulated. */
class SilentNodeResolutionTest {
  private static final Duration RESOLUTION_LIMIT = Duration.ofSeconds(10);

  private final Scenario scenario = Scenario.startCluster(3, 3, 1);
  private final SimulatedCluster cluster = scenario.cluster;
  private final SimulatedNetwork network = scenario.context.simulator.getNetwork();
  private final OutcomeClients clients = new OutcomeClients(scenario);
  private TransactionHandle handle;

  @BeforeEach
  void commitTransaction() {
    clients.createTopic();
    handle = clients.commitNewKey(clients.openProducer(null), "order");
  }

  /** After dropped packets, TCP retransmits much later than a new connection would succeed. */
  @Test
  void runningClientReplacesConnectionsThatAreInRetransmissionBackoff() {
    clients.resolveHandle(handle);
    cluster.findLeader(GroupIds.getShardGroupId(handle.transactionId().shard())).losePower();
    cluster.brokers.forEach(SimulatedNode::losePower);
    long backoffNanos = Duration.ofSeconds(60).toNanos();
    network.setInterceptor(
        (source, target, message) ->
            source.equals("application") || target.equals("application") ? backoffNanos : 0);
    scenario.runFor(Duration.ofSeconds(30));
    network.setInterceptor((source, target, message) -> 0);

    assertResolvedInTime(List.of(clients.admin));
  }

  @Test
  void newClientFindsTheControllersAmongManySilentServers() {
    List<String> servers = new ArrayList<>();
    cluster.controllers.forEach(node -> servers.add(node.config.listener().toString()));
    for (int index = 0; index < 200; index++) {
      String host = "silent" + index;
      network.blockLink("application", host);
      servers.add(host + ":9092");
    }

    assertResolvedInTime(
        Stream.generate(() -> VerdictAdmin.open(Map.of("bootstrap.servers", servers), clients.loop))
            .limit(10)
            .toList());
  }

  private void assertResolvedInTime(List<VerdictAdmin> admins) {
    List<CompletableFuture<FinalOutcome>> outcomes =
        admins.stream().map(admin -> admin.resolveOutcomeAsync(handle)).toList();
    scenario.runFor(RESOLUTION_LIMIT);
    assertThat(outcomes).allMatch(outcome -> outcome.getNow(null) instanceof Committed);
  }
}
