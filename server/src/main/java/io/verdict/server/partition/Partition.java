package io.verdict.server.partition;

import com.google.common.collect.Streams;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.log.ReplicaId;
import io.verdict.protocol.message.BrokerMessage.OpenTransaction;
import io.verdict.protocol.metadata.OffsetsTopic;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.metadata.TopicConfig;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.transaction.Limits;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.partition.compaction.PartitionCleaner;
import io.verdict.server.partition.log.CompactedCopy;
import io.verdict.server.partition.log.CompactedLog;
import io.verdict.server.partition.log.ControlEntry;
import io.verdict.server.partition.log.EpochOffset;
import io.verdict.server.partition.log.OffsetGaps;
import io.verdict.server.partition.log.PartitionReplayer;
import io.verdict.server.partition.log.PartitionSnapshot;
import io.verdict.server.partition.log.PartitionState;
import io.verdict.server.partition.log.PartitionTransaction;
import io.verdict.server.partition.log.Retention;
import io.verdict.server.partition.log.SegmentHeads;
import io.verdict.server.partition.log.SourceOffsets;
import io.verdict.server.partition.log.StateAccount;
import io.verdict.server.partition.log.WriteEntry;
import io.verdict.server.partition.producer.SequenceState;
import io.verdict.server.partition.read.PartitionReader;
import io.verdict.server.partition.write.IdempotentExpiration;
import io.verdict.server.partition.write.KeyedLog;
import io.verdict.server.partition.write.RequestBudget;
import io.verdict.server.partition.write.WriteFinder;
import io.verdict.server.partition.write.WriteHandler;
import io.verdict.server.raft.EntryPrefetcher;
import io.verdict.server.raft.FormerLogs;
import io.verdict.server.raft.Replica;
import io.verdict.server.raft.ReplicaHost;
import io.verdict.server.raft.Snapshot;
import io.verdict.server.raft.SnapshotContent;
import io.verdict.server.raft.StateMachine;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** This node's replica of a partition. It is confined to its event loop. */
public final class Partition {
  /** Clients cannot write to this topic; the group coordinator does, through {@link KeyedLog}. */
  public static final String CONSUMER_OFFSETS_TOPIC = OffsetsTopic.NAME;

  public final RequestBudget requestBudget;
  public final StateAccount stateAccount;

  private final BrokerContext context;
  private final Replica replica;
  private final SegmentHeads segmentHeads;
  private final PartitionReader reader;
  private final WriteFinder writeFinder;
  private final Retention retention;
  private final IdempotentExpiration idempotentExpiration;
  private final Machine machine;

  private PartitionState state;

  private @Nullable PartitionLeader leader;
  private boolean isChangeQueued;
  private boolean isDeleted;
  private boolean isInternal;
  private int maxNativeBatchBytes;

  /** Null until current metadata has arrived, so that no default retention is applied. */
  private @Nullable TopicConfig topicConfig;

  /**
   * A producer without sequence state is admitted only by a check that started after this replica
   * last dropped any. An older answer could admit a retransmission from a dropped epoch, which
   * would be appended again and found committed.
   */
  private long minCheckId;

  private long producerDropCount;

  private SourceOffsets sourceOffsets = SourceOffsets.UNKNOWN;

  private Partition(BrokerContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
    this.requestBudget = new RequestBudget(context.writeBudget());
    // The replica set is unknown until the metadata has arrived.
    this.stateAccount = new StateAccount(context.stateBudgets().getShare());
    this.state = new PartitionState(new byte[0], 0, 0);
    this.machine = new Machine();
    this.segmentHeads = new SegmentHeads(replica);
    this.reader = new PartitionReader(this, replica, segmentHeads, context.searches());
    this.writeFinder = new WriteFinder(context.loop(), this);
    this.retention = new Retention(context, this, replica, segmentHeads);
    this.idempotentExpiration = new IdempotentExpiration(context.config());
  }

  static Partition openPartition(
      BrokerContext context, ReplicaHost host, int groupId, List<ReplicaId> initialVoters) {
    return host.openReplica(
            groupId, initialVoters, replica -> new Partition(context, replica).machine)
        .getPartition();
  }

  public int getGroupId() {
    return replica.getGroupId();
  }

  /** Returns whether this replica serves writes and reads. */
  public boolean isLeader() {
    return getLeader() != null;
  }

  /** Returns the Raft term, which is the leader epoch while {@link #isLeader}. */
  public int getLeaderEpoch() {
    return Math.toIntExact(replica.getTerm());
  }

  /** Returns the committed start offset, so no later leader reports a lower one. */
  public long getLogStartOffset() {
    return state.compactedLog.getStartOffset();
  }

  /** Exceeds the log start offset while a deletion of this replica's segments is not committed. */
  public long getLocalStartOffset() {
    return retention.getLocalStartOffset();
  }

  /** Returns the offset of the oldest stored write, which may be compacted or deleted. */
  public long getFirstWriteOffset() {
    return retention.getFirstWriteOffset();
  }

  /** Returns the offset below which another replica has reported all records as deleted. */
  public long getSourceStartOffset() {
    return sourceOffsets.startOffset();
  }

  /**
   * Returns the end of the records that were discarded for a snapshot, as long as no chunks have
   * replaced them, and otherwise 0. Only a recovery leaves a leader without those chunks.
   */
  public long getDiscardedEndOffset() {
    long endOffset = sourceOffsets.discardedEndOffset();
    return state.compactedLog.getEndOffset() < endOffset ? endOffset : 0;
  }

  /** Returns whether a recovery has ended a catch-up, and former logs must complete this one. */
  public boolean needsFormerLogs() {
    return !replica.getLogReader().getFormerLogs().isEmpty()
        && state.gaps.hasGapEndingAbove(sourceOffsets.compactedEndOffset());
  }

  /** The checkpoint that deletes the segments below {@code startOffset} also stores that offset. */
  public void recordLeaderStartOffset(long startOffset) {
    if (startOffset != sourceOffsets.startOffset()) {
      sourceOffsets =
          new SourceOffsets(
              startOffset, sourceOffsets.compactedEndOffset(), sourceOffsets.discardedEndOffset());
      replica.invalidateSnapshot();
    }
  }

  private byte[] attachSourceOffsets(byte[] snapshot, SourceOffsets offsets) {
    return isInternal ? snapshot : PartitionSnapshot.replaceSourceOffsets(snapshot, offsets);
  }

  /**
   * See {@link StateMachine#findMissingOffset}. After a restart, the last entries may be unapplied.
   */
  public long findMissingOffset() {
    CompactedCopy copy =
        new CompactedCopy(state.compactedLog.toStoredForm(), state.gaps, sourceOffsets);
    for (long index = replica.getAppliedIndex() + 1; index <= replica.getLastIndex(); index++) {
      LogEntry entry = Objects.requireNonNull(replica.getLogReader().getCachedEntry(index));
      if (entry.type() == LogEntry.Type.COMMAND) {
        copy.applyCommand(entry.payload());
      }
    }
    CompactedCopy.MissingOffset missing =
        copy.findMissingOffset(replica.getLogReader().getBaseIndex(), getFirstWriteOffset());
    TopicConfig config = context.findTopicConfig(getGroupId());
    boolean isCompacted = !isInternal && config != null && config.isCompacted();
    return missing != null && (missing.hasChunks() || isCompacted) ? missing.offset() : -1;
  }

  /** Returns the first offset of an open transaction, or else the log end offset. */
  public long getLastStableOffset() {
    return state.getLastStableOffset();
  }

  /** Returns the offset after the last record that is fsynced on a majority. */
  public long getLogEndOffset() {
    return state.getNextOffset();
  }

  /**
   * Returns whether the last stable offset has caught up with the previous leader's: every
   * inherited transaction has an outcome, or the first without one has stayed open through several
   * inquiries.
   */
  public boolean hasResolvedInheritedTransactions() {
    return leader != null && leader.hasResolvedInheritedTransactions();
  }

  /** Answers Kafka's OffsetForLeaderEpoch, for an epoch that is not above the current one. */
  public EpochOffset findEpochEnd(int leaderEpoch) {
    return leaderEpoch >= getLeaderEpoch()
        ? new EpochOffset(getLeaderEpoch(), getLogEndOffset())
        : state.findEpochEnd(leaderEpoch);
  }

  public PartitionReader getReader() {
    return reader;
  }

  /** Returns null unless this replica leads. */
  public @Nullable KeyedLog getKeyedLog() {
    PartitionLeader activeLeader = getLeader();
    return activeLeader == null ? null : new KeyedLog(activeLeader, state);
  }

  /** Returns null unless this replica leads. */
  public @Nullable PartitionCleaner getCleaner() {
    PartitionLeader activeLeader = getLeader();
    return activeLeader == null ? null : activeLeader.cleaner;
  }

  /** On the leader, advances the log start offset past the segments that retention has deleted. */
  public void logDeletedSegments() {
    PartitionCleaner cleaner = getCleaner();
    if (cleaner != null) {
      cleaner.logDeletedSegments();
    }
  }

  /** Returns the replica, for status reports. Only the partition may append to it. */
  public Replica getReplica() {
    return replica;
  }

  /**
   * Runs {@code query} once every deferred transaction that committed before now has its offsets.
   * It receives false if that cannot be established.
   */
  public void runAfterDeferredCommits(Consumer<Boolean> query) {
    PartitionLeader activeLeader = getLeader();
    if (activeLeader == null || !activeLeader.deferrals.isHolding()) {
      query.accept(activeLeader != null);
      return;
    }
    requestBudget.admitRequest(
        error -> query.accept(error == ErrorCode.NONE),
        callback ->
            activeLeader.deferrals.holdRequest(
                null,
                holdError -> {
                  if (holdError == ErrorCode.NONE) {
                    activeLeader.runAfterPendingWrites(callback);
                  } else {
                    callback.accept(holdError);
                  }
                }));
  }

  /**
   * Returns the transactions without a known outcome: by first offset, and then the deferred ones.
   */
  public List<OpenTransaction> listOpenTransactions(int maxCount) {
    return describeTransactions(Streams.stream(state.getUndecidedTransactions()).limit(maxCount));
  }

  /** Reports whether this replica shows {@code id}, of Kafka's protocol V2, as open or aborted. */
  public void checkOpenOrAborted(TransactionId id, Consumer<Boolean> callback) {
    PartitionTransaction transaction = state.findTransaction(id);
    SequenceState latest = state.sequences.getState(id.producerId());
    if (transaction != null) {
      callback.accept(transaction.status != PartitionTransaction.Status.COMMITTED);
    } else if (latest != null
        && latest.epoch() == id.epoch()
        && latest.firstSequence() == WriteHandler.getFirstSequence(id)) {
      getReader().checkAborted(latest.lastBaseOffset(), callback);
    } else {
      callback.accept(false);
    }
  }

  /** As {@link #listOpenTransactions}, followed by all further transactions of Kafka producers. */
  public List<OpenTransaction> listOldestAndKafkaTransactions(int oldestCount) {
    return describeTransactions(
        Stream.concat(
            Streams.stream(state.getUndecidedTransactions()).limit(oldestCount),
            Streams.stream(state.getUndecidedTransactions())
                .skip(oldestCount)
                .filter(transaction -> !transaction.isNative)));
  }

  private List<OpenTransaction> describeTransactions(Stream<PartitionTransaction> transactions) {
    long nowNanos = context.loop().getMonotonicNanos();
    return transactions
        .map(
            transaction ->
                new OpenTransaction(
                    transaction.id,
                    getGroupId(),
                    transaction.hasOffsets()
                        ? transaction.getFirstOffset()
                        : OpenTransaction.DEFERRED,
                    TimeUnit.NANOSECONDS.toMillis(nowNanos - transaction.openNanos)))
        .toList();
  }

  public WriteFinder getWriteFinder() {
    return writeFinder;
  }

  public SegmentHeads getSegmentHeads() {
    return segmentHeads;
  }

  public PartitionState getState() {
    return state;
  }

  void configureTopic(TopicMetadata topic) {
    Map<String, String> configs = topic.configs();
    topicConfig = configs.isEmpty() ? TopicConfig.DEFAULT : TopicConfig.parse(configs);
    isInternal = topic.name().equals(CONSUMER_OFFSETS_TOPIC);
    // Kafka's default limit is too low for a batch that holds a native record of the largest size.
    maxNativeBatchBytes =
        configs.containsKey("max.message.bytes")
            ? topicConfig.maxMessageBytes()
            : Limits.MAX_BATCH_BYTES;
  }

  void setReplicaSet(int[] nodeIds) {
    stateAccount.moveToShare(context.stateBudgets().getShare(nodeIds), state);
  }

  /** Counts the current size of the state against its budgets. */
  public void updateStateSize() {
    if (!isDeleted) {
      stateAccount.updateSize(state);
    }
  }

  /** Returns whether this is a partition of the offsets topic. */
  public boolean isInternal() {
    return isInternal;
  }

  /** A leader was appointed by current metadata, so it has its topic's settings. */
  public TopicConfig getTopicConfig() {
    return Objects.requireNonNull(topicConfig);
  }

  public int getMaxBatchBytes(boolean isNative) {
    return isNative ? maxNativeBatchBytes : getTopicConfig().maxMessageBytes();
  }

  void runMaintenance(long nowNanos) {
    if (context.cluster().getMetadata().isFenced()) {
      return; // After an unplanned promotion, no other cluster has the last records.
    }
    if (topicConfig != null) {
      retention.applyRetention(
          nowNanos / 1_000_000, context.loop().getWallClockMillis(), topicConfig);
    }
    idempotentExpiration.sampleOffset(nowNanos, state.getNextOffset());
    PartitionLeader activeLeader = getLeader();
    if (activeLeader != null) {
      activeLeader.cleaner.runMaintenance(getTopicConfig());
      activeLeader.sweepProducers(
          nowNanos,
          idempotentExpiration.getExpiredOffset(
              state.sequences.getSize(), stateAccount.needsProducerExpiration()));
    }
  }

  public @Nullable PartitionLeader getLeader() {
    return leader != null && leader.isActive() ? leader : null;
  }

  long getProducerDropCount() {
    return producerDropCount;
  }

  public long getMinCheckId() {
    return minCheckId;
  }

  public boolean isDeleted() {
    return isDeleted;
  }

  /** Prefetches what the leader reads for a write of {@code transactionId}. */
  long prefetchWrite(TransactionId transactionId) {
    return leader == null
        ? 0
        : requestBudget.prefetchState()
            + stateAccount.prefetchState()
            + state.prefetchWrite(transactionId)
            + leader.prefetchWrite(transactionId.producerId())
            + replica.prefetchAppend();
  }

  /** Prefetches what {@link #recordOutcome} reads. */
  long prefetchOutcome(TransactionId transactionId) {
    return state.prefetchOutcome(transactionId) + (leader == null ? 0 : leader.prefetchOutcome());
  }

  /** Takes an outcome from the state log. It may be early, late or repeated. */
  public void recordOutcome(TransactionId transactionId, boolean committed) {
    PartitionTransaction transaction = state.findTransaction(transactionId);
    if (transaction == null || !transaction.isOpen()) {
      if (!committed) {
        context.monitor().recordEarlyAbort(transactionId);
      }
      return;
    }
    if (committed && postponeCommit(transaction)) {
      return;
    }
    long previousStableOffset = state.getLastStableOffset();
    state.setOutcome(transaction, committed);
    if (leader != null) {
      leader.completeTransaction(transaction);
      if (transaction.getFirstOffset() == previousStableOffset) {
        notifyChange();
      }
    }
  }

  /**
   * Only notes the commit, and returns true, if the transaction's offsets may still change. Only an
   * active leader knows every entry that defers it.
   */
  private boolean postponeCommit(PartitionTransaction transaction) {
    if (!transaction.isNative) {
      return false;
    }
    transaction.isCommitKnown = true;
    PartitionLeader activeLeader = getLeader();
    return activeLeader == null || activeLeader.deferrals.postponeCommit(transaction);
  }

  public void notifyChange() {
    if (!isChangeQueued) {
      isChangeQueued = true;
      context.changeSink().accept(this);
    }
  }

  void clearChange() {
    isChangeQueued = false;
  }

  void markDeleted(ErrorCode pendingWriteError) {
    isDeleted = true;
    stateAccount.releaseMemory();
    segmentHeads.close();
    closeLeader(pendingWriteError);
  }

  private void closeLeader(ErrorCode pendingWriteError) {
    PartitionLeader closedLeader = leader;
    leader = null;
    if (closedLeader != null) {
      closedLeader.close(pendingWriteError);
    }
    notifyChange();
  }

  private void applyWrite(long index, long term, WriteEntry write) {
    long nowNanos = context.loop().getRecentNanos();
    PartitionTransaction opened = state.applyWrite(write, term, nowNanos);

    PartitionLeader writer = leader;
    if (writer == null || writer.getLeaderEpoch() != term) {
      return;
    }
    writer.completePendingWrites(index, nowNanos);
    if (!write.getKind().isTransactional()) {
      writer.deferrals.recordCommittedBatch(write.getProducerId(), write.getBaseOffset());
    }
    if (opened == null) {
      if (write.getKind().isKeyed() && write.getKind().isTransactional()) {
        writer.reportOutcome(state.findTransaction(write.getTransactionId()));
      }
      notifyChange();
    } else if (context.monitor().isKnownAborted(opened.id)) {
      recordOutcome(opened.id, /* committed= */ false);
    } else {
      context.monitor().watchTransaction(writer, opened, /* expectsPush= */ opened.isNative);
    }
  }

  private void applyControlEntry(long term, ControlEntry entry) {
    state.applyControlEntry(entry, term, context.loop().getRecentNanos());
    if (entry instanceof ControlEntry.DropProducers
        || entry instanceof ControlEntry.ExpireProducers) {
      producerDropCount++;
      minCheckId = context.producers().getNextCheckId();
    } else if (entry instanceof ControlEntry.DeferTransactions && leader != null) {
      notifyChange();
    } else if (entry instanceof ControlEntry.SkipOffsets && leader != null) {
      leader.completePendingWrites(replica.getAppliedIndex(), context.loop().getMonotonicNanos());
      notifyChange();
    }
  }

  /** The replica's callbacks, kept out of the partition's public methods. */
  private final class Machine implements StateMachine, EntryPrefetcher {
    /** A skip that this replica appended as a leader that did not serve yet. */
    private @Nullable AppendedSkip earlySkip;

    private record AppendedSkip(long term, long index, ControlEntry.SkipOffsets entry) {}

    Partition getPartition() {
      return Partition.this;
    }

    @Override
    public long getNextOffset() {
      return state.getNextOffset();
    }

    @Override
    public long getMaxTimestamp() {
      return state.getMaxTimestamp();
    }

    @Override
    public void prefetchEntries(List<LogEntry> commands) {
      state.prefetchEntries(commands);
    }

    @Override
    public long prefetchOwnEntries(long index) {
      return leader == null ? 0 : stateAccount.prefetchState() + leader.prefetchCompletions(index);
    }

    @Override
    public void applyEntry(long index, long term, byte[] payload) {

      if (ControlEntry.isControlEntry(payload)) {
        applyControlEntry(term, ControlEntry.decodeEntry(payload));
        if (leader != null) {
          leader.cleaner.completeEntry(index);
        }
        updateStateSize();
      } else {
        applyWrite(index, term, new WriteEntry(payload));
        stateAccount.updateSizeIfGrown(state);
      }
    }

    @Override
    public byte[] createSnapshot() {
      state.enableSnapshotVersion2();
      return attachSourceOffsets(state.createSnapshot(), sourceOffsets);
    }

    @Override
    public byte[] exportSnapshot(byte[] snapshot) {
      CompactedLog log = state.compactedLog;
      long compactedEndOffset =
          log.hasChunks() ? PartitionSnapshot.decodeSnapshot(snapshot).base().nextOffset() : 0;
      // A leader's log has every deletion, and a recovery may have undone a reported one.
      long startOffset =
          Math.max(log.getStartOffset(), replica.isLeader() ? 0 : getSourceStartOffset());
      return attachSourceOffsets(
          snapshot, new SourceOffsets(startOffset, compactedEndOffset, getDiscardedEndOffset()));
    }

    @Override
    public boolean canExportSnapshot() {
      return !needsFormerLogs();
    }

    /** The snapshot precedes its compacted records, so until then this log may be the last copy. */
    @Override
    public void prepareImport(Snapshot snapshot, Runnable onReady) {
      byte[] exported = SnapshotContent.decode(snapshot).state();
      FormerLogs formerLogs = replica.getLogReader().getFormerLogs();
      if (PartitionSnapshot.splitSnapshot(exported).sourceOffsets().compactedEndOffset() > 0
          && replica.getLastIndex() > 0
          && !replica.isDiskFull()
          && context.supportsVersion(Versions.V5)) {
        formerLogs.addCurrentLog(snapshot.term(), onReady);
      } else {
        formerLogs.deleteLogs();
        onReady.run();
      }
    }

    @Override
    public byte[] importSnapshot(byte[] snapshot) {
      SourceOffsets offsets = PartitionSnapshot.splitSnapshot(snapshot).sourceOffsets();
      if (offsets.compactedEndOffset() == 0 || !context.supportsVersion(Versions.V4)) {
        return snapshot;
      }
      long storedEndOffset = Math.max(getNextOffset(), offsets.discardedEndOffset());
      for (long index = replica.getAppliedIndex() + 1; index <= replica.getLastIndex(); index++) {
        WriteEntry write =
            WriteEntry.findWrite(
                Objects.requireNonNull(replica.getLogReader().getCachedEntry(index)));
        storedEndOffset = Math.max(storedEndOffset, write == null ? 0 : write.getEndOffset());
      }
      // Later offsets belong to entries that were never committed.
      long discardedEndOffset = Math.min(storedEndOffset, offsets.compactedEndOffset());
      return attachSourceOffsets(
          snapshot,
          new SourceOffsets(
              offsets.startOffset(), offsets.compactedEndOffset(), discardedEndOffset));
    }

    @Override
    public void restoreSnapshot(long index, byte[] snapshot) {
      closeLeader(ErrorCode.NOT_LEADER);
      state =
          new PartitionState(
              snapshot,
              context.loop().getMonotonicNanos(),
              context.getTiming().getUnknownTimeoutNanos());
      updateStateSize();
      sourceOffsets = PartitionSnapshot.splitSnapshot(snapshot).sourceOffsets();

      if (snapshot.length > 0) {
        minCheckId = context.producers().getNextCheckId();
      }
      segmentHeads.clearCache();
      context.loop().execute(retention::loadFirstWriteOffset);
    }

    @Override
    public Replayer createReplayer(byte[] snapshot) {
      return new PartitionReplayer(snapshot);
    }

    @Override
    public byte @Nullable [] createFirstCommand() {
      boolean replacesLostLog =
          replica.getLastIndex() == 0
              && replica.getTerm() >= PartitionMetadata.MIN_RECREATION_EPOCH;
      boolean isRestored =
          replica.getTerm() - replica.getMaxEntryTerm(replica.getLastIndex())
              >= PartitionMetadata.MIN_RESTORE_EPOCH_COUNT;
      if (isInternal || !(replacesLostLog || isRestored)) {
        return null;
      }
      var skip =
          new ControlEntry.SkipOffsets(
              OffsetGaps.computeUnusedOffset(context.loop().getWallClockMillis()));
      earlySkip = new AppendedSkip(replica.getTerm(), replica.getLastIndex() + 1, skip);
      return skip.encodeEntry();
    }

    @Override
    public void onLeadershipGained() {
      leader = new PartitionLeader(context, replica, Partition.this, state);
      if (earlySkip != null && earlySkip.term() == replica.getTerm()) {
        leader.trackSkip(earlySkip.index(), earlySkip.entry());
      }
      leader.inheritTransactions();
      context.loop().execute(leader.cleaner::logDeletedSegments);
      notifyChange();
    }

    @Override
    public void onLeadershipLost() {
      closeLeader(ErrorCode.NOT_LEADER);
    }

    @Override
    public long findMissingOffset() {
      return Partition.this.findMissingOffset();
    }

    @Override
    public long getStartOffset() {
      retention.recordFollowerQuery();
      return retention.getDeletedEndOffset();
    }
  }
}
