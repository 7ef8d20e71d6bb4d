package io.verdict.server.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.server.raft.LogReader.EntryRange;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class NodeStorageTest {
  private final StorageFixture node = new StorageFixture();

  @Test
  void restartsDoNotAdvanceTheWalPosition() throws IOException {
    node.restart(StorageConfig.TINY);
    node.commitEntries(20);
    long position = node.storage.getSyncedWalPosition();
    for (int restart = 0; restart < 3; restart++) {
      node.restart(StorageConfig.TINY);
      assertThat(node.storage.getRecoveredWalPosition()).isEqualTo(position);
      node.waitForCheckpoint();
      assertThat(node.storage.getSyncedWalPosition()).isEqualTo(position);
    }
  }

  @Test
  void batchesQueuedDuringStallShareOneSync() throws IOException {
    node.restart(StorageConfig.TINY);
    node.commitEntries(5);
    long syncCount = node.storage.getMetrics().walSyncCount();
    node.disk.stallFor(Duration.ofMillis(300));
    for (int batch = 0; batch < 20; batch++) {
      node.appendEntries(1);
      node.store.requestSync();
      node.simulator.runFor(Duration.ofMillis(10));
    }
    assertThat(Duration.ofNanos(node.store.getStallNanos()))
        .isBetween(Duration.ofMillis(199), Duration.ofMillis(200));
    assertThat(node.trySync()).isTrue();
    assertThat(node.store.getStallNanos()).isZero();
    assertThat(node.storage.getMetrics().walSyncCount()).isEqualTo(syncCount + 1);
  }

  @Test
  void spacesItsSyncsOnlyWhileTheLoopIsPaced() throws IOException {
    node.restart(StorageConfig.DEFAULT);
    assertThat(countSyncsOfAppendsFor100Millis()).isGreaterThan(100);

    node.pacingIntervalNanos = 500_000;
    assertThat(countSyncsOfAppendsFor100Millis()).isBetween(20L, 52L);
    assertThat(node.trySync()).isTrue();
    node.restart(StorageConfig.DEFAULT);
    assertThat(node.log.getLastIndex()).isEqualTo(2000);
  }

  @Test
  void lazySyncSharesTheNextSyncOfItsTick() throws IOException {
    node.restart(StorageConfig.DEFAULT);
    node.commitEntries(5);
    node.tickDelayNanos = Duration.ofMillis(200).toNanos();
    long syncCount = node.storage.getMetrics().walSyncCount();
    node.appendEntries(1);
    long syncNumber = node.store.requestLazySync();
    node.simulator.runFor(Duration.ofMillis(50));
    assertThat(node.syncedNumber).isLessThan(syncNumber);

    node.stageEntry();
    assertThat(node.trySync()).isTrue();
    node.simulator.runFor(Duration.ofMillis(100));
    assertThat(node.syncedNumber).isEqualTo(syncNumber);
    assertThat(node.storage.getMetrics().walSyncCount()).isEqualTo(syncCount + 1);
  }

  @Test
  void lazySyncStartsAfterHalfATickOrAtOnceWithoutTicks() throws IOException {
    node.restart(StorageConfig.DEFAULT);
    for (long delayMillis : new long[] {0, 200}) {
      node.tickDelayNanos = Duration.ofMillis(delayMillis).toNanos();
      node.appendEntries(1);
      long syncNumber = node.store.requestLazySync();
      node.simulator.runFor(Duration.ofMillis(delayMillis / 2 + 40));
      assertThat(node.syncedNumber).isEqualTo(syncNumber);
    }
    node.restart(StorageConfig.DEFAULT);
    assertThat(node.log.getLastIndex()).isEqualTo(2);
  }

  private long countSyncsOfAppendsFor100Millis() {
    long syncCount = node.storage.getMetrics().walSyncCount();
    for (int append = 0; append < 1000; append++) {
      node.appendEntries(1);
      node.store.requestSync();
      node.simulator.runFor(Duration.ofNanos(100_000));
    }
    return node.storage.getMetrics().walSyncCount() - syncCount;
  }

  @Test
  void idleStorageNeitherWritesNorTakesSnapshots() throws IOException {
    node.restart(StorageConfig.TINY);
    node.commitEntries(20);
    node.waitForCheckpoint();
    long operationCount = node.disk.getOperationCount();
    int snapshotCount = node.snapshotCount;
    node.simulator.runFor(Duration.ofMinutes(5));
    assertThat(node.disk.getOperationCount()).isEqualTo(operationCount);

    node.store.createLog(StorageFixture.GROUP_ID + 1, StorageFixture.BASE);
    node.waitForCheckpoint();
    assertThat(node.snapshotCount).isEqualTo(snapshotCount);
  }

  @Test
  void recoversStagedEntriesFromTheWalAndFromACheckpoint() throws IOException {
    node.restart(StorageConfig.TINY);
    node.stageEntry();
    assertThat(node.trySync()).isTrue();
    node.restart(StorageConfig.TINY);
    assertThat(node.log.getLastIndex()).isEqualTo(1);

    node.waitForCheckpoint();
    node.stageEntry();
    node.store.createLog(StorageFixture.GROUP_ID + 1, StorageFixture.BASE);
    node.waitForCheckpoint();
    node.restart(StorageConfig.TINY);
    assertThat(node.log.getLastIndex()).isEqualTo(2);
  }

  @Test
  void checkpointCoversChangesThatWriteNoWalRecord() throws IOException {
    node.restart(StorageConfig.TINY);
    node.commitEntries(200);
    node.appendEntries(3);
    node.waitForCheckpoint();
    node.applyEntries();
    node.waitForCheckpoint();
    node.restart(StorageConfig.TINY);
    assertThat(node.log.getRecoveredCommitIndex()).isEqualTo(203);

    node.waitForCheckpoint();
    node.log.deleteSegmentsThrough(150);
    long baseIndex = node.log.getBaseIndex();
    node.waitForCheckpoint();
    node.restart(StorageConfig.TINY);
    assertThat(node.log.getBaseIndex()).isPositive().isEqualTo(baseIndex);
  }

  @Test
  void captureCompletesOnlyOnceTheWalCoversIt() throws IOException {
    node.restart(StorageConfig.TINY);
    List<CheckpointCapture.Result> results = new ArrayList<>();
    CheckpointCapture capture =
        new CheckpointCapture(
            List.of(),
            List.of(),
            StorageConfig.TINY,
            node.process.getLoops().get(0),
            () -> {},
            results::add);
    capture.captureNextLogs(100);
    assertThat(capture.tryComplete(99)).isFalse();
    assertThat(capture.tryComplete(100)).isTrue();
    assertThat(results).containsExactly(new CheckpointCapture.Result(List.of(), List.of(), 100));
  }

  @Test
  void capturesOneChangedLogPerInterval() throws IOException {
    node.restart(StorageConfig.TINY);
    List<StoredLog> logs = new ArrayList<>();
    for (int groupId = 100; groupId < 103; groupId++) {
      logs.add((StoredLog) node.store.createLog(groupId, StorageFixture.BASE));
    }
    CheckpointCapture capture =
        new CheckpointCapture(
            logs,
            List.of(),
            StorageConfig.TINY,
            node.process.getLoops().get(0),
            () -> {},
            result -> {});
    for (int expectedCount = 1; expectedCount <= logs.size(); expectedCount++) {
      capture.captureNextLogs(100);
      capture.captureNextLogs(100);
      assertThat(logs).filteredOn(log -> log.getCapturedState() != null).hasSize(expectedCount);
      node.simulator.runFor(Duration.ofNanos(CheckpointCapture.LOG_INTERVAL_NANOS * 11 / 10));
    }
  }

  @Test
  void cacheStaysWithinItsBudget() throws IOException {
    node.restart(StorageConfig.TINY);
    node.commitEntries(5000);
    long cachedCount =
        LongStream.rangeClosed(1, 5000)
            .filter(index -> node.log.getCachedEntry(index) != null)
            .count();
    long maxCount =
        StorageConfig.TINY.cacheBytes() / EntryCache.getHeapSize(StorageFixture.createEntry(1));
    assertThat(cachedCount).isBetween(maxCount / 2, maxCount);
    assertThat(node.log.getCachedEntry(5000)).isNotNull();
  }

  @Test
  void readsOutsideTheRetainedOffsets() throws IOException {
    node.restart(StorageConfig.TINY);
    node.commitEntries(300);
    node.log.deleteSegmentsThrough(200);
    node.waitForCheckpoint();
    node.restart(StorageConfig.TINY);
    long baseIndex = node.log.getBaseIndex();
    assertThat(baseIndex).isBetween(100L, 200L);

    EntryRange first = node.waitForRead(callback -> node.log.readEntriesFromOffset(0, 1, callback));
    assertThat(first.firstIndex()).isEqualTo(baseIndex + 1);
    EntryRange pastEnd =
        node.waitForRead(callback -> node.log.readEntriesFromTimestamp(3001, 1, callback));
    assertThat(pastEnd).isEqualTo(new EntryRange(301, List.of()));
    assertThat(node.readEntries(baseIndex)).isNull();
    assertThat(node.readEntries(301)).isNull();
  }

  @Test
  void retentionFreesSpaceWithinTheReserve() throws IOException {
    node.restart(StorageConfig.TINY);
    node.disk.setCapacityBytes(2 * StorageConfig.TINY.reserveBytes());
    while (!node.store.isDiskFull()) {
      node.commitEntries(5);
    }
    node.commitEntries(100);
    node.log.deleteSegmentsThrough(node.log.getLastIndex());
    node.simulator.runUntil(() -> !node.store.isDiskFull(), Duration.ofSeconds(1));
  }

  @Test
  void unwrittenEntriesCountAgainstTheReserve() throws IOException {
    node.restart(StorageConfig.TINY);
    long usableBytes = StorageConfig.TINY.reserveBytes() - 1;
    node.disk.limitUsableBytes(usableBytes);
    node.simulator.runUntil(node.store::isDiskFull, Duration.ofSeconds(1));

    // Each backlog fits on its own, and the free space is not sampled between them.
    while (node.store.hasReserveFor(100)) {
      node.appendEntries(1);
      assertThat(node.log.getLastIndex()).isLessThan(usableBytes / Encoding.ENTRY_HEADER_BYTES);
    }
    node.applyEntries();
    assertThat(node.trySync()).isTrue();
    node.waitForCheckpoint();
    assertThat(node.disk.getUsableBytes()).isGreaterThan(usableBytes / 8);

    node.store.deleteLog(StorageFixture.GROUP_ID);
    node.waitForCheckpoint();
    node.simulator.runUntil(() -> node.store.hasReserveFor(Long.MAX_VALUE), Duration.ofSeconds(1));
  }

  @Test
  void resumesWhenSpaceReturns() throws IOException {
    node.restart(StorageConfig.TINY);
    node.commitEntries(100);
    node.disk.setCapacityBytes(0);
    do {
      node.appendEntries(20);
      node.applyEntries();
    } while (node.trySync());
    assertThat(node.store.isDiskFull()).isTrue();

    node.disk.clearFaults();
    assertThat(node.trySync()).isTrue();
    node.waitForCheckpoint();
    assertThat(node.store.isDiskFull()).isFalse();
    long lastIndex = node.log.getLastIndex();
    node.disk.setCapacityBytes(0);
    node.restart(StorageConfig.TINY);
    assertThat(node.log.getLastIndex()).isEqualTo(lastIndex);
    assertThat(node.store.isDiskFull()).isTrue();
  }

  @Test
  void closedStorageLeavesTheDiskUnchanged() throws IOException {
    node.restart(StorageConfig.TINY);
    node.commitEntries(100);
    node.appendEntries(100);
    node.applyEntries();
    node.storage.close();
    long operationCount = node.disk.getOperationCount();
    node.simulator.runFor(Duration.ofMinutes(1));
    assertThat(node.disk.getOperationCount()).isEqualTo(operationCount);
  }

  @Test
  void offlineReaderChangesNothing() throws IOException {
    node.restart(StorageConfig.TINY);
    node.commitEntries(100);
    node.waitForCheckpoint();
    node.log.setTermAndVote(4, 2);
    node.commitEntries(10);
    node.disk.crash();
    long operationCount = node.disk.getOperationCount();

    OfflineLogReader reader = OfflineLogReader.open(node.disk);
    OfflineLogReader.LogSummary log = reader.getLogs().get(0);
    assertThat(log)
        .isEqualTo(
            new OfflineLogReader.LogSummary(
                StorageFixture.GROUP_ID, 4, 2, 0, 105, 110, 1, log.snapshot()));
    List<Long> indexes = new ArrayList<>();
    reader.readEntries(
        StorageFixture.GROUP_ID, 99, (index, entry) -> indexes.add(index) && index < 102);
    assertThat(indexes).containsExactly(99L, 100L, 101L, 102L);
    assertThat(node.disk.getOperationCount()).isEqualTo(operationCount);
  }

  @Test
  void archivesALogWithAMissingSegment() throws IOException {
    StorageFixture archiving = new StorageFixture();
    archiving.restart(StorageConfig.TINY);
    archiving.commitEntries(100);
    archiving.waitForCheckpoint();
    archiving.disk.delete("segments/" + archiving.disk.listDirectory("segments").get(0));
    List<String> remainingNames = archiving.disk.listDirectory("segments");

    archiving.store.archiveLog(StorageFixture.GROUP_ID, "archive", () -> {});
    archiving.simulator.runFor(StorageConfig.TINY.checkpointInterval());

    assertThat(archiving.store.getLogs()).isEmpty();
    assertThat(archiving.disk.listDirectory("archive/segments")).isEqualTo(remainingNames);
  }

  @Test
  void powerLossDuringArchivalLeavesTheLogOrItsArchive() throws IOException {
    for (int operationCount = 0; operationCount < 100; operationCount++) {
      StorageFixture archiving = new StorageFixture();
      archiving.restart(StorageConfig.TINY);
      archiving.commitEntries(100);
      archiving.appendEntries(3);
      assertThat(archiving.trySync()).isTrue();
      archiving.disk.crashAfterOperations(operationCount);
      for (int attemptCount = 0; archiving.log.getLastIndex() > 0; attemptCount++) {
        assertThat(attemptCount).isLessThan(2);
        archiving.store.archiveLog(StorageFixture.GROUP_ID, "archive", () -> {});
        archiving.simulator.runFor(StorageConfig.TINY.checkpointInterval().multipliedBy(2));
        archiving.disk.clearFaults();
        archiving.restart(StorageConfig.TINY);
      }

      List<byte[]> payloads = new ArrayList<>();
      OfflineLogReader.open(archiving.disk.copyDirectory("archive"))
          .readEntries(StorageFixture.GROUP_ID, 0, (index, entry) -> payloads.add(entry.payload()));
      assertThat(payloads)
          .containsExactlyElementsOf(
              LongStream.rangeClosed(1, 103)
                  .mapToObj(index -> StorageFixture.createEntry(index).payload())
                  .toList());
    }
  }
}
