package io.verdict.server.coordinator.state;

import io.verdict.protocol.message.BackupMessage.LeaderRun;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The processes that have appended a shard's entries. A rollback restarts every process, so they
 * tell two histories apart even after retention has deleted the entries. It is replicated state.
 */
final class LeaderHistory {
  private final Deque<LeaderRun> runs;

  LeaderHistory(List<LeaderRun> runs) {
    this.runs = new ArrayDeque<>(runs);
  }

  /** Returns the latest runs, by ascending index. */
  List<LeaderRun> listRuns() {
    return List.copyOf(runs);
  }

  void addRun(long firstIndex, long incarnationId) {
    if (!runs.isEmpty() && runs.getLast().incarnationId() == incarnationId) {
      return;
    }
    if (runs.size() == LeaderRun.MAX_RETAINED_COUNT) {
      runs.removeFirst();
    }
    runs.addLast(new LeaderRun(firstIndex, incarnationId));
  }
}
