package io.verdict.server.raft.core;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.message.RaftMessage.Append;
import io.verdict.protocol.message.RaftMessage.AppendBatchResponse;
import io.verdict.protocol.message.RaftMessage.AppendResponse;
import io.verdict.protocol.message.RaftMessage.AppendStatus;
import io.verdict.protocol.net.Connection;
import io.verdict.server.raft.EntryPrefetcher;
import io.verdict.server.raft.context.LogContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A replica's role as the follower of one term's leader. */
final class Follower implements Role {

  /** Enough for a new leader's first entry or for markers, without which readers would wait. */
  private static final int MAX_UNCHECKED_APPEND_BYTES = 16 << 10;

  private final RaftHost host;
  private final RaftReplica replica;
  private final ReplicaLog log;
  private final int leaderId;

  // Copies for staging, which must not touch the replica's other objects.
  private final int groupId;
  private final long term;
  private final long generation;
  private long appliedIndex;

  private Connection connection;
  private long sequence;

  /** The highest index that is known to match the leader's log, synced or not. */
  private long matchIndex;

  private long acknowledgedIndex;

  /**
   * Whether the log and its staged entries end at {@link #matchIndex}, and nothing else changes
   * them.
   */
  private boolean canStage;

  private boolean isClosed;
  private boolean hasCaughtUp;
  private long leaderCommitIndex;
  private @Nullable List<LogEntry> stagedEntries;

  // These describe the follower's element of BatchReceiver's queue; stagedBytes is 0 without one.
  long firstStagedNanos;
  long stagedBytes;

  Follower(RaftHost host, RaftReplica replica, int leaderId, Connection connection) {
    this.host = host;
    this.replica = replica;
    this.log = replica.getReplicaLog();
    this.leaderId = leaderId;
    this.connection = connection;
    groupId = replica.getGroupId();
    term = replica.getTerm();
    generation = log.getGeneration();
  }

  void close() {
    addStagedEntries();
    canStage = false;
    isClosed = true;
    log.getRollbackGuard().restartWait();
    verifyIfCaughtUp();
  }

  /** It cannot wait for {@link #close}, because a follower answers and requests pre-votes. */
  private void verifyIfCaughtUp() {
    // Only a commit of its own term shows that the leader knows all earlier ones.
    if (!hasCaughtUp && matchIndex >= leaderCommitIndex && log.getLastTerm() == term) {
      hasCaughtUp = true;
      log.getRollbackGuard().markVerified();
    }
  }

  int getLeaderId() {
    return leaderId;
  }

  Connection getConnection() {
    return connection;
  }

  /** Accepts an append if its entries can be staged. Otherwise it needs {@link #handleAppend}. */
  boolean startStaging(
      Connection source,
      long appendTerm,
      long appendSequence,
      long previousIndex,
      long commitIndex) {
    if (!canStage
        || appendTerm != term
        || previousIndex != matchIndex
        || appendSequence <= sequence
        || !source.equals(connection)) {
      return false;
    }
    sequence = appendSequence;
    leaderCommitIndex = commitIndex;
    return true;
  }

  void stageEntry(LogEntry entry) {
    if (stagedEntries == null) {
      stagedEntries = new ArrayList<>();
    }
    stagedEntries.add(entry);
    matchIndex++;
  }

  /**
   * Writes the values of an {@link AppendBatchResponse} for staged entries that are now synced.
   * Returns false if the role has ended, or if a later append on another connection answers them.
   */
  boolean writeResponse(Connection source, long syncedIndex, long[] values, int start) {
    if (isClosed || !source.equals(connection)) {
      return false;
    }
    acknowledgedIndex = Math.max(acknowledgedIndex, syncedIndex);
    values[start + AppendBatchResponse.GROUP_ID] = groupId;
    values[start + AppendBatchResponse.TERM] = term;
    values[start + AppendBatchResponse.GENERATION] = generation;
    values[start + AppendBatchResponse.SEQUENCE] = sequence;
    values[start + AppendBatchResponse.MATCH_INDEX] = acknowledgedIndex;
    values[start + AppendBatchResponse.COMMIT_INDEX] = appliedIndex;
    return true;
  }

  /** Adds the staged entries to the log. It does not call the state machine. */
  void addStagedEntries() {
    List<LogEntry> entries = stagedEntries;
    if (entries == null) {
      return;
    }
    stagedEntries = null;
    log.addStagedEntries(entries, acknowledgedIndex);
    if (acknowledgedIndex < matchIndex) {
      host.scheduleFlush(replica);
    }
  }

  void applyStagedEntries() {
    if (!isClosed) {
      if (stagedEntries != null && log.getStateMachine() instanceof EntryPrefetcher prefetcher) {
        prefetcher.prefetchEntries(stagedEntries);
      }
      addStagedEntries();
      applyEntries(Math.min(leaderCommitIndex, matchIndex));
    }
  }

  private void applyEntries(long commitIndex) {
    verifyIfCaughtUp();
    log.commitEntries(commitIndex);
    appliedIndex = log.getCommitIndex();
  }

  /** Requires that no entries are staged. */
  void handleAppend(Connection source, Append append) {
    if (append.sequence() <= sequence) {
      return; // It was overtaken by an append on a newer connection.
    }
    canStage = false;
    boolean isFirstAppend = sequence == 0;
    sequence = append.sequence();
    leaderCommitIndex = append.commitIndex();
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
    canStage = matchIndex == log.getLastIndex();
    applyEntries(findApplicableIndex(append.commitIndex()));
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
  private long findApplicableIndex(long commitIndex) {
    if (commitIndex <= matchIndex || groupId != GroupIds.METADATA) {
      return Math.min(commitIndex, matchIndex);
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
    acknowledgedIndex = Math.max(acknowledgedIndex, Math.min(matchIndex, log.getSyncedIndex()));
    connection.send(
        new AppendResponse(
            groupId,
            term,
            generation,
            sequence,
            status,
            acknowledgedIndex,
            retryIndex,
            log.getCommitIndex(),
            host.getStore().getSyncedWalPosition()));
  }
}
