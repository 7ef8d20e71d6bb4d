package io.verdict.server.broker;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.transaction.TransactionId;

/**
 * A write with a validated batch.
 *
 * @param transactionId for a write outside a transaction, only an epoch and, as the producer id,
 *     the key of a {@link SequenceOwner}
 * @param lowestPendingSequence the producer retries no write below this sequence
 */
record WriteRequest(
    WriteKind kind,
    TransactionId transactionId,
    long sequence,
    long lowestPendingSequence,
    int timeoutMillis,
    byte[] batch,
    WriteCallback callback) {

  long getProducerId() {
    return transactionId.producerId();
  }

  void refuse(ErrorCode error) {
    callback.onComplete(error, WriteCallback.UNKNOWN_OFFSET);
  }
}
