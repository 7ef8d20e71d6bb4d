package io.verdict.server.coordinator.store;

import io.verdict.protocol.codec.MalformedDataException;
import io.verdict.runtime.KeyValueStore;
import io.verdict.server.coordinator.format.StoreSchema;
import io.verdict.server.coordinator.format.VersionedCodec;
import io.verdict.server.raft.StateMachine;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a shard's store into the chunks that another replica copies. Replicas may keep one key in
 * different tables, so it scans one range of keys in all tables before the next. A copy can then
 * continue at the start of its current range from any replica.
 */
public final class StoreScanner {
  static final VersionedCodec<ChunkData> CHUNK_CODEC = new VersionedCodec<>(ChunkData.class, 1);

  private static final VersionedCodec<RangeCursor> CURSOR_CODEC =
      new VersionedCodec<>(RangeCursor.class, 2);
  private static final List<byte[]> RANGE_STARTS = StoreSchema.listRangeStarts();

  /** Copied records. {@code completeIndex} is 0 in all but the last chunk. */
  record ChunkData(long tableId, List<KeyValueStore.Entry> entries, long completeIndex) {}

  /** The last entry that a replica has applied. A copy omits the keys that committed until then. */
  public record AppliedEntry(long index, long logTimeMillis) {
    static final AppliedEntry NONE = new AppliedEntry(0, 0);
  }

  /**
   * The position of a copy.
   *
   * @param startIndex a log index that every source had applied when it was scanned
   * @param nextRangeIndex the range after this one; those in between are already copied
   */
  record RangeCursor(
      AppliedEntry target,
      long startIndex,
      int rangeIndex,
      int nextRangeIndex,
      long tableId,
      byte[] firstKey) {
    static RangeCursor createInitial(AppliedEntry target) {
      return new RangeCursor(target, Long.MAX_VALUE, 0, 1, 0, RANGE_STARTS.get(0));
    }

    RangeCursor moveToRange(int index, int nextIndex) {
      return new RangeCursor(target, startIndex, index, nextIndex, 0, RANGE_STARTS.get(index));
    }

    boolean isInRange(KeyValueStore.Entry entry) {
      return rangeIndex + 1 == RANGE_STARTS.size()
          || Arrays.compareUnsigned(entry.key(), RANGE_STARTS.get(rangeIndex + 1)) < 0;
    }

    int getResumedRangeIndex() {
      return rangeIndex == 0 ? nextRangeIndex : rangeIndex;
    }
  }

  private StoreScanner() {}

  /** See {@link StateMachine.ExternalState#getResumeCursor}. */
  static byte[] getResumeCursor(byte[] encodedCursor, long snapshotIndex, AppliedEntry target) {
    RangeCursor cursor = decodeCursor(encodedCursor, target);
    if (cursor.startIndex < snapshotIndex) {
      // The copied ranges lack records that the log will not replay.
      cursor = RangeCursor.createInitial(target);
    }
    // The first range holds the timestamps of the source's own tables, so it is always copied.
    return CURSOR_CODEC.encode(cursor.moveToRange(0, cursor.getResumedRangeIndex()));
  }

  /**
   * Returns the cursor at which this replica continues a backup's scan, or null if {@code
   * encodedCursor} is invalid.
   */
  public static byte @Nullable [] continueBackupScan(
      byte[] encodedCursor, AppliedEntry target, boolean isFromOtherSource) {
    RangeCursor cursor;
    try {
      cursor =
          encodedCursor.length == 0
              ? RangeCursor.createInitial(target)
              : CURSOR_CODEC.decode(encodedCursor);
    } catch (MalformedDataException malformed) {
      return null;
    }

    if (!cursor.target.equals(target)
        || cursor.rangeIndex < 0
        || cursor.nextRangeIndex <= cursor.rangeIndex
        || cursor.nextRangeIndex > RANGE_STARTS.size()) {
      return null;
    }
    return CURSOR_CODEC.encode(
        isFromOtherSource ? cursor.moveToRange(0, cursor.getResumedRangeIndex()) : cursor);
  }

  /** Returns how many ranges of keys a copy that resumes from a cursor would skip. */
  static int countCopiedRanges(byte[] encodedCursor) {
    return decodeCursor(encodedCursor, AppliedEntry.NONE).getResumedRangeIndex() - 1;
  }

  /**
   * Returns the highest snapshot index whose copy may resume at a cursor, or {@code Long.MAX_VALUE}
   * if it is unknown.
   */
  static long getStartIndex(byte[] encodedCursor) {
    return decodeCursor(encodedCursor, AppliedEntry.NONE).startIndex;
  }

  /** Returns whether a replica that has applied {@code appliedIndex} may resume at a cursor. */
  static boolean isResumable(byte[] encodedCursor, long appliedIndex) {
    RangeCursor cursor = decodeCursor(encodedCursor, AppliedEntry.NONE);
    return cursor.getResumedRangeIndex() > 1 && cursor.startIndex > appliedIndex;
  }

  /** Reads the chunk at a cursor from {@code store}, which holds all up to {@code appliedIndex}. */
  static StateMachine.Chunk scanChunk(
      KeyValueStore store, long appliedIndex, byte[] encodedCursor, int maxBytes)
      throws IOException {
    RangeCursor cursor = decodeCursor(encodedCursor, AppliedEntry.NONE);
    AppliedEntry target = cursor.target;
    long startIndex = Math.min(cursor.startIndex, appliedIndex);
    while (true) {
      for (long tableId : store.getTableIds()) {
        List<KeyValueStore.Entry> entries = scanTable(store, tableId, cursor, maxBytes);
        if (!entries.isEmpty()) {
          byte[] lastKey = entries.get(entries.size() - 1).key();
          byte[] nextKey = Arrays.copyOf(lastKey, lastKey.length + 1);
          RangeCursor next =
              new RangeCursor(
                  target, startIndex, cursor.rangeIndex, cursor.nextRangeIndex, tableId, nextKey);
          ChunkData data =
              new ChunkData(
                  tableId, StoreSchema.omitKeysThrough(target.index, tableId, entries), 0);
          return new StateMachine.Chunk(CHUNK_CODEC.encode(data), CURSOR_CODEC.encode(next));
        }
      }
      if (cursor.nextRangeIndex == RANGE_STARTS.size()) {
        ChunkData last = new ChunkData(StoreSchema.PERMANENT_TABLE_ID, List.of(), startIndex);
        return new StateMachine.Chunk(CHUNK_CODEC.encode(last), null);
      }
      cursor = cursor.moveToRange(cursor.nextRangeIndex, cursor.nextRangeIndex + 1);
    }
  }

  private static List<KeyValueStore.Entry> scanTable(
      KeyValueStore store, long tableId, RangeCursor cursor, int maxBytes) throws IOException {
    if (tableId < cursor.tableId
        || StoreSchema.hasTableEnded(store, tableId, cursor.target.logTimeMillis)) {
      return List.of();
    }
    byte[] firstKey =
        tableId == cursor.tableId ? cursor.firstKey : RANGE_STARTS.get(cursor.rangeIndex);
    List<KeyValueStore.Entry> first = store.scanEntries(tableId, firstKey, 1);
    if (first.isEmpty() || !cursor.isInRange(first.get(0))) {
      return List.of();
    }
    return store.scanEntries(tableId, firstKey, maxBytes).stream()
        .takeWhile(cursor::isInRange)
        .toList();
  }

  /** An empty cursor is the start, and so is one from an earlier release. */
  private static RangeCursor decodeCursor(byte[] encodedCursor, AppliedEntry target) {
    return encodedCursor.length > 0 && CURSOR_CODEC.canDecode(encodedCursor)
        ? CURSOR_CODEC.decode(encodedCursor)
        : RangeCursor.createInitial(target);
  }
}
