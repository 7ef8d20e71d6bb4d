package io.verdict.server.coordinator.format;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.verdict.runtime.KeyValueStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The tables of the keys that are committed while no retention is set. It is confined to a worker.
 *
 * <p>Each table costs every lookup a probe, and only dropping one frees space on a full disk. So a
 * table ends when it is as large as all earlier ones together: their number is logarithmic, and a
 * retention that is set later can drop the older half of the keys at once.
 *
 * <p>A table's id does not say when it ends. It holds a <em>timestamp</em> record for each interval
 * of log time in which it got keys. The latest one sorts first, so a replica that copies the table
 * receives it before any key.
 */
public final class OpenEndedTables {
  /** Above every log time, so that no release mistakes such a table for an expired generation. */
  public static final long FIRST_TABLE_ID = 1L << 62;

  static final long INTERVAL_MILLIS = 10_000;

  private final KeyValueStore store;
  private final byte[] timestampPrefix;
  private final long minTableBytes;
  private long currentTableId;
  private long currentIntervalEndMillis;

  /** {@code timestampPrefix} sorts before every key. */
  OpenEndedTables(KeyValueStore store, byte[] timestampPrefix, long minTableBytes) {
    this.store = store;
    this.timestampPrefix = timestampPrefix;
    this.minTableBytes = minTableBytes;
  }

  static boolean isOpenEnded(long tableId) {
    return tableId >= FIRST_TABLE_ID && tableId != StoreSchema.PERMANENT_TABLE_ID;
  }

  /** Returns the table for a key that commits at {@code logTimeMillis}, having timestamped it. */
  long prepareTable(long logTimeMillis) throws IOException {
    if (logTimeMillis >= currentIntervalEndMillis) {
      selectTable();
      currentIntervalEndMillis = getIntervalEnd(logTimeMillis);
      putTimestamp(store, timestampPrefix, currentTableId, currentIntervalEndMillis);
    }
    return currentTableId;
  }

  static long getIntervalEnd(long logTimeMillis) {
    return (logTimeMillis / INTERVAL_MILLIS + 1) * INTERVAL_MILLIS;
  }

  static void putTimestamp(
      KeyValueStore store, byte[] timestampPrefix, long tableId, long endMillis)
      throws IOException {
    byte[] key = Bytes.concat(timestampPrefix, Longs.toByteArray(~endMillis));
    store.putEntries(tableId, List.of(new KeyValueStore.Entry(key, new byte[0])));
  }

  /** Drops the tables whose keys all committed before {@code keyHorizonMillis}. */
  void dropExpiredTables(long keyHorizonMillis) throws IOException {
    for (long tableId : listTableIds()) {
      if (readEndMillis(store, timestampPrefix, tableId) <= keyHorizonMillis) {
        store.dropTable(tableId);
      }
    }
  }

  private void selectTable() throws IOException {
    List<Long> tableIds = listTableIds();
    long selectedId = FIRST_TABLE_ID;
    long earlierBytes = 0;
    for (long tableId : tableIds) {
      long tableBytes = store.getTableBytes(tableId);
      selectedId = tableBytes >= Math.max(minTableBytes, earlierBytes) ? tableId + 1 : tableId;
      earlierBytes += tableBytes;
    }
    for (long tableId : tableIds) {
      if (tableId >= currentTableId && tableId < selectedId) {
        store.sealTable(tableId);
      }
    }
    currentTableId = selectedId;
  }

  /** A table without a timestamp holds only keys that have expired, or that the log replays. */
  static long readEndMillis(KeyValueStore store, byte[] timestampPrefix, long tableId)
      throws IOException {
    for (KeyValueStore.Entry entry : store.scanEntries(tableId, timestampPrefix, 1)) {
      if (entry.hasKeyPrefix(timestampPrefix)) {
        return ~ByteBuffer.wrap(entry.key()).getLong(timestampPrefix.length);
      }
    }
    return 0;
  }

  private List<Long> listTableIds() {
    return store.getTableIds().stream().filter(OpenEndedTables::isOpenEnded).toList();
  }
}
