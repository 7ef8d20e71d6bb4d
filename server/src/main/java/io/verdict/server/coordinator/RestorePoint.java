package io.verdict.server.coordinator;

import io.verdict.server.coordinator.format.StateRecord;
import java.util.Map;

/**
 * Where the logs ended in the backup from which this node was restored.
 *
 * @param lastTerms the highest term of any replica's last entry, by group id. Every leader after
 *     the restore has a higher one
 * @param settlements by group id, for the shards whose last entries the backup cannot prove
 */
public record RestorePoint(
    long backupWallClockMillis,
    Map<Integer, Long> lastTerms,
    Map<Integer, StateRecord.SettleTransactions> settlements) {
  /** Returns whether a declaration in {@code term} is that of this restore, or a later one. */
  boolean isDeclaredBy(int groupId, long term, long wallClockMillis) {
    // The date excludes a loss from before the backup that no restored replica had received.
    return term > lastTerms.getOrDefault(groupId, 0L) && wallClockMillis >= backupWallClockMillis;
  }
}
