package io.verdict.server.coordinator.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.runtime.Worker;
import io.verdict.server.coordinator.CoordinatorFixture;
import io.verdict.server.coordinator.format.KeyRecord;
import io.verdict.server.runtime.MemoryConfig;
import io.verdict.server.runtime.NodeMemory;
import io.verdict.testkit.simulator.SimulatedKeyValueStores;
import io.verdict.testkit.simulator.SimulatedProcess;
import io.verdict.testkit.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardStoreTest {
  private final Simulator simulator = new Simulator(1);
  private final SimulatedProcess process = simulator.startProcess("controller", 1);

  /** A flush blocks its worker while the disk is full, so that worker's tasks wait here. */
  private final List<Worker.Task> maintenanceTasks = new ArrayList<>();

  /** With 64 shards, 50,000 entries exceed one shard's part of the heap. */
  @ParameterizedTest
  @CsvSource({"1, " + 2 * ShardStore.FLUSH_ENTRY_COUNT, "64, 50000"})
  void fullDiskRefusesEntriesAndServesReadsUntilSpaceReturns(int shardCount, int entryCount) {
    ShardStore store =
        new ShardStore(
            0,
            process.getLoops().get(0),
            name ->
                name.endsWith("maintenance") ? maintenanceTasks::add : process.createWorker(name),
            shard ->
                new BufferedStore(
                    new SimulatedKeyValueStores(simulator.getRandom()).openStore(shard)),
            CoordinatorFixture.CONFIG,
            ShardMemory.divideHeap(
                new NodeMemory(MemoryConfig.DEFAULT), CoordinatorFixture.CONFIG, shardCount));
    KeyRecord record = new KeyRecord.Closed(1, 2);
    List<KeyRecord> readRecords = new ArrayList<>();

    runOnLoop(
        () -> {
          for (int number = 0; number < entryCount; number++) {
            store.putPermanentKey("key-" + number, record);
          }
          store.readKey("key-0", readRecords::add);
        });
    assertThat(readRecords).containsExactly(record);
    assertThat(store.isBacklogged()).isTrue();

    assertThat(maintenanceTasks).hasSize(1);
    runOnLoop(() -> process.createWorker("flush").submit(maintenanceTasks.get(0)));
    runOnLoop(store::submitBatchIfIdle);
    assertThat(store.isBacklogged()).isFalse();
  }

  private void runOnLoop(Runnable task) {
    process.getLoops().get(0).execute(task);
    simulator.runFor(Duration.ofSeconds(1));
  }
}
