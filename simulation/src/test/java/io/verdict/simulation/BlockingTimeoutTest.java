package io.verdict.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.Outcome;
import io.verdict.client.Transaction;
import io.verdict.client.Unknown;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.message.GatewayMessage.ClientRequest;
import io.verdict.protocol.message.GatewayMessage.Forward;
import io.verdict.protocol.message.GatewayMessage.RetriableWrite;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.MessageCodec;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.server.partition.Partition;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** What happens to a transaction that readers cannot pass. Durations are simulated time. */
class BlockingTimeoutTest {
  private final Scenario scenario = Scenario.startCluster(3, 3, 1);
  private final VerdictProducer<byte[], byte[]> sharedProducer = openProducer(0);
  private final VerdictProducer<byte[], byte[]> otherProducer = openProducer(2);
  private final int groupId = getGroupId("orders");
  private int keyCount;

  @Test
  void deferredTransactionPastTheTimeoutIsAbortedOnceItsProducerCommitsBehindIt() {
    Transaction leaked = flushRecord(sharedProducer);
    assertThat(commitRecord(otherProducer)).isEqualTo(1);
    scenario.runFor(ofSeconds(11));
    assertThat(commitRecord(sharedProducer)).isEqualTo(3);

    assertThat(commitRecord(otherProducer)).isEqualTo(4);

    scenario.waitUntil(ofMillis(200), () -> getLastStableOffset() == 5);
    Aborted aborted = (Aborted) awaitResult(sharedProducer.commitTransactionAsync(leaked));
    assertThat(aborted.reason()).isEqualTo(AbortReason.TIMED_OUT);
    assertThat(aborted.detail())
        .contains("held back other producers' records", "transaction.blocking.timeout.ms");
  }

  @Test
  void transactionThatWasNeverDeferredBlocksOthersForTheTimeout() {
    flushRecord(sharedProducer);
    commitRecord(sharedProducer);
    commitRecord(otherProducer);
    commitRecord(sharedProducer);

    scenario.runFor(ofMillis(9_900));
    assertThat(getLastStableOffset()).isZero();
    scenario.waitUntil(ofMillis(300), () -> getLastStableOffset() == 4);
  }

  @Test
  void transactionThatBlocksOnlyItsOwnProducerCommits() {
    Transaction transaction = flushRecord(sharedProducer);
    commitRecord(sharedProducer);
    scenario.runFor(ofSeconds(15));

    assertThat(awaitOffset(sharedProducer.commitTransactionAsync(transaction))).isZero();
  }

  @Test
  void transactionThatBlocksOthersOnlyBecauseOfALeaderChangeCommits() {
    Transaction transaction = flushRecord(sharedProducer);
    scenario.cluster.findLeader(groupId).killProcess();
    commitRecord(otherProducer);
    scenario.runFor(ofSeconds(15));

    assertThat(awaitOffset(sharedProducer.commitTransactionAsync(transaction))).isZero();
  }

  @Test
  void stalledAttemptOfAKeyedCommitReleasesReadersAfterOneSecondAndIsRetried() {
    dropAuditWrites();
    CompletableFuture<Outcome> stalled =
        sharedProducer.commitRecordsAsync(
            "stalled", List.of(createRecord("orders"), createRecord("audit")));
    commitRecord(sharedProducer);
    for (int count = 0; count < 20; count++) {
      commitRecord(otherProducer);
    }

    scenario.waitUntil(ofMillis(200), () -> getLastStableOffset() >= 22);
    scenario.simulation.setInterceptor((source, target, message) -> 0);
    assertThat(((Committed) awaitResult(stalled)).attemptCount()).isEqualTo(2);
  }

  @Test
  void stalledCommitWithALongTimeoutBlocksOthersAndCommits() {
    assertThat(commitWithStalledWrite(60_000)).isInstanceOf(Committed.class);
  }

  @Test
  void stalledCommitWithAShortTimeoutBlocksOthersAndCommits() {
    assertThat(commitWithStalledWrite(8_000)).isInstanceOf(Committed.class);
  }

  @Test
  void stalledSecondAttemptReleasesReadersAfterOneSecondToo() {
    dropAuditWrites();
    CompletableFuture<Outcome> stalled =
        sharedProducer.commitRecordsAsync(
            "stalled", List.of(createRecord("orders"), createRecord("audit")));
    commitBehindStalledAttempt();
    Partition partition = scenario.cluster.findLeader(groupId).findPartition(groupId);
    long endOffset = partition.getLogEndOffset();

    // The first attempt's write must arrive, or its producer does not learn of the abort.
    int auditGroupId = getGroupId("audit");
    scenario.simulation.setInterceptor(
        (source, target, message) -> {
          Message request =
              message instanceof ClientRequest forwarded
                  ? MessageCodec.INSTANCE.decode(forwarded.message())
                  : message;
          return request instanceof RetriableWrite write
                  && write.voting().write().groupId() == auditGroupId
                  && write.firstGroupId() == RetriableWrite.NOT_RETRIABLE
              ? SimulatedNetwork.Interceptor.DROP
              : 0;
        });
    scenario.waitUntil(ofSeconds(2), () -> partition.getLogEndOffset() > endOffset);
    commitBehindStalledAttempt();
    scenario.simulation.setInterceptor((source, target, message) -> 0);

    assertThat(((Committed) awaitResult(stalled)).attemptCount()).isEqualTo(3);
  }

  private void commitBehindStalledAttempt() {
    long offset = commitRecord(sharedProducer);
    for (int count = 0; count < 20; count++) {
      commitRecord(otherProducer);
    }
    scenario.waitUntil(ofMillis(200), () -> getLastStableOffset() > offset + 20);
  }

  @Test
  void manyStalledAttemptsReleaseReadersAfterOneSecondAndAreRetried() {
    dropAuditWrites();
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      outcomes.add(
          sharedProducer.commitRecordsAsync(
              "stalled-" + index, List.of(createRecord("orders"), createRecord("audit"))));
    }
    scenario.runFor(ofMillis(300));
    commitRecord(sharedProducer);
    for (int count = 0; count < 30; count++) {
      commitRecord(otherProducer);
    }
    scenario.waitUntil(ofMillis(200), () -> getLastStableOffset() >= 231);
    scenario.simulation.setInterceptor((source, target, message) -> 0);

    assertThat(outcomes)
        .extracting(outcome -> ((Committed) awaitResult(outcome)).attemptCount())
        .containsOnly(2);
  }

  @Test
  void pendingWriteFailsWhenItsLeaderLosesItsFollowers() {
    dropAuditWrites();
    CompletableFuture<Outcome> stalled =
        sharedProducer.commitRecordsAsync("stalled", List.of(createRecord("audit")));
    scenario.runFor(ofMillis(100));
    // The partition keeps its leader, so only the brokers' metadata changes.
    SimulatedNode leader = scenario.cluster.findLeader(getGroupId("audit"));
    scenario.cluster.brokers.stream()
        .filter(node -> !node.equals(leader))
        .forEach(SimulatedNode::killProcess);

    scenario.waitUntil(ofSeconds(4), stalled::isDone);
    assertThat(((Unknown) stalled.join()).reason()).isEqualTo(Unknown.Reason.NO_QUORUM);
  }

  @Test
  void slowNetworkDefersOnlyABlockerThatOutlastsAFailover() {
    scenario.network.setDelay(ofMillis(30), ofMillis(35));
    for (int count = 0; count < 300; count++) {
      commitRecord(otherProducer);
    }
    flushRecord(sharedProducer);
    commitRecord(otherProducer);

    scenario.runFor(ofMillis(500));

    assertThat(getLastStableOffset()).isEqualTo(300);
    scenario.waitUntil(ofMillis(500), () -> getLastStableOffset() == 302);
  }

  @Test
  void overlappingTransactionsWithThinkTimesOfTwoToFiveSecondsAllCommit() {
    List<Outcome> outcomes = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      VerdictProducer<byte[], byte[]> producer = index % 2 == 0 ? sharedProducer : otherProducer;
      Transaction transaction = flushRecord(producer);
      boolean writesAtCommit = index % 3 == 0;
      scenario.context.simulator.schedule(
          scenario.context.drawDuration(2_000, 5_000),
          () -> {
            if (writesAtCommit) {
              producer.sendRecord(transaction, createRecord("orders"));
            }
            scenario.context.handleCompletion(
                producer.commitTransactionAsync(transaction),
                (outcome, failure) -> outcomes.add(outcome));
          });
      scenario.runFor(ofMillis(200));
    }

    scenario.waitUntil(ofSeconds(15), () -> outcomes.size() == 100);
    assertThat(outcomes).hasOnlyElementsOfType(Committed.class);
  }

  private Outcome commitWithStalledWrite(int timeoutMillis) {
    VerdictProducer<byte[], byte[]> producer = openProducer(4, timeoutMillis);
    dropAuditWrites();
    Transaction transaction = producer.beginTransaction();
    producer.sendRecord(transaction, createRecord("orders"));
    producer.sendRecord(transaction, createRecord("audit"));
    CompletableFuture<Outcome> stalled = producer.commitTransactionAsync(transaction);
    commitRecord(producer);
    commitRecord(otherProducer);
    scenario.runFor(ofSeconds(1));
    scenario.simulation.setInterceptor((source, target, message) -> 0);
    return awaitResult(stalled);
  }

  private VerdictProducer<byte[], byte[]> openProducer(int number) {
    return openProducer(number, 60_000);
  }

  private VerdictProducer<byte[], byte[]> openProducer(int number, int timeoutMillis) {
    scenario.runFor(ofSeconds(1));
    SimulatedProducer producer =
        new SimulatedProducer(
            scenario.context,
            scenario.cluster.createClientConfig(),
            1_000 + number,
            -1,
            timeoutMillis);
    scenario.waitUntil(ofSeconds(10), producer::isOpen);
    return producer.getClient();
  }

  private void dropAuditWrites() {
    int auditGroupId = getGroupId("audit");
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            message instanceof Forward forward && forward.groupId() == auditGroupId
                ? SimulatedNetwork.Interceptor.DROP
                : 0);
  }

  private Transaction flushRecord(VerdictProducer<byte[], byte[]> producer) {
    Transaction transaction = producer.beginTransaction();
    producer.sendRecord(transaction, createRecord("orders"));
    awaitResult(producer.flushTransactionAsync(transaction));
    return transaction;
  }

  private long commitRecord(VerdictProducer<byte[], byte[]> producer) {
    return awaitOffset(
        producer.commitRecordsAsync("key-" + keyCount++, List.of(createRecord("orders"))));
  }

  private static ProducerRecord<byte[], byte[]> createRecord(String topic) {
    return new ProducerRecord<>(topic, 0, null, Topics.createValue(0, 0, 0));
  }

  private int getGroupId(String topic) {
    return scenario.cluster.getMetadata().getTopic(topic).groupIds()[0];
  }

  private long getLastStableOffset() {
    return scenario.cluster.findLeader(groupId).findPartition(groupId).getLastStableOffset();
  }

  private long awaitOffset(CompletableFuture<Outcome> outcome) {
    return ((Committed) awaitResult(outcome)).positions().get(0).offset();
  }

  private <T> T awaitResult(CompletableFuture<T> future) {
    scenario.waitUntil(ofSeconds(8), future::isDone);
    return future.join();
  }
}
