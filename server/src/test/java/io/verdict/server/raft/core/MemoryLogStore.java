package io.verdict.server.raft.core;

import static io.verdict.protocol.net.NodeIdentity.NO_NODE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.InvariantViolation;
import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.net.EventLoop;
import io.verdict.server.raft.FormerLogs;
import io.verdict.server.raft.GroupLog;
import io.verdict.server.raft.LogStore;
import io.verdict.server.raft.Snapshot;
import io.verdict.server.raft.context.LogContext;
import io.verdict.server.raft.core.MemoryDisk.StoredLog;
import io.verdict.testkit.simulator.Simulator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** A log store that keeps only the promises of its interface, and checks those of its caller. */
final class MemoryLogStore implements LogStore {
  private static final int CACHED_APPLIED_ENTRY_COUNT = 8;

  private final Simulator simulator;
  private final EventLoop loop;
  private final MemoryDisk disk;
  private final SafetyChecker checker;
  private final Map<Integer, Log> logs = new TreeMap<>();
  private final ArrayDeque<Sync> syncs = new ArrayDeque<>();
  private LongConsumer listener = syncNumber -> {};
  private long syncCount;
  private boolean syncRequested;

  private record Sync(long number, long changeCount, long startNanos) {}

  MemoryLogStore(Simulator simulator, EventLoop loop, MemoryDisk disk, SafetyChecker checker) {
    this.simulator = simulator;
    this.loop = loop;
    this.disk = disk;
    this.checker = checker;
    disk.durableLogs.forEach((id, log) -> logs.put(id, new Log(id, log.createCopy())));
  }

  Log getLog(int groupId) {
    return logs.get(groupId);
  }

  long getSyncCount() {
    return syncCount;
  }

  @Override
  public List<GroupLog> getLogs() {
    return List.copyOf(logs.values());
  }

  @Override
  public GroupLog createLog(int groupId, Snapshot base) {
    Log log = new Log(groupId, new StoredLog(base));
    assertThat(logs.put(groupId, log)).isNull();
    disk.addChange(durableLogs -> durableLogs.put(groupId, new StoredLog(base)));
    return log;
  }

  @Override
  public void deleteLog(int groupId) {
    logs.remove(groupId).deleted = true;
    disk.addChange(durableLogs -> durableLogs.remove(groupId));
  }

  @Override
  public void archiveLog(int groupId, String directory, Runnable onDeleted) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void stageEntry(int groupId, long index, long commitIndex, LogEntry entry) {
    Log log = logs.get(groupId);
    assertThat(index).isEqualTo(log.getLastIndex() + ++log.stagedCount);
    disk.addChange(durableLogs -> durableLogs.get(groupId).entries.add(entry));
  }

  @Override
  public long requestSync() {
    if (!syncRequested) {
      syncRequested = true;
      loop.runBeforeFlush(this::startSync);
    }
    return syncCount + 1;
  }

  private void startSync() {
    syncRequested = false;
    syncs.add(new Sync(++syncCount, disk.getChangeCount(), simulator.getNowNanos()));
    if (syncs.size() == 1) {
      scheduleCompletion();
    }
  }

  private void scheduleCompletion() {
    loop.schedule(simulator.getRandom().nextLong(100_000, 2_000_000), this::completeSync);
  }

  private void completeSync() {
    long remainingNanos = disk.stallEndNanos - simulator.getNowNanos();
    if (remainingNanos > 0) {
      loop.schedule(Math.min(remainingNanos, MILLISECONDS.toNanos(10)), this::completeSync);
      return;
    }
    // The last few syncs complete one by one, so that completions overtaken by changes occur.
    Sync sync = syncs.remove();
    while (syncs.size() > 4 && simulator.getRandom().nextInt(8) > 0) {
      sync = syncs.remove();
    }
    disk.syncChanges(sync.changeCount());
    if (!syncs.isEmpty()) {
      scheduleCompletion();
    }
    listener.accept(sync.number());
  }

  @Override
  public void setSyncListener(LongConsumer listener) {
    this.listener = listener;
  }

  @Override
  public long getSyncedWalPosition() {
    return disk.getSyncedChangeCount();
  }

  @Override
  public long getStallNanos() {
    return syncs.isEmpty() ? 0 : simulator.getNowNanos() - syncs.element().startNanos();
  }

  @Override
  public boolean isBacklogged() {
    return disk.backlogged;
  }

  @Override
  public boolean isDiskFull() {
    return disk.full;
  }

  @Override
  public boolean hasReserveFor(long backlogBytes) {
    return backlogBytes <= disk.reserveBytes;
  }

  @Override
  public boolean hasReserveForCopy() {
    return disk.reserveBytes > 0;
  }

  /** One group's log in this process. */
  final class Log implements GroupLog {
    private final int groupId;
    private final StoredLog stored;
    private Owner owner;
    private long appliedIndex;
    private int stagedCount;
    private long corruptFirstIndex;
    private long corruptLastIndex = -1;
    int maxRepairBytes;
    private boolean deleted;

    Log(int groupId, StoredLog stored) {
      this.groupId = groupId;
      this.stored = stored;
      appliedIndex = getLastHead().index();
    }

    private Snapshot getLastHead() {
      return stored.heads.get(stored.heads.size() - 1);
    }

    private void applyChange(Consumer<StoredLog> change) {
      InvariantViolation.check(!deleted, "Change of a deleted log: groupId=%d", groupId);
      change.accept(stored);
      disk.addChange(durableLogs -> change.accept(durableLogs.get(groupId)));
    }

    void corruptEntries(long firstIndex, long lastIndex) {
      corruptFirstIndex = firstIndex;
      corruptLastIndex = lastIndex;
    }

    boolean isCorrupt() {
      return corruptLastIndex > getBaseIndex();
    }

    @Override
    public int getGroupId() {
      return groupId;
    }

    @Override
    public Snapshot attach(Owner owner) {
      this.owner = owner;
      return getLastHead();
    }

    @Override
    public long getCurrentTerm() {
      return stored.term;
    }

    @Override
    public int getVotedFor() {
      return stored.votedFor;
    }

    @Override
    public void setTermAndVote(long term, int votedFor) {
      InvariantViolation.check(
          term > stored.term || (term == stored.term && stored.votedFor == NO_NODE),
          "Term or vote went back");
      applyChange(
          log -> {
            log.term = term;
            log.votedFor = votedFor;
          });
    }

    @Override
    public long getRecoveredCommitIndex() {
      return appliedIndex;
    }

    @Override
    public long getLastIndex() {
      return getBaseIndex() + stored.entries.size();
    }

    @Override
    public long getTerm(long index) {
      return index == getBaseIndex() ? stored.heads.get(0).term() : getEntry(index).term();
    }

    private LogEntry getEntry(long index) {
      return stored.entries.get(stored.getListIndex(index));
    }

    @Override
    public void append(long index, LogEntry entry) {
      assertThat(stagedCount).isZero();
      InvariantViolation.check(index > appliedIndex, "Truncation of applied index=%d", index);
      checker.checkLogMatching(groupId, index, getTerm(index - 1), entry);
      applyChange(
          log -> {
            log.entries.subList(log.getListIndex(index), log.entries.size()).clear();
            log.entries.add(entry);
          });
    }

    @Override
    public void addStagedEntry(LogEntry entry) {
      assertThat(stagedCount--).isPositive();
      checker.checkLogMatching(groupId, getLastIndex() + 1, getTerm(getLastIndex()), entry);
      stored.entries.add(entry);
    }

    @Override
    public void markApplied(long index, long nextOffset, long maxTimestamp) {
      InvariantViolation.check(index == ++appliedIndex, "Applied out of order: index=%d", index);
      checker.checkCommittedTerm(groupId, index, getTerm(index));
    }

    @Override
    public void invalidateSnapshot() {}

    @Override
    public void installSnapshot(Snapshot snapshot) {
      assertThat(stagedCount).isZero();
      InvariantViolation.check(snapshot.index() > appliedIndex, "Snapshot is not ahead");
      appliedIndex = snapshot.index();
      applyChange(
          log -> {
            log.entries.clear();
            log.heads.clear();
            log.heads.add(snapshot);
          });
    }

    @Override
    public void repairEntries(long firstIndex, List<LogEntry> entries) {
      assertThat(firstIndex).isEqualTo(corruptFirstIndex);
      assertThat(entries).hasSizeLessThanOrEqualTo((int) (corruptLastIndex - firstIndex + 1));
      for (int i = 0; i < entries.size(); i++) {
        assertThat(entries.get(i).payload()).isEqualTo(getEntry(firstIndex + i).payload());
      }
      maxRepairBytes = Math.max(maxRepairBytes, LogContext.getSizeBytes(entries));
      corruptFirstIndex += entries.size();
      if (corruptFirstIndex > corruptLastIndex) {
        corruptLastIndex = -1;
      }
    }

    @Override
    public void replacePrefix(Snapshot head, List<LogEntry> entries) {
      throw new AssertionError("Every corrupt range of these tests is repairable");
    }

    @Override
    public int getMaxUnindexedBytes() {
      return Integer.MAX_VALUE;
    }

    @Override
    public void restoreBaseIndexPoint(long lastIndex, long payloadBytes) {
      throw new AssertionError("No range exceeds getMaxUnindexedBytes");
    }

    @Override
    public long getBaseIndex() {
      return stored.heads.get(0).index();
    }

    @Override
    public long findCachedIndex(long offset) {
      throw new UnsupportedOperationException("Raft does not read by offset");
    }

    @Override
    public LogEntry getCachedEntry(long index) {
      long lastEvictedIndex = Math.max(getBaseIndex(), appliedIndex - CACHED_APPLIED_ENTRY_COUNT);
      return index > lastEvictedIndex && index <= getLastIndex() ? getEntry(index) : null;
    }

    @Override
    public void readEntries(long firstIndex, int maxBytes, Consumer<EntryRange> callback) {
      loop.schedule(MILLISECONDS.toNanos(1), () -> callback.accept(readNow(firstIndex, maxBytes)));
    }

    private EntryRange readNow(long firstIndex, int maxBytes) {
      if (deleted || firstIndex <= getBaseIndex() || firstIndex > getLastIndex()) {
        return null;
      }
      List<LogEntry> entries = new ArrayList<>();
      int sizeBytes = 0;
      for (long index = firstIndex; index <= getLastIndex() && sizeBytes < maxBytes; index++) {
        if (index >= corruptFirstIndex && index <= corruptLastIndex) {
          owner.onCorruption(corruptFirstIndex, corruptLastIndex);
          return null;
        }
        entries.add(getEntry(index));
        sizeBytes += LogContext.getSizeBytes(getEntry(index));
      }
      return new EntryRange(firstIndex, entries);
    }

    @Override
    public void readEntriesFromOffset(long offset, int maxBytes, Consumer<EntryRange> callback) {
      throw new UnsupportedOperationException("Raft does not read by offset");
    }

    @Override
    public void readEntriesFromTimestamp(
        long timestamp, int maxBytes, Consumer<EntryRange> callback) {
      throw new UnsupportedOperationException("Raft does not read by timestamp");
    }

    @Override
    public List<Segment> getSegments() {
      throw new UnsupportedOperationException("Raft does not list segments");
    }

    @Override
    public void readSegmentSnapshot(long baseIndex, Consumer<Snapshot> callback) {
      loop.execute(
          () ->
              callback.accept(
                  stored.heads.stream()
                      .filter(head -> !deleted && head.index() == baseIndex)
                      .findFirst()
                      .orElse(null)));
    }

    @Override
    public FormerLogs getFormerLogs() {
      throw new UnsupportedOperationException("Only partitions keep former logs");
    }

    @Override
    public void rollSegment() {
      Snapshot head = owner.createSnapshot();
      owner.flushExternalState(
          () -> {
            if (!deleted && head.index() > getLastHead().index()) {
              applyChange(log -> log.heads.add(head));
            }
          });
    }

    @Override
    public void deleteSegmentsThrough(long index) {
      applyChange(
          log -> {
            while (log.heads.size() > 1 && log.heads.get(1).index() <= index) {
              log.entries.subList(0, log.getListIndex(log.heads.get(1).index()) + 1).clear();
              log.heads.remove(0);
            }
          });
    }
  }
}
