package io.verdict.server.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.runtime.Disk;
import io.verdict.testkit.simulator.SimulatedCrash;
import io.verdict.testkit.simulator.SimulatedDisk;
import io.verdict.testkit.simulator.SimulatedProcess;
import io.verdict.testkit.simulator.Simulator;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Random operations and faults, checked against a model. Set {@code storage.seeds} for more. */
final class StorageSimulationTest {
  private static final int RESTART_COUNT = 12;

  private final Map<String, Long> eventCounts = new TreeMap<>();

  @Test
  void recoversSyncedChangesAfterAnyFault() {
    long firstSeed = Long.getLong("storage.firstSeed", 0);
    for (long seed = firstSeed; seed < firstSeed + Long.getLong("storage.seeds", 60); seed++) {
      try {
        runSeed(seed);
      } catch (IOException | RuntimeException | AssertionError failure) {
        throw new AssertionError("Failed with seed " + seed + ": " + failure, failure);
      }
    }
    assertThat(eventCounts)
        .containsKeys(
            "backlog",
            "crash during recovery",
            "disk full",
            "halt after fsync error",
            "repair",
            "unsynced changes lost")
        .doesNotContainEntry("checkpoint", 0L)
        .doesNotContainEntry("segment read", 0L);
  }

  /** Stops one fixed run, which includes creation and checkpoints, at each disk operation. */
  @Test
  void recoversFromCrashAtEveryDiskOperation() throws IOException {
    for (int operationCount = 0; operationCount < 900; operationCount++) {
      Simulator simulator = new Simulator(1);
      SimulatedDisk disk = new SimulatedDisk(simulator);
      StorageModel model = new StorageModel(simulator, disk, eventCounts);
      disk.crashAfterOperations(operationCount);
      if (tryStartNode(model, 2, createConfig(1024, 8192, 8192))) {
        simulator.runUntil(() -> !model.getProcess().isAlive(), Duration.ofSeconds(60));
      }
      model.startNode(2, StorageConfig.TINY);
      model.verifyAllEntries();
    }
    assertThat(eventCounts.get("checkpoint")).isGreaterThan(900);
  }

  /** Whatever the killed process left unsynced must not be lost after recovery has used it. */
  @Test
  void recoversFromKillAtEveryDiskOperationAndThenPowerLoss() throws IOException {
    StorageConfig config = createConfig(1024, 4096, 8192);
    for (int operationCount = 0; operationCount < 900; operationCount++) {
      Simulator simulator = new Simulator(2);
      SimulatedDisk disk = new SimulatedDisk(simulator);
      StorageModel model = new StorageModel(simulator, disk, eventCounts);
      disk.failAfterOperations(operationCount, () -> model.getProcess().kill());
      if (tryStartNode(model, 2, config)) {
        simulator.runUntil(() -> !model.getProcess().isAlive(), Duration.ofSeconds(60));
      }
      model.startNode(2, config);
      simulator.runFor(Duration.ofMillis(operationCount % 10));
      disk.crash();
      model.startNode(2, config);
      model.verifyAllEntries();
    }
  }

  private void runSeed(long seed) throws IOException {
    Simulator simulator = new Simulator(seed);
    RandomGenerator random = simulator.getRandom();
    SimulatedDisk disk = new SimulatedDisk(simulator);
    StorageModel model = new StorageModel(simulator, disk, eventCounts);
    boolean corruptSegments = random.nextInt(4) == 0;
    for (int restart = 0; restart < RESTART_COUNT; restart++) {
      if (random.nextInt(3) == 0) {
        scheduleCrash(disk, model, random, random.nextInt(10));
      }
      if (tryStartNode(model, random.nextInt(1, 4), drawConfig(random))) {
        for (int phase = random.nextInt(4); phase > 0 && model.getProcess().isAlive(); phase--) {
          injectTransientFault(simulator, disk, model, corruptSegments);
        }
        stopNode(simulator, disk, model);
      }
      disk.clearFaults();
    }
    model.startNode(2, StorageConfig.TINY);
    model.verifyAllEntries();
    simulator.runFor(Duration.ofSeconds(12));
    assertThat(disk.listDirectory(SegmentInfo.DIRECTORY)).hasSize(model.getSegmentCount());
    assertThat(model.getStorage().getMetrics().uncheckpointedBytes()).isZero();
    assertThat(disk.listDirectory(WalFile.DIRECTORY)).hasSizeLessThan(15);
  }

  private static boolean tryStartNode(StorageModel model, int loopCount, StorageConfig config)
      throws IOException {
    try {
      model.startNode(loopCount, config);
      return true;
    } catch (SimulatedCrash crash) {
      model.countEvent("crash during recovery");
      return false;
    }
  }

  private static void injectTransientFault(
      Simulator simulator, SimulatedDisk disk, StorageModel model, boolean corruptSegments)
      throws IOException {
    RandomGenerator random = simulator.getRandom();
    int choice = random.nextInt(4);
    if (choice == 0) {
      disk.stallFor(Duration.ofMillis(random.nextInt(300)));
    } else if (choice == 1) {
      disk.setCapacityBytes(Long.MAX_VALUE);
      long usedBytes = Long.MAX_VALUE - disk.getUsableBytes();
      disk.setCapacityBytes(usedBytes + random.nextInt(20_000));
      simulator.runFor(Duration.ofMillis(random.nextInt(1000)));
      if (model.getStorage().getMetrics().diskFull()) {
        model.countEvent("disk full");
      }
      disk.setCapacityBytes(Long.MAX_VALUE);
    } else if (choice == 2 && corruptSegments) {
      model.allowCorruptSegments();
      for (String name : disk.listDirectory(SegmentInfo.DIRECTORY)) {
        String path = SegmentInfo.DIRECTORY + "/" + name;
        try (Disk.File file = disk.openFile(path)) {
          if (file.getSize() > 0 && random.nextBoolean()) {
            disk.corruptByte(path, random.nextLong(file.getSize()));
          }
        }
      }
    }
    simulator.runFor(Duration.ofMillis(random.nextInt(500)));
  }

  private static void stopNode(Simulator simulator, SimulatedDisk disk, StorageModel model) {
    RandomGenerator random = simulator.getRandom();
    SimulatedProcess process = model.getProcess();
    if (random.nextInt(4) == 0) {
      disk.failNextSync();
    } else {
      scheduleCrash(disk, model, random, random.nextInt(300));
    }
    simulator.runUntil(() -> !process.isAlive(), Duration.ofSeconds(60));
  }

  private static void scheduleCrash(
      SimulatedDisk disk, StorageModel model, RandomGenerator random, int operationCount) {
    if (random.nextBoolean()) {
      disk.crashAfterOperations(operationCount);
    } else {
      disk.failAfterOperations(operationCount, () -> model.getProcess().kill());
    }
  }

  private static StorageConfig drawConfig(RandomGenerator random) {
    return createConfig(
        1024 << random.nextInt(5), 8192 << random.nextInt(4), 4096 << random.nextInt(5));
  }

  private static StorageConfig createConfig(int walFileBytes, int checkpointBytes, int cacheBytes) {
    return new StorageConfig(
        walFileBytes,
        checkpointBytes,
        Duration.ofSeconds(1),
        /* snapshotsPerIteration= */ 1,
        cacheBytes,
        /* chunkBytes= */ 1024,
        /* segmentBytes= */ 8192,
        /* indexIntervalBytes= */ 512,
        /* reserveBytes= */ 10_000);
  }
}
