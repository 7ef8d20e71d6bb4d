package io.verdict.cli;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.AuditMessage.State;
import io.verdict.server.recovery.plan.Findings;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The findings of an audit. It lists every transaction that needs reconciling after a loss, and the
 * first {@link #MAX_LISTED_COUNT} of each other kind. Thread-safe.
 */
@JsonAutoDetect(fieldVisibility = Visibility.ANY)
final class AuditReport {
  static final int MAX_LISTED_COUNT = 1_000;

  private long replicaCount;
  private long markerCount;
  private long disagreementCount;
  private long lostOutcomeCount;
  private long unreadReplicaCount;
  private long unverifiedPartitionCount;
  private int hiddenPartitionCount;
  private final List<Disagreement> disagreements = new ArrayList<>();
  private final Set<LostCommit> lostCommits = new LinkedHashSet<>();
  private final List<InterruptedCommit> interruptedCommits = new ArrayList<>();
  private final List<LostOutcome> lostOutcomes = new ArrayList<>();

  /** By handle, and then by the name of an imported topic, or by "" for all other topics. */
  private final transient Table<String, String, State> lostMarkers = HashBasedTable.create();

  private final List<UnreadReplica> unreadReplicas = new ArrayList<>();

  private final List<UnverifiedPartition> unverifiedPartitions = new ArrayList<>();
  private final transient Set<UnverifiedPartition> reportedPartitions = new HashSet<>();
  private final transient Set<Integer> servedGroupIds = new HashSet<>();
  private final transient List<Replica> recoveredLeaders = new ArrayList<>();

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
   * @param decision a {@link State}, or OUTCOME_LOST if the marker is missing or contradicts
   *     another
   */
  record Disagreement(
      Replica replica, long logIndex, String handle, State marker, String decision) {}

  /**
   * A commit that names a partition in which a recovery has lost all of its records.
   *
   * @param commitTime null for a commit whose deferred records the recovery dropped
   */
  record LostCommit(String topic, int partition, String handle, @Nullable String commitTime) {}

  /**
   * A commit that had no marker at a recovery, so its later batches or its deferral may be lost.
   */
  record InterruptedCommit(String topic, int partition, String handle) {}

  /** The first marker found of a transaction whose outcome the state log has lost. */
  record LostOutcome(Replica replica, long logIndex, String handle, State marker) {}

  record UnreadReplica(Replica replica, String error) {}

  @JsonProperty
  synchronized int getLostCommitCount() {
    return lostCommits.size();
  }

  @JsonProperty
  synchronized int getInterruptedCommitCount() {
    return interruptedCommits.size();
  }

  synchronized void countReplica() {
    replicaCount++;
  }

  synchronized void countMarkers(int count) {
    markerCount += count;
  }

  synchronized void addDisagreement(Disagreement disagreement) {
    disagreementCount++;
    if (disagreements.size() < MAX_LISTED_COUNT) {
      disagreements.add(disagreement);
    }
  }

  /** It counts as a disagreement too. */
  synchronized void addLostCommit(LostCommit lost) {
    if (lostCommits.add(lost)) {
      disagreementCount++;
    }
  }

  synchronized void addInterruptedCommit(InterruptedCommit interrupted) {
    interruptedCommits.add(interrupted);
  }

  /**
   * Without a decision, the markers of a transaction can still be compared with each other. Those
   * of an imported topic precede the recovery that has aborted the transaction elsewhere.
   */
  synchronized void addLostOutcome(LostOutcome lost) {
    String topic = lost.replica().topic();
    String importedTopic = topic.startsWith(Findings.RECOVERED_TOPIC_PREFIX) ? topic : "";
    State firstMarker = lostMarkers.get(lost.handle(), importedTopic);
    if (firstMarker == null && lost.marker() != State.OPEN) {
      lostMarkers.put(lost.handle(), importedTopic, lost.marker());
      lostOutcomeCount = lostMarkers.rowKeySet().size();
      lostOutcomes.add(lost);
    } else if (firstMarker != lost.marker()) {
      addDisagreement(
          new Disagreement(
              lost.replica(),
              lost.logIndex(),
              lost.handle(),
              lost.marker(),
              ErrorCode.OUTCOME_LOST.name()));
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

  synchronized void recordServingLeader(Replica replica, boolean isRecovered) {
    if (servedGroupIds.add(replica.groupId()) && isRecovered) {
      recoveredLeaders.add(replica);
    }
  }

  synchronized List<Replica> listRecoveredLeaders() {
    return List.copyOf(recoveredLeaders);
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
    return lostOutcomeCount > 0
            || unreadReplicaCount > 0
            || unverifiedPartitionCount > 0
            || hiddenPartitionCount > 0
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
    for (LostCommit lost : lostCommits) {
      text.append(
          "%s partition %d: %s committed%s, but a recovery lost its records there\n"
              .formatted(
                  lost.topic(),
                  lost.partition(),
                  lost.handle(),
                  lost.commitTime() == null ? "" : " at " + lost.commitTime()));
    }
    for (InterruptedCommit commit : interruptedCommits) {
      text.append(
          "%s partition %d: %s was open at a recovery and is COMMITTED, so it may lack its last records there, or have them at earlier offsets than it reported\n"
              .formatted(commit.topic(), commit.partition(), commit.handle()));
    }
    for (LostOutcome lost : lostOutcomes) {
      text.append(
          "%s, log index %d: %s is %s there, and the state log has lost its outcome\n"
              .formatted(lost.replica(), lost.logIndex(), lost.handle(), lost.marker()));
    }
    if (lostOutcomeCount > 0) {
      text.append(
          "Transactions whose outcome a restore or a recovery lost: %d. Consumers follow their markers.\n"
              .formatted(lostOutcomeCount));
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
