package io.verdict.server.identity;

import io.verdict.protocol.codec.Codec;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.LossMessage.Generation;
import io.verdict.runtime.Disk;
import io.verdict.server.wal.LogEdit;
import io.verdict.server.wal.OfflineLogEditor;
import java.io.IOException;
import java.util.List;

/**
 * One node's part of a recovery plan. Storing it changes no log, so another plan can replace it.
 * The node activates it once a majority of the controllers has its generation.
 *
 * @param walPosition the position at which the directory was inspected
 */
public record StagedRecovery(
    Generation generation, long directoryId, long walPosition, List<LogEdit> edits) {
  public static final RecordFile<StagedRecovery> FILE =
      new RecordFile<>("staged-recovery", Codec.of(StagedRecovery.class));

  /** Returns whether the activation has begun, so that the logs may already have the edits. */
  public boolean isActivating(Disk disk) throws IOException {
    return GenerationFile.readGeneration(disk).id() == generation.id();
  }

  /** Needs closed storage. After a crash, it is repeated before the storage opens. */
  void activateRecovery(Disk disk, boolean hasInspectedLogs) throws IOException {
    GenerationFile.writeGeneration(disk, generation);
    if (hasInspectedLogs) {
      if (edits.stream().anyMatch(StagedRecovery::archivesShard)) {
        archiveKeyStores(disk);
      }
      OfflineLogEditor.applyEdits(disk, edits);
    }
    FILE.deleteRecord(disk);
  }

  /** A plan archives either all shards of a node or none. */
  private static boolean archivesShard(LogEdit edit) {
    return edit instanceof LogEdit.Archive && !GroupIds.isPartition(edit.groupId());
  }

  private void archiveKeyStores(Disk disk) throws IOException {
    if (disk.exists(DataDirectory.STATE_DIRECTORY)) {
      disk.rename(
          DataDirectory.STATE_DIRECTORY, "suspect-state-" + Long.toHexString(generation.id()));
    }
    disk.syncDirectory("");
  }
}
