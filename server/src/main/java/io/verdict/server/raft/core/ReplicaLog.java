package io.verdict.server.raft.core;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.InvariantViolation;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.log.ReplicaId;
import io.verdict.server.raft.EntryPrefetcher;
import io.verdict.server.raft.GroupLog;
import io.verdict.server.raft.Member;
import io.verdict.server.raft.Membership;
import io.verdict.server.raft.Snapshot;
import io.verdict.server.raft.SnapshotContent;
import io.verdict.server.raft.StateMachine;
import io.verdict.server.raft.context.LogContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's log with its synced, committed and applied prefixes, and the membership in it. */
public final class ReplicaLog implements LogContext {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaLog.class);

  private final RaftHost host;
  private final RaftReplica replica;
  private final GroupLog storage;
  private final StateMachine stateMachine;
  private final @Nullable EntryPrefetcher prefetcher;
  private final long generation;
  private final RollbackGuard rollbackGuard;

  /** Also the applied index: entries are applied as soon as they are known to be committed. */
  private long commitIndex;

  private long syncedIndex;
  private long syncRequestedIndex;

  /** Invalidates the syncs in progress, whose indexes may now hold other entries. */
  private long truncationCount;

  private Membership committedMembership;
  private Membership membership;

  /** The index of the latest membership, or any committed index if that one is committed. */
  private long membershipIndex;

  /** It is not a lambda, whose allocation is slow; see journal/experiments/jit-compilation.md. */
  private final class SyncCompletion implements Runnable {
    private final long lastIndex;
    private final long expectedTruncationCount = truncationCount;

    SyncCompletion(long lastIndex) {
      this.lastIndex = lastIndex;
    }

    @Override
    public void run() {
      if (truncationCount == expectedTruncationCount) {
        syncedIndex = Math.max(syncedIndex, lastIndex);
        replica.onEntriesSynced();
      }
    }
  }

  ReplicaLog(
      RaftHost host,
      RaftReplica replica,
      GroupLog storage,
      StateMachine stateMachine,
      Snapshot snapshot) {
    this.host = host;
    this.replica = replica;
    this.storage = storage;
    this.stateMachine = stateMachine;
    prefetcher = stateMachine instanceof EntryPrefetcher machine ? machine : null;
    SnapshotContent content = SnapshotContent.decode(snapshot);
    generation = content.generation();
    rollbackGuard = new RollbackGuard(host, this, storage.getGroupId());
    committedMembership = content.membership();
    membership = committedMembership;
    commitIndex = snapshot.index();
    syncedIndex = storage.getLastIndex();
    syncRequestedIndex = syncedIndex;
    findLatestMembership();
    stateMachine.restoreSnapshot(snapshot.index(), content.state());
  }

  @Override
  public StateMachine getStateMachine() {
    return stateMachine;
  }

  @Override
  public long getGeneration() {
    return generation;
  }

  @Override
  public long getBaseIndex() {
    return storage.getBaseIndex();
  }

  @Override
  public long getLastIndex() {
    return storage.getLastIndex();
  }

  @Override
  public long getTerm(long index) {
    return storage.getTerm(index);
  }

  @Override
  public long getLastTerm() {
    return storage.getTerm(storage.getLastIndex());
  }

  @Override
  public long getCommitIndex() {
    return commitIndex;
  }

  RollbackGuard getRollbackGuard() {
    return rollbackGuard;
  }

  long getSyncedIndex() {
    return syncedIndex;
  }

  @Override
  public Membership getMembership() {
    return membership;
  }

  @Override
  public Membership getCommittedMembership() {
    return committedMembership;
  }

  List<ReplicaId> getLatestVotersWith(Member member) {
    return membership.voters().contains(member) ? membership.getReplicaIds() : List.of();
  }

  @Override
  public boolean isBacklogged() {
    StateMachine.ExternalState externalState = stateMachine.getExternalState();
    return host.getStore().isBacklogged()
        || (externalState != null && externalState.isBacklogged());
  }

  public boolean isMembershipCommitted() {
    return membershipIndex <= commitIndex;
  }

  /** Returns a positive number if this log is more up to date than one with the given end. */
  int compareToEnd(long lastIndex, long lastTerm) {
    int order = Long.compare(getLastTerm(), lastTerm);
    return order != 0 ? order : Long.compare(getLastIndex(), lastIndex);
  }

  @Override
  public boolean containsEntry(long index, long term) {
    if (index < storage.getBaseIndex()) {
      return true;
    }
    boolean matches = index <= storage.getLastIndex() && storage.getTerm(index) == term;
    InvariantViolation.check(
        matches || index > commitIndex,
        "Conflict with a committed entry: groupId=%d, index=%d, term=%d, commitIndex=%d",
        storage.getGroupId(),
        index,
        term,
        commitIndex);
    return matches;
  }

  @Override
  public List<LogEntry> getCachedEntries(long firstIndex, int maxBytes) {
    long lastIndex = storage.getLastIndex();
    List<LogEntry> entries = new ArrayList<>();
    int sizeBytes = 0;
    for (long index = firstIndex; index <= lastIndex; index++) {
      LogEntry entry = storage.getCachedEntry(index);
      if (entry == null
          || (index > firstIndex && sizeBytes + LogContext.getSizeBytes(entry) > maxBytes)) {
        break;
      }
      entries.add(entry);
      sizeBytes += LogContext.getSizeBytes(entry);
    }
    return entries;
  }

  long appendEntry(LogEntry entry) {
    long index = storage.getLastIndex() + 1;
    storeEntry(index, entry);
    return index;
  }

  /** Stores another log's entries after a common entry, truncating at the first conflict. */
  void mergeEntries(long previousIndex, List<LogEntry> entries) {
    for (int i = 0; i < entries.size(); i++) {
      long index = previousIndex + 1 + i;
      LogEntry entry = entries.get(i);
      if (index > storage.getLastIndex()) {
        storeEntry(index, entry);
      } else if (!containsEntry(index, entry.term())) {
        invalidateSyncsAfter(index - 1);
        storeEntry(index, entry);
        findLatestMembership();
      }
    }
  }

  /** Adds commands that are already in the WAL, and synced up to {@code durableIndex}. */
  void addStagedEntries(List<LogEntry> entries, long durableIndex) {
    for (LogEntry entry : entries) {
      storage.addStagedEntry(entry);
    }
    syncedIndex = Math.max(syncedIndex, durableIndex);
    syncRequestedIndex = Math.max(syncRequestedIndex, durableIndex);
  }

  private void storeEntry(long index, LogEntry entry) {
    storage.append(index, entry);
    if (entry.type() == LogEntry.Type.MEMBERSHIP) {
      membership = Membership.decode(entry.payload());
      membershipIndex = index;
    }
  }

  private void invalidateSyncsAfter(long index) {
    truncationCount++;
    syncedIndex = Math.min(syncedIndex, index);
    syncRequestedIndex = syncedIndex;
  }

  private void findLatestMembership() {
    long index = findLastUnappliedIndex(LogEntry.Type.MEMBERSHIP, storage.getLastIndex());
    membership =
        index > 0
            ? Membership.decode(requireNonNull(storage.getCachedEntry(index)).payload())
            : committedMembership;
    membershipIndex = Math.max(index, commitIndex);
  }

  /** Returns the last unapplied entry of {@code type} up to {@code maxIndex}, or 0. */
  long findLastUnappliedIndex(LogEntry.Type type, long maxIndex) {
    for (long index = maxIndex; index > commitIndex; index--) {
      if (requireNonNull(storage.getCachedEntry(index)).type() == type) {
        return index;
      }
    }
    return 0;
  }

  /** Requests a sync of the entries that no earlier request covers. */
  void syncEntries() {
    long lastIndex = storage.getLastIndex();
    if (lastIndex <= syncRequestedIndex) {
      return;
    }
    syncRequestedIndex = lastIndex;
    if (replica.getLeader() != null
        && GroupIds.isPartition(replica.getGroupId())
        && membership.getMajorityCount() < membership.voters().size()) {
      host.runAfterLazySync(replica, new SyncCompletion(lastIndex));
    } else {
      host.runAfterSync(replica, new SyncCompletion(lastIndex));
    }
  }

  private void commitMembership(Membership next) {
    if (replica.getLeader() != null && !next.voters().equals(committedMembership.voters())) {
      LOG.info("Changed membership: groupId={}, voters={}", replica.getGroupId(), next.voters());
    }
    committedMembership = next;
    stateMachine.onMembershipCommitted();
  }

  @Override
  public void commitEntries(long index) {
    while (commitIndex < index && !replica.isClosed()) {
      long entryIndex = ++commitIndex;
      LogEntry entry = requireNonNull(storage.getCachedEntry(entryIndex));
      if (entry.type() == LogEntry.Type.COMMAND) {
        stateMachine.applyEntry(entryIndex, entry.term(), entry.payload());
      } else if (entry.type() == LogEntry.Type.MEMBERSHIP) {
        commitMembership(Membership.decode(entry.payload()));
      }
      if (!replica.isClosed()) {
        storage.markApplied(
            entryIndex, stateMachine.getNextOffset(), stateMachine.getMaxTimestamp());
        replica.onEntryApplied(entryIndex, entry);
      }
    }
  }

  /** Prefetches what a leader's {@link #commitEntries} of {@code index} reads. */
  long prefetchCommit(long index) {
    return index > commitIndex && prefetcher != null
        ? storage.prefetchUnappliedEntries(index) + prefetcher.prefetchOwnEntries(index)
        : 0;
  }

  Snapshot createSnapshot() {
    return new Snapshot(
        commitIndex,
        storage.getTerm(commitIndex),
        SnapshotContent.encode(generation, committedMembership, stateMachine.createSnapshot()));
  }

  @Override
  public Snapshot exportSnapshot(Snapshot snapshot) {
    SnapshotContent content = SnapshotContent.decode(snapshot);
    byte[] state = stateMachine.exportSnapshot(content.state());
    return Arrays.equals(state, content.state())
        ? snapshot
        : new Snapshot(
            snapshot.index(),
            snapshot.term(),
            SnapshotContent.encode(content.generation(), content.membership(), state));
  }

  @Override
  public void installSnapshot(Snapshot snapshot) {
    SnapshotContent content = SnapshotContent.decode(snapshot);
    byte[] state = stateMachine.importSnapshot(content.state());
    invalidateSyncsAfter(commitIndex);
    storage.installSnapshot(
        new Snapshot(
            snapshot.index(),
            snapshot.term(),
            SnapshotContent.encode(generation, content.membership(), state)));
    commitIndex = snapshot.index();
    committedMembership = content.membership();
    findLatestMembership();
    stateMachine.restoreSnapshot(commitIndex, state);
    syncEntries();
  }
}
