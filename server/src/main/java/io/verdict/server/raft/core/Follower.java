package io.verdict.server.raft.core;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.message.RaftMessage.Append;
import io.verdict.protocol.message.RaftMessage.AppendResponse;
import io.verdict.protocol.message.RaftMessage.AppendStatus;
import io.verdict.protocol.net.Connection;
import io.verdict.server.raft.context.LogContext;
import java.util.List;

/** A replica's role as the follower of one term's leader. */
final class Follower implements Role {
  private static final long APPLY_INTERVAL_NANOS = 2 * RaftHost.POLL_INTERVAL_NANOS;
  private static final int APPLY_BATCH_BYTES = 32 << 10;

  /** Enough for a new leader's first entry or for markers, without which readers would wait. */
  private static final int MAX_UNCHECKED_APPEND_BYTES = 16 << 10;

  private final RaftHost host;
  private final RaftReplica replica;
  private final ReplicaLog log;
  private final int leaderId;
  private Connection connection;
  private long sequence;

  /** The highest index that is known to match the leader's log, synced or not. */
  private long matchIndex;

  private long acknowledgedIndex;
  private long lastApplyNanos;
  private int receivedBytesSinceApply;

  Follower(RaftHost host, RaftReplica replica, int leaderId, Connection connection) {
    this.host = host;
    this.replica = replica;
    this.log = replica.getReplicaLog();
    this.leaderId = leaderId;
    this.connection = connection;
  }

  int getLeaderId() {
    return leaderId;
  }

  Connection getConnection() {
    return connection;
  }

  void handleAppend(Connection source, Append append) {
    if (append.sequence() <= sequence) {
      return; // It was overtaken by an append on a newer connection.
    }
    boolean isFirstAppend = sequence == 0;
    sequence = append.sequence();
    if (isFirstAppend || !source.equals(connection)) {
      connection = source;
      log.getStateMachine().onLeaderConnection(source);
    }
    boolean lacksSpace = host.getStore().isDiskFull() && !mayUseReserve(append);
    if (lacksSpace) {
      log.getStateMachine().onAppendWithoutSpace(source);
    }
    long previousIndex = append.previousIndex();
    if (!log.containsEntry(previousIndex, append.previousTerm())) {
      if (append.startsAtBase()) {
        replica.getTransfers().downloadSnapshot(leaderId).setUsesReserve(append.usesReserve());
      }
      sendResponse(AppendStatus.MISMATCH, findRetryIndex(previousIndex));
      return;
    }
    replica.getTransfers().cancelSnapshotDownload();
    boolean busy = log.isBacklogged() || lacksSpace;
    List<LogEntry> entries = busy ? List.of() : append.entries();
    log.mergeEntries(previousIndex, entries);
    matchIndex = Math.max(matchIndex, previousIndex + entries.size());
    if (isApplyDue(entries)) {
      log.commitEntries(findApplicableIndex(append.commitIndex()));
    }
    if (replica.isClosed()) {
      return;
    }
    boolean synced = log.getSyncedIndex() >= matchIndex;
    if (!synced) {
      host.scheduleFlush(replica);
    }
    if (busy) {
      sendResponse(AppendStatus.BUSY, previousIndex);
    } else if (synced || append.respondNow()) {
      sendResponse(AppendStatus.ACCEPTED, 0);
    }
  }

  /**
   * A recovery of the metadata log may undo the last command before its term. So a follower that
   * catches up applies, and publishes, a command of an earlier term only with the next command.
   */
  private long findApplicableIndex(long leaderCommitIndex) {
    if (leaderCommitIndex <= matchIndex || replica.getGroupId() != GroupIds.METADATA) {
      return Math.min(leaderCommitIndex, matchIndex);
    }
    long commandIndex = log.findLastUnappliedIndex(LogEntry.Type.COMMAND, matchIndex);
    return commandIndex > 0 && log.getTerm(commandIndex) < replica.getTerm()
        ? commandIndex - 1
        : matchIndex;
  }

  /** Estimates the committed entries that follow {@code append} by the size of its own. */
  private boolean mayUseReserve(Append append) {
    int entryCount = append.entries().size();
    if (entryCount == 0 || replica.getGroupId() == GroupIds.METADATA) {
      return append.usesReserve();
    }
    long backlogCount = Math.max(0, append.commitIndex() - append.previousIndex() - entryCount);
    int appendBytes = LogContext.getSizeBytes(append.entries());
    if (backlogCount == 0
        && (appendBytes <= MAX_UNCHECKED_APPEND_BYTES
            || !GroupIds.isPartition(replica.getGroupId()))) {
      return append.usesReserve();
    }
    long backlogBytes = appendBytes + backlogCount * appendBytes / entryCount;
    return append.usesReserve() && host.getStore().hasReserveFor(backlogBytes);
  }

  /**
   * Nothing reads a partition's follower, so it applies its entries in batches, which share their
   * cache misses. When the writes stop, the leader sends the last commit index in an empty append.
   */
  private boolean isApplyDue(List<LogEntry> entries) {
    long nowNanos = connection.getLastReceiveNanos();
    receivedBytesSinceApply += LogContext.getSizeBytes(entries);
    if (GroupIds.isPartition(replica.getGroupId())
        && !entries.isEmpty()
        && receivedBytesSinceApply < APPLY_BATCH_BYTES
        && nowNanos - lastApplyNanos < APPLY_INTERVAL_NANOS) {
      return false;
    }
    lastApplyNanos = nowNanos;
    receivedBytesSinceApply = 0;
    return true;
  }

  /**
   * Skips the conflicting entry's whole term, so that a probe is needed per term, not per entry.
   */
  private long findRetryIndex(long rejectedIndex) {
    if (rejectedIndex > log.getLastIndex()) {
      return log.getLastIndex();
    }
    long conflictingTerm = log.getTerm(rejectedIndex);
    long index = rejectedIndex - 1;
    while (index > log.getCommitIndex() && log.getTerm(index) == conflictingTerm) {
      index--;
    }
    return index;
  }

  void onEntriesSynced() {
    if (Math.min(matchIndex, log.getSyncedIndex()) > acknowledgedIndex) {
      sendResponse(AppendStatus.ACCEPTED, 0);
    }
  }

  private void sendResponse(AppendStatus status, long retryIndex) {
    acknowledgedIndex = Math.min(matchIndex, log.getSyncedIndex());
    connection.send(
        new AppendResponse(
            replica.getGroupId(),
            replica.getTerm(),
            log.getGeneration(),
            sequence,
            status,
            acknowledgedIndex,
            retryIndex,
            log.getCommitIndex(),
            host.getStore().getSyncedWalPosition()));
  }
}
