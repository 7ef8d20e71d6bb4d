package io.verdict.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.verdict.runtime.Disk.DiskFullException;
import io.verdict.runtime.KeyValueStore;
import io.verdict.testkit.simulator.SimulatedKeyValueStores;
import io.verdict.testkit.simulator.SimulatedProcess;
import io.verdict.testkit.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ShardStoreTest {
  private final Simulator simulator = new Simulator(1);
  private final SimulatedProcess process = simulator.startProcess("controller", 1);
  private final AtomicBoolean isDiskFull = new AtomicBoolean(true);

  @Test
  void fullDiskRefusesEntriesAndServesReadsUntilSpaceReturns() {
    ShardStore store =
        new ShardStore(
            0, process.getLoops().get(0), process, this::openStore, CoordinatorFixture.CONFIG);
    KeyRecord record = new KeyRecord.Closed(1, 2);
    List<KeyRecord> readRecords = new ArrayList<>();

    runOnLoop(
        () -> {
          for (int number = 0; number <= ShardStore.MAX_PENDING_WRITES; number++) {
            store.putPermanentKey("key-" + number, record);
          }
          store.readKey("key-0", readRecords::add);
        });
    assertThat(readRecords).containsExactly(record);
    assertThat(store.isBacklogged()).isTrue();

    isDiskFull.set(false);
    runOnLoop(store::submitBatchIfIdle);
    assertThat(store.isBacklogged()).isFalse();
  }

  private KeyValueStore openStore(int shard) {
    KeyValueStore tables = new SimulatedKeyValueStores(simulator.getRandom()).openStore(shard);
    return new FullDiskBuffer(
        Reflection.newProxy(
            KeyValueStore.class,
            (proxy, method, arguments) -> {
              if (method.getName().equals("putEntries") && isDiskFull.get()) {
                throw new DiskFullException("No space");
              }
              return method.invoke(tables, arguments);
            }));
  }

  private void runOnLoop(Runnable task) {
    process.getLoops().get(0).execute(task);
    simulator.runFor(Duration.ofSeconds(1));
  }
}
