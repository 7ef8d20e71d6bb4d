package io.verdict.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.RaftMessage;
import io.verdict.server.coordinator.CoordinatorConfig;
import io.verdict.server.node.ComponentConfigs;
import io.verdict.testkit.history.Event.Api;
import io.verdict.testkit.history.Event.Intent;
import io.verdict.testkit.history.Event.Result;
import io.verdict.testkit.simulator.DiskOperation;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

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
  @ExpectedToFail(
      value = "election-collapse: calls are admitted until a broker reports the backlog",
      withExceptions = MultipleFailuresError.class)
  void commitsEveryAdmittedCallAfterASuddenLossOfMostCapacity() {
    assertAnswersDuringElections(1_400, 20, COMMITTED, OVERLOADED);
  }

  @Test
  @ExpectedToFail(
      value = "cold-start-into-load: producers admit more calls than slow nodes can complete",
      withExceptions = MultipleFailuresError.class)
  void commitsEveryAdmittedCallOfAColdStartIntoLoad() {
    Scenario scenario = startCluster(CoordinatorConfig.DEFAULT.maxPendingRequests());
    List<SimulatedProducer> producers = Stream.generate(scenario::openProducer).limit(20).toList();
    // Models nodes whose code is not compiled yet. There is no fault.
    scenario.cluster.nodes.forEach(node -> node.getProcess().setMessageCost(ofMillis(2)));

    List<CheckoutAttempt> attempts = offerCheckouts(scenario, producers);
    attempts.addAll(offerCheckouts(scenario, producers));
    scenario.runFor(ofSeconds(9));
    scenario.cluster.nodes.forEach(node -> node.getProcess().setMessageCost(Duration.ZERO));

    assertAnswers(scenario, attempts, COMMITTED, OVERLOADED);
  }

  @Test
  void stalledPartitionRefusesNoProducerOfOtherPartitions() {
    Scenario scenario = startCluster(CoordinatorConfig.DEFAULT.maxPendingRequests());
    SimulatedProducer stalledProducer = scenario.openProducer();
    SimulatedProducer otherProducer = scenario.openProducer();
    var targets = scenario.simulation.workload.listPermanentPartitions().subList(0, 2);
    int stalledGroupId =
        scenario
            .cluster
            .getMetadata()
            .getTopic(targets.get(1).topic())
            .groupIds()[targets.get(1).partition()];
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            message instanceof RaftMessage.Append append && append.groupId() == stalledGroupId
                ? SimulatedNetwork.Interceptor.DROP
                : 0);

    for (int index = 0; index < 300; index++) {
      scenario.startCheckout(stalledProducer, createScript(targets));
      scenario.runFor(ofMillis(10));
    }

    for (int index = 0; index < 5; index++) {
      var attempt = scenario.startCheckout(otherProducer, createScript(targets.subList(0, 1)));
      scenario.runFor(ofMillis(200));
      assertThat(attempt.getProducerResult()).isEqualTo(Result.COMMITTED);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 150})
  void threeSecondHandoverRefusesNothing(int messageCostMicros) {
    Scenario scenario = startCluster(CoordinatorConfig.DEFAULT.maxPendingRequests());
    List<SimulatedProducer> producers = Stream.generate(scenario::openProducer).limit(4).toList();
    setMessageCost(scenario, messageCostMicros);
    List<CheckoutAttempt> attempts = offerCheckouts(scenario, producers);

    for (SimulatedNode controller : scenario.cluster.controllers) {
      controller.disk.stallOperation(DiskOperation.SYNC, ELECTION_INTERVAL);
    }
    attempts.addAll(offerCheckouts(scenario, producers));
    scenario.deposeLeaders();
    attempts.addAll(offerCheckouts(scenario, producers));

    assertAnswers(scenario, attempts, COMMITTED);
  }

  @Test
  void commitsEveryCallAfterAOneSecondPauseOfTheLeaderAtHalfTheCapacity() {
    Scenario scenario = startCluster(CoordinatorConfig.DEFAULT.maxPendingRequests());
    List<SimulatedProducer> producers = Stream.generate(scenario::openProducer).limit(20).toList();
    setMessageCost(scenario, 350);
    List<CheckoutAttempt> attempts = offerCheckouts(scenario, producers);

    scenario.cluster.findLeader(GroupIds.getShardGroupId(0)).getProcess().pauseFor(ofSeconds(1));
    attempts.addAll(offerCheckouts(scenario, producers));

    assertAnswers(scenario, attempts, COMMITTED);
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
    assertResolutionsInTime(startCluster(32), 8_000);
  }

  @Test
  @ExpectedToFail(
      value = "resolution-burst: a shard answers at most one full queue per replication round",
      withExceptions = MultipleFailuresError.class)
  void answersABurstOfAThousandTimesTheQueueLimitInTime() {
    Scenario scenario = startCluster(32);

    assertAll(() -> assertResolutionsInTime(scenario, 32_000));
  }

  private static void assertResolutionsInTime(Scenario scenario, int resolutionCount) {
    Resolver resolver = new Resolver(scenario.context, scenario.cluster, "resolver");
    scenario.network.setDelay(ofMillis(5), ofMillis(6));

    var resolutions =
        IntStream.range(0, resolutionCount)
            .mapToObj(index -> resolver.admin.resolveKeyAsync("key-" + index))
            .toList();

    scenario.waitUntil(
        ofSeconds(10), () -> resolutions.stream().allMatch(CompletableFuture::isDone));
    assertThat(resolutions).noneMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void resolvesInTimeAfterASuddenLossOfMostCapacity() {
    assertResolutionAfterElections(1_400);
  }

  @Test
  @ExpectedToFail(
      value = "election-collapse: heartbeats and probes alone exceed the capacity",
      withExceptions = MultipleFailuresError.class)
  void resolvesInTimeWithLessCapacityThanAnIdleClusterUses() {
    assertResolutionAfterElections(4_000);
  }

  private static void assertResolutionAfterElections(int messageCostMicros) {
    Scenario scenario = startCluster(CoordinatorConfig.DEFAULT.maxPendingRequests());
    Resolver resolver = new Resolver(scenario.context, scenario.cluster, "resolver");
    offerCheckoutsDuringElections(scenario, messageCostMicros, 20);

    var resolution = resolver.admin.resolveKeyAsync("unused");
    scenario.runFor(ofSeconds(10));

    assertAll(() -> assertThat(resolution).isCompleted());
  }

  private static void assertAnswersDuringElections(
      int messageCostMicros, int producerCount, String... expectedAnswers) {
    Scenario scenario = startCluster(CoordinatorConfig.DEFAULT.maxPendingRequests());
    assertAnswers(
        scenario,
        offerCheckoutsDuringElections(scenario, messageCostMicros, producerCount),
        expectedAnswers);
  }

  private static List<CheckoutAttempt> offerCheckoutsDuringElections(
      Scenario scenario, int messageCostMicros, int producerCount) {
    List<SimulatedProducer> producers =
        Stream.generate(scenario::openProducer).limit(producerCount).toList();
    scenario.splitBatches();
    setMessageCost(scenario, messageCostMicros);
    scenario.network.setDelay(Duration.ZERO, ofMillis(50));

    List<CheckoutAttempt> attempts = new ArrayList<>();
    for (int election = 0; election < 4; election++) {
      attempts.addAll(offerCheckouts(scenario, producers));
      scenario.deposeLeaders();
    }

    return attempts;
  }

  /** Offers 500 checkouts of three votes per second, for {@link #ELECTION_INTERVAL}. */
  private static List<CheckoutAttempt> offerCheckouts(
      Scenario scenario, List<SimulatedProducer> producers) {
    var script = createScript(scenario.simulation.workload.listPermanentPartitions().subList(0, 3));
    List<CheckoutAttempt> attempts = new ArrayList<>();
    for (int index = 0; index < ELECTION_INTERVAL.dividedBy(CHECKOUT_INTERVAL); index++) {
      attempts.add(scenario.startCheckout(producers.get(index % producers.size()), script));
      scenario.runFor(CHECKOUT_INTERVAL);
    }
    return attempts;
  }

  private static CheckoutAttempt.Script createScript(List<CheckoutAttempt.Target> targets) {
    return new CheckoutAttempt.Script(Api.COMMIT_RECORDS, Intent.COMMIT, targets, 0, Duration.ZERO);
  }

  private static void assertAnswers(
      Scenario scenario, List<CheckoutAttempt> attempts, String... expectedAnswers) {
    scenario.waitUntil(
        ofSeconds(10), () -> attempts.stream().noneMatch(CheckoutAttempt::isPending));
    scenario.waitUntil(ofSeconds(15), () -> !hasOpenTransactions(scenario));
    var actual =
        scenario.context.getCounters().keySet().stream().filter(name -> name.startsWith("COMMIT "));
    assertAll(() -> assertThat(actual).containsExactlyInAnyOrder(expectedAnswers));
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
        defaults.withCoordinator(
            new CoordinatorConfig(
                coordinator.keyRetention(),
                coordinator.resolveWindow(),
                coordinator.producerIdleTimeout(),
                coordinator.maxOpenProducers(),
                maxPendingRequests,
                coordinator.logRetentionBytes()));
    return Scenario.startCluster(new ClusterPlan(5, 3, 0, 1, 2, components));
  }
}
