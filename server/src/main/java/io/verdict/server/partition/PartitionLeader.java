package io.verdict.server.partition;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.trace.Tracer;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.partition.batch.RecordBatches;
import io.verdict.server.partition.compaction.PartitionCleaner;
import io.verdict.server.partition.deferral.PartitionDeferrals;
import io.verdict.server.partition.log.ControlEntry;
import io.verdict.server.partition.log.PartitionState;
import io.verdict.server.partition.log.PartitionTransaction;
import io.verdict.server.partition.log.WriteEntry;
import io.verdict.server.partition.log.WriteKind;
import io.verdict.server.partition.producer.ProducerEpoch;
import io.verdict.server.partition.producer.SequenceOwner;
import io.verdict.server.partition.producer.SequenceState;
import io.verdict.server.partition.producer.SequenceTable;
import io.verdict.server.partition.write.DuplicateWrites;
import io.verdict.server.partition.write.ExpiredProducers;
import io.verdict.server.partition.write.KeyedLog;
import io.verdict.server.partition.write.PendingWrites;
import io.verdict.server.partition.write.RequestBudget;
import io.verdict.server.partition.write.SequenceExpiration;
import io.verdict.server.partition.write.WriteCallback;
import io.verdict.server.partition.write.WriteLocator;
import io.verdict.server.partition.write.WriteRequest;
import io.verdict.server.raft.Replica;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A partition's write path during one leader epoch. It begins when every earlier entry is applied,
 * so its view of the log is the applied state plus its own pending writes.
 */
public final class PartitionLeader {
  /** The result of {@link #appendChange} in a fenced cluster. */
  public static final long REFUSED_INDEX = -1;

  private static final int MAX_ITEMS_PER_CONTROL_ENTRY = 10_000;

  final PartitionDeferrals deferrals;
  public final WriteLocator locator;
  final PartitionCleaner cleaner;
  public final ExpiredProducers expiredProducers;

  private final BrokerContext context;
  private final Replica replica;
  private final Partition partition;
  private final PartitionState state;
  private final SequenceExpiration sequenceExpiration;
  private final int leaderEpoch;
  private final long startNanos;

  private final PendingWrites pendingWrites = new PendingWrites();
  private final ArrayDeque<PartitionTransaction> unmarkedTransactions = new ArrayDeque<>();
  private long nextOffset;
  private long lastWriteIndex;
  private long lastChangeIndex;
  private boolean isClosed;
  private KeyedLog.OutcomeListener outcomeListener = (transactionId, committed) -> {};

  /** The previous leader's last stable offset was at most this. */
  private long inheritedEndOffset;

  private long nextProducerSweepNanos;

  PartitionLeader(
      BrokerContext context, Replica replica, Partition partition, PartitionState state) {
    this.context = context;
    this.replica = replica;
    this.partition = partition;
    this.state = state;
    this.leaderEpoch = Math.toIntExact(replica.getTerm());
    this.startNanos = context.loop().getActiveNanos();
    this.nextOffset = state.getNextOffset();
    this.inheritedEndOffset = nextOffset;
    this.deferrals = new PartitionDeferrals(context, partition, this, state);
    this.sequenceExpiration = new SequenceExpiration(context.sequenceClock(), context.config());
    this.locator = new WriteLocator(context, partition, this);
    this.cleaner = new PartitionCleaner(context, partition, this);
    this.expiredProducers = new ExpiredProducers(context, partition, this);
    // A random phase spreads the sweeps of partitions that gained their leaders together.
    long recheckNanos = context.config().producerRecheckInterval().toNanos();
    this.nextProducerSweepNanos =
        context.loop().getMonotonicNanos() + context.loop().getRandom().nextLong(recheckNanos);
  }

  /** Takes over the transactions that have no marker. */
  void inheritTransactions() {
    state.getDecidedTransactions().forEach(this::queueMarker);
    deferrals.inheritDeferrals();
    for (PartitionTransaction transaction :
        ImmutableList.copyOf(state.getUndecidedTransactions())) {
      if (transaction.isCommitKnown) {
        partition.recordOutcome(transaction.id, /* committed= */ true);
      }
      if (transaction.isOpen()) {
        context.monitor().watchTransaction(this, transaction, /* expectsPush= */ false);
      }
    }
  }

  /** The replica may report the loss of leadership later than it happens. */
  public boolean isActive() {
    return !isClosed && replica.isLeader() && replica.getTerm() == leaderEpoch;
  }

  public RequestBudget getRequestBudget() {
    return partition.requestBudget;
  }

  public boolean isCutOff() {
    return replica.isCutOff();
  }

  public int getGroupId() {
    return replica.getGroupId();
  }

  public int getLeaderEpoch() {
    return leaderEpoch;
  }

  public long getStartNanos() {
    return startNanos;
  }

  public long getNextOffset() {
    return nextOffset;
  }

  boolean hasResolvedInheritedTransactions() {
    return state.getLastStableOffset() >= inheritedEndOffset;
  }

  /** Notes that a transaction is still open, so the previous leader had not passed it either. */
  public void confirmOpen(PartitionTransaction transaction) {
    if (isUnconfirmed(transaction)) {
      inheritedEndOffset = transaction.getFirstOffset();
      partition.notifyChange();
    }
  }

  /** Returns whether {@link #confirmOpen} would have an effect. */
  public boolean isUnconfirmed(PartitionTransaction transaction) {
    // Readers have passed a deferred transaction, so it is no such bound.
    return transaction.hasOffsets() && transaction.getFirstOffset() < inheritedEndOffset;
  }

  /** Returns a producer's sequence state, including its pending writes. */
  public @Nullable SequenceState getSequenceState(long producerId) {
    SequenceState pending = pendingWrites.findSequenceState(producerId);
    return pending != null ? pending : state.sequences.getState(producerId);
  }

  long prefetchWrite(long producerId) {
    return nextOffset + (hasPendingWrites(producerId) ? 1 : 0) + (deferrals.isHolding() ? 1 : 0);
  }

  long prefetchCompletions(long index) {
    return state.prefetchEnd() + pendingWrites.prefetchCompletions(index, state);
  }

  long prefetchOutcome() {
    return unmarkedTransactions.size()
        + locator.prefetchState()
        + (deferrals.isHolding() ? 1 : 0)
        + (isActive() ? 1 : 0);
  }

  public boolean hasPendingWrites(long producerId) {
    return pendingWrites.findSequenceState(producerId) != null;
  }

  /** Gives {@code task} NONE once the writes appended so far are applied, or else an error. */
  public void runAfterPendingWrites(Consumer<ErrorCode> task) {
    if (nextOffset == state.getNextOffset()) {
      task.accept(ErrorCode.NONE);
    } else {
      pendingWrites.addItem(
          new PendingWrites.Item(
              lastWriteIndex,
              WriteCallback.UNKNOWN_OFFSET,
              /* appendNanos= */ 0,
              (error, unknownOffset) -> task.accept(error),
              /* producerId= */ 0,
              /* sequenceState= */ null));
    }
  }

  /**
   * Copies complete earlier work, but must leave a full disk space for catch-up and checkpoints.
   */
  public boolean mayAppendCopy() {
    return replica.hasReserveForCopy();
  }

  /** Continues after {@code skip}, which this leader epoch has at {@code index} of its log. */
  void trackSkip(long index, ControlEntry.SkipOffsets skip) {
    nextOffset = Math.max(nextOffset, skip.endOffset());
    lastWriteIndex = index;
  }

  /** Gives a deferred batch the next offsets. */
  public void appendCopy(WriteEntry original) {
    Tracer.recordPosition(original.getTransactionId(), getGroupId(), nextOffset);
    lastWriteIndex = replica.appendEntry(original.encodeCopy(nextOffset, leaderEpoch));
    nextOffset += original.getRecordCount();
  }

  /**
   * Appends, acknowledges as a duplicate, or refuses a write of an admitted producer.
   *
   * @param previous the result of {@link #getSequenceState}
   */
  public void handleWrite(WriteRequest request, @Nullable SequenceState previous) {
    if (!deferrals.isHolding() || isNativeDuplicate(request, previous)) {
      processWrite(request, previous);
      return;
    }
    long dropCount = partition.getProducerDropCount();
    deferrals.holdRequest(
        request,
        error -> {
          SequenceState current = getSequenceState(request.getProducerId());
          if (error != ErrorCode.NONE) {
            request.refuse(error);
          } else if (current == null && partition.getProducerDropCount() != dropCount) {
            // The producer's sequence state may have been dropped since it was admitted.
            request.refuse(ErrorCode.OVERLOADED);
          } else {
            processWrite(request, current);
          }
        });
  }

  /** Answers a write whose sequence {@code expiredState} has passed. It is never appended. */
  public void handleExpiredRetry(WriteRequest request, SequenceState expiredState) {
    continueEpoch(request, expiredState);
  }

  private static boolean isNativeDuplicate(WriteRequest request, @Nullable SequenceState previous) {
    return request.kind() == WriteKind.NATIVE && request.hasUsedSequence(previous);
  }

  private void processWrite(WriteRequest request, @Nullable SequenceState previous) {
    if (!request.kind().isSequenced()) {
      appendWrite(request, 0, null);
      return;
    }
    int epoch = request.transactionId().epoch();
    if (previous != null && epoch < previous.epoch()) {
      request.refuse(ErrorCode.PRODUCER_FENCED);
    } else if (previous != null && epoch == previous.epoch()) {
      continueEpoch(request, previous);
    } else if (isSequenceExpired(request)) {
      long acceptedSequence =
          Math.max(state.getMinTimedSequence(), context.sequenceClock().getSequence());
      request.callback().onComplete(ErrorCode.SEQUENCE_EXPIRED, acceptedSequence);
    } else if (previous == null
        && (isSequenceTableFull(request.kind())
            || !partition.stateAccount.admitsNewProducer(request.kind()))) {
      // Clients retry OVERLOADED, and expiration makes room for them.
      request.refuse(ErrorCode.OVERLOADED);
    } else if (request.sequence() == request.lowestPendingSequence()) {
      appendWrite(request, request.sequence(), null);
    } else {
      refuseGap(request);
    }
  }

  private boolean isSequenceExpired(WriteRequest request) {
    return request.kind().isTimed(request.sequence())
        && request.sequence() < state.getMinTimedSequence();
  }

  /**
   * A Kafka client takes a gap as proof that its earlier batches are not stored. They may be in a
   * successor's log, so only a confirmed leader reports one.
   */
  private void refuseGap(WriteRequest request) {
    if (request.kind() == WriteKind.NATIVE) {
      request.refuse(ErrorCode.OUT_OF_ORDER_WRITE);
      return;
    }
    replica.confirmLeadership(
        isConfirmed ->
            request.refuse(isConfirmed ? ErrorCode.OUT_OF_ORDER_WRITE : ErrorCode.NOT_LEADER));
  }

  /** Nothing verifies an idempotent producer's id, so those cannot take the whole table. */
  private boolean isSequenceTableFull(WriteKind kind) {
    int maxProducers = context.config().maxProducers();
    return state.sequences.getSize()
        >= (kind == WriteKind.IDEMPOTENT ? maxProducers / 2 : maxProducers);
  }

  private void continueEpoch(WriteRequest request, SequenceState previous) {
    long sequence = request.sequence();
    if (request.kind() == WriteKind.IDEMPOTENT) {
      sequence = previous.unwrapKafkaSequence(sequence);
    }
    long endSequence =
        sequence + request.kind().getSequenceCount(RecordBatches.getRecordCount(request.batch()));
    if (sequence == Math.max(previous.nextSequence(), request.lowestPendingSequence())) {
      appendWrite(request, sequence, previous);
    } else if (sequence < previous.firstSequence()) {
      request.refuse(ErrorCode.WRITE_REJECTED);
    } else if (endSequence > previous.nextSequence()) {
      refuseGap(request);
    } else {
      answerDuplicate(request, sequence, previous);
    }
  }

  /** Answers once the producer's earlier writes, which include the original, are on a majority. */
  private void answerDuplicate(WriteRequest request, long sequence, SequenceState previous) {
    Consumer<ErrorCode> onApplied =
        error -> {
          if (error == ErrorCode.NONE) {
            DuplicateWrites.answerDuplicate(partition, request, sequence, previous);
          } else {
            request.refuse(error);
          }
        };
    if (hasPendingWrites(request.getProducerId())) {
      runAfterPendingWrites(onApplied);
    } else {
      onApplied.accept(ErrorCode.NONE);
    }
  }

  private void appendWrite(WriteRequest request, long sequence, @Nullable SequenceState previous) {
    ErrorCode error = getAppendError(request);
    if (error != ErrorCode.NONE) {
      request.refuse(error);
      return;
    }
    long baseOffset = nextOffset;
    long index = appendChange(request.encodeEntry(sequence, baseOffset, leaderEpoch));
    if (index == REFUSED_INDEX) {
      request.refuse(ErrorCode.NO_QUORUM);
      return;
    }
    int recordCount = RecordBatches.getRecordCount(request.batch());
    nextOffset += recordCount;
    lastWriteIndex = index;
    SequenceState sequenceState =
        request.kind().isSequenced()
            ? SequenceState.advanceState(
                previous,
                request.transactionId().epoch(),
                sequence,
                request.kind().getSequenceCount(recordCount),
                baseOffset)
            : null;
    long nowNanos = context.loop().getRecentNanos();
    if (request.kind().isTransactional()) {
      context.background().recordCommitWrite(request.batch().length, nowNanos);
    }
    pendingWrites.addItem(
        new PendingWrites.Item(
            lastWriteIndex,
            baseOffset,
            nowNanos,
            request.callback(),
            request.getProducerId(),
            sequenceState));
  }

  /**
   * Appends an entry that adds or removes records, and returns its index or {@link #REFUSED_INDEX}.
   * Other entries only follow from earlier ones and from the shards' decisions, so a standby that
   * lacks them derives them again.
   */
  public long appendChange(byte[] payload) {
    if (!isFenced()) {
      lastChangeIndex = replica.appendEntry(payload);
      return lastChangeIndex;
    }
    return isAllowedWhileFenced(payload) ? replica.appendEntry(payload) : REFUSED_INDEX;
  }

  /** Groups must be able to form, and the log start offset to follow segments that are gone. */
  private boolean isAllowedWhileFenced(byte[] payload) {
    if (ControlEntry.isControlEntry(payload)) {
      return ControlEntry.decodeEntry(payload) instanceof ControlEntry.DeleteRecords deletion
          && deletion.endOffset() <= cleaner.getDeletedEndOffset();
    }
    WriteEntry write = new WriteEntry(payload);
    return write.getKind() == WriteKind.KEYED && !KeyedLog.hasConsumerOffset(write.getBatch());
  }

  /** Returns whether a standby has replaced this cluster. */
  public boolean isFenced() {
    return context.cluster().getMetadata().isFenced();
  }

  /** Returns whether the cluster is fenced, and every change from before the fence is applied. */
  public boolean hasAppliedLastChange() {
    return isFenced() && replica.getAppliedIndex() >= lastChangeIndex;
  }

  private ErrorCode getAppendError(WriteRequest request) {
    if (request.kind().isTransactional()) {
      PartitionTransaction transaction = state.findTransaction(request.transactionId());
      if (transaction != null && transaction.exceedsSizeLimit()) {
        return ErrorCode.LIMIT_EXCEEDED;
      }
      if (transaction == null
          && state.getUnmarkedTransactionCount() >= context.config().maxOpenTransactions()) {
        return ErrorCode.OVERLOADED;
      }
      ErrorCode error =
          context.admission().admitWrite(partition.stateAccount, request, transaction != null);
      if (error != ErrorCode.NONE) {
        return error;
      }
    }
    return replica.getAppendError();
  }

  /** Completes what waits for an applied entry that has advanced the next offset. */
  void completePendingWrites(long index, long nowNanos) {
    PendingWrites.Item completed;
    while ((completed = pendingWrites.pollItem(index)) != null) {
      if (completed.baseOffset != WriteCallback.UNKNOWN_OFFSET) {
        context.deferrals().recordWrite(nowNanos - completed.appendNanos);
      }
      completed.callback.onComplete(ErrorCode.NONE, completed.baseOffset);
    }
  }

  public void setOutcomeListener(KeyedLog.OutcomeListener listener) {
    outcomeListener = listener;
  }

  /** Tells the outcome listener about {@code transaction}, unless it is open. */
  void reportOutcome(@Nullable PartitionTransaction transaction) {
    if (transaction != null && transaction.status != PartitionTransaction.Status.OPEN) {
      outcomeListener.onOutcome(
          transaction.id, transaction.status == PartitionTransaction.Status.COMMITTED);
    }
  }

  /** Acts on the outcome that {@code transaction} has just been given. */
  void completeTransaction(PartitionTransaction transaction) {
    queueMarker(transaction);
    reportOutcome(transaction);
    locator.onOutcome(transaction.id);
    context.monitor().recordDecision(transaction);
    deferrals.scheduleAdvance();
    if (transaction.status == PartitionTransaction.Status.COMMITTED) {
      deferrals.recordCommit(transaction);
    }
  }

  private void queueMarker(PartitionTransaction transaction) {
    if (unmarkedTransactions.isEmpty()) {
      context.markerSink().accept(this);
    }
    unmarkedTransactions.add(transaction);
  }

  /** Appends the queued markers, many to an entry. No reader waits for them. */
  public void flushMarkers() {
    while (!unmarkedTransactions.isEmpty()) {
      List<TransactionId> committed = new ArrayList<>();
      List<TransactionId> aborted = new ArrayList<>();
      for (int count = Math.min(unmarkedTransactions.size(), MAX_ITEMS_PER_CONTROL_ENTRY);
          count > 0;
          count--) {
        PartitionTransaction transaction = unmarkedTransactions.removeFirst();
        (transaction.status == PartitionTransaction.Status.COMMITTED ? committed : aborted)
            .add(transaction.id);
      }
      appendControlEntry(new ControlEntry.Markers(committed, aborted));
    }
  }

  public void appendControlEntry(ControlEntry entry) {
    if (isActive()) {
      replica.appendEntryLazily(entry.encodeEntry());
    }
  }

  /** Drops the sequence state of idle native producers. It needs cluster version 4. */
  void expireSequences() {
    ControlEntry expiration =
        sequenceExpiration.pollEntry(
            context.loop().getActiveNanos(), state, partition.stateAccount);
    if (expiration != null) {
      appendControlEntry(expiration);
    }
  }

  /**
   * Drops the sequence state of fenced and expired producers, once per recheck interval.
   *
   * @param expiredOffset an idempotent producer whose last write is below it has expired
   */
  void sweepProducers(long nowNanos, long expiredOffset) {
    if (nowNanos < nextProducerSweepNanos) {
      return;
    }
    nextProducerSweepNanos = nowNanos + context.config().producerRecheckInterval().toNanos();
    dropProducers(expiredOffset, context.producers()::pollFenced);
    // A full registry may evict the answers to those checks before the next sweep.
    context
        .loop()
        .schedule(
            context.getTiming().getProducerCheckTimeoutNanos(),
            () -> dropProducers(/* expiredOffset= */ 0, context.producers()::isKnownFenced));
  }

  private void dropProducers(long expiredOffset, Predicate<ProducerEpoch> isFenced) {
    List<ProducerEpoch> droppedProducers = new ArrayList<>();
    List<Long> expiredKeys = new ArrayList<>();
    state.sequences.visitProducers(
        (producerId, sequenceState) -> {
          ProducerEpoch producer = new ProducerEpoch(producerId, sequenceState.epoch());
          boolean isIdempotent =
              SequenceOwner.fromKey(producerId) instanceof SequenceOwner.Idempotent;
          boolean isObsolete =
              isIdempotent
                  ? sequenceState.lastBaseOffset() < expiredOffset
                  : isFenced.test(producer);
          if (!isObsolete || hasPendingWrites(producerId)) {
            return;
          }
          if (isIdempotent) {
            expiredKeys.add(producerId);
          } else {
            droppedProducers.add(producer);
          }
        });
    for (List<ProducerEpoch> producers :
        Lists.partition(droppedProducers, MAX_ITEMS_PER_CONTROL_ENTRY)) {
      appendControlEntry(new ControlEntry.DropProducers(producers));
    }
    // Inserting keys in hash order into a growing table would be quadratic.
    expiredKeys.sort(null);
    for (List<Long> keys : Lists.partition(expiredKeys, MAX_ITEMS_PER_CONTROL_ENTRY)) {
      SequenceTable states = new SequenceTable();
      keys.forEach(
          key -> states.putState(key, Objects.requireNonNull(state.sequences.getState(key))));
      expiredProducers.appendExpiration(states);
    }
  }

  /** Fails the pending writes with {@code error}. */
  void close(ErrorCode error) {
    isClosed = true;
    deferrals.close(error);
    locator.close(error);
    cleaner.close();
    PendingWrites.Item failed;
    while ((failed = pendingWrites.pollItem(Long.MAX_VALUE)) != null) {
      failed.callback.onComplete(error, WriteCallback.UNKNOWN_OFFSET);
    }
  }
}
