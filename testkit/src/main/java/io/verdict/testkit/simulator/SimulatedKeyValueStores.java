package io.verdict.testkit.simulator;

import static java.util.Objects.requireNonNull;

import io.verdict.runtime.KeyValueStore;
import io.verdict.runtime.KeyValueStore.Entry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The key-value stores of one data directory, in memory. Pass the same instance to each run of a
 * node: reopening a store acts as a crash, in which each table may lose its unflushed changes.
 */
public final class SimulatedKeyValueStores implements KeyValueStore.Factory {
  private final RandomGenerator random;
  private final @Nullable Simulator simulator;
  private final Map<Integer, Store> storesByShard = new TreeMap<>();

  /** Creates stores whose operations are free. */
  public SimulatedKeyValueStores(RandomGenerator random) {
    this(random, null);
  }

  /** Creates stores that charge the calling thread of {@code simulator} for each key. */
  public SimulatedKeyValueStores(RandomGenerator random, @Nullable Simulator simulator) {
    this.random = random;
    this.simulator = simulator;
  }

  @Override
  public KeyValueStore openStore(int shard) {
    Store store = storesByShard.computeIfAbsent(shard, unused -> new Store());
    for (Table table : store.tables.values()) {
      if (random.nextInt(4) == 0) {
        table.flushWrites();
      }
      table.unflushed.clear();
    }
    return store;
  }

  /** Returns an independent copy of the flushed contents, as in a backup of the directory. */
  public SimulatedKeyValueStores createCopy() {
    SimulatedKeyValueStores copy = new SimulatedKeyValueStores(random, simulator);
    storesByShard.forEach(
        (shard, store) -> {
          Store storeCopy = copy.new Store();
          store.tables.forEach(
              (tableId, table) -> storeCopy.openTable(tableId).flushed.putAll(table.flushed));
          copy.storesByShard.put(shard, storeCopy);
        });
    return copy;
  }

  /** Returns the number of entries in all stores, flushed or not. */
  public long getEntryCount() {
    return storesByShard.values().stream()
        .flatMap(store -> store.tables.values().stream())
        .mapToLong(table -> table.flushed.size() + table.unflushed.size())
        .sum();
  }

  private void chargeWork(long nanos) {
    if (simulator != null) {
      simulator.chargeThread((double) nanos, 0);
    }
  }

  private static final class Table {
    final NavigableMap<byte[], byte[]> flushed = new TreeMap<>(Arrays::compareUnsigned);
    final NavigableMap<byte[], byte[]> unflushed = new TreeMap<>(Arrays::compareUnsigned);

    byte @Nullable [] getValue(byte[] key) {
      byte[] value = unflushed.get(key);
      return value != null ? value : flushed.get(key);
    }

    byte @Nullable [] getCeilingKey(byte[] key) {
      return Stream.of(flushed.ceilingKey(key), unflushed.ceilingKey(key))
          .filter(Objects::nonNull)
          .min(Arrays::compareUnsigned)
          .orElse(null);
    }

    void flushWrites() {
      flushed.putAll(unflushed);
      unflushed.clear();
    }
  }

  private final class Store implements KeyValueStore {
    final Map<Long, Table> tables = new TreeMap<>();

    Table openTable(long tableId) {
      return tables.computeIfAbsent(tableId, unused -> new Table());
    }

    @Override
    public List<Long> getTableIds() {
      return List.copyOf(tables.keySet());
    }

    @Override
    public long getTableBytes(long tableId) {
      return tables.getOrDefault(tableId, new Table()).flushed.entrySet().stream()
          .mapToLong(entry -> entry.getKey().length + entry.getValue().length)
          .sum();
    }

    @Override
    public void putEntries(long tableId, Iterable<Entry> entries) {
      SuspendableTask.awaitOperation(DiskOperation.STORE_WRITE);
      Table table = openTable(tableId);
      for (Entry entry : entries) {
        table.unflushed.put(entry.key(), entry.value());
        chargeWork(Costs.STORE_WRITE_NANOS);
      }
    }

    @Override
    public List<byte @Nullable []> getValues(long tableId, List<byte[]> keys) {
      SuspendableTask.awaitOperation(DiskOperation.STORE_READ);
      chargeWork(keys.size() * Costs.STORE_READ_NANOS);
      Table table = tables.get(tableId);
      List<byte @Nullable []> values = new ArrayList<>();
      for (byte[] key : keys) {
        values.add(table == null ? null : table.getValue(key));
      }
      return values;
    }

    @Override
    public List<Entry> scanEntries(long tableId, byte[] firstKey, int maxBytes) {
      SuspendableTask.awaitOperation(DiskOperation.STORE_READ);
      List<Entry> entries = new ArrayList<>();
      Table table = tables.getOrDefault(tableId, new Table());
      byte[] key = table.getCeilingKey(firstKey);
      for (long byteCount = 0; key != null && byteCount < maxBytes; ) {
        byte[] value = requireNonNull(table.getValue(key));
        entries.add(new Entry(key, value));
        chargeWork(Costs.STORE_READ_NANOS);
        byteCount += key.length + value.length;
        key = table.getCeilingKey(Arrays.copyOf(key, key.length + 1));
      }
      return entries;
    }

    @Override
    public void sealTable(long tableId) {}

    @Override
    public void dropTable(long tableId) {
      SuspendableTask.awaitOperation(DiskOperation.STORE_WRITE);
      tables.remove(tableId);
    }

    @Override
    public void flushWrites() {
      SuspendableTask.awaitOperation(DiskOperation.STORE_FLUSH);
      tables.values().forEach(Table::flushWrites);
    }
  }
}
