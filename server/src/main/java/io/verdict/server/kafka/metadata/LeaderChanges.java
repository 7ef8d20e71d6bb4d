package io.verdict.server.kafka.metadata;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.server.runtime.LoopContext;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.agrona.collections.Int2IntHashMap;

/** Records, by one event loop's monotonic clock, when each topic last had a change of leader. */
final class LeaderChanges implements ClusterView.Listener {
  private static final long NEVER = Long.MIN_VALUE;
  private static final int UNKNOWN_PARTITION = Integer.MIN_VALUE;

  private final LoopContext context;
  private final ClusterMetadata metadata;
  private final Int2IntHashMap leaderIdsByGroupId = new Int2IntHashMap(UNKNOWN_PARTITION);
  private final Map<UUID, Long> changeNanosByTopicId = new HashMap<>();
  private final Map<UUID, Long> appointmentNanosByTopicId = new HashMap<>();
  private long lastAppointmentNanos = NEVER;

  LeaderChanges(LoopContext context) {
    this.context = context;
    metadata = context.cluster().getMetadata();
    metadata.getPartitions().forEach(this::recordLeader);
    context.cluster().addListener(this);
  }

  long getLastChangeNanos(String topicName) {
    return findTime(changeNanosByTopicId, topicName);
  }

  /** Returns when this broker last became the leader of a partition of {@code topicName}. */
  long getLastAppointmentNanos(String topicName) {
    return findTime(appointmentNanosByTopicId, topicName);
  }

  /** Returns when this broker last became the leader of any existing partition. */
  long getLastAppointmentNanos() {
    return lastAppointmentNanos;
  }

  @Override
  public void onMetadataChange(int[] changedGroupIds) {
    boolean hasDeletion = false;
    for (int groupId : changedGroupIds) {
      PartitionMetadata partition = metadata.getPartition(groupId);
      if (partition == null) {
        leaderIdsByGroupId.remove(groupId);
        hasDeletion = true;
      } else {
        recordLeader(partition);
      }
    }
    if (hasDeletion) {
      changeNanosByTopicId.keySet().removeIf(topicId -> metadata.getTopic(topicId) == null);
      appointmentNanosByTopicId.keySet().retainAll(changeNanosByTopicId.keySet());
    }
  }

  private void recordLeader(PartitionMetadata partition) {
    int previousId = leaderIdsByGroupId.put(partition.groupId(), partition.leaderId());
    if (previousId == UNKNOWN_PARTITION || previousId == partition.leaderId()) {
      return;
    }
    long nowNanos = context.loop().getMonotonicNanos();
    changeNanosByTopicId.put(partition.topicId(), nowNanos);
    if (partition.leaderId() == context.identity().nodeId()) {
      appointmentNanosByTopicId.put(partition.topicId(), nowNanos);
      lastAppointmentNanos = nowNanos;
    }
  }

  private long findTime(Map<UUID, Long> nanosByTopicId, String topicName) {
    TopicMetadata topic = metadata.getTopic(topicName);
    return topic == null ? NEVER : nanosByTopicId.getOrDefault(topic.topicId(), NEVER);
  }
}
