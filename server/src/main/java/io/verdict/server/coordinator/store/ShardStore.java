package io.verdict.server.coordinator.store;

import static io.verdict.protocol.InvariantViolation.check;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.verdict.protocol.net.EventLoop;
import io.verdict.runtime.KeyValueStore;
import io.verdict.runtime.Worker;
import io.verdict.server.coordinator.CoordinatorConfig;
import io.verdict.server.coordinator.format.KeyRecord;
import io.verdict.server.coordinator.format.LogIndexBlock;
import io.verdict.server.coordinator.format.StoreSchema;
import io.verdict.server.coordinator.store.StoreScanner.AppliedEntry;
import io.verdict.server.raft.StateMachine;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The event loop's access to a shard's store. Operations go to a worker in batches, which run and
 * complete in order, each with its writes first. So a read sees every write queued before it.
 *
 * <p>Flushes and scans run on a second worker, where they delay no key lookup.
 */
public final class ShardStore implements StateMachine.ExternalState {
  private static final int MAX_BATCH_OPERATIONS = 4_096;

  /** Behind this many batches, reads collect in one, whose keys the store can read in parallel. */
  private static final int MAX_QUEUED_BATCH_COUNT = 2;

  /** About 11 MB of heap. Twice as many are buffered only if the disk is full or too slow. */
  static final int FLUSH_ENTRY_COUNT = 250_000;

  private static final int PENDING_WRITE_BYTES = 160;
  private static final int BUFFERED_ENTRY_BYTES = 44;

  /** A copy that pauses for longer needs a new checkpoint. */
  private static final long COPY_IDLE_TIMEOUT_NANOS = SECONDS.toNanos(30);

  /** A follower reads nothing, so it would otherwise find a crash's damage only once it leads. */
  private static final long STARTUP_VERIFICATION_BYTES = 64L << 20;

  public final ShardMemory memory;

  private final int shard;
  private final EventLoop loop;
  private final Worker worker;
  private final Worker maintenanceWorker;
  private final boolean hasPermanentKeys;
  private final long keyGenerationMillis;
  private final long logIndexesPerTable;
  private final KeyFilter filter;
  private final ArrayDeque<Batch> submittedBatches = new ArrayDeque<>();

  /** Set by the worker's first task. */
  private volatile @Nullable OpenStore openStore;

  private Batch batch = new Batch();
  private boolean submitScheduled;
  private int pendingWriteCount;

  // Set by the workers.
  private volatile int bufferedEntryCount;
  private volatile boolean isFlushingFullBuffer;
  private volatile long storedBytes;
  private volatile int measuredTableCount;

  private long appliedIndex;
  private volatile boolean isCopyExpiryQueued;
  private long logTimeMillis;
  private long keyHorizonMillis;
  private long logBaseIndex;
  private EventLoop.@Nullable Timer copyExpiryTimer;

  /** A read that runs on the worker. */
  @FunctionalInterface
  public interface Query<T> {
    T readValue(StoreSchema schema) throws IOException;
  }

  /** A write that runs on the worker. */
  @FunctionalInterface
  public interface Write {
    void writeRecords(StoreSchema schema) throws IOException;
  }

  private record OpenStore(KeyValueStore tables, StoreSchema schema, StoreCopier copier) {}

  private static final class Batch {
    final List<Write> writes = new ArrayList<>();
    final List<byte[]> keys = new ArrayList<>();
    final List<Consumer<@Nullable KeyRecord>> keyCallbacks = new ArrayList<>();
    final List<Query<Runnable>> queries = new ArrayList<>();
    final List<Runnable> completionTasks = new ArrayList<>();
    int writtenRecordCount;
    long submitNanos;

    int getOperationCount() {
      return writtenRecordCount + keys.size() + queries.size();
    }
  }

  public ShardStore(
      int shard,
      EventLoop loop,
      Worker.Factory workers,
      KeyValueStore.Factory stores,
      CoordinatorConfig config,
      ShardMemory memory) {
    this.memory = memory;
    this.shard = shard;
    this.loop = loop;
    this.worker = workers.createWorker("shard-" + shard + "-store");
    this.maintenanceWorker = workers.createWorker("shard-" + shard + "-maintenance");
    this.filter = new KeyFilter(this::scanFilterSegments, memory.maxFilterBytes());
    this.hasPermanentKeys = config.hasPermanentKeys();
    this.keyGenerationMillis = config.getKeyGenerationMillis();
    this.logIndexesPerTable = config.getLogIndexesPerTable();
    worker.submit(
        () -> {
          KeyValueStore tables = stores.openStore(shard);
          StoreSchema schema = new StoreSchema(tables, config.getMinOpenEndedTableBytes());
          openStore = new OpenStore(tables, schema, new StoreCopier(tables, schema));
          tables.prefetchFilters();
          KeyValueStore.StoreFiles files = tables.getFiles();
          if (files != null) {
            maintenanceWorker.submit(() -> files.verifyNewestFiles(STARTUP_VERIFICATION_BYTES));
          }
          measureStoredBytes();
        });
  }

  /** Declares that the writes of all entries up to {@code index} are queued. */
  public void setApplied(long index, long logTimeMillis, long keyHorizonMillis) {
    if (appliedIndex == 0 && index > 0) {
      worker.submit(() -> getCopier().discardReceivedFiles());
    }
    this.appliedIndex = index;
    this.logTimeMillis = logTimeMillis;
    this.keyHorizonMillis = keyHorizonMillis;
    // A replica applies nothing while it receives a copy, so it then scans nothing.
    filter.maintainSegments(/* keysExpire= */ keyHorizonMillis > 0);
  }

  private void scanFilterSegments(
      int firstIndex, int maxWordCount, Consumer<FilterSegments.Scan> callback) {
    Worker.Task task =
        () -> {
          FilterSegments.Scan scan =
              FilterSegments.scanSegments(getTables(), firstIndex, maxWordCount);
          loop.execute(() -> callback.accept(scan));
        };
    submitBatch();
    worker.submit(() -> maintenanceWorker.submit(task));
  }

  /** Declares that the log no longer holds the entries up to {@code index}. */
  public void setLogBaseIndex(long index) {
    logBaseIndex = index;
  }

  /** Halts the node if the store lacks entries, since it would report committed keys as unused. */
  public void checkComplete(long snapshotIndex) {
    submitBatch();
    worker.submit(
        () -> {
          long completeIndex = getSchema().getCompleteIndex();
          if (completeIndex < snapshotIndex) {
            throw new KeyValueStore.CorruptStoreException(
                "The store of shard %d ends at log index %d, before its snapshot at %d"
                    .formatted(shard, completeIndex, snapshotIndex),
                null);
          }
        });
  }

  /** Must precede {@link #setApplied} for a snapshot, whose keys the log does not replay. */
  public void stampKeysThrough(long snapshotIndex, long snapshotLogTimeMillis) {
    worker.submit(() -> getSchema().stampKeysThrough(snapshotIndex, snapshotLogTimeMillis));
  }

  /**
   * Drops keys by a committed horizon that this replica has not applied. It need not be stored:
   * before this replica answers for a key, it either applies that horizon, or declares a loss,
   * after which no earlier key counts as unused.
   */
  public void dropExpiredKeys(long committedHorizonMillis) {
    if (committedHorizonMillis > keyHorizonMillis
        && submittedBatches.size() < MAX_QUEUED_BATCH_COUNT) {
      submitBatch(committedHorizonMillis);
    }
  }

  /** Queues {@link StoreCopier#expireCopy}, unless an earlier call is still queued. */
  public void expireCopy(long committedHorizonMillis, AppliedEntry leaderEntry) {
    if (!isCopyExpiryQueued) {
      isCopyExpiryQueued = true;
      worker.submit(
          () -> {
            isCopyExpiryQueued = false;
            getCopier().expireCopy(committedHorizonMillis, leaderEntry);
          });
    }
  }

  /** Stores each result of {@link StoreSchema#encodeKey} with the record at the same index. */
  public void putCommittedKeys(List<byte[]> keys, List<KeyRecord> records, long logTimeMillis) {
    keys.forEach(filter::addKey);
    queueWrite(
        schema -> {
          if (hasPermanentKeys) {
            schema.putOpenEndedKeys(keys, records, logTimeMillis);
          } else {
            long tableId = (logTimeMillis / keyGenerationMillis + 1) * keyGenerationMillis;
            schema.putGenerationKeys(tableId, keys, records, logTimeMillis);
          }
        },
        keys.size());
  }

  /** Stores {@code block} for as long as the log holds the entry at {@code logIndex}. */
  public void putLogIndexes(long producerId, int epoch, LogIndexBlock.Image block, long logIndex) {
    long endLogIndex = (logIndex / logIndexesPerTable + 1) * logIndexesPerTable;
    queueWrite(schema -> schema.putLogIndexes(endLogIndex, producerId, epoch, block));
  }

  public void putPermanentKey(String key, KeyRecord record) {
    byte[] storeKey = StoreSchema.encodeKey(key);
    filter.addKey(storeKey);
    queueWrite(
        schema ->
            schema.putKeys(StoreSchema.PERMANENT_TABLE_ID, List.of(storeKey), List.of(record)));
  }

  /** Queues a write. Nobody waits for it, so it leaves with the next read, tick or full batch. */
  public void queueWrite(Write write) {
    queueWrite(write, 1);
  }

  private void queueWrite(Write write, int recordCount) {
    batch.writes.add(write);
    batch.writtenRecordCount += recordCount;
    pendingWriteCount += recordCount;
    if (batch.getOperationCount() >= MAX_BATCH_OPERATIONS) {
      submitBatch();
    }
  }

  public void prefetchFilters() {
    worker.submit(() -> getTables().prefetchFilters());
  }

  /** Returns false only if {@link #readKey} would find nothing. */
  public boolean mayContainKey(String key) {
    return filter.mayContainKey(StoreSchema.encodeKey(key));
  }

  public void readKey(String key, Consumer<@Nullable KeyRecord> callback) {
    batch.keys.add(StoreSchema.encodeKey(key));
    batch.keyCallbacks.add(callback);
    scheduleSubmit();
  }

  /**
   * Reads a key unless the worker is busy, so that {@link #getStallNanos} reveals stalled reads.
   */
  public void probeReads() {
    if (submittedBatches.isEmpty()) {
      readKey("", record -> {});
    }
  }

  public <T> void runQuery(Query<T> query, Consumer<T> callback) {
    batch.queries.add(
        schema -> {
          T value = query.readValue(schema);
          return () -> callback.accept(value);
        });
    memory.requests().queries().reserveBytes(RequestBudgets.QUERY_BYTES);
    scheduleSubmit();
  }

  /** Runs {@code task} once every read that may miss the writes queued so far has been answered. */
  public void runAfterSubmittedReads(Runnable task) {
    if (submittedBatches.isEmpty()) {
      task.run();
    } else {
      submittedBatches.getLast().completionTasks.add(task);
    }
  }

  public long getStoredBytes() {
    return storedBytes;
  }

  /** Returns whether a request may wait for this store or for the log. */
  public boolean admitsQuery() {
    return !memory.requests().queries().isExhausted();
  }

  @Override
  public boolean isBacklogged() {
    long heapBytes =
        (long) pendingWriteCount * PENDING_WRITE_BYTES
            + (long) bufferedEntryCount * BUFFERED_ENTRY_BYTES;
    return heapBytes >= memory.maxWriteBytes() || bufferedEntryCount >= 2 * FLUSH_ENTRY_COUNT;
  }

  @Override
  public long getStallNanos() {
    Batch oldest = submittedBatches.peek();
    return oldest == null ? 0 : loop.getActiveNanos() - oldest.submitNanos;
  }

  /** Submits the queued operations. An empty batch still drops the expired keys. */
  public void submitBatch() {
    submitBatch(keyHorizonMillis);
  }

  private void submitBatch(long horizonMillis) {
    Batch submitted = batch;
    long index = appliedIndex;
    long baseIndex = logBaseIndex;
    batch = new Batch();
    submitted.submitNanos = loop.getActiveNanos();
    submittedBatches.add(submitted);
    worker.submit(() -> executeBatch(submitted, index, horizonMillis, baseIndex));
  }

  /** Submits the queued operations, unless the worker is busy. */
  public void submitBatchIfIdle() {
    if (submittedBatches.isEmpty()) {
      submitBatch();
    }
  }

  private void scheduleSubmit() {
    if (batch.getOperationCount() >= MAX_BATCH_OPERATIONS) {
      submitBatch();
    } else if (!submitScheduled && submittedBatches.size() < MAX_QUEUED_BATCH_COUNT) {
      submitScheduled = true;
      loop.runBeforeFlush(
          () -> {
            submitScheduled = false;
            submitBatch();
          });
    }
  }

  private void executeBatch(Batch submitted, long index, long horizonMillis, long baseIndex)
      throws IOException {
    StoreSchema schema = getSchema();
    for (Write write : submitted.writes) {
      write.writeRecords(schema);
    }
    schema.completeWrites(
        horizonMillis, baseIndex, getCopier().isCopyPending(index, horizonMillis));
    flushIfBufferIsFull();
    @Nullable KeyRecord[] keyRecords = schema.getKeys(submitted.keys);
    List<Runnable> queryCallbacks = new ArrayList<>(submitted.queries.size());
    for (Query<Runnable> query : submitted.queries) {
      queryCallbacks.add(query.readValue(schema));
    }
    schema.clearReadCache();
    // A full disk allows no flush, and its operator waits for the effect of a dropped table.
    if (submitted.getOperationCount() == 0
        && getTables().getTableIds().size() < measuredTableCount) {
      measureStoredBytes();
    }
    loop.executeUrgently(() -> completeBatch(submitted, keyRecords, queryCallbacks));
  }

  private void flushIfBufferIsFull() {
    boolean wasFlushing = isFlushingFullBuffer;
    bufferedEntryCount = getTables().getBufferedEntryCount();
    // A buffer that does not flush leaves half of the limit, so a backlog always ends.
    long maxEntryCount =
        Math.min(FLUSH_ENTRY_COUNT, memory.maxWriteBytes() / 2 / BUFFERED_ENTRY_BYTES);
    if (bufferedEntryCount >= maxEntryCount && !wasFlushing) {
      isFlushingFullBuffer = true;
      maintenanceWorker.submit(
          () -> {
            getTables().flushWrites();
            isFlushingFullBuffer = false;
          });
    }
  }

  private void completeBatch(
      Batch submitted, @Nullable KeyRecord[] keyRecords, List<Runnable> queryCallbacks) {
    pendingWriteCount -= submitted.writtenRecordCount;
    memory
        .requests()
        .queries()
        .releaseBytes((long) RequestBudgets.QUERY_BYTES * submitted.queries.size());
    for (int index = 0; index < keyRecords.length; index++) {
      submitted.keyCallbacks.get(index).accept(keyRecords[index]);
    }
    queryCallbacks.forEach(Runnable::run);
    check(submittedBatches.remove() == submitted, "Store batches completed out of order");
    submitted.completionTasks.forEach(Runnable::run);
    if (!batch.keys.isEmpty() || !batch.queries.isEmpty()) {
      scheduleSubmit();
    }
  }

  @Override
  public void flush(Runnable onDurable) {
    long index = appliedIndex;
    submitBatch();
    worker.submit(
        () -> {
          getSchema().advanceCompleteIndex(index);
          getSchema().advanceStampedIndex(index);
          maintenanceWorker.submit(
              () -> {
                getTables().flushWrites();
                measureStoredBytes();
                loop.execute(onDurable);
              });
        });
  }

  @Override
  public void readChunk(byte[] cursor, int maxBytes, Consumer<StateMachine.Chunk> callback) {
    long index = appliedIndex;
    FileRequest fileRequest = FileRequest.decodeCursor(cursor);
    long randomId = fileRequest == null ? 0 : loop.getRandom().nextLong();
    Worker.Task read =
        () -> {
          StateMachine.Chunk chunk = getCopier().readChunk(cursor, maxBytes, index, randomId);
          loop.execute(
              () -> {
                postponeCopyExpiry();
                callback.accept(chunk);
              });
          getCopier().prefetchRecords(chunk, maxBytes, index);
        };
    if (fileRequest instanceof FileRequest.ListFiles) {
      flush(() -> maintenanceWorker.submit(read));
    } else if (fileRequest != null && openStore != null) {
      maintenanceWorker.submit(read);
    } else {
      submitBatch();
      worker.submit(() -> maintenanceWorker.submit(read));
    }
  }

  private void postponeCopyExpiry() {
    if (copyExpiryTimer != null) {
      copyExpiryTimer.cancel();
    }
    copyExpiryTimer =
        loop.schedule(
            COPY_IDLE_TIMEOUT_NANOS, () -> maintenanceWorker.submit(getCopier()::endReading));
  }

  @Override
  public void findResumeCursor(byte[] cursor, long snapshotIndex, Consumer<byte[]> callback) {
    AppliedEntry applied = new AppliedEntry(appliedIndex, logTimeMillis);
    submitBatch(); // The copy omits the keys of the applied entries.
    worker.submit(
        () -> {
          byte[] resumed = getCopier().getResumeCursor(cursor, snapshotIndex, applied);
          loop.execute(() -> callback.accept(resumed));
        });
  }

  @Override
  public boolean needsSameSource(byte[] cursor) {
    return FileRequest.decodeCursor(cursor) != null;
  }

  /** It runs on the worker that drops expired tables, which must not see a half-imported one. */
  @Override
  public void writeChunk(StateMachine.Chunk chunk, Consumer<byte @Nullable []> callback) {
    AppliedEntry applied = new AppliedEntry(appliedIndex, logTimeMillis);
    filter.discardSegments();
    worker.submit(
        () -> {
          byte[] cursor = getCopier().writeChunk(chunk, applied);
          if (cursor == null) {
            getTables().prefetchFilters();
          }
          loop.execute(() -> callback.accept(cursor));
        });
  }

  private StoreCopier getCopier() {
    return requireNonNull(openStore).copier();
  }

  private void measureStoredBytes() throws IOException {
    List<Long> tableIds = getTables().getTableIds();
    long byteCount = 0;
    for (long tableId : tableIds) {
      byteCount += getTables().getTableBytes(tableId);
    }
    storedBytes = byteCount;
    measuredTableCount = tableIds.size();
  }

  private StoreSchema getSchema() {
    return requireNonNull(openStore).schema();
  }

  private KeyValueStore getTables() {
    return requireNonNull(openStore).tables();
  }
}
