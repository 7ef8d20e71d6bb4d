package io.verdict.protocol.message;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.codec.Tag;
import io.verdict.protocol.transaction.TransactionId;
import java.util.List;

/** Messages between native clients and partition leaders. Responses may be out of order. */
public sealed interface BrokerMessage extends Message {
  /**
   * Appends records of one transaction to one partition.
   *
   * @param writeSequence counts from 0 per (producer id, epoch, partition), across shards
   * @param lowestPendingSequence the lowest write sequence that the client still retries on this
   *     partition; every lower one is acknowledged or abandoned
   * @param timeoutMillis the remaining transaction timeout
   * @param batch one Kafka v2 record batch, not transactional and without a producer id
   */
  @Tag(1)
  record Write(
      int groupId,
      TransactionId transactionId,
      long writeSequence,
      long lowestPendingSequence,
      int timeoutMillis,
      byte[] batch)
      implements BrokerMessage {}

  /**
   * Answers {@link Write}. Without an error, the write is fsynced on a majority. NOT_LEADER,
   * NO_QUORUM, OVERLOADED, DISK_FULL and OUT_OF_ORDER_WRITE are retriable. A refused write does not
   * consume its sequence, so later ones are out of order until it is resent or abandoned.
   *
   * @param baseOffset the offset of the first record; -1 for a duplicate whose offset is forgotten
   */
  @Tag(2)
  record WriteResponse(int groupId, long writeSequence, ErrorCode error, long baseOffset)
      implements BrokerMessage {}

  /**
   * Keeps alive a producer epoch's open transactions on the receiving event loop. The client sends
   * it at least every 500 ms to the current leader of each partition that holds one. It names the
   * producer because a new leader has received none of that producer's writes.
   */
  @Tag(3)
  record ProducerPing(long producerId, int epoch) implements BrokerMessage {}

  /** Asks a broker for the open transactions on all the partitions that it leads. */
  @Tag(4)
  record ListOpenTransactions(long requestId) implements BrokerMessage {}

  /** Answers {@link ListOpenTransactions}, oldest first. */
  @Tag(5)
  record OpenTransactionList(long requestId, ErrorCode error, List<OpenTransaction> transactions)
      implements BrokerMessage {}

  /** A transaction that holds a partition's last stable offset at or below its first offset. */
  record OpenTransaction(
      TransactionId transactionId, int groupId, long firstOffset, long ageMillis) {}
}
