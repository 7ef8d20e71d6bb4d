package io.verdict.server.wal;

import static io.verdict.protocol.InvariantViolation.check;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.net.EventLoop;
import io.verdict.server.raft.GroupLog;
import io.verdict.server.raft.LogStore;
import io.verdict.server.raft.Snapshot;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One event loop's logs. It hands their changes to the WAL writer at most once per iteration. */
final class LoopLogStore implements LogStore {
  /** Neither the latency of a disk nor the pacing of a loop explains a longer wait. */
  private static final long LONG_SYNC_NANOS = MILLISECONDS.toNanos(50);

  private record PendingSync(long syncNumber, long endPosition, long sizeBytes, long startNanos) {}

  final SpaceBudget.Account spaceAccount;

  private final NodeStorage storage;
  private final EventLoop loop;
  private final WalWriter walWriter;
  private final SegmentStore segmentStore;
  private final Checkpointer checkpointer;
  private final StorageConfig config;
  private final CacheBudget budget;
  private final BacklogMeter backlogMeter;
  private final SortedMap<Integer, StoredLog> logs = new TreeMap<>();
  private final Queue<PendingSync> pendingSyncs = new ArrayDeque<>();
  private final Runnable iterationEndTask = this::endIteration;
  private final Runnable syncRequestTask = this::requestSync;
  private final LongConsumer walListener;

  private LongConsumer syncListener = syncNumber -> {};
  private List<WalRecord> batch = new ArrayList<>();
  private long batchBytes;
  private long nextSyncNumber = 1;
  private long lastCompletionNanos = Long.MIN_VALUE;
  private boolean syncRequested;
  private EventLoop.@Nullable Timer lazySyncTimer;
  private List<String> deletedSegmentPaths = new ArrayList<>();
  private @Nullable CheckpointCapture capture;
  private volatile long capturedHeapBytes;

  LoopLogStore(
      NodeStorage storage,
      EventLoop loop,
      WalWriter walWriter,
      SegmentStore segmentStore,
      Checkpointer checkpointer,
      StorageConfig config,
      long cacheBytes) {
    this.storage = storage;
    this.spaceAccount = storage.getSpaceBudget().createAccount();
    this.loop = loop;
    this.walWriter = walWriter;
    this.segmentStore = segmentStore;
    this.checkpointer = checkpointer;
    this.config = config;
    this.budget = new CacheBudget(cacheBytes, loop);
    this.backlogMeter = new BacklogMeter(loop.getActiveNanos());
    this.walListener = position -> loop.executeUrgently(() -> onSynced(position));
  }

  StoredLog addLog(GroupState state) {
    check(!logs.containsKey(state.groupId()), "Group %s already has a log", state.groupId());
    StoredLog log =
        new StoredLog(state, this, loop, storage.getClock(), segmentStore, budget, config);
    logs.put(state.groupId(), log);
    onLogChanged();
    return log;
  }

  @Override
  public List<GroupLog> getLogs() {
    return List.copyOf(logs.values());
  }

  @Override
  public GroupLog createLog(int groupId, Snapshot base) {
    StoredLog log = addLog(GroupState.createEmpty(groupId, 0, -1, base));
    addRecord(new WalRecord.Create(groupId, base));
    return log;
  }

  @Override
  public void deleteLog(int groupId) {
    StoredLog log = logs.remove(groupId);
    if (log != null) {
      log.delete();
      // Also lets a capture stop waiting for this log's external state.
      requestSync();
    }
  }

  @Override
  public void archiveLog(int groupId, String directory, Runnable onDeleted) {
    segmentStore.writeArchive(
        directory,
        Objects.requireNonNull(logs.get(groupId)).createState(/* walPosition= */ 0),
        () ->
            loop.execute(
                () -> {
                  deleteLog(groupId);
                  onDeleted.run();
                }));
  }

  @Override
  public void stageEntry(int groupId, long index, long commitIndex, LogEntry entry) {
    addRecord(new WalRecord.Append(groupId, index, commitIndex, entry));
  }

  @Override
  public long requestSync() {
    if (!syncRequested) {
      syncRequested = true;
      loop.runBeforeFlush(iterationEndTask);
    }
    return nextSyncNumber;
  }

  @Override
  public long requestLazySync() {
    if (!syncRequested && lazySyncTimer == null) {
      long delayNanos = loop.getTickDelayNanos() / 2;
      if (delayNanos == 0) {
        return requestSync();
      }
      lazySyncTimer = loop.schedule(delayNanos, syncRequestTask);
    }
    return nextSyncNumber;
  }

  @Override
  public void setSyncListener(LongConsumer listener) {
    syncListener = listener;
  }

  @Override
  public long getSyncedWalPosition() {
    return storage.getSyncedWalPosition();
  }

  @Override
  public long getStallNanos() {
    PendingSync oldest = pendingSyncs.peek();
    return oldest == null
        ? 0
        : loop.getActiveNanos() - Math.max(oldest.startNanos(), lastCompletionNanos);
  }

  @Override
  public long getServiceStallNanos() {
    boolean isBacklogged = isBacklogged();
    // A backlog refuses writes, and may wait for work that is not the log's, such as a key store's.
    long backlogNanos =
        backlogMeter.measureStallNanos(
            loop.getActiveNanos(), storage.getSyncedBytes(), isBacklogged);
    return Math.max(
        Math.max(getStallNanos(), backlogNanos), storage.getServiceStallNanos(isBacklogged));
  }

  @Override
  public long getQueueDelayNanos() {
    return walWriter.getQueueDelayNanos();
  }

  @Override
  public long getMeanQueueDelayNanos() {
    // The mean includes a wait only once it has ended.
    return Math.max(walWriter.getMeanQueueDelayNanos(), getStallNanos() - LONG_SYNC_NANOS);
  }

  @Override
  public long getExcessHeapBytes() {
    return budget.getExcessBytes() + capturedHeapBytes;
  }

  @Override
  public boolean isBacklogged() {
    long unsyncedBytes = walWriter.getQueuedPosition() - storage.getSyncedWalPosition();
    return unsyncedBytes > config.cacheBytes() / 2
        || budget.isBacklogged()
        || checkpointer.isBacklogged();
  }

  @Override
  public boolean isDiskFull() {
    return storage.isDiskFull();
  }

  @Override
  public boolean hasReserveFor(long backlogBytes) {
    return storage.getSpaceBudget().hasReserveFor(backlogBytes);
  }

  @Override
  public boolean hasReserveForCopy() {
    return storage.getSpaceBudget().hasReserveForCopy();
  }

  void addRecord(WalRecord walRecord) {
    batch.add(walRecord);
    long sizeBytes = walRecord.getSize();
    batchBytes += sizeBytes;
    spaceAccount.addPendingBytes(sizeBytes);
    if (batchBytes >= config.chunkBytes()) {
      requestSync();
    }
  }

  void onLogChanged() {
    checkpointer.onStateChanged();
  }

  /** Deletes a segment's file after the next checkpoint, which will not refer to it. */
  void deleteSegment(LogSegment segment) {
    segment.markDeleted();
    deletedSegmentPaths.add(segment.getQueuedInfo().getPath());
    checkpointer.onSegmentDeleted();
  }

  void evictExpiredEntries() {
    loop.execute(budget::evictExpiredChunks);
  }

  /** Captures this loop's part of a checkpoint. May be called from any thread. */
  void startCapture(Consumer<CheckpointCapture.Result> callback) {
    loop.execute(
        () -> {
          Runnable wakeUp =
              () -> loop.schedule(CheckpointCapture.LOG_INTERVAL_NANOS, this::requestSync);
          capture =
              new CheckpointCapture(
                  logs.values(), deletedSegmentPaths, config, loop, wakeUp, callback);
          deletedSegmentPaths = new ArrayList<>();
          requestSync();
        });
  }

  /** Notes that the latest capture is written. May be called from any thread. */
  void releaseCapture() {
    capturedHeapBytes = 0;
  }

  private void endIteration() {
    syncRequested = false;
    if (lazySyncTimer != null) {
      lazySyncTimer.cancel();
      lazySyncTimer = null;
    }
    long endPosition =
        walWriter.queueBatch(batch, batchBytes, loop.getLoadIntervalNanos(), walListener);
    pendingSyncs.add(
        new PendingSync(nextSyncNumber++, endPosition, batchBytes, loop.getActiveNanos()));
    batch = new ArrayList<>(batch.size());
    batchBytes = 0;
    if (capture != null) {
      capture.captureNextLogs(endPosition);
      capturedHeapBytes = capture.getEntryHeapBytes();
    }
  }

  private void onSynced(long position) {
    storage.advanceSyncedWalPosition(position);
    long syncNumber = 0;
    while (!pendingSyncs.isEmpty() && pendingSyncs.element().endPosition() <= position) {
      PendingSync completed = pendingSyncs.remove();
      syncNumber = completed.syncNumber();
      spaceAccount.completePendingBytes(completed.sizeBytes());
    }
    if (capture != null && capture.tryComplete(position)) {
      capture = null;
    }
    checkpointer.onWalGrown();
    if (syncNumber > 0) {
      lastCompletionNanos = loop.getActiveNanos();
      syncListener.accept(syncNumber);
    }
  }
}
