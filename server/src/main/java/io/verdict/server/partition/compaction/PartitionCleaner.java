package io.verdict.server.partition.compaction;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.InvariantViolation;
import io.verdict.protocol.metadata.TopicConfig;
import io.verdict.server.partition.BrokerContext;
import io.verdict.server.partition.Partition;
import io.verdict.server.partition.PartitionLeader;
import io.verdict.server.partition.log.CompactedLog;
import io.verdict.server.partition.log.CompactedLog.Chunk;
import io.verdict.server.partition.log.ControlEntry;
import io.verdict.server.partition.log.OffsetGaps;
import io.verdict.server.partition.log.SegmentHeads.Head;
import io.verdict.server.partition.read.CompactedBatch;
import io.verdict.server.partition.read.CompactedReader.Page;
import io.verdict.server.raft.LogReader.Segment;
import io.verdict.server.raft.Replica;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Changes a partition's {@link CompactedLog} during one leader epoch. */
public final class PartitionCleaner {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionCleaner.class);
  private static final long MAX_UNLOGGED_MILLIS = TimeUnit.HOURS.toMillis(1);

  private final BrokerContext context;
  private final Partition partition;
  private final PartitionLeader leader;
  private final Replica replica;
  private final CompactedLog log;
  private final Queue<PendingEntry> pendingEntries = new ArrayDeque<>(0);
  private boolean isPassQueued;
  private boolean isPassRunning;

  /** The running pass is between two chunks, as if interrupted, so retention may free space. */
  private boolean isPassWaiting;

  private boolean hasOversizedBatch;
  private @Nullable LostRangeReader lostRangeReader;
  private boolean isReadingLostRange;

  /** A pass's entry is unapplied, possibly after that pass has ended, so no other may start. */
  private boolean isPassEntryPending;

  /** Continues the pass that waits for that entry. Clearing it frees the pass's table of keys. */
  private @Nullable Consumer<ErrorCode> passContinuation;

  private record PendingEntry(long index, long timeMillis, Consumer<ErrorCode> callback) {}

  public PartitionCleaner(BrokerContext context, Partition partition, PartitionLeader leader) {
    this.context = context;
    this.partition = partition;
    this.leader = leader;
    this.replica = partition.getReplica();
    this.log = partition.getState().compactedLog;
  }

  /**
   * Advances the log start offset of every replica to {@code endOffset}, which must not exceed the
   * last stable offset. Reports NONE once that is durable.
   */
  public void deleteRecords(long endOffset, Consumer<ErrorCode> callback) {
    partition.requestBudget.admitRequest(callback, admitted -> appendDeletion(endOffset, admitted));
  }

  private void appendDeletion(long endOffset, Consumer<ErrorCode> callback) {
    // With the markers first, no later leader has a last stable offset below its log start offset.
    leader.flushMarkers();
    appendEntry(index -> new ControlEntry.DeleteRecords(endOffset, getTimeMillis()), callback);
  }

  /**
   * Advances the log start offset past the segments that retention has deleted on this replica.
   * With compaction, {@link #runMaintenance} does so, because a recovery may have lost that range.
   */
  public void logDeletedSegments() {
    if (leader.isActive()
        && getDeletedEndOffset() > log.getStartOffset()
        && pendingEntries.isEmpty()) {
      // One entry at a time needs no budget, whose refusal would recurse without end.
      appendDeletion(getDeletedEndOffset(), error -> logDeletedSegments());
    }
  }

  /** Returns an offset below which this replica has no record. */
  public long getDeletedEndOffset() {
    return needsMaintenance(partition.getTopicConfig())
        ? log.getStartOffset()
        : partition.getFirstWriteOffset();
  }

  /** A recovered leader may lack all chunks of a topic that is no longer compacted. */
  private boolean needsMaintenance(TopicConfig config) {
    return config.isCompacted() || log.hasChunks() || partition.needsFormerLogs();
  }

  void appendChunk(LongFunction<ControlEntry> entryFactory, Consumer<ErrorCode> callback) {
    isPassWaiting = false;
    if (!leader.isActive() || !replica.hasQuorum()) {
      callback.accept(ErrorCode.NOT_LEADER);
    } else if (replica.getAppendError() == ErrorCode.NONE) {
      appendEntry(entryFactory, suspendPass(callback));
    } else if (mustYieldPass()) {
      callback.accept(ErrorCode.TIMED_OUT);
    } else {
      // The pass waits, because a new one would append the earlier chunks again.
      isPassWaiting = true;
      context
          .loop()
          .schedule(
              context.cluster().getTiming().getDurableResponseNanos(),
              () -> appendChunk(entryFactory, callback));
    }
  }

  /** Returns the callback for an entry of the running pass, which may end before it commits. */
  Consumer<ErrorCode> suspendPass(Consumer<ErrorCode> continuation) {
    isPassEntryPending = true;
    passContinuation = continuation;
    return error -> {
      isPassEntryPending = false;
      resumePass(error);
    };
  }

  private void resumePass(ErrorCode error) {
    Consumer<ErrorCode> continuation = passContinuation;
    passContinuation = null;
    if (continuation != null) {
      continuation.accept(error);
    }
  }

  private boolean isBlocked() {
    return !leader.isActive()
        || !replica.hasQuorum()
        || replica.getAppendError() == ErrorCode.DISK_FULL;
  }

  /** An event loop runs one pass at a time, so a blocked pass ends if another could proceed. */
  private boolean mustYieldPass() {
    return isBlocked() && context.compactions().hasUnblockedPass();
  }

  private void appendEntry(LongFunction<ControlEntry> entryFactory, Consumer<ErrorCode> callback) {
    if (!leader.isActive()) {
      callback.accept(ErrorCode.NOT_LEADER);
      return;
    }
    long expectedIndex = replica.getLastIndex() + 1;
    long index = leader.appendChange(entryFactory.apply(expectedIndex).encodeEntry());
    if (index == PartitionLeader.REFUSED_INDEX) {
      callback.accept(ErrorCode.NO_QUORUM);
      return;
    }
    InvariantViolation.check(
        index == expectedIndex, "Entry has index=%d, expected %d", index, expectedIndex);
    pendingEntries.add(new PendingEntry(index, getTimeMillis(), callback));
  }

  public void completeEntry(long index) {
    if (!pendingEntries.isEmpty() && pendingEntries.element().index() == index) {
      reportResult(pendingEntries.remove(), ErrorCode.NONE);
      partition.notifyChange();
    }
  }

  public void close() {
    pendingEntries.forEach(entry -> reportResult(entry, ErrorCode.NOT_LEADER));
    pendingEntries.clear();
  }

  private void reportResult(PendingEntry entry, ErrorCode error) {
    context.loop().execute(() -> entry.callback().accept(error));
  }

  public boolean isPassRunning() {
    return isPassRunning;
  }

  /** Returns the log time. It stops while an entry commits, so no tombstone ages before that. */
  long getTimeMillis() {
    return pendingEntries.isEmpty()
        ? log.getTimeMillis(context.loop().getMonotonicNanos())
        : pendingEntries.element().timeMillis();
  }

  /** Returns whether this leader is active and its topic still has {@code config}. */
  boolean isCurrent(TopicConfig config) {
    return leader.isActive() && config.equals(partition.getTopicConfig());
  }

  /** Applies retention to a partition that is or was compacted, and queues a pass if one is due. */
  public void runMaintenance(TopicConfig config) {
    if (passContinuation != null && mustYieldPass()) {
      resumePass(ErrorCode.TIMED_OUT);
    }
    if (!needsMaintenance(config)) {
      return;
    }
    List<Segment> segments = replica.getLogReader().getSegments();
    partition
        .getSegmentHeads()
        .readHeads(
            segments,
            heads -> {
              if (heads != null && isCurrent(config) && (!isPassRunning || isPassWaiting)) {
                planMaintenance(config, segments, heads);
              }
            });
  }

  private void planMaintenance(TopicConfig config, List<Segment> segments, List<Head> heads) {
    List<DirtySegment> dirtySegments = listDirtySegments(segments, heads);
    long startOffset = findRetainedOffset(config, dirtySegments);
    // Retention may have deleted this replica's segments before the topic was compacted.
    long firstWriteOffset = Math.max(heads.get(0).baseOffset(), partition.getFirstWriteOffset());
    OffsetGaps.Gap missing = log.findMissingRange(segments.get(0).baseIndex(), firstWriteOffset);
    if (missing != null && isLostByRecovery(missing)) {
      skipLostRange(config, missing);
      return;
    }
    lostRangeReader = null;
    if (firstWriteOffset > log.getEndOffset()) {
      startOffset = Math.max(startOffset, firstWriteOffset);
    }
    if (startOffset > log.getStartOffset()
        || (log.hasChunks()
            && log.getUnloggedMillis(context.loop().getMonotonicNanos()) > MAX_UNLOGGED_MILLIS)) {
      deleteExpiredRecords(config, startOffset);
    } else {
      List<DirtySegment> cleanable = selectCleanable(config, dirtySegments);
      if (isPassDue(config, cleanable)) {
        queuePass(config, cleanable);
      }
    }
  }

  /** Only a recovery makes a leader lack a chunk, and it logs an offset gap. */
  private boolean isLostByRecovery(OffsetGaps.Gap missing) {
    return log.containsOffset(missing.startOffset())
        || partition.needsFormerLogs()
        || (log.hasChunks() && partition.getState().gaps.hasGapEndingAbove(missing.endOffset()));
  }

  /**
   * Replaces lost records by those of the former logs, or by none. The lost records may have
   * overwritten keys of the chunks before them. So it first drops the chunks that are known to be
   * deleted, and replaces those that are older than the records that this replica has discarded.
   */
  private void skipLostRange(TopicConfig config, OffsetGaps.Gap missing) {
    if (!pendingEntries.isEmpty() || isReadingLostRange) {
      return;
    }
    // Transactions may be open above the chunks.
    long deletedEndOffset = Math.min(partition.getSourceStartOffset(), log.getEndOffset());
    OffsetGaps.Gap filteredRange = partition.needsFormerLogs() ? findFilteredRange() : null;
    if (deletedEndOffset > log.getStartOffset()) {
      deleteRecords(deletedEndOffset, error -> continueMaintenance(config, error));
    } else if (filteredRange != null) {
      mergeWithFormerLogs(config, filteredRange);
    } else {
      OffsetGaps.Gap range =
          requireNonNullElse(log.findOutdatedRange(partition.getDiscardedEndOffset()), missing);
      if (!partition.needsFormerLogs()) {
        replaceRange(config, range, new Page(List.of(), range.endOffset()));
      } else if (range.startOffset() < partition.getSourceStartOffset()) {
        long endOffset = Math.min(range.endOffset(), partition.getSourceStartOffset());
        replaceRange(config, range, new Page(List.of(), endOffset));
      } else {
        copyFromFormerLogs(config, range, /* storedBatches= */ List.of());
      }
    }
  }

  private OffsetGaps.@Nullable Gap findFilteredRange() {
    long baseIndex = replica.getLogReader().getSegments().get(0).baseIndex();
    long discardedEndOffset = partition.getDiscardedEndOffset();
    return log.findRange(
        chunk ->
            chunk.index() > baseIndex
                && chunk.isFiltered()
                && !chunk.isOutdatedAt(discardedEndOffset));
  }

  /**
   * A received chunk omits the values that lost records have overwritten. All such chunks are
   * merged, because a restored value's tombstone may be omitted from any later one. That precedes
   * the missing range, whose replacement allows the deletion of the former logs.
   */
  private void mergeWithFormerLogs(TopicConfig config, OffsetGaps.Gap range) {
    isReadingLostRange = true;
    partition
        .getReader()
        .compactedReader
        .readStoredPage(
            range.startOffset(),
            page -> {
              isReadingLostRange = false;
              if (page != null && isCurrent(config)) {
                copyFromFormerLogs(config, range, page.batches());
              }
            });
  }

  private void copyFromFormerLogs(
      TopicConfig config, OffsetGaps.Gap range, List<CompactedBatch> storedBatches) {
    ErrorCode error = replica.getAppendError();
    if (error == ErrorCode.DISK_FULL && !replica.hasReserveForCopy()) {
      LOG.warn("Records of a former log wait for disk space: groupId={}", replica.getGroupId());
      return;
    } else if (error != ErrorCode.DISK_FULL && error != ErrorCode.NONE) {
      return;
    }
    if (lostRangeReader == null) {
      lostRangeReader =
          new LostRangeReader(
              replica.getGroupId(), replica.getLogReader().getFormerLogs().listDirectories());
    }
    LostRangeReader reader = lostRangeReader;
    long timeMillis = getTimeMillis();
    AtomicReference<Page> page = new AtomicReference<>();
    isReadingLostRange = true;
    context
        .compactions()
        .runOnWorker(
            () ->
                page.set(
                    reader.readPage(
                        range, storedBatches, context.config().chunkBytes(), timeMillis)),
            () -> {
              isReadingLostRange = false;
              replaceRange(config, range, requireNonNull(page.get()));
            });
  }

  private void replaceRange(TopicConfig config, OffsetGaps.Gap range, Page page) {
    appendEntry(
        index ->
            CompactionPass.createEntry(
                index,
                range.startOffset(),
                page.nextOffset(),
                /* indexedEndOffset= */ 0,
                page.batches(),
                getTimeMillis()),
        error -> continueMaintenance(config, error));
  }

  private void continueMaintenance(TopicConfig config, ErrorCode appendError) {
    if (appendError == ErrorCode.NONE && isCurrent(config)) {
      runMaintenance(config);
    }
  }

  private void deleteExpiredRecords(TopicConfig config, long endOffset) {
    context.confirmTopicConfig(
        replica.getGroupId(),
        config,
        isConfirmed -> {
          if (isConfirmed && isCurrent(config) && pendingEntries.isEmpty()) {
            deleteRecords(endOffset, error -> continueMaintenance(config, error));
          }
        });
  }

  /** A transaction without a marker may need its original writes, to move them or to hide them. */
  private List<DirtySegment> listDirtySegments(List<Segment> segments, List<Head> heads) {
    return DirtySegment.listSegments(
        segments, heads, log.getEndOffset(), partition.getState().getFirstUnmarkedOffset());
  }

  /** A chunk or segment with an unknown share of replaced records counts as empty. */
  private long findRetainedOffset(TopicConfig config, List<DirtySegment> segments) {
    long retainedBytes = 0;
    for (DirtySegment segment : Lists.reverse(segments)) {
      if (config.isExpired(segment.ageMillis()) || config.reachesRetentionSize(retainedBytes)) {
        return segment.endOffset();
      }
      retainedBytes += segment.isPartial() ? 0 : segment.sizeBytes();
    }
    long timeMillis = getTimeMillis();
    List<Chunk> chunks = List.copyOf(log.getChunks());
    for (int index = chunks.size() - 1; index >= 0; index--) {
      Chunk chunk = chunks.get(index);
      if (config.isExpired(log.getAgeMillis(chunk.appendMillis(), timeMillis))
          || config.reachesRetentionSize(retainedBytes)) {
        return chunk.endOffset();
      }
      // An interrupted pass may have replaced the start of the chunk after its last one.
      boolean isPartial = index > 0 && chunks.get(index - 1).index() > chunk.index();
      retainedBytes += isPartial ? 0 : chunk.sizeBytes();
    }
    return log.getStartOffset();
  }

  private static List<DirtySegment> selectCleanable(
      TopicConfig config, List<DirtySegment> segments) {
    return segments.stream()
        .takeWhile(segment -> segment.ageMillis() >= config.minCompactionLagMillis())
        .toList();
  }

  private boolean isPassDue(TopicConfig config, List<DirtySegment> cleanableSegments) {
    long dirtyBytes = sumSizes(cleanableSegments);
    long horizonMillis = getTimeMillis() - config.deleteRetentionMillis();
    return config.isCompacted()
        && ((dirtyBytes > 0
                && (double) dirtyBytes / (dirtyBytes + getChunkBytes()) >= config.minDirtyRatio())
            || log.getChunks().stream().anyMatch(chunk -> chunk.tombstoneMillis() < horizonMillis));
  }

  /** The pass removes only what was removable before {@code config} was confirmed. */
  private void queuePass(TopicConfig config, List<DirtySegment> segments) {
    if (isPassQueued || hasOversizedBatch) {
      return;
    }
    isPassQueued = true;
    long timeMillis = getTimeMillis();
    context.confirmTopicConfig(
        replica.getGroupId(),
        config,
        isConfirmed -> {
          isPassQueued = isConfirmed;
          if (isConfirmed) {
            context
                .compactions()
                .addPass(
                    this::isBlocked, onEnded -> startPass(config, segments, timeMillis, onEnded));
          }
        });
  }

  private void startPass(
      TopicConfig config, List<DirtySegment> segments, long timeMillis, Runnable onEnded) {
    long compactedOffset = log.getEndOffset();
    List<DirtySegment> cleanable =
        segments.stream().filter(segment -> segment.endOffset() > compactedOffset).toList();
    if (!isCurrent(config) || isBlocked() || isPassEntryPending || !isPassDue(config, cleanable)) {
      endPass(ErrorCode.NONE, onEnded);
      return;
    }
    isPassRunning = true;
    Consumer<ErrorCode> callback =
        error -> {
          endPass(error, onEnded);
          if (error == ErrorCode.NONE
              && log.getEndOffset() > compactedOffset
              && cleanable.stream().anyMatch(segment -> segment.endOffset() > log.getEndOffset())
              && isCurrent(config)) {
            // A pass ends early when its table of keys is full.
            runMaintenance(config);
          }
        };
    new CompactionPass(partition, this, context, config, cleanable, timeMillis, callback)
        .indexKeys();
  }

  private void endPass(ErrorCode error, Runnable onEnded) {
    isPassQueued = false;
    isPassRunning = false;
    if (error == ErrorCode.LIMIT_EXCEEDED) {
      hasOversizedBatch = true;
      LOG.error(
          "Compaction stopped at a recompressed batch above {} bytes: groupId={}",
          TopicConfig.MAX_MESSAGE_BYTES_LIMIT,
          replica.getGroupId());
    }
    onEnded.run();
  }

  private long getChunkBytes() {
    return log.getChunks().stream().mapToLong(Chunk::sizeBytes).sum();
  }

  private static long sumSizes(List<DirtySegment> segments) {
    return segments.stream().mapToLong(DirtySegment::sizeBytes).sum();
  }
}
