package io.verdict.bench.driver;

import io.verdict.protocol.transaction.Handle;
import io.verdict.testkit.history.Event.Answer;
import io.verdict.testkit.history.Event.Call;
import io.verdict.testkit.history.Event.Result;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/**
 * The client library under test. It is confined to one event loop, on which its futures complete.
 */
public interface Driver {
  /** Returns whether it is a stock Kafka producer, which has neither handles nor keys. */
  boolean isKafkaProducer();

  CompletableFuture<Producer> openProducer(String transactionalId);

  /** Makes one of the calls {@code RESOLVE}, {@code STATUS} and {@code RESOLVE_KEY}. */
  CompletableFuture<Reply> queryHandle(Call call, Handle handle);

  CompletableFuture<Reply> lookupKey(String key);

  /** One producer instance. */
  interface Producer {
    /** Returns null if the transaction is refused. */
    @Nullable Transaction beginTransaction(@Nullable String key);

    CompletableFuture<Reply> commitRecords(
        String key, List<ProducerRecord<byte[], byte[]>> records);

    /** Starts to close it, without waiting. */
    void close();
  }

  /** One open transaction. */
  interface Transaction {
    void sendRecord(ProducerRecord<byte[], byte[]> record);

    /** Fails if the transaction can no longer commit. */
    CompletableFuture<?> flushRecords();

    CompletableFuture<Reply> commitTransaction();

    CompletableFuture<Reply> abortTransaction();
  }

  /**
   * A client's answer, in the terms of {@link Answer}.
   *
   * @param reason why it did not commit, from a small set of values; may be empty
   */
  record Reply(
      Result result,
      @Nullable Handle handle,
      String reason,
      boolean retried,
      int winnerDigest,
      int positionDigest) {
    public Reply(Result result, @Nullable Handle handle, String reason) {
      this(result, handle, reason, true, Answer.NO_DIGEST, Answer.NO_DIGEST);
    }
  }
}
