package io.verdict.server.coordinator;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.verdict.runtime.Disk.DiskFullException;
import io.verdict.runtime.KeyValueStore;
import io.verdict.runtime.KeyValueStore.Entry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps on the heap the writes that a store refuses for lack of space, so that reads continue and
 * see them. Only a flush waits. {@link ShardStore} bounds their number, by refusing log entries.
 */
final class FullDiskBuffer implements KeyValueStore {
  private static final Logger LOG = LoggerFactory.getLogger(FullDiskBuffer.class);

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);

  private final KeyValueStore store;

  /** Guarded by this. An entry is removed only after the store has accepted it. */
  private final NavigableMap<Long, NavigableMap<byte[], byte[]>> bufferedTables = new TreeMap<>();

  /** {@code store} throws {@link DiskFullException} until space returns. */
  FullDiskBuffer(KeyValueStore store) {
    this.store = store;
  }

  @Override
  public synchronized List<Long> getTableIds() {
    if (bufferedTables.isEmpty()) {
      return store.getTableIds();
    }
    TreeSet<Long> tableIds = new TreeSet<>(bufferedTables.keySet());
    tableIds.addAll(store.getTableIds());
    return List.copyOf(tableIds);
  }

  @Override
  public long getTableBytes(long tableId) throws IOException {
    return store.getTableBytes(tableId);
  }

  @Override
  public synchronized void putEntries(long tableId, List<Entry> entries) throws IOException {
    try {
      drainBuffer();
      store.putEntries(tableId, entries);
    } catch (DiskFullException full) {
      if (bufferedTables.isEmpty()) {
        LOG.warn("Keeping writes in memory until space returns: {}", full.getMessage());
      }
      NavigableMap<byte[], byte[]> table =
          bufferedTables.computeIfAbsent(tableId, unused -> createSortedMap());
      entries.forEach(entry -> table.put(entry.key(), entry.value()));
    }
  }

  @Override
  public synchronized int retryDeferredWrites() throws IOException {
    try {
      drainBuffer();
      return 0;
    } catch (DiskFullException full) {
      return bufferedTables.values().stream().mapToInt(Map::size).sum();
    }
  }

  private synchronized void drainBuffer() throws IOException {
    while (!bufferedTables.isEmpty()) {
      Map.Entry<Long, NavigableMap<byte[], byte[]>> table = bufferedTables.firstEntry();
      // An empty write fails at little cost while the store is still refusing.
      store.putEntries(table.getKey(), List.of());
      store.putEntries(table.getKey(), takeEntries(table.getValue(), Long.MAX_VALUE));
      bufferedTables.remove(table.getKey());
    }
  }

  @Override
  public synchronized List<byte @Nullable []> getValues(long tableId, List<byte[]> keys)
      throws IOException {
    List<byte @Nullable []> storedValues = store.getValues(tableId, keys);
    NavigableMap<byte[], byte[]> table = bufferedTables.get(tableId);
    if (table == null) {
      return storedValues;
    }
    List<byte @Nullable []> values = new ArrayList<>(keys.size());
    for (int index = 0; index < keys.size(); index++) {
      byte[] buffered = table.get(keys.get(index));
      values.add(buffered != null ? buffered : storedValues.get(index));
    }
    return values;
  }

  /** Reads the buffer first and the store without the lock, so a long scan delays no lookup. */
  @Override
  public List<Entry> scanEntries(long tableId, byte[] firstKey, int maxBytes) throws IOException {
    List<Entry> buffered = scanBuffer(tableId, firstKey, maxBytes);
    List<Entry> stored = store.scanEntries(tableId, firstKey, maxBytes);
    if (buffered.isEmpty()) {
      return stored;
    }
    NavigableMap<byte[], byte[]> merged = createSortedMap();
    Iterables.concat(stored, buffered).forEach(entry -> merged.put(entry.key(), entry.value()));
    return takeEntries(merged, maxBytes);
  }

  private synchronized List<Entry> scanBuffer(long tableId, byte[] firstKey, int maxBytes) {
    NavigableMap<byte[], byte[]> table = bufferedTables.get(tableId);
    return table == null ? List.of() : takeEntries(table.tailMap(firstKey), maxBytes);
  }

  @Override
  public void importEntries(long tableId, List<Entry> sortedEntries) throws IOException {
    store.importEntries(tableId, sortedEntries);
  }

  @Override
  public void completeImport() throws IOException {
    store.completeImport();
  }

  @Override
  public void sealTable(long tableId) throws IOException {
    try {
      store.sealTable(tableId);
    } catch (DiskFullException full) {
      LOG.debug("Table {} stays unsealed", tableId, full);
    }
  }

  /** A table that cannot be dropped stays listed, so its owner drops it again. */
  @Override
  public synchronized void dropTable(long tableId) throws IOException {
    try {
      store.dropTable(tableId);
      bufferedTables.remove(tableId);
    } catch (DiskFullException full) {
      LOG.debug("Table {} is not dropped yet", tableId, full);
    }
  }

  @Override
  public void flushWrites() throws IOException {
    while (true) {
      try {
        drainBuffer();
        store.flushWrites();
        return;
      } catch (DiskFullException full) {
        Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
      }
    }
  }

  private static NavigableMap<byte[], byte[]> createSortedMap() {
    return new TreeMap<>(Arrays::compareUnsigned);
  }

  private static List<Entry> takeEntries(Map<byte[], byte[]> sortedEntries, long maxBytes) {
    List<Entry> entries = new ArrayList<>();
    long byteCount = 0;
    for (Map.Entry<byte[], byte[]> entry : sortedEntries.entrySet()) {
      if (byteCount >= maxBytes) {
        break;
      }
      entries.add(new Entry(entry.getKey(), entry.getValue()));
      byteCount += entry.getKey().length + entry.getValue().length;
    }
    return entries;
  }
}
