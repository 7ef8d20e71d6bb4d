package io.verdict.cli;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import io.verdict.protocol.message.AuditMessage.State;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The counts of an audit, and its first {@link #MAX_LISTED_COUNT} findings. Thread-safe. */
@JsonAutoDetect(fieldVisibility = Visibility.ANY)
final class AuditReport {
  static final int MAX_LISTED_COUNT = 1_000;

  private long replicaCount;
  private long markerCount;
  private long disagreementCount;
  private long unreadReplicaCount;
  private long unverifiedPartitionCount;
  private int hiddenPartitionCount;
  private final List<Disagreement> disagreements = new ArrayList<>();
  private final List<UnreadReplica> unreadReplicas = new ArrayList<>();

  private final List<UnverifiedPartition> unverifiedPartitions = new ArrayList<>();
  private final transient Set<UnverifiedPartition> reportedPartitions = new HashSet<>();
  private final transient Set<Integer> servedGroupIds = new HashSet<>();

  /** A partition in which the audit cannot see every disagreement. */
  record UnverifiedPartition(String topic, int partition, String reason) {}

  /** One replica of a partition. */
  record Replica(String topic, int partition, int groupId, int nodeId) {
    @Override
    public String toString() {
      return "%s partition %d on node %d".formatted(topic, partition, nodeId);
    }
  }

  /**
   * A transaction on which a replica contradicts the state log.
   *
   * @param logIndex the marker's index in the replica's log or, without a marker, the first write's
   * @param marker OPEN if there is none
   */
  record Disagreement(
      Replica replica, long logIndex, String handle, State marker, State decision) {}

  record UnreadReplica(Replica replica, String error) {}

  synchronized void countReplica() {
    replicaCount++;
  }

  synchronized void countMarkers(int count) {
    markerCount += count;
  }

  synchronized void addDisagreement(Disagreement disagreement) {
    if (disagreementCount++ < MAX_LISTED_COUNT) {
      disagreements.add(disagreement);
    }
  }

  synchronized void addUnreadReplica(Replica replica, String error) {
    if (unreadReplicaCount++ < MAX_LISTED_COUNT) {
      unreadReplicas.add(new UnreadReplica(replica, error));
    }
  }

  synchronized void addUnverifiedPartition(Replica replica, String reason) {
    var partition = new UnverifiedPartition(replica.topic(), replica.partition(), reason);
    if (reportedPartitions.add(partition) && unverifiedPartitionCount++ < MAX_LISTED_COUNT) {
      unverifiedPartitions.add(partition);
    }
  }

  synchronized void recordServingLeader(Replica replica) {
    servedGroupIds.add(replica.groupId());
  }

  /** Only a leader has every committed entry, and can be said to lack a marker. */
  synchronized void addLeaderlessPartitions(List<Replica> replicas) {
    replicas.stream()
        .filter(replica -> !servedGroupIds.contains(replica.groupId()))
        .forEach(replica -> addUnverifiedPartition(replica, "no leader with a quorum was read"));
  }

  synchronized void setHiddenPartitionCount(int count) {
    hiddenPartitionCount = count;
  }

  synchronized int getExitCode() {
    if (disagreementCount > 0) {
      return ExitCode.ERROR;
    }
    return unreadReplicaCount > 0 || unverifiedPartitionCount > 0 || hiddenPartitionCount > 0
        ? ExitCode.UNKNOWN
        : ExitCode.SUCCESS;
  }

  synchronized String formatText() {
    StringBuilder text = new StringBuilder();
    for (Disagreement found : disagreements) {
      text.append(
          "%s, log index %d: %s is %s there, but %s in the state log\n"
              .formatted(
                  found.replica(),
                  found.logIndex(),
                  found.handle(),
                  found.marker(),
                  found.decision()));
    }
    for (UnreadReplica unread : unreadReplicas) {
      text.append("%s was not read: %s\n".formatted(unread.replica(), unread.error()));
    }
    for (UnverifiedPartition unverified : unverifiedPartitions) {
      text.append(
          "%s partition %d is not verified: %s\n"
              .formatted(unverified.topic(), unverified.partition(), unverified.reason()));
    }
    if (hiddenPartitionCount > 0) {
      text.append(
          "%d partitions were not read: their topics need describe, which you lack\n"
              .formatted(hiddenPartitionCount));
    }
    return text
        + "Compared %d markers on %d replicas. Disagreements: %d. Unread replicas: %d. Unverified partitions: %d."
            .formatted(
                markerCount,
                replicaCount,
                disagreementCount,
                unreadReplicaCount,
                unverifiedPartitionCount);
  }
}
