package io.verdict.server.kafka.common;

import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.server.partition.Partition;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Kafka's rules for leaders and leader epochs. */
public final class Leadership {
  public static final int NO_EPOCH = -1;

  private Leadership() {}

  /** A partition's appointed leader, which a refused client can use without asking for metadata. */
  public record Hint(BrokerMetadata broker, int leaderEpoch) {}

  /**
   * Checks that {@code partition} is led here, in the epoch that the client expects. A leader
   * without a quorum may have a successor that it cannot hear of.
   */
  public static Errors checkLeader(@Nullable Partition partition, int expectedEpoch) {
    if (partition == null || !partition.isLeader() || partition.getReplica().isCutOff()) {
      return Errors.NOT_LEADER_OR_FOLLOWER;
    }
    if (expectedEpoch == NO_EPOCH || expectedEpoch == partition.getLeaderEpoch()) {
      return Errors.NONE;
    }
    return expectedEpoch < partition.getLeaderEpoch()
        ? Errors.FENCED_LEADER_EPOCH
        : Errors.UNKNOWN_LEADER_EPOCH;
  }

  /** Returns null unless {@code error} calls for a hint and the partition has a live leader. */
  public static @Nullable Hint findHint(ClusterMetadata metadata, int groupId, Errors error) {
    if (error != Errors.NOT_LEADER_OR_FOLLOWER && error != Errors.FENCED_LEADER_EPOCH) {
      return null;
    }
    PartitionMetadata partition = metadata.getPartition(groupId);
    if (partition == null) {
      return null;
    }
    BrokerMetadata leader = metadata.getBroker(partition.leaderId());
    return leader != null && leader.alive() ? new Hint(leader, partition.leaderEpoch()) : null;
  }

  /**
   * Returns the epoch in which {@code offset} was written: the current one from the log end on, and
   * {@link #NO_EPOCH} if it is not stored.
   */
  public static int findEpochOfOffset(Partition partition, long offset) {
    int low = 0;
    int high = partition.getLeaderEpoch();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (partition.findEpochEnd(middle).offset() > offset) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low == 0 ? NO_EPOCH : low;
  }
}
