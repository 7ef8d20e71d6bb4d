package io.verdict.server.partition.transaction;

import io.verdict.protocol.cluster.RequestTable;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage.InquireOutcome;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.partition.Partition;
import io.verdict.server.partition.log.PartitionTransaction;
import io.verdict.server.runtime.LoopContext;

/**
 * Aborts the Kafka transactions that lose records to a topic's deletion. Their commit requests name
 * no partitions, so a shard's later leader would not know of that loss.
 */
public final class DeletionAborts {
  private final RequestTable<TransactionId, TransactionId> requests;

  public DeletionAborts(LoopContext context) {
    requests = RequestTable.createForLeaders(context.loop(), context.cluster());
  }

  /** Every replica calls this, since the partition may have no leader. */
  public void abortTransactions(Partition partition) {
    for (PartitionTransaction transaction : partition.getState().getUndecidedTransactions()) {
      if (!transaction.isNative) {
        TransactionId id = transaction.id;
        requests.addRequest(
            id,
            GroupIds.getShardGroupId(id.shard()),
            new InquireOutcome(partition.getGroupId(), id, AbortReason.WRITE_FAILED),
            id);
      }
    }
  }

  public void recordOutcome(TransactionId id) {
    requests.removeRequest(id);
  }
}
