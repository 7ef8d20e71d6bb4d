package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.within;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.KeyCoverage;
import io.verdict.client.KeyStatus;
import io.verdict.client.Outcome;
import io.verdict.client.Unknown;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictException;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.CoordinatorMessage.GetKeyCoverage;
import io.verdict.protocol.transaction.Handle;
import io.verdict.protocol.transaction.KeyState;
import io.verdict.server.coordinator.CoordinatorConfig;
import io.verdict.server.node.ComponentConfigs;
import io.verdict.testkit.simulator.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** What the public clients say about a key whose commit has expired. */
class KeyAbsenceValidatorTest {
  private static final Duration RETENTION = Duration.ofMinutes(1);

  private Scenario scenario;
  private OutcomeClients clients;
  private VerdictProducer<String, String> producer;
  private Instant creationTime;

  @BeforeEach
  void expireKey() {
    startCluster(RETENTION, RETENTION);
    creationTime = clients.getNow();
    clients.commitNewKey(producer, "expired");
    clients.waitFor(clients.admin.resolveKeyAsync("closed", creationTime));
    scenario.runFor(Duration.ofMinutes(3));
  }

  @Test
  void concurrentResolutionsShareTheirRequestsForTheCoverage() {
    startCluster(Duration.ofHours(1), Duration.ofHours(1));
    Resolver resolver = new Resolver(scenario.context, scenario.cluster, "concurrent-resolver");
    AtomicInteger requestCount = new AtomicInteger();
    scenario.network.setInterceptor(
        (sourceHost, targetHost, message) -> {
          requestCount.addAndGet(message instanceof GetKeyCoverage ? 1 : 0);
          return 0;
        });

    var calls =
        IntStream.range(0, 200)
            .mapToObj(index -> resolver.admin.resolveKeyAsync("unused-" + index))
            .toList();
    scenario.runFor(Duration.ofSeconds(2));

    assertThat(calls).allMatch(call -> call.isDone() && !call.isCompletedExceptionally());
    assertThat(requestCount).hasValueBetween(1, 20);
  }

  private void startCluster(Duration retention, Duration resolveWindow) {

    ComponentConfigs defaults = ComponentConfigs.DEFAULT;
    CoordinatorConfig coordinator =
        new CoordinatorConfig(retention, resolveWindow, Duration.ofHours(1), 1_000, 1_000, 1 << 20);
    ClusterPlan plan = new ClusterPlan(3, 3, 3, 1, 1, defaults.withCoordinator(coordinator));
    scenario = new Scenario(plan);
    scenario.waitUntilReplicated();
    clients = new OutcomeClients(scenario);
    clients.createTopic();
    producer = clients.openProducer(null);
  }

  @Test
  void keyClosedAfterTheResolveWindowStaysClosed() {
    // The window exceeds the minute by which a handle's log time may precede its call.
    startCluster(Duration.ofMinutes(4), Duration.ofMinutes(2));
    scenario.runFor(Duration.ofMinutes(4));
    Instant keyTime = clients.getNow();
    Handle undatedHandle = clients.createKeyHandle("late");
    scenario.runFor(Duration.ofMinutes(3));
    clients.waitFor(clients.admin.resolveKeyAsync("late", keyTime));

    for (int attemptCount = 0; attemptCount < 2; attemptCount++) {
      Outcome outcome = clients.commitKey(producer, "late", keyTime);
      assertThat(outcome).isInstanceOf(Aborted.class);
      assertThat(clients.resolveHandle(outcome.handle())).isInstanceOf(Aborted.class);
      assertThat(clients.waitFor(clients.admin.resolveKeyAsync("late", keyTime)).state())
          .isEqualTo(KeyState.CLOSED);
      clients.assertError(clients.admin.resolveOutcomeAsync(undatedHandle), ErrorCode.EXPIRED);
      scenario.runFor(Duration.ofMinutes(4));
    }
  }

  @Test
  void keyClosedAtTheEndOfItsRetentionStaysClosed() {
    Instant keyTime = clients.getNow().minus(RETENTION).plusSeconds(2);

    for (int attemptCount = 0; attemptCount < 2; attemptCount++) {
      assertThat(clients.waitFor(clients.admin.resolveKeyAsync("late", keyTime)).state())
          .isEqualTo(KeyState.CLOSED);
      scenario.runFor(Duration.ofMinutes(3));
      assertThat(clients.commitKey(producer, "late", keyTime)).isInstanceOf(Aborted.class);
      clients.assertWithheld(producer, "late", creationTime, ErrorCode.EXPIRED);
    }
  }

  @Test
  @ExpectedToFail(
      value = "outage-ages-keys: log time stops during an outage, and a key's age does not",
      withExceptions = MultipleFailuresError.class)
  void keyClosedAtTheEndOfItsRetentionStaysClosedAfterAnOutage() {
    Instant keyTime = clients.getNow().minus(RETENTION).plusSeconds(2);
    clients.waitFor(clients.admin.resolveKeyAsync("late", keyTime));

    stopNodesFor(Duration.ofMinutes(1));

    var actual = clients.commitKey(clients.openProducer(null), "late", keyTime);
    assertAll(() -> assertThat(actual).isInstanceOf(Aborted.class));
  }

  @Test
  @ExpectedToFail(
      value = "outage-ages-keys: log time stops during an outage, and a key's age does not",
      withExceptions = MultipleFailuresError.class)
  void keyCreatedAfterARestoreCommitsAfterAnOutage() throws IOException {
    startCluster(Duration.ofDays(1), Duration.ofHours(1));
    ClusterCopy.createBackup(scenario, clients.getNow()).replaceDisks(scenario.cluster.nodes);
    stopNodesFor(Duration.ZERO);
    Instant keyTime = clients.getNow();

    stopNodesFor(Duration.ofMinutes(1));

    var actual = clients.commitKey(clients.openProducer(null), "new", keyTime);
    assertAll(() -> assertThat(actual).isInstanceOf(Committed.class));
  }

  /** A limit of the fault model: no trusted clock measures a power failure of every node. */
  @Test
  void keyThatAPowerFailureHasAgedCommitsAfterTheLossIsAcknowledged() throws IOException {
    startCluster(Duration.ofDays(1), Duration.ofHours(1));
    ClusterCopy.createBackup(scenario, clients.getNow()).replaceDisks(scenario.cluster.nodes);
    stopNodesFor(Duration.ZERO);
    Instant keyTime = clients.getNow();

    scenario.cluster.nodes.forEach(SimulatedNode::losePower);
    stopNodesFor(Duration.ofMinutes(1));

    var reopened = clients.openProducer(null);
    clients.assertWithheld(reopened, "new", keyTime, ErrorCode.OUTCOME_LOST);
    clients.acknowledgeLoss(clients.getLoss());
    clients.commitNewKey(reopened, "new");
  }

  @Test
  @ExpectedToFail(
      value = "outage-ages-keys: a running controller does not log the length of a quorum loss",
      withExceptions = MultipleFailuresError.class)
  void keyCreatedAfterARestoreCommitsAfterAQuorumLoss() throws IOException {
    startCluster(Duration.ofDays(1), Duration.ofHours(1));
    ClusterCopy.createBackup(scenario, clients.getNow()).replaceDisks(scenario.cluster.nodes);
    stopNodesFor(Duration.ZERO);
    Instant keyTime = clients.getNow();

    scenario.cluster.controllers.subList(0, 2).forEach(SimulatedNode::killProcess);
    scenario.runFor(Duration.ofMinutes(1));
    scenario.cluster.startNodes();
    scenario.runFor(Duration.ofSeconds(20));
    Outcome outcome = clients.commitKey(clients.openProducer(null), "new", keyTime);

    assertAll(() -> assertThat(outcome).isInstanceOf(Committed.class));
  }

  private void stopNodesFor(Duration duration) {
    scenario.cluster.nodes.forEach(SimulatedNode::killProcess);
    scenario.runFor(duration);
    scenario.cluster.startNodes();
    scenario.runFor(Duration.ofSeconds(20));
  }

  @Test
  void creationTimeOnlyWithholdsAnswers() {
    clients.assertWithheld(producer, "expired", creationTime, ErrorCode.EXPIRED);
    clients.assertWithheld(producer, "expired", Instant.MIN, ErrorCode.EXPIRED);
    assertThat(clients.waitFor(clients.admin.lookupKeyAsync("expired")).state())
        .isEqualTo(KeyState.NOT_FOUND);
    clients.waitFor(clients.admin.resolveKeyAsync("expired"));
    clients.assertWithheld(producer, "expired", creationTime, ErrorCode.EXPIRED);

    assertThat(clients.commitKey(producer, "closed", creationTime)).isInstanceOf(Aborted.class);
    Committed first =
        (Committed) clients.commitKey(producer, "new", clients.getNow().minusSeconds(50));
    for (Instant wrongTime : List.of(Instant.MIN, creationTime, Instant.MAX)) {
      assertThat(((Committed) clients.commitKey(producer, "new", wrongTime)).handle())
          .isEqualTo(first.handle());
    }
  }

  @Test
  void backwardClockStepDuringACommitDoesNotLowerTheAge() {
    var commit =
        producer.commitRecordsAsync(
            "expired", creationTime, List.of(new ProducerRecord<>("outcomes", "order")));
    clients.stepWallClock(Duration.ofMinutes(-10));

    assertThat(clients.waitFor(commit))
        .isInstanceOfSatisfying(
            Unknown.class,
            unknown -> assertThat(unknown.reason()).isEqualTo(Unknown.Reason.EXPIRED));
  }

  @Test
  void backwardClockStepDuringAQueryDoesNotLowerTheAge() {
    var lookup = clients.admin.lookupKeyAsync("expired", creationTime);
    var resolution = clients.admin.resolveKeyAsync("expired", creationTime);
    clients.stepWallClock(Duration.ofMinutes(-10));

    clients.assertError(lookup, ErrorCode.EXPIRED);
    clients.assertError(resolution, ErrorCode.EXPIRED);
  }

  @Test
  void everyOtherNegativeAnswerStatesTheHorizon() {
    List<KeyCoverage> coverages =
        List.of(
            clients.waitFor(clients.admin.lookupKeyAsync("expired")).coverage(),
            clients.waitFor(clients.admin.resolveKeyAsync("expired")).coverage(),
            ((Aborted) clients.commitKey(producer, "expired", null)).keyCoverage(),
            ((Aborted) clients.resolveHandle(clients.createKeyHandle("expired"))).keyCoverage());

    for (KeyCoverage coverage : coverages) {
      assertThat(coverage.horizon())
          .isCloseTo(clients.getNow().minus(RETENTION), within(1, ChronoUnit.SECONDS));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayedQueryDoesNotDenyAnExpiredCommit(boolean resolves) {
    SimulatedProcess process = scenario.context.simulator.startProcess("auditor", 1);
    Map<String, Object> config = scenario.cluster.createClientConfig();
    config.put("default.api.timeout.ms", 600_000);
    VerdictAdmin admin = VerdictAdmin.open(config, process.getLoops().get(0));
    Instant keyTime = clients.getNow();
    clients.commitNewKey(producer, "delayed");
    clients.waitFor(admin.lookupKeyAsync("delayed", keyTime));

    scenario.network.isolateHost("auditor");
    CompletableFuture<KeyStatus> status =
        resolves
            ? admin.resolveKeyAsync("delayed", keyTime)
            : admin.lookupKeyAsync("delayed", keyTime);
    scenario.runFor(Duration.ofMinutes(3));
    scenario.network.healLinks();
    scenario.waitUntil(Duration.ofSeconds(30), status::isDone);

    assertThat(catchThrowable(status::join))
        .cause()
        .isInstanceOfSatisfying(
            VerdictException.class,
            failure -> assertThat(failure.getErrorCode()).isEqualTo(ErrorCode.EXPIRED));
  }
}
