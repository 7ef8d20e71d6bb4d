package io.verdict.server.group;

import com.google.common.primitives.Ints;
import java.util.function.ObjIntConsumer;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;

/**
 * Stores the partition's Raft group id with each committed offset. A recovery replaces a lost
 * partition by an empty log with a higher group id. Below cluster version 3 its records start at
 * offset 0, so an earlier offset would skip some.
 */
final class OffsetOrigins {
  /** Far above Kafka's tags. Readers ignore an unknown tag. */
  private static final int GROUP_ID_TAG = 10_000;

  private static final int FIRST_TAGGED_VERSION = 4;

  private OffsetOrigins() {}

  /** Changes {@code record} in place, if it commits an offset. */
  static void addOrigin(CoordinatorRecord record, TopicCatalog topics) {
    updateOffset(
        record,
        topics,
        (value, groupId) ->
            value
                .unknownTaggedFields()
                .add(new RawTaggedField(GROUP_ID_TAG, Ints.toByteArray(groupId))));
  }

  /** Changes a loaded offset of a replaced log to the start of the current one. */
  static void rewindOutdatedOffset(CoordinatorRecord record, TopicCatalog topics) {
    updateOffset(
        record,
        topics,
        (value, groupId) -> {
          for (RawTaggedField field : value.unknownTaggedFields()) {
            if (field.tag() == GROUP_ID_TAG && Ints.fromByteArray(field.data()) < groupId) {
              value.setOffset(0).setLeaderEpoch(RecordBatch.NO_PARTITION_LEADER_EPOCH);
            }
          }
        });
  }

  /** Passes the offset in {@code record} and its partition's current group id to {@code update}. */
  private static void updateOffset(
      CoordinatorRecord record, TopicCatalog topics, ObjIntConsumer<OffsetCommitValue> update) {
    if (record.key() instanceof OffsetCommitKey key
        && record.value() != null
        && record.value().version() >= FIRST_TAGGED_VERSION
        && record.value().message() instanceof OffsetCommitValue value) {
      TopicCatalog.Topic topic = topics.topicsById().get(value.topicId());
      if (topic != null && key.partition() < topic.partitionCount()) {
        update.accept(value, topic.groupIds().get(key.partition()));
      }
    }
  }
}
