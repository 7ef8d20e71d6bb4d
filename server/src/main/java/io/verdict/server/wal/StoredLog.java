package io.verdict.server.wal;

import static io.verdict.protocol.InvariantViolation.check;

import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.net.EventLoop;
import io.verdict.server.raft.GroupLog;
import io.verdict.server.raft.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One group's log. Its indexes satisfy base ≤ written ≤ applied ≤ last. The segment files hold the
 * entries up to the written index, and the cache holds at least all later ones.
 */
final class StoredLog implements GroupLog {
  private final int groupId;
  private final LoopLogStore store;
  private final EventLoop loop;
  private final StorageClock clock;
  private final SegmentStore segmentStore;
  private final CacheBudget budget;
  private final StorageConfig config;
  private final long recoveredCommitIndex;
  private final StoredFormerLogs formerLogs;
  private final List<LogSegment> segments = new ArrayList<>();

  private @Nullable Owner owner;
  private long currentTerm;
  private int votedFor;
  private long commitIndex;
  private Snapshot snapshot;

  private boolean isSnapshotInvalid;
  private TermIndex terms;

  /** A copy from {@link #terms}, which saves nearly every entry a cache miss. */
  private long lastTerm;

  private EntryCache cache;
  private LogSegment lastSegment;
  private long baseIndex;
  private long writtenIndex;
  private long bufferedHeapBytes;
  private boolean rollScheduled;
  private boolean deleted;

  /** The state in the last checkpoint, or null if the log has changed since. */
  private @Nullable GroupState capturedState;

  StoredLog(
      GroupState state,
      LoopLogStore store,
      EventLoop loop,
      StorageClock clock,
      SegmentStore segmentStore,
      CacheBudget budget,
      StorageConfig config) {
    this.groupId = state.groupId();
    this.store = store;
    this.loop = loop;
    this.clock = clock;
    this.segmentStore = segmentStore;
    this.budget = budget;
    this.config = config;
    this.formerLogs = new StoredFormerLogs(this, loop, segmentStore);
    this.recoveredCommitIndex = state.commitIndex();
    this.currentTerm = state.currentTerm();
    this.votedFor = state.votedFor();
    loadState(state);
  }

  private void loadState(GroupState state) {
    snapshot = state.snapshot();
    commitIndex = state.commitIndex();
    writtenIndex = snapshot.index();
    terms = new TermIndex(state.terms());
    lastTerm = terms.getTerm(snapshot.index());
    for (SegmentInfo info : state.segments()) {
      segments.add(new LogSegment(info, null, config.indexIntervalBytes()));
    }
    if (segments.isEmpty()) {
      segments.add(createSegment(state.snapshot(), 0, -1));
    }
    baseIndex = segments.get(0).getBaseIndex();
    lastSegment = segments.get(segments.size() - 1);
    cache = new EntryCache(lastSegment.getEnd());
    state.entries().forEach(this::addEntry);
  }

  @Override
  public int getGroupId() {
    return groupId;
  }

  @Override
  public Snapshot attach(Owner newOwner) {
    check(owner == null, "The log of group %s is already attached", groupId);
    owner = newOwner;
    return snapshot;
  }

  @Override
  public long getCurrentTerm() {
    return currentTerm;
  }

  @Override
  public int getVotedFor() {
    return votedFor;
  }

  @Override
  public long getRecoveredCommitIndex() {
    return recoveredCommitIndex;
  }

  @Override
  public long getBaseIndex() {
    return baseIndex;
  }

  @Override
  public long getLastIndex() {
    return cache.getLastIndex();
  }

  private long getAppliedIndex() {
    return cache.getAppliedIndex();
  }

  @Override
  public long getTerm(long index) {
    check(
        index >= getBaseIndex() && index <= getLastIndex(),
        "Group %s has no term for index %s: baseIndex=%s, lastIndex=%s",
        groupId,
        index,
        getBaseIndex(),
        getLastIndex());
    return terms.getTerm(index);
  }

  @Override
  public void setTermAndVote(long term, int newVotedFor) {
    logChange(new WalRecord.Vote(groupId, term, newVotedFor));
    currentTerm = term;
    votedFor = newVotedFor;
  }

  @Override
  public void append(long index, LogEntry entry) {
    long appliedIndex = getAppliedIndex();
    check(
        index > appliedIndex && index <= getLastIndex() + 1,
        "Group %s cannot append index %s: appliedIndex=%s, lastIndex=%s",
        groupId,
        index,
        appliedIndex,
        getLastIndex());
    logChange(new WalRecord.Append(groupId, index, appliedIndex, entry));
    if (index <= getLastIndex()) {
      discardFrom(index);
      terms.setLastTerm(index, entry.term());
      lastTerm = entry.term();
    }
    addEntry(entry);
  }

  @Override
  public void addStagedEntry(LogEntry entry) {
    markChanged();
    addEntry(entry);
  }

  private void discardFrom(long index) {
    long heapBytes = cache.removeFrom(index);
    if (heapBytes > 0) {
      budget.removeBytes(heapBytes);
      store.spaceAccount.completePendingBytes(heapBytes);
    }
  }

  private void addEntry(LogEntry entry) {
    cache.addEntry(entry);
    if (entry.term() != lastTerm) {
      lastTerm = entry.term();
      terms.setLastTerm(cache.getLastIndex(), lastTerm);
    }
    int heapBytes = EntryCache.getHeapSize(entry);
    budget.addBytes(heapBytes);
    // The heap size is an upper bound of the size in a segment.
    store.spaceAccount.addPendingBytes(heapBytes);
  }

  @Override
  public void markApplied(long index, long nextOffset, long maxTimestamp) {
    check(
        index == getAppliedIndex() + 1 && index <= getLastIndex(),
        "Group %s cannot apply index %s: appliedIndex=%s, lastIndex=%s",
        groupId,
        index,
        getAppliedIndex(),
        getLastIndex());
    markChanged();
    LogEntry entry = cache.applyNextEntry(nextOffset, maxTimestamp, budget.pagePool);
    lastSegment.addEntry(
        entry, nextOffset, maxTimestamp, clock.convertToMillis(loop.getRecentNanos()));
    int heapBytes = EntryCache.getHeapSize(entry);
    bufferedHeapBytes += heapBytes;
    budget.addBufferedBytes(this, heapBytes, /* firstInChunk= */ bufferedHeapBytes == heapBytes);
    if (lastSegment.getUnqueuedBytes() >= config.chunkBytes()) {
      queueChunk();
    }
    if (lastSegment.getEntryBytes() >= config.segmentBytes()) {
      rollSegment();
    }
  }

  @Override
  public long prefetchAppend() {
    return lastTerm + cache.prefetchAppend();
  }

  @Override
  public long prefetchUnappliedEntries(long index) {
    return bufferedHeapBytes
        + lastSegment.getLastIndex()
        + lastSegment.getLastAppendMillis()
        + cache.prefetchUnappliedEntries(index);
  }

  @Override
  public void installSnapshot(Snapshot newSnapshot) {
    logChange(new WalRecord.Install(groupId, newSnapshot));
    discardContents();
    segments.clear();
    loadState(GroupState.createEmpty(groupId, currentTerm, votedFor, newSnapshot));
  }

  @Override
  public StoredFormerLogs getFormerLogs() {
    return formerLogs;
  }

  void delete() {
    formerLogs.deleteLogs();
    logChange(new WalRecord.Delete(groupId));
    discardContents();
    deleted = true;
  }

  boolean isDeleted() {
    return deleted;
  }

  private void discardContents() {
    budget.removeBufferedBytes(this, bufferedHeapBytes);
    store.spaceAccount.completePendingBytes(bufferedHeapBytes);
    bufferedHeapBytes = 0;
    discardFrom(getAppliedIndex() + 1);
    discardThrough(getAppliedIndex());
    segments.forEach(store::deleteSegment);
  }

  private void logChange(WalRecord walRecord) {
    markChanged();
    store.addRecord(walRecord);
  }

  private void markChanged() {
    check(!deleted, "The log of group %s is deleted", groupId);
    if (capturedState != null) {
      capturedState = null;
      store.onLogChanged();
    }
  }

  @Override
  public List<Segment> getSegments() {
    List<Segment> result = new ArrayList<>(segments.size());
    for (LogSegment segment : segments) {
      result.add(
          new Segment(
              segment.getBaseIndex(),
              segment.getLastIndex(),
              segment.getEnd().nextOffset(),
              segment.getSizeBytes(),
              segment.getEntryBytes(),
              clock.getTimeMillis() - segment.getLastAppendMillis()));
    }
    return result;
  }

  @Override
  public void rollSegment() {
    if (!rollScheduled) {
      rollScheduled = true;
      loop.execute(this::startNextSegment);
    }
  }

  private void startNextSegment() {
    rollScheduled = false;
    if (deleted || lastSegment.getEntryBytes() == 0) {
      return;
    }
    markChanged();
    queueChunk();
    refreshSnapshot();
    IndexPoint end = lastSegment.getEnd();
    lastSegment = createSegment(snapshot, end.nextOffset(), end.maxTimestamp());
    segments.add(lastSegment);
  }

  private LogSegment createSegment(Snapshot head, long nextOffset, long maxTimestamp) {
    // A segment outgrows its size until the roll has run. Unused slots are a hole in the file.
    int slotCount = (int) (4 * config.segmentBytes() / config.indexIntervalBytes());
    SegmentInfo info =
        new SegmentInfo(
            groupId,
            segmentStore.allocateSegmentId(),
            head.index(),
            SegmentFile.getHeadSize(head),
            slotCount,
            /* pointCount= */ 0,
            new IndexPoint(head.index(), 0, nextOffset, maxTimestamp),
            clock.getTimeMillis());
    LogSegment segment = new LogSegment(info, head, config.indexIntervalBytes());
    segmentStore.writeChunk(
        info,
        head,
        EntrySource.fromList(head.index() + 1, List.of()),
        List.of(),
        () -> loop.execute(() -> segment.markWritten(info)));
    return segment;
  }

  @Override
  public void deleteSegmentsThrough(long index) {
    int count = 0;
    while (count < segments.size() - 1 && segments.get(count).getLastIndex() <= index) {
      count++;
    }
    if (count > 0) {
      markChanged();
      segments.subList(0, count).forEach(store::deleteSegment);
      segments.subList(0, count).clear();
      baseIndex = segments.get(0).getBaseIndex();
      terms.discardBefore(getBaseIndex());
      writtenIndex = Math.max(writtenIndex, getBaseIndex());
      discardThrough(baseIndex);
    }
  }

  @Override
  public void replacePrefix(Snapshot head, List<LogEntry> entries) {
    check(
        head.index() <= getAppliedIndex() && head.term() == getTerm(head.index()),
        "Group %s cannot start at index %s of term %s: appliedIndex=%s",
        groupId,
        head.index(),
        head.term(),
        getAppliedIndex());
    deleteSegmentsThrough(head.index());
    segments.get(0).replacePrefix(head, entries);
    baseIndex = head.index();
  }

  @Override
  public int getMaxUnindexedBytes() {
    return segmentStore.getMaxUnindexedBytes();
  }

  @Override
  public void restoreBaseIndexPoint(long lastIndex, long payloadBytes) {
    segmentStore.restoreIndexPoint(
        segments.get(0).getWrittenInfo(), baseIndex, lastIndex, payloadBytes);
  }

  /** Queues the buffered entries for writing to the last segment. */
  void queueChunk() {
    long heapBytes = bufferedHeapBytes;
    if (heapBytes == 0) {
      return;
    }
    bufferedHeapBytes = 0;
    budget.removeBufferedBytes(this, heapBytes);
    budget.onChunkQueued(heapBytes);
    LogSegment segment = lastSegment;
    long firstIndex = segment.getQueuedInfo().getLastIndex() + 1;
    EntrySource entries = cache.applied.shareEntries(firstIndex);
    List<IndexPoint> points = segment.advanceQueuedInfo();
    SegmentInfo info = segment.getQueuedInfo();
    segmentStore.writeChunk(
        info,
        null,
        entries,
        points,
        () -> loop.execute(() -> onChunkWritten(segment, info, heapBytes)));
  }

  private void onChunkWritten(LogSegment segment, SegmentInfo info, long heapBytes) {
    if (!segment.isDeleted()) {
      segment.markWritten(info);
      writtenIndex = info.getLastIndex();
    }
    store.spaceAccount.completePendingBytes(heapBytes);
    budget.onChunkWritten(this, info.getLastIndex(), heapBytes);
  }

  void evictThrough(long index) {
    if (!deleted) {
      budget.removeBytes(
          cache.removeThrough(Math.min(index, writtenIndex), budget.pagePool::releasePage));
    }
  }

  /** Does not reuse the pages, from which a queued chunk may still be written. */
  private void discardThrough(long index) {
    budget.removeBytes(cache.removeThrough(index, page -> {}));
  }

  @Override
  public @Nullable LogEntry getCachedEntry(long index) {
    return cache.findEntry(index);
  }

  @Override
  public long findCachedIndex(long offset) {
    return cache.applied.findTarget(new ReadTarget(ReadTarget.Kind.OFFSET, offset));
  }

  @Override
  public void readEntries(long firstIndex, int maxBytes, Consumer<@Nullable EntryRange> callback) {
    scheduleRead(new ReadTarget(ReadTarget.Kind.INDEX, firstIndex), maxBytes, callback);
  }

  @Override
  public void readEntriesFromOffset(
      long offset, int maxBytes, Consumer<@Nullable EntryRange> callback) {
    scheduleRead(new ReadTarget(ReadTarget.Kind.OFFSET, offset), maxBytes, callback);
  }

  @Override
  public void readEntriesFromTimestamp(
      long timestamp, int maxBytes, Consumer<@Nullable EntryRange> callback) {
    scheduleRead(new ReadTarget(ReadTarget.Kind.TIMESTAMP, timestamp), maxBytes, callback);
  }

  /** Reads when the callback can run, so that it never receives an entry that was replaced. */
  private void scheduleRead(
      ReadTarget target, int maxBytes, Consumer<@Nullable EntryRange> callback) {
    loop.execute(
        () -> {
          boolean byIndex = target.kind() == ReadTarget.Kind.INDEX;
          if (deleted
              || (byIndex
                  && (target.value() <= getBaseIndex() || target.value() > getLastIndex()))) {
            callback.accept(null);
          } else if (cache.applied.startsAtOrBefore(target)
              || cache.applied.getFirstIndex() <= getBaseIndex() + 1) {
            long firstIndex = byIndex ? target.value() : cache.applied.findTarget(target);
            long lastIndex = byIndex ? getLastIndex() : getAppliedIndex();
            callback.accept(
                new EntryRange(firstIndex, cache.copyEntries(firstIndex, lastIndex, maxBytes)));
          } else {
            readFromSegment(target, maxBytes, callback);
          }
        });
  }

  private void readFromSegment(
      ReadTarget target, int maxBytes, Consumer<@Nullable EntryRange> callback) {
    LogSegment segment = findSegment(target);
    boolean byIndex = target.kind() == ReadTarget.Kind.INDEX;
    List<LogEntry> replacements =
        byIndex ? segment.getReplacementEntries(target.value()) : List.of();
    if (!replacements.isEmpty()) {
      callback.accept(new EntryRange(target.value(), replacements));
      return;
    }
    segmentStore.readEntries(
        segment.getWrittenInfo(),
        target,
        maxBytes,
        range -> loop.execute(() -> callback.accept(segment.isDeleted() ? null : range)),
        corruptRange ->
            loop.execute(
                () -> {
                  if (!byIndex && corruptRange.firstIndex <= baseIndex) {
                    // The scan began in a replaced prefix.
                    readEntries(baseIndex + 1, maxBytes, callback);
                    return;
                  }
                  if (owner != null && !segment.isDeleted()) {
                    owner.onCorruption(corruptRange.firstIndex, corruptRange.lastIndex);
                  }
                  callback.accept(null);
                }));
  }

  private LogSegment findSegment(ReadTarget target) {
    int low = 0;
    int high = segments.size() - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (target.isAfter(segments.get(middle).getEnd())) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return segments.get(low);
  }

  @Override
  public void readSegmentSnapshot(long baseIndex, Consumer<@Nullable Snapshot> callback) {
    LogSegment segment =
        deleted ? null : findSegment(new ReadTarget(ReadTarget.Kind.INDEX, baseIndex + 1));
    if (segment == null || segment.getBaseIndex() != baseIndex) {
      loop.execute(() -> callback.accept(null));
      return;
    }
    Consumer<@Nullable Snapshot> onRead =
        head ->
            loop.execute(
                () -> {
                  boolean isCurrent = !segment.isDeleted() && segment.getBaseIndex() == baseIndex;
                  if (head == null && isCurrent && baseIndex == getBaseIndex() && owner != null) {
                    owner.onCorruption(baseIndex, baseIndex);
                  }
                  callback.accept(isCurrent ? head : null);
                });
    if (segment.getCachedHead() != null) {
      onRead.accept(segment.getCachedHead());
    } else {
      segmentStore.readHead(segment.getWrittenInfo(), onRead);
    }
  }

  @Override
  public void repairEntries(long firstIndex, List<LogEntry> entries) {
    check(!deleted, "The log of group %s is deleted", groupId);
    for (LogSegment segment : segments) {
      SegmentInfo info = segment.getWrittenInfo();
      long fromIndex = Math.max(firstIndex, info.baseIndex() + 1);
      long toIndex = Math.min(firstIndex + entries.size(), info.getLastIndex() + 1);
      for (long index = fromIndex; index < toIndex; index++) {
        long term = entries.get((int) (index - firstIndex)).term();
        check(
            term == getTerm(index),
            "Group %s cannot repair index %s of term %s with term %s",
            groupId,
            index,
            getTerm(index),
            term);
      }
      if (fromIndex < toIndex) {
        List<LogEntry> range =
            entries.subList((int) (fromIndex - firstIndex), (int) (toIndex - firstIndex));
        segmentStore.repairEntries(info, fromIndex, List.copyOf(range));
      }
    }
  }

  /** Returns the state in the last checkpoint, or null if the log has changed since. */
  @Nullable GroupState getCapturedState() {
    if (owner != null) {
      owner.addStagedEntries();
    }
    return capturedState;
  }

  /** Returns the state after the WAL records before {@code walPosition}, which are all so far. */
  GroupState captureState(long walPosition) {
    capturedState = createState(walPosition);
    return capturedState;
  }

  GroupState createState(long walPosition) {
    queueChunk();
    refreshSnapshot();
    long appliedIndex = getAppliedIndex();
    return new GroupState(
        groupId,
        walPosition,
        currentTerm,
        votedFor,
        Math.max(Math.min(commitIndex, getLastIndex()), appliedIndex),
        snapshot,
        terms.copyRunsThrough(appliedIndex),
        segments.stream().map(LogSegment::getQueuedInfo).toList(),
        cache.copyEntries(appliedIndex + 1, getLastIndex(), Long.MAX_VALUE));
  }

  void flushExternalState(Runnable onDurable) {
    if (owner == null) {
      onDurable.run();
    } else {
      owner.flushExternalState(onDurable);
    }
  }

  @Override
  public void invalidateSnapshot() {
    markChanged();
    isSnapshotInvalid = true;
  }

  private void refreshSnapshot() {
    if (isSnapshotInvalid || snapshot.index() != getAppliedIndex()) {
      isSnapshotInvalid = false;
      snapshot = Objects.requireNonNull(owner).createSnapshot();
      check(
          snapshot.index() == getAppliedIndex(),
          "Group %s has applied index %s, but its snapshot is of index %s",
          groupId,
          getAppliedIndex(),
          snapshot.index());
    }
  }
}
