package io.verdict.server.kafka.group.offsets;

import io.verdict.protocol.metadata.OffsetsTopic;
import io.verdict.server.kafka.group.membership.ClassicSubscriptions;
import io.verdict.server.partition.log.KeyedRecords.KeyedRecord;
import io.verdict.server.partition.log.KeyedRecords.Size;
import io.verdict.server.partition.write.KeyedLog;
import io.verdict.server.runtime.MemoryBudget;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupCurrentMemberAssignmentValue;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataValue;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupRegularExpressionValue;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupTargetAssignmentMemberValue;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.jspecify.annotations.Nullable;

/** Limits the estimated heap that one partition of the offsets topic takes on its brokers. */
public final class OffsetsBudget {
  /** Bounds the keys and values in each snapshot, whatever the heap. */
  private static final long MAX_STATE_BYTES = 32 << 20;

  public static final int TOPIC_NAME_HEAP_BYTES = 128;
  private static final int PARTITION_HEAP_BYTES = 64;

  /** An offset up to this size can always be replaced, so consumers continue at the limit. */
  static final int SMALL_OFFSET_BYTES = 128;

  /** Groups, and separately unstable records, may always use this fraction of the limit. */
  private static final int RESERVE_DIVISOR = 4;

  private final KeyedLog log;
  private final LongSupplier heapLimit;
  private final MemoryBudget nodeBudget;

  /** The latest appended records other than offsets. */
  private final Map<ApiMessage, Cost> groupCosts = new HashMap<>();

  /** Only a coordinator has the elements of its records, so the replica does not count them. */
  private final MemoryBudget elements;

  private long groupBytes;
  private long uncommittedBytes;

  /** A record and its stored form. */
  @SuppressWarnings("ArrayRecordComponent")
  public // It is never compared.
  record EncodedRecord(CoordinatorRecord record, byte[] key, byte @Nullable [] value) {
    boolean isOffset() {
      return record.key() instanceof OffsetCommitKey;
    }

    int getSizeBytes() {
      return key.length + (value == null ? 0 : value.length);
    }
  }

  /** The heap of a record; {@code elementBytes} is the part for its topics and partitions. */
  private record Cost(long totalBytes, long elementBytes) {
    static final Cost NONE = new Cost(0, 0);
  }

  public OffsetsBudget(KeyedLog log, LongSupplier heapLimit, MemoryBudget nodeBudget) {
    this.nodeBudget = nodeBudget;
    this.elements = new MemoryBudget(Long.MAX_VALUE, nodeBudget);
    this.log = log;
    this.heapLimit = heapLimit;
  }

  /**
   * Checks that {@code records} may be appended. Tombstones always may.
   *
   * @throws org.apache.kafka.common.errors.ApiException if they exceed a limit
   */
  public void admitRecords(List<EncodedRecord> records) {
    long offsetGrowth = 0;
    long groupGrowth = 0;
    long writtenBytes = 0;
    long encodedBytes = 0;
    for (EncodedRecord record : records) {
      long costBytes = estimateCost(record).totalBytes();
      writtenBytes += costBytes;
      encodedBytes += record.getSizeBytes();
      if (record.isOffset()) {
        offsetGrowth += estimateOffsetGrowth(record, costBytes);
      } else {
        groupGrowth +=
            costBytes - groupCosts.getOrDefault(record.record().key(), Cost.NONE).totalBytes();
      }
    }
    if (writtenBytes == 0) {
      return;
    }
    long limitBytes = heapLimit.getAsLong();
    long reserveBytes = limitBytes / RESERVE_DIVISOR;
    Size stable = log.getStableSize();
    long freeBytes = limitBytes - stable.estimateHeapBytes() - elements.getUsedBytes();
    if (offsetGrowth > 0 || (groupGrowth > 0 && groupBytes + groupGrowth > reserveBytes)) {
      checkState(stable.sizeBytes() + encodedBytes <= MAX_STATE_BYTES, MAX_STATE_BYTES, "");
      checkState(offsetGrowth + groupGrowth <= freeBytes, limitBytes, ", its share of the heap");
      if (nodeBudget.isParentExhausted()) {
        throw Errors.COORDINATOR_NOT_AVAILABLE.exception(
            "The node's other state leaves no heap for new groups and offsets");
      }
    }
    long unstableBytes = log.getUnstableSize().estimateHeapBytes() + uncommittedBytes;
    if (unstableBytes > 0 && unstableBytes + writtenBytes > Math.max(0, freeBytes) + reserveBytes) {
      throw Errors.COORDINATOR_NOT_AVAILABLE.exception(
          "Changes of %d bytes await replication or the end of a transaction"
              .formatted(unstableBytes));
    }
  }

  /** Must receive each record that is replayed or appended. */
  void trackRecord(EncodedRecord record) {
    if (!record.isOffset()) {
      ApiMessage key = record.record().key();
      Cost cost = estimateCost(record);
      Cost previous = record.value() == null ? groupCosts.remove(key) : groupCosts.put(key, cost);
      groupBytes += cost.totalBytes() - (previous == null ? 0 : previous.totalBytes());
      elements.reserveBytes(cost.elementBytes() - (previous == null ? 0 : previous.elementBytes()));
    }
  }

  void close() {
    elements.close();
  }

  /** Counts an appended batch until {@link #releaseBatch}, from when the log counts it. */
  public void reserveBatch(Size size) {
    uncommittedBytes += size.estimateHeapBytes();
  }

  public void releaseBatch(Size size) {
    uncommittedBytes -= size.estimateHeapBytes();
  }

  private long estimateOffsetGrowth(EncodedRecord record, long costBytes) {
    KeyedRecord stored = log.findRecord(record.key());
    if (stored == null) {
      return costBytes;
    }
    int storedBytes = stored.key().length + Math.max(stored.value().length, SMALL_OFFSET_BYTES);
    return Math.max(0, costBytes - new Size(1, storedBytes).estimateHeapBytes());
  }

  private static void checkState(boolean isWithinLimit, long limitBytes, String limitName) {
    if (!isWithinLimit) {
      throw Errors.POLICY_VIOLATION.exception(
          "The groups and offsets in this partition of %s exceed %d bytes%s; delete unused groups"
              .formatted(OffsetsTopic.NAME, limitBytes, limitName));
    }
  }

  private static Cost estimateCost(EncodedRecord record) {
    if (record.value() == null) {
      return Cost.NONE;
    }
    long elementBytes = estimateElements(record.record().value().message());
    return new Cost(
        new Size(1, record.getSizeBytes()).estimateHeapBytes() + elementBytes, elementBytes);
  }

  /** The state machine has hash table entries for elements that take a few bytes in a record. */
  private static long estimateElements(ApiMessage value) {
    long topicCount = 0;
    long partitionCount = 0;
    if (value instanceof ConsumerGroupMemberMetadataValue member) {
      topicCount = member.subscribedTopicNames().size();
    } else if (value instanceof GroupMetadataValue group) {
      topicCount =
          group.members().stream()
              .flatMap(member -> ClassicSubscriptions.listTopics(member.subscription()).stream())
              .distinct()
              .count();
    } else if (value instanceof ConsumerGroupRegularExpressionValue pattern) {
      topicCount = pattern.topics().size();
    } else if (value instanceof ConsumerGroupTargetAssignmentMemberValue target) {
      topicCount = target.topicPartitions().size();
      partitionCount =
          target.topicPartitions().stream().mapToLong(topic -> topic.partitions().size()).sum();
    } else if (value instanceof ConsumerGroupCurrentMemberAssignmentValue current) {
      topicCount = current.assignedPartitions().size();
      partitionCount =
          current.assignedPartitions().stream().mapToLong(topic -> topic.partitions().size()).sum();
    }
    return topicCount * TOPIC_NAME_HEAP_BYTES + partitionCount * PARTITION_HEAP_BYTES;
  }
}
