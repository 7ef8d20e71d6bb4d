package io.verdict.server.identity;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.google.common.io.MoreFiles;
import io.verdict.runtime.Disk;
import io.verdict.runtime.FileDisk;
import io.verdict.server.wal.OfflineLogReader;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * A directory with copies of the data directories of a cluster's nodes, all from one time at which
 * every node was stopped. Each is in {@code node-ID/data}, beside its {@link BackupManifest}. Every
 * method blocks.
 */
public record ClusterBackup(Path directory) {
  private static final String DATA_DIRECTORY = "data";

  /**
   * The contents of a backup.
   *
   * @param missingNodeIds the nodes that those in the backup know, and that are not in it
   */
  public record Summary(
      List<Integer> nodeIds, List<Integer> missingNodeIds, Instant creationTime) {}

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
      long walPosition = OfflineLogReader.open(source).getWalPosition();
      WitnessStore.Contents witnesses =
          Objects.requireNonNullElse(
              WitnessStore.FILE.readRecord(source), new WitnessStore.Contents(Map.of(), Map.of()));
      long nowMillis = System.currentTimeMillis();
      try (FileDisk part = openEmptyDirectory(getNodeDirectory(identity.nodeId()));
          FileDisk copy = openEmptyDirectory(part.getRoot().resolve(DATA_DIRECTORY))) {
        // The logs hold records and credentials.
        Files.setPosixFilePermissions(copy.getRoot(), PosixFilePermissions.fromString("rwx------"));
        Map<String, String> checksums = copyFiles(source.getRoot(), listDataFiles(source), copy);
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
    Set<Integer> missingNodeIds = new TreeSet<>();
    for (BackupManifest manifest : manifests) {
      missingNodeIds.addAll(manifest.witnesses().addressByNodeId().keySet());
      for (BackupManifest other : manifests) {
        manifest.checkConsistent(other);
      }
    }
    List<Integer> nodeIds = manifests.stream().map(BackupManifest::getNodeId).sorted().toList();
    missingNodeIds.removeAll(nodeIds);
    long creationMillis =
        manifests.stream().mapToLong(BackupManifest::wallClockMillis).min().orElseThrow();
    return new Summary(nodeIds, List.copyOf(missingNodeIds), Instant.ofEpochMilli(creationMillis));
  }

  /** Reads every file of one node, and compares its checksum. */
  public void checkFiles(int nodeId) throws IOException {
    Path source = getNodeDirectory(nodeId).resolve(DATA_DIRECTORY);
    for (Map.Entry<String, String> file :
        BackupManifest.readManifest(getNodeDirectory(nodeId)).checksums().entrySet()) {
      Path path = source.resolve(file.getKey());
      if (!computeChecksum(path).equals(file.getValue())) {
        throw new IOException(path + " does not match its checksum");
      }
    }
  }

  /** Copies one node into {@code dataDirectory}, which must be empty. */
  public void restoreNode(int nodeId, Path dataDirectory) throws IOException {
    Path source = getNodeDirectory(nodeId).resolve(DATA_DIRECTORY);
    Set<String> paths =
        new TreeSet<>(BackupManifest.readManifest(getNodeDirectory(nodeId)).checksums().keySet());
    try (FileDisk target = openEmptyDirectory(dataDirectory)) {
      checkFiles(nodeId);
      // A node serves no logs without their identity, so an interrupted restore is never used.
      String identityPath = DirectoryIdentity.FILE.path();
      paths.remove(identityPath);
      copyFiles(source, paths, target);
      copyFiles(source, List.of(identityPath), target);
    }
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
    names.addAll(List.of(WitnessStore.FILE.path(), DirectoryIdentity.FILE.path()));
    List<String> paths = new ArrayList<>();
    for (String name : names) {
      if (source.exists(name)) {
        try (Stream<Path> files =
            Files.walk(source.getRoot().resolve(name), FileVisitOption.FOLLOW_LINKS)) {
          files
              .filter(Files::isRegularFile)
              .forEach(file -> paths.add(source.getRoot().relativize(file).toString()));
        }
      }
    }
    return paths;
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
