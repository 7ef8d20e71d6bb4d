package io.verdict.server.backup.copy;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.message.BackupMessage.Cut;
import io.verdict.protocol.message.BackupMessage.GroupCut;
import io.verdict.protocol.net.EventLoop;
import io.verdict.server.backup.call.Steps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Limits the rate at which one chain reads each node's backlog, such as the data of its full copy.
 * As many entries as a group has appended since the previous cut are exempt. So the copy gains on
 * the logs at any limit, and one that has caught up never waits.
 */
final class BacklogLimiter {
  /**
   * After a longer time between two rounds, the new entries are a backlog too. The duration of a
   * round does not count, since it grows with the number of nodes.
   */
  private static final long MAX_IDLE_NANOS = SECONDS.toNanos(15);

  private final EventLoop loop;
  private final double bytesPerSecond;
  private final Map<Integer, Long> nextReadNanosByNodeId = new HashMap<>();
  private final Map<Integer, Long> exemptCountsByGroupId = new HashMap<>();
  private Map<Integer, Long> upperIndexesByGroupId = Map.of();
  private long activeNanos;

  BacklogLimiter(EventLoop loop, double bytesPerSecond) {
    this.loop = loop;
    this.bytesPerSecond = bytesPerSecond;
  }

  void startRound(Cut cut) {
    long nowNanos = loop.getMonotonicNanos();
    boolean hasRecentCut =
        !upperIndexesByGroupId.isEmpty() && nowNanos - activeNanos <= MAX_IDLE_NANOS;
    Map<Integer, Long> upperIndexes = new HashMap<>();
    exemptCountsByGroupId.clear();
    for (GroupCut group : cut.groups()) {
      upperIndexes.put(group.groupId(), group.upperIndex());
      if (hasRecentCut) {
        exemptCountsByGroupId.put(
            group.groupId(),
            group.upperIndex() - upperIndexesByGroupId.getOrDefault(group.groupId(), 0L));
      }
    }
    upperIndexesByGroupId = upperIndexes;
    activeNanos = nowNanos;
  }

  void endRound() {
    activeNanos = loop.getMonotonicNanos();
  }

  void recordEntries(GroupCut group, List<LogEntry> entries) {
    long exemptCount = Math.max(0, exemptCountsByGroupId.getOrDefault(group.groupId(), 0L));
    exemptCountsByGroupId.put(group.groupId(), exemptCount - entries.size());
    recordBytes(
        group.nodeId(),
        entries.stream().skip(exemptCount).mapToLong(entry -> entry.payload().length).sum());
  }

  void recordBytes(int nodeId, long sizeBytes) {
    if (sizeBytes > 0) {
      nextReadNanosByNodeId.put(
          nodeId,
          loop.getMonotonicNanos()
              + getDelayNanos(nodeId)
              + (long) (sizeBytes * 1e9 / bytesPerSecond));
    }
  }

  /** Completes once {@code nodeId} may be read again. */
  CompletableFuture<Void> awaitCapacity(int nodeId) {
    long delayNanos = getDelayNanos(nodeId);
    return delayNanos == 0 ? Steps.completeNow() : Steps.completeAfter(loop, delayNanos);
  }

  private long getDelayNanos(int nodeId) {
    long nowNanos = loop.getMonotonicNanos();
    return Math.max(0, nextReadNanosByNodeId.getOrDefault(nodeId, nowNanos) - nowNanos);
  }
}
