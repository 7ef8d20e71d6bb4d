package io.verdict.server.recovery.plan;

import static java.util.Objects.requireNonNull;

import io.verdict.server.partition.log.CompactedCopy.MissingOffset;
import io.verdict.server.partition.log.StoredPartition;
import io.verdict.server.recovery.inspect.ReplicaSummary;
import java.util.List;

/**
 * Compares a partition's survivors by their compacted records. One that was catching up can have
 * the latest entries and still lack records of any age.
 */
record CompactedSurvivors(List<ReplicaSummary> survivors, boolean isCompacted) {
  private static final long UNKNOWN_OFFSET = -1;

  boolean isIncomplete(ReplicaSummary replica) {
    MissingOffset missing = requireNonNull(replica.partition()).missingOffset();
    return missing != null && (missing.hasChunks() || isCompacted);
  }

  /** Returns whether another survivor provably has compacted records that {@code replica} lacks. */
  boolean isSuperseded(ReplicaSummary replica) {
    long endOffset = getCompleteEndOffset(replica);
    return isIncomplete(replica)
        && endOffset != UNKNOWN_OFFSET
        && survivors.stream().anyMatch(other -> getCompleteEndOffset(other) > endOffset);
  }

  /**
   * Returns whether {@code replica} would still lack records after it has copied the log of {@code
   * survivor}.
   */
  boolean needsArchive(ReplicaSummary replica, ReplicaSummary survivor) {
    return isSuperseded(replica)
        && (replica.getBaseIndex() > survivor.getBaseIndex()
            || replica.lastIndex() > survivor.lastIndex()
            || survivor.getTerm(replica.lastIndex()) != replica.getLastTerm());
  }

  /** Returns the offset below which {@code replica} has every retained record. */
  private long getCompleteEndOffset(ReplicaSummary replica) {
    StoredPartition partition = requireNonNull(replica.partition());
    MissingOffset missing = partition.missingOffset();
    if (missing == null || !isIncomplete(replica)) {
      return partition.endOffset();
    }
    return missing.isProven() ? missing.offset() : UNKNOWN_OFFSET;
  }
}
