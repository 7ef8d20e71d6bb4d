package io.verdict.protocol.message;

import io.verdict.protocol.codec.Tag;
import io.verdict.protocol.codec.TaggedField;
import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.metadata.Impairment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Messages between replicas. A response travels on the connection of its request, whose handshake
 * identifies the sender. A {@code generation} completes that identity: it distinguishes a replica
 * from an earlier, deleted replica of the same group in the same data directory. A {@code
 * walPosition} is the sender's synced WAL position.
 */
public sealed interface RaftMessage extends Message.NodeOnly {
  /** A message to one replica. */
  interface GroupMessage {
    int groupId();

    /** Returns the sender's current term. */
    long term();
  }

  /**
   * Checks the liveness of a connection, on behalf of all groups that replicate over it.
   *
   * @param sendNanos a time of the sender, which the response repeats, or 0
   */
  @Tag(1)
  record Heartbeat(long walPosition, @TaggedField(0) long sendNanos) implements RaftMessage {
    public Heartbeat(long walPosition) {
      this(walPosition, 0);
    }
  }

  /** Answers {@link Heartbeat}. */
  @Tag(2)
  record HeartbeatResponse(
      long walPosition, boolean diskStalled, boolean diskFull, @TaggedField(0) long sendNanos)
      implements RaftMessage {}

  /**
   * Replicates entries and the commit index. It is answered once the entries are synced, and
   * immediately if it has none.
   *
   * @param sequence increases with each message of this leader and term
   * @param respondNow whether the follower must also answer before its sync
   * @param startsAtBase whether the leader has no earlier entries, so that a follower that lacks
   *     {@code previousIndex} needs a snapshot
   * @param usesReserve whether a follower must accept the entries even if its disk is full
   */
  @Tag(3)
  record Append(
      int groupId,
      long term,
      long sequence,
      long previousIndex,
      long previousTerm,
      long commitIndex,
      boolean respondNow,
      boolean startsAtBase,
      boolean usesReserve,
      List<LogEntry> entries)
      implements RaftMessage, GroupMessage {}

  /**
   * Answers all {@link Append} messages up to {@code sequence}.
   *
   * @param matchIndex the highest synced index that is known to match the leader's log
   * @param retryIndex after a rejection, the {@code previousIndex} to try next
   */
  @Tag(4)
  record AppendResponse(
      int groupId,
      long term,
      long generation,
      long sequence,
      AppendStatus status,
      long matchIndex,
      long retryIndex,
      long commitIndex,
      long walPosition)
      implements RaftMessage, GroupMessage {}

  /** The result of an {@link Append}. */
  enum AppendStatus {
    ACCEPTED,
    /** The follower lacks the entry at {@code previousIndex}. */
    MISMATCH,
    /** The follower's disk is backlogged or full. */
    BUSY
  }

  /**
   * The appends of one iteration, for any number of partitions, from wire version 4 on. Each has no
   * flags, and consists of commands that, like the previous entry, are of its term.
   *
   * @param values those of each append in turn, at the indexes that the constants name
   * @param payloads those of each append in turn
   */
  @Tag(16)
  record AppendBatch(long[] values, List<byte[]> payloads) implements RaftMessage, MessageBatch {
    public static final int GROUP_ID = 0;
    public static final int TERM = 1;
    public static final int SEQUENCE = 2;
    public static final int PREVIOUS_INDEX = 3;
    public static final int COMMIT_INDEX = 4;
    public static final int ENTRY_COUNT = 5;
    public static final int VALUE_COUNT = 6;

    public AppendBatch {
      long remainingCount = payloads.size();
      for (int start = 0; start < values.length; start += VALUE_COUNT) {
        long entryCount = values[start + ENTRY_COUNT];
        if (entryCount <= 0 || entryCount > remainingCount) {
          throw new IllegalArgumentException(
              "entryCount=" + entryCount + " is outside 1 to " + remainingCount);
        }
        remainingCount -= entryCount;
      }
      if (remainingCount != 0) {
        throw new IllegalArgumentException(remainingCount + " payloads belong to no append");
      }
    }

    /** Returns the append whose values begin at {@code start}. */
    public Append getAppend(int start, int firstPayloadIndex) {
      long term = values[start + TERM];
      return new Append(
          (int) values[start + GROUP_ID],
          term,
          values[start + SEQUENCE],
          values[start + PREVIOUS_INDEX],
          term,
          values[start + COMMIT_INDEX],
          /* respondNow= */ false,
          /* startsAtBase= */ false,
          /* usesReserve= */ false,
          payloads
              .subList(firstPayloadIndex, firstPayloadIndex + (int) values[start + ENTRY_COUNT])
              .stream()
              .map(payload -> new LogEntry(term, LogEntry.Type.COMMAND, payload))
              .toList());
    }

    @Override
    public List<Message> listMessages() {
      List<Message> messages = new ArrayList<>();
      int payloadIndex = 0;
      for (int start = 0; start < values.length; start += VALUE_COUNT) {
        messages.add(getAppend(start, payloadIndex));
        payloadIndex += (int) values[start + ENTRY_COUNT];
      }
      return messages;
    }
  }

  /**
   * The responses that accept appends of one {@link AppendBatch}.
   *
   * @param values those of each response in turn, at the indexes that the constants name
   */
  @Tag(17)
  record AppendBatchResponse(long[] values, long walPosition) implements RaftMessage, MessageBatch {
    public static final int GROUP_ID = 0;
    public static final int TERM = 1;
    public static final int GENERATION = 2;
    public static final int SEQUENCE = 3;
    public static final int MATCH_INDEX = 4;
    public static final int COMMIT_INDEX = 5;
    public static final int VALUE_COUNT = 6;

    public AppendBatchResponse {
      if (values.length % VALUE_COUNT != 0) {
        throw new IllegalArgumentException(
            values.length + " values are no multiple of " + VALUE_COUNT);
      }
    }

    /** Returns the response whose values begin at {@code start}. */
    public AppendResponse getResponse(int start) {
      return new AppendResponse(
          (int) values[start + GROUP_ID],
          values[start + TERM],
          values[start + GENERATION],
          values[start + SEQUENCE],
          AppendStatus.ACCEPTED,
          values[start + MATCH_INDEX],
          /* retryIndex= */ 0,
          values[start + COMMIT_INDEX],
          walPosition);
    }

    @Override
    public List<Message> listMessages() {
      return IntStream.range(0, values.length / VALUE_COUNT)
          .<Message>mapToObj(index -> getResponse(index * VALUE_COUNT))
          .toList();
    }
  }

  /** Tells a leader that this node has not created the replica yet, or has deleted it. */
  @Tag(5)
  record ReplicaMissing(int groupId, long term) implements RaftMessage, GroupMessage {}

  /** Tells a leader or an appointee that a later term exists. */
  @Tag(6)
  record NewerTerm(int groupId, long term) implements RaftMessage, GroupMessage {}

  /**
   * Asks for a vote in {@code term}, or whether one would be granted in the next term.
   *
   * @param acceptsEntries whether a voter may grant it together with further entries of {@code
   *     lastTerm}
   */
  @Tag(7)
  record Vote(
      int groupId,
      long term,
      boolean preVote,
      long lastIndex,
      long lastTerm,
      @TaggedField(0) boolean acceptsEntries)
      implements RaftMessage, GroupMessage {}

  /**
   * Answers {@link Vote}. A granted vote is synced.
   *
   * @param entries all of the voter's entries after the request's {@code lastIndex}, which the
   *     candidate must add to its log before it counts the vote
   * @param isUnverified whether the voter has not caught up with a leader since its start, so that
   *     its disk may have lost entries
   */
  @Tag(8)
  record VoteResponse(
      int groupId,
      long term,
      long generation,
      boolean preVote,
      boolean granted,
      long walPosition,
      @TaggedField(0) List<LogEntry> entries,
      @TaggedField(1) boolean isUnverified)
      implements RaftMessage, GroupMessage {}

  /**
   * Announces that an elected leader has stopped leading, or that its successor declines.
   *
   * @param successorId the node that must campaign immediately, or -1
   */
  @Tag(9)
  record Resign(int groupId, long term, int successorId) implements RaftMessage, GroupMessage {}

  /**
   * Tells the other voters, from wire version 4 on, that the sender is about to lose the leader of
   * {@code term}, or has lost it. It stands for a pre-vote for every log that has {@code
   * commitIndex} and ends in {@code lastTerm} or later.
   *
   * @param canLead whether the sender could campaign now
   * @param isImpaired the sender's judgement of itself, which all voters then share
   */
  @Tag(24)
  record Suspicion(
      int groupId,
      long term,
      long commitIndex,
      long lastIndex,
      long lastTerm,
      boolean canLead,
      boolean isImpaired)
      implements RaftMessage, GroupMessage {}

  /** Asks a replica to reject all terms below that of the appointee. */
  @Tag(10)
  record Fence(int groupId, long term) implements RaftMessage, GroupMessage {}

  /**
   * Answers {@link Fence}, once the term is synced.
   *
   * @param isUnverified as in {@link VoteResponse}
   */
  @Tag(11)
  record FenceResponse(
      int groupId,
      long term,
      long generation,
      long lastIndex,
      long lastTerm,
      long walPosition,
      @TaggedField(0) boolean isUnverified)
      implements RaftMessage, GroupMessage {}

  /** Asks for entries, for an appointee that lacks them or to repair a corrupt range. */
  @Tag(12)
  record FetchEntries(int groupId, long term, long firstIndex)
      implements RaftMessage, GroupMessage {}

  /**
   * Answers {@link FetchEntries}.
   *
   * @param entries empty if the sender does not hold the entry after {@code previousIndex}
   * @param lastIndex the end of the sender's log, whose term is {@code lastTerm}
   */
  @Tag(13)
  record FetchedEntries(
      int groupId,
      long term,
      long previousIndex,
      long previousTerm,
      long commitIndex,
      long lastIndex,
      long lastTerm,
      List<LogEntry> entries)
      implements RaftMessage, GroupMessage {}

  /**
   * Asks for the next chunk of an export, which is a snapshot followed by the external state.
   *
   * @param exportId the export to continue; an unknown one starts the current export again
   * @param offset the number of snapshot bytes received
   * @param cursor the position in the external state, once the whole snapshot is received
   */
  @Tag(14)
  record FetchSnapshot(
      int groupId, long term, long requestId, long exportId, int offset, byte[] cursor)
      implements RaftMessage, GroupMessage {}

  /** Answers {@link FetchSnapshot}. */
  @Tag(15)
  record SnapshotChunk(
      int groupId,
      long term,
      long requestId,
      long exportId,
      long snapshotIndex,
      long snapshotTerm,
      int snapshotSizeBytes,
      byte[] data,
      byte[] nextCursor,
      boolean last)
      implements RaftMessage, GroupMessage {}

  /**
   * Tells the other replicas of an elected group what the sender measures.
   *
   * @param lossPerMille the share of its packets that are retransmissions
   * @param loopDelayNanos how late its event loop runs timers
   * @param stall what has stalled on the sender, or null; not demoted before its timeout
   * @param isCold whether the sender has just restarted, so a leader's code is not compiled
   * @param queueDelayNanos how long the events of the group's loop wait
   * @param utilizationPerMille the thousandths of a core that all the sender's loops use
   * @param leaderPriority higher for a sender whose rack is preferred
   * @param workRate that of all the sender's loops; null before wire version 5
   */
  @Tag(20)
  record HealthReport(
      int groupId,
      Map<Integer, Long> roundTripNanosByNodeId,
      int lossPerMille,
      long loopDelayNanos,
      @Nullable Impairment stall,
      boolean isCold,
      @TaggedField(0) long queueDelayNanos,
      @TaggedField(1) int utilizationPerMille,
      @TaggedField(2) int leaderPriority,
      @TaggedField(3) @Nullable WorkRate workRate)
      implements RaftMessage, GroupMessage {
    /** A report is valid in any term, and starts none. */
    @Override
    public long term() {
      return 0;
    }
  }

  /** Asks a replica to keep its log for now, because the sender may resume a download from it. */
  @Tag(21)
  record RetainLog(int groupId) implements RaftMessage {}

  /** Asks a partition's leader for its log start offset, from wire version 3 on. */
  @Tag(22)
  record FetchStartOffset(int groupId, long term) implements RaftMessage, GroupMessage {}

  /** Answers {@link FetchStartOffset}. */
  @Tag(23)
  record FetchedStartOffset(int groupId, long term, long startOffset)
      implements RaftMessage, GroupMessage {}
}
