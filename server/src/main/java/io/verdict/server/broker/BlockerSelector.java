package io.verdict.server.broker;

import com.google.common.collect.Iterables;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.transaction.TransactionId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Chooses the transactions that a partition leader defers. */
final class BlockerSelector {
  /** Bounds the work of one poll. A partition with more open transactions is overloaded. */
  private static final int MAX_SCANNED_TRANSACTIONS = 1_024;

  private final BrokerContext context;
  private final PartitionLeader leader;
  private final PartitionState state;

  BlockerSelector(BrokerContext context, PartitionLeader leader, PartitionState state) {
    this.context = context;
    this.leader = leader;
    this.state = state;
  }

  /**
   * Returns the slow transactions below {@code blockedOffset}, each with its producer's later ones.
   * It stops at the first that must stay, since no reader gains from those behind it.
   *
   * @param deferrals the current ones, by producer id
   */
  List<List<PartitionTransaction>> selectBlockers(
      long blockedOffset, Map<Long, Deferral> deferrals) {
    long maxPlacementNanos =
        context.loop().getMonotonicNanos() - context.deferrals().getDelayNanos();
    List<List<PartitionTransaction>> selected = new ArrayList<>(0);
    Map<Long, List<PartitionTransaction>> unselectedByProducer = null;
    for (PartitionTransaction first :
        Iterables.limit(state.getOpenTransactions(), MAX_SCANNED_TRANSACTIONS)) {
      if (first.getFirstOffset() >= blockedOffset || first.placementNanos > maxPlacementNanos) {
        break;
      }
      if (deferrals.containsKey(first.id.producerId())) {
        continue;
      }
      if (!isMovable(first)) {
        break;
      }
      if (unselectedByProducer == null) {
        unselectedByProducer =
            state.getOpenTransactions().stream()
                .limit(MAX_SCANNED_TRANSACTIONS)
                .collect(Collectors.groupingBy(transaction -> transaction.id.producerId()));
      }
      List<PartitionTransaction> transactions = unselectedByProducer.remove(first.id.producerId());
      if (transactions != null) {
        if (!areMovable(transactions)
            || !context.deferrals().acquireDeferrals(transactions.size())) {
          break;
        }
        selected.add(transactions);
      }
    }
    return selected;
  }

  /**
   * A deposed leader serves a transaction as soon as it learns of the commit, and would not know of
   * its successor's deferral. So a successor needs the permission of the leader that assigned the
   * offsets.
   */
  private boolean isMovable(PartitionTransaction transaction) {
    TransactionId id = transaction.id;
    return transaction.isNative
        && (transaction.placementEpoch == leader.getLeaderEpoch()
            || transaction.isDeferrableBySuccessors)
        && context.producers().canLocateWrites(new ProducerEpoch(id.producerId(), id.epoch()))
        && context.cluster().hasQuorum(GroupIds.getShardGroupId(id.shard()));
  }

  /** Returns whether a producer's transactions hold all its writes from the first one's on. */
  private boolean areMovable(List<PartitionTransaction> transactions) {
    PartitionTransaction first = transactions.get(0);
    long batchCount = 0;
    long sizeBytes = 0;
    for (PartitionTransaction transaction : transactions) {
      if (!isMovable(transaction)) {
        return false;
      }
      batchCount += transaction.getBatchCount();
      sizeBytes += transaction.sizeBytes;
    }
    SequenceState sequences = leader.getSequenceState(first.id.producerId());
    return sizeBytes <= Deferral.MAX_BYTES
        && sequences != null
        && sequences.epoch() == first.id.epoch()
        && sequences.nextSequence() == first.firstSequence + batchCount;
  }
}
