package io.verdict.server.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.ForwardingLoop;
import io.verdict.runtime.Disk;
import io.verdict.server.raft.GroupLog;
import io.verdict.server.raft.LogReader.EntryRange;
import io.verdict.server.raft.LogStore;
import io.verdict.server.raft.Snapshot;
import io.verdict.testkit.simulator.SimulatedDisk;
import io.verdict.testkit.simulator.SimulatedProcess;
import io.verdict.testkit.simulator.Simulator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** One simulated node with one loop and one log, whose entry payloads follow from their index. */
final class StorageFixture implements GroupLog.Owner {
  static final int GROUP_ID = 7;
  static final Snapshot BASE = new Snapshot(0, 0, new byte[0]);

  final Simulator simulator = new Simulator(1);
  final SimulatedDisk disk = new SimulatedDisk(simulator);
  final List<Long> corruptIndexes = new ArrayList<>();
  SimulatedProcess process;
  NodeStorage storage;
  LogStore store;
  GroupLog log;
  int snapshotCount;
  long pacingIntervalNanos;
  long tickDelayNanos;

  private final List<LogEntry> stagedEntries = new ArrayList<>();
  private long appliedIndex;
  long syncedNumber;

  static LogEntry createEntry(long index) {
    byte[] payload = new byte[100];
    new SplittableRandom(index).nextBytes(payload);
    return new LogEntry(1, LogEntry.Type.COMMAND, payload);
  }

  /** Cuts the power of the running process, if any, and starts another. */
  void restart(StorageConfig config) throws IOException {
    disk.crash();
    stagedEntries.clear();
    process = simulator.startProcess("node", 1);
    process.attachDisk(disk);
    EventLoop loop =
        new ForwardingLoop<>(process.getLoops().get(0)) {
          @Override
          public long getLoadIntervalNanos() {
            return pacingIntervalNanos;
          }

          @Override
          public long getTickDelayNanos() {
            return tickDelayNanos;
          }

          @Override
          public Connection connect(Address address, int groupId, ConnectionHandler handler) {
            throw new UnsupportedOperationException("Storage opens no connection");
          }
        };
    storage = NodeStorage.open(disk, process, List.of(loop), config);
    storage.enableCheckpoints();
    store = storage.getLogStore(0);
    syncedNumber = 0;
    store.setSyncListener(syncNumber -> syncedNumber = syncNumber);
    log = store.getLogs().isEmpty() ? store.createLog(GROUP_ID, BASE) : store.getLogs().get(0);
    appliedIndex = log.attach(this).index();
  }

  void appendEntries(int count) {
    for (int appended = 0; appended < count; appended++) {
      log.append(log.getLastIndex() + 1, createEntry(log.getLastIndex() + 1));
    }
  }

  void stageEntry() {
    long index = log.getLastIndex() + stagedEntries.size() + 1;
    stagedEntries.add(createEntry(index));
    store.stageEntry(GROUP_ID, index, appliedIndex, createEntry(index));
  }

  @Override
  public void addStagedEntries() {
    stagedEntries.forEach(log::addStagedEntry);
    stagedEntries.clear();
  }

  /** Applies all entries; the entry at index n holds offset n - 1 and timestamp 10 n. */
  void applyEntries() {
    while (appliedIndex < log.getLastIndex()) {
      appliedIndex++;
      log.markApplied(appliedIndex, appliedIndex, 10 * appliedIndex);
    }
  }

  /** Sets the index of the snapshots, for a test that applies entries itself. */
  void setAppliedIndex(long index) {
    appliedIndex = index;
  }

  boolean trySync() {
    long syncNumber = store.requestSync();
    return simulator.tryRunUntil(() -> syncedNumber >= syncNumber, Duration.ofSeconds(2));
  }

  /** Appends, syncs and applies {@code count} entries, five per frame. */
  void commitEntries(int count) {
    for (int remaining = count; remaining > 0; remaining -= 5) {
      appendEntries(Math.min(5, remaining));
      assertThat(trySync()).isTrue();
      applyEntries();
    }
  }

  void waitForCheckpoint() {
    assertThat(trySync()).isTrue();
    simulator.runFor(StorageConfig.TINY.checkpointInterval().plusSeconds(1));
    assertThat(storage.getMetrics().uncheckpointedBytes()).isZero();
  }

  <T> T waitForRead(Consumer<Consumer<T>> read) {
    List<T> results = new ArrayList<>();
    read.accept(results::add);
    simulator.runUntil(() -> !results.isEmpty(), Duration.ofSeconds(1));
    return results.get(0);
  }

  EntryRange readEntries(long firstIndex) {
    return waitForRead(callback -> log.readEntries(firstIndex, 1000, callback));
  }

  long getFileSize(String path) throws IOException {
    try (Disk.File file = disk.openFile(path)) {
      return file.getSize();
    }
  }

  @Override
  public Snapshot createSnapshot() {
    snapshotCount++;
    return new Snapshot(appliedIndex, 1, new byte[] {1, 2, 3});
  }

  @Override
  public void flushExternalState(Runnable onDurable) {
    onDurable.run();
  }

  @Override
  public void onCorruption(long firstIndex, long lastIndex) {
    LongStream.rangeClosed(firstIndex, lastIndex).forEach(corruptIndexes::add);
  }
}
