package io.verdict.server.partition.log;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.server.runtime.MemoryBudget;
import io.verdict.server.runtime.MemoryUse;
import io.verdict.server.runtime.NodeMemory;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Divides a node's budgets for replicated state among its replica sets. It is thread-safe.
 *
 * <p>A follower cannot refuse a committed entry, so its leader admits for it, also while it is
 * down. Every broker of a replica set holds all of that set's partitions, so each knows the set's
 * use. The set's share is the smallest on any of them, which assumes equal heaps.
 */
public final class ReplicaSetBudgets {
  private static final int MIN_UNCOUNTED_DIVISOR = 1_024;

  /** The budgets that the partitions on one set of brokers share. */
  static final class Share {
    final MemoryBudget sequences;
    final MemoryBudget transactions;

    /** The node's budget, since the group coordinator divides it per partition. */
    final MemoryBudget keyedRecords;

    volatile int partitionCount = 1;

    /** By how much one partition's state may exceed what is counted for it. */
    volatile long maxUncountedBytes;

    private Share(
        MemoryBudget nodeSequences, MemoryBudget nodeTransactions, MemoryBudget keyedRecords) {
      this.keyedRecords = keyedRecords;
      sequences = new MemoryBudget(nodeSequences.getLimitBytes(), nodeSequences);
      transactions = new MemoryBudget(nodeTransactions.getLimitBytes(), nodeTransactions);
    }
  }

  private final MemoryBudget sequences;
  private final MemoryBudget transactions;
  private final MemoryBudget keyedRecords;
  private final Map<Set<Integer>, Share> shares = new ConcurrentHashMap<>();

  public ReplicaSetBudgets(NodeMemory memory) {
    sequences = memory.getBudget(MemoryUse.SEQUENCES);
    transactions = memory.getBudget(MemoryUse.OPEN_TRANSACTIONS);
    keyedRecords = memory.getBudget(MemoryUse.CONSUMER_OFFSETS);
  }

  /** A new share has only the node's limits until {@link #updateLimits}. */
  public Share getShare(int... nodeIds) {
    return shares.computeIfAbsent(
        toSet(nodeIds), unused -> new Share(sequences, transactions, keyedRecords));
  }

  /**
   * Divides half of each broker's budgets by partition count, and half equally, so that a set with
   * few partitions can have a busy one.
   */
  public void updateLimits(ClusterMetadata metadata, int localNodeId) {
    Multiset<Set<Integer>> partitionsBySet = HashMultiset.create();
    for (PartitionMetadata partition : metadata.getPartitions()) {
      partitionsBySet.add(toSet(partition.targetNodeIds()));
    }
    Multiset<Integer> partitionsByNode = HashMultiset.create();
    Multiset<Integer> setsByNode = HashMultiset.create();
    partitionsBySet.forEachEntry(
        (nodeIds, partitionCount) -> {
          setsByNode.addAll(nodeIds);
          nodeIds.forEach(nodeId -> partitionsByNode.add(nodeId, partitionCount));
        });
    partitionsBySet.forEachEntry(
        (nodeIds, partitionCount) -> {
          if (nodeIds.contains(localNodeId)) {
            double fraction = 1;
            for (int nodeId : nodeIds) {
              double partitionFraction = (double) partitionCount / partitionsByNode.count(nodeId);
              fraction =
                  Math.min(fraction, (partitionFraction + 1.0 / setsByNode.count(nodeId)) / 2);
            }
            Share share = getShare(Ints.toArray(nodeIds));
            share.partitionCount = partitionCount;
            share.sequences.setLimitBytes((long) (fraction * sequences.getLimitBytes()));
            share.transactions.setLimitBytes((long) (fraction * transactions.getLimitBytes()));
            share.maxUncountedBytes =
                Math.min(share.sequences.getLimitBytes(), share.transactions.getLimitBytes())
                    / Math.max(MIN_UNCOUNTED_DIVISOR, 8 * partitionCount);
          }
        });
  }

  private static Set<Integer> toSet(int[] nodeIds) {
    return ImmutableSet.copyOf(Ints.asList(nodeIds));
  }
}
