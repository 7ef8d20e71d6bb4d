package io.verdict.server.kafka.group.membership;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordHelpers;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupCurrentMemberAssignmentKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupCurrentMemberAssignmentValue;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMetadataValue;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupTargetAssignmentMetadataKey;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.jspecify.annotations.Nullable;

/**
 * Gives each KIP-848 join an epoch that its group id has never had. Kafka's state machine then
 * refuses the offsets of every earlier membership. By itself, it can return a member's former
 * epoch: to a static member, after a lost leave, or in a recreated group.
 */
public final class JoinEpochs {
  private static final String CHECKPOINT_KEY = "deleted-group-epoch";

  private final PartitionOwnership ownership;
  private final Map<String, ConsumerGroupMetadataValue> groupsById = new HashMap<>();

  /** The highest epoch of any deleted group in this partition. */
  private int deletedGroupEpoch;

  public JoinEpochs(PartitionOwnership ownership) {
    this.ownership = ownership;
  }

  /** Must receive each record that is replayed or appended. */
  public void trackRecord(CoordinatorRecord record) {
    if (record.key() instanceof ConsumerGroupMetadataKey key) {
      if (record.value() != null) {
        groupsById.put(key.groupId(), (ConsumerGroupMetadataValue) record.value().message());
      } else if (groupsById.containsKey(key.groupId())) {
        deletedGroupEpoch = Math.max(deletedGroupEpoch, groupsById.remove(key.groupId()).epoch());
      }
    }
  }

  /** When it changes, a checkpoint must precede the group's tombstone in the log. */
  public int getDeletedGroupEpoch() {
    return deletedGroupEpoch;
  }

  public void addCheckpointEntry(Map<String, Long> checkpointEntries) {
    if (deletedGroupEpoch > 0) {
      checkpointEntries.put(CHECKPOINT_KEY, (long) deletedGroupEpoch);
    }
  }

  public void finishLoading(Map<String, Long> checkpointEntries) {
    int storedEpoch = Math.toIntExact(checkpointEntries.getOrDefault(CHECKPOINT_KEY, 0L));
    deletedGroupEpoch = Math.max(deletedGroupEpoch, storedEpoch);
  }

  /**
   * Returns the state machine's result for a {@code join} with a new epoch for the group, its
   * target assignment, the member and each of the member's partitions. No assignment changes.
   */
  CoordinatorResult<ConsumerGroupHeartbeatResponseData, CoordinatorRecord> raiseEpoch(
      String groupId,
      CoordinatorResult<ConsumerGroupHeartbeatResponseData, CoordinatorRecord> join) {
    String memberId = join.response().memberId();
    var groupKey = new ConsumerGroupMetadataKey().setGroupId(groupId);
    var targetKey = new ConsumerGroupTargetAssignmentMetadataKey().setGroupId(groupId);
    var memberKey =
        new ConsumerGroupCurrentMemberAssignmentKey().setGroupId(groupId).setMemberId(memberId);
    List<CoordinatorRecord> records = new ArrayList<>(join.records());
    // A group that has only an unresolved pattern has no record, and its member has its epoch.
    var group = (ConsumerGroupMetadataValue) findLatest(records, groupKey, groupsById.get(groupId));
    var member =
        (ConsumerGroupCurrentMemberAssignmentValue)
            Objects.requireNonNull(
                    findLatest(records, memberKey, ownership.findAssignment(groupId, memberId)))
                .duplicate();
    int groupEpoch = group == null ? member.memberEpoch() : group.epoch();
    int epoch = Math.incrementExact(Math.max(groupEpoch, deletedGroupEpoch));
    member.setMemberEpoch(epoch).setPreviousMemberEpoch(0);
    // An offset with an earlier member epoch is valid from its partition's assignment epoch on.
    for (var topic :
        Iterables.concat(member.assignedPartitions(), member.partitionsPendingRevocation())) {
      topic.setAssignmentEpochs(Collections.nCopies(topic.partitions().size(), epoch));
    }
    records.removeIf(record -> groupKey.equals(record.key()) || targetKey.equals(record.key()));
    records.add(
        GroupCoordinatorRecordHelpers.newConsumerGroupEpochRecord(
            groupId, epoch, group == null ? 0 : group.metadataHash()));
    // OffsetRetention sets the timestamp.
    records.add(
        GroupCoordinatorRecordHelpers.newConsumerGroupTargetAssignmentMetadataRecord(
            groupId, epoch, 0));
    records.add(CoordinatorRecord.record(memberKey, new ApiMessageAndVersion(member, (short) 0)));
    return new CoordinatorResult<>(records, join.response().setMemberEpoch(epoch));
  }

  private static @Nullable ApiMessage findLatest(
      List<CoordinatorRecord> records, ApiMessage key, @Nullable ApiMessage storedValue) {
    ApiMessage latest = storedValue;
    for (CoordinatorRecord record : records) {
      if (key.equals(record.key()) && record.value() != null) {
        latest = record.value().message();
      }
    }
    return latest;
  }
}
