package io.verdict.server.partition.log;

import io.verdict.protocol.metadata.TopicConfig;
import io.verdict.server.partition.BrokerContext;
import io.verdict.server.partition.Partition;
import io.verdict.server.raft.LogReader;
import io.verdict.server.raft.LogReader.Segment;
import io.verdict.server.raft.Replica;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Deletes a replica's old segments. That needs no log entry, so it also frees a full disk. A leader
 * logs its deletions afterwards, and only then does the log start offset advance.
 */
public final class Retention {
  private static final int PEER_QUERIES_PER_RETENTION_TIME = 32;

  /** A query postpones the peer's deletions for 5 s, so queries must leave gaps. */
  private static final long MIN_PEER_QUERY_INTERVAL_MILLIS = 30_000;

  private final BrokerContext context;
  private final Partition partition;
  private final Replica replica;
  private final SegmentHeads segmentHeads;
  private long firstWriteOffset;
  private long lastSegmentBaseIndex = -1;
  private long lastSegmentStartMillis;

  /** The highest index through which another replica is known to have deleted its entries. */
  private long peerBaseIndex;

  /** The settings by which the records up to {@link #peerBaseIndex} were overdue. */
  private @Nullable TopicConfig peerQueryConfig;

  private long nextPeerQueryMillis = Long.MIN_VALUE;

  /** Whether a follower has asked for the start offset since the last retention check. */
  private boolean hasFollowerQuery;

  public Retention(
      BrokerContext context, Partition partition, Replica replica, SegmentHeads segmentHeads) {
    this.context = context;
    this.partition = partition;
    this.replica = replica;
    this.segmentHeads = segmentHeads;
  }

  /** Returns the first offset that this replica can serve. It differs between replicas. */
  public long getLocalStartOffset() {
    CompactedLog compactedLog = partition.getState().compactedLog;
    if (firstWriteOffset <= compactedLog.getEndOffset()) {
      return compactedLog.getStartOffset();
    }
    // After a recovery, the cleaner keeps the undeleted chunks and replaces the missing range.
    // Until then reads of that range are retried, and no consumer may skip the chunks.
    long chunkOffset = Math.max(compactedLog.getStartOffset(), partition.getSourceStartOffset());
    return (chunkOffset < compactedLog.getEndOffset() || partition.needsFormerLogs())
            && replica.isLeader()
            && partition.getState().gaps.hasGapEndingAbove(firstWriteOffset)
        ? chunkOffset
        : firstWriteOffset;
  }

  /**
   * Returns the local start offset, unless that skips chunks before a range that a recovery lost.
   */
  public long getDeletedEndOffset() {
    CompactedLog compactedLog = partition.getState().compactedLog;
    return compactedLog.hasChunks() ? compactedLog.getStartOffset() : getLocalStartOffset();
  }

  public void recordFollowerQuery() {
    hasFollowerQuery = true;
  }

  public long getFirstWriteOffset() {
    return firstWriteOffset;
  }

  public void loadFirstWriteOffset() {
    if (!partition.isDeleted()) {
      readHead(
          replica.getLogReader().getSegments().get(0),
          head -> advanceFirstWriteOffset(head.baseOffset()));
    }
  }

  /**
   * Rolls the last segment if it is due. Deletes the oldest segments while they are expired, or
   * while the remaining ones hold at least the retention size.
   */
  public void applyRetention(long nowMillis, long wallClockMillis, TopicConfig config) {
    List<Segment> segments = List.copyOf(replica.getLogReader().getSegments());
    segmentHeads.trimCache(segments.get(0).baseIndex());
    loadFirstWriteOffset();
    deleteFormerLogsIfComplete(segments.get(0));
    boolean isRollDue = isRollDue(segments, nowMillis, config);
    // A full follower that lacks a marker frees its log only by a snapshot from a later segment.
    boolean needsSpace = replica.isDiskFull() || hasFollowerQuery;
    hasFollowerQuery = false;
    readHead(
        segments.get(segments.size() - 1),
        head -> {
          PartitionState state = partition.getState();
          state.abortedBatches.advanceStartOffset(head.firstUnmarkedOffset());
          partition.updateStateSize();
          boolean hasWrites = head.baseOffset() < state.getNextOffset();
          boolean hasChunks = head.appendedChunkBytes() < state.compactedLog.getAppendedBytes();
          if (((isRollDue || partition.stateAccount.needsSegmentRoll(state)) && hasWrites)
              || (needsSpace && isLastSegmentObsolete(config) && (hasWrites || hasChunks))) {
            replica.getLogReader().rollSegment();
          }
        });

    deleteSegments(segments, 1, 0, /* startOffset= */ 0);
    if (replica.isDiskFull()) {
      replica.requestLeaderStartOffset(this::followLeaderDeletion);
    }
    CompactedLog compactedLog = partition.getState().compactedLog;
    if (config.isCompacted() || compactedLog.hasChunks()) {
      // A segment's size and age do not describe the chunks in it, so the leader expires records.
      return;
    }
    long[] sizes = segments.stream().mapToLong(Segment::entryBytes).toArray();
    long appendedChunkBytes = compactedLog.getAppendedBytes();
    if (appendedChunkBytes == 0) {
      deleteExcessSegments(segments, sizes, nowMillis, wallClockMillis, config);
      return;
    }
    segmentHeads.readHeads(
        segments,
        heads -> {
          // The chunks are deleted, so they retain nothing. Without heads, any entry may be one.
          long endBytes = appendedChunkBytes;
          for (int index = sizes.length - 1; index >= 0; index--) {
            long chunkBytes =
                heads == null ? sizes[index] : endBytes - heads.get(index).appendedChunkBytes();
            sizes[index] -= chunkBytes;
            endBytes -= chunkBytes;
          }
          deleteExcessSegments(segments, sizes, nowMillis, wallClockMillis, config);
        });
  }

  private void deleteFormerLogsIfComplete(Segment firstSegment) {
    LogReader reader = replica.getLogReader();
    if (reader.getFormerLogs().isEmpty()) {
      return;
    }
    long baseIndex = firstSegment.baseIndex();
    readHead(
        firstSegment,
        head -> {
          CompactedLog compactedLog = partition.getState().compactedLog;
          if (baseIndex == reader.getSegments().get(0).baseIndex()
              && compactedLog.findMissingRange(baseIndex, head.baseOffset()) == null) {
            reader.getFormerLogs().deleteLogs();
          }
        });
  }

  /** A full follower refuses every entry, also the deletion that would free its space. */
  private void followLeaderDeletion(long startOffset) {
    if (!partition.isDeleted()) {
      if (replica.isDiskFull()) {
        // The leader has their records, and the catch-up needs their space.
        replica.getLogReader().getFormerLogs().deleteLogs();
      }
      partition.recordLeaderStartOffset(startOffset);
      deleteSegments(List.copyOf(replica.getLogReader().getSegments()), 1, 0, startOffset);
    }
  }

  /** Returns whether all records are deleted or in excess, so that a roll would free space. */
  private boolean isLastSegmentObsolete(TopicConfig config) {
    return config.reachesRetentionSize(0)
        || Math.max(getLocalStartOffset(), partition.getSourceStartOffset())
            >= partition.getState().getNextOffset();
  }

  /** {@code sizes} has the bytes of each segment that count toward the retention size. */
  private void deleteExcessSegments(
      List<Segment> segments,
      long[] sizes,
      long nowMillis,
      long wallClockMillis,
      TopicConfig config) {
    long remainingBytes = Arrays.stream(sizes).sum();
    int excessCount = 0;
    for (Segment segment : segments.subList(0, segments.size() - 1)) {
      remainingBytes -= sizes[excessCount];
      if (!config.reachesRetentionSize(remainingBytes)
          && !config.isExpired(segment.ageMillis())
          && (segment.lastIndex() > peerBaseIndex || !config.equals(peerQueryConfig))) {
        queryPeersIfOverdue(segments.get(excessCount + 1), nowMillis, wallClockMillis, config);
        break;
      }
      excessCount++;
    }
    int lastIndex = excessCount;
    if (lastIndex > 0) {
      context.confirmTopicConfig(
          replica.getGroupId(),
          config,
          isConfirmed -> {
            if (isConfirmed) {
              deleteSegments(segments, 1, lastIndex, /* startOffset= */ 0);
            }
          });
    }
  }

  /**
   * A segment's age counts from when this replica stored it, so a rebuilt replica would keep its
   * copy for a second retention time. Record timestamps reveal that, but may be wrong. So the
   * segment before {@code nextSegment} is deleted early only if another replica has deleted it.
   */
  private void queryPeersIfOverdue(
      Segment nextSegment, long nowMillis, long wallClockMillis, TopicConfig config) {
    if (config.retentionMillis() < 0 || nowMillis < nextPeerQueryMillis) {
      return;
    }
    readHead(
        nextSegment,
        head -> {
          if (config.isExpired(wallClockMillis - head.maxTimestamp())) {
            nextPeerQueryMillis =
                nowMillis
                    + Math.max(
                        MIN_PEER_QUERY_INTERVAL_MILLIS,
                        config.retentionMillis() / PEER_QUERIES_PER_RETENTION_TIME);
            if (replica.isLeader()) {
              peerQueryConfig = config;
              replica.requestPeerBaseIndexes(
                  index -> peerBaseIndex = Math.max(peerBaseIndex, index));
            } else {
              // Compaction advances a base index too, and a follower may lack the chunks.
              replica.requestLeaderStartOffset(this::followLeaderDeletion);
            }
          }
        });
  }

  /** The last segment also rolls at the retention time, because only whole segments expire. */
  private boolean isRollDue(List<Segment> segments, long nowMillis, TopicConfig config) {
    Segment lastSegment = segments.get(segments.size() - 1);
    if (lastSegment.baseIndex() != lastSegmentBaseIndex) {
      lastSegmentBaseIndex = lastSegment.baseIndex();
      lastSegmentStartMillis =
          nowMillis - (segments.size() > 1 ? segments.get(segments.size() - 2).ageMillis() : 0);
    }
    long startAgeMillis = nowMillis - lastSegmentStartMillis;
    return lastSegment.sizeBytes() >= config.segmentBytes()
        || startAgeMillis > config.segmentMillis()
        || config.isExpired(Math.max(startAgeMillis, lastSegment.ageMillis()));
  }

  /**
   * Deletes the segments before {@code index}, then before each index up to {@code lastIndex}, and
   * then those whose records the compacted log has replaced, or are below {@code startOffset}.
   */
  private void deleteSegments(List<Segment> segments, int index, int lastIndex, long startOffset) {
    if (index == segments.size()
        || (index > lastIndex
            && partition.getState().compactedLog.getEndOffset() == 0
            && startOffset == 0)) {
      return;
    }
    Segment firstRetained = segments.get(index);
    segmentHeads.readHead(
        firstRetained.baseIndex(),
        head -> {
          if (partition.isDeleted()) {
            return;
          }
          if (head != null) {
            // A transaction without a marker may still be open on another replica.
            if (head.baseOffset() > partition.getState().getFirstUnmarkedOffset()) {
              return;
            }
            CompactedLog compactedLog = partition.getState().compactedLog;
            if ((index > lastIndex
                    && head.baseOffset() > Math.max(compactedLog.getEndOffset(), startOffset))
                || compactedLog.hasChunkThrough(firstRetained.baseIndex(), startOffset)) {
              return;
            }
            // After a recovery, a chunk below deleted records would serve overwritten values,
            // unless the start offset that is stored with this deletion drops that chunk too.
            if (compactedLog.isOffsetPrefix(
                firstRetained.baseIndex(), head.baseOffset(), startOffset)) {
              advanceFirstWriteOffset(head.baseOffset());
              replica.getLogReader().deleteSegmentsThrough(firstRetained.baseIndex());
            }
          }
          deleteSegments(segments, index + 1, lastIndex, startOffset);
        });
  }

  private void advanceFirstWriteOffset(long offset) {
    firstWriteOffset = Math.max(firstWriteOffset, offset);
    partition.getState().trimLeaderEpochs(getLocalStartOffset());
    partition.logDeletedSegments();
  }

  /** A head that cannot be read postpones the work to the next retention check. */
  private void readHead(Segment segment, Consumer<SegmentHeads.Head> callback) {
    segmentHeads.readHead(
        segment.baseIndex(),
        head -> {
          if (head != null && !partition.isDeleted()) {
            callback.accept(head);
          }
        });
  }
}
