package io.verdict.server.identity;

import io.verdict.protocol.message.LossMessage.Generation;
import io.verdict.protocol.message.NodeMessage.Evidence;
import io.verdict.protocol.message.NodeMessage.Founding;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.runtime.Disk;
import io.verdict.server.wal.CorruptStorageException;
import io.verdict.server.wal.NodeStorage;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's data directory: its identity and its recovered logs. Methods that throw {@link
 * IOException} block, and one thread at a time calls them; any thread may call the others.
 */
public final class DataDirectory {
  /** The subdirectory of the coordinator's key-value stores. */
  public static final String STATE_DIRECTORY = "state";

  private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);
  private static final String CHECKPOINT_DIRECTORY = "checkpoint";
  public static final List<String> LOG_DIRECTORIES =
      List.of("wal", CHECKPOINT_DIRECTORY, "segments", STATE_DIRECTORY);

  private final Disk disk;
  private final StorageOpener storageOpener;
  private final RandomGenerator random;
  private final IncarnationKey incarnationKey;
  private final long incarnationId;
  private final Set<Long> backupIncarnationIds;
  private final Set<Long> excludedIncarnationIds = new ConcurrentSkipListSet<>();
  private final @Nullable RestoreMarker restoreMarker;
  private final List<Long> earlierDirectoryIds;
  private volatile boolean isClusterRestored;
  private volatile DirectoryIdentity identity;
  private volatile NodeStorage storage;
  private volatile Generation generation;
  private volatile @Nullable StagedRecovery stagedRecovery;

  /** Recovers the logs in the directory. */
  @FunctionalInterface
  public interface StorageOpener {
    NodeStorage openStorage() throws IOException;
  }

  /** Recovers the directory. One that is empty, corrupt or known to be old becomes a new member. */
  public DataDirectory(Disk disk, int nodeId, RandomGenerator random, StorageOpener storageOpener)
      throws IOException {
    this.disk = disk;
    this.storageOpener = storageOpener;
    this.random = random;

    // A previous run may have renamed the identity file without syncing the directory.
    disk.syncDirectory("");
    RestoreInProgress.checkAbsence(disk);
    DirectoryIdentity storedIdentity = DirectoryIdentity.FILE.readRecord(disk);
    if (storedIdentity != null && storedIdentity.nodeId() != nodeId) {
      throw new IOException(
          "The data directory belongs to node.id=%d, not node.id=%d"
              .formatted(storedIdentity.nodeId(), nodeId));
    }
    incarnationKey = IncarnationKey.readOrCreateKey(disk, random);
    incarnationId =
        incarnationKey.drawIncarnationId(
            random, storedIdentity == null ? Set.of() : storedIdentity.endPositions().keySet());
    backupIncarnationIds = BackupRuns.readIncarnationIds(disk);
    backupIncarnationIds.forEach(this::excludeRun);
    isClusterRestored = !backupIncarnationIds.isEmpty();
    EarlierDirectories earlier = EarlierDirectories.FILE.readRecord(disk);
    earlierDirectoryIds = earlier == null ? List.of() : earlier.directoryIds();
    identity =
        storedIdentity != null
            ? storedIdentity
            : new DirectoryIdentity(nodeId, createDirectoryId(), null, Map.of(), true);
    StagedRecovery staged = StagedRecovery.FILE.readOptionalRecord(disk);
    if (staged != null && (staged.isActivating(disk) || identity.founding() == null)) {
      staged.activateRecovery(disk, hasInspectedLogs(staged));
      staged = null;
    }
    stagedRecovery = staged;
    generation = staged != null ? staged.generation() : GenerationFile.readGeneration(disk);
    storage = recoverStorage();
    if (staged != null
        && hasInspectedLogs(staged)
        && staged.walPosition() != storage.getRecoveredWalPosition()) {
      throw new IOException(
          "The logs have changed since `verdict recover` inspected them. Plan the recovery again, or run `verdict recover cancel`");
    }
    restoreMarker = RestoreMarker.FILE.readOptionalRecord(disk);
  }

  /** Returns null until the node has founded or joined a cluster. A staged recovery counts. */
  public @Nullable Generation getGeneration() {
    return identity.founding() == null ? null : generation;
  }

  public boolean hasStagedRecovery() {
    return stagedRecovery != null;
  }

  /** Applies the staged recovery, if there is one. The node must not have used its storage yet. */
  public void activateStagedRecovery() throws IOException {
    StagedRecovery staged = stagedRecovery;
    if (staged != null) {
      LOG.warn(
          "Starting generation {}, which changes {} logs",
          Long.toHexString(staged.generation().id()),
          staged.edits().size());
      storage.close();
      staged.activateRecovery(disk, hasInspectedLogs(staged));
      storage = recoverStorage();
      stagedRecovery = null;
    }
  }

  private boolean hasInspectedLogs(StagedRecovery staged) {
    return staged.directoryId() == identity.directoryId() && !identity.suspect();
  }

  /** Returns whether a recovery has continued this directory's history in {@code other}. */
  public boolean isSupersededBy(Generation other) {
    // A restore returns to an earlier generation. Only a run after that restore then identifies it.
    return other.ancestorIds().contains(generation.id())
        && (getRestoreMarker() == null
            || other.lastIncarnationIds().stream()
                .anyMatch(id -> containsPosition(new Evidence(id, 0)) && !isBackupRun(id)));
  }

  public NodeStorage getStorage() {
    return storage;
  }

  /** Returns null until the node has founded or joined a cluster. */
  public @Nullable Founding getFounding() {
    return identity.founding();
  }

  /** Returns null unless the logs come from a backup. */
  public @Nullable RestoreMarker getRestoreMarker() {
    return restoreMarker != null && restoreMarker.directoryId() == identity.directoryId()
        ? restoreMarker
        : null;
  }

  public NodeIdentity getNodeIdentity() {
    DirectoryIdentity current = identity;
    Founding founding = current.founding();
    return new NodeIdentity(
        founding == null ? NodeIdentity.UNKNOWN_CLUSTER_ID : founding.clusterId(),
        current.nodeId(),
        current.directoryId(),
        incarnationId);
  }

  /** Returns whether a run of any node precedes the backup from which this node was restored. */
  public boolean isBackupRun(long otherIncarnationId) {
    return backupIncarnationIds.contains(otherIncarnationId);
  }

  /** As {@link #isBackupRun}, but also for the backups of the nodes that answered at this start. */
  public boolean isExcludedRun(long otherIncarnationId) {
    return excludedIncarnationIds.contains(otherIncarnationId);
  }

  /**
   * Returns whether this node was restored, or one that answered at this start knew of a restore.
   */
  public boolean isClusterRestored() {
    return isClusterRestored;
  }

  public void markClusterRestored() {
    isClusterRestored = true;
  }

  public boolean hasJoinedAfter(NodeIdentity node) {
    return earlierDirectoryIds.contains(node.directoryId());
  }

  public void storeEarlierDirectories(List<Long> directoryIds) throws IOException {
    Set<Long> allIds = new TreeSet<>(directoryIds);
    allIds.addAll(earlierDirectoryIds);
    try {
      EarlierDirectories.FILE.writeRecord(disk, new EarlierDirectories(List.copyOf(allIds)));
    } catch (Disk.DiskFullException exception) {
      LOG.warn("Cannot store the ids of earlier directories: {}", exception.getMessage());
    }
  }

  public List<Long> listExcludedRuns() {
    return List.copyOf(excludedIncarnationIds);
  }

  public void excludeRun(long otherIncarnationId) {
    excludedIncarnationIds.add(otherIncarnationId);
    excludedIncarnationIds.add(NodeIdentity.invalidateIncarnationId(otherIncarnationId));
  }

  /** A run that has connected to this node belongs to its cluster, unless it precedes a backup. */
  public void admitRun(long otherIncarnationId) {
    if (!isBackupRun(otherIncarnationId) && excludedIncarnationIds.remove(otherIncarnationId)) {
      excludedIncarnationIds.remove(NodeIdentity.invalidateIncarnationId(otherIncarnationId));
    }
  }

  /** Records that this run is about to exit, for {@code verdict backup verify}. */
  public void markStopped() throws IOException {
    StopMarker.FILE.writeRecord(disk, new StopMarker(incarnationId));
  }

  /** Returns whether this directory is a copy from before one of its own runs. */
  public boolean hasLostRun(long otherIncarnationId) {
    return incarnationKey.hasSigned(otherIncarnationId)
        && !containsPosition(new Evidence(otherIncarnationId, 0));
  }

  /** Records that the shards have declared the loss of a run, so that it causes no second one. */
  public synchronized void recordLostRun(long lostIncarnationId) throws IOException {
    if (hasLostRun(lostIncarnationId)) {
      try {
        writeIdentity(identity.addLostRuns(Set.of(lostIncarnationId)));
      } catch (Disk.DiskFullException exception) {
        LOG.warn("Cannot record a lost run: {}", exception.getMessage());
      }
    }
  }

  public boolean containsPosition(Evidence evidence) {
    return identity.containsPosition(evidence);
  }

  /**
   * Returns whether a restore separates this directory from the run that {@code evidence} names.
   * That shows a conflict, but not which of the two nodes has the abandoned history.
   */
  public boolean isOfOtherHistory(Evidence evidence) {
    // A copy from before the key existed cannot have signed the runs that it lacks.
    return !containsPosition(evidence)
        && !incarnationKey.hasSigned(evidence.incarnationId())
        && (getRestoreMarker() != null || identity.hasLatestWritesFrom(incarnationKey::hasSigned));
  }

  public void joinCluster(Founding founding, Generation joinedGeneration) throws IOException {
    GenerationFile.writeGeneration(disk, joinedGeneration);
    generation = joinedGeneration;
    writeIdentity(identity.joinCluster(founding));
  }

  /** Makes the next recovery set the logs aside. Any thread of a serving node may call it. */
  public synchronized void markSuspect() throws IOException {
    writeIdentity(identity.markSuspect());
  }

  /** Sets the logs aside and continues, empty, under a new directory id. */
  public void becomeNewMember() throws IOException {
    markSuspect();
    storage.close();
    storage = recoverStorage();
  }

  /**
   * Gives up this directory's votes, and keeps its logs. If it is an undetected old copy, a witness
   * that returns later then cannot discard what it stores from now on.
   */
  public void renewDirectoryId() throws IOException {
    writeIdentity(identity.withDirectoryId(createDirectoryId()));
  }

  private NodeStorage recoverStorage() throws IOException {
    // A run is recorded only after its storage has a checkpoint.
    if (!identity.endPositions().isEmpty() && !disk.exists(CHECKPOINT_DIRECTORY)) {
      markSuspect();
    }
    if (identity.suspect()) {
      archiveLogs();
    }
    NodeStorage recoveredStorage;
    try {
      recoveredStorage = storageOpener.openStorage();
    } catch (CorruptStorageException exception) {
      LOG.error("The logs are corrupt: {}", exception.getMessage());
      markSuspect();
      archiveLogs();
      recoveredStorage = storageOpener.openStorage();
    }
    writeIdentity(identity.startRun(incarnationId, recoveredStorage.getRecoveredWalPosition()));
    return recoveredStorage;
  }

  /** Repeatable after a crash, because the identity stays suspect until every move is durable. */
  private void archiveLogs() throws IOException {
    String target = "suspect-" + Long.toHexString(identity.directoryId());
    for (String name : LOG_DIRECTORIES) {
      if (disk.exists(name)) {
        LOG.warn("Moving '{}' into '{}'; this node rejoins as a new member", name, target);
        DirectoryIdentity.FILE.withPath(target + "/identity").writeRecord(disk, identity);
        disk.rename(name, target + "/" + name);
        disk.syncDirectory(target);
        disk.syncDirectory("");
      }
    }
    writeIdentity(
        new DirectoryIdentity(
                identity.nodeId(), createDirectoryId(), identity.founding(), Map.of(), false)
            .addLostRuns(identity.endPositions().keySet()));
  }

  private long createDirectoryId() {
    return random.nextLong(1, Long.MAX_VALUE);
  }

  private void writeIdentity(DirectoryIdentity newIdentity) throws IOException {
    DirectoryIdentity.FILE.writeRecord(disk, newIdentity);
    identity = newIdentity;
  }
}
