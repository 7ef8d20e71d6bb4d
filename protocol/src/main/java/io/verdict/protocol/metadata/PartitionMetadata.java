package io.verdict.protocol.metadata;

import io.verdict.protocol.log.ReplicaId;
import io.verdict.protocol.transaction.Limits;
import java.util.List;
import java.util.UUID;

/**
 * A partition's placement and appointed leader.
 *
 * @param replicaNodeIds the brokers that host a replica
 * @param targetNodeIds the voters that the leader must reach by membership changes; a subset of
 *     {@code replicaNodeIds}, and equal to it except during a reassignment. The first is the
 *     preferred leader
 * @param initialVoters the membership before the first entry. It is emptied before any replica is
 *     removed, so that a replica created again is never mistaken for a founding one
 * @param leaderId the appointed leader, or {@code NodeIdentity.NO_NODE}
 * @param leaderIncarnationId the only run of that node that may use {@code leaderEpoch}
 * @param leaderEpoch the Raft term
 */
public record PartitionMetadata(
    int groupId,
    UUID topicId,
    int partitionIndex,
    int[] replicaNodeIds,
    int[] targetNodeIds,
    List<ReplicaId> initialVoters,
    int leaderId,
    long leaderIncarnationId,
    int leaderEpoch) {
  /** A log whose first entry has this leader epoch, or a later one, replaces a lost log. */
  public static final int MIN_RECREATION_EPOCH = 10_000;

  /**
   * A restore skips at least this many leader epochs, far more than a recovery of the metadata log.
   * So its first leader knows that later records are lost.
   */
  public static final int MIN_RESTORE_EPOCH_COUNT = 10 * Limits.SKIPPED_EPOCH_COUNT;

  /** Returns whether replicas that are not among the targets still have to be removed. */
  public boolean isReassigning() {
    return replicaNodeIds.length != targetNodeIds.length;
  }
}
