package io.verdict.server.raft.context;

import io.verdict.protocol.log.LogEntry;
import io.verdict.server.raft.Membership;
import io.verdict.server.raft.Snapshot;
import io.verdict.server.raft.StateMachine;
import java.util.List;

/** A replica's log with its committed prefix, its membership and its state machine. */
public interface LogContext {
  /** The approximate encoded size of an entry without its payload. */
  int ENTRY_OVERHEAD_BYTES = 16;

  static int getSizeBytes(LogEntry entry) {
    return entry.payload().length + ENTRY_OVERHEAD_BYTES;
  }

  static int getSizeBytes(List<LogEntry> entries) {
    int sizeBytes = 0;
    for (int i = 0; i < entries.size(); i++) {
      sizeBytes += getSizeBytes(entries.get(i));
    }
    return sizeBytes;
  }

  StateMachine getStateMachine();

  long getGeneration();

  long getBaseIndex();

  long getCommitIndex();

  long getLastIndex();

  long getTerm(long index);

  long getLastTerm();

  Membership getMembership();

  Membership getCommittedMembership();

  boolean isBacklogged();

  /** Returns whether this log holds an entry of a log that is known to hold all committed ones. */
  boolean containsEntry(long index, long term);

  /** Returns consecutive entries that are in memory; only a single one exceeds {@code maxBytes}. */
  List<LogEntry> getCachedEntries(long firstIndex, int maxBytes);

  /** Commits and applies the entries up to {@code index}. */
  void commitEntries(long index);

  Snapshot exportSnapshot(Snapshot snapshot);

  /** Replaces the log, which must not contain the last entry of another replica's snapshot. */
  void installSnapshot(Snapshot snapshot);
}
