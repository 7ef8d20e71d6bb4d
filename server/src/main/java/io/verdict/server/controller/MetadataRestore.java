package io.verdict.server.controller;

import com.google.common.primitives.Longs;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.MetadataDelta.Change;
import io.verdict.protocol.metadata.MetadataDelta.SetNextGroupId;
import io.verdict.protocol.metadata.PartitionChanges;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.server.raft.Replica;
import java.time.Duration;
import java.util.List;

/**
 * The backup from which this controller was restored. Clients that outlive a restore remember the
 * leader epochs and group ids of the lost interval, so the first later entry skips them.
 *
 * @param lastTerm the last term in the backup's metadata log; every later leader has a higher one
 */
public record MetadataRestore(long backupWallClockMillis, long lastTerm) {
  /** Limits the effect of a wrong clock. */
  private static final long MAX_AGE_SECONDS = Duration.ofDays(365).toSeconds();

  /** Returns no changes once the metadata has an entry from after the restore. */
  List<Change> planChanges(ClusterMetadata metadata, Replica replica, long wallClockMillis) {
    if (replica.getMaxEntryTerm(metadata.getVersion()) > lastTerm) {
      return List.of();
    }
    // One more per second also passes an earlier restore of the same backup.
    int ageSeconds =
        (int)
            Longs.constrainToRange(
                (wallClockMillis - backupWallClockMillis) / 1_000, 0, MAX_AGE_SECONDS);
    PartitionChanges partitions = new PartitionChanges();
    for (PartitionMetadata partition : metadata.getPartitions()) {
      partitions.setLeader(
          partition.groupId(),
          partition.leaderId(),
          partition.leaderIncarnationId(),
          skipValues(
              partition.leaderEpoch(), PartitionMetadata.MIN_RESTORE_EPOCH_COUNT + ageSeconds));
    }
    List<Change> changes = partitions.toChanges();
    changes.add(
        new SetNextGroupId(
            skipValues(
                metadata.getNextGroupId(), RecoveryPlanner.SKIPPED_GROUP_ID_COUNT + ageSeconds)));
    return changes;
  }

  /** Uses at most half of the remaining values. */
  private static int skipValues(int value, int count) {
    return value + Math.min(count, (Integer.MAX_VALUE - value) / 2);
  }
}
