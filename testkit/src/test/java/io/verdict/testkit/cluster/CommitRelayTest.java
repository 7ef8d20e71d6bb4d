package io.verdict.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.verdict.protocol.message.CoordinatorMessage.CommitTransaction;
import io.verdict.protocol.message.CoordinatorMessage.RelayedCommit;
import io.verdict.protocol.message.CoordinatorMessage.RelayedStatus;
import io.verdict.server.coordinator.CoordinatorConfig;
import io.verdict.server.node.ComponentConfigs;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Commits that travel through a broker while their shard is busy. */
class CommitRelayTest {
  private static final int RELAY_COMMIT_RATE = 10;

  private final Multiset<Class<?>> sentTypes = HashMultiset.create();
  private Duration relayedStatusDelay = Duration.ZERO;

  @Test
  void relaysCommitsOnlyWhileTheShardIsBusy() {
    Scenario scenario = startCluster(4);
    SimulatedProducer producer = scenario.openProducer();
    commitUntilBusy(scenario, producer);

    scenario.commitTransaction(producer);
    assertThat(sentTypes).contains(RelayedCommit.class).doesNotContain(CommitTransaction.class);

    scenario.runFor(Duration.ofSeconds(6));
    sentTypes.clear();
    scenario.commitTransaction(producer);
    assertThat(sentTypes).contains(CommitTransaction.class).doesNotContain(RelayedCommit.class);
    scenario.checkPromises();
  }

  @Test
  void relaysAtALowRateIfThereAreManyProducers() {
    Scenario scenario = startCluster(4);
    List<SimulatedProducer> producers = Stream.generate(scenario::openProducer).limit(3).toList();

    for (int count = 0; count < 9; count++) {
      scenario.commitTransaction(producers.get(count % producers.size()));
      scenario.runFor(Duration.ofSeconds(1));
    }

    assertThat(sentTypes).contains(RelayedCommit.class);
  }

  @Test
  void doesNotRelayWithFewBrokers() {
    Scenario scenario = startCluster(3);
    SimulatedProducer producer = scenario.openProducer();
    commitUntilBusy(scenario, producer);

    scenario.commitTransaction(producer);

    assertThat(sentTypes).doesNotContain(RelayedCommit.class);
  }

  @Test
  void resendsToTheShardWhenTheRelayDoesNotAnswer() {
    Scenario scenario = startCluster(4);
    SimulatedProducer producer = scenario.openProducer();
    commitUntilBusy(scenario, producer);
    relayedStatusDelay = Duration.ofSeconds(20);

    scenario.commitTransaction(producer);

    assertThat(sentTypes).contains(RelayedCommit.class, CommitTransaction.class);
    relayedStatusDelay = Duration.ZERO;
    scenario.checkPromises();
  }

  private Scenario startCluster(int brokerCount) {
    ComponentConfigs defaults = ClusterPlan.createDefault(1, brokerCount, 1).components();
    CoordinatorConfig coordinator = defaults.coordinator();
    ComponentConfigs components =
        new ComponentConfigs(
            defaults.storage(),
            defaults.raft(),
            defaults.controller(),
            new CoordinatorConfig(
                coordinator.keyRetention(),
                coordinator.resolveWindow(),
                coordinator.producerIdleTimeout(),
                coordinator.maxOpenProducers(),
                coordinator.maxPendingRequests(),
                coordinator.logRetentionBytes(),
                RELAY_COMMIT_RATE),
            defaults.broker());
    Scenario scenario = new Scenario(new ClusterPlan(1, brokerCount, 0, 1, 1, components));
    scenario.waitUntilReplicated();
    scenario.network.setInterceptor(
        (source, target, message) -> {
          sentTypes.add(message.getClass());
          return message instanceof RelayedStatus ? relayedStatusDelay.toNanos() : 0;
        });
    return scenario;
  }

  private void commitUntilBusy(Scenario scenario, SimulatedProducer producer) {
    for (int count = 0; count < 100; count++) {
      scenario.commitTransaction(producer);
      scenario.runFor(Duration.ofMillis(25));
    }
    sentTypes.clear();
  }
}
