package io.verdict.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.server.coordinator.CoordinatorConfig;
import io.verdict.server.node.ComponentConfigs;
import io.verdict.testkit.history.Event.Api;
import io.verdict.testkit.history.Event.Intent;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One shard that gets more work than it can do. All time is simulated. */
class ControllerOverloadTest {
  private static final String COMMITTED = "COMMIT COMMITTED";
  private static final String OVERLOADED = "COMMIT REFUSED OVERLOADED";
  private static final Duration CHECKOUT_INTERVAL = ofMillis(2);
  private static final Duration ELECTION_INTERVAL = ofSeconds(3);

  @Test
  void commitsEveryCallDuringElectionsAtHalfTheCapacity() {
    assertAnswersDuringElections(350, 20, COMMITTED);
  }

  @Test
  void refusesTheExcessDuringElectionsAndCommitsEveryAdmittedCall() {
    assertAnswersDuringElections(550, 4, COMMITTED, OVERLOADED);
  }

  @Test
  void commitsEveryAdmittedCallOfManyProducersDuringElections() {
    assertAnswersDuringElections(650, 20, COMMITTED, OVERLOADED);
  }

  @Test
  @ExpectedToFail("election-collapse: calls are admitted until a broker reports the backlog")
  void commitsEveryAdmittedCallAfterASuddenLossOfMostCapacity() {
    assertAnswersDuringElections(1_400, 20, COMMITTED, OVERLOADED);
  }

  @Test
  void abortsMoreExpiredTransactionsThanTheShardCanReadPerSecond() {
    Scenario scenario = startCluster(CoordinatorConfig.DEFAULT.maxPendingRequests());
    List<SimulatedProducer> producers = Stream.generate(scenario::openProducer).limit(4).toList();
    for (int index = 0; index < 2_000; index++) {
      scenario.startCheckout(producers.get(index % 4), Api.TRANSACTION, Intent.ABANDON);
    }
    scenario.runFor(ofSeconds(1));
    producers.forEach(SimulatedProducer::killProcess);
    setMessageCost(scenario, 500);
    assertThat(hasOpenTransactions(scenario)).isTrue();

    scenario.waitUntil(
        ofMillis(Scenario.TRANSACTION_TIMEOUT_MILLIS).plusSeconds(14),
        () -> !hasOpenTransactions(scenario));
  }

  @Test
  void answersABurstOfResolutionsFarAboveTheQueueLimitInTime() {
    Scenario scenario = startCluster(32);
    Resolver resolver = new Resolver(scenario.context, scenario.cluster, "resolver");
    scenario.network.setDelay(ofMillis(5), ofMillis(6));

    var resolutions =
        IntStream.range(0, 8_000)
            .mapToObj(index -> resolver.admin.resolveKeyAsync("key-" + index))
            .toList();

    scenario.waitUntil(
        ofSeconds(10), () -> resolutions.stream().allMatch(CompletableFuture::isDone));
    assertThat(resolutions).noneMatch(CompletableFuture::isCompletedExceptionally);
  }

  /** Offers 500 checkouts of three votes per second. */
  private static void assertAnswersDuringElections(
      int messageCostMicros, int producerCount, String... expectedAnswers) {
    Scenario scenario = startCluster(CoordinatorConfig.DEFAULT.maxPendingRequests());
    List<SimulatedProducer> producers =
        Stream.generate(scenario::openProducer).limit(producerCount).toList();
    var targets = scenario.simulation.workload.listPermanentPartitions().subList(0, 3);
    var script =
        new CheckoutAttempt.Script(Api.COMMIT_RECORDS, Intent.COMMIT, targets, 0, Duration.ZERO);
    setMessageCost(scenario, messageCostMicros);
    scenario.network.setDelay(Duration.ZERO, ofMillis(50));
    List<CheckoutAttempt> attempts = new ArrayList<>();
    for (int election = 0; election < 4; election++) {
      for (int index = 0; index < ELECTION_INTERVAL.dividedBy(CHECKOUT_INTERVAL); index++) {
        attempts.add(scenario.startCheckout(producers.get(index % producerCount), script));
        scenario.runFor(CHECKOUT_INTERVAL);
      }
      scenario.deposeLeaders();
    }
    scenario.waitUntil(
        ofSeconds(10), () -> attempts.stream().noneMatch(CheckoutAttempt::isPending));
    scenario.waitUntil(ofSeconds(15), () -> !hasOpenTransactions(scenario));
    assertThat(
            scenario.context.getCounters().keySet().stream()
                .filter(name -> name.startsWith("COMMIT ")))
        .containsExactlyInAnyOrder(expectedAnswers);
    setMessageCost(scenario, 0);
    scenario.network.setDelay(Duration.ZERO, ofMillis(1));
    scenario.checkPromises();
  }

  private static boolean hasOpenTransactions(Scenario scenario) {
    return scenario.cluster.getMetadata().getPartitions().stream()
        .anyMatch(
            partition ->
                scenario.cluster.getHosts(partition.groupId()).stream()
                    .anyMatch(
                        node ->
                            !node.findPartition(partition.groupId())
                                .listOpenTransactions(1)
                                .isEmpty()));
  }

  private static void setMessageCost(Scenario scenario, int micros) {
    for (SimulatedNode controller : scenario.cluster.controllers) {
      controller.getProcess().setMessageCost(Duration.of(micros, ChronoUnit.MICROS));
    }
  }

  private static Scenario startCluster(int maxPendingRequests) {
    ComponentConfigs defaults = ClusterPlan.createDefault(5, 3, 2).components();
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
                maxPendingRequests,
                coordinator.logRetentionBytes()),
            defaults.broker());
    return Scenario.startCluster(new ClusterPlan(5, 3, 0, 1, 2, components));
  }
}
