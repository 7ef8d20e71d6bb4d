package io.verdict.server.recovery.backup;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.google.common.io.MoreFiles;
import io.verdict.protocol.log.GroupIds;
import io.verdict.runtime.Disk;
import io.verdict.runtime.FileDisk;
import io.verdict.runtime.ReadOnlyDisk;
import io.verdict.server.identity.DataDirectory;
import io.verdict.server.identity.DirectoryIdentity;
import io.verdict.server.identity.GenerationFile;
import io.verdict.server.identity.RestoreMarker;
import io.verdict.server.identity.StagedRecovery;
import io.verdict.server.identity.StopMarker;
import io.verdict.server.recovery.plan.Findings.UndeliveredBatch;
import io.verdict.server.recovery.rollback.PositionStore;
import io.verdict.server.wal.OfflineLogReader;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A directory with copies of the data directories of a cluster's nodes, all from one time at which
 * every node was stopped. Each is in {@code node-ID/data}, beside its {@link BackupManifest}. Every
 * method blocks.
 */
public record ClusterBackup(Path directory) {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterBackup.class);
  private static final String DATA_DIRECTORY = "data";

  /**
   * The contents of a backup.
   *
   * @param missingNodeIds the nodes that those in the backup know, and that are not in it
   * @param unstoppedNodeIds the nodes whose copies do not show that they had stopped
   * @param mismatchedNodeIds the nodes that the controllers' logs know by another directory id
   */
  public record Summary(
      List<Integer> nodeIds,
      List<Integer> missingNodeIds,
      List<Integer> unstoppedNodeIds,
      List<Integer> mismatchedNodeIds,
      Instant creationTime) {}

  /** Adds a stopped node, and returns its id. */
  public int addNode(Path dataDirectory) throws IOException {
    if (!Files.exists(dataDirectory.resolve(DirectoryIdentity.FILE.path()))) {
      throw new IllegalArgumentException(dataDirectory + " is not a node's data directory");
    }
    try (FileDisk source = FileDisk.open(dataDirectory)) {
      DirectoryIdentity identity = DirectoryIdentity.FILE.readRequiredRecord(source);
      if (identity.suspect()) {
        throw new IOException(
            dataDirectory + " is marked as old or corrupt; start its node to rebuild it");
      }
      if (source.exists(StagedRecovery.FILE.path())) {
        throw new IOException(
            dataDirectory
                + " has a recovery plan that it has not activated; start its node, or run `verdict recover cancel`");
      }
      OfflineLogReader reader = OfflineLogReader.open(source);
      long walPosition = reader.getWalPosition();
      PositionStore.Contents witnesses = PositionStore.readContents(source);
      List<String> paths = listDataFiles(source);
      checkRequiredFiles(dataDirectory, reader, Set.copyOf(paths));
      long nowMillis = System.currentTimeMillis();
      try (FileDisk part = openEmptyDirectory(getNodeDirectory(identity.nodeId()));
          FileDisk copy = openEmptyDirectory(part.getRoot().resolve(DATA_DIRECTORY))) {
        // The logs hold records and credentials.
        Files.setPosixFilePermissions(copy.getRoot(), PosixFilePermissions.fromString("rwx------"));
        Map<String, String> checksums = copyFiles(source.getRoot(), paths, copy);
        RestoreMarker.markCopy(copy, nowMillis);
        String markerPath = RestoreMarker.FILE.path();
        checksums.put(markerPath, computeChecksum(copy.getRoot().resolve(markerPath)));
        BackupManifest.FILE.writeRecord(
            part,
            new BackupManifest(nowMillis, identity.endRun(walPosition), witnesses, checksums));
      }
      return identity.nodeId();
    }
  }

  /** Checks that the nodes' parts are complete, and are of one cluster at one time. */
  public Summary checkManifests() throws IOException {
    List<BackupManifest> manifests = new ArrayList<>();
    for (Path path : MoreFiles.listFiles(directory)) {
      if (path.getFileName().toString().matches("node-\\d+")) {
        manifests.add(BackupManifest.readManifest(path));
      }
    }
    if (manifests.isEmpty()) {
      throw new IllegalArgumentException(directory + " holds no backup");
    }
    Set<Integer> witnessedNodeIds = new TreeSet<>();
    for (BackupManifest manifest : manifests) {
      witnessedNodeIds.addAll(manifest.witnesses().addressByNodeId().keySet());
      for (BackupManifest other : manifests) {
        manifest.checkConsistent(other);
      }
    }
    List<Integer> nodeIds = manifests.stream().map(BackupManifest::getNodeId).sorted().toList();
    RestorePlan plan = createRestorePlan(nodeIds);
    Set<Integer> missingNodeIds = plan.listClusterNodeIds(witnessedNodeIds);
    missingNodeIds.removeAll(nodeIds);
    long creationMillis =
        manifests.stream().mapToLong(BackupManifest::wallClockMillis).min().orElseThrow();
    List<Integer> unstoppedNodeIds = new ArrayList<>();
    for (int nodeId : nodeIds) {
      if (!StopMarker.isStopped(openPart(nodeId))) {
        unstoppedNodeIds.add(nodeId);
      }
    }
    return new Summary(
        nodeIds,
        List.copyOf(missingNodeIds),
        unstoppedNodeIds,
        plan.listMismatchedNodeIds(),
        Instant.ofEpochMilli(creationMillis));
  }

  /** Reads every file of one node, and compares its checksum. */
  public void checkFiles(int nodeId) throws IOException {
    checkFiles(nodeId, path -> true);
  }

  private void checkFiles(int nodeId, Predicate<String> pathFilter) throws IOException {
    Path source = getNodeDirectory(nodeId).resolve(DATA_DIRECTORY);
    for (Map.Entry<String, String> file :
        BackupManifest.readManifest(getNodeDirectory(nodeId)).checksums().entrySet()) {
      Path path = source.resolve(file.getKey());
      if (pathFilter.test(file.getKey()) && !computeChecksum(path).equals(file.getValue())) {
        throw new IOException(path + " does not match its checksum");
      }
    }
  }

  /**
   * Copies one node into {@code dataDirectory}, which must be empty. Returns the result of {@link
   * RestorePlan#adjustDirectory}.
   */
  public List<UndeliveredBatch> restoreNode(int nodeId, Path dataDirectory) throws IOException {
    Path source = getNodeDirectory(nodeId).resolve(DATA_DIRECTORY);
    Set<String> paths =
        new TreeSet<>(BackupManifest.readManifest(getNodeDirectory(nodeId)).checksums().keySet());
    try (FileDisk target = openEmptyDirectory(dataDirectory)) {
      checkFiles(nodeId);
      // A node serves no logs without their identity, so an interrupted restore is never used.
      String identityPath = DirectoryIdentity.FILE.path();
      paths.remove(identityPath);
      copyFiles(source, paths, target);
      List<UndeliveredBatch> undeliveredBatches =
          createRestorePlan(checkManifests().nodeIds()).adjustDirectory(target);
      copyFiles(source, List.of(identityPath), target);
      return undeliveredBatches;
    }
  }

  /** Treats a damaged part as missing, since a shortened log would hide acknowledged entries. */
  private RestorePlan createRestorePlan(List<Integer> nodeIds) throws IOException {
    RestorePlan plan = new RestorePlan();
    for (int nodeId : nodeIds) {
      Disk part = openPart(nodeId);
      try {
        boolean isController = !RestoreMarker.FILE.readRequiredRecord(part).lastTerms().isEmpty();
        checkFiles(
            nodeId,
            path -> !path.contains("/") || (isController && path.matches("(wal|checkpoint)/.*")));
      } catch (IOException exception) {
        LOG.warn("Ignoring the damaged backup of node {}: {}", nodeId, exception.toString());
        continue;
      }
      plan.addPart(part);
    }
    return plan;
  }

  private Disk openPart(int nodeId) {
    return new ReadOnlyDisk(getNodeDirectory(nodeId).resolve(DATA_DIRECTORY));
  }

  private Path getNodeDirectory(int nodeId) {
    return directory.resolve("node-" + nodeId);
  }

  private static FileDisk openEmptyDirectory(Path path) throws IOException {
    FileDisk disk = FileDisk.open(path);
    if (!disk.listDirectory("").stream().allMatch("lost+found"::equals)) {
      disk.close();
      throw new IOException(path + " is not empty; move it aside, or choose another directory");
    }
    return disk;
  }

  private static List<String> listDataFiles(FileDisk source) throws IOException {
    List<String> names = new ArrayList<>(DataDirectory.LOG_DIRECTORIES);
    names.addAll(
        List.of(
            PositionStore.FILE.path(),
            StopMarker.FILE.path(),
            GenerationFile.FILE.path(),
            DirectoryIdentity.FILE.path()));
    List<String> paths = new ArrayList<>();
    // A listing includes a dangling link, which a test for existence would omit.
    names.retainAll(source.listDirectory(""));
    for (String name : names) {
      try (Stream<Path> files =
          Files.walk(source.getRoot().resolve(name), FileVisitOption.FOLLOW_LINKS)) {
        for (Path file : files.toList()) {
          // Unlike Files.isRegularFile, this throws for a dangling link or an I/O error.
          if (Files.readAttributes(file, BasicFileAttributes.class).isRegularFile()) {
            paths.add(source.getRoot().relativize(file).toString());
          }
        }
      }
    }
    return paths;
  }

  private static void checkRequiredFiles(
      Path dataDirectory, OfflineLogReader reader, Set<String> paths) throws IOException {
    for (String path : reader.getSegmentPaths()) {
      if (!paths.contains(path)) {
        throw new IOException(dataDirectory.resolve(path) + " is missing");
      }
    }
    boolean hasShard =
        reader.getLogs().stream()
            .anyMatch(
                log -> log.groupId() != GroupIds.METADATA && !GroupIds.isPartition(log.groupId()));
    if (hasShard
        && paths.stream().noneMatch(path -> path.startsWith(DataDirectory.STATE_DIRECTORY + "/"))) {
      throw new IOException(
          dataDirectory.resolve(DataDirectory.STATE_DIRECTORY) + " is missing or empty");
    }
  }

  /** Copies durably, and returns the checksum of each file as it was read. */
  private static Map<String, String> copyFiles(
      Path source, Collection<String> paths, FileDisk target) throws IOException {
    Map<String, String> checksums = new TreeMap<>();
    Set<String> directories = new TreeSet<>(List.of(""));
    for (String path : paths) {
      try (Disk.File file = target.openFile(path);
          HashingInputStream input =
              new HashingInputStream(
                  Hashing.sha256(), Files.newInputStream(source.resolve(path)))) {
        MoreFiles.asByteSink(target.getRoot().resolve(path)).writeFrom(input);
        file.sync();
        checksums.put(path, input.hash().toString());
      }
      for (Path parent = Path.of(path).getParent(); parent != null; parent = parent.getParent()) {
        directories.add(parent.toString());
      }
    }
    for (String path : directories) {
      target.syncDirectory(path);
    }
    return checksums;
  }

  private static String computeChecksum(Path file) throws IOException {
    return MoreFiles.asByteSource(file).hash(Hashing.sha256()).toString();
  }
}
