package io.verdict.server.partition.log;

import com.google.common.collect.Iterables;
import io.verdict.protocol.InvariantViolation;
import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.transaction.Limits;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.runtime.Prefetcher;
import io.verdict.server.partition.log.PartitionTransaction.Status;
import io.verdict.server.partition.producer.ProducerEpoch;
import io.verdict.server.partition.producer.SequenceOwner;
import io.verdict.server.partition.producer.SequenceState;
import io.verdict.server.partition.producer.SequenceTable;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * The state that results from a partition's committed entries, plus the outcomes that this replica
 * has learned ahead of their markers. Readers use those at once. A snapshot keeps no effect of an
 * early commit, because a recovery aborts a commit that no log proves.
 */
public final class PartitionState {
  public final SequenceTable sequences;
  public final AbortedBatches abortedBatches;
  public final KeyedRecords keyedRecords;
  public final CompactedLog compactedLog;
  public final OffsetGaps gaps;

  /** No snapshot has these, since no transaction from a snapshot is deferred for them. */
  public final CommittedBatches committedBatches = new CommittedBatches();

  /** The open ones are in offset order, and the first of them holds the last stable offset. */
  private final TransactionTable unmarkedTransactions = new TransactionTable();

  /** Undecided transactions, none of whose batches has offsets. */
  private final Map<TransactionId, PartitionTransaction> deferredTransactions =
      new LinkedHashMap<>();

  /** The first offset of each leader epoch that has records. */
  private final ArrayDeque<EpochOffset> leaderEpochs;

  /** The last of those epochs, or -1. This copy saves each write three cache misses. */
  private long lastWriteEpoch;

  private long unmarkedBatchCount;
  private long nextOffset;
  private long maxTimestamp;
  private boolean hasExpiredProducers;
  private long lastExpirationIndex;

  private long minTimedSequence;
  private boolean usesSnapshotVersion2;

  /** If false, markers need not load {@link #keyedRecords} into the processor's cache. */
  private boolean hasKeyedWrites;

  @SuppressWarnings(
      "UnusedVariable") // Without it, the compiler would remove the prefetching loads.
  private long prefetchedSum;

  /**
   * Restores {@code snapshotData}. The time for which a transaction has been open since the log
   * last stated its timeout is unknown, and counts as zero, so that it is never aborted early.
   *
   * @param fallbackTimeoutNanos applies to a Kafka transaction while its timeout is unknown
   */
  public PartitionState(byte[] snapshotData, long nowNanos, long fallbackTimeoutNanos) {
    PartitionSnapshot decoded = PartitionSnapshot.decodeSnapshot(snapshotData);
    compactedLog = new CompactedLog(decoded.compactedLog(), nowNanos);
    gaps = new OffsetGaps(decoded.gaps());
    Set<TransactionId> nativeOffsetIds = Set.of();
    if (decoded instanceof PartitionSnapshot.Version4 version4) {
      nativeOffsetIds = Set.copyOf(version4.nativeOffsetIds());
      lastExpirationIndex = version4.lastExpirationIndex();
      minTimedSequence = version4.minTimedSequence();
      decoded = version4.previous();
    }
    if (decoded instanceof PartitionSnapshot.Version3 version3) {
      decoded = version3.uncompacted();
    }
    PartitionSnapshot.Version1 snapshot = decoded.base();
    usesSnapshotVersion2 = decoded instanceof PartitionSnapshot.Version2;
    nextOffset = snapshot.nextOffset();
    maxTimestamp = snapshot.maxTimestamp();
    leaderEpochs = new ArrayDeque<>(snapshot.leaderEpochs());
    lastWriteEpoch = leaderEpochs.isEmpty() ? -1 : leaderEpochs.getLast().leaderEpoch();
    abortedBatches = snapshot.decodeAbortedBatches();
    sequences = SequenceTable.decodeTable(snapshot.sequenceTable());
    keyedRecords = new KeyedRecords(snapshot, abortedBatches);
    hasKeyedWrites =
        !snapshot.unstableKeyedWrites().isEmpty() || !snapshot.keyedRecords().isEmpty();
    hasExpiredProducers = snapshot.hasExpiredProducers();
    for (int index = 0; index < snapshot.transactions().size(); index++) {
      PartitionSnapshot.Transaction stored = snapshot.transactions().get(index);
      PartitionTransaction transaction =
          new PartitionTransaction(stored.id(), stored.isNative(), stored.baseOffsets(), nowNanos);
      transaction.hasNativeOffsets = nativeOffsetIds.contains(stored.id());
      transaction.needsLeadershipCheck = stored.isNative();
      // A native producer enforces its own timeout, and its failure ends the transaction.
      transaction.deadlineNanos =
          nowNanos
              + (stored.isNative()
                  ? TimeUnit.MILLISECONDS.toNanos(Limits.MAX_TRANSACTION_TIMEOUT_MILLIS)
                  : fallbackTimeoutNanos);
      if (decoded instanceof PartitionSnapshot.Version2 version2) {
        transaction.restoreDetail(version2.details().get(index), nowNanos);
      }
      unmarkedTransactions.addTransaction(transaction);
      unmarkedBatchCount += transaction.getBatchCount();
      if (transaction.hasOffsets()) {
        unmarkedTransactions.appendOpen(transaction);
      } else {
        deferredTransactions.put(stored.id(), transaction);
      }
    }
  }

  /** Requires that every node can decode that format. */
  public void enableSnapshotVersion2() {
    usesSnapshotVersion2 = true;
  }

  public byte[] createSnapshot() {
    List<PartitionTransaction> transactions = unmarkedTransactions.listTransactions();
    PartitionSnapshot.Version1 base =
        new PartitionSnapshot.Version1(
            nextOffset,
            maxTimestamp,
            List.copyOf(leaderEpochs),
            abortedBatches.getStartOffset(),
            abortedBatches.encodeDeltas(),
            transactions.stream().map(PartitionTransaction::toStoredForm).toList(),
            sequences.encodeTable(),
            hasExpiredProducers,
            keyedRecords.listRecords(),
            keyedRecords.listUnstableWrites().stream().map(WriteEntry::getPayload).toList());
    PartitionSnapshot.Version2 version2 =
        new PartitionSnapshot.Version2(
            base, transactions.stream().map(PartitionTransaction::toStoredDetail).toList());
    List<OffsetGaps.Gap> storedGaps = gaps.listGaps();
    List<TransactionId> nativeOffsetIds =
        transactions.stream()
            .filter(transaction -> transaction.hasNativeOffsets)
            .map(transaction -> transaction.id)
            .toList();
    var version3 = new PartitionSnapshot.Version3(version2, compactedLog.toStoredForm());
    if (!storedGaps.isEmpty()
        || !nativeOffsetIds.isEmpty()
        || lastExpirationIndex > 0
        || minTimedSequence > 0) {
      return encodeSnapshot(
          new PartitionSnapshot.Version4(
              version3, storedGaps, nativeOffsetIds, lastExpirationIndex, minTimedSequence));
    }
    if (compactedLog.getEndOffset() > 0) {
      return encodeSnapshot(version3);
    }
    return encodeSnapshot(usesSnapshotVersion2 ? version2 : base);
  }

  private byte[] encodeSnapshot(PartitionSnapshot snapshot) {
    return keyedRecords.getStableSize().recordCount() > 0 || keyedRecords.hasUnstableWrites()
        ? PartitionSnapshot.CODEC.encodeLargeValue(snapshot, Versions.LATEST)
        : PartitionSnapshot.CODEC.encode(snapshot, Versions.LATEST);
  }

  /** Loads each command, and the sequence state of each write, into the processor's cache. */
  public void prefetchEntries(List<LogEntry> commands) {
    long sum = 0;
    for (int index = 0; index < commands.size(); index++) {
      sum += Prefetcher.prefetchBytes(commands.get(index).payload());
    }
    for (int index = 0; index < commands.size(); index++) {
      byte[] payload = commands.get(index).payload();
      if (!ControlEntry.isControlEntry(payload)) {
        sum += sequences.prefetchState(new WriteEntry(payload).getProducerId());
      }
    }
    prefetchedSum = sum;
  }

  /** Prefetches the sequence state and the transaction that a write of {@code id} looks up. */
  public long prefetchWrite(TransactionId id) {
    return sequences.prefetchState(id.producerId()) + unmarkedTransactions.prefetchTransaction(id);
  }

  /** Prefetches what opening a transaction reads. */
  public long prefetchEnd() {
    return nextOffset + abortedBatches.getSize() + unmarkedTransactions.prefetchEnd();
  }

  public long prefetchOutcome(TransactionId id) {
    return nextOffset
        + committedBatches.getLastOffset()
        + unmarkedTransactions.prefetchTransaction(id);
  }

  /**
   * Applies a write.
   *
   * @return the transaction that it opened, or null
   */
  public @Nullable PartitionTransaction applyWrite(WriteEntry write, long term, long nowNanos) {
    long baseOffset = write.getBaseOffset();
    InvariantViolation.check(
        baseOffset == nextOffset, "Write has baseOffset=%d, expected %d", baseOffset, nextOffset);
    nextOffset = write.getEndOffset();
    maxTimestamp = Math.max(maxTimestamp, write.getMaxTimestamp());
    if (term != lastWriteEpoch) {
      lastWriteEpoch = term;
      leaderEpochs.add(new EpochOffset(Math.toIntExact(term), baseOffset));
    }
    WriteKind kind = write.getKind();
    long skippedCount =
        kind.isSequenced()
            ? sequences.advanceState(
                write.getProducerId(),
                write.getEpoch(),
                write.getSequence(),
                kind.getSequenceCount(write.getRecordCount()),
                baseOffset,
                kind.isTimed(write.getSequence()))
            : 0;
    if (kind == WriteKind.MOVED) {
      moveBatch(write, term, nowNanos);
      return null;
    }
    if (!kind.isTransactional()) {
      committedBatches.addBatch(write.getProducerId(), baseOffset);
    }
    PartitionTransaction opened =
        kind.isTransactional() ? addToTransaction(write, skippedCount, term, nowNanos) : null;
    if (kind.isKeyed()) {
      hasKeyedWrites = true;
      keyedRecords.addWrite(write);
    }
    return opened;
  }

  long estimateKeyedHeapBytes() {
    return hasKeyedWrites
        ? keyedRecords.getStableSize().estimateHeapBytes()
            + keyedRecords.getUnstableSize().estimateHeapBytes()
        : 0;
  }

  private @Nullable PartitionTransaction addToTransaction(
      WriteEntry write, long skippedCount, long term, long nowNanos) {
    TransactionId id = write.getTransactionId();
    long baseOffset = write.getBaseOffset();
    unmarkedBatchCount++;
    PartitionTransaction transaction = findTransaction(id);
    if (transaction != null) {
      transaction.addBatch(baseOffset);
      transaction.skippedSequenceCount += skippedCount;
      transaction.addBatchSize(write.getBatchSize(), write.getRecordCount());
      if (transaction.status == Status.ABORTED || transaction.isDeferred()) {
        abortedBatches.addBatch(baseOffset);
      }
      return null;
    }

    boolean isNative = write.getKind() == WriteKind.NATIVE;
    transaction = new PartitionTransaction(id, isNative, new long[] {baseOffset}, nowNanos);
    transaction.hasNativeOffsets = write.getKind() == WriteKind.KEYED_NATIVE;
    transaction.applyTimeout(write.getTimeoutMillis(), nowNanos);
    transaction.addBatchSize(write.getBatchSize(), write.getRecordCount());
    transaction.firstSequence = write.getSequence() - skippedCount;
    transaction.skippedSequenceCount = skippedCount;
    unmarkedTransactions.addTransaction(transaction);
    placeTransaction(transaction, term, nowNanos);
    return transaction;
  }

  private void placeTransaction(PartitionTransaction transaction, long term, long nowNanos) {
    transaction.placementEpoch = term;
    transaction.placementNanos = nowNanos;
    unmarkedTransactions.appendOpen(transaction);
  }

  private void deferTransaction(TransactionId id, long nowNanos) {
    PartitionTransaction transaction = findTransaction(id);
    if (transaction == null || transaction.status == Status.COMMITTED) {
      throw new InvariantViolation("Deferral of " + id + ", which readers may have received");
    }
    enableSnapshotVersion2();
    hideBatches(transaction);
    transaction.deferBatches();
    if (unmarkedTransactions.removeOpen(transaction)) {
      deferredTransactions.put(id, transaction);
      transaction.deferralStartNanos = nowNanos;
    }
  }

  private void moveBatch(WriteEntry copy, long term, long nowNanos) {
    TransactionId id = copy.getTransactionId();
    PartitionTransaction transaction = findTransaction(id);
    if (transaction == null || !transaction.isDeferred()) {
      throw new InvariantViolation("Moved batch of " + id + ", which has no deferred batch");
    }
    transaction.moveBatch(copy.getBaseOffset());
    if (transaction.status == Status.ABORTED) {
      abortedBatches.addBatch(copy.getBaseOffset());
    } else if (deferredTransactions.remove(id) != null) {
      transaction.deferredNanos += nowNanos - transaction.deferralStartNanos;
      if (transaction.firstSequence == PartitionTransaction.UNKNOWN_SEQUENCE) {
        transaction.firstSequence = copy.getSequence();
      }
      placeTransaction(transaction, term, nowNanos);
    }
  }

  private void hideBatches(PartitionTransaction transaction) {
    for (long baseOffset : transaction.getBaseOffsets()) {
      abortedBatches.addBatch(baseOffset);
    }
  }

  public void applyControlEntry(ControlEntry entry, long term, long nowNanos) {
    if (entry instanceof ControlEntry.Markers markers) {
      applyMarkers(markers.committed(), /* committed= */ true);
      applyMarkers(markers.aborted(), /* committed= */ false);
    } else if (entry instanceof ControlEntry.CompactedRecords records) {
      compactedLog.applyChunk(records, nowNanos);
    } else if (entry instanceof ControlEntry.DeleteRecords deletion) {
      compactedLog.applyDeletion(deletion, nowNanos);
    } else if (entry instanceof ControlEntry.RemainingTimeout timeout) {
      PartitionTransaction transaction = findTransaction(timeout.transactionId());
      if (transaction != null) {
        transaction.applyTimeout(timeout.timeoutMillis(), nowNanos);
        if (transaction.isNative && transaction.placementEpoch == term) {
          transaction.isDeferrableBySuccessors = true;
          transaction.needsLeadershipCheck = true;
        }
      }
    } else if (entry instanceof ControlEntry.SkipOffsets skip && skip.endOffset() > nextOffset) {
      gaps.addGap(nextOffset, skip.endOffset());
      compactedLog.restartRetention();
      nextOffset = skip.endOffset();
    } else if (entry instanceof ControlEntry.DropProducers drop) {
      drop.producers().forEach(this::dropProducer);
    } else if (entry instanceof ControlEntry.ExpireProducers expiration) {
      lastExpirationIndex = expiration.index();
      SequenceTable.decodeTable(expiration.sequenceTable())
          .visitProducers((key, state) -> dropProducer(new ProducerEpoch(key, state.epoch())));
    } else if (entry instanceof ControlEntry.ExpireSequences expiration) {
      minTimedSequence =
          Math.max(minTimedSequence, sequences.removeTimedStates(createExpiryFilter(expiration)));
    } else if (entry instanceof ControlEntry.DeferTransactions deferral) {
      deferral.transactionIds().forEach(id -> deferTransaction(id, nowNanos));
    }
  }

  private void applyMarkers(List<TransactionId> ids, boolean committed) {
    long sum = 0;
    for (int index = 0; index < Math.min(ids.size(), Prefetcher.MAX_BATCH_SIZE); index++) {
      sum += unmarkedTransactions.prefetchTransaction(ids.get(index));
    }
    prefetchedSum = sum;
    for (int index = 0; index < ids.size(); index++) {
      applyMarker(ids.get(index), committed);
    }
  }

  private void applyMarker(TransactionId id, boolean committed) {
    PartitionTransaction transaction = findTransaction(id);
    if (transaction != null) {
      setOutcome(transaction, committed);
      unmarkedTransactions.removeTransaction(transaction);
      unmarkedBatchCount -= transaction.getBatchCount();
      if (hasKeyedWrites) {
        keyedRecords.applyMarker(id, committed);
      }
    }
  }

  /** Records an outcome, possibly ahead of its marker. */
  public void setOutcome(PartitionTransaction transaction, boolean committed) {
    Status status = committed ? Status.COMMITTED : Status.ABORTED;
    if (transaction.status == status) {
      return;
    }
    InvariantViolation.check(
        transaction.status == Status.OPEN, "Outcome of %s changed to %s", transaction.id, status);
    InvariantViolation.check(
        !committed || !transaction.isDeferred(),
        "Commit of %s, which lacks offsets",
        transaction.id);
    transaction.status = status;
    if (!unmarkedTransactions.removeOpen(transaction)) {
      deferredTransactions.remove(transaction.id);
    }
    if (!committed) {
      hideBatches(transaction);
    } else {
      committedBatches.addBatch(transaction.id.producerId(), transaction.getLastOffset());
    }
  }

  public void dropProducer(ProducerEpoch producer) {
    SequenceState state = sequences.getState(producer.producerId());
    if (state != null && state.epoch() <= producer.epoch()) {
      sequences.removeState(producer.producerId());
      hasExpiredProducers |=
          SequenceOwner.fromKey(producer.producerId()) instanceof SequenceOwner.Idempotent;
    }
  }

  public boolean hasExpiredSequences(ControlEntry.ExpireSequences expiration) {
    return sequences.hasTimedState(createExpiryFilter(expiration));
  }

  /** A deferral, and the search for a deferred write, need their producer's state. */
  private SequenceTable.Filter createExpiryFilter(ControlEntry.ExpireSequences expiration) {
    LongHashSet activeProducerIds = new LongHashSet();
    unmarkedTransactions
        .listTransactions()
        .forEach(transaction -> activeProducerIds.add(transaction.id.producerId()));
    return (producerId, nextSequence, lastBaseOffset) ->
        nextSequence <= expiration.maxSequence()
            && lastBaseOffset < expiration.endOffset()
            && !activeProducerIds.contains(producerId);
  }

  /**
   * Returns a bound above the timed sequence of every write whose producer's state was dropped. A
   * producer without state must not write below it.
   */
  public long getMinTimedSequence() {
    return minTimedSequence;
  }

  /** Returns whether the sequence state of an idempotent producer has ever been dropped. */
  public boolean hasExpiredProducers() {
    return hasExpiredProducers;
  }

  /** Returns the index of the latest {@link ControlEntry.ExpireProducers}, or 0. */
  public long getLastExpirationIndex() {
    return lastExpirationIndex;
  }

  /** Returns a transaction that has no marker yet, or null. */
  public @Nullable PartitionTransaction findTransaction(TransactionId id) {
    return unmarkedTransactions.findTransaction(id);
  }

  public boolean isOpen(TransactionId id) {
    PartitionTransaction transaction = findTransaction(id);
    return transaction != null && transaction.isOpen() && transaction.hasOffsets();
  }

  /** Returns the open transactions, and then the deferred ones. */
  public Iterable<PartitionTransaction> getUndecidedTransactions() {
    return Iterables.concat(getOpenTransactions(), deferredTransactions.values());
  }

  public Collection<PartitionTransaction> getOpenTransactions() {
    return unmarkedTransactions.getOpenTransactions();
  }

  public boolean hasOpenNativeTransaction() {
    return unmarkedTransactions.hasOpenNativeTransaction();
  }

  /** Returns the transactions with a known outcome whose marker has not been applied. */
  public Collection<PartitionTransaction> getDecidedTransactions() {
    List<PartitionTransaction> transactions = unmarkedTransactions.listTransactions();
    transactions.removeIf(PartitionTransaction::isOpen);
    return transactions;
  }

  public int getUnmarkedTransactionCount() {
    return unmarkedTransactions.getSize();
  }

  public long getUnmarkedBatchCount() {
    return unmarkedBatchCount;
  }

  public long getNextOffset() {
    return nextOffset;
  }

  public long getMaxTimestamp() {
    return maxTimestamp;
  }

  public long getLastStableOffset() {
    PartitionTransaction first = unmarkedTransactions.getFirstOpen();
    return first == null ? nextOffset : first.getFirstOffset();
  }

  /** Returns the first offset of a transaction without a marker, or else the next offset. */
  public long getFirstUnmarkedOffset() {
    long offset = nextOffset;
    for (PartitionTransaction transaction :
        Iterables.concat(getUndecidedTransactions(), getDecidedTransactions())) {
      offset = Math.min(offset, transaction.getRetainedOffset());
    }
    return offset;
  }

  /** Returns the latest epoch with records up to {@code leaderEpoch}, and the offset after them. */
  public EpochOffset findEpochEnd(int leaderEpoch) {
    int floorEpoch = leaderEpoch;
    for (EpochOffset start : leaderEpochs) {
      if (start.leaderEpoch() > leaderEpoch) {
        return new EpochOffset(floorEpoch, start.offset());
      }
      floorEpoch = start.leaderEpoch();
    }
    return new EpochOffset(floorEpoch, nextOffset);
  }

  /** Forgets the leader epochs whose records are all below {@code logStartOffset}. */
  public void trimLeaderEpochs(long logStartOffset) {
    EpochOffset containingEpoch = null;
    while (!leaderEpochs.isEmpty() && leaderEpochs.getFirst().offset() <= logStartOffset) {
      containingEpoch = leaderEpochs.removeFirst();
    }
    if (containingEpoch != null) {
      leaderEpochs.addFirst(containingEpoch);
    }
  }
}
