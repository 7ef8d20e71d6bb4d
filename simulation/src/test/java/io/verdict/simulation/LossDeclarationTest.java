package io.verdict.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.verdict.client.Aborted;
import io.verdict.client.ClusterLoss;
import io.verdict.client.Committed;
import io.verdict.client.Unknown;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.CoordinatorMessage;
import io.verdict.protocol.message.GatewayMessage;
import io.verdict.protocol.message.MessageCodec;
import io.verdict.protocol.transaction.Handle;
import io.verdict.protocol.transaction.KeyState;
import io.verdict.protocol.transaction.LostInterval;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** When and in which version a loss is declared, and what it refuses until it is acknowledged. */
class LossDeclarationTest {
  private final Scenario scenario = Scenario.startCluster(3, 3, 1);
  private final SimulatedCluster cluster = scenario.cluster;
  private final OutcomeClients clients = new OutcomeClients(scenario);

  @BeforeEach
  void createTopic() {
    clients.createTopic();
  }

  @Test
  void keyWithoutACreationTimeNeedsTheAcknowledgementOfTheLatestLoss() throws IOException {
    ClusterCopy backup = ClusterCopy.createBackup(scenario, clients.getNow());
    restoreNodes(backup);
    ClusterLoss earlierLoss = clients.getLoss();
    restoreNodes(backup);
    clients.acknowledgeLoss(earlierLoss);
    restartFromSnapshots();

    var producer = clients.openProducer(null);
    Unknown refusal = (Unknown) clients.commitKey(producer, "order", null);
    assertThat(refusal.reason()).isEqualTo(Unknown.Reason.OUTCOME_LOST);
    assertThat(refusal.detail()).contains("verdict loss acknowledge");
    clients.assertError(
        clients.admin.resolveOutcomeAsync(refusal.handle()), ErrorCode.OUTCOME_LOST);
    clients.assertError(clients.admin.resolveKeyAsync("order"), ErrorCode.OUTCOME_LOST);
    assertThat(clients.waitFor(clients.admin.lookupKeyAsync("order")).state())
        .isEqualTo(KeyState.NOT_FOUND);
    assertThat(clients.commitKey(producer, "dated", clients.getNow()))
        .isInstanceOf(Committed.class);
    assertThat(((Committed) clients.commitKey(producer, "dated", null)).duplicate()).isTrue();

    clients.acknowledgeLoss(clients.getLoss());
    restartFromSnapshots();
    clients.commitNewKey(producer, "order");
  }

  @Test
  void handleOfAKeyCreatedAfterTheLossNeedsNoAcknowledgement() throws IOException {
    Instant earlierTime = clients.getNow();
    restoreNodes(ClusterCopy.createBackup(scenario, earlierTime));
    var producer = clients.openProducer(null);
    clients.waitFor(producer.closeAsync());

    Handle later = clients.commitKey(producer, "later", clients.getNow()).handle();
    assertThat(clients.resolveHandle(Handle.parse(later.toString()))).isInstanceOf(Aborted.class);
    for (Instant creationTime : Arrays.asList(earlierTime, null)) {
      Handle handle = clients.commitKey(producer, "other", creationTime).handle();
      clients.assertError(
          clients.admin.resolveOutcomeAsync(Handle.parse(handle.toString())),
          ErrorCode.OUTCOME_LOST);
    }
  }

  @ParameterizedTest
  @CsvSource({"true,", "false,", "true, checkout", "false, checkout"})
  void producerThatWasIdleThroughARestoreCommitsANewKey(
      boolean hasCreationTime, @Nullable String transactionalId) throws IOException {
    var producer = openProducerBeforeRestore(transactionalId);

    assertThat(clients.commitKey(producer, "new", hasCreationTime ? clients.getNow() : null))
        .isInstanceOf(Committed.class);
  }

  @Test
  void producerThatWasIdleThroughARestoreIssuesResolvableHandles() throws IOException {
    var producer = openProducerBeforeRestore(null);

    assertThat(clients.resolveHandle(producer.createKeyHandle("new", clients.getNow())))
        .isInstanceOf(Aborted.class);
    assertThat(clients.resolveHandle(producer.beginTransaction().getHandle()))
        .isInstanceOf(Aborted.class);
  }

  /**
   * Each restore draws another gap in log time. With one shard, no other shard's longer gap reveals
   * it.
   */
  @Test
  void producerThatWasIdleThroughRepeatedRestoresCommitsItsNextTransaction() throws IOException {
    Scenario oneShard = Scenario.startClusterWithTinyStorage();
    OutcomeClients application = new OutcomeClients(oneShard);
    var producer = application.openProducer(null);
    ClusterCopy backup = ClusterCopy.createBackup(oneShard, application.getNow());
    for (int restoreCount = 0; restoreCount < 6; restoreCount++) {
      backup.replaceDisks(oneShard.cluster.nodes);
      oneShard.cluster.startNodes();
      oneShard.runFor(Duration.ofSeconds(5));

      assertThat(application.waitFor(producer.commitTransactionAsync(producer.beginTransaction())))
          .isInstanceOf(Committed.class);
    }
  }

  @Test
  @ExpectedToFail(
      value =
          "a producer reopens after a transaction of a lost epoch, whatever the loss has removed",
      withExceptions = MultipleFailuresError.class)
  void replacedProducerCommitsNothingAfterARestoreLosesItsSuccessor() throws IOException {
    var replaced = clients.openProducer("checkout");
    ClusterCopy backup = ClusterCopy.createBackup(scenario, clients.getNow());
    startNodes();
    clients.commitNewKey(clients.openProducer("checkout"), "successor");
    restoreNodes(backup);
    clients.acknowledgeLoss(clients.getLoss());
    assertThat(clients.waitFor(replaced.commitTransactionAsync(replaced.beginTransaction())))
        .isInstanceOf(Aborted.class);
    scenario.runFor(Duration.ofSeconds(1));

    var actual = clients.waitFor(replaced.commitTransactionAsync(replaced.beginTransaction()));

    assertAll(() -> assertThat(actual).isNotInstanceOf(Committed.class));
  }

  @Test
  void transactionalIdThatWasIdleThroughARestoreGetsAFinalOutcome() throws IOException {
    var producer = openProducerBeforeRestore("checkout");

    var actual = clients.waitFor(producer.commitTransactionAsync(producer.beginTransaction()));
    assertThat(actual).isInstanceOfAny(Committed.class, Aborted.class);

    scenario.runFor(Duration.ofSeconds(1));
    assertThat(clients.waitFor(producer.commitTransactionAsync(producer.beginTransaction())))
        .isInstanceOf(Committed.class);
  }

  /** The producer learns of the loss only from its first attempt. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void callInALostEpochIsDecidedByItsCreationTime(boolean isKeyLost) throws IOException {
    var producer = clients.openProducer(null);
    ClusterCopy backup = ClusterCopy.createBackup(scenario, clients.getNow());
    startNodes();
    Instant lostKeyTime = clients.getNow();
    clients.commitNewKey(producer, "lost");
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            message instanceof GatewayMessage.LeaderResponse response
                    && MessageCodec.INSTANCE.decode(response.message())
                        instanceof CoordinatorMessage.LogTime
                ? SimulatedNetwork.Interceptor.DROP
                : 0);
    restoreNodes(backup);

    if (isKeyLost) {
      clients.assertWithheld(producer, "lost", lostKeyTime, ErrorCode.OUTCOME_LOST);
    } else {
      assertThat(clients.commitKey(producer, "new", clients.getNow()))
          .isInstanceOfSatisfying(
              Committed.class, committed -> assertThat(committed.attemptCount()).isEqualTo(2));
    }
  }

  private VerdictProducer<String, String> openProducerBeforeRestore(
      @Nullable String transactionalId) throws IOException {
    var producer = clients.openProducer(transactionalId);
    clients.commitNewKey(producer, "stored");
    restoreNodes(ClusterCopy.createBackup(scenario, clients.getNow()));
    clients.acknowledgeLoss(clients.getLoss());
    return producer;
  }

  @Test
  void abortedKeyHandleDoesNotResolveAsALaterCommit() throws IOException {
    ClusterCopy backup = ClusterCopy.createBackup(scenario, clients.getNow());
    startNodes();
    Handle handle = clients.createKeyHandle("order");
    assertThat(clients.resolveHandle(handle)).isInstanceOf(Aborted.class);
    restoreNodes(backup);
    clients.acknowledgeLoss(clients.getLoss());

    clients.commitNewKey(clients.openProducer(null), "order");

    clients.assertError(clients.admin.resolveOutcomeAsync(handle), ErrorCode.OUTCOME_LOST);
    var closedProducer = clients.openProducer(null);
    clients.waitFor(closedProducer.closeAsync());
    Instant creationTime = clients.getNow().minus(Duration.ofHours(1));
    assertThat(
            clients.resolveHandle(
                clients.commitKey(closedProducer, "order", creationTime).handle()))
        .isInstanceOf(Committed.class);
    assertThat(clients.resolveHandle(clients.createKeyHandle("order")))
        .isInstanceOf(Committed.class);
  }

  /** Each restore draws another gap in log time, so several restores cover both orders of gaps. */
  @Test
  void keyHandleOfAnEarlierRestoreDoesNotResolveAsALaterCommit() throws IOException {
    ClusterCopy backup = ClusterCopy.createBackup(scenario, clients.getNow());
    List<Handle> earlierHandles = new ArrayList<>();
    for (int index = 0; index < 5; index++) {
      restoreNodes(backup);
      clients.acknowledgeLoss(clients.getLoss());
      Handle handle = clients.createKeyHandle("order");
      clients.commitNewKey(clients.openProducer(null), "order");

      assertThat(clients.resolveHandle(handle)).isInstanceOf(Committed.class);
      for (Handle earlier : earlierHandles) {
        clients.assertError(clients.admin.resolveOutcomeAsync(earlier), ErrorCode.OUTCOME_LOST);
      }
      earlierHandles.add(handle);
    }
  }

  @Test
  void keyClosedAfterTheLossAbortsNoUndatedCallBeforeTheAcknowledgement() throws IOException {
    restoreNodes(ClusterCopy.createBackup(scenario, clients.getNow()));
    // A resolution that was delayed across the restore claims this creation time too.
    clients.waitFor(clients.admin.resolveKeyAsync("order", clients.getNow()));
    var producer = clients.openProducer(null);

    assertThat(clients.commitKey(producer, "order", null)).isInstanceOf(Unknown.class);
    clients.assertError(clients.admin.resolveKeyAsync("order"), ErrorCode.OUTCOME_LOST);

    clients.acknowledgeLoss(clients.getLoss());
    assertThat(clients.commitKey(producer, "order", null)).isInstanceOf(Aborted.class);
  }

  @Test
  void keyClosedBetweenTwoLossesAbortsNoUndatedCallBeforeTheAcknowledgement() throws IOException {
    restoreNodes(ClusterCopy.createBackup(scenario, clients.getNow()));
    clients.acknowledgeLoss(clients.getLoss());
    clients.waitFor(clients.admin.resolveKeyAsync("cancelled"));
    restoreNodes(ClusterCopy.createBackup(scenario, clients.getNow()));
    clients.waitFor(clients.admin.resolveKeyAsync("order", clients.getNow()));
    restoreNodes(ClusterCopy.createBackup(scenario, clients.getNow()));
    restartFromSnapshots();
    var producer = clients.openProducer(null);

    assertThat(clients.commitKey(producer, "cancelled", null)).isInstanceOf(Aborted.class);
    assertThat(clients.commitKey(producer, "order", null)).isInstanceOf(Unknown.class);
    clients.assertError(clients.admin.resolveKeyAsync("order"), ErrorCode.OUTCOME_LOST);

    clients.acknowledgeLoss(clients.getLoss());
    assertThat(clients.commitKey(producer, "order", null)).isInstanceOf(Aborted.class);
  }

  @Test
  void reportedIntervalCoversEveryUnacknowledgedLoss() throws IOException {
    restoreNodes(ClusterCopy.createBackup(scenario, clients.getNow()));
    LostInterval first = getUnacknowledgedInterval();
    restoreNodes(ClusterCopy.createBackup(scenario, clients.getNow()));

    assertThat(getUnacknowledgedInterval().startMillis()).isEqualTo(first.startMillis());
    assertThat(getUnacknowledgedInterval().endMillis()).isGreaterThan(first.endMillis());

    clients.acknowledgeLoss(clients.getLoss());
    restoreNodes(ClusterCopy.createBackup(scenario, clients.getNow()));
    assertThat(getUnacknowledgedInterval().startMillis()).isGreaterThan(first.endMillis());
  }

  private LostInterval getUnacknowledgedInterval() {
    return requireNonNull(clients.getLoss().getUnacknowledgedInterval());
  }

  @Test
  void keyHandlesAroundASecondRestoreResolveToACommitInItsBackup() throws IOException {
    restoreNodes(ClusterCopy.createBackup(scenario, clients.getNow()));
    clients.acknowledgeLoss(clients.getLoss());
    Instant creationTime = clients.getNow();
    clients.commitNewKey(clients.openProducer(null), "order");
    ClusterCopy backup = ClusterCopy.createBackup(scenario, clients.getNow());
    startNodes();
    Handle earlier = clients.createKeyHandle("order");
    restoreNodes(backup);
    var closedProducer = clients.openProducer(null);
    clients.waitFor(closedProducer.closeAsync());
    Handle later = clients.commitKey(closedProducer, "order", creationTime).handle();

    assertThat(clients.resolveHandle(earlier)).isInstanceOf(Committed.class);
    assertThat(clients.resolveHandle(later)).isInstanceOf(Committed.class);
  }

  @Test
  void latestTransactionIsLostUntilItsIdOpensAgain() throws IOException {
    clients.commitNewKey(clients.openProducer("checkout"), "kept");
    restoreNodes(ClusterCopy.createBackup(scenario, clients.getNow()));

    for (String transactionalId : List.of("checkout", "absent")) {
      clients.assertError(
          clients.admin.findLatestTransactionAsync(transactionalId), ErrorCode.OUTCOME_LOST);
    }
    clients.openProducer("checkout");
    clients.assertError(clients.admin.findLatestTransactionAsync("checkout"), ErrorCode.EXPIRED);
  }

  @Test
  void wrongClockDuringTheBackupCausesNoSecondLoss() throws IOException {
    SimulatedNode fastNode = cluster.controllers.get(0);
    ClusterCopy.createBackup(
            scenario,
            cluster.nodes,
            node -> clients.getNow().plusSeconds(node.equals(fastNode) ? 3_600 : 0))
        .replaceDisks(cluster.nodes);
    cluster.nodes.stream().skip(1).forEach(SimulatedNode::startProcess);
    ClusterLoss loss = clients.getLoss();

    startNodes();
    for (SimulatedNode node : cluster.controllers.subList(1, 3)) {
      node.killProcess();
      scenario.runFor(Duration.ofSeconds(3));
      startNodes();
    }
    scenario.runFor(Duration.ofSeconds(40));

    assertThat(clients.getLoss()).isEqualTo(loss);
  }

  /** A producer of release 0.1 keeps its metadata, and its writes name only a group id. */
  @Test
  void restoreIssuesNoGroupIdAgain() throws IOException {
    ClusterCopy backup = ClusterCopy.createBackup(scenario, clients.getNow());
    startNodes();
    int lostGroupId = createPartition("refunds");
    restoreNodes(backup);

    assertThat(createPartition("charges")).isGreaterThan(lostGroupId);
  }

  private int createPartition(String topic) {
    clients.waitFor(clients.admin.createTopicAsync(topic, 1, Map.of()));
    return clients.waitFor(clients.admin.describeTopicAsync(topic)).partitions().get(0).groupId();
  }

  private void restoreNodes(ClusterCopy backup) {
    backup.replaceDisks(cluster.nodes);
    startNodes();
  }

  private void restartFromSnapshots() {
    scenario.runFor(Duration.ofSeconds(40));
    cluster.nodes.forEach(SimulatedNode::losePower);
    startNodes();
  }

  private void startNodes() {
    cluster.startNodes();
    scenario.runFor(Duration.ofSeconds(5));
  }
}
