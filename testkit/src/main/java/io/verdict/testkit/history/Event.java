package io.verdict.testkit.history;

/**
 * One observation of a client.
 *
 * <p>A <em>checkout</em> is one unit of work of the application, with at most one idempotency key.
 * It has numbered <em>attempts</em>, each with its own records, which carry the checkout id, the
 * attempt number and their index. All ids are chosen by the recorder, not by the cluster.
 *
 * <p>The start of a call is timed before the call and its answer after it, so that every recorded
 * interval contains the real one.
 */
public sealed interface Event {
  long NO_CHECKOUT = Long.MIN_VALUE;

  long timeNanos();

  /**
   * Returns {@link #NO_CHECKOUT} for an event that belongs to no checkout. There is no subinterface
   * for the others: before JDK 23, threads that cast to two interfaces in turn contend on a cache.
   */
  default long checkoutId() {
    return NO_CHECKOUT;
  }

  default int attempt() {
    return 0;
  }

  /** The intended start of a checkout. It is needed for latency only. */
  record Arrival(long timeNanos, long checkoutId, Intent intent) implements Event {}

  /**
   * An attempt is about to begin.
   *
   * @param producer identifies the producer instance, as in {@link ProducerOpen}
   * @param recordCount the number of records that it sends before its commit call
   */
  record Begin(
      long timeNanos,
      long checkoutId,
      int attempt,
      int producer,
      Api api,
      int recordCount,
      int timeoutMillis)
      implements Event {}

  /** The records with an index below {@code recordCount} have been passed to a flush call. */
  record Flush(long timeNanos, long checkoutId, int attempt, int recordCount) implements Event {}

  /** The commit call, or {@code commitRecords}, is about to start. */
  record CommitCall(long timeNanos, long checkoutId, int attempt) implements Event {}

  /**
   * A call has returned.
   *
   * @param retried whether {@code commitRecords} may have used more than one transaction
   * @param winnerDigest a hash of the handle that committed the key, or {@link #NO_DIGEST}
   * @param positionDigest the sum of {@link #hashPosition} over the positions in the answer, or
   *     {@link #NO_DIGEST}
   */
  record Answer(
      long timeNanos,
      long checkoutId,
      int attempt,
      Call call,
      long callStartNanos,
      Result result,
      boolean retried,
      int winnerDigest,
      int positionDigest)
      implements Event {
    public static final int NO_DIGEST = 0;

    /** Creates an answer that has no details beyond its result. */
    public Answer(
        long timeNanos,
        long checkoutId,
        int attempt,
        Call call,
        long callStartNanos,
        Result result) {
      this(
          timeNanos, checkoutId, attempt, call, callStartNanos, result, true, NO_DIGEST, NO_DIGEST);
    }

    public static int hashPosition(int recordIndex, int partition, long offset) {
      long hash = (offset + 1) * 0x9E3779B97F4A7C15L + (((long) recordIndex << 32) | partition);
      return (int) (((hash ^ (hash >>> 29)) * 0xBF58476D1CE4E5B9L) >>> 32);
    }
  }

  /**
   * A consumer has received a record. The deliveries of one consumer are in one stream, in order.
   *
   * @param reader the {@link Subscription} that the consumer serves
   * @param intact whether the topic, key and value are those that were sent
   */
  record Delivery(
      long timeNanos,
      long checkoutId,
      int attempt,
      int recordIndex,
      int reader,
      int consumer,
      int topic,
      int partition,
      long offset,
      boolean intact)
      implements Event {}

  /** A reader, which is a set of consumers, starts. It must receive every committed record. */
  record Subscription(long timeNanos, int reader) implements Event {}

  /** A consumer has changed its position, so its next offset in the partition may be lower. */
  record Seek(long timeNanos, int consumer, int topic, int partition) implements Event {}

  /** The open call of a producer instance has returned, which fences earlier instances. */
  record ProducerOpen(long timeNanos, long callStartNanos, int transactionalId, int producer)
      implements Event {}

  /**
   * A producer was paused until {@code endNanos}, or killed if both times are equal. A pause
   * extends the deadline of a commit call by its duration. A call that is killed by then need not
   * return.
   */
  record ProducerOutage(long timeNanos, long endNanos, int producer) implements Event {}

  /**
   * Until {@code endNanos}, some quorum <em>may</em> have been unreachable for some client. The
   * time limits of resolution and of the last stable offset restart afterwards.
   */
  record Disruption(long timeNanos, long endNanos) implements Event {}

  /**
   * Until {@code endNanos}, a majority of the controllers was <em>certainly</em> down. It implies a
   * {@link Disruption}.
   */
  record QuorumLoss(long timeNanos, long endNanos) implements Event {}

  /** How the application means to end a checkout. The order is part of the file format. */
  enum Intent {
    COMMIT,
    ABORT,
    /** It flushes its records and never ends the transaction. */
    ABANDON
  }

  /** The interface that an attempt uses. The order is part of the file format. */
  enum Api {
    TRANSACTION,
    KEYED_TRANSACTION,
    COMMIT_RECORDS,
    /** A stock Kafka producer, to which promises 1, 2 and 7 do not apply. */
    KAFKA,
    /** One batch of a Kafka producer without transactions, which needs no controller. */
    KAFKA_BATCH,
    /** {@code POST /v1/commit}, which a node may still execute after its client has timed out. */
    HTTP;

    /** Returns whether one call makes all attempts, and answers for the key. */
    public boolean isOneCall() {
      return this == COMMIT_RECORDS || this == HTTP;
    }

    public boolean isKafka() {
      return this == KAFKA || this == KAFKA_BATCH;
    }

    public boolean isKeyed() {
      return this == KEYED_TRANSACTION || isOneCall();
    }
  }

  /** The call that gave an answer. The order is part of the file format. */
  enum Call {
    /** Recorded only if the transaction was refused. */
    BEGIN,
    COMMIT,
    ABORT,
    RESOLVE,
    STATUS,
    RESOLVE_KEY,
    LOOKUP_KEY
  }

  /** What an answer states. The order is part of the file format. */
  enum Result {
    /** This attempt committed. */
    COMMITTED,
    /** This attempt never commits. */
    ABORTED,
    /** Some attempt committed the key. */
    KEY_COMMITTED,
    /** Another attempt committed the key, so this one never commits. */
    DUPLICATE_KEY,
    /** No attempt ever commits the key. */
    KEY_CLOSED,
    UNKNOWN,
    /** A read found no decision, which proves nothing. */
    OPEN,
    /** The attempt was refused before anything was sent. */
    REFUSED,
    /** The call threw an exception. */
    ERROR;

    /** Returns whether it says that some attempt of the checkout committed. */
    public boolean isCheckoutCommitted() {
      return this == COMMITTED || this == KEY_COMMITTED || this == DUPLICATE_KEY;
    }
  }
}
