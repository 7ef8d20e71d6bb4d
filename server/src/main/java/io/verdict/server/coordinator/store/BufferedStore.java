package io.verdict.server.coordinator.store;

import static io.verdict.runtime.DiskSpace.retryUntilWritten;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import io.verdict.runtime.Disk.DiskFullException;
import io.verdict.runtime.KeyValueStore;
import io.verdict.runtime.KeyValueStore.Entry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps all writes on the heap until a flush passes them to a store in sorted order. So a write
 * never waits for the disk, even a full one. {@link ShardStore} bounds their number.
 */
final class BufferedStore implements KeyValueStore {
  private static final Logger LOG = LoggerFactory.getLogger(BufferedStore.class);

  private final KeyValueStore store;
  private final Object flushLock = new Object();
  private final Set<Long> tablesToSeal = new ConcurrentSkipListSet<>();

  // By table id, and guarded by this. An entry moves from the first to the second and then to the
  // store, so a read that looks in that order misses none.
  private NavigableMap<Long, WriteBuffer> activeBuffers = new TreeMap<>();
  private NavigableMap<Long, WriteBuffer> flushingBuffers = new TreeMap<>();

  /** {@code store} throws {@link DiskFullException} until space returns. */
  BufferedStore(KeyValueStore store) {
    this.store = store;
  }

  @Override
  public synchronized List<Long> getTableIds() {
    TreeSet<Long> tableIds = new TreeSet<>(activeBuffers.keySet());
    tableIds.addAll(flushingBuffers.keySet());
    tableIds.addAll(store.getTableIds());
    return List.copyOf(tableIds);
  }

  @Override
  public long getTableBytes(long tableId) throws IOException {
    return store.getTableBytes(tableId);
  }

  @Override
  public synchronized void putEntries(long tableId, Iterable<Entry> entries) {
    entries.forEach(activeBuffers.computeIfAbsent(tableId, unused -> new WriteBuffer())::putEntry);
  }

  @Override
  public synchronized int getBufferedEntryCount() {
    int entryCount = 0;
    for (WriteBuffer buffer : Iterables.concat(activeBuffers.values(), flushingBuffers.values())) {
      entryCount += buffer.getEntryCount();
    }
    return entryCount;
  }

  @Override
  public List<byte @Nullable []> getValues(long tableId, List<byte[]> keys) throws IOException {
    byte[] @Nullable [] values = readBuffers(tableId, keys);
    List<byte @Nullable []> storedValues = store.getValues(tableId, keys);
    Arrays.setAll(values, index -> values[index] != null ? values[index] : storedValues.get(index));
    return Arrays.asList(values);
  }

  private synchronized byte[] @Nullable [] readBuffers(long tableId, List<byte[]> keys) {
    byte[] @Nullable [] values = new byte[keys.size()][];
    for (WriteBuffer buffer : listBuffers(tableId)) {
      Arrays.setAll(
          values,
          index -> values[index] != null ? values[index] : buffer.getValue(keys.get(index)));
    }
    return values;
  }

  @Override
  public List<Entry> scanEntries(long tableId, byte[] firstKey, int maxBytes) throws IOException {
    // These buffers keep their entries, even if a flush completes during the store's scan.
    List<WriteBuffer> buffers = listBuffers(tableId);
    List<Entry> stored = store.scanEntries(tableId, firstKey, maxBytes);
    return buffers.isEmpty() ? stored : mergeBuffers(buffers, stored, firstKey, maxBytes);
  }

  private synchronized List<Entry> mergeBuffers(
      List<WriteBuffer> buffers, List<Entry> stored, byte[] firstKey, int maxBytes) {
    boolean hasFurtherStored =
        stored.stream().mapToLong(BufferedStore::getSizeBytes).sum() >= maxBytes;
    PeekingIterator<Entry> storedEntries = Iterators.peekingIterator(stored.iterator());
    List<PeekingIterator<Entry>> sources = new ArrayList<>();
    buffers.forEach(
        buffer -> sources.add(Iterators.peekingIterator(buffer.iterateEntries(firstKey))));
    sources.add(storedEntries);

    List<Entry> entries = new ArrayList<>();
    long byteCount = 0;
    while (byteCount < maxBytes && (storedEntries.hasNext() || !hasFurtherStored)) {
      Entry entry = takeLowestKey(sources);
      if (entry == null) {
        break;
      }
      entries.add(entry);
      byteCount += getSizeBytes(entry);
    }
    return entries;
  }

  /** Removes the lowest key from all {@code sources}, and returns its entry in the first. */
  private static @Nullable Entry takeLowestKey(List<PeekingIterator<Entry>> sources) {
    Entry lowest = null;
    for (PeekingIterator<Entry> source : sources) {
      if (source.hasNext()
          && (lowest == null || WriteBuffer.KEY_ORDER.compare(source.peek(), lowest) < 0)) {
        lowest = source.peek();
      }
    }
    for (PeekingIterator<Entry> source : sources) {
      if (lowest != null
          && source.hasNext()
          && WriteBuffer.KEY_ORDER.compare(source.peek(), lowest) == 0) {
        source.next();
      }
    }
    return lowest;
  }

  static int getSizeBytes(Entry entry) {
    return entry.key().length + entry.value().length;
  }

  /** Returns the table's buffers, newest first. */
  private synchronized List<WriteBuffer> listBuffers(long tableId) {
    return Stream.of(activeBuffers.get(tableId), flushingBuffers.get(tableId))
        .filter(Objects::nonNull)
        .toList();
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
  public void prefetchFilters() throws IOException {
    store.prefetchFilters();
  }

  @Override
  public @Nullable StoreFiles getFiles() {
    return store.getFiles();
  }

  /** Takes effect after the next flush, whose file would make a sealed table compact again. */
  @Override
  public void sealTable(long tableId) {
    tablesToSeal.add(tableId);
  }

  /**
   * A table that cannot be dropped, or is being flushed, stays listed, so its owner drops it again.
   */
  @Override
  public void dropTable(long tableId) throws IOException {
    try {
      tablesToSeal.remove(tableId);
      store.dropTable(tableId);
      synchronized (this) {
        activeBuffers.remove(tableId);
      }
    } catch (DiskFullException full) {
      LOG.debug("Table {} is not dropped yet", tableId, full);
    }
  }

  /** Writes the tables in ascending order, so the one with the complete index is the last. */
  @Override
  public void flushWrites() throws IOException {
    synchronized (flushLock) {
      List<Long> sealedIds = List.copyOf(tablesToSeal);
      for (Map.Entry<Long, WriteBuffer> table : startFlush().entrySet()) {
        retryUntilWritten(
            () ->
                store.putEntries(
                    table.getKey(), () -> table.getValue().iterateEntries(new byte[0])));
        synchronized (this) {
          flushingBuffers.remove(table.getKey());
        }
      }
      retryUntilWritten(store::flushWrites);
      for (long tableId : sealedIds) {
        if (tablesToSeal.remove(tableId)) {
          retryUntilWritten(() -> store.sealTable(tableId));
        }
      }
    }
  }

  private synchronized NavigableMap<Long, WriteBuffer> startFlush() throws IOException {
    if (!flushingBuffers.isEmpty()) {
      throw new IOException("An earlier flush of the key-value store has failed");
    }
    flushingBuffers = activeBuffers;
    activeBuffers = new TreeMap<>();
    return new TreeMap<>(flushingBuffers);
  }
}
