package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.KeyStatus;
import io.verdict.client.Outcome;
import io.verdict.client.Transaction;
import io.verdict.client.Unknown;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.transaction.Handle;
import io.verdict.protocol.transaction.KeyState;
import io.verdict.protocol.transaction.LostInterval;
import io.verdict.protocol.transaction.TransactionHandle;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every node returns to an earlier copy: a backup if {@code isBackup}, or else a plain copy. */
class RollbackTest {
  private final Scenario scenario = Scenario.startCluster(3, 3, 1);
  private final OutcomeClients clients = new OutcomeClients(scenario);

  @BeforeEach
  void createTopic() {
    clients.createTopic();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void issuesNoHandleTwice(boolean isBackup) throws IOException {
    List<TransactionHandle> kept = commitFromNewProducers("kept");
    ClusterCopy copies = copyNodes(isBackup);
    List<TransactionHandle> lost = commitFromNewProducers("lost");
    for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
      restoreNodes(copies);
      List<TransactionHandle> later = commitFromNewProducers("later");
      assertThat(later).doesNotContainAnyElementsOf(lost);
      lost.forEach(this::assertLost);
      kept.forEach(
          handle -> assertThat(clients.resolveHandle(handle)).isInstanceOf(Committed.class));
      lost.addAll(later);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void producersThatOutliveTheRestoreContinueWithNewHandles(boolean isBackup) throws IOException {
    var earlyProducer = clients.openProducer("early");
    ClusterCopy copies = copyNodes(isBackup);
    var lateProducer = clients.openProducer(null);
    List<Handle> lost =
        List.of(
            clients.commitNewKey(earlyProducer, "early"),
            clients.commitNewKey(lateProducer, "late"));
    restoreNodes(copies);

    List<TransactionHandle> later = commitFromNewProducers("later");
    // The first call finds that the epoch is gone, and replaces it.
    for (var producer : List.of(earlyProducer, lateProducer)) {
      clients.commitKey(producer, "first", null);
    }
    later.add(clients.commitNewKey(earlyProducer, "early"));
    later.add(clients.commitNewKey(lateProducer, "late"));
    assertThat(later).doesNotHaveDuplicates().noneMatch(lost::contains);
    assertLost(lost.get(1));
  }

  @Test
  void withholdsOnlyTheOutcomesThatMayBeLost() throws IOException {
    var producer = clients.openProducer(null);
    Handle aborted = producer.beginTransaction().getHandle();
    clients.resolveHandle(aborted);
    Handle fenced = clients.openProducer("replaced").beginTransaction().getHandle();
    clients.openProducer("replaced");
    Handle closedKey = clients.createKeyHandle("closed");
    clients.resolveHandle(closedKey);
    clients.commitNewKey(producer, "kept");
    Handle earlyKey = clients.createKeyHandle("lost");
    ClusterCopy copies = copyNodes(true);
    Handle lateKey = clients.createKeyHandle("lost");
    Handle keptKey = clients.createKeyHandle("kept");
    Handle lost = clients.commitNewKey(producer, "lost");
    Transaction flushed = clients.flushTransaction(producer);
    restoreNodes(copies);

    Outcome outcome = clients.waitFor(producer.commitTransactionAsync(flushed));
    assertThat(((Unknown) outcome).reason()).isEqualTo(Unknown.Reason.OUTCOME_LOST);
    List.of(lost, earlyKey, lateKey).forEach(this::assertLost);
    clients.waitFor(clients.admin.resolveKeyAsync("lost"));
    List.of(earlyKey, lateKey).forEach(this::assertLost);
    assertThat(clients.resolveHandle(keptKey)).isInstanceOf(Committed.class);
    for (Handle handle : List.of(aborted, fenced, closedKey, clients.createKeyHandle("new"))) {
      assertThat(clients.resolveHandle(handle)).isInstanceOf(Aborted.class);
    }
  }

  @Test
  void keyHandleFromAnEarlierRestoreOfTheSameBackupIsLost() throws IOException {
    ClusterCopy copies = copyNodes(true);
    restoreNodes(copies);
    Handle handle = clients.createKeyHandle("lost");
    clients.commitNewKey(clients.openProducer(null), "lost");
    restoreNodes(copies);
    scenario.runFor(Duration.ofSeconds(30));
    assertLost(handle);
  }

  @Test
  void negativeAnswersNameTheLostIntervalOnceAndPermanently() throws IOException {
    scenario.runFor(Duration.ofSeconds(40));
    Instant backupTime = clients.getNow();
    ClusterCopy copies = copyNodes(true);
    Instant creationTime = clients.getNow();
    clients.commitNewKey(clients.openProducer(null), "lost");
    scenario.runFor(Duration.ofSeconds(30));
    Instant restoreTime = clients.getNow();
    restoreNodes(copies);

    clients.assertWithheld(
        clients.openProducer(null), "lost", creationTime, ErrorCode.OUTCOME_LOST);
    KeyStatus status = clients.waitFor(clients.admin.lookupKeyAsync("lost"));
    assertThat(status.state()).isEqualTo(KeyState.NOT_FOUND);
    assertThat(status.coverage().horizon()).isNull();
    LostInterval interval = Iterables.getOnlyElement(status.coverage().lostIntervals());
    assertThat(interval.getStart()).isBetween(backupTime.minusSeconds(15), backupTime);
    assertThat(interval.getEnd()).isBetween(restoreTime, clients.getNow());

    // After a checkpoint, the loss is in the snapshots.
    scenario.runFor(Duration.ofSeconds(40));
    scenario.cluster.nodes.forEach(SimulatedNode::losePower);
    startNodes();
    assertThat(clients.waitFor(clients.admin.resolveKeyAsync("lost")).coverage())
        .isEqualTo(status.coverage());
    var producer = clients.openProducer(null);
    Aborted retry = (Aborted) clients.commitKey(producer, "lost", null);
    assertThat(retry.keyCoverage()).isEqualTo(status.coverage());
    assertThat(retry.detail())
        .contains(interval.getStart().toString(), interval.getEnd().toString());
    clients.assertWithheld(producer, "lost", creationTime, ErrorCode.OUTCOME_LOST);
    assertThat(clients.commitKey(producer, "new", clients.getNow())).isInstanceOf(Committed.class);
  }

  @Test
  void leaderFailureDuringTheDeclarationLeadsToNoGuess() throws IOException {
    var producer = clients.openProducer(null);
    ClusterCopy copies = copyNodes(true);
    TransactionHandle lost = clients.commitNewKey(producer, "lost");
    int groupId = GroupIds.getShardGroupId(lost.transactionId().shard());
    for (int delayMicros = 0; delayMicros < 4_000; delayMicros += 500) {
      copies.replaceDisks(scenario.cluster.nodes);
      scenario.cluster.startNodes();
      var outcome = clients.admin.resolveOutcomeAsync(lost);
      scenario.waitUntil(
          Duration.ofSeconds(10), () -> scenario.cluster.findLeader(groupId) != null);
      SimulatedNode leader = scenario.cluster.findLeader(groupId);
      scenario.runFor(Duration.ofNanos(delayMicros * 1_000L));
      leader.losePower();
      clients.assertError(outcome, ErrorCode.OUTCOME_LOST);
    }
  }

  private void assertLost(Handle handle) {
    clients.assertError(clients.admin.resolveOutcomeAsync(handle), ErrorCode.OUTCOME_LOST);
    if (handle instanceof TransactionHandle transaction) {
      clients.assertError(clients.admin.getStatusAsync(transaction), ErrorCode.OUTCOME_LOST);
    }
  }

  /** Uses every shard, from producers with and without a transactional id. */
  private List<TransactionHandle> commitFromNewProducers(String keyPrefix) {
    List<TransactionHandle> handles = new ArrayList<>();
    for (String transactionalId : Arrays.asList("checkout", null, null)) {
      var producer = clients.openProducer(transactionalId);
      for (int count = 0; count < 10; count++) {
        handles.add(clients.commitNewKey(producer, keyPrefix + handles.size()));
      }
      clients.waitFor(producer.closeAsync());
    }
    return handles;
  }

  private ClusterCopy copyNodes(boolean isBackup) throws IOException {
    ClusterCopy copies =
        isBackup
            ? ClusterCopy.createBackup(scenario, clients.getNow())
            : ClusterCopy.copyNodes(scenario);
    startNodes();
    return copies;
  }

  private void restoreNodes(ClusterCopy copies) {
    copies.replaceDisks(scenario.cluster.nodes);
    startNodes();
    clients.acknowledgeLoss(clients.getLoss());
  }

  private void startNodes() {
    scenario.cluster.startNodes();
    scenario.waitUntilReplicated();
    scenario.runFor(Duration.ofSeconds(3));
  }
}
