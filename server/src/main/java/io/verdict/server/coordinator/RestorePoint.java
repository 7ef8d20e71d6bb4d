package io.verdict.server.coordinator;

import java.util.Map;

/**
 * Where this node's logs ended in the backup from which it was restored.
 *
 * @param lastTerms the term of the last entry, by group id. Every leader after the restore has a
 *     higher one
 */
public record RestorePoint(long backupWallClockMillis, Map<Integer, Long> lastTerms) {
  /** Returns whether a leader has declared the loss that this restore caused. */
  boolean isDeclared(int groupId, Timeline timeline) {
    Timeline.Loss loss = timeline.getLastLoss();
    // The date excludes a loss from before the backup that this replica had not received.
    return loss != null
        && loss.term() > lastTerms.getOrDefault(groupId, 0L)
        && loss.interval().endMillis() >= backupWallClockMillis;
  }
}
