package io.verdict.protocol.message;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.codec.Tag;
import io.verdict.protocol.codec.TaggedField;
import io.verdict.protocol.log.LogEntry;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The cuts and the reads of an online backup, from wire version 4. See docs/backup.md. */
public sealed interface BackupMessage extends Message {
  long requestId();

  /** Answers the request with the same id. */
  sealed interface Response extends BackupMessage {}

  /** Answers any request that has failed. */
  @Tag(1)
  record Refusal(long requestId, ErrorCode error, String detail) implements Response {}

  /** Asks a controller for a cut that starts after this request has arrived. */
  @Tag(2)
  record TakeCut(long requestId) implements BackupMessage {}

  /**
   * A transaction-consistent set of log indexes, with one element per group, by ascending id.
   *
   * @param historyId changes with each restore, recovery and declared loss
   * @param isFinal whether the cluster is fenced, and the cut has all of its decisions and writes
   * @param wallClockMillis the controller's time before the shards were held
   * @param endMillis its time after the last step, or 0 from release 0.4. The metadata and the
   *     partitions may have changes up to it
   * @param leaderRunsByGroupId those of {@link ShardReleased}, for each shard that has any
   */
  @Tag(3)
  record Cut(
      long requestId,
      long generationId,
      long historyId,
      boolean isFinal,
      long wallClockMillis,
      List<Integer> controllerIds,
      List<GroupCut> groups,
      @TaggedField(0) long endMillis,
      @TaggedField(1) Map<Integer, List<LeaderRun>> leaderRunsByGroupId)
      implements Response {}

  /** One process has appended a shard's entries from {@code firstIndex} up to the next run. */
  record LeaderRun(long firstIndex, long incarnationId) {
    public static final int MAX_RETAINED_COUNT = 1_024;
  }

  /**
   * One group's part of a cut. The last two indexes differ only for a partition.
   *
   * @param nodeId a node that has applied {@code upperIndex}
   * @param baseIndex the state at {@code lowerIndex} needs no entry up to this index
   * @param lowerIndex the entries up to it depend on no decision outside the cut
   * @param upperIndex the entries up to it have all records of the commits inside the cut
   * @param logTimeMillis for a shard, a log time no later than that of {@code upperIndex};
   *     otherwise 0
   */
  record GroupCut(
      int groupId,
      int nodeId,
      long baseIndex,
      long lowerIndex,
      long upperIndex,
      long logTimeMillis) {}

  /**
   * Makes a shard's leader postpone its appends, until {@link ReleaseShard} or the timeout. With a
   * timeout of 0 it only answers.
   */
  @Tag(4)
  record HoldShard(long requestId, int shard, long holdId, long timeoutNanos)
      implements BackupMessage, NodeOnly {}

  /** Answers {@link HoldShard}. */
  @Tag(5)
  record ShardHeld(long requestId) implements Response, NodeOnly {}

  /** Ends a hold. It is refused if the hold has timed out. */
  @Tag(6)
  record ReleaseShard(long requestId, int shard, long holdId) implements BackupMessage, NodeOnly {}

  /**
   * Confirms that the log ended at the committed {@code index} throughout the hold.
   *
   * @param lossId the id of the shard's last loss, or 0
   * @param leaderRuns the latest ones, by ascending index; empty before cluster version 5
   */
  @Tag(7)
  record ShardReleased(
      long requestId,
      long baseIndex,
      long index,
      long logTimeMillis,
      long lossId,
      boolean isSealed,
      @TaggedField(0) List<LeaderRun> leaderRuns)
      implements Response, NodeOnly {}

  /**
   * Asks one event loop for the applied indexes of the partitions that it leads.
   *
   * @param awaitsDeferredCommits whether the indexes must include the copies of all deferred
   *     transactions that have committed
   * @param awaitsFence whether they must include the last write of a fenced cluster
   */
  @Tag(8)
  record GetLogEnds(
      long requestId,
      Map<Integer, Integer> minEpochsByGroupId,
      boolean awaitsDeferredCommits,
      boolean awaitsFence)
      implements BackupMessage, NodeOnly {}

  /** Answers {@link GetLogEnds}, without the partitions that the node cannot answer for. */
  @Tag(9)
  record LogEnds(long requestId, List<LogBounds> logs) implements Response, NodeOnly {}

  /** The retained and applied entries of one replica. */
  record LogBounds(int groupId, int nodeId, long baseIndex, long appliedIndex) {}

  /** Asks one event loop for committed entries. */
  @Tag(10)
  record ReadLogs(long requestId, List<LogRange> ranges) implements BackupMessage {
    public static final int MAX_RANGE_COUNT = 1_024;
  }

  /** The entries after {@code previousIndex}, up to {@code lastIndex}. */
  record LogRange(int groupId, long previousIndex, long previousTerm, long lastIndex) {}

  /**
   * Answers the first ranges of {@link ReadLogs}, in their order. A page may end before its range.
   */
  @Tag(11)
  record LogPages(long requestId, List<LogPage> pages) implements Response {}

  /** The first entries of a range. It has none unless {@code status} is READ. */
  record LogPage(PageStatus status, List<LogEntry> entries) {}

  /** The result of reading a range. The ordinal is the wire value. */
  enum PageStatus {
    READ,
    /** Retention has deleted the first entry. */
    DELETED,
    /** The previous entry has another term, so the log was rolled back. */
    DIVERGED,
    /** This node cannot read the range now. */
    UNAVAILABLE
  }

  /**
   * Asks a group's leader for a part of the snapshot at which a copy of its log starts.
   *
   * @param index that of the earlier parts or, if {@code offset} is 0, the preferred maximum
   */
  @Tag(12)
  record ReadHead(long requestId, int groupId, long index, int offset) implements BackupMessage {}

  /**
   * Answers {@link ReadHead}.
   *
   * @param appliedIndex the snapshot lacks compacted records until the log reaches this index
   */
  @Tag(13)
  record HeadPart(
      long requestId, long index, long term, long appliedIndex, byte[] data, boolean isLast)
      implements Response {}

  /**
   * Asks a replica of a shard that has applied {@code minIndex} for records of its key store.
   *
   * @param knownIndex the scan omits the keys that committed up to this index
   * @param knownLogTimeMillis a log time no later than that of {@code knownIndex}
   * @param cursor empty at the start
   * @param sourceIncarnationId the run that returned {@code cursor}
   */
  @Tag(14)
  record ReadKeys(
      long requestId,
      int groupId,
      long minIndex,
      long knownIndex,
      long knownLogTimeMillis,
      byte[] cursor,
      long sourceIncarnationId)
      implements BackupMessage {}

  /**
   * Answers {@link ReadKeys}. Its records may be of any entry that was committed before the answer.
   *
   * @param nextCursor null after the last page
   */
  @Tag(15)
  record KeyPage(long requestId, long incarnationId, byte[] data, byte @Nullable [] nextCursor)
      implements Response {}

  /**
   * Tells a controller the time of the newest restore point, for the health check. It is not
   * answered.
   *
   * @param maxAgeMillis the age at which that point is overdue, or 0 if the archiver has no
   *     schedule
   * @param backupId 0 from release 0.4, which sets none of the next fields
   * @param ageMillis by the archiver's monotonic clock
   * @param hasFailedDeletion whether its last deletion of expired chains has failed
   */
  @Tag(16)
  record ReportPoint(
      long requestId,
      long wallClockMillis,
      long maxAgeMillis,
      @TaggedField(0) long backupId,
      @TaggedField(1) String url,
      @TaggedField(2) long ageMillis,
      @TaggedField(3) boolean hasFailedDeletion)
      implements BackupMessage {}

  /**
   * Asks the metadata leader to fence its cluster, if that has these ids. It is refused until the
   * fence is committed.
   */
  @Tag(17)
  record FenceCluster(long requestId, UUID clusterId, long generationId) implements BackupMessage {}

  /** Answers {@link FenceCluster}. */
  @Tag(18)
  record ClusterFenced(long requestId) implements Response {}

  /** Makes a controller forget the reported restore points, so that none is overdue. */
  @Tag(19)
  record ForgetPoint(long requestId) implements BackupMessage {}

  /** Answers {@link ForgetPoint}, once that is durable. */
  @Tag(20)
  record PointForgotten(long requestId) implements Response {}
}
