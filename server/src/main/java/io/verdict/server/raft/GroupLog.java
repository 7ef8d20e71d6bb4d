package io.verdict.server.raft;

import io.verdict.protocol.log.LogEntry;
import io.verdict.runtime.Prefetcher;
import java.util.List;

/** One replica's term, vote, entries and snapshots. It is confined to its event loop. */
public interface GroupLog extends LogReader {
  int getGroupId();

  /**
   * Connects the log to its replica and returns the latest stored snapshot. All later entries are
   * in memory, and are applied again as they are known to be committed.
   */
  Snapshot attach(Owner owner);

  long getCurrentTerm();

  /** Returns the node that this replica voted for in the current term, or -1. */
  int getVotedFor();

  void setTermAndVote(long term, int votedFor);

  /** Returns an index that was committed before the restart; it may lag. */
  long getRecoveredCommitIndex();

  long getLastIndex();

  /** Returns the term of an index from the base index to the last index, without I/O. */
  long getTerm(long index);

  /**
   * Stores {@code entry} at {@code index}, which is above the applied index and at most one past
   * the last index. Entries from {@code index} on are discarded first.
   */
  void append(long index, LogEntry entry);

  /** Adds the oldest entry that {@link LogStore#stageEntry} has stored for this log. */
  void addStagedEntry(LogEntry entry);

  /**
   * Declares the next entry committed and applied, so that it may move to a segment.
   *
   * @param nextOffset the state machine's next offset after the entry; it never decreases
   * @param maxTimestamp the highest record timestamp so far, or -1; it never decreases
   */
  void markApplied(long index, long nextOffset, long maxTimestamp);

  /** Prefetches what the next {@link #append} reads. See {@link Prefetcher}. */
  default long prefetchAppend() {
    return 0;
  }

  /** Prefetches the unapplied entries through {@code index}, and what marking them reads. */
  default long prefetchUnappliedEntries(long index) {
    return 0;
  }

  /** Makes the next checkpoint create a snapshot, even if no further entry is applied. */
  void invalidateSnapshot();

  /** Discards all entries and continues after {@code snapshot}, which counts as applied. */
  void installSnapshot(Snapshot snapshot);

  /**
   * Replaces the start of a range reported to {@link Owner#onCorruption}, or of its unrepaired
   * rest, with another replica's entries. A later read from disk waits for it.
   */
  void repairEntries(long firstIndex, List<LogEntry> entries);

  /**
   * Makes the log start at {@code head}, an applied index that may be inside a segment. {@code
   * entries} follow it, and replace a corrupt range that began before it. Both are kept in memory
   * only, so after a restart the corruption is reported again.
   */
  void replacePrefix(Snapshot head, List<LogEntry> entries);

  /** Returns a size of entries beyond which a corrupt range includes a damaged index point. */
  int getMaxUnindexedBytes();

  /**
   * Lets {@link #repairEntries} start after the base index, in a corrupt range that began before it
   * and exceeds {@link #getMaxUnindexedBytes}.
   *
   * @param payloadBytes of the entries after the base index, up to the range's {@code lastIndex}
   */
  void restoreBaseIndexPoint(long lastIndex, long payloadBytes);

  /** The replica that uses a log. Storage calls it on the event loop, never from within a call. */
  interface Owner {
    /** Returns the state at the applied index, for a checkpoint or the head of a new segment. */
    Snapshot createSnapshot();

    /** Adds all staged entries to the log, so that a checkpoint can replace their WAL records. */
    default void addStagedEntries() {}

    /** Runs {@code onDurable} once state that is kept outside snapshots is durable up to now. */
    void flushExternalState(Runnable onDurable);

    /**
     * Reports committed entries, from firstIndex to lastIndex, that failed their checksum. The base
     * index stands for the oldest segment's head.
     */
    void onCorruption(long firstIndex, long lastIndex);
  }
}
