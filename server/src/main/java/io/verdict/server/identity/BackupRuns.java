package io.verdict.server.identity;

import io.verdict.protocol.codec.Codec;
import io.verdict.runtime.Disk;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/** The runs of all nodes that precede the backup from which a data directory was restored. */
public record BackupRuns(List<Long> incarnationIds) {
  public static final RecordFile<BackupRuns> FILE =
      new RecordFile<>("backup-runs", Codec.of(BackupRuns.class));

  static Set<Long> readIncarnationIds(Disk disk) throws IOException {
    BackupRuns runs = FILE.readRecord(disk);
    return runs == null ? Set.of() : Set.copyOf(runs.incarnationIds());
  }
}
