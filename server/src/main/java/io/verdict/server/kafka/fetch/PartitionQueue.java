package io.verdict.server.kafka.fetch;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * A set of a session's partitions, in the order of addition. Membership is a bit of the partition,
 * since a hash set would allocate and hash for each record that arrives.
 */
final class PartitionQueue {
  private final int memberBit;

  /** It may still hold a removed partition, and one that was added again twice. */
  private final List<SessionPartition> partitions = new ArrayList<>();

  /** Each queue of a session needs its own {@code bitIndex}. */
  PartitionQueue(int bitIndex) {
    memberBit = 1 << bitIndex;
  }

  void addPartition(SessionPartition partition) {
    if ((partition.queueBits & memberBit) == 0) {
      partition.queueBits |= memberBit;
      partitions.add(partition);
    }
  }

  void addPartitions(Collection<SessionPartition> addedPartitions) {
    addedPartitions.forEach(this::addPartition);
  }

  /** Returns whether {@code partition} was a member. */
  boolean removePartition(SessionPartition partition) {
    boolean wasMember = (partition.queueBits & memberBit) != 0;
    partition.queueBits &= ~memberBit;
    return wasMember;
  }

  /** Empties this queue, and returns its members. */
  List<SessionPartition> takePartitions() {
    List<SessionPartition> members = new ArrayList<>(partitions.size());
    for (SessionPartition partition : partitions) {
      if (removePartition(partition)) {
        members.add(partition);
      }
    }
    partitions.clear();
    return members;
  }
}
