package io.verdict.cli;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import io.verdict.protocol.message.AuditMessage.State;
import java.util.ArrayList;
import java.util.List;

/** The counts of an audit, and its first {@link #MAX_LISTED_COUNT} findings. Thread-safe. */
@JsonAutoDetect(fieldVisibility = Visibility.ANY)
final class AuditReport {
  static final int MAX_LISTED_COUNT = 1_000;

  private long replicaCount;
  private long markerCount;
  private long disagreementCount;
  private long unreadReplicaCount;
  private int hiddenPartitionCount;
  private final List<Disagreement> disagreements = new ArrayList<>();
  private final List<UnreadReplica> unreadReplicas = new ArrayList<>();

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

  synchronized void setHiddenPartitionCount(int count) {
    hiddenPartitionCount = count;
  }

  synchronized int getExitCode() {
    if (disagreementCount > 0) {
      return ExitCode.ERROR;
    }
    return unreadReplicaCount > 0 || hiddenPartitionCount > 0 ? ExitCode.UNKNOWN : ExitCode.SUCCESS;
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
    if (hiddenPartitionCount > 0) {
      text.append(
          "%d partitions were not read: their topics need describe, which you lack\n"
              .formatted(hiddenPartitionCount));
    }
    return text
        + "Compared %d markers on %d replicas. Disagreements: %d. Unread replicas: %d."
            .formatted(markerCount, replicaCount, disagreementCount, unreadReplicaCount);
  }
}
