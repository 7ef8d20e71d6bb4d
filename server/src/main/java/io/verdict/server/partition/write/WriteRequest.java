package io.verdict.server.partition.write;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.partition.PartitionLeader;
import io.verdict.server.partition.log.WriteEntry;
import io.verdict.server.partition.log.WriteKind;
import io.verdict.server.partition.producer.SequenceOwner;
import io.verdict.server.partition.producer.SequenceState;
import org.jspecify.annotations.Nullable;

/**
 * A write with a validated batch.
 *
 * @param transactionId for a write outside a transaction, only an epoch and, as the producer id,
 *     the key of a {@link SequenceOwner}
 * @param lowestPendingSequence the producer retries no write below this sequence
 * @param carriesCommit whether its acknowledgement is a vote for the commit
 * @param hasUniqueSequences see {@link SequenceRules}
 */
public record WriteRequest(
    WriteKind kind,
    TransactionId transactionId,
    long sequence,
    long lowestPendingSequence,
    int timeoutMillis,
    byte[] batch,
    WriteCallback callback,
    boolean carriesCommit,
    boolean hasUniqueSequences)
    implements RetryCheck {
  WriteRequest(
      WriteKind kind,
      TransactionId transactionId,
      long sequence,
      long lowestPendingSequence,
      int timeoutMillis,
      byte[] batch,
      WriteCallback callback) {
    this(
        kind,
        transactionId,
        sequence,
        lowestPendingSequence,
        timeoutMillis,
        batch,
        callback,
        /* carriesCommit= */ false,
        /* hasUniqueSequences= */ false);
  }

  WriteRequest withCallback(WriteCallback newCallback) {
    return new WriteRequest(
        kind,
        transactionId,
        sequence,
        lowestPendingSequence,
        timeoutMillis,
        batch,
        newCallback,
        carriesCommit,
        hasUniqueSequences);
  }

  public long getProducerId() {
    return transactionId.producerId();
  }

  /** Returns whether {@code previous} has passed this write's sequence, which must be unwrapped. */
  public boolean hasUsedSequence(@Nullable SequenceState previous) {
    return previous != null
        && previous.epoch() == transactionId.epoch()
        && sequence < previous.nextSequence();
  }

  @Override
  public boolean isRetry(PartitionLeader leader) {
    return hasUsedSequence(leader.getSequenceState(getProducerId()));
  }

  /** {@code logSequence} is this write's sequence, unwrapped. */
  public byte[] encodeEntry(long logSequence, long baseOffset, int leaderEpoch) {
    return WriteEntry.encodeWrite(
        kind, transactionId, logSequence, timeoutMillis, batch, baseOffset, leaderEpoch);
  }

  public void refuse(ErrorCode error) {
    callback.onComplete(error, WriteCallback.UNKNOWN_OFFSET);
  }
}
