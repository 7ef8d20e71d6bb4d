package io.verdict.server.identity;

import io.verdict.protocol.codec.Codec;
import io.verdict.protocol.codec.TaggedField;
import io.verdict.protocol.log.GroupIds;
import io.verdict.runtime.Disk;
import io.verdict.server.wal.OfflineLogReader;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;

/**
 * The file that a backup adds to a data directory. A node that starts with it knows that later work
 * may be lost.
 *
 * @param directoryId the marker is void once the node has rejoined under another id
 * @param lastTerms the term of the last entry of each shard's log, by group id
 * @param minClusterVersion 0, or the version that the first entries after the restore need. Release
 *     0.3 cannot decode a marker that has one, and so does not start
 * @param isLossless whether the backup has all that its fenced cluster answered, so that no shard
 *     declares a loss
 */
public record RestoreMarker(
    long directoryId,
    long backupWallClockMillis,
    Map<Integer, Long> lastTerms,
    @TaggedField(0) int minClusterVersion,
    @TaggedField(1) boolean isLossless) {
  public static final RecordFile<RestoreMarker> FILE =
      new RecordFile<>("restored", Codec.of(RestoreMarker.class));

  public long getLastTerm(int groupId) {
    return lastTerms.getOrDefault(groupId, 0L);
  }

  /** Adds the marker to {@code copy}, a copy of a stopped node's data directory. */
  public static void markCopy(Disk copy, long wallClockMillis) throws IOException {
    OfflineLogReader reader = OfflineLogReader.open(copy);
    Map<Integer, Long> lastTerms = new TreeMap<>();
    for (OfflineLogReader.LogSummary log : reader.getLogs()) {
      if (!GroupIds.isPartition(log.groupId())) {
        lastTerms.put(log.groupId(), log.lastTerm());
      }
    }
    long directoryId = DirectoryIdentity.FILE.readRequiredRecord(copy).directoryId();
    FILE.writeRecord(
        copy,
        new RestoreMarker(
            directoryId,
            wallClockMillis,
            lastTerms,
            /* minClusterVersion= */ 0,
            /* isLossless= */ false));
  }
}
