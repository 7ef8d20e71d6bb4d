package io.verdict.client.internal.producer;

import io.verdict.client.RecordPosition;
import io.verdict.protocol.message.GatewayMessage.CommitPart;
import io.verdict.protocol.message.GatewayMessage.RetriableWrite;
import org.jspecify.annotations.Nullable;

/** One batch of one transaction for one partition. Confined to the event loop. */
final class Write {
  final TransactionState transaction;
  final int groupId;
  final String topic;
  final int partition;

  /** For each record of the batch, its index in the transaction's send order. */
  final int[] recordIndexes;

  long sequence;
  int sendCount;

  /** Whether it was sent under an expired sequence. A lasting refusal then causes no busy loop. */
  boolean wasRenumbered;

  long baseOffset = RecordPosition.UNKNOWN_OFFSET;

  /** When the write was added, or its partition's route last changed. */
  long routeNanos;

  /** Not null if the acknowledgement is a vote, and arrives with the shard's answer. */
  @Nullable CommitPart commitPart;

  /** Whether a voting write is sent as a {@link RetriableWrite}, with {@link #firstGroupId}. */
  boolean isRetriable;

  int firstGroupId = RetriableWrite.NOT_RETRIABLE;

  /** Null once the write is acknowledged or abandoned. */
  byte @Nullable [] batch;

  Write(
      TransactionState transaction,
      int groupId,
      String topic,
      int partition,
      int[] recordIndexes,
      byte[] batch) {
    this.transaction = transaction;
    this.groupId = groupId;
    this.topic = topic;
    this.partition = partition;
    this.recordIndexes = recordIndexes;
    this.batch = batch;
  }

  String describePartition() {
    return "partition " + partition + " of topic '" + topic + "'";
  }
}
