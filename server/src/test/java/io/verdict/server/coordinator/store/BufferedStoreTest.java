package io.verdict.server.coordinator.store;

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
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BufferedStoreTest {
  private static final Set<String> WRITING_METHODS =
      Set.of("putEntries", "sealTable", "dropTable", "flushWrites");

  /** The number of further writing calls that find no space. */
  private final AtomicInteger failureCount = new AtomicInteger();

  private final CountDownLatch firstFailure = new CountDownLatch(1);

  @TempDir Path directory;
  private RocksDbStoreFactory factory;
  private KeyValueStore buffer;

  @BeforeEach
  void openStore() throws IOException {
    factory = new RocksDbStoreFactory(directory, 64 << 20);
    KeyValueStore store = factory.openStore(0);
    buffer =
        new BufferedStore(
            Reflection.newProxy(
                KeyValueStore.class,
                (proxy, method, arguments) -> {
                  if (WRITING_METHODS.contains(method.getName())
                      && failureCount.getAndDecrement() > 0) {
                    firstFailure.countDown();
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
    buffer.flushWrites();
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
  void writesStayReadableAndCountedWhileTheirFlushWaits() throws Exception {
    buffer.putEntries(1, createEntries(0, 3));
    buffer.flushWrites();
    buffer.putEntries(1, createEntries(1, 4));
    buffer.putEntries(1, List.of(new Entry(Ints.toByteArray(2), Ints.toByteArray(99))));
    failureCount.set(Integer.MAX_VALUE);
    FutureTask<Boolean> flush =
        new FutureTask<>(
            () -> {
              buffer.flushWrites();
              return true;
            });
    new Thread(flush).start();
    firstFailure.await();
    buffer.putEntries(1, createEntries(2, 3, 5));
    buffer.putEntries(2, createEntries(7));
    assertThat(buffer.getBufferedEntryCount()).isEqualTo(7);
    assertAllEntries();

    failureCount.set(0);
    flush.get();
    assertThat(buffer.getBufferedEntryCount()).isEqualTo(4);
    buffer.flushWrites();
    assertThat(buffer.getBufferedEntryCount()).isZero();
    assertAllEntries();
  }

  private void assertAllEntries() throws IOException {
    assertThat(buffer.getTableIds()).containsExactly(1L, 2L);
    assertThat(buffer.getValues(1, IntStream.of(2, 3, 7).mapToObj(Ints::toByteArray).toList()))
        .containsExactly(Ints.toByteArray(-2), Ints.toByteArray(-3), null);
    assertThat(buffer.scanEntries(1, Ints.toByteArray(1), 24))
        .map(entry -> List.of(Ints.fromByteArray(entry.key()), Ints.fromByteArray(entry.value())))
        .containsExactly(List.of(1, -1), List.of(2, -2), List.of(3, -3));
    assertThat(buffer.scanEntries(2, new byte[0], 100)).hasSize(1);
  }

  private static List<Entry> createEntries(int... numbers) {
    return IntStream.of(numbers)
        .mapToObj(number -> new Entry(Ints.toByteArray(number), Ints.toByteArray(-number)))
        .toList();
  }
}
