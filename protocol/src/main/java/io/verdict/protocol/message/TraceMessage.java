package io.verdict.protocol.message;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.codec.Tag;
import java.util.List;

/** Messages with which a benchmark reads the timestamps of sampled transactions from a node. */
public sealed interface TraceMessage extends Message {
  /**
   * Takes the events that the node has recorded since the previous request.
   *
   * @param samplingPeriod from now on, one of this many transactions is recorded; 0 means none
   */
  @Tag(1)
  record TakeTrace(int samplingPeriod) implements TraceMessage {}

  /** Answers {@link TakeTrace}. {@code timeNanos} is a reading of the events' monotonic clock. */
  @Tag(2)
  record Trace(ErrorCode error, long timeNanos, List<TraceEvent> events) implements TraceMessage {}

  /**
   * A transaction has reached a stage.
   *
   * @param transactionHash identifies the transaction in every process
   * @param groupId the partition, a vote's part index, or {@link #NO_GROUP}
   * @param pacingNanos how long the thread's event loop waited before this iteration
   * @param value as its stage describes
   */
  record TraceEvent(
      Stage stage,
      long transactionHash,
      int groupId,
      long timeNanos,
      long pacingNanos,
      long value) {
    public static final int NO_GROUP = -1;

    public TraceEvent withTime(long newTimeNanos) {
      return new TraceEvent(stage, transactionHash, groupId, newTimeNanos, pacingNanos, value);
    }
  }

  /** The points of the commit path that have a probe. */
  enum Stage {
    WRITE_SENT,
    WRITE_AT_GATEWAY,
    WRITE_RECEIVED,
    WRITE_DURABLE,
    VOTE_SENT,
    VOTE_RECEIVED,
    KEY_CHECKED,
    DECIDED,
    /** The load generator has the answer. The value is the checkout id. */
    ANSWERED,
    PUSH_SENT,
    PUSH_RECEIVED,
    /** No earlier transaction of the partition holds its records back. */
    READABLE,
    FETCHED,
    /** A sampled fsync, of no particular transaction. The value is its duration in nanoseconds. */
    FSYNC
  }
}
