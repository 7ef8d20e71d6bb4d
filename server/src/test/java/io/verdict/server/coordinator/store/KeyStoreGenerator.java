package io.verdict.server.coordinator.store;

import io.verdict.protocol.transaction.Shards;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.runtime.KeyValueStore;
import io.verdict.runtime.KeyValueStore.Entry;
import io.verdict.server.coordinator.format.KeyRecord;
import io.verdict.server.coordinator.format.OpenEndedTables;
import io.verdict.server.coordinator.format.StoreSchema;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Writes the stores of a controller that has committed many keys, for {@code
 * scripts/measure-key-store}. Most digests are drawn in ascending order, so nothing is sorted. The
 * keys {@code stored-0} to {@code stored-999} are real, and spread over all sorted runs.
 */
final class KeyStoreGenerator {
  private static final int SHARD_COUNT = 5;
  private static final int PRODUCER_COUNT = 600;
  private static final int REAL_KEY_COUNT = 1_000;
  private static final int BATCH_SIZE = 4_096;

  /** About 1 GiB, at which the first of the {@link OpenEndedTables} ends. */
  private static final long FIRST_TABLE_KEY_COUNT = 30_000_000;

  /** The sorted runs of the newest table, which is not yet compacted into one. */
  private static final List<Integer> RUN_PERCENTAGES = List.of(70, 22, 6, 2);

  private record SortedRun(long tableId, long firstKeyNumber, long keyCount) {}

  private final KeyValueStore store;
  private final int shard;
  private final SplittableRandom random;
  private final long[] producerIds;

  private KeyStoreGenerator(KeyValueStore store, int shard) {
    this.store = store;
    this.shard = shard;
    random = new SplittableRandom(shard);
    producerIds = random.longs(PRODUCER_COUNT, 0, 1L << 62).toArray();
  }

  /** The arguments are the output directory and the number of keys. */
  public static void main(String[] arguments) throws IOException {
    List<SortedRun> runs = planRuns(Long.parseLong(arguments[1]) / SHARD_COUNT);
    try (var stores = new RocksDbStoreFactory(Path.of(arguments[0]), 256 << 20)) {
      List<CompletableFuture<Void>> tasks = new ArrayList<>();
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        var generator = new KeyStoreGenerator(stores.openStore(shard), shard);
        tasks.add(
            CompletableFuture.runAsync(
                () -> generator.writeRuns(runs), task -> new Thread(task).start()));
      }
      tasks.forEach(CompletableFuture::join);
    }
  }

  private static List<SortedRun> planRuns(long keyCount) {
    List<SortedRun> runs = new ArrayList<>();
    long tableId = OpenEndedTables.FIRST_TABLE_ID;
    long plannedCount = 0;
    while (plannedCount + Math.max(FIRST_TABLE_KEY_COUNT, plannedCount) < keyCount) {
      long tableKeyCount = Math.max(FIRST_TABLE_KEY_COUNT, plannedCount);
      runs.add(new SortedRun(tableId++, plannedCount, tableKeyCount));
      plannedCount += tableKeyCount;
    }
    long remainingCount = keyCount - plannedCount;
    for (int percentage : RUN_PERCENTAGES) {
      runs.add(new SortedRun(tableId, plannedCount, remainingCount * percentage / 100));
      plannedCount += remainingCount * percentage / 100;
    }
    return runs;
  }

  private void writeRuns(List<SortedRun> runs) {
    try {
      for (int index = 0; index < runs.size(); index++) {
        var realKeys =
            new PriorityQueue<>(Comparator.comparing(Entry::key, Arrays::compareUnsigned));
        IntStream.iterate(index, number -> number < REAL_KEY_COUNT, number -> number + runs.size())
            .mapToObj(number -> "stored-" + number)
            .filter(key -> Shards.getKeyShard(key, SHARD_COUNT) == shard)
            .forEach(key -> realKeys.add(new Entry(StoreSchema.encodeKey(key), createValue(0))));
        writeRun(runs.get(index), realKeys);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void writeRun(SortedRun run, PriorityQueue<Entry> realKeys) throws IOException {
    byte[] template = StoreSchema.encodeKey("");
    long stride = Long.divideUnsigned(-1, run.keyCount());
    List<Entry> batch = new ArrayList<>();
    for (long index = 0; index < run.keyCount(); index++) {
      byte[] key = template.clone();
      ByteBuffer.wrap(key, 1, 2 * Long.BYTES)
          .putLong(index * stride + random.nextLong(stride))
          .putLong(random.nextLong());
      while (!realKeys.isEmpty() && Arrays.compareUnsigned(realKeys.element().key(), key) < 0) {
        batch.add(realKeys.remove());
      }
      batch.add(
          new Entry(key, createValue(run.firstKeyNumber() + random.nextLong(run.keyCount()))));
      if (batch.size() >= BATCH_SIZE && index < run.keyCount() - 1) {
        store.importEntries(run.tableId(), batch);
        batch.clear();
      }
    }
    while (!realKeys.isEmpty()) {
      batch.add(realKeys.remove());
    }
    store.importEntries(run.tableId(), batch);
    store.completeImport();
  }

  private byte[] createValue(long keyNumber) {
    TransactionId winner =
        new TransactionId(
            producerIds[random.nextInt(PRODUCER_COUNT)], 0, shard, keyNumber / PRODUCER_COUNT);
    return StoreSchema.KEY_CODEC.encode(new KeyRecord.Committed(winner, 1 + keyNumber / 8, false));
  }
}
