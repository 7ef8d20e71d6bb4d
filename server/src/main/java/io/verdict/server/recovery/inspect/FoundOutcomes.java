package io.verdict.server.recovery.inspect;

import io.verdict.protocol.codec.TaggedField;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.partition.log.PartitionEntries;
import java.util.List;

/** What one node's retained logs hold about the transactions in {@code searchedIds}. */
public record FoundOutcomes(
    List<TransactionId> searchedIds,
    List<PartitionEntries.Marker> markers,
    List<LoggedDecision> decisions,
    List<Batch> batches,
    @TaggedField(0) List<DeferredWrite> deferredWrites) {
  /** The log entry of a batch that has no offsets, so that a plan can append its copy. */
  public record DeferredWrite(int groupId, byte[] payload) {}

  /** A commit or an abort in an entry of a shard, which may be uncommitted. */
  public record LoggedDecision(TransactionId transactionId, long logIndex, long term) {}

  /** A transaction's write, with the non-null keys of its first records as UTF-8 text. */
  public record Batch(
      TransactionId transactionId,
      int groupId,
      long baseOffset,
      int recordCount,
      List<String> recordKeys) {}
}
