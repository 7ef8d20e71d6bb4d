package io.verdict.server.coordinator.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.runtime.KeyValueStore;
import io.verdict.server.coordinator.format.StoreSchema;
import io.verdict.testkit.simulator.SimulatedKeyValueStores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyFilterTest {
  private static final long LARGE_LIMIT_BYTES = 1 << 20;

  private final KeyValueStore store = new SimulatedKeyValueStores(new Random(1)).openStore(0);

  /** The scans that have read the store, and whose results the filter has not received. */
  private final ArrayDeque<Runnable> scanResults = new ArrayDeque<>();

  private KeyFilter filter = new KeyFilter(this::startScan, LARGE_LIMIT_BYTES);
  private int nextKeyNumber;
  private long scannedKeyCount;

  @Test
  void excludesNoKeyBeforeItsFirstScan() throws IOException {
    List<byte[]> keys = storeKeys(1, 1_000);
    filter.maintainSegments(false);
    assertThat(measureMatchRate()).isEqualTo(1);

    completeScans();
    assertThat(keys).allMatch(filter::mayContainKey);
    assertThat(measureMatchRate()).isLessThan(0.001);
  }

  @Test
  void coversTheKeysThatAreAddedDuringAScan() throws IOException {
    filter.maintainSegments(false);
    List<byte[]> keys = addKeys(1, 100);
    completeScans();

    assertThat(keys).allMatch(filter::mayContainKey);
  }

  @Test
  void ignoresAScanThatPrecedesACopy() throws IOException {
    filter.maintainSegments(false);
    filter.discardSegments();
    List<byte[]> copiedKeys = storeKeys(1, 100);
    completeScans();
    assertThat(copiedKeys).allMatch(filter::mayContainKey);

    filter.maintainSegments(false);
    completeScans();
    assertThat(copiedKeys).allMatch(filter::mayContainKey);
    assertThat(measureMatchRate()).isLessThan(0.001);
  }

  @Test
  void growsWithFewScans() throws IOException {
    List<byte[]> keys = new ArrayList<>();
    while (keys.size() < 300_000) {
      keys.addAll(addKeys(1, 1_000));
      filter.maintainSegments(false);
      completeScans();
    }

    assertThat(keys).allMatch(filter::mayContainKey);
    assertThat(measureMatchRate()).isLessThan(0.01);
    assertThat(scannedKeyCount).isLessThan(keys.size());
    assertThat(filter.getSizeBytes()).isLessThanOrEqualTo(LARGE_LIMIT_BYTES);
  }

  @Test
  void startsOnAStoreThatNeedsSeveralScans() throws IOException {
    List<byte[]> keys = storeKeys(1, 300_000);
    store.flushWrites();
    filter.maintainSegments(false);
    scanResults.remove().run();
    assertThat(keys).allMatch(filter::mayContainKey);
    assertThat(measureMatchRate()).isBetween(0.1, 0.9);

    completeScans();
    assertThat(keys).allMatch(filter::mayContainKey);
    assertThat(measureMatchRate()).isLessThan(0.01);
  }

  @Test
  void usesNoMemoryForAStoreThatWouldSaturateIt() throws IOException {
    filter = new KeyFilter(this::startScan, 2_048);
    storeKeys(1, 20_000);
    filter.maintainSegments(false);
    completeScans();
    addKeys(1, 20_000);
    filter.maintainSegments(false);

    assertThat(scanResults).isEmpty();
    assertThat(filter.getSizeBytes()).isZero();
    assertThat(measureMatchRate()).isEqualTo(1);
  }

  @Test
  void removesExpiredKeysAtItsMemoryLimit() throws IOException {
    filter = new KeyFilter(this::startScan, 8_192);
    for (long tableId = 1; tableId <= 100; tableId++) {
      store.dropTable(tableId - 2);
      addKeys(tableId, 1_000);
      filter.maintainSegments(true);
      completeScans();
    }

    assertThat(measureMatchRate()).isLessThan(0.02);
    assertThat(filter.getSizeBytes()).isLessThanOrEqualTo(8_192);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 8_192, LARGE_LIMIT_BYTES})
  void excludesNoStoredKeyAcrossRestartsCopiesAndExpiry(long limitBytes) throws IOException {
    Random random = new Random(limitBytes);
    filter = new KeyFilter(this::startScan, limitBytes);
    ArrayDeque<List<byte[]>> tables = new ArrayDeque<>();
    for (long tableId = 1; tableId < 1_000; tableId++) {
      if (random.nextInt(40) == 0) {
        filter = new KeyFilter(this::startScan, limitBytes);
      }
      boolean isCopied = random.nextInt(40) == 0;
      if (isCopied) {
        filter.discardSegments();
      }
      int keyCount = random.nextInt(500);
      tables.add(isCopied ? storeKeys(tableId, keyCount) : addKeys(tableId, keyCount));
      if (tables.size() > 5) {
        tables.remove();
        store.dropTable(tableId - 5);
      }
      if (random.nextBoolean() && !scanResults.isEmpty()) {
        scanResults.remove().run();
      }
      tables.forEach(keys -> assertThat(keys).allMatch(filter::mayContainKey));
      filter.maintainSegments(true);
    }
  }

  private void startScan(int firstIndex, int maxWordCount, Consumer<FilterSegments.Scan> callback) {
    try {
      FilterSegments.Scan scan = FilterSegments.scanSegments(store, firstIndex, maxWordCount);
      scannedKeyCount += scan.keyCount();
      scanResults.add(() -> callback.accept(scan));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void completeScans() {
    while (!scanResults.isEmpty()) {
      scanResults.remove().run();
    }
  }

  private List<byte[]> addKeys(long tableId, int count) throws IOException {
    List<byte[]> keys = storeKeys(tableId, count);
    keys.forEach(filter::addKey);
    return keys;
  }

  private List<byte[]> storeKeys(long tableId, int count) throws IOException {
    List<byte[]> keys = createKeys(count);
    store.putEntries(
        tableId, keys.stream().map(key -> new KeyValueStore.Entry(key, new byte[23])).toList());
    return keys;
  }

  /** Returns the fraction of unused keys that need a read. */
  private double measureMatchRate() {
    return (double) createKeys(10_000).stream().filter(filter::mayContainKey).count() / 10_000;
  }

  private List<byte[]> createKeys(int count) {
    return IntStream.range(0, count)
        .mapToObj(unused -> StoreSchema.encodeKey("order-" + nextKeyNumber++))
        .toList();
  }
}
