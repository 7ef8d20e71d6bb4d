package io.verdict.server.wal;

import io.verdict.protocol.LatencyHistogram;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.net.Clock;
import io.verdict.protocol.net.EventLoop;
import io.verdict.runtime.Disk;
import io.verdict.runtime.Worker;
import io.verdict.server.raft.LogStore;
import io.verdict.server.runtime.WorkerMonitor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The logs of all of a node's groups. Its methods may be called from any thread. */
public final class NodeStorage implements AutoCloseable {
  private static final String READER_NAME = "segment-reader";

  /** How many times longer a task may take while no request waits for it. */
  private static final int BACKGROUND_STALL_FACTOR = 5;

  private static final long MAINTENANCE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long FIRST_GENERATION = 1;

  private final Disk disk;
  private final StorageConfig config;
  private final long recoveredWalPosition;
  private final AtomicLong syncedWalPosition;
  private final List<StorageWorker> workers = new ArrayList<>();
  private final List<LoopLogStore> stores = new ArrayList<>();
  private final EventLoop firstLoop;
  private final StorageClock clock;
  private final WorkerMonitor workerMonitor;
  private final Worker spaceWorker;
  private final WalFilePool filePool;
  private final WalWriter walWriter;
  private final SegmentStore segmentStore;
  private final Checkpointer checkpointer;
  private final SpaceBudget spaceBudget;
  private volatile long usableBytes;
  private volatile boolean diskFull;
  private volatile boolean closed;

  /**
   * Recovers the storage on {@code disk}, or creates it. It blocks, and must be called before the
   * loops serve. Everything that it recovers is durable, and it never advances the WAL position.
   *
   * @throws CorruptStorageException if WAL or checkpoint data that was synced is damaged
   * @throws IOException also if the data has the format of a newer release
   */
  public static NodeStorage open(
      Disk disk, Worker.Factory workerFactory, List<EventLoop> loops, StorageConfig config)
      throws IOException {
    // A process that was killed may have left renames that are visible but not durable.
    for (String directory : List.of(WalFile.DIRECTORY, Checkpoint.DIRECTORY)) {
      if (disk.exists(directory)) {
        disk.syncDirectory(directory);
      }
    }
    Clock clock = loops.get(0);
    long tagSeed = (clock.getMonotonicNanos() ^ clock.getWallClockMillis()) * 0x9E3779B97F4A7C15L;
    if (isUninitialized(disk)) {
      WalFile.prepareFile(
          disk, WalFilePool.TEMPORARY_PATH, FIRST_GENERATION, tagSeed, WalFile.FIRST_FRAME_OFFSET);
      disk.syncDirectory("");
      new Checkpoint(new WalWriter.Location(FIRST_GENERATION, 0), 0, 0, List.of()).writeTo(disk);
    }
    disk.syncDirectory("");
    Recovery.Result state = Recovery.readState(disk);
    syncTail(disk, state.tail());
    deleteUnreferencedSegments(disk, state.groups());
    NodeStorage storage = new NodeStorage(disk, workerFactory, loops, config, state, tagSeed);
    storage.start(state.groups());
    return storage;
  }

  /** Returns whether there is at most the first WAL file, empty, of an interrupted creation. */
  private static boolean isUninitialized(Disk disk) throws IOException {
    if (disk.exists(Checkpoint.PATH) || !disk.listDirectory(SegmentInfo.DIRECTORY).isEmpty()) {
      return false;
    }
    for (long generation : WalFile.listGenerations(disk)) {
      try (WalFile file = WalFile.openFile(disk, generation)) {
        if (generation != FIRST_GENERATION || file.getSize() > WalFile.FIRST_FRAME_OFFSET) {
          return false;
        }
      }
    }
    return true;
  }

  /** Makes the last frame durable. It proves that all earlier records already are. */
  private static void syncTail(Disk disk, Recovery.Tail tail) throws IOException {
    try (WalFile file = WalFile.openFile(disk, tail.generation())) {
      file.rewriteRange(tail.startOffset(), tail.endOffset());
      file.sync();
    }
  }

  private static void deleteUnreferencedSegments(Disk disk, List<GroupState> groups)
      throws IOException {
    Set<String> referencedPaths = new HashSet<>();
    for (GroupState group : groups) {
      group.segments().forEach(segment -> referencedPaths.add(segment.getPath()));
    }
    for (String name : disk.listDirectory(SegmentInfo.DIRECTORY)) {
      String path = SegmentInfo.DIRECTORY + "/" + name;
      if (name.endsWith(SegmentInfo.SUFFIX) && !referencedPaths.contains(path)) {
        disk.delete(path);
      }
    }
  }

  private NodeStorage(
      Disk disk,
      Worker.Factory workerFactory,
      List<EventLoop> loops,
      StorageConfig config,
      Recovery.Result state,
      long tagSeed)
      throws IOException {
    this.disk = disk;
    this.config = config;
    this.spaceBudget = new SpaceBudget(config.reserveBytes());
    this.recoveredWalPosition = state.position();
    this.syncedWalPosition = new AtomicLong(state.position());
    this.firstLoop = loops.get(0);
    this.clock = new StorageClock(firstLoop, state.groups());
    this.workerMonitor = new WorkerMonitor(workerFactory, firstLoop);
    WalWriter.Location start = state.checkpoint().start();
    Recovery.Tail tail = state.tail();
    this.spaceWorker = addWorker("wal-allocator");
    this.filePool =
        new WalFilePool(disk, spaceWorker, config, tagSeed, start.generation(), tail.generation());
    this.walWriter =
        new WalWriter(
            disk,
            addWorker("wal-writer"),
            filePool,
            firstLoop,
            WalFile.openFile(disk, tail.generation()),
            tail.endOffset(),
            state.position());
    this.segmentStore =
        new SegmentStore(
            disk,
            addWorker("segment-writer"),
            addWorker(READER_NAME),
            config,
            state.checkpoint().nextSegmentId());
    this.checkpointer =
        new Checkpointer(
            disk,
            this::addWorker,
            firstLoop,
            walWriter,
            filePool,
            segmentStore,
            stores,
            config,
            start.position());
    long cacheBytes = config.cacheBytes() / loops.size();
    for (EventLoop loop : loops) {
      stores.add(
          new LoopLogStore(this, loop, walWriter, segmentStore, checkpointer, config, cacheBytes));
    }
  }

  private Worker addWorker(String name) {
    StorageWorker worker = new StorageWorker(workerMonitor.createWorker(name));
    workers.add(worker);
    return worker;
  }

  long getServiceStallNanos(boolean isBacklogged) {
    return Math.max(
        workerMonitor.getStallNanos(READER_NAME::equals),
        workerMonitor.getStallNanos(name -> true) / (isBacklogged ? 1 : BACKGROUND_STALL_FACTOR));
  }

  private void start(List<GroupState> groups) throws IOException {
    Map<Integer, StoredLog> logsByGroupId = new HashMap<>();
    for (GroupState group : groups) {
      LoopLogStore store = stores.get(GroupIds.getLoopIndex(group.groupId(), stores.size()));
      logsByGroupId.put(group.groupId(), store.addLog(group));
    }
    StoredFormerLogs.loadLogs(disk, logsByGroupId);
    checkFreeSpace();
    firstLoop.execute(this::runMaintenance);
  }

  /**
   * Call this once the recovered entries have been applied. An earlier checkpoint would store them
   * as unapplied, and would keep them on the heap beside the copies that applying them makes.
   */
  public void enableCheckpoints() {
    firstLoop.execute(checkpointer::enableCheckpoints);
  }

  /** Returns the WAL position at the start of this run. */
  public long getRecoveredWalPosition() {
    return recoveredWalPosition;
  }

  /** Returns the durable WAL position. A restart never recovers a lower one. */
  public long getSyncedWalPosition() {
    return syncedWalPosition.get();
  }

  /** Returns the store of the groups that {@link GroupIds#getLoopIndex} assigns to a loop. */
  public LogStore getLogStore(int loopIndex) {
    return stores.get(loopIndex);
  }

  /** Returns the times to write and sync one WAL frame. */
  public LatencyHistogram getSyncLatency() {
    return walWriter.getSyncLatency();
  }

  public StorageMetrics getMetrics() {
    return new StorageMetrics(
        walWriter.getSyncCount(),
        walWriter.getSyncNanos(),
        getSyncedWalPosition() - recoveredWalPosition,
        checkpointer.getCheckpointCount(),
        checkpointer.getCheckpointNanos(),
        checkpointer.getUncheckpointedBytes(),
        segmentStore.getReadCount(),
        segmentStore.getCorruptReadCount(),
        Math.max(0, usableBytes - config.reserveBytes()),
        diskFull);
  }

  /**
   * Waits for the running disk operations and starts no others. Changes whose sync was not reported
   * may be lost, as in a crash.
   */
  @Override
  public void close() throws IOException {
    if (!closed) {
      closed = true;
      workers.forEach(StorageWorker::close);
      walWriter.close();
    }
  }

  StorageClock getClock() {
    return clock;
  }

  boolean isDiskFull() {
    return diskFull;
  }

  SpaceBudget getSpaceBudget() {
    return spaceBudget;
  }

  /** Returns the bytes of the WAL and the segments that this run has made durable. */
  long getSyncedBytes() {
    return getSyncedWalPosition() - recoveredWalPosition + segmentStore.getSyncedBytes();
  }

  void advanceSyncedWalPosition(long position) {
    syncedWalPosition.accumulateAndGet(position, Math::max);
  }

  private void runMaintenance() {
    if (closed) {
      return;
    }
    workers.forEach(StorageWorker::retryIfBlocked);
    spaceWorker.submit(this::checkFreeSpace);
    filePool.requestSpareFiles();
    walWriter.syncSealIfIdle();
    stores.forEach(LoopLogStore::evictExpiredEntries);
    checkpointer.setDiskFull(diskFull);
    checkpointer.startIfDue();
    firstLoop.schedule(MAINTENANCE_INTERVAL_NANOS, this::runMaintenance);
  }

  private void checkFreeSpace() throws IOException {
    usableBytes = spaceBudget.sampleUsableBytes(disk);
    diskFull =
        usableBytes < config.reserveBytes() || workers.stream().anyMatch(StorageWorker::isBlocked);
  }
}
