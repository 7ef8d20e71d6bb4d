package io.verdict.server.raft;

import io.verdict.protocol.log.LogEntry;
import java.util.List;

/**
 * A {@link StateMachine} that can load the memory for several commands together. Independent cache
 * misses overlap, whereas applying the commands in turn would wait for each of them.
 */
public interface EntryPrefetcher {
  /** Prefetches what applying this leader's own commands through {@code index} reads. */
  long prefetchOwnEntries(long index);

  /** Reads what applying {@code commands} will read. They may be uncommitted. */
  void prefetchEntries(List<LogEntry> commands);
}
