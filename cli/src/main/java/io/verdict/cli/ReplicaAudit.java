package io.verdict.cli;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.Lists;
import io.verdict.client.ToolRequests;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictException;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.AuditMessage.DecisionStates;
import io.verdict.protocol.message.AuditMessage.MarkerPage;
import io.verdict.protocol.message.AuditMessage.PartitionEvent;
import io.verdict.protocol.message.AuditMessage.ReadDecisions;
import io.verdict.protocol.message.AuditMessage.State;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.protocol.transaction.TransactionId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/**
 * Compares one replica with the state log, a page at a time. Between pages it keeps only the
 * transactions without a marker, whose number the broker limits.
 */
final class ReplicaAudit {
  /** The time that promise 6 allows a partition to release its readers. */
  private static final Duration MARKER_TIMEOUT = Duration.ofSeconds(15);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final VerdictAdmin admin;
  private final UUID clusterId;
  private final AuditReport.Replica replica;
  private final AuditReport report;
  private final Map<TransactionId, PartitionEvent> unmarkedWrites = new LinkedHashMap<>();
  private long nextIndex;
  private final Set<Long> recoveryIndexes = new HashSet<>();

  /** An event, and the state of its transaction in the state log, which may have lost it. */
  private record Comparison(PartitionEvent event, State decision, boolean isOutcomeLost) {}

  /** A failure of this replica only. After any other failure the audit cannot continue. */
  private static final class UnreadableReplicaException extends Exception {
    private static final long serialVersionUID = 1;

    UnreadableReplicaException(VerdictException cause) {
      super(cause.getMessage(), cause);
    }
  }

  ReplicaAudit(
      VerdictAdmin admin, UUID clusterId, AuditReport.Replica replica, AuditReport report) {
    this.admin = admin;
    this.clusterId = clusterId;
    this.replica = replica;
    this.report = report;
  }

  /** Audits the entries that are committed now, and adds the result to the report. */
  void auditReplica() throws InterruptedException {
    try {
      MarkerPage page = auditPage();
      for (long lastIndex = page.appliedIndex(); nextIndex <= lastIndex; ) {
        page = auditPage();
      }
      // A follower may lag for any time, so only a serving leader can be said to lack a marker.
      if (page.isServing() && findMissingMarkers()) {
        report.recordServingLeader(replica, /* isRecovered= */ !recoveryIndexes.isEmpty());
      }
      report.countReplica();
    } catch (UnreadableReplicaException failure) {
      report.addUnreadReplica(replica, String.valueOf(failure.getMessage()));
    }
  }

  private MarkerPage auditPage() throws UnreadableReplicaException {
    MarkerPage page = readPage();
    if (page.firstIndex() != nextIndex) {
      // Retention has deleted entries, which may include the markers of these writes.
      unmarkedWrites.clear();
    }
    nextIndex = page.nextIndex();
    for (long index : page.recoveryIndexes()) {
      recoveryIndexes.add(index);
      report.addUnverifiedPartition(
          replica,
          "a recovery continued it at log index %d, and the audit names only the lost commits that both logs still prove"
              .formatted(index));
    }
    List<PartitionEvent> markers = new ArrayList<>();
    for (PartitionEvent event : page.events()) {
      if (event.state() == State.OPEN) {
        unmarkedWrites.putIfAbsent(event.transactionId(), event);
      } else {
        unmarkedWrites.remove(event.transactionId());
        if (!RecoveryAudit.isDroppingMarker(event, recoveryIndexes)) {
          markers.add(event);
        }
      }
    }
    // A decision is committed before its marker is appended, so any difference is final.
    findDifferences(markers).forEach(this::reportDifference);
    report.countMarkers(markers.size());
    return page;
  }

  private MarkerPage readPage() throws UnreadableReplicaException {
    try {
      return new ToolRequests(admin).readMarkers(replica.nodeId(), replica.groupId(), nextIndex);
    } catch (VerdictException failure) {
      if (failure.getErrorCode() == ErrorCode.NOT_AUTHORIZED) {
        throw failure;
      }
      throw new UnreadableReplicaException(failure);
    }
  }

  /**
   * Follows the log until each decided transaction has its marker, or the timeout elapses. Returns
   * false if the replica stops leading first.
   */
  private boolean findMissingMarkers() throws UnreadableReplicaException, InterruptedException {
    List<Comparison> decided = findDifferences(unmarkedWrites.values());
    long deadlineNanos = System.nanoTime() + MARKER_TIMEOUT.toNanos();
    while (!decided.isEmpty()) {
      MarkerPage page = auditPage();
      decided.removeIf(
          write -> !write.event().equals(unmarkedWrites.get(write.event().transactionId())));
      if (!page.isServing()) {
        return decided.isEmpty();
      }
      if (!decided.isEmpty() && nextIndex > page.appliedIndex()) {
        if (System.nanoTime() - deadlineNanos >= 0) {
          decided.forEach(this::reportDifference);
          return true;
        }
        Thread.sleep(POLL_INTERVAL.toMillis());
      }
    }
    return true;
  }

  /** Returns the events that the state log contradicts, or whose outcome it has lost. */
  private List<Comparison> findDifferences(Collection<PartitionEvent> events) {
    List<Comparison> differences = new ArrayList<>();
    Map<Integer, List<PartitionEvent>> eventsByShard =
        events.stream().collect(groupingBy(event -> event.transactionId().shard()));
    for (Map.Entry<Integer, List<PartitionEvent>> shard : eventsByShard.entrySet()) {
      for (List<PartitionEvent> batch :
          Lists.partition(shard.getValue(), ReadDecisions.MAX_TRANSACTION_COUNT)) {
        List<TransactionId> ids = batch.stream().map(PartitionEvent::transactionId).toList();
        DecisionStates response = new ToolRequests(admin).readDecisions(shard.getKey(), ids);
        Set<Integer> lostIndexes = Set.copyOf(response.lostIndexes());
        for (int index = 0; index < batch.size(); index++) {
          State decision = response.states().get(index);
          if (batch.get(index).state() != decision || lostIndexes.contains(index)) {
            differences.add(
                new Comparison(batch.get(index), decision, lostIndexes.contains(index)));
          }
        }
      }
    }
    return differences;
  }

  private void reportDifference(Comparison comparison) {
    PartitionEvent event = comparison.event();
    String handle = new TransactionHandle(clusterId, event.transactionId()).toString();
    if (comparison.isOutcomeLost()) {
      report.addLostOutcome(
          new AuditReport.LostOutcome(replica, event.logIndex(), handle, event.state()));
    } else {
      report.addDisagreement(
          new AuditReport.Disagreement(
              replica, event.logIndex(), handle, event.state(), comparison.decision().name()));
    }
  }
}
