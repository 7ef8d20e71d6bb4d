package io.verdict.server.recovery.inspect;

import io.verdict.server.controller.StoredMetadata;
import io.verdict.server.coordinator.StoredShard;
import io.verdict.server.partition.log.StoredPartition;
import io.verdict.server.raft.Member;
import io.verdict.server.raft.Membership;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One node's replica of a group. Exactly one of the last three components is not null.
 *
 * @param commitIndex an index that is known to be committed; later entries may be too
 * @param termsByFirstIndex the runs of equal terms, from the index before the first retained entry
 * @param membership the latest in the log
 */
public record ReplicaSummary(
    int groupId,
    Member member,
    long currentTerm,
    long commitIndex,
    long lastIndex,
    Map<Long, Long> termsByFirstIndex,
    Membership membership,
    @Nullable StoredMetadata metadata,
    @Nullable StoredShard shard,
    @Nullable StoredPartition partition) {
  private static final long UNKNOWN_TERM = -1;

  public int getNodeId() {
    return member.nodeId();
  }

  public boolean isVoter() {
    return membership.voters().contains(member);
  }

  /** Returns the index before the first retained entry. */
  public long getBaseIndex() {
    return Collections.min(termsByFirstIndex.keySet());
  }

  public long getLastTerm() {
    return getTerm(lastIndex);
  }

  /** Returns -1 for an index that precedes the retained log. */
  public long getTerm(long index) {
    Map.Entry<Long, Long> run = new TreeMap<>(termsByFirstIndex).floorEntry(index);
    return run == null ? UNKNOWN_TERM : run.getValue();
  }

  /** Returns whether this log holds a committed entry, or a snapshot that follows it. */
  public boolean containsCommittedEntry(long index, long term) {
    return index <= commitIndex || (index <= lastIndex && getTerm(index) == term);
  }
}
