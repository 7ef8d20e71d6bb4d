package io.verdict.server.partition.log;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.verdict.server.raft.LogReader.Segment;
import io.verdict.server.raft.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.collections.MutableInteger;
import org.jspecify.annotations.Nullable;

/**
 * Reads the snapshots at the heads of a replica's segments.
 *
 * <p>A head lists the aborted batches below its first unmarked offset, back to the point where an
 * earlier head's list ends. So the heap and the checkpoint hold only those of the last segment.
 */
public final class SegmentHeads {
  private static final byte[] INITIAL_STATE = {};

  private final Replica replica;
  private final NavigableMap<Long, Head> headsByBaseIndex = new TreeMap<>();

  /** Periodic checks share a read in progress. On a slow disk theirs would fill its queue. */
  private final ListMultimap<Long, Consumer<@Nullable Head>> waitersByBaseIndex =
      MultimapBuilder.treeKeys().arrayListValues().build();

  private @Nullable AbortedRange cachedRange;
  private boolean isCachedRangeUsed;
  private boolean isClosed;

  /** A summary of a head. No value decreases from one segment to the next. */
  public record Head(
      long baseOffset, long firstUnmarkedOffset, long maxTimestamp, long appendedChunkBytes) {}

  /** Aborted batches, complete from their start offset up to {@code endOffset}. */
  public record AbortedRange(AbortedBatches batches, long endOffset) {
    public boolean containsOffset(long offset) {
      return batches.getStartOffset() <= offset && offset < endOffset;
    }
  }

  public SegmentHeads(Replica replica) {
    this.replica = replica;
  }

  /** Reports null if the head cannot be read or rebuilt. The callback may run in this call. */
  void readHead(long baseIndex, Consumer<@Nullable Head> callback) {
    Head cached = headsByBaseIndex.get(baseIndex);
    if (cached != null) {
      callback.accept(cached);
      return;
    }
    waitersByBaseIndex.put(baseIndex, callback);
    if (waitersByBaseIndex.get(baseIndex).size() > 1) {
      return;
    }
    readSnapshot(
        baseIndex,
        snapshot -> {
          Head head = null;
          if (snapshot != null) {
            head =
                new Head(
                    snapshot.base().nextOffset(),
                    snapshot.base().getFirstUnmarkedOffset(),
                    snapshot.base().maxTimestamp(),
                    snapshot.compactedLog().appendedBytes());
            headsByBaseIndex.put(baseIndex, head);
          }
          for (Consumer<@Nullable Head> waiter : waitersByBaseIndex.removeAll(baseIndex)) {
            waiter.accept(head);
          }
        });
  }

  /** Reports the heads of {@code segments}, or null if one cannot be read. */
  public void readHeads(List<Segment> segments, Consumer<@Nullable List<Head>> callback) {
    NavigableMap<Long, Head> heads = new TreeMap<>();
    MutableInteger pendingCount = new MutableInteger(segments.size());
    for (Segment segment : segments) {
      readHead(
          segment.baseIndex(),
          head -> {
            if (head != null) {
              heads.put(segment.baseIndex(), head);
            }
            if (pendingCount.decrementAndGet() == 0) {
              callback.accept(heads.size() == segments.size() ? List.copyOf(heads.values()) : null);
            }
          });
    }
  }

  /** Reports the range that contains {@code offset}, or null if it cannot be read. */
  public void readAbortedRange(long offset, Consumer<@Nullable AbortedRange> callback) {
    if (cachedRange != null && cachedRange.containsOffset(offset)) {
      isCachedRangeUsed = true;
      callback.accept(cachedRange);
    } else {
      List<Segment> segments = List.copyOf(replica.getLogReader().getSegments());
      int index = Iterables.indexOf(segments, segment -> segment.endOffset() > offset);
      int nextIndex = Math.min(index + 1, segments.size() - 1);
      searchSegments(segments.subList(nextIndex, segments.size()), offset, 1, callback);
    }
  }

  /**
   * Finds the first readable head whose first unmarked offset is above {@code offset}. Few
   * transactions outlast a segment, so the search is exponential.
   */
  private void searchSegments(
      List<Segment> segments, long offset, int stride, Consumer<@Nullable AbortedRange> callback) {
    if (segments.size() == 1) {
      readSnapshot(
          segments.get(0).baseIndex(), snapshot -> callback.accept(cacheRange(snapshot, offset)));
      return;
    }
    int middle = Math.min(stride - 1, (segments.size() - 1) / 2);
    readHead(
        segments.get(middle).baseIndex(),
        head -> {
          List<Segment> candidates;
          if (head == null) {
            candidates = new ArrayList<>(segments);
            candidates.remove(middle);
          } else if (head.firstUnmarkedOffset() > offset) {
            candidates = segments.subList(0, middle + 1);
          } else {
            candidates = segments.subList(middle + 1, segments.size());
          }
          searchSegments(candidates, offset, 2 * (middle + 1), callback);
        });
  }

  private @Nullable AbortedRange cacheRange(@Nullable PartitionSnapshot snapshot, long offset) {
    if (snapshot == null) {
      return null;
    }
    AbortedRange range =
        new AbortedRange(
            snapshot.base().decodeAbortedBatches(), snapshot.base().getFirstUnmarkedOffset());
    cachedRange = range;
    isCachedRangeUsed = true;
    return range.containsOffset(offset) ? range : null;
  }

  /** Reports null if the head cannot be read or rebuilt. The callback may run in this call. */
  public void readSnapshot(long baseIndex, Consumer<@Nullable PartitionSnapshot> callback) {
    readState(
        baseIndex,
        data -> callback.accept(data == null ? null : PartitionSnapshot.decodeSnapshot(data)));
  }

  private void readState(long baseIndex, Consumer<byte @Nullable []> callback) {
    if (isClosed) {
      callback.accept(null);
    } else if (baseIndex == 0) {
      callback.accept(INITIAL_STATE);
    } else {
      replica.readSegmentState(
          baseIndex,
          data -> {
            if (data != null || isClosed) {
              callback.accept(data);
            } else {
              rebuildState(baseIndex, callback);
            }
          });
    }
  }

  private void rebuildState(long baseIndex, Consumer<byte @Nullable []> callback) {
    Segment previous =
        replica.getLogReader().getSegments().stream()
            .filter(segment -> segment.baseIndex() < baseIndex && segment.lastIndex() == baseIndex)
            .findFirst()
            .orElse(null);
    if (previous == null) {
      callback.accept(null);
      return;
    }
    readState(
        previous.baseIndex(),
        previousHead -> {
          if (previousHead == null || isClosed) {
            callback.accept(null);
          } else {
            new SegmentReplayer(replica.getLogReader(), previousHead, baseIndex, callback)
                .replayEntries(previous.baseIndex() + 1);
          }
        });
  }

  /** Frees the heads of deleted segments, and a range that was not used since the last call. */
  void trimCache(long firstBaseIndex) {
    headsByBaseIndex.headMap(firstBaseIndex).clear();
    if (!isCachedRangeUsed) {
      cachedRange = null;
    }
    isCachedRangeUsed = false;
  }

  public void clearCache() {
    headsByBaseIndex.clear();
    cachedRange = null;
  }

  public void close() {
    isClosed = true;
    clearCache();
  }
}
