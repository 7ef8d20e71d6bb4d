package io.verdict.server.partition.deferral;

import com.google.common.collect.Iterables;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.partition.BrokerContext;
import io.verdict.server.partition.PartitionLeader;
import io.verdict.server.partition.log.CommittedBatches;
import io.verdict.server.partition.log.PartitionState;
import io.verdict.server.partition.log.PartitionTransaction;
import io.verdict.server.partition.producer.ProducerEpoch;
import io.verdict.server.partition.producer.SequenceState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the slow transactions that block a partition's readers, and tells which can be deferred.
 */
final class BlockerSelector {
  /** Bounds the search for deferrals. A partition with more open transactions is overloaded. */
  static final int MAX_SCANNED_TRANSACTIONS = 4_096;

  private final BrokerContext context;
  private final PartitionLeader leader;
  private final PartitionState state;
  private final CommittedBatches committedBatches;

  /** Why a blocker cannot be deferred. */
  enum Obstacle {
    /** Its producer has ended a later transaction, or a former leader may serve its offsets. */
    ORDER,
    /** Its producer's transactions are too large together, or there are too many deferrals. */
    LIMIT
  }

  BlockerSelector(
      BrokerContext context,
      PartitionLeader leader,
      PartitionState state,
      CommittedBatches committedBatches) {
    this.context = context;
    this.leader = leader;
    this.state = state;
    this.committedBatches = committedBatches;
  }

  /**
   * Returns the blockers to defer, each with its producer's later transactions. It stops at the
   * first that must stay, since no reader gains from those behind it. A producer with pending
   * writes is included, but must be selected again once they are applied.
   */
  List<List<PartitionTransaction>> selectMovableBlockers(Set<Long> deferredProducerIds) {
    List<List<PartitionTransaction>> selected = new ArrayList<>(0);
    int freeCount = context.deferrals().getFreeBlockerCount();
    for (List<PartitionTransaction> transactions :
        groupBlockers(
            Iterables.limit(state.getOpenTransactions(), MAX_SCANNED_TRANSACTIONS),
            transaction -> deferredProducerIds.contains(transaction.id.producerId()))) {
      PartitionTransaction first = transactions.get(0);
      long producerId = first.id.producerId();
      freeCount -= transactions.size();
      if (freeCount < 0
          || !areEligible(transactions)
          || exceedsSize(transactions)
          || !transactions.stream().allMatch(this::mayDefer)
          || !holdAllLaterWrites(transactions, state.sequences.getState(producerId))
          || !(isHeldOpen(first) || context.deferrals().canAcquireDeferrals(transactions.size()))) {
        break;
      }
      if (!leader.hasPendingWrites(producerId)) {
        context.deferrals().acquireDeferrals(transactions.size());
      }
      selected.add(transactions);
    }
    return selected;
  }

  /** Returns the blockers of other producers' records that only an abort lets readers pass. */
  Map<PartitionTransaction, Obstacle> selectImmovableBlockers(
      Predicate<PartitionTransaction> isInDeferral) {
    Collection<PartitionTransaction> openTransactions = state.getOpenTransactions();
    boolean exceedsScanLimit = openTransactions.size() > MAX_SCANNED_TRANSACTIONS;
    if (exceedsScanLimit && openTransactions.iterator().next().hasVoted) {
      return Map.of(); // A backlog of commits ends by itself, and is not worth a complete scan.
    }
    Map<PartitionTransaction, Obstacle> selected = new LinkedHashMap<>();
    // The rate limit aborts nothing, because it excludes only new and committing transactions.
    int freeCount = exceedsScanLimit ? 0 : context.deferrals().getFreeBlockerCount();
    boolean followsExemptBlocker = false;
    for (List<PartitionTransaction> transactions : groupBlockers(openTransactions, isInDeferral)) {
      PartitionTransaction first = transactions.get(0);
      long producerId = first.id.producerId();
      boolean precedesEndedWrite =
          !holdAllLaterWrites(transactions, state.sequences.getState(producerId));
      // A leader change alone must not abort a transaction that its application holds open.
      boolean isInheritedAttempt = !mayDefer(first) && first.isCommitAttempt;
      Obstacle obstacle = null;
      if (!areEligible(transactions)) {
        followsExemptBlocker = true;
      } else if (precedesEndedWrite || isInheritedAttempt) {
        obstacle = exceedsScanLimit || exceedsSize(transactions) ? Obstacle.LIMIT : Obstacle.ORDER;
      } else if (!transactions.stream().allMatch(this::mayDefer)) {
        followsExemptBlocker = true;
      } else if (!followsExemptBlocker) {
        if (exceedsSize(transactions) || transactions.size() > freeCount) {
          obstacle = Obstacle.LIMIT;
        } else {
          freeCount -= transactions.size();
        }
      }
      if (obstacle != null) {
        long blockedOffset = committedBatches.getLastOffsetOfOthers(producerId);
        long maxPlacementNanos = getMaxPlacementNanos();
        for (PartitionTransaction transaction : transactions) {
          // Retries would amplify the overload that has exhausted a limit.
          if (isBlocker(transaction, blockedOffset, maxPlacementNanos)
              && (obstacle == Obstacle.ORDER || !transaction.isCommitAttempt)) {
            selected.put(transaction, obstacle);
          }
        }
      }
    }
    return selected;
  }

  /** Returns the open transactions of each producer that has a slow blocker, by first offset. */
  private Collection<List<PartitionTransaction>> groupBlockers(
      Iterable<PartitionTransaction> openTransactions, Predicate<PartitionTransaction> isExcluded) {
    long maxPlacementNanos = getMaxPlacementNanos();
    Map<Long, List<PartitionTransaction>> transactionsByProducer = new LinkedHashMap<>();
    for (PartitionTransaction transaction : openTransactions) {
      long producerId = transaction.id.producerId();
      boolean isBlocker =
          isBlocker(transaction, committedBatches.getLastOffset(), maxPlacementNanos);
      if (!isBlocker && transactionsByProducer.isEmpty()) {
        break;
      }
      if ((isBlocker || transactionsByProducer.containsKey(producerId))
          && !isExcluded.test(transaction)) {
        transactionsByProducer
            .computeIfAbsent(producerId, unused -> new ArrayList<>())
            .add(transaction);
      }
    }
    return transactionsByProducer.values();
  }

  /**
   * Returns whether the application keeps {@code transaction} open, which no overload explains. The
   * rate limit does not apply then, because such transactions use more of it than their writes add.
   */
  private boolean isHeldOpen(PartitionTransaction transaction) {
    return !transaction.hasVoted
        && context.loop().getMonotonicNanos() - transaction.placementNanos
            >= context.getTiming().getHoldTimeoutNanos();
  }

  private long getMaxPlacementNanos() {
    return context.loop().getMonotonicNanos() - context.deferrals().getDelayNanos();
  }

  private static boolean isBlocker(
      PartitionTransaction transaction, long blockedOffset, long maxPlacementNanos) {
    return transaction.getFirstOffset() < blockedOffset
        && transaction.placementNanos <= maxPlacementNanos;
  }

  /** Returns false for the transactions that block readers until they end. */
  private boolean areEligible(List<PartitionTransaction> transactions) {
    for (PartitionTransaction transaction : transactions) {
      TransactionId id = transaction.id;
      if (!transaction.isNative
          || transaction.sizeBytes > Deferral.MAX_BYTES
          || transaction.placementEpoch < 0
          || !context.producers().canLocateWrites(new ProducerEpoch(id.producerId(), id.epoch()))
          || !context.cluster().hasQuorum(GroupIds.getShardGroupId(id.shard()))) {
        return false;
      }
    }
    return true;
  }

  private static boolean exceedsSize(List<PartitionTransaction> transactions) {
    return transactions.stream().mapToLong(transaction -> transaction.sizeBytes).sum()
        > Deferral.MAX_BYTES;
  }

  /**
   * A deposed leader serves a transaction as soon as it learns of the commit, and would not know of
   * its successor's deferral. So a successor needs the permission of the leader that assigned the
   * offsets.
   */
  private boolean mayDefer(PartitionTransaction transaction) {
    return transaction.placementEpoch == leader.getLeaderEpoch()
        || transaction.isDeferrableBySuccessors;
  }

  /** Returns whether a producer's transactions hold all its writes from the first one's on. */
  private static boolean holdAllLaterWrites(
      List<PartitionTransaction> transactions, @Nullable SequenceState sequences) {
    long sequenceCount = 0;
    for (PartitionTransaction transaction : transactions) {
      sequenceCount += transaction.getBatchCount() + transaction.skippedSequenceCount;
    }
    PartitionTransaction first = transactions.get(0);
    return sequences != null
        && sequences.epoch() == first.id.epoch()
        && sequences.nextSequence() == first.firstSequence + sequenceCount;
  }
}
