package io.verdict.server.identity;

import io.verdict.protocol.codec.Codec;
import io.verdict.protocol.codec.TaggedField;
import io.verdict.runtime.Disk;
import java.io.IOException;

/**
 * Marks a data directory that a restore or a standby has not completed. No node starts on it, and
 * only the same command continues it.
 *
 * @param source names the backup's cluster, and the restore point or the standby
 * @param backupId that of the backup, or a checksum of the restore point. Release 0.4 wrote none
 */
public record RestoreInProgress(int nodeId, String source, @TaggedField(0) long backupId) {
  public static final RecordFile<RestoreInProgress> FILE =
      new RecordFile<>("restoring", Codec.of(RestoreInProgress.class));

  static void checkAbsence(Disk disk) throws IOException {
    RestoreInProgress restore = FILE.readOptionalRecord(disk);
    if (restore != null) {
      throw new IOException(
          "The data directory holds an incomplete restore of %s. Repeat `verdict backup restore` or `follow` until it succeeds"
              .formatted(restore.source));
    }
  }
}
