package io.verdict.server.partition.write;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.partition.Partition;
import io.verdict.server.partition.log.PartitionTransaction;
import io.verdict.server.partition.log.StateAccount;
import io.verdict.server.runtime.MemoryWaits;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Object2IntHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides which transactional writes of one event loop get the end of the budget for open
 * transactions. Wider transactions are refused first, so that they cannot stop the others.
 */
public final class TransactionAdmission {
  /** A transaction is wide once this many of the loop's replicas hold it. */
  private static final int WIDE_REPLICA_COUNT = 16;

  private static final int MEDIUM_REPLICA_COUNT = 4;

  // Each limit leaves memory to the kinds of write that follow it.
  private static final double MAX_WIDE_USAGE = 12.0 / 16;
  private static final double MAX_MEDIUM_USAGE = 13.0 / 16;
  private static final double MAX_NEW_USAGE = 14.0 / 16;

  /** The remainder is for the writes that carry a commit, which end without further memory. */
  private static final double MAX_NARROW_USAGE = 15.0 / 16;

  private static final long RECOUNT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final EventLoop loop;
  private final Iterable<Partition> partitions;
  private final MemoryWaits waits;

  /** Exists only while the budget is nearly full, so that other writes pay nothing for it. */
  private @Nullable Object2IntHashMap<TransactionId> replicaCounts;

  public TransactionAdmission(EventLoop loop, Iterable<Partition> partitions) {
    this.loop = loop;
    this.partitions = partitions;
    waits = new MemoryWaits(loop);
  }

  /**
   * Returns NONE, OVERLOADED, or WRITE_REJECTED if the producer must abort the transaction.
   *
   * @param isOpen whether the partition of {@code account} already holds the transaction
   */
  public ErrorCode admitWrite(StateAccount account, WriteRequest request, boolean isOpen) {
    double usage = account.getTransactionUsage();
    if (usage <= (isOpen ? MAX_MEDIUM_USAGE : MAX_WIDE_USAGE)) {
      return ErrorCode.NONE;
    }
    if (request.carriesCommit()) {
      // These writes are few and are sent together, so the checkouts need no counts.
      return usage < 1 ? ErrorCode.NONE : ErrorCode.OVERLOADED;
    }
    TransactionId id = request.transactionId();
    Object2IntHashMap<TransactionId> counts = getReplicaCounts();
    int replicaCount = Math.max(counts.getValue(id), isOpen ? 1 : 0);
    if (usage <= getMaxUsage(replicaCount)) {
      counts.put(id, replicaCount + (isOpen ? 0 : 1));
      return ErrorCode.NONE;
    }
    return replicaCount > 0 && account.holdsManyTransactions() && waits.recordRefusal(id)
        ? ErrorCode.WRITE_REJECTED
        : ErrorCode.OVERLOADED;
  }

  private static double getMaxUsage(int replicaCount) {
    if (replicaCount >= MEDIUM_REPLICA_COUNT) {
      return replicaCount >= WIDE_REPLICA_COUNT ? MAX_WIDE_USAGE : MAX_MEDIUM_USAGE;
    }
    return replicaCount == 0 ? MAX_NEW_USAGE : MAX_NARROW_USAGE;
  }

  private Object2IntHashMap<TransactionId> getReplicaCounts() {
    if (replicaCounts != null) {
      return replicaCounts;
    }
    Object2IntHashMap<TransactionId> counts = new Object2IntHashMap<>(0);
    for (Partition partition : partitions) {
      for (PartitionTransaction transaction : partition.getState().getUndecidedTransactions()) {
        counts.put(transaction.id, counts.getValue(transaction.id) + 1);
      }
    }
    replicaCounts = counts;
    loop.schedule(RECOUNT_NANOS, () -> replicaCounts = null);
    return counts;
  }
}
