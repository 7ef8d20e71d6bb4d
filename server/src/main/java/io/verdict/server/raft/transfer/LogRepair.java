package io.verdict.server.raft.transfer;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.message.RaftMessage.FetchEntries;
import io.verdict.protocol.message.RaftMessage.FetchedEntries;
import io.verdict.protocol.message.RaftMessage.SnapshotChunk;
import io.verdict.server.raft.GroupLog;
import io.verdict.server.raft.LogReader;
import io.verdict.server.raft.Snapshot;
import io.verdict.server.raft.context.HostContext;
import io.verdict.server.raft.context.ReplicaContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces corrupt ranges of committed entries, asking the other replicas in turn. If they no
 * longer hold a range, or the oldest head is corrupt, the log gets a new start instead.
 */
final class LogRepair {
  private static final Logger LOG = LoggerFactory.getLogger(LogRepair.class);

  private final HostContext host;
  private final ReplicaContext replica;
  private final GroupLog storage;

  /** The first range is being repaired. */
  private final ArrayDeque<Range> ranges = new ArrayDeque<>();

  private @Nullable PrefixDownload download;
  private int requestCount;
  private long retryNanos;

  /** A range can be a whole segment, so only one fetched batch is on the heap at a time. */
  private boolean isWriting;

  /** A corrupt range and the progress of its repair. */
  private static final class Range {
    final long firstIndex;
    final long lastIndex;

    /** The log's base index when the range was reported. */
    final long baseIndex;

    long repairedCount;

    /** The answers of replicas that lack the next entry. */
    int missCount;

    Range(long firstIndex, long lastIndex, long baseIndex) {
      this.firstIndex = firstIndex;
      this.lastIndex = lastIndex;
      this.baseIndex = baseIndex;
    }

    long getNextIndex() {
      return firstIndex + repairedCount;
    }
  }

  LogRepair(HostContext host, ReplicaContext replica, GroupLog storage) {
    this.host = host;
    this.replica = replica;
    this.storage = storage;
  }

  void addRange(long firstIndex, long lastIndex) {
    if (ranges.stream()
        .noneMatch(
            r ->
                r.firstIndex <= firstIndex
                    && firstIndex <= r.getNextIndex()
                    && r.lastIndex == lastIndex)) {
      ranges.add(new Range(firstIndex, lastIndex, storage.getBaseIndex()));
    }
  }

  /** Returns whether a range is still corrupt. */
  boolean poll(long nowNanos) {
    // What remains corrupt of a range that the base index has entered is reported again.
    long baseIndex = storage.getBaseIndex();
    ranges.removeIf(range -> range.firstIndex <= baseIndex && range.baseIndex != baseIndex);
    if (download != null && !download.isActive()) {
      download = null;
    }
    if (!ranges.isEmpty() && download == null && !isWriting && nowNanos >= retryNanos) {
      startAttempt();
    }
    return !ranges.isEmpty();
  }

  private void startAttempt() {
    retryNanos = host.getNowNanos() + host.getTiming().getFetchTimeoutNanos();
    List<Integer> peerIds = replica.getPeerIds();
    int peerIndex = Math.floorMod(requestCount++, Math.max(1, peerIds.size()));
    if (peerIndex == 0) {
      // A range that cannot be repaired must not block the others.
      ranges.add(ranges.remove());
    }
    Range range = ranges.element();
    boolean needsPrefix = range.firstIndex <= range.baseIndex || range.missCount >= peerIds.size();
    if (!needsPrefix) {
      fetchEntries(peerIds.get(peerIndex));
    } else if (!GroupIds.isPartition(replica.getGroupId())) {
      discardPrefix(ranges.remove());
    } else if (!peerIds.isEmpty()) {
      range.missCount = 0; // If this fails, the peers are asked for the entries again.
      download =
          new PrefixDownload(
              host,
              replica,
              peerIds.get(peerIndex),
              range.firstIndex,
              range.lastIndex,
              storage.getMaxUnindexedBytes(),
              prefix -> {
                ranges.remove(range);
                replacePrefix(prefix.head(), prefix.entries());
                if (prefix.omittedPayloadBytes() > 0) {
                  storage.restoreBaseIndexPoint(range.lastIndex, prefix.omittedPayloadBytes());
                  addRange(prefix.head().index() + 1, range.lastIndex);
                  retryNanos = host.getNowNanos();
                }
              });
    }
  }

  /** No consumer reads the entries of an elected group, and its snapshots hold their effects. */
  private void discardPrefix(Range range) {
    for (LogReader.Segment segment : storage.getSegments()) {
      if (segment.baseIndex() > range.baseIndex && segment.baseIndex() >= range.lastIndex) {
        LOG.warn(
            "Deleting corrupt segments: groupId={}, baseIndex={}",
            replica.getGroupId(),
            segment.baseIndex());
        storage.deleteSegmentsThrough(segment.baseIndex());
        return;
      }
    }
    replacePrefix(replica.createSnapshot(), List.of());
  }

  private void replacePrefix(Snapshot head, List<LogEntry> entries) {
    LOG.warn(
        "Replacing the corrupt start of a log: groupId={}, previousBaseIndex={}, baseIndex={}",
        replica.getGroupId(),
        storage.getBaseIndex(),
        head.index());
    storage.replacePrefix(head, entries);
  }

  private void fetchEntries(int nodeId) {
    retryNanos = host.getNowNanos() + host.getTiming().getFetchTimeoutNanos();
    int groupId = replica.getGroupId();
    host.sendToNode(
        nodeId,
        groupId,
        new FetchEntries(groupId, replica.getTerm(), ranges.element().getNextIndex()));
  }

  void handleChunk(SnapshotChunk chunk) {
    if (download != null) {
      download.handleChunk(chunk);
    }
  }

  void handleEntries(int nodeId, FetchedEntries response) {
    if (download != null) {
      download.handleEntries(nodeId, response);
      return;
    }
    Range range = ranges.peek();
    if (range == null
        || isWriting
        || range.firstIndex <= storage.getBaseIndex()
        || response.previousIndex() != range.getNextIndex() - 1) {
      return;
    }
    range.missCount = response.entries().isEmpty() ? range.missCount + 1 : 0;
    List<LogEntry> entries = new ArrayList<>();
    for (LogEntry entry : response.entries()) {
      // The same index and term imply the same entry.
      long index = range.getNextIndex() + entries.size();
      if (index > range.lastIndex || entry.term() != storage.getTerm(index)) {
        break;
      }
      entries.add(entry);
    }
    if (!entries.isEmpty()) {
      writeEntries(range, entries, nodeId);
    }
  }

  private void writeEntries(Range range, List<LogEntry> entries, int sourceId) {
    if (range.repairedCount == 0) {
      LOG.info(
          "Repairing entries: groupId={}, firstIndex={}, lastIndex={}, sourceId={}",
          replica.getGroupId(),
          range.firstIndex,
          range.lastIndex,
          sourceId);
    }
    storage.repairEntries(range.getNextIndex(), entries);
    range.repairedCount += entries.size();
    if (range.getNextIndex() > range.lastIndex) {
      ranges.remove(range);
    }
    isWriting = true;
    storage.readEntries(
        range.getNextIndex() - 1,
        1,
        written -> {
          isWriting = false;
          if (written == null) {
            ranges.remove(range); // The next read reports what remains corrupt.
          } else if (!ranges.isEmpty() && !replica.isClosed()) {
            fetchEntries(sourceId);
          }
        });
  }
}
