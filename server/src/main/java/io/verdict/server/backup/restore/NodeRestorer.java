package io.verdict.server.backup.restore;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.net.EventLoop;
import io.verdict.runtime.Disk;
import io.verdict.runtime.KeyValueStore;
import io.verdict.runtime.Worker;
import io.verdict.server.backup.archive.AsyncArchive;
import io.verdict.server.backup.archive.ChainReader;
import io.verdict.server.backup.archive.GroupCopy;
import io.verdict.server.backup.call.Steps;
import io.verdict.server.controller.BackupMetadata;
import io.verdict.server.coordinator.BackupShard;
import io.verdict.server.partition.log.BackupPartition;
import io.verdict.server.raft.GroupLog;
import io.verdict.server.raft.LogStore;
import io.verdict.server.raft.StateMachine;
import io.verdict.server.wal.NodeStorage;
import io.verdict.server.wal.StorageConfig;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * Writes one node's replicas of a restore point into an empty data directory, through the storage
 * of a node. The restored cluster then declares the loss, as after an offline backup. It is
 * confined to its event loop.
 */
public final class NodeRestorer {
  private static final long POLL_NANOS = MILLISECONDS.toNanos(5);

  /**
   * The restore ends with a checkpoint, so that the node's first start replays no WAL, whatever its
   * heap is.
   */
  private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(1);

  private final Target target;
  private final RestoredCluster cluster;
  private final NodeStorage storage;
  private final LogStore store;
  private final Map<Integer, GroupImporter> importers = new TreeMap<>();

  /** The data directory of {@code nodeId}, and the threads that write it. */
  public record Target(
      int nodeId,
      Disk disk,
      KeyValueStore.Factory keyStores,
      StorageConfig config,
      EventLoop loop,
      Worker.Factory workers) {}

  private NodeRestorer(Target target, RestoredCluster cluster, NodeStorage storage) {
    this.target = target;
    this.cluster = cluster;
    this.storage = storage;
    store = storage.getLogStore(0);
    for (GroupCopy copy : cluster.point().groups()) {
      if (cluster.listHostIds(copy.groupId()).contains(target.nodeId())) {
        importers.put(
            copy.groupId(),
            new GroupImporter(copy, createMachine(copy), store, cluster.getGenerationId()));
      }
    }
  }

  /**
   * After a failure the directory has no identity, so no node uses its logs. {@code onProgress}
   * gets the bytes read so far.
   */
  public static CompletableFuture<Void> restoreNode(
      AsyncArchive archive, RestoredCluster cluster, Target target, LongConsumer onProgress) {
    int nodeId = target.nodeId();
    if (!cluster.point().controllerIds().contains(nodeId)
        && !cluster.listBrokerIds().contains(nodeId)) {
      return CompletableFuture.failedFuture(
          new IllegalArgumentException(
              "The restore point has the controllers %s and the brokers %s, but no node %d"
                  .formatted(cluster.point().controllerIds(), cluster.listBrokerIds(), nodeId)));
    }

    return archive
        .submitCall(
            unused ->
                NodeStorage.open(
                    target.disk(),
                    target.workers(),
                    List.of(target.loop()),
                    createConfig(target.config())))
        .thenCompose(
            storage ->
                new NodeRestorer(target, cluster, storage)
                    .importGroups(archive, onProgress)
                    .thenCompose(
                        unused ->
                            archive.submitCall(
                                blocking -> {
                                  storage.close();
                                  cluster.writeIdentity(target.disk(), nodeId);
                                  return storage;
                                })))
        .thenRun(() -> {});
  }

  private static StorageConfig createConfig(StorageConfig config) {
    return new StorageConfig(
        config.walFileBytes(),
        config.checkpointBytes(),
        CHECKPOINT_INTERVAL,
        config.snapshotsPerIteration(),
        config.cacheBytes(),
        config.chunkBytes(),
        config.segmentBytes(),
        config.indexIntervalBytes(),
        config.reserveBytes());
  }

  private StateMachine createMachine(GroupCopy copy) {
    int groupId = copy.groupId();
    if (GroupIds.isShard(groupId)) {
      return new BackupShard(
          GroupIds.getShard(groupId),
          cluster.point().origin().shardCount(),
          copy.baseIndex(),
          target.loop(),
          target.workers(),
          target.keyStores());
    }
    return groupId == GroupIds.METADATA
        ? new BackupMetadata()
        : new BackupPartition(copy.baseIndex());
  }

  private CompletableFuture<Void> importGroups(AsyncArchive archive, LongConsumer onProgress) {
    storage.enableCheckpoints();
    ChainReader reader = new ChainReader(archive, cluster.point(), importers::containsKey);
    return reader
        .readPieces(
            piece -> {
              onProgress.accept(reader.getReadBytes());
              GroupImporter importer = requireNonNull(importers.get(piece.groupId()));
              return importer
                  .importPiece(piece)
                  .thenCompose(
                      unused ->
                          waitWhile(
                              () ->
                                  store.isBacklogged()
                                      || (importer.machine instanceof BackupShard shard
                                          && shard.pollBacklog())));
            })
        .thenCompose(
            unused ->
                Steps.runForEach(
                    importers.entrySet(),
                    1,
                    group -> completeGroup(group.getKey(), group.getValue())))
        .thenCompose(unused -> checkpointLogs());
  }

  private CompletableFuture<Void> checkpointLogs() {
    CompletableFuture<Void> synced = new CompletableFuture<>();
    long lastSyncNumber = store.requestSync();
    store.setSyncListener(
        syncNumber -> {
          if (syncNumber >= lastSyncNumber) {
            synced.complete(null);
          }
        });
    return waitWhile(
        () -> {
          // A checkpoint that was running has the last entries, but leaves their WAL. Only a change
          // starts another.
          store.getLogs().stream().limit(1).forEach(GroupLog::invalidateSnapshot);
          return !synced.isDone() || storage.getMetrics().uncheckpointedBytes() > 0;
        });
  }

  private CompletableFuture<Void> completeGroup(int groupId, GroupImporter importer) {
    if (importer.machine instanceof BackupMetadata metadata) {
      importer.appendEntry(
          LogEntry.Type.COMMAND, metadata.createRegistrations(cluster::getDirectoryId));
    }
    importer.appendEntry(LogEntry.Type.MEMBERSHIP, cluster.createMembership(groupId).encode());

    CompletableFuture<Void> flushed = new CompletableFuture<>();
    importer.flushExternalState(() -> flushed.complete(null));
    return waitWhile(() -> !flushed.isDone());
  }

  /** Storage retries on a full disk without a limit, so that ends the restore. */
  private CompletableFuture<Void> waitWhile(BooleanSupplier condition) {
    return Steps.repeatWhile(
        () -> store.isDiskFull() || condition.getAsBoolean(),
        () ->
            store.isDiskFull()
                ? CompletableFuture.failedFuture(
                    new Disk.DiskFullException(
                        "The data directory's free space is below the reserve of a node"))
                : Steps.completeAfter(target.loop(), POLL_NANOS));
  }
}
