package io.verdict.server.kafka.group.offsets;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.verdict.server.kafka.group.TopicCatalog;
import java.util.OptionalInt;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.apache.kafka.server.common.ApiMessageAndVersion;

/**
 * Stores the partition's Raft group id with each committed offset. A recovery replaces a lost
 * partition by an empty log with a higher group id. Below cluster version 3 its records start at
 * offset 0, so an earlier offset would skip some.
 *
 * <p>Kafka's record version for an offset with an expiry time has neither tags nor a topic id. Such
 * an offset is therefore stored in a tagged version, with its expiry time in a tag.
 */
public final class OffsetOrigins {
  /** Far above Kafka's tags. Readers ignore an unknown tag. */
  private static final int GROUP_ID_TAG = 10_000;

  private static final int EXPIRY_TIME_TAG = 10_001;
  private static final short FIRST_TAGGED_VERSION = 4;

  private OffsetOrigins() {}

  /** Returns the record to store for {@code record}, whose value it may change. */
  public static CoordinatorRecord addOrigin(CoordinatorRecord record, TopicCatalog topics) {
    if (!(record.key() instanceof OffsetCommitKey key
        && record.value() != null
        && record.value().message() instanceof OffsetCommitValue value)) {
      return record;
    }
    findGroupId(key, value, topics)
        .ifPresent(
            groupId ->
                value
                    .unknownTaggedFields()
                    .add(new RawTaggedField(GROUP_ID_TAG, Ints.toByteArray(groupId))));
    if (record.value().version() >= FIRST_TAGGED_VERSION) {
      return record;
    }
    value
        .unknownTaggedFields()
        .add(new RawTaggedField(EXPIRY_TIME_TAG, Longs.toByteArray(value.expireTimestamp())));
    return CoordinatorRecord.record(key, new ApiMessageAndVersion(value, FIRST_TAGGED_VERSION));
  }

  /**
   * Completes a loaded offset in place, and changes one of a replaced log to the start of the
   * current one.
   */
  public static void restoreOffset(CoordinatorRecord record, TopicCatalog topics) {
    if (!(record.key() instanceof OffsetCommitKey key
        && record.value() != null
        && record.value().message() instanceof OffsetCommitValue value)) {
      return;
    }
    if (value.topicId().equals(Uuid.ZERO_UUID)) {
      // Releases 0.1 and 0.2 stored an offset with an expiry time in the untagged version.
      topics.topicMetadata(key.topic()).ifPresent(topic -> value.setTopicId(topic.id()));
    }
    for (RawTaggedField field : value.unknownTaggedFields()) {
      if (field.tag() == EXPIRY_TIME_TAG) {
        value.setExpireTimestamp(Longs.fromByteArray(field.data()));
      } else if (field.tag() == GROUP_ID_TAG
          && Ints.fromByteArray(field.data()) < findGroupId(key, value, topics).orElse(0)) {
        value.setOffset(0).setLeaderEpoch(RecordBatch.NO_PARTITION_LEADER_EPOCH);
      }
    }
  }

  /** Returns the current group id of the offset's partition. */
  private static OptionalInt findGroupId(
      OffsetCommitKey key, OffsetCommitValue value, TopicCatalog topics) {
    TopicCatalog.Topic topic = topics.topicsById().get(value.topicId());
    return topic != null && key.partition() < topic.partitionCount()
        ? OptionalInt.of(topic.groupIds().get(key.partition()))
        : OptionalInt.empty();
  }
}
