package io.verdict.server.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.message.RaftMessage.FetchEntries;
import io.verdict.protocol.message.RaftMessage.FetchedEntries;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces corrupt ranges of committed entries, asking the other replicas in turn. */
final class LogRepair {
  private static final Logger LOG = LoggerFactory.getLogger(LogRepair.class);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(500);

  private final RaftHost host;
  private final RaftReplica replica;
  private final GroupLog storage;

  /** The first range is being repaired. */
  private final ArrayDeque<Range> ranges = new ArrayDeque<>();

  private int requestCount;
  private long retryNanos;

  /** A corrupt range and the prefix of it that has been fetched. */
  private record Range(long firstIndex, long lastIndex, List<LogEntry> entries) {
    long getNextIndex() {
      return firstIndex + entries.size();
    }
  }

  LogRepair(RaftHost host, RaftReplica replica, GroupLog storage) {
    this.host = host;
    this.replica = replica;
    this.storage = storage;
  }

  void addRange(long firstIndex, long lastIndex) {
    if (ranges.stream()
        .noneMatch(r -> r.firstIndex() == firstIndex && r.lastIndex() == lastIndex)) {
      ranges.add(new Range(firstIndex, lastIndex, new ArrayList<>()));
    }
  }

  /** Returns whether a range is still corrupt. */
  boolean poll(long nowNanos) {
    ranges.removeIf(range -> range.firstIndex() <= storage.getBaseIndex());
    if (!ranges.isEmpty() && nowNanos >= retryNanos) {
      List<Integer> peerIds = replica.getPeerIds();
      if (!peerIds.isEmpty()) {
        int peerIndex = Math.floorMod(requestCount++, peerIds.size());
        if (peerIndex == 0) {
          // A range that no replica holds must not block the others.
          ranges.add(ranges.remove());
        }
        fetchEntries(peerIds.get(peerIndex));
      }
    }
    return !ranges.isEmpty();
  }

  private void fetchEntries(int nodeId) {
    retryNanos = host.getNowNanos() + RETRY_DELAY_NANOS;
    int groupId = replica.getGroupId();
    host.sendToNode(
        nodeId,
        groupId,
        new FetchEntries(groupId, replica.getTerm(), ranges.element().getNextIndex()));
  }

  void handleEntries(int nodeId, FetchedEntries response) {
    Range range = ranges.peek();
    if (range == null
        || range.firstIndex() <= storage.getBaseIndex()
        || response.previousIndex() != range.getNextIndex() - 1) {
      return;
    }
    for (LogEntry entry : response.entries()) {
      // The same index and term imply the same entry.
      long index = range.getNextIndex();
      if (index > range.lastIndex() || entry.term() != storage.getTerm(index)) {
        break;
      }
      range.entries().add(entry);
    }
    boolean progressed = range.getNextIndex() > response.previousIndex() + 1;
    if (range.getNextIndex() > range.lastIndex()) {
      LOG.info(
          "Repairing entries: groupId={}, firstIndex={}, lastIndex={}, sourceId={}",
          replica.getGroupId(),
          range.firstIndex(),
          range.lastIndex(),
          nodeId);
      storage.repairEntries(range.firstIndex(), ranges.remove().entries());
    }
    if (progressed && !ranges.isEmpty()) {
      fetchEntries(nodeId);
    }
  }
}
