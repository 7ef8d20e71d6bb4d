package io.verdict.server.coordinator;

import io.verdict.protocol.log.LogEntry;
import io.verdict.server.coordinator.format.LoggedCommit;
import io.verdict.server.coordinator.format.StateLogEntry;
import io.verdict.server.coordinator.format.StateRecord;
import io.verdict.server.coordinator.format.StateRecord.WithholdOutcomes;
import io.verdict.server.coordinator.format.WithheldOutcomes;
import io.verdict.server.coordinator.state.ShardState;
import io.verdict.server.raft.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The entries of a replica that it does not know to be committed.
 *
 * @param logTimeMillis the log time at the end of the log
 */
record UnappliedTail(
    long firstIndex, long lastIndex, long logTimeMillis, List<StateLogEntry> entries) {
  static UnappliedTail readTail(Replica replica, ShardState state) {
    long logTimeMillis = state.getLogTimeMillis();
    List<StateLogEntry> entries = new ArrayList<>();
    for (long index = replica.getAppliedIndex() + 1; index <= replica.getLastIndex(); index++) {
      LogEntry entry = Objects.requireNonNull(replica.getLogReader().getCachedEntry(index));
      if (entry.type() == LogEntry.Type.COMMAND) {
        StateLogEntry decoded = StateLogEntry.decodePayload(entry.payload());
        logTimeMillis = decoded.logTimeMillis();
        entries.add(decoded);
      }
    }
    return new UnappliedTail(
        replica.getAppliedIndex() + 1, replica.getLastIndex(), logTimeMillis, entries);
  }

  <T extends StateRecord> Stream<T> findRecords(Class<T> type) {
    return entries.stream()
        .flatMap(entry -> entry.records().stream())
        .filter(type::isInstance)
        .map(type::cast);
  }

  /** Returns the record that withholds the outcomes of these entries. */
  WithholdOutcomes createWithholding() {
    return new WithholdOutcomes(
        firstIndex,
        lastIndex,
        WithheldOutcomes.createRuns(
            entries.stream()
                .flatMap(entry -> entry.listCommits().stream())
                .map(LoggedCommit::transactionId)
                .toList()));
  }
}
