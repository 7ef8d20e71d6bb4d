package io.verdict.server.controller;

import io.verdict.protocol.message.ControllerMessage.PartitionReport;
import io.verdict.protocol.message.ControllerMessage.StateSize;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.net.Clock;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What partition leaders have reported to this metadata leader. None of it is replicated. */
final class PartitionStates {
  /** One partition's reports, and its history of appointees without a quorum. */
  static final class State {
    @Nullable PartitionReport lastReport;

    /** When the reports last changed their epoch, or whether the leader serves. */
    long lastChangeNanos;

    /** The last report of a serving leader, which ranks the candidates after a failure. */
    @Nullable PartitionReport lastServingReport;

    /** How many appointees in a row were replaced for lack of a quorum. */
    int quorumFailureCount;

    /** The time before which leadership does not return to the preferred replica. */
    long earliestReturnNanos;
  }

  private final Clock clock;
  private final ClusterMetadata metadata;
  private final Map<Integer, State> states = new HashMap<>();

  PartitionStates(Clock clock, ClusterMetadata metadata) {
    this.clock = clock;
    this.metadata = metadata;
  }

  State getState(PartitionMetadata partition) {
    return states.computeIfAbsent(partition.groupId(), unused -> new State());
  }

  void recordReport(PartitionReport report) {
    PartitionMetadata partition = metadata.getPartition(report.groupId());
    if (partition == null || partition.leaderEpoch() != report.leaderEpoch()) {
      return;
    }
    State state = getState(partition);
    PartitionReport previous = getCurrentReport(partition);
    if (previous == null || previous.serving() != report.serving()) {
      state.lastChangeNanos = clock.getActiveNanos();
    }
    state.lastReport = report;
    if (report.serving()) {
      state.lastServingReport = report;
      state.quorumFailureCount = 0;
    }
  }

  /** Returns the latest report of the partition's current leader epoch. */
  @Nullable PartitionReport getCurrentReport(PartitionMetadata partition) {
    PartitionReport report = getState(partition).lastReport;
    return report != null && report.leaderEpoch() == partition.leaderEpoch() ? report : null;
  }

  /** Returns the last reported size, which outlives its leader. */
  @Nullable StateSize getStateSize(PartitionMetadata partition) {
    PartitionReport report = getState(partition).lastServingReport;
    return report == null ? null : report.stateSize();
  }

  boolean isServing(PartitionMetadata partition) {
    PartitionReport report = getCurrentReport(partition);
    return report != null && report.serving();
  }

  void removeDeletedPartitions() {
    if (states.size() > metadata.getPartitions().size()) {
      states.keySet().removeIf(groupId -> metadata.getPartition(groupId) == null);
    }
  }
}
