package io.verdict.protocol.message;

import io.verdict.protocol.codec.Tag;
import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.metadata.Impairment;
import java.util.List;
import java.util.Map;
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

  /** Checks the liveness of a connection, on behalf of all groups that replicate over it. */
  @Tag(1)
  record Heartbeat(long walPosition) implements RaftMessage {}

  /** Answers {@link Heartbeat}. */
  @Tag(2)
  record HeartbeatResponse(long walPosition, boolean diskStalled, boolean diskFull)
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

  /** Tells a leader that this node has not created the replica yet, or has deleted it. */
  @Tag(5)
  record ReplicaMissing(int groupId, long term) implements RaftMessage, GroupMessage {}

  /** Tells a leader or an appointee that a later term exists. */
  @Tag(6)
  record NewerTerm(int groupId, long term) implements RaftMessage, GroupMessage {}

  /** Asks for a vote in {@code term}, or whether one would be granted in the next term. */
  @Tag(7)
  record Vote(int groupId, long term, boolean preVote, long lastIndex, long lastTerm)
      implements RaftMessage, GroupMessage {}

  /** Answers {@link Vote}. A granted vote is synced. */
  @Tag(8)
  record VoteResponse(
      int groupId, long term, long generation, boolean preVote, boolean granted, long walPosition)
      implements RaftMessage, GroupMessage {}

  /**
   * Announces that an elected leader has stopped leading, or that its successor declines.
   *
   * @param successorId the node that must campaign immediately, or -1
   */
  @Tag(9)
  record Resign(int groupId, long term, int successorId) implements RaftMessage, GroupMessage {}

  /** Asks a replica to reject all terms below that of the appointee. */
  @Tag(10)
  record Fence(int groupId, long term) implements RaftMessage, GroupMessage {}

  /** Answers {@link Fence}, once the term is synced. */
  @Tag(11)
  record FenceResponse(
      int groupId, long term, long generation, long lastIndex, long lastTerm, long walPosition)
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
   */
  @Tag(20)
  record HealthReport(
      int groupId,
      Map<Integer, Long> roundTripNanosByNodeId,
      int lossPerMille,
      long loopDelayNanos,
      @Nullable Impairment stall,
      boolean isCold)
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
