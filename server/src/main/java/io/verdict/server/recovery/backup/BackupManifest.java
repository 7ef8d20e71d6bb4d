package io.verdict.server.recovery.backup;

import io.verdict.protocol.codec.Codec;
import io.verdict.protocol.message.NodeMessage.Evidence;
import io.verdict.server.identity.DirectoryIdentity;
import io.verdict.server.identity.GenerationFile;
import io.verdict.server.identity.RecordFile;
import io.verdict.server.recovery.rollback.PositionStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;

/**
 * Describes one node's part of a backup. It is written last, so a part without it is incomplete.
 *
 * @param identity the node's identity, in which every run has its end position
 * @param checksums the SHA-256 of each file, by its path in the data directory
 */
record BackupManifest(
    long wallClockMillis,
    DirectoryIdentity identity,
    PositionStore.Contents witnesses,
    Map<String, String> checksums) {
  static final RecordFile<BackupManifest> FILE =
      new RecordFile<>("manifest", Codec.of(BackupManifest.class));

  /** Reads without locking or writing, because a backup may be shared and read-only. */
  static BackupManifest readManifest(Path nodeDirectory) throws IOException {
    Path file = nodeDirectory.resolve(FILE.path());
    BackupManifest manifest =
        Files.exists(file) ? FILE.decodeRecord(ByteBuffer.wrap(Files.readAllBytes(file))) : null;
    if (manifest == null) {
      throw new IOException(file + " is missing or corrupt, so the backup is incomplete");
    }
    return manifest;
  }

  int getNodeId() {
    return identity.nodeId();
  }

  /** Throws unless {@code other} holds all that this node had seen of it. */
  void checkConsistent(BackupManifest other) throws IOException {
    if (!Objects.equals(identity.founding(), other.identity.founding())) {
      throw new IOException(
          "The backups of nodes %d and %d are of different clusters"
              .formatted(getNodeId(), other.getNodeId()));
    }
    String generationPath = GenerationFile.FILE.path();
    if (!Objects.equals(checksums.get(generationPath), other.checksums.get(generationPath))) {
      throw new IOException(
          "A recovery separates the backups of nodes %d and %d"
              .formatted(getNodeId(), other.getNodeId()));
    }
    Evidence evidence = witnesses.evidenceByDirectoryId().get(other.identity.directoryId());
    if (evidence != null && !other.identity.containsPosition(evidence)) {
      throw new IOException(
          "Node %d ran again between its backup and that of node %d; stop every node first"
              .formatted(other.getNodeId(), getNodeId()));
    }
  }
}
