package io.verdict.client;

import io.verdict.protocol.message.BrokerMessage.ConsumerOffset;
import io.verdict.protocol.message.BrokerMessage.WriteOffsets;
import io.verdict.protocol.transaction.TransactionId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;

/**
 * The offsets that one transaction commits for one consumer group.
 *
 * @param member the group metadata with which the first of them was sent
 */
record GroupOffsets(ConsumerGroupMetadata member, Map<TopicPartition, OffsetAndMetadata> offsets) {
  private static final int MAX_SIZE_BYTES = 4 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 32;

  /** Throws unless {@link #createRequest} yields a request that can be sent. */
  void checkLimits() {
    long sizeBytes =
        Utils.utf8Length(member.groupId() + member.memberId() + member.groupInstanceId());
    for (Map.Entry<TopicPartition, OffsetAndMetadata> entry : offsets.entrySet()) {
      sizeBytes +=
          ENTRY_OVERHEAD_BYTES
              + Utils.utf8Length(entry.getKey().topic())
              + Utils.utf8Length(entry.getValue().metadata());
    }
    if (sizeBytes > MAX_SIZE_BYTES) {
      throw new IllegalArgumentException(
          "The offsets of one group have %d bytes; the limit is %d"
              .formatted(sizeBytes, MAX_SIZE_BYTES));
    }
  }

  boolean overlaps(GroupOffsets other) {
    return member.groupId().equals(other.member.groupId())
        && !Collections.disjoint(offsets.keySet(), other.offsets.keySet());
  }

  WriteOffsets createRequest(long requestId, TransactionId transactionId, int timeoutMillis) {
    List<ConsumerOffset> entries = new ArrayList<>();
    offsets.forEach(
        (partition, offset) ->
            entries.add(
                new ConsumerOffset(
                    partition.topic(),
                    partition.partition(),
                    offset.offset(),
                    offset.leaderEpoch().orElse(-1),
                    offset.metadata())));
    return new WriteOffsets(
        requestId,
        transactionId,
        timeoutMillis,
        member.groupId(),
        member.generationId(),
        member.memberId(),
        member.groupInstanceId().orElse(null),
        entries);
  }
}
