package io.verdict.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.BrokerMessage;
import io.verdict.protocol.message.CoordinatorMessage;
import io.verdict.protocol.message.CoordinatorMessage.CommitTransaction;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.KeyHandle;
import io.verdict.protocol.transaction.KeyState;
import io.verdict.protocol.transaction.TransactionId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class IdempotencyKeyTest extends SimulatedClientFixture {
  private static final String KEY = "order-1842";
  private static final Map<String, String> WITH_ID = Map.of("transactional.id", "checkout-1");

  private final VerdictAdmin admin = openAdmin();

  @Test
  void reportsAnotherCallsCommitAsCommitted() {
    Committed first = (Committed) commitKey(openProducer(Map.of()), "first");

    Outcome second = commitKey(openProducer(Map.of()), "second");

    assertThat(first.duplicate()).isFalse();
    assertThat(second).isEqualTo(new Committed(first.handle(), true, 1, List.of()));
    assertThat(awaitResult(admin.lookupKeyAsync(KEY)).winner()).isEqualTo(first.handle());
    assertThat(cluster.getCommittedValues(0)).containsExactly("first");
  }

  @Test
  void neverAnswersAbortedWhileAnotherInstancesCommitIsDelayed() {
    VerdictProducer<String, String> first = openProducer(Map.of());
    VerdictProducer<String, String> second = openProducer(Map.of("commit.timeout.ms", 2_000));
    cluster.holdFilter = message -> message instanceof CommitTransaction;
    CompletableFuture<Outcome> delayed = first.commitRecordsAsync(KEY, createRecords("first"));
    waitUntil(() -> !cluster.getRequests(CommitTransaction.class).isEmpty());
    long firstProducerId =
        cluster.getRequests(CommitTransaction.class).get(0).transactionId().producerId();
    cluster.errorInjector =
        message ->
            message instanceof BrokerMessage.Write write
                    && write.transactionId().producerId() != firstProducerId
                ? ErrorCode.WRITE_REJECTED
                : ErrorCode.NONE;

    Unknown unknown = (Unknown) commitKey(second, "second");

    assertThat(unknown.attemptCount()).isBetween(2, 25);
    assertThat(unknown.handle())
        .isEqualTo(new KeyHandle(ScriptedCluster.CLUSTER_ID, KEY, ScriptedCluster.LOG_TIME_MILLIS));
    assertThat(cluster.getRequests(CoordinatorMessage.ResolveKey.class)).isEmpty();
    cluster.deliverHeldRequests();
    assertThat(awaitResult(admin.resolveOutcomeAsync(unknown.handle())).handle())
        .isEqualTo(awaitResult(delayed).handle());
    assertThat(cluster.getCommittedValues(0)).containsExactly("first");
  }

  @Test
  void retriesAnAbortedAttemptInItsOwnSlot() {
    VerdictProducer<String, String> producer =
        openProducer(Map.of("max.in.flight.transactions", 1));
    cluster.holdFilter = message -> message instanceof CommitTransaction;
    CompletableFuture<Outcome> call = producer.commitRecordsAsync(KEY, createRecords("a"));
    waitUntil(() -> !cluster.getRequests(CommitTransaction.class).isEmpty());

    TransactionId firstAttempt =
        cluster.getRequests(CommitTransaction.class).get(0).transactionId();
    cluster.decisions.put(firstAttempt, new Decision.Abort(AbortReason.PRODUCER_LOST, 1));
    cluster.deliverHeldRequests();

    Committed committed = (Committed) awaitResult(call);
    assertThat(committed.attemptCount()).isEqualTo(2);
    assertThat(committed.positions()).containsExactly(new RecordPosition("orders", 0, 1));
  }

  @Test
  void rejectsACallWithoutRecordsAndLeavesItsKeyUnused() {
    VerdictProducer<String, String> producer = openProducer(Map.of());

    assertThatThrownBy(() -> producer.commitRecords(KEY, List.of()))
        .isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> producer.commitRecordsAsync(KEY, List.of()))
        .hasMessageStartingWith("records is empty");

    assertThat(((Committed) commitKey(producer, "a")).duplicate()).isFalse();
    assertThat(awaitResult(producer.commitTransactionAsync(producer.beginTransaction("claimed"))))
        .isInstanceOf(Committed.class);
  }

  @Test
  void answersAbortedOnlyForAClosedKey() {
    assertThat(awaitResult(admin.lookupKeyAsync(KEY)).state()).isEqualTo(KeyState.NOT_FOUND);
    assertThat(awaitResult(admin.resolveKeyAsync(KEY)).state()).isEqualTo(KeyState.CLOSED);

    Aborted aborted = (Aborted) commitKey(openProducer(Map.of()), "a");

    assertThat(aborted.reason()).isEqualTo(AbortReason.KEY_CLOSED);
    assertThat(awaitResult(admin.resolveOutcomeAsync(aborted.handle())))
        .usingRecursiveComparison()
        .ignoringFields("detail", "keyCoverage")
        .isEqualTo(aborted);
  }

  @Test
  void answersUnknownAtOnceForEveryRefusal() {
    VerdictProducer<String, String> producer =
        openProducer(Map.of("max.in.flight.transactions", 1, "buffer.memory", 100));
    assertRefusal(producer, "x".repeat(200), Unknown.Reason.REJECTED);
    assertRefusal(producer, "x".repeat(2 << 20), Unknown.Reason.REJECTED);
    Transaction other = producer.beginTransaction();
    assertRefusal(producer, "a", Unknown.Reason.OVERLOADED);
    producer.abortTransaction(other);
    runForMillis(50);
    // The refused calls have returned their memory.
    assertThat(commitKey(producer, "a")).isInstanceOf(Committed.class);

    cluster.hasQuorum = false;
    runForMillis(2_500);
    assertRefusal(producer, "a", Unknown.Reason.NO_QUORUM);
    awaitResult(producer.closeAsync());
    assertRefusal(producer, "a", Unknown.Reason.CLOSED);
  }

  @Test
  void failsWithoutWritingToAPartitionThatHasNoQuorum() {
    VerdictProducer<String, String> producer = openProducer(Map.of());
    cluster.setBrokerAlive(false);
    runForMillis(200);

    Unknown unknown = (Unknown) commitKey(producer, "a");

    assertThat(unknown.reason()).isEqualTo(Unknown.Reason.NO_QUORUM);
    assertThat(cluster.getRequests(BrokerMessage.Write.class)).isEmpty();
  }

  @Test
  void reopensAfterAnIdleClose() {
    VerdictProducer<String, String> producer = openProducer(WITH_ID);
    cluster.epochClosed = true;

    Committed committed = (Committed) commitKey(producer, "a");

    assertThat(committed.handle().transactionId().epoch()).isEqualTo(1);
    assertThat(committed.handle().transactionId().sequence()).isZero();
    assertThat(cluster.getCommittedValues(0)).containsExactly("a");
  }

  @Test
  void neverFencesItsReplacement() {
    VerdictProducer<String, String> replaced = openProducer(WITH_ID);
    Transaction open = beginWithValue(replaced, "open");
    VerdictProducer<String, String> replacement = openProducer(WITH_ID);

    assertThat(((Unknown) commitKey(replaced, "old")).reason()).isEqualTo(Unknown.Reason.FENCED);

    assertThat(((Aborted) awaitResult(replaced.commitTransactionAsync(open))).reason())
        .isEqualTo(AbortReason.FENCED);
    assertRefusal(replaced, "old", Unknown.Reason.FENCED);
    assertThat(((Committed) commitKey(replacement, "new")).attemptCount()).isEqualTo(1);
  }

  private Outcome commitKey(VerdictProducer<String, String> producer, String value) {
    return awaitResult(producer.commitRecordsAsync(KEY, createRecords(value)));
  }

  private static void assertRefusal(
      VerdictProducer<String, String> producer, String value, Unknown.Reason expected) {
    Unknown unknown = (Unknown) producer.commitRecordsAsync(KEY, createRecords(value)).getNow(null);
    assertThat(unknown.reason()).isEqualTo(expected);
    assertThat(unknown.attemptCount()).isZero();
  }
}
