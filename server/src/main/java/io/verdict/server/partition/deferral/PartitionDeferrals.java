package io.verdict.server.partition.deferral;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.timing.TransactionTiming;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.partition.BrokerContext;
import io.verdict.server.partition.Partition;
import io.verdict.server.partition.PartitionLeader;
import io.verdict.server.partition.deferral.Deferral.Phase;
import io.verdict.server.partition.log.CommittedBatches;
import io.verdict.server.partition.log.ControlEntry;
import io.verdict.server.partition.log.PartitionState;
import io.verdict.server.partition.log.PartitionTransaction;
import io.verdict.server.partition.write.WriteRequest;
import io.verdict.server.runtime.DeferralEvent;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets readers pass the slow native transactions of one partition, during one leader epoch. Such a
 * transaction is <i>deferred</i>: its offsets become a gap, and its batches are appended again when
 * it commits.
 *
 * <p>A transaction that committed before a write arrived must precede that write. So a write passes
 * a deferred transaction only on evidence that it has not committed, from a read that was sent
 * after the write arrived. Until then the write is held, and takes no offset.
 */
public final class PartitionDeferrals {
  /** Keeps the scans of a partition with a backlog below about 0.2% of its event loop. */
  private static final long SCAN_INTERVAL_NANOS_PER_TRANSACTION = 100_000;

  private static final int OPEN_TIME_PER_WAIT = 8;

  private final BrokerContext context;
  private final DeferralScheduler scheduler;
  private final Partition partition;
  private final PartitionLeader leader;
  private final PartitionState state;
  private final CommittedBatches committedBatches = new CommittedBatches();
  private final BlockerSelector selector;
  private final BlockingTimeouts blockingTimeouts;
  private final Map<Long, Deferral> deferralsByProducer = new LinkedHashMap<>();
  private final ArrayDeque<HeldRequest> heldRequests = new ArrayDeque<>(0);

  /** The read id that the latest held request needs. */
  private long lastHeldReadId;

  /** The latest blocker that could not be deferred. */
  private @Nullable Blocker immovableBlocker;

  private long nextScanNanos = Long.MIN_VALUE;
  private long nextProposalNanos = Long.MIN_VALUE;
  private boolean isAdvanceScheduled;
  private boolean isPollScheduled;

  public PartitionDeferrals(
      BrokerContext context, Partition partition, PartitionLeader leader, PartitionState state) {
    this.context = context;
    this.scheduler = context.deferrals();
    this.partition = partition;
    this.leader = leader;
    this.state = state;
    this.selector = new BlockerSelector(context, leader, state, committedBatches);
    this.blockingTimeouts = new BlockingTimeouts(context, leader);
  }

  /** Continues the deferrals of earlier leaders. */
  public void inheritDeferrals() {
    committedBatches.addBatches(state.committedBatches);
    schedulePollIfNeeded();
    for (PartitionTransaction transaction : state.getUndecidedTransactions()) {
      if (transaction.isDeferred()) {
        Deferral deferral = addBlocker(transaction);
        deferral.phase = Phase.DEFERRED;
        scheduleAdvance();
      }
    }
    // A move may have been interrupted. Its transactions can only be deferred again together.
    for (PartitionTransaction transaction : state.getOpenTransactions()) {
      Deferral deferral = deferralsByProducer.get(transaction.id.producerId());
      if (deferral != null) {
        deferral.isRevoked = true;
      }
    }
  }

  /** Returns whether new writes and offset queries must go through {@link #holdRequest}. */
  public boolean isHolding() {
    return !deferralsByProducer.isEmpty() || !heldRequests.isEmpty();
  }

  /** Returns whether entries that change the transaction's offsets are, or will be, in the log. */
  boolean isMoving(PartitionTransaction transaction) {
    Deferral deferral =
        deferralsByProducer.isEmpty() ? null : deferralsByProducer.get(transaction.id.producerId());
    return deferral != null
        && deferral.phase != Phase.PROPOSED
        && deferral.hasTransaction(transaction::equals);
  }

  /**
   * Gives {@code callback} NONE once every transaction that committed before now has its offsets in
   * an appended entry, or else a retriable error.
   *
   * @param write null for a query
   */
  public void holdRequest(@Nullable WriteRequest write, Consumer<ErrorCode> callback) {
    HeldRequest request =
        new HeldRequest(
            scheduler.decisionReadSender.getNextReadId(),
            context.loop().getMonotonicNanos(),
            write,
            callback);
    lastHeldReadId = request.readId();
    heldRequests.add(request);
    scheduleAdvance();
  }

  /** Returns true if the committed transaction's offsets may still change, and reports it later. */
  public boolean postponeCommit(PartitionTransaction transaction) {
    if (isMoving(transaction)) {
      scheduleAdvance();
      return true;
    }
    if (!transaction.needsLeadershipCheck) {
      return false;
    }
    // A successor that begins after this check finds the commit, and cannot defer the transaction.
    partition
        .getReplica()
        .confirmLeadership(
            isConfirmed -> {
              if (isConfirmed && leader.isActive()) {
                transaction.needsLeadershipCheck = false;
                recordOutcome(transaction.id, /* committed= */ true);
              }
            });
    return true;
  }

  /**
   * Notes a commit. A transaction that was slow itself counts as blocked only after a further wait.
   * Otherwise, where all transactions are long, each that ends just after its successor would be
   * deferred.
   */
  public void recordCommit(PartitionTransaction transaction) {
    long openNanos = context.loop().getRecentNanos() - transaction.openNanos;
    long delayNanos = scheduler.getDelayNanos();
    long producerId = transaction.id.producerId();
    long baseOffset = transaction.getLastOffset();
    if (openNanos <= delayNanos) {
      recordCommittedBatch(producerId, baseOffset);
    } else if (baseOffset > state.getLastStableOffset()) {
      context
          .loop()
          .schedule(
              Math.min(
                  context.getTiming().getMaxDeferralDelayNanos(), openNanos / OPEN_TIME_PER_WAIT),
              () -> recordCommittedBatch(producerId, baseOffset));
    }
    if (transaction.isNative) {
      scheduler.recordOpenTime(openNanos);
    }
  }

  /** Notes a batch that readers could have now, if no open transaction preceded it. */
  public void recordCommittedBatch(long producerId, long baseOffset) {
    committedBatches.addBatch(producerId, baseOffset);
    schedulePollIfNeeded();
  }

  void recordOutcome(TransactionId id, boolean committed) {
    if (leader.isActive()) {
      partition.recordOutcome(id, committed);
    }
  }

  /** Advances the deferrals and the held requests at the end of this iteration. */
  public void scheduleAdvance() {
    if (!isAdvanceScheduled && isHolding()) {
      isAdvanceScheduled = true;
      context.loop().runBeforeFlush(this::advanceDeferrals);
    }
  }

  /** Does what depends on time: proposals, timeouts and retries. */
  void runPoll() {
    isPollScheduled = false;
    if (!leader.isActive()) {
      return;
    }
    long nowNanos = context.loop().getMonotonicNanos();
    // A scan selects no stock transaction, and thousands of partitions may hold hundreds each.
    if (!isBlocked() || !state.hasOpenNativeTransaction() || !hasSlowFirstTransaction(nowNanos)) {
      blockingTimeouts.checkBlockers(Map.of());
    } else if (nowNanos >= nextScanNanos) {
      nextScanNanos =
          nowNanos
              + SCAN_INTERVAL_NANOS_PER_TRANSACTION
                  * Math.min(
                      state.getOpenTransactions().size(), BlockerSelector.MAX_SCANNED_TRANSACTIONS);
      scanBlockers(nowNanos);
    }
    scheduleAdvance();
    schedulePollIfNeeded();
  }

  /** Most partitions are blocked only for a moment, and then need no scan. */
  private boolean hasSlowFirstTransaction(long nowNanos) {
    return nowNanos - state.getOpenTransactions().iterator().next().placementNanos
        >= scheduler.getDelayNanos();
  }

  private void scanBlockers(long nowNanos) {
    proposeDeferrals(nowNanos);
    blockingTimeouts.checkBlockers(selector.selectImmovableBlockers(this::isInDeferral));
  }

  /** Returns whether a deferral is about to change the offsets of an open transaction. */
  private boolean isInDeferral(PartitionTransaction transaction) {
    Deferral deferral = deferralsByProducer.get(transaction.id.producerId());
    return deferral != null && !deferral.movedTransactions.contains(transaction);
  }

  private void proposeDeferrals(long nowNanos) {
    if (nowNanos >= nextProposalNanos
        && partition.getReplica().getAppendError() == ErrorCode.NONE) {
      selector.selectMovableBlockers(deferralsByProducer.keySet()).forEach(this::proposeDeferral);
      readOutcomeOfImmovableBlocker();
    }
  }

  private void proposeDeferral(List<PartitionTransaction> transactions) {
    long producerId = transactions.get(0).id.producerId();
    if (leader.hasPendingWrites(producerId)) {
      getOrCreateDeferral(producerId).phase = Phase.DRAINING;
      leader.runAfterPendingWrites(error -> scheduleAdvance());
    } else {
      transactions.forEach(this::addBlocker);
    }
  }

  public void close(ErrorCode error) {
    List.copyOf(deferralsByProducer.values()).forEach(this::endDeferral);
    while (!heldRequests.isEmpty()) {
      completeRequest(heldRequests.removeFirst(), error);
    }
  }

  /** Its push may be lost, or its commit be on a majority that has no leader. */
  private void readOutcomeOfImmovableBlocker() {
    PartitionTransaction first = state.getOpenTransactions().iterator().next();
    long nowNanos = context.loop().getMonotonicNanos();
    long ageNanos = nowNanos - first.placementNanos;
    if (!first.isNative
        || ageNanos < scheduler.getDelayNanos()
        || deferralsByProducer.containsKey(first.id.producerId())) {
      return;
    }
    if (immovableBlocker == null || !immovableBlocker.transaction.equals(first)) {
      immovableBlocker = new Blocker(this, first);
    } else if (immovableBlocker.requestedReadId == Blocker.QUEUED
        || nowNanos - immovableBlocker.requestNanos < ageNanos / 2) {
      return;
    }
    scheduler.decisionReadSender.requestDecisionRead(immovableBlocker);
  }

  private boolean isBlocked() {
    return committedBatches.getLastOffset() > state.getLastStableOffset() && scheduler.isEnabled();
  }

  private void schedulePollIfNeeded() {
    if (!isPollScheduled && (isBlocked() || !heldRequests.isEmpty() || hasWaitingDeferral())) {
      isPollScheduled = true;
      scheduler.schedulePoll(this);
    }
  }

  private boolean hasWaitingDeferral() {
    return !deferralsByProducer.isEmpty()
        && deferralsByProducer.values().stream()
            .anyMatch(
                deferral -> deferral.phase != Phase.DEFERRED || !deferral.laterWrites.isEmpty());
  }

  private Deferral getOrCreateDeferral(long producerId) {
    return deferralsByProducer.computeIfAbsent(
        producerId,
        unused ->
            new Deferral(
                producerId,
                context.loop().getMonotonicNanos(),
                scheduler.decisionReadSender.getNextReadId()));
  }

  private Deferral addBlocker(PartitionTransaction transaction) {
    Deferral deferral = getOrCreateDeferral(transaction.id.producerId());
    deferral.blockers.add(new Blocker(this, transaction));
    scheduler.addBlockerCount(1);
    return deferral;
  }

  private void advanceDeferrals() {
    isAdvanceScheduled = false;
    if (!leader.isActive()) {
      return;
    }
    long nowNanos = context.loop().getMonotonicNanos();
    boolean hasDrainedProducer = false;
    for (Deferral deferral : List.copyOf(deferralsByProducer.values())) {
      if (deferral.phase == Phase.DRAINING && !leader.hasPendingWrites(deferral.producerId)) {
        endDeferral(deferral);
        hasDrainedProducer = true;
      } else if (deferral.phase == Phase.PROPOSED) {
        advanceProposal(deferral, nowNanos);
      } else if (deferral.phase == Phase.DEFERRED) {
        advanceDeferred(deferral, nowNanos);
      }
      if (deferral.phase == Phase.MOVING) {
        advanceMove(deferral);
      }
    }
    if (hasDrainedProducer && isBlocked()) {
      proposeDeferrals(nowNanos); // Before its held writes become pending.
    }
    releaseRequests(nowNanos);
    deferralsByProducer.values().forEach(deferral -> requestDecisionRead(deferral, nowNanos));
    schedulePollIfNeeded();
  }

  private void advanceProposal(Deferral deferral, long nowNanos) {
    if (deferral.hasTransaction(transaction -> !transaction.isOpen())) {
      scheduler.recordEvent(DeferralEvent.UNNECESSARY);
      endDeferral(deferral);
    } else if (deferral.getConfirmedReadId() >= deferral.firstReadId) {
      scheduler.recordEvent(DeferralEvent.DEFERRED);
      deferral.phase = Phase.DEFERRED;
      List<TransactionId> ids =
          deferral.blockers.stream().map(blocker -> blocker.transaction.id).toList();
      partition.getReplica().appendEntry(new ControlEntry.DeferTransactions(ids).encodeEntry());
    } else if (nowNanos - deferral.startNanos > scheduler.getDecisionReadTimeoutNanos()) {
      suspendProposals(nowNanos);
      endDeferral(deferral);
    }
  }

  private void advanceDeferred(Deferral deferral, long nowNanos) {
    int previousCount = deferral.blockers.size();
    deferral.blockers.removeIf(blocker -> !blocker.transaction.isOpen());
    scheduler.addBlockerCount(deferral.blockers.size() - previousCount);
    if (deferral.blockers.isEmpty()) {
      endDeferral(deferral);
      return;
    }
    HeldRequest oldest = heldRequests.peekFirst();
    if (oldest != null
        && oldest.readId() > deferral.getConfirmedReadId()
        && nowNanos - oldest.startNanos() > scheduler.getDecisionReadTimeoutNanos()) {
      // A partition accepts writes without the controllers, if only behind these transactions.
      suspendProposals(nowNanos);
      deferral.isRevoked = true;
    }
    // The other producers' writes need memory too while they wait for evidence.
    long holdEndNanos =
        partition.requestBudget.isHalfUsed() ? getMinHoldEndNanos(deferral) : deferral.holdEndNanos;
    if (!deferral.laterWrites.isEmpty() && nowNanos > holdEndNanos) {
      deferral.isRevoked = true;
    }
    deferral.isRevoked |=
        deferral.hasTransaction(transaction -> transaction.sizeBytes > Deferral.MAX_BYTES);
    if (deferral.hasTransaction(transaction -> transaction.isCommitKnown)) {
      deferral.phase = Phase.MOVING;
    } else if (deferral.isRevoked) {
      scheduler.recordEvent(DeferralEvent.REVOKED);
      deferral.phase = Phase.MOVING;
    }
  }

  /**
   * Returns until when a producer's later write waits for its deferred transactions. The wait spans
   * a failover, but must end, because the application may end those only after the later one. A
   * commit waits for longer, since readers can never pass them once it has succeeded.
   */
  private long computeHoldEndNanos(Deferral deferral, HeldRequest laterWrite) {
    TransactionTiming timing = scheduler.getTiming();
    long minEndNanos = getMinHoldEndNanos(deferral);
    WriteRequest write = requireNonNull(laterWrite.write());
    if (!write.carriesCommit()) {
      return minEndNanos;
    }
    return Math.max(
        minEndNanos,
        Math.min(
            laterWrite.startNanos() + timing.getCommitHoldTimeoutNanos(write.timeoutMillis()),
            deferral.startNanos + context.config().blockingTimeout().toNanos()));
  }

  private long getMinHoldEndNanos(Deferral deferral) {
    return deferral.startNanos + scheduler.getTiming().getHoldTimeoutNanos();
  }

  private void addLaterWrite(Deferral deferral, HeldRequest request) {
    deferral.laterWrites.add(request);
    long sequence = requireNonNull(request.write()).sequence();
    // A retransmission does not shorten the wait of its original.
    if (sequence > deferral.maxLaterSequence) {
      deferral.maxLaterSequence = sequence;
      deferral.holdEndNanos =
          Math.min(deferral.holdEndNanos, computeHoldEndNanos(deferral, request));
    }
  }

  /** Each proposal without evidence holds the writes for a timeout. */
  private void suspendProposals(long nowNanos) {
    scheduler.recordEvent(DeferralEvent.EVIDENCE_TIMEOUT);
    nextProposalNanos = nowNanos + scheduler.getTiming().getHoldTimeoutNanos();
  }

  private void advanceMove(Deferral deferral) {
    if (deferral.mover == null && !leader.hasPendingWrites(deferral.producerId)) {
      deferral.selectMovingBlockers();
      deferral.mover =
          new BatchMover(
              partition.getReader(), leader, deferral.movingBlockers, () -> completeMove(deferral));
    }
    if (deferral.mover != null) {
      deferral.mover.moveBatches();
    }
  }

  /** Readers get the copies only once they are on a majority, like any write. */
  private void completeMove(Deferral deferral) {
    deferral.phase = Phase.MOVED;
    if (deferral.isCompletelyMoved()) {
      requeueLaterWrites(deferral);
    }
    scheduleAdvance();
    leader.runAfterPendingWrites(
        error -> {
          if (error == ErrorCode.NONE) {
            releaseMovedBlockers(deferral);
          }
        });
  }

  private void releaseMovedBlockers(Deferral deferral) {
    List<Blocker> movedBlockers = List.copyOf(deferral.movingBlockers);
    deferral.movingBlockers.clear();
    scheduler.addBlockerCount(-movedBlockers.size());
    deferral.mover = null;
    deferral.phase = Phase.DEFERRED;
    if (deferral.blockers.isEmpty()) {
      endDeferral(deferral);
    }
    for (Blocker blocker : movedBlockers) {
      if (blocker.transaction.isCommitKnown) {
        blocker.recordOutcome(/* committed= */ true);
      } else {
        deferral.movedTransactions.add(blocker.transaction);
      }
    }
    scheduleAdvance();
    schedulePollIfNeeded();
  }

  private void endDeferral(Deferral deferral) {
    if (deferralsByProducer.remove(deferral.producerId, deferral)) {
      scheduler.addBlockerCount(-deferral.blockers.size() - deferral.movingBlockers.size());
    }
    requeueLaterWrites(deferral);
  }

  /** They arrived before their producer's other held writes, so they return to the front. */
  private void requeueLaterWrites(Deferral deferral) {
    while (!deferral.laterWrites.isEmpty()) {
      HeldRequest request = deferral.laterWrites.removeLast();
      heldRequests.addFirst(
          new HeldRequest(
              request.readId(),
              context.loop().getMonotonicNanos(),
              request.write(),
              request.callback()));
    }
  }

  private void releaseRequests(long nowNanos) {
    long confirmedReadId = Long.MAX_VALUE;
    for (Deferral deferral : deferralsByProducer.values()) {
      confirmedReadId = Math.min(confirmedReadId, deferral.getConfirmedReadId());
    }
    long timeoutNanos =
        scheduler.getDecisionReadTimeoutNanos() + scheduler.getTiming().getHoldTimeoutNanos();
    while (!heldRequests.isEmpty()) {
      HeldRequest request = heldRequests.getFirst();
      if (request.readId() <= confirmedReadId) {
        releaseRequest(heldRequests.removeFirst());
      } else if (nowNanos - request.startNanos() > timeoutNanos) {
        completeRequest(heldRequests.removeFirst(), ErrorCode.OVERLOADED);
      } else {
        return;
      }
    }
  }

  /**
   * A producer's later transaction must not pass its deferred one. Nor may it commit behind it,
   * since every transaction that begins afterwards would have to wait for both. So its write waits.
   */
  private void releaseRequest(HeldRequest request) {
    WriteRequest write = request.write();
    Deferral deferral = write == null ? null : deferralsByProducer.get(write.getProducerId());
    if (write != null && deferral != null && !deferral.isCompletelyMoved()) {
      boolean isDeferred =
          deferral.hasTransaction(transaction -> transaction.id.equals(write.transactionId()));
      if (!isDeferred || !deferral.laterWrites.isEmpty() || deferral.isMoving()) {
        addLaterWrite(deferral, request);
        // Writes are appended in sequence, so the two transactions would wait for each other.
        deferral.isRevoked |= isDeferred;
        return;
      }
    }
    completeRequest(request, ErrorCode.NONE);
  }

  private void completeRequest(HeldRequest request, ErrorCode error) {
    request.callback().accept(error);
  }

  private void requestDecisionRead(Deferral deferral, long nowNanos) {
    long neededReadId =
        Math.max(
            heldRequests.isEmpty() ? -1 : lastHeldReadId,
            deferral.phase == Phase.PROPOSED ? deferral.firstReadId : -1);
    for (Blocker blocker : deferral.blockers) {
      if (blocker.confirmedReadId >= neededReadId || blocker.requestedReadId == Blocker.QUEUED) {
        continue;
      }
      if (blocker.requestedReadId < neededReadId
          || nowNanos - blocker.requestNanos > scheduler.getReadIntervalNanos()) {
        scheduler.decisionReadSender.requestDecisionRead(blocker);
      }
    }
  }

  /** Asks the shard's leader, which reads its store if it must. */
  void inquireOutcome(TransactionId id) {
    context.monitor().inquireOutcome(leader, id, null);
  }
}
