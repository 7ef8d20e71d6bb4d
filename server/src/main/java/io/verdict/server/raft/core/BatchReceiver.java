package io.verdict.server.raft.core;

import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.message.RaftMessage.AppendBatch;
import io.verdict.protocol.message.RaftMessage.AppendBatchResponse;
import io.verdict.protocol.net.Connection;
import io.verdict.server.raft.LogStore;
import io.verdict.server.raft.context.HostContext;
import io.verdict.server.raft.context.LogContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Stores and acknowledges the {@link AppendBatch} messages of one event loop.
 *
 * <p>A partition's objects have left the processor's cache before its next write arrives, and
 * nothing reads a follower. So an entry that continues its log is only <em>staged</em>: it goes to
 * the WAL, and touches no object but its {@link Follower}. The follower later adds and applies its
 * staged entries together. See journal/decisions/batched-replication.md.
 */
final class BatchReceiver {
  private static final long MAX_STAGED_NANOS = 2 * HostContext.POLL_INTERVAL_NANOS;

  private final RaftHost host;
  private final LogStore store;
  private final Int2ObjectHashMap<Follower> followers = new Int2ObjectHashMap<>();

  /** The followers with staged or unapplied entries, by the age of their oldest. */
  private final ArrayDeque<Follower> applyQueue = new ArrayDeque<>();

  private long stagedBytes;

  BatchReceiver(RaftHost host) {
    this.host = host;
    store = host.getStore();
  }

  void addFollower(int groupId, Follower follower) {
    followers.put(groupId, follower);
  }

  void removeFollower(int groupId) {
    followers.remove(groupId);
  }

  void handleBatch(Connection connection, AppendBatch batch) {
    long nowNanos = connection.getLastReceiveNanos();
    boolean hasCapacity = !store.isDiskFull() && !store.isBacklogged();
    long[] values = batch.values();
    int appendCount = values.length / AppendBatch.VALUE_COUNT;
    List<Follower> stagingFollowers = new ArrayList<>(appendCount);
    long[] lastIndexes = new long[appendCount];
    int payloadIndex = 0;
    for (int start = 0; start < values.length; start += AppendBatch.VALUE_COUNT) {
      int groupId = (int) values[start + AppendBatch.GROUP_ID];
      long term = values[start + AppendBatch.TERM];
      long index = values[start + AppendBatch.PREVIOUS_INDEX];
      long commitIndex = values[start + AppendBatch.COMMIT_INDEX];
      int endPayloadIndex = payloadIndex + (int) values[start + AppendBatch.ENTRY_COUNT];
      Follower follower = hasCapacity ? followers.get(groupId) : null;
      if (follower == null
          || !follower.startStaging(
              connection, term, values[start + AppendBatch.SEQUENCE], index, commitIndex)) {
        host.handleGroupMessage(connection, batch.getAppend(start, payloadIndex));
        payloadIndex = endPayloadIndex;
        continue;
      }
      if (follower.stagedBytes == 0) {
        follower.firstStagedNanos = nowNanos;
        applyQueue.add(follower);
      }
      for (; payloadIndex < endPayloadIndex; payloadIndex++) {
        LogEntry entry =
            new LogEntry(term, LogEntry.Type.COMMAND, batch.payloads().get(payloadIndex));
        store.stageEntry(groupId, index + 1, Math.min(commitIndex, index), entry);
        index++;
        follower.stageEntry(entry);
        follower.stagedBytes += LogContext.getSizeBytes(entry);
        stagedBytes += LogContext.getSizeBytes(entry);
      }
      lastIndexes[stagingFollowers.size()] = index;
      stagingFollowers.add(follower);
    }
    if (!stagingFollowers.isEmpty()) {
      host.runAfterSync(() -> sendResponse(connection, stagingFollowers, lastIndexes));
    }
    applyDueEntries(nowNanos);
  }

  private void sendResponse(
      Connection connection, List<Follower> stagingFollowers, long[] syncedIndexes) {
    long[] values = new long[syncedIndexes.length * AppendBatchResponse.VALUE_COUNT];
    int valueCount = 0;
    for (int i = 0; i < stagingFollowers.size(); i++) {
      if (stagingFollowers.get(i).writeResponse(connection, syncedIndexes[i], values, valueCount)) {
        valueCount += AppendBatchResponse.VALUE_COUNT;
      }
    }
    if (valueCount > 0) {
      connection.send(
          new AppendBatchResponse(
              valueCount == values.length ? values : Arrays.copyOf(values, valueCount),
              store.getSyncedWalPosition()));
    }
  }

  /** Staged entries are outside the budget of the log's cache, so they have their own limit. */
  void applyDueEntries(long nowNanos) {
    while (!applyQueue.isEmpty()
        && (nowNanos - applyQueue.element().firstStagedNanos >= MAX_STAGED_NANOS
            || stagedBytes > host.getConfig().maxFollowerInFlightBytes())) {
      Follower follower = applyQueue.remove();
      stagedBytes -= follower.stagedBytes;
      follower.stagedBytes = 0;
      follower.applyStagedEntries();
    }
  }
}
