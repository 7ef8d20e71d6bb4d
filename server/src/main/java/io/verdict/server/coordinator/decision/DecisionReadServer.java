package io.verdict.server.coordinator.decision;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.log.ReplicaId;
import io.verdict.protocol.message.DecisionReadMessage.DecisionRead;
import io.verdict.protocol.message.DecisionReadMessage.DecisionReadResult;
import io.verdict.protocol.message.DecisionReadMessage.Finding;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.format.LoggedCommit;
import io.verdict.server.coordinator.format.ProducerEpoch;
import io.verdict.server.coordinator.format.StateLogEntry;
import io.verdict.server.coordinator.state.ShardState;
import io.verdict.server.raft.Replica;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Answers evidence reads on any replica of a shard, from memory. It decides nothing. */
public final class DecisionReadServer {
  /** A replica with a longer backlog does not answer, so that a read stays cheap. */
  private static final int MAX_UNAPPLIED_ENTRIES = 4_096;

  private final Replica replica;
  private final DeferralMarker marker;

  /** The index of each commit in the entries up to {@link #scannedIndex}, in log order. */
  private final Map<TransactionId, Long> unappliedCommits = new LinkedHashMap<>();

  private long scannedIndex;
  private long scannedTerm;

  public DecisionReadServer(Replica replica, DeferralMarker marker) {
    this.replica = replica;
    this.marker = marker;
  }

  public void serveDecisionRead(Connection connection, DecisionRead request, ShardState state) {
    List<ReplicaId> voters = replica.getLatestVotersIfVoter();
    if (voters.isEmpty()
        || !connection.isWritable()
        || replica.getLastIndex() - replica.getAppliedIndex() > MAX_UNAPPLIED_ENTRIES) {
      return;
    }
    scanUnappliedEntries();
    List<Finding> findings = new ArrayList<>();
    List<TransactionId> uncommittedIds = new ArrayList<>();
    for (TransactionId id : request.transactionIds()) {
      Finding finding = findCommit(id, state);
      findings.add(finding);
      if (finding == Finding.NO_COMMIT) {
        uncommittedIds.add(id);
      }
    }
    marker.markTransactions(uncommittedIds);
    connection.send(new DecisionReadResult(request.readId(), replica.getTerm(), voters, findings));
  }

  private Finding findCommit(TransactionId id, ShardState state) {
    ProducerEpoch epoch = state.getOpenEpoch(id.producerId(), id.epoch());
    if (epoch == null || epoch.isStored(id.sequence())) {
      return Finding.NOT_IN_MEMORY;
    }
    Decision decision = epoch.getHeapDecision(id.sequence());
    if (decision != null) {
      return decision.isCommitted() ? Finding.COMMITTED : Finding.ABORTED;
    }
    Long index = unappliedCommits.get(id);
    if (index == null) {
      return Finding.NO_COMMIT;
    }
    // A later leader may still overwrite an entry of an earlier term that is on a majority.
    return index <= replica.getSyncedIndex() && getEntry(index).term() == replica.getTerm()
        ? Finding.COMMIT_SYNCED
        : Finding.COMMIT_PENDING;
  }

  /** Decodes each entry once. The same index and term imply the same preceding entries. */
  private void scanUnappliedEntries() {
    long appliedIndex = replica.getAppliedIndex();
    if (scannedIndex <= appliedIndex
        || scannedIndex > replica.getLastIndex()
        || getEntry(scannedIndex).term() != scannedTerm) {
      unappliedCommits.clear();
      scannedIndex = appliedIndex;
    }
    Iterator<Long> indexes = unappliedCommits.values().iterator();
    while (indexes.hasNext() && indexes.next() <= appliedIndex) {
      indexes.remove();
    }
    while (scannedIndex < replica.getLastIndex()) {
      LogEntry entry = getEntry(++scannedIndex);
      scannedTerm = entry.term();
      if (entry.type() == LogEntry.Type.COMMAND) {
        for (LoggedCommit commit : StateLogEntry.decodePayload(entry.payload()).listCommits()) {
          unappliedCommits.put(commit.transactionId(), scannedIndex);
        }
      }
    }
  }

  private LogEntry getEntry(long index) {
    return requireNonNull(replica.getLogReader().getCachedEntry(index));
  }
}
