package io.verdict.server.controller;

import com.google.common.primitives.Longs;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.MetadataDelta.Change;
import io.verdict.protocol.metadata.MetadataDelta.SetClusterSettings;
import io.verdict.protocol.metadata.MetadataDelta.SetNextGroupId;
import io.verdict.protocol.metadata.PartitionChanges;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.server.raft.Replica;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * The backup from which this controller was restored. Clients that outlive a restore remember the
 * leader epochs and group ids of the lost interval, so the first later entry skips them.
 *
 * @param lastTerm the last term in the backup's metadata log; every later leader has a higher one
 * @param minClusterVersion the version to which that entry raises the cluster, whatever the
 *     operator's limit is
 */
public record MetadataRestore(long backupWallClockMillis, long lastTerm, int minClusterVersion) {
  /** Exceeds the group ids that only a lost broker, or only a client, has seen. */
  public static final int SKIPPED_GROUP_ID_COUNT = 100_000;

  /** Limits the effect of a wrong clock. */
  private static final long MAX_AGE_SECONDS = Duration.ofDays(365).toSeconds();

  private static final long CLOCK_ORIGIN_MILLIS =
      Instant.parse("2020-01-01T00:00:00Z").toEpochMilli();

  /** Returns no changes once the metadata has an entry from after the restore. */
  List<Change> planChanges(ClusterMetadata metadata, Replica replica, long wallClockMillis) {
    if (replica.getMaxEntryTerm(metadata.getVersion()) > lastTerm) {
      return List.of();
    }
    List<Change> changes = planSkips(metadata, wallClockMillis);
    if (metadata.getClusterVersion() < minClusterVersion) {
      changes.add(new SetClusterSettings(minClusterVersion, metadata.getTiming()));
    }
    return changes;
  }

  public List<Change> planSkips(ClusterMetadata metadata, long wallClockMillis) {
    PartitionChanges partitions = new PartitionChanges();
    for (PartitionMetadata partition : metadata.getPartitions()) {
      partitions.setLeader(
          partition.groupId(),
          partition.leaderId(),
          partition.leaderIncarnationId(),
          skipValues(
              partition.leaderEpoch(), PartitionMetadata.MIN_RESTORE_EPOCH_COUNT, wallClockMillis));
    }
    List<Change> changes = partitions.toChanges();
    changes.add(
        new SetNextGroupId(
            skipValues(metadata.getUnreservedGroupId(), SKIPPED_GROUP_ID_COUNT, wallClockMillis)));
    return changes;
  }

  /** Skipping one more value per second also passes an earlier restore of the same backup. */
  private int getAgeSeconds(long wallClockMillis) {
    return (int)
        Longs.constrainToRange(
            (wallClockMillis - backupWallClockMillis) / 1_000, 0, MAX_AGE_SECONDS);
  }

  /**
   * Also reaches the seconds since {@link #CLOCK_ORIGIN_MILLIS}, which exceed the result of an
   * earlier restore of another backup. Uses at most half of the remaining values.
   */
  private int skipValues(int value, int minCount, long wallClockMillis) {
    long clockSeconds = (wallClockMillis - CLOCK_ORIGIN_MILLIS) / 1_000;
    long count = Math.max((long) minCount + getAgeSeconds(wallClockMillis), clockSeconds - value);
    return value + (int) Math.min(count, (Integer.MAX_VALUE - value) / 2);
  }
}
