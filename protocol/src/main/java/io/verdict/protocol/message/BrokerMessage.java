package io.verdict.protocol.message;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.codec.Tag;
import io.verdict.protocol.codec.TaggedField;
import io.verdict.protocol.transaction.TransactionId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Messages between native clients and partition leaders. Responses may be out of order. */
public sealed interface BrokerMessage extends Message {
  /**
   * Appends records of one transaction to one partition.
   *
   * @param writeSequence ascends per producer and partition, across shards, and skips no value
   *     while a write is pending. See {@link io.verdict.protocol.transaction.WriteSequences}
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
   * NO_QUORUM, OVERLOADED and OUT_OF_ORDER_WRITE are retriable. A refused write does not consume
   * its sequence, so later ones are out of order until it is resent or abandoned.
   *
   * @param baseOffset the offset of the first record; -1 for a duplicate whose original cannot be
   *     read. It changes if the transaction is deferred. With SEQUENCE_EXPIRED, it is a sequence
   *     that the partition accepts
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

  /**
   * Answers {@link ListOpenTransactions}, oldest first.
   *
   * @param coverage null before release 0.5
   */
  @Tag(5)
  record OpenTransactionList(
      long requestId,
      ErrorCode error,
      List<OpenTransaction> transactions,
      @TaggedField(0) @Nullable ListCoverage coverage)
      implements BrokerMessage {
    /** A list has only the oldest transactions, and each once for each of its partitions. */
    public static final int MAX_COUNT = 10_000;
  }

  /**
   * The partitions for which a broker answers.
   *
   * @param groupIds those that it leads with a quorum
   * @param partitionCount all partitions in its metadata, including those that a client cannot see
   */
  record ListCoverage(List<Integer> groupIds, int partitionCount) {}

  /**
   * Adds a consumer group's offsets to a transaction. It is idempotent, and goes to the leader of
   * the group's partition of the offsets topic, or to any broker while that topic does not exist.
   *
   * @param timeoutMillis the remaining transaction timeout
   * @param generationId the classic group's generation, the member epoch, or -1
   */
  @Tag(10)
  record WriteOffsets(
      long requestId,
      TransactionId transactionId,
      int timeoutMillis,
      String consumerGroupId,
      int generationId,
      String memberId,
      @Nullable String groupInstanceId,
      List<ConsumerOffset> offsets)
      implements BrokerMessage {}

  /**
   * Answers {@link WriteOffsets}.
   *
   * @param error NONE if the offsets are fsynced on a majority, NOT_LEADER if the request must be
   *     resent, or WRITE_REJECTED
   */
  @Tag(11)
  record WriteOffsetsResponse(long requestId, ErrorCode error, String detail)
      implements BrokerMessage {}

  /**
   * Asks where consumers find a write of a committed transaction, which may have been deferred.
   *
   * @param baseOffset the offset that its {@link WriteResponse} had, or -1
   */
  @Tag(40)
  record LocateWrite(int groupId, TransactionId transactionId, long writeSequence, long baseOffset)
      implements BrokerMessage {}

  /** Answers {@link LocateWrite}. Without an error, {@code baseOffset} is final. */
  @Tag(41)
  record WriteLocation(int groupId, long writeSequence, ErrorCode error, long baseOffset)
      implements BrokerMessage {}

  /**
   * Asks the leader of a partition of the offsets topic for its consumer groups, ordered by name.
   * Needs wire version 3.
   *
   * @param includesGroups if false, the response only confirms the leadership
   * @param previousName the last name of the previous page
   */
  @Tag(60)
  record ListConsumerGroups(
      long requestId, int groupId, boolean includesGroups, @Nullable String previousName)
      implements BrokerMessage, NodeOnly {}

  /** Answers {@link ListConsumerGroups}. The error is NONE or NOT_LEADER. */
  @Tag(61)
  record ConsumerGroupPage(
      long requestId, ErrorCode error, List<ConsumerGroupSummary> groups, boolean hasMoreGroups)
      implements BrokerMessage, NodeOnly {}

  /** The fields of a group in Kafka's ListGroups response. */
  record ConsumerGroupSummary(String name, String protocolType, String state, String type) {}

  /** The offset of the next record to consume, and the previous record's leader epoch or -1. */
  record ConsumerOffset(
      String topic, int partition, long offset, int leaderEpoch, String metadata) {}

  /**
   * A transaction with records in a partition, which knows no outcome for it.
   *
   * @param firstOffset the limit of the partition's last stable offset, or {@link #DEFERRED}
   */
  record OpenTransaction(
      TransactionId transactionId, int groupId, long firstOffset, long ageMillis) {
    /** The transaction has given up its offsets, and blocks no reader. */
    public static final long DEFERRED = -1;
  }
}
