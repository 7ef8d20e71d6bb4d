package io.verdict.client.kafka;

import io.verdict.client.Aborted;
import io.verdict.client.OutcomeProducer;
import io.verdict.client.RecordPosition;
import io.verdict.client.Transaction;
import io.verdict.client.TransactionAbortedException;
import io.verdict.protocol.transaction.AbortReason;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.TransactionAbortableException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Completes the futures and callbacks of one transaction's records, in send order.
 *
 * <p>An offset is final only at the commit, but Kafka's API lets a caller wait for a send before
 * committing. So a send that is not followed by its commit within {@code linger.ms} is written and
 * completed without an offset.
 */
final class PendingSends {
  private static final int LARGE_TRANSACTION_BYTES = 1 << 20;

  /** Upper bounds of what the v2 format adds to a record's key and value, and to each header. */
  private static final int RECORD_FRAMING_BYTES = 36;

  private static final int HEADER_FRAMING_BYTES = 10;

  private final OutcomeProducer<byte[], byte[]> producer;
  private final Transaction transaction;
  private final ScheduledExecutorService scheduler;
  private final long lingerMillis;
  private final Duration reopenTimeout;

  /** Held while callbacks run. It is taken before this object's monitor. */
  private final Object callbackLock = new Object();

  /**
   * Orders the sends. A send waits for {@code buffer.memory} with this lock but without the
   * monitor. It is taken after {@link #callbackLock} and before the monitor.
   */
  private final Object sendLock = new Object();

  /**
   * Incomplete while a send that passed the check of {@link #isSealed} is not in {@link #sends}.
   */
  private CompletableFuture<Void> sendBuffered = CompletableFuture.completedFuture(null);

  private volatile CompletableFuture<Void> commitCallEnded =
      CompletableFuture.completedFuture(null);

  private final Deque<Send> sends = new ArrayDeque<>();
  private final Set<String> topics = new LinkedHashSet<>();
  private int recordCount;
  private long payloadBytes;
  private boolean isSealed;
  private @Nullable Future<?> flushTimer;
  private @Nullable Send lastSend;

  private record Send(
      int index,
      ProducerRecord<byte[], byte[]> record,
      @Nullable Callback callback,
      CompletableFuture<RecordMetadata> future) {
    void completeSend(@Nullable RecordPosition position, @Nullable RuntimeException failure) {
      int partition =
          position != null
              ? position.partition()
              : Objects.requireNonNullElse(record.partition(), RecordMetadata.UNKNOWN_PARTITION);
      RecordMetadata metadata =
          new RecordMetadata(
              new TopicPartition(record.topic(), partition),
              position != null ? position.offset() : RecordPosition.UNKNOWN_OFFSET,
              0,
              record.timestamp(),
              record.key() == null ? -1 : record.key().length,
              record.value() == null ? -1 : record.value().length);
      try {
        if (callback != null) {
          callback.onCompletion(metadata, failure);
        }
      } catch (Throwable thrown) {
        // Thrown from commitTransaction, it would make a commit look failed.
        LoggerFactory.getLogger(PendingSends.class)
            .error("The callback of a record for topic '{}' failed", record.topic(), thrown);
      }
      if (failure == null) {
        future.complete(metadata);
      } else {
        future.completeExceptionally(failure);
      }
    }
  }

  PendingSends(
      OutcomeProducer<byte[], byte[]> producer,
      Transaction transaction,
      ScheduledExecutorService scheduler,
      long lingerMillis,
      Duration reopenTimeout) {
    this.producer = producer;
    this.transaction = transaction;
    this.scheduler = scheduler;
    this.lingerMillis = lingerMillis;
    this.reopenTimeout = reopenTimeout;
  }

  /** Returns Kafka's exception for a transaction that certainly did not commit. */
  KafkaException createException(Aborted aborted) {
    String message = "Transaction %s is aborted: %s".formatted(aborted.handle(), aborted.detail());
    if (aborted.reason() == AbortReason.FENCED && awaitFencing()) {
      return new ProducerFencedException(message);
    }
    if (aborted.reason() == AbortReason.REQUESTED) {
      return new org.apache.kafka.common.errors.TransactionAbortedException(message);
    }
    KafkaException exception = new TransactionAbortableException(message);
    exception.initCause(findRejection(aborted.detail()));
    return exception;
  }

  /** Returns the cause of a failure that a retry of the same records would repeat, or null. */
  synchronized @Nullable KafkaException findRejection(String detail) {
    if (transaction.hasMissingPartition()) {
      return new UnknownTopicOrPartitionException(
          "One of the topics %s does not exist, lacks a record's partition, or has no ACL for this principal"
              .formatted(topics));
    }
    if (transaction.hasDeniedWrite()) {
      return new TopicAuthorizationException("No ACL allows write on one of the topics " + topics);
    }
    return transaction.hasRejectedRecord() ? new InvalidRecordException(detail) : null;
  }

  /** Requires that {@code record} has a timestamp. */
  Future<RecordMetadata> sendRecord(
      ProducerRecord<byte[], byte[]> record, @Nullable Callback callback) {
    try {
      return bufferRecord(record, callback).future();
    } catch (IllegalArgumentException oversized) {
      Send send = new Send(-1, record, callback, new CompletableFuture<>());
      send.completeSend(null, new RecordTooLargeException(oversized.getMessage(), oversized));
      return send.future();
    }
  }

  /** Returns when every earlier send is complete. */
  void flushSends() {
    checkNotInCallback();
    Send last;
    synchronized (this) {
      last = lastSend;
      if (flushTimer != null) {
        // The scheduler completes the sends even if the caller is interrupted.
        cancelTimer();
        flushTimer = scheduler.submit(this::writeRecords);
      }
    }
    if (last != null) {
      awaitFailure(last.future());
    }
  }

  /**
   * Refuses further records, and leaves the incomplete sends to the transaction's outcome. Returns
   * false if that was already done. If a concurrent send does not end within {@code timeoutMillis},
   * this aborts the transaction, which therefore never commits without that record.
   */
  boolean sealSends(long timeoutMillis) {
    boolean wasSealed;
    CompletableFuture<Void> buffered;
    synchronized (this) {
      wasSealed = isSealed;
      isSealed = true;
      cancelTimer();
      buffered = sendBuffered;
    }
    awaitCompletion(buffered, timeoutMillis);
    if (!buffered.isDone()) {
      // The abort ends the send's wait for buffer.memory.
      producer.abortTransaction(transaction);
      buffered.join();
    }
    return !wasSealed;
  }

  /**
   * Seals the sends, and waits for the writes of a large transaction, whose transfer could exhaust
   * the commit's own timeout. Both timeouts count from this call. The caller must commit next.
   */
  void prepareCommit(long sendTimeoutMillis, long writeTimeoutMillis) {
    long startNanos = System.nanoTime();
    if (!sealSends(sendTimeoutMillis)) {
      return;
    }
    CompletableFuture<Void> written;
    synchronized (this) {
      if (payloadBytes < LARGE_TRANSACTION_BYTES) {
        return;
      }
      written = producer.flushTransactionAsync(transaction);
    }
    awaitCompletion(
        written,
        writeTimeoutMillis - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
  }

  private static void awaitCompletion(CompletableFuture<Void> future, long timeoutMillis) {
    try {
      future.get(timeoutMillis, TimeUnit.MILLISECONDS);
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException failure) {
      // The commit or abort call reports the outcome.
    }
  }

  /** Runs a commit call, for which {@link #awaitCommitCall} waits meanwhile. */
  void runCommitCall(Runnable call) {
    checkNotInCallback();
    CompletableFuture<Void> ended = new CompletableFuture<>();
    commitCallEnded = ended;
    try {
      call.run();
    } finally {
      ended.complete(null);
    }
  }

  /** Returns at once in a callback, because the commit call may wait for that callback. */
  void awaitCommitCall(long timeoutMillis) {
    if (!Thread.holdsLock(callbackLock)) {
      awaitCompletion(commitCallEnded, timeoutMillis);
    }
  }

  /** Completes all sends; without offsets if {@code positions} is empty. */
  void completeSends(List<RecordPosition> positions) {
    completeSends(Integer.MAX_VALUE, positions, null);
  }

  private void completeSends(
      int endIndex, List<RecordPosition> positions, @Nullable RuntimeException failure) {
    synchronized (callbackLock) {
      for (Send send = pollSend(endIndex); send != null; send = pollSend(endIndex)) {
        send.completeSend(positions.isEmpty() ? null : positions.get(send.index()), failure);
      }
    }
  }

  void failSends(RuntimeException failure) {
    completeSends(Integer.MAX_VALUE, List.of(), failure);
  }

  void checkNotInCallback() {
    if (Thread.holdsLock(callbackLock)) {
      throw new IllegalStateException("A send's callback cannot flush or end its transaction");
    }
  }

  private Send bufferRecord(ProducerRecord<byte[], byte[]> record, @Nullable Callback callback) {
    synchronized (sendLock) {
      CompletableFuture<Void> buffered = admitSend();
      try {
        producer.sendRecord(transaction, record);
        return addSend(record, callback);
      } finally {
        buffered.complete(null);
      }
    }
  }

  private synchronized CompletableFuture<Void> admitSend() {
    if (isSealed) {
      throw new IllegalStateException(
          "Transaction " + transaction + " already has a commit or abort call");
    }
    sendBuffered = new CompletableFuture<>();
    return sendBuffered;
  }

  private synchronized Send addSend(
      ProducerRecord<byte[], byte[]> record, @Nullable Callback callback) {
    Send send = new Send(recordCount++, record, callback, new CompletableFuture<>());
    payloadBytes += estimateEncodedBytes(record);
    sends.add(send);
    topics.add(record.topic());
    lastSend = send;
    if (flushTimer == null && !isSealed) {
      flushTimer = scheduler.schedule(this::writeRecords, lingerMillis, TimeUnit.MILLISECONDS);
    }
    return send;
  }

  private static long estimateEncodedBytes(ProducerRecord<byte[], byte[]> record) {
    long byteCount = RECORD_FRAMING_BYTES;
    byteCount += record.key() == null ? 0 : record.key().length;
    byteCount += record.value() == null ? 0 : record.value().length;
    for (Header header : record.headers()) {
      byteCount += HEADER_FRAMING_BYTES + Utils.utf8Length(header.key());
      byteCount += header.value() == null ? 0 : header.value().length;
    }
    return byteCount;
  }

  private void writeRecords() {
    int endIndex;
    CompletableFuture<Void> written;
    synchronized (this) {
      cancelTimer();
      if (isSealed || sends.isEmpty()) {
        return;
      }
      endIndex = recordCount;
      written = producer.flushTransactionAsync(transaction);
    }
    Throwable failure = awaitFailure(written);
    synchronized (this) {
      if (isSealed) {
        return;
      }
    }
    if (failure instanceof TransactionAbortedException aborted) {
      completeSends(endIndex, List.of(), createException(aborted.getOutcome()));
    } else if (failure == null) {
      completeSends(endIndex, List.of(), null);
    } else if (producer.abortTransaction(transaction) instanceof Aborted) {
      // A send may be reported as failed only if its transaction can no longer commit.
      completeSends(endIndex, List.of(), new KafkaException(failure));
    }
  }

  private synchronized @Nullable Send pollSend(int endIndex) {
    return sends.isEmpty() || sends.getFirst().index() >= endIndex ? null : sends.removeFirst();
  }

  /** Applications stop after a fencing, so an epoch that the cluster closed must not count. */
  private boolean awaitFencing() {
    try {
      return transaction.awaitFencing(reopenTimeout);
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  private void cancelTimer() {
    if (flushTimer != null) {
      flushTimer.cancel(false);
      flushTimer = null;
    }
  }

  /** Waits for {@code future}, and returns null if it succeeded. */
  private static @Nullable Throwable awaitFailure(Future<?> future) {
    try {
      future.get();
      return null;
    } catch (ExecutionException exception) {
      return exception.getCause();
    } catch (InterruptedException exception) {
      throw new InterruptException(exception);
    }
  }
}
