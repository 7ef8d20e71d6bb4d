package io.verdict.server.broker;

import io.verdict.protocol.metadata.TopicConfig;
import io.verdict.server.raft.LogReader.Segment;
import io.verdict.server.raft.Replica;
import java.util.List;
import java.util.function.Consumer;

/** Deletes a replica's old segments, and tracks its log start offset. */
final class Retention {
  private static final int PEER_QUERIES_PER_RETENTION_TIME = 32;

  /** A query postpones the peer's deletions for 5 s, so queries must leave gaps. */
  private static final long MIN_PEER_QUERY_INTERVAL_MILLIS = 30_000;

  private final Partition partition;
  private final Replica replica;
  private final SegmentHeads segmentHeads;
  private long firstWriteOffset;
  private long lastSegmentBaseIndex = -1;
  private long lastSegmentStartMillis;

  /** The highest index through which another replica is known to have deleted its entries. */
  private long peerBaseIndex;

  private long nextPeerQueryMillis = Long.MIN_VALUE;

  Retention(Partition partition, Replica replica, SegmentHeads segmentHeads) {
    this.partition = partition;
    this.replica = replica;
    this.segmentHeads = segmentHeads;
  }

  long getLogStartOffset() {
    CompactedLog compactedLog = partition.getState().compactedLog;
    return firstWriteOffset > compactedLog.getEndOffset()
        ? firstWriteOffset
        : compactedLog.getStartOffset();
  }

  long getFirstWriteOffset() {
    return firstWriteOffset;
  }

  void loadLogStartOffset() {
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
  void applyRetention(long nowMillis, long wallClockMillis, TopicConfig config) {
    List<Segment> segments = List.copyOf(replica.getLogReader().getSegments());
    segmentHeads.trimCache(segments.get(0).baseIndex());
    loadLogStartOffset();
    boolean isRollDue = isRollDue(segments, nowMillis, config);
    readHead(
        segments.get(segments.size() - 1),
        head -> {
          PartitionState state = partition.getState();
          state.abortedBatches.advanceStartOffset(head.firstUnmarkedOffset());
          if (isRollDue && head.baseOffset() < state.getNextOffset()) {
            replica.getLogReader().rollSegment();
          }
        });

    if (config.isCompacted() || partition.getState().compactedLog.hasChunks()) {
      // A segment's size and age do not describe the chunks in it, so the leader expires records.
      deleteSegments(segments, 1, 0);
      return;
    }
    long remainingBytes = segments.stream().mapToLong(Segment::sizeBytes).sum();
    int excessCount = 0;
    for (Segment segment : segments.subList(0, segments.size() - 1)) {
      remainingBytes -= segment.sizeBytes();
      if (!config.reachesRetentionSize(remainingBytes)
          && !config.isExpired(segment.ageMillis())
          && segment.lastIndex() > peerBaseIndex) {
        queryPeersIfOverdue(segments.get(excessCount + 1), nowMillis, wallClockMillis, config);
        break;
      }
      excessCount++;
    }
    deleteSegments(segments, 1, excessCount);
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
            replica.requestPeerBaseIndexes(index -> peerBaseIndex = Math.max(peerBaseIndex, index));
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
   * then those that the compacted log has replaced.
   */
  private void deleteSegments(List<Segment> segments, int index, int lastIndex) {
    if (index == segments.size()
        || (index > lastIndex && partition.getState().compactedLog.getEndOffset() == 0)) {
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
            if ((index > lastIndex && head.baseOffset() > compactedLog.getEndOffset())
                || compactedLog.hasChunkThrough(firstRetained.baseIndex())) {
              return;
            }
            advanceFirstWriteOffset(head.baseOffset());
            replica.getLogReader().deleteSegmentsThrough(firstRetained.baseIndex());
          }
          deleteSegments(segments, index + 1, lastIndex);
        });
  }

  private void advanceFirstWriteOffset(long offset) {
    if (offset > firstWriteOffset) {
      firstWriteOffset = offset;
      partition.getState().trimLeaderEpochs(offset);
    }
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
