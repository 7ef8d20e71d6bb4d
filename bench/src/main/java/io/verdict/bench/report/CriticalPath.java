package io.verdict.bench.report;

import static io.verdict.protocol.message.TraceMessage.TraceEvent.NO_GROUP;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Streams;
import io.verdict.protocol.message.TraceMessage.Stage;
import io.verdict.protocol.message.TraceMessage.TraceEvent;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Divides one checkout's latency among the stages that it waited for, from its end backwards. */
final class CriticalPath {
  /** An event may appear this much later than its successor, because their clocks differ. */
  private static final long CLOCK_TOLERANCE_NANOS = MILLISECONDS.toNanos(3);

  /** The parts of a checkout in their order; docs/benchmarking.md describes them. */
  enum Segment {
    APPLICATION_QUEUE,
    CLIENT_QUEUE,
    WRITE_RESENDS,
    TO_GATEWAY,
    TO_PARTITION,
    PARTITION_REPLICATION,
    VOTE_PACING,
    VOTE_RESENDS,
    TO_SHARD,
    KEY_LOOKUP,
    SHARD_REPLICATION,
    ANSWER,
    PUSH_PACING,
    PUSH,
    EARLIER_TRANSACTIONS,
    FETCH_WAIT,
    FETCH_RESPONSE,
    UNEXPLAINED;

    String getName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  final long arrivalNanos;
  final long latencyNanos;
  private final long[] nanosBySegment = new long[Segment.values().length];
  private final List<TraceEvent> events;
  private long pacingNanos;

  /** The time after it has been attributed. */
  private long cursorNanos;

  private long cursorPacingNanos;

  /** Whether a probe before the cursor is missing, as after a kill. */
  private boolean hasGap;

  /**
   * Walks the path.
   *
   * @param events those of the transaction that committed, in time order
   * @param deliveryGroupId the partition whose delivery completed the checkout, or {@code NO_GROUP}
   *     if the answer did
   */
  CriticalPath(
      List<TraceEvent> events,
      long arrivalNanos,
      long callNanos,
      long completionNanos,
      int deliveryGroupId) {
    this.events = events;
    this.arrivalNanos = arrivalNanos;
    latencyNanos = completionNanos - arrivalNanos;
    cursorNanos = completionNanos;
    if (deliveryGroupId == NO_GROUP) {
      TraceEvent answer = findLast(Stage.ANSWERED, NO_GROUP);
      cursorPacingNanos = answer == null ? 0 : answer.pacingNanos();
      addSegment(Segment.ANSWER, findLast(Stage.DECIDED, NO_GROUP));
    } else {
      addSegment(Segment.FETCH_RESPONSE, findLast(Stage.FETCHED, deliveryGroupId));
      addSegment(Segment.FETCH_WAIT, findLast(Stage.READABLE, deliveryGroupId));
      addSegment(Segment.EARLIER_TRANSACTIONS, findFirst(Stage.PUSH_RECEIVED, deliveryGroupId));
      addSegment(Segment.PUSH, findLast(Stage.PUSH_SENT, deliveryGroupId));
      addSegment(Segment.PUSH_PACING, findLast(Stage.DECIDED, NO_GROUP));
    }
    addSegment(Segment.SHARD_REPLICATION, findLast(Stage.KEY_CHECKED, NO_GROUP));
    TraceEvent lastVote = findLast(Stage.VOTE_RECEIVED, NO_GROUP);
    addSegment(Segment.KEY_LOOKUP, lastVote);
    int partIndex = lastVote == null ? NO_GROUP : lastVote.groupId();
    addSegment(Segment.TO_SHARD, findLast(Stage.VOTE_SENT, partIndex));
    addSegment(Segment.VOTE_RESENDS, findFirst(Stage.VOTE_SENT, partIndex));
    TraceEvent write = findLast(Stage.WRITE_DURABLE, NO_GROUP, cursorNanos);
    addSegment(Segment.VOTE_PACING, write);
    addWriteSegments(write == null ? NO_GROUP : write.groupId());
    // A flush sends its writes before the commit call.
    moveCursor(Segment.CLIENT_QUEUE, Math.min(callNanos, cursorNanos), 0);
    moveCursor(Segment.APPLICATION_QUEUE, arrivalNanos, 0);
  }

  @SuppressWarnings("EnumOrdinal") // An index that is never stored.
  long getNanos(Segment segment) {
    return nanosBySegment[segment.ordinal()];
  }

  long getPacingNanos() {
    return pacingNanos;
  }

  private void addWriteSegments(int groupId) {
    addSegment(Segment.PARTITION_REPLICATION, findLast(Stage.WRITE_RECEIVED, groupId));
    TraceEvent forwarded = findLast(Stage.WRITE_AT_GATEWAY, groupId);
    if (forwarded != null) {
      addSegment(Segment.TO_PARTITION, forwarded);
    }
    addSegment(
        forwarded == null ? Segment.TO_PARTITION : Segment.TO_GATEWAY,
        findLast(Stage.WRITE_SENT, groupId));
    addSegment(Segment.WRITE_RESENDS, findFirst(Stage.WRITE_SENT, groupId));
  }

  private void addSegment(Segment segment, @Nullable TraceEvent start) {
    if (start == null) {
      hasGap = true;
    } else {
      moveCursor(segment, start.timeNanos(), start.pacingNanos());
    }
  }

  @SuppressWarnings("EnumOrdinal") // An index that is never stored.
  private void moveCursor(Segment segment, long startNanos, long startPacingNanos) {
    long durationNanos = cursorNanos - startNanos;
    nanosBySegment[(hasGap ? Segment.UNEXPLAINED : segment).ordinal()] += durationNanos;
    pacingNanos += Math.max(0, Math.min(cursorPacingNanos, durationNanos));
    cursorNanos = startNanos;
    cursorPacingNanos = startPacingNanos;
    hasGap = false;
  }

  private @Nullable TraceEvent findFirst(Stage stage, int groupId) {
    return selectEvents(stage, groupId, cursorNanos + CLOCK_TOLERANCE_NANOS)
        .findFirst()
        .orElse(null);
  }

  private @Nullable TraceEvent findLast(Stage stage, int groupId) {
    return findLast(stage, groupId, cursorNanos + CLOCK_TOLERANCE_NANOS);
  }

  private @Nullable TraceEvent findLast(Stage stage, int groupId, long maxNanos) {
    return Streams.findLast(selectEvents(stage, groupId, maxNanos)).orElse(null);
  }

  /** {@code NO_GROUP} matches every partition. */
  private Stream<TraceEvent> selectEvents(Stage stage, int groupId, long maxNanos) {
    return events.stream()
        .filter(event -> event.stage() == stage && event.timeNanos() <= maxNanos)
        .filter(event -> groupId == NO_GROUP || event.groupId() == groupId);
  }
}
