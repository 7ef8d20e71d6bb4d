package io.verdict.server.identity;

import io.verdict.protocol.codec.Codec;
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
      OfflineLogEditor.applyEdits(disk, edits);
    }
    FILE.deleteRecord(disk);
  }
}
