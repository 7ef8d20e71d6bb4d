package io.verdict.server.kafka.group.offsets;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.verdict.server.kafka.group.membership.ClassicSubscriptions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.Readable;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordHelpers;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataValue;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupRegularExpressionValue;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupTargetAssignmentMetadataKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupTargetAssignmentMetadataValue;
import org.apache.kafka.coordinator.group.generated.GroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;

/**
 * Keeps an offset for the retention time after its last subscriber has left. Except in an empty
 * classic group, Kafka's state machine counts from the commit, so it would delete the offset of an
 * idle partition during a short restart of its consumer.
 */
public final class OffsetRetention {
  private final OffsetsClock clock;
  private final LongSupplier retentionMillis;
  private final Map<String, ConsumerGroupTargetAssignmentMetadataValue> assignments =
      new HashMap<>();
  private final Map<String, Long> classicChangeMillis = new HashMap<>();

  /**
   * By group, for the topics that the last scan found unused, a time by which their subscribers had
   * left.
   */
  private Table<String, String, Long> unusedSinceMillis = HashBasedTable.create();

  public OffsetRetention(OffsetsClock clock, LongSupplier retentionMillis) {
    this.clock = clock;
    this.retentionMillis = retentionMillis;
  }

  /** Must receive each record that is replayed or appended. */
  public void trackRecord(CoordinatorRecord record) {
    ApiMessage value = record.value() == null ? null : record.value().message();
    if (record.key() instanceof ConsumerGroupTargetAssignmentMetadataKey key) {
      assignments.remove(key.groupId());
      if (value instanceof ConsumerGroupTargetAssignmentMetadataValue assignment) {
        assignments.put(key.groupId(), assignment);
      }
    } else if (record.key() instanceof GroupMetadataKey key) {
      classicChangeMillis.remove(key.group());
      if (value instanceof GroupMetadataValue group) {
        classicChangeMillis.put(key.group(), group.currentStateTimestamp());
        if (unusedSinceMillis.containsRow(key.group())) {
          group
              .members()
              .forEach(
                  member ->
                      markUsed(
                          key.group(), ClassicSubscriptions.listTopics(member.subscription())));
        }
      }
    } else if (value instanceof ConsumerGroupMemberMetadataValue member) {
      markUsed(readGroupId(record.key()), member.subscribedTopicNames());
    } else if (value instanceof ConsumerGroupRegularExpressionValue pattern) {
      markUsed(readGroupId(record.key()), pattern.topics());
    }
  }

  /**
   * Returns {@code records} with the time of a KIP-848 member's departure, which is stored as the
   * time of its group's assignment. Nothing else reads that, because the assignment interval is 0.
   */
  public List<CoordinatorRecord> addDepartureTime(List<CoordinatorRecord> records) {
    String consumerGroupId = null;
    for (CoordinatorRecord record : records) {
      if (record.key() instanceof ConsumerGroupTargetAssignmentMetadataKey) {
        if (record.value() != null
            && record.value().message()
                instanceof ConsumerGroupTargetAssignmentMetadataValue value) {
          // The state machine writes 0 when the last member leaves.
          value.setAssignmentTimestamp(Math.max(0, clock.milliseconds()));
        }
        return records;
      } else if (record.key() instanceof ConsumerGroupMetadataKey key && record.value() != null) {
        consumerGroupId = key.groupId();
      }
    }
    var assignment = assignments.get(consumerGroupId);
    if (assignment == null) {
      return records;
    }
    List<CoordinatorRecord> extended = new ArrayList<>(records);
    extended.add(
        GroupCoordinatorRecordHelpers.newConsumerGroupTargetAssignmentMetadataRecord(
            consumerGroupId, assignment.assignmentEpoch(), Math.max(0, clock.milliseconds())));
    return extended;
  }

  /**
   * Returns the {@code tombstones} of an expiry scan, without retained offsets and their groups.
   */
  public List<CoordinatorRecord> filterTombstones(List<CoordinatorRecord> tombstones) {
    Table<String, String, Long> unusedTopics = HashBasedTable.create();
    Set<String> retainedGroupIds = new HashSet<>();
    List<CoordinatorRecord> expired = new ArrayList<>();
    // A group's tombstones follow those of its offsets.
    for (CoordinatorRecord tombstone : tombstones) {
      if (tombstone.key() instanceof OffsetCommitKey key) {
        long sinceMillis =
            Objects.requireNonNullElse(
                unusedSinceMillis.get(key.group(), key.topic()), getChangeMillis(key.group()));
        unusedTopics.put(key.group(), key.topic(), sinceMillis);
        if (clock.milliseconds() - sinceMillis < retentionMillis.getAsLong()) {
          retainedGroupIds.add(key.group());
        } else {
          expired.add(tombstone);
        }
      } else if (!retainedGroupIds.contains(readGroupId(tombstone.key()))) {
        expired.add(tombstone);
      }
    }
    unusedSinceMillis = unusedTopics;
    return expired;
  }

  private long getChangeMillis(String consumerGroupId) {
    var assignment = assignments.get(consumerGroupId);
    return assignment == null
        ? classicChangeMillis.getOrDefault(consumerGroupId, 0L)
        : assignment.assignmentTimestamp();
  }

  /** A subscription may begin and end between two scans. */
  private void markUsed(String consumerGroupId, List<String> topics) {
    topics.forEach(topic -> unusedSinceMillis.remove(consumerGroupId, topic));
  }

  /** Every key starts with the group id, but their classes have no common accessor. */
  private static String readGroupId(ApiMessage key) {
    Readable input = MessageUtil.toByteBufferAccessor(key, (short) 0);
    return input.readString(input.readShort());
  }
}
