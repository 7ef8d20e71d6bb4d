package io.verdict.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.CoordinatorMessage.AbortTransaction;
import io.verdict.protocol.message.CoordinatorMessage.CommitTransaction;
import io.verdict.protocol.metadata.OffsetsTopic;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A producer's offsets for one partition take effect in the order of its calls. */
class OffsetOrderTest extends SimulatedClientFixture {
  private VerdictProducer<String, String> producer;

  @BeforeEach
  void openProducer() {
    cluster.createTopic(OffsetsTopic.NAME);
    cluster.poolShareBytes = 1_000;
    producer = openProducer(Map.of());
    runForMillis(500);
  }

  @Test
  void offsetsDoNotOvertakeATransactionThatWaitsForCredit() {
    Transaction earlier = beginWithValue(producer, "x".repeat(100_000));
    var unused = producer.flushTransactionAsync(earlier);
    producer.sendRecord(earlier, createRecord(0, "waits for credit"));
    sendOffset(earlier, 0, 10);
    CompletableFuture<Outcome> earlierOutcome = producer.commitTransactionAsync(earlier);

    assertAborted(commitTransaction(beginWithOffset(0, 20)), "no outcome yet");
    assertThat(awaitResult(earlierOutcome)).isInstanceOf(Committed.class);
  }

  @Test
  void offsetsDoNotOvertakeATransactionWithoutACommitCall() {
    Transaction earlier = beginWithOffset(0, 10);

    assertAborted(commitTransaction(beginWithOffset(0, 20)), "no outcome yet");
    assertThat(commitTransaction(beginWithOffset(1, 20))).isInstanceOf(Committed.class);
    assertAborted(commitTransaction(earlier), "later offsets");
  }

  @Test
  void abandonedTransactionAbortsOnlyOneLaterOne() {
    beginWithOffset(0, 10);
    assertAborted(commitTransaction(beginWithOffset(0, 10)), "no outcome yet");

    assertThat(commitTransaction(beginWithOffset(0, 10))).isInstanceOf(Committed.class);
  }

  @Test
  void offsetsAbortWithTheTransactionThatTheyFollow() {
    Transaction earlier = beginWithOffset(0, 10);
    Transaction later = beginWithOffset(0, 20);
    producer.abortTransaction(earlier);

    assertAborted(commitTransaction(later), "aborted");
    assertThat(commitTransaction(beginWithOffset(0, 10))).isInstanceOf(Committed.class);
  }

  @Test
  void offsetsCommitAfterTheTransactionThatTheyFollow() {
    Transaction earlier = beginWithOffset(0, 10);
    Transaction later = beginWithOffset(0, 20);

    assertThat(commitTransaction(earlier)).isInstanceOf(Committed.class);
    assertThat(commitTransaction(later)).isInstanceOf(Committed.class);
  }

  @Test
  void transactionWithALostOutcomeHoldsBackNoLaterOffsets() {
    Transaction lost = beginWithOffset(0, 10);
    cluster.errorInjector =
        message ->
            message instanceof CommitTransaction || message instanceof AbortTransaction
                ? ErrorCode.OUTCOME_LOST
                : ErrorCode.NONE;
    assertThat(commitTransaction(lost)).isInstanceOf(Unknown.class);
    runForMillis(500);
    cluster.errorInjector = message -> ErrorCode.NONE;

    assertThat(commitTransaction(beginWithOffset(0, 10))).isInstanceOf(Committed.class);
  }

  private Transaction beginWithOffset(int partition, long offset) {
    Transaction transaction = producer.beginTransaction();
    sendOffset(transaction, partition, offset);
    return transaction;
  }

  @SuppressWarnings("removal") // Only a running consumer offers another way to obtain it.
  private void sendOffset(Transaction transaction, int partition, long offset) {
    producer.sendOffsetsToTransaction(
        transaction,
        Map.of(new TopicPartition("orders", partition), new OffsetAndMetadata(offset)),
        new ConsumerGroupMetadata("group", -1, "", Optional.empty()));
  }

  private Outcome commitTransaction(Transaction transaction) {
    return awaitResult(producer.commitTransactionAsync(transaction));
  }

  private static void assertAborted(Outcome outcome, String expectedDetail) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            Aborted.class, aborted -> assertThat(aborted.detail()).contains(expectedDetail));
  }
}
