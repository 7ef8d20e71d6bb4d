package io.verdict.client.internal.producer;

import io.verdict.protocol.message.BrokerMessage.ConsumerOffset;
import io.verdict.protocol.message.BrokerMessage.WriteOffsets;
import io.verdict.protocol.transaction.Limits;
import io.verdict.protocol.transaction.TransactionId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;

/** The offsets that one transaction commits for one generation of a consumer group's member. */
public record GroupOffsets(
    ConsumerGroupMetadata member, Map<TopicPartition, OffsetAndMetadata> offsets) {
  private static final int MAX_SIZE_BYTES = 4 << 20;

  /** A node closes a client's connection at a frame that exceeds the largest batch. */
  private static final int MAX_REQUEST_BYTES = Limits.MAX_BATCH_BYTES;

  private static final int ENTRY_OVERHEAD_BYTES = 32;

  /**
   * Throws unless the entries of {@code groupId} are within a group's limits together, and every
   * part of their {@link #splitOffsets} yields a request that can be sent.
   */
  public static void checkLimits(List<GroupOffsets> entries, String groupId) {
    long offsetCount = 0;
    long sizeBytes = 0;
    for (GroupOffsets entry : entries) {
      if (entry.member.groupId().equals(groupId)) {
        offsetCount += entry.offsets.size();
        sizeBytes += entry.measureOffsets();
      }
    }
    if (offsetCount > Limits.MAX_OFFSETS_PER_TRANSACTION) {
      throw new IllegalArgumentException(
          "One group has %d offsets; the limit is %d"
              .formatted(offsetCount, Limits.MAX_OFFSETS_PER_TRANSACTION));
    }
    if (sizeBytes > MAX_SIZE_BYTES) {
      throw new IllegalArgumentException(
          "The offsets of one group have %d bytes; the limit is %d"
              .formatted(sizeBytes, MAX_SIZE_BYTES));
    }
  }

  /** Also compares the generation. */
  boolean hasMember(ConsumerGroupMetadata other) {
    return member.groupId().equals(other.groupId())
        && member.memberId().equals(other.memberId())
        && member.generationId() == other.generationId()
        && member.groupInstanceId().equals(other.groupInstanceId());
  }

  /** Returns the size in bytes. Throws if one offset exceeds a request. */
  private long measureOffsets() {
    long headerBytes = getHeaderBytes();
    long sizeBytes = headerBytes;
    for (Map.Entry<TopicPartition, OffsetAndMetadata> entry : offsets.entrySet()) {
      long entryBytes = getEntryBytes(entry);
      if (headerBytes + entryBytes > MAX_REQUEST_BYTES) {
        throw new IllegalArgumentException(
            "One offset has %d bytes with its group; the limit is %d"
                .formatted(headerBytes + entryBytes, MAX_REQUEST_BYTES));
      }
      sizeBytes += entryBytes;
    }
    return sizeBytes;
  }

  /** Returns disjoint parts that each fit in one request. */
  List<GroupOffsets> splitOffsets() {
    List<GroupOffsets> parts = new ArrayList<>();
    long remainingBytes = 0;
    for (Map.Entry<TopicPartition, OffsetAndMetadata> entry : offsets.entrySet()) {
      long entryBytes = getEntryBytes(entry);
      if (entryBytes > remainingBytes) {
        parts.add(new GroupOffsets(member, new LinkedHashMap<>()));
        remainingBytes = MAX_REQUEST_BYTES - getHeaderBytes();
      }
      parts.get(parts.size() - 1).offsets.put(entry.getKey(), entry.getValue());
      remainingBytes -= entryBytes;
    }
    return parts;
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

  private long getHeaderBytes() {
    return Utils.utf8Length(member.groupId() + member.memberId() + member.groupInstanceId());
  }

  private static long getEntryBytes(Map.Entry<TopicPartition, OffsetAndMetadata> entry) {
    return (long) ENTRY_OVERHEAD_BYTES
        + Utils.utf8Length(entry.getKey().topic())
        + Utils.utf8Length(entry.getValue().metadata());
  }
}
