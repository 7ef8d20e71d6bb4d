package io.verdict.server.backup.restore;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Sets;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.net.EventLoop;
import io.verdict.runtime.Disk;
import io.verdict.runtime.KeyValueStore;
import io.verdict.runtime.Worker;
import io.verdict.server.backup.archive.Archive;
import io.verdict.server.backup.archive.ArchiveException;
import io.verdict.server.backup.archive.AsyncArchive;
import io.verdict.server.backup.archive.ChainReader;
import io.verdict.server.backup.archive.GroupCopy;
import io.verdict.server.backup.archive.Manifest;
import io.verdict.server.backup.archive.Origin;
import io.verdict.server.backup.call.Steps;
import io.verdict.server.controller.BackupMetadata;
import io.verdict.server.coordinator.BackupShard;
import io.verdict.server.identity.RestoreInProgress;
import io.verdict.server.partition.log.BackupPartition;
import io.verdict.server.raft.GroupLog;
import io.verdict.server.raft.LogStore;
import io.verdict.server.raft.StateMachine;
import io.verdict.server.wal.NodeStorage;
import io.verdict.server.wal.StorageConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * Writes one node's replicas into its data directory, through the storage of a node. It continues
 * from whatever that storage holds, so it resumes after a crash, and advances from one restore
 * point to the next. It is confined to its event loop.
 */
public final class NodeRestorer {
  private static final long POLL_NANOS = MILLISECONDS.toNanos(5);

  /**
   * The restore ends with a checkpoint, so that the node's first start replays no WAL, whatever its
   * heap is.
   */
  private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(2);

  private final AsyncArchive archive;
  private final Target target;
  private final int shardCount;
  private final NodeStorage storage;
  private final LogStore store;
  private final Map<Integer, GroupImporter> importers = new TreeMap<>();

  /**
   * The data directory of {@code nodeId}, and the threads that write it.
   *
   * @param onProgress gets the bytes that were read for the current restore point
   */
  public record Target(
      int nodeId,
      Disk disk,
      KeyValueStore.Factory keyStores,
      StorageConfig config,
      EventLoop loop,
      Worker.Factory workers,
      LongConsumer onProgress) {}

  private NodeRestorer(AsyncArchive archive, Target target, int shardCount, NodeStorage storage) {
    this.archive = archive;
    this.target = target;
    this.shardCount = shardCount;
    this.storage = storage;
    store = storage.getLogStore(0);
    store.getLogs().forEach(log -> getImporter(log.getGroupId()).recoverLog(log));
    storage.enableCheckpoints();
  }

  /** Restores {@code point}. The cluster then declares the loss, as after an offline backup. */
  public static CompletableFuture<RestoredCluster> restoreNode(
      AsyncArchive archive, Manifest point, Target target) {
    return new MetadataReader(archive)
        .readCluster(point, /* isLossless= */ false)
        .thenCompose(
            cluster -> {
              cluster.checkMember(target.nodeId());
              return openDirectory(
                      archive, target, point.origin(), createMarker(point, target.nodeId()))
                  .thenCompose(restorer -> restorer.completeDirectory(cluster))
                  .thenApply(unused -> cluster);
            });
  }

  /** Deletes what a restore of {@code point} has written, and nothing else. It blocks. */
  public static void discardRestore(Disk disk, Manifest point, int nodeId) throws IOException {
    if (createMarker(point, nodeId).equals(RestoreInProgress.FILE.readOptionalRecord(disk))) {
      for (String name : disk.listDirectory("")) {
        if (!isIgnored(name)) {
          disk.delete(name);
        }
      }
      disk.syncDirectory("");
      RestoreInProgress.FILE.deleteRecord(disk);
    }
  }

  private static RestoreInProgress createMarker(Manifest point, int nodeId) {
    return createMarker(
        nodeId, "the restore point " + point.id(), point.origin(), Archive.computeChecksum(point));
  }

  /** A rollback keeps the origin, so only {@code backupId} tells its two histories apart. */
  static RestoreInProgress createMarker(int nodeId, String purpose, Origin origin, long backupId) {
    return new RestoreInProgress(
        nodeId,
        "%s of cluster %s (history %x)".formatted(purpose, origin.clusterId(), origin.historyId()),
        backupId);
  }

  /** The directory must be empty, or hold an incomplete restore with the same {@code marker}. */
  static CompletableFuture<NodeRestorer> openDirectory(
      AsyncArchive archive, Target target, Origin origin, RestoreInProgress marker) {
    return archive
        .submitCall(
            unused -> {
              markDirectory(target.disk(), marker);
              return NodeStorage.open(
                  target.disk(),
                  target.workers(),
                  List.of(target.loop()),
                  createConfig(target.config()));
            })
        .thenApply(storage -> new NodeRestorer(archive, target, origin.shardCount(), storage));
  }

  /** Returns whether this directory has an entry that {@code point} lacks, or would rewrite. */
  boolean isBeyond(Manifest point) {
    return point.groups().stream()
        .anyMatch(
            copy -> {
              GroupImporter importer = importers.get(copy.groupId());
              return importer != null && importer.getAppliedIndex() > copy.lowerIndex();
            });
  }

  /** Imports all entries of {@code cluster}, whose chain must have a later restore point. */
  CompletableFuture<Void> followCluster(RestoredCluster cluster) {
    return importGroups(cluster, /* isLast= */ false)
        .thenRun(
            () -> {
              importers.values().forEach(GroupImporter::rollDeletedSegment);
              store.requestSync();
            });
  }

  /** Makes the directory that of a node of {@code cluster}, and closes it. */
  CompletableFuture<Void> completeDirectory(RestoredCluster cluster) {
    return importGroups(cluster, /* isLast= */ true)
        .thenCompose(
            unused ->
                Steps.runForEach(listCopies(cluster), 1, copy -> completeGroup(cluster, copy)))
        .thenCompose(unused -> checkpointLogs())
        .thenCompose(
            unused ->
                archive.submitCall(
                    blocking -> {
                      storage.close();
                      cluster.writeIdentity(target.disk(), target.nodeId());
                      RestoreInProgress.FILE.deleteRecord(target.disk());
                      return cluster;
                    }))
        .thenRun(() -> {});
  }

  private static void markDirectory(Disk disk, RestoreInProgress marker) throws IOException {
    RestoreInProgress stored = RestoreInProgress.FILE.readOptionalRecord(disk);
    if (stored == null && disk.listDirectory("").stream().allMatch(NodeRestorer::isIgnored)) {
      RestoreInProgress.FILE.writeRecord(disk, marker);
    } else if (!marker.equals(stored)) {
      throw new ArchiveException(
          "The data directory is not empty%s; move it aside, or choose another directory"
              .formatted(
                  stored == null
                      ? ""
                      : ": it has a part of node %d of %s%s"
                          .formatted(
                              stored.nodeId(),
                              stored.source(),
                              stored.source().equals(marker.source())
                                      && stored.backupId() != marker.backupId()
                                  ? " from another backup"
                                  : "")));
    }
  }

  private static boolean isIgnored(String fileName) {
    return fileName.equals("lost+found") || fileName.startsWith(RestoreInProgress.FILE.path());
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

  private GroupImporter getImporter(int groupId) {
    return importers.computeIfAbsent(
        groupId, unused -> new GroupImporter(groupId, createMachine(groupId), store));
  }

  private StateMachine createMachine(int groupId) {
    if (GroupIds.isShard(groupId)) {
      return new BackupShard(
          GroupIds.getShard(groupId),
          shardCount,
          target.loop(),
          target.workers(),
          target.keyStores());
    }
    return groupId == GroupIds.METADATA ? new BackupMetadata() : new BackupPartition();
  }

  private List<GroupCopy> listCopies(RestoredCluster cluster) {
    return cluster.point().groups().stream()
        .filter(copy -> cluster.listHostIds(copy.groupId()).contains(target.nodeId()))
        .toList();
  }

  private CompletableFuture<Void> importGroups(RestoredCluster cluster, boolean isLast) {
    Map<Integer, Long> appliedIndexes = new TreeMap<>();
    for (GroupCopy copy : listCopies(cluster)) {
      GroupImporter importer = getImporter(copy.groupId());
      importer.setTarget(copy, isLast);
      appliedIndexes.put(copy.groupId(), importer.getAppliedIndex());
    }
    for (int groupId : List.copyOf(Sets.difference(importers.keySet(), appliedIndexes.keySet()))) {
      if (GroupIds.isPartition(groupId)) {
        importers.remove(groupId);
        store.deleteLog(groupId);
      } else {
        throw new IllegalArgumentException(
            "Node %d is no longer a controller of the primary cluster. Empty its data directory"
                .formatted(target.nodeId()));
      }
    }

    ChainReader reader = new ChainReader(archive, cluster.point(), appliedIndexes);
    return reader.readPieces(
        piece -> {
          target.onProgress().accept(reader.getReadBytes());
          GroupImporter importer = getImporter(piece.groupId());
          return importer
              .importPiece(piece)
              .thenCompose(
                  unused ->
                      waitWhile(
                          () ->
                              store.isBacklogged()
                                  || (importer.machine instanceof BackupShard shard
                                      && shard.pollBacklog())));
        });
  }

  private CompletableFuture<Void> completeGroup(RestoredCluster cluster, GroupCopy copy) {
    GroupImporter importer = getImporter(copy.groupId());
    long index = copy.endIndex();
    if (importer.machine instanceof BackupMetadata metadata) {
      importer.appendEntry(
          ++index, LogEntry.Type.COMMAND, metadata.createStartCommand(cluster::getDirectoryId));
    }
    importer.appendEntry(
        index + 1, LogEntry.Type.MEMBERSHIP, cluster.createMembership(copy.groupId()).encode());

    CompletableFuture<Void> flushed = importer.flushKeys();
    return waitWhile(() -> !flushed.isDone());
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
          List<GroupLog> logs = store.getLogs();
          logs.stream().limit(1).forEach(GroupLog::invalidateSnapshot);
          return !synced.isDone()
              || (!logs.isEmpty() && storage.getMetrics().uncheckpointedBytes() > 0);
        });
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
