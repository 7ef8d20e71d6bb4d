package io.verdict.server.kafka.group.membership;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.GroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.apache.kafka.server.common.ApiMessageAndVersion;

/**
 * Stores the new member id of a static member that restarts while its classic group rebalances.
 * Kafka's state machine stores it only at SyncGroup, so the next coordinator would fence it.
 */
public final class StaticMemberIds {
  /** The latest record of each classic group that has a static member. */
  private final Map<String, StoredGroup> storedGroups = new HashMap<>();

  private record StoredGroup(GroupMetadataValue value, short version) {}

  /** Must receive each record that is replayed or appended. */
  public void trackRecord(CoordinatorRecord record) {
    if (record.key() instanceof GroupMetadataKey key) {
      storedGroups.remove(key.group());
      if (record.value() != null
          && record.value().message() instanceof GroupMetadataValue value
          && value.members().stream().anyMatch(member -> member.groupInstanceId() != null)) {
        storedGroups.put(key.group(), new StoredGroup(value, record.value().version()));
      }
    }
  }

  public boolean hasOtherMemberId(String consumerGroupId, String instanceId, String memberId) {
    StoredGroup stored = storedGroups.get(consumerGroupId);
    return stored != null
        && stored.value().members().stream()
            .anyMatch(
                member ->
                    instanceId.equals(member.groupInstanceId())
                        && !memberId.equals(member.memberId()));
  }

  /**
   * Returns the stored generation with the static member ids of {@code current}, if it has any
   * static member. The state machine is further ahead, and must not replay that record.
   */
  public List<CoordinatorRecord> createUpdate(DescribedGroup current) {
    StoredGroup stored = storedGroups.get(current.groupId());
    if (stored == null) {
      return List.of();
    }
    Map<String, String> memberIdsByInstanceId = new HashMap<>();
    current.members().stream()
        .filter(member -> member.groupInstanceId() != null)
        .forEach(member -> memberIdsByInstanceId.put(member.groupInstanceId(), member.memberId()));
    GroupMetadataValue updated = stored.value().duplicate();
    for (GroupMetadataValue.MemberMetadata member : updated.members()) {
      String memberId =
          memberIdsByInstanceId.getOrDefault(member.groupInstanceId(), member.memberId());
      if (member.memberId().equals(stored.value().leader())) {
        updated.setLeader(memberId);
      }
      member.setMemberId(memberId);
    }
    return List.of(
        CoordinatorRecord.record(
            new GroupMetadataKey().setGroup(current.groupId()),
            new ApiMessageAndVersion(updated, stored.version())));
  }
}
