package io.verdict.server.coordinator;

import io.verdict.runtime.KeyValueStore;
import io.verdict.server.raft.StateMachine;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/**
 * Cuts a shard's store into the chunks that another replica copies. Replicas may keep one key in
 * different tables, so it scans one range of keys in all tables before the next. A copy can then
 * continue at the start of its current range from any replica.
 */
final class StoreScanner {
  static final VersionedCodec<ChunkData> CHUNK_CODEC = new VersionedCodec<>(ChunkData.class, 1);

  private static final VersionedCodec<RangeCursor> CURSOR_CODEC =
      new VersionedCodec<>(RangeCursor.class, 2);
  private static final List<byte[]> RANGE_STARTS = StoreSchema.listRangeStarts();

  /** Copied records. {@code completeIndex} is 0 in all but the last chunk, which has no entries. */
  record ChunkData(long tableId, List<KeyValueStore.Entry> entries, long completeIndex) {}

  /**
   * The position of a copy.
   *
   * @param startIndex a log index that every source had applied when it was scanned
   * @param nextRangeIndex the range after this one; those in between are already copied
   */
  record RangeCursor(
      long startIndex, int rangeIndex, int nextRangeIndex, long tableId, byte[] firstKey) {}

  private StoreScanner() {}

  /** See {@link StateMachine.ExternalState#getResumeCursor}. */
  static byte[] getResumeCursor(byte[] encodedCursor, long snapshotIndex) {
    if (!isRangeCursor(encodedCursor)) {
      return new byte[0];
    }
    RangeCursor cursor = CURSOR_CODEC.decode(encodedCursor);
    if (cursor.startIndex < snapshotIndex) {
      return new byte[0]; // The copied ranges lack records that the log will not replay.
    }
    // The first range holds the timestamps of the source's own tables, so it is always copied.
    int resumedIndex = cursor.rangeIndex == 0 ? cursor.nextRangeIndex : cursor.rangeIndex;
    return CURSOR_CODEC.encode(createCursor(cursor.startIndex, 0, resumedIndex));
  }

  /** Reads the chunk at a cursor from {@code store}, which holds all up to {@code appliedIndex}. */
  static StateMachine.Chunk scanChunk(
      KeyValueStore store, long appliedIndex, byte[] encodedCursor, int maxBytes)
      throws IOException {
    RangeCursor cursor =
        isRangeCursor(encodedCursor)
            ? CURSOR_CODEC.decode(encodedCursor)
            : createCursor(appliedIndex, 0, 1);
    long startIndex = Math.min(cursor.startIndex, appliedIndex);
    while (true) {
      for (long tableId : store.getTableIds()) {
        List<KeyValueStore.Entry> entries = scanTable(store, tableId, cursor, maxBytes);
        if (!entries.isEmpty()) {
          byte[] lastKey = entries.get(entries.size() - 1).key();
          byte[] nextKey = Arrays.copyOf(lastKey, lastKey.length + 1);
          RangeCursor next =
              new RangeCursor(
                  startIndex, cursor.rangeIndex, cursor.nextRangeIndex, tableId, nextKey);
          return new StateMachine.Chunk(
              CHUNK_CODEC.encode(new ChunkData(tableId, entries, 0)), CURSOR_CODEC.encode(next));
        }
      }
      if (cursor.nextRangeIndex == RANGE_STARTS.size()) {
        ChunkData last = new ChunkData(StoreSchema.PERMANENT_TABLE_ID, List.of(), startIndex);
        return new StateMachine.Chunk(CHUNK_CODEC.encode(last), null);
      }
      cursor = createCursor(startIndex, cursor.nextRangeIndex, cursor.nextRangeIndex + 1);
    }
  }

  private static List<KeyValueStore.Entry> scanTable(
      KeyValueStore store, long tableId, RangeCursor cursor, int maxBytes) throws IOException {
    if (tableId < cursor.tableId) {
      return List.of();
    }
    byte[] firstKey =
        tableId == cursor.tableId ? cursor.firstKey : RANGE_STARTS.get(cursor.rangeIndex);
    List<KeyValueStore.Entry> first = store.scanEntries(tableId, firstKey, 1);
    if (first.isEmpty() || !isBeforeEnd(first.get(0), cursor.rangeIndex)) {
      return List.of();
    }
    return store.scanEntries(tableId, firstKey, maxBytes).stream()
        .takeWhile(entry -> isBeforeEnd(entry, cursor.rangeIndex))
        .toList();
  }

  private static boolean isBeforeEnd(KeyValueStore.Entry entry, int rangeIndex) {
    return rangeIndex + 1 == RANGE_STARTS.size()
        || Arrays.compareUnsigned(entry.key(), RANGE_STARTS.get(rangeIndex + 1)) < 0;
  }

  private static RangeCursor createCursor(long startIndex, int rangeIndex, int nextRangeIndex) {
    return new RangeCursor(startIndex, rangeIndex, nextRangeIndex, 0, RANGE_STARTS.get(rangeIndex));
  }

  /** An empty cursor is the start, and so is one from an earlier release. */
  private static boolean isRangeCursor(byte[] encodedCursor) {
    return encodedCursor.length > 0 && CURSOR_CODEC.canDecode(encodedCursor);
  }
}
