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
 * transactions. Wide transactions are refused first, so that they cannot stop the others.
 */
public final class TransactionAdmission {
  /** A transaction is wide once this many of the loop's replicas hold it. */
  private static final int WIDE_REPLICA_COUNT = 16;

  private static final double MAX_WIDE_USAGE = 3.0 / 4;

  /** The remainder lets the open transactions complete their writes. */
  private static final double MAX_NEW_USAGE = 7.0 / 8;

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
    if (usage <= MAX_WIDE_USAGE || (isOpen && usage < 1)) {
      return ErrorCode.NONE;
    }
    if (request.carriesCommit()) {
      // These writes are few and are sent together, so the checkouts need no counts.
      return usage <= MAX_NEW_USAGE ? ErrorCode.NONE : ErrorCode.OVERLOADED;
    }
    TransactionId id = request.transactionId();
    Object2IntHashMap<TransactionId> counts = getReplicaCounts();
    int replicaCount = counts.getValue(id);
    if (replicaCount == 0
        ? usage <= MAX_NEW_USAGE
        : replicaCount < WIDE_REPLICA_COUNT && usage < 1) {
      counts.put(id, replicaCount + 1);
      return ErrorCode.NONE;
    }
    return replicaCount > 0 && account.holdsManyTransactions() && waits.recordRefusal(id)
        ? ErrorCode.WRITE_REJECTED
        : ErrorCode.OVERLOADED;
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
