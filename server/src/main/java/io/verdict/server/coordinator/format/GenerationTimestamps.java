package io.verdict.server.coordinator.format;

import io.verdict.runtime.KeyValueStore;
import java.io.IOException;
import java.util.List;

/**
 * Keeps the timestamps of {@link OpenEndedTables} in the tables of generations too. A generation's
 * id is its planned end, which is long after its newest key if the retention was lowered. It is
 * confined to a worker.
 */
final class GenerationTimestamps {
  private final KeyValueStore store;
  private final byte[] timestampPrefix;
  private long currentTableId;
  private long currentIntervalEndMillis;

  GenerationTimestamps(KeyValueStore store, byte[] timestampPrefix) {
    this.store = store;
    this.timestampPrefix = timestampPrefix;
  }

  static boolean isGeneration(long tableId) {
    return tableId > 0 && tableId < OpenEndedTables.FIRST_TABLE_ID;
  }

  /** Records that a table may hold a key that committed at {@code logTimeMillis}. */
  void stampTable(long tableId, long logTimeMillis) throws IOException {
    if (tableId != currentTableId || logTimeMillis >= currentIntervalEndMillis) {
      currentTableId = tableId;
      currentIntervalEndMillis = OpenEndedTables.getIntervalEnd(logTimeMillis);
      OpenEndedTables.putTimestamp(store, timestampPrefix, tableId, currentIntervalEndMillis);
    }
  }

  void stampAllTables(long logTimeMillis) throws IOException {
    currentTableId = 0;
    for (long tableId : listTableIds()) {
      stampTable(tableId, logTimeMillis);
    }
  }

  /** Requires that the timestamps cover every key that the log will not replay. */
  void dropExpiredTables(long keyHorizonMillis) throws IOException {
    for (long tableId : listTableIds()) {
      long endMillis = OpenEndedTables.readEndMillis(store, timestampPrefix, tableId);
      if (endMillis > 0 && endMillis <= keyHorizonMillis) {
        store.dropTable(tableId);
        currentTableId = 0;
      }
    }
  }

  private List<Long> listTableIds() {
    return store.getTableIds().stream().filter(GenerationTimestamps::isGeneration).toList();
  }
}
