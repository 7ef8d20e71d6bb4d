package io.verdict.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import com.google.common.reflect.Reflection;
import io.verdict.runtime.Disk.DiskFullException;
import io.verdict.runtime.KeyValueStore;
import io.verdict.runtime.KeyValueStore.Entry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FullDiskBufferTest {
  private static final Set<String> WRITING_METHODS =
      Set.of("putEntries", "sealTable", "dropTable", "flushWrites");

  /** The number of further writing calls that find no space. */
  private final AtomicInteger failureCount = new AtomicInteger();

  @TempDir Path directory;
  private RocksDbStoreFactory factory;
  private KeyValueStore buffer;

  @BeforeEach
  void openStore() throws IOException {
    factory = new RocksDbStoreFactory(directory, 64 << 20);
    KeyValueStore store = factory.openStore(0);
    buffer =
        new FullDiskBuffer(
            Reflection.newProxy(
                KeyValueStore.class,
                (proxy, method, arguments) -> {
                  if (WRITING_METHODS.contains(method.getName())
                      && failureCount.getAndDecrement() > 0) {
                    throw new DiskFullException("No space");
                  }
                  return method.invoke(store, arguments);
                }));
  }

  @AfterEach
  void closeStore() {
    factory.close();
  }

  @Test
  void readsSeeRefusedWritesAndAFlushWaitsToStoreThem() throws IOException {
    buffer.putEntries(1, createEntries(0, 2, 4));
    failureCount.set(Integer.MAX_VALUE);
    buffer.putEntries(1, createEntries(1, 3, 5));
    buffer.putEntries(2, createEntries(7));
    buffer.sealTable(1);
    buffer.dropTable(1);
    assertAllEntries();

    failureCount.set(3);
    buffer.flushWrites();
    closeStore();
    openStore();

    assertAllEntries();
  }

  @Test
  void countsDeferredWritesUntilARetryStoresThem() throws IOException {
    int entryCount = ShardStore.MAX_PENDING_WRITES + 1;
    failureCount.set(Integer.MAX_VALUE);
    buffer.putEntries(1, createEntries(IntStream.range(0, entryCount).toArray()));
    assertThat(buffer.retryDeferredWrites()).isEqualTo(entryCount);

    failureCount.set(0);

    assertThat(buffer.retryDeferredWrites()).isZero();
    assertThat(buffer.scanEntries(1, new byte[0], Integer.MAX_VALUE)).hasSize(entryCount);
  }

  private void assertAllEntries() throws IOException {
    assertThat(buffer.getTableIds()).containsExactly(1L, 2L);
    assertThat(buffer.getValues(1, IntStream.of(2, 3, 7).mapToObj(Ints::toByteArray).toList()))
        .containsExactly(Ints.toByteArray(-2), Ints.toByteArray(-3), null);
    assertThat(buffer.scanEntries(1, Ints.toByteArray(1), 24))
        .map(entry -> Ints.fromByteArray(entry.key()))
        .containsExactly(1, 2, 3);
    assertThat(buffer.scanEntries(2, new byte[0], 100)).hasSize(1);
  }

  private static List<Entry> createEntries(int... numbers) {
    return IntStream.of(numbers)
        .mapToObj(number -> new Entry(Ints.toByteArray(number), Ints.toByteArray(-number)))
        .toList();
  }
}
