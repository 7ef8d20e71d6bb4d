package io.verdict.client.internal.producer;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.FinalOutcome;
import io.verdict.client.RefusedException;
import io.verdict.client.TransactionAbortedException;
import io.verdict.client.Unknown;
import io.verdict.client.internal.Decisions;
import io.verdict.client.internal.MissingPermissions;
import io.verdict.client.internal.routing.GatewayClient;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.RetryScheduler;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.BrokerMessage;
import io.verdict.protocol.message.CoordinatorMessage;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.timing.TransactionTiming;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.Limits;
import io.verdict.protocol.transaction.TransactionId;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Takes transactions from their first flush to their decision. Confined to the event loop. The
 * application's callbacks run inside these methods, but reach the driver only through new tasks.
 */
public final class TransactionDriver implements WriteSender.Listener, OffsetSender.Listener {

  private static final int MAX_REMEMBERED_MISSING_PARTITIONS = 1_000;

  private final EventLoop loop;
  private final GatewayClient view;
  private final TransactionRegistry registry;
  private final ProducerEpochManager epochManager;
  private final RecordPartitioner partitioner;
  private final WriteSender writeSender;
  private final OffsetSender offsetSender;
  final DecisionSender decisions;
  private final ProducerCredits credits;
  final AdmissionQueue admission;
  final ClosedKeyReporter closedKeys;
  final PositionLocator positions;

  /** Flushes in call order, behind one that waits for metadata. */
  private final ArrayDeque<Flush> waitingFlushes = new ArrayDeque<>();

  /** What was waited for in vain; it delays no other transaction a second time. */
  private final Set<String> missingPartitions = new HashSet<>();

  private final ArrayDeque<KeyedCommitCall> callsAwaitingRetry = new ArrayDeque<>();
  private long lastPingNanos;

  /**
   * Records that the application has handed over.
   *
   * @param commit whether these are the transaction's last records
   * @param future completed when they are acknowledged
   */
  public record Flush(
      TransactionState transaction,
      List<SerializedRecord> records,
      boolean commit,
      @Nullable CompletableFuture<Void> future,
      long startNanos) {}

  TransactionDriver(
      EventLoop loop,
      GatewayClient view,
      BatchEncoder encoder,
      TransactionRegistry registry,
      ProducerCredits credits,
      ProducerEpochManager epochManager) {
    this.loop = loop;
    this.view = view;
    this.registry = registry;
    this.epochManager = epochManager;
    this.credits = credits;
    admission = new AdmissionQueue(loop, credits, this::addFlush);
    partitioner = new RecordPartitioner(view, credits, encoder, loop.getRandom());
    writeSender = new WriteSender(loop, view, epochManager, this);
    offsetSender = new OffsetSender(loop, view, this);
    decisions = new DecisionSender(loop, view, writeSender);
    closedKeys = new ClosedKeyReporter(loop, view);
    positions = new PositionLocator(loop, view, writeSender.leaders);
  }

  private void addFlush(Flush flush) {
    waitingFlushes.addLast(flush);
    processFlushes();
  }

  /** Aborts {@code transaction} unless its commit request may have left. */
  public void abortTransaction(TransactionState transaction, AbortReason reason, String detail) {
    failTransaction(transaction, reason, null, detail);
  }

  void receiveWriteResponse(BrokerMessage.WriteResponse response) {
    writeSender.receiveResponse(response);
  }

  void receiveNumberedStatus(CoordinatorMessage.NumberedStatus response) {
    writeSender.expiredWrites.receiveStatus(response);
  }

  void receiveOffsetsResponse(BrokerMessage.WriteOffsetsResponse response) {
    offsetSender.receiveResponse(response);
  }

  /** {@code horizonMillis} is that of a {@code StableCommit}; no other answer confirms offsets. */
  void receiveStatus(CoordinatorMessage.TransactionStatus status, long horizonMillis) {
    TransactionState transaction = decisions.getTransaction(status.transactionId());
    if (transaction == null) {
      return;
    }
    Decision decision = status.decision();
    if (decision != null) {
      registry.advanceLogTime(transaction.id.shard(), status.logTimeMillis());
      if (transaction.progress.commitRequestNanos > 0) {
        registry.logTimeEstimator.recordSample(
            transaction.id.shard(),
            status.logTimeMillis(),
            transaction.progress.commitRequestNanos);
      }
      decisions.finishRequest(transaction);
      if (decision.isCommitted()) {
        int shard = transaction.id.shard();
        view.recordQuorum(shard, transaction.progress.commitRequestNanos);
        // The next probe may be late on a loop that the application saturates.
        int groupId = GroupIds.getShardGroupId(shard);
        registry.reportShard(shard, view.getQuorumExpiryNanos(groupId), view.isDiskFull(groupId));
      }
      if (decision.isCommitted() && !transaction.progress.hasFinalPositions(horizonMillis)) {
        confirmPositions(transaction, decision);
      } else {
        applyDecision(transaction, decision);
      }
    } else if (status.error() == ErrorCode.DISK_FULL && !transaction.progress.abortSent) {
      // A full shard still decides aborts. An earlier copy of the commit request may have won.
      decisions.sendAbort(transaction, AbortReason.WRITE_FAILED);
    } else if (status.error() == ErrorCode.NONE || RetryScheduler.isRetriable(status.error())) {
      transaction.lastError = status.error();
      decisions.receiveRefusal(transaction, status.error());
    } else if (status.error() == ErrorCode.UNKNOWN_PRODUCER
        && transaction.getCommitCall() instanceof KeyedCommitCall keyedCall
        && (transaction.keyCreationTime != null
            || epochManager.wasEpochLostBy(transaction.id, keyedCall.startNanos))) {
      // A loss closed the epoch. Either this call began after it, or the shard refuses the next
      // attempt by the key's age if this one may have committed.
      finishTransaction(transaction, /* isServed= */ false);
      epochManager.reopenEpoch(transaction.id);
      callsAwaitingRetry.addLast(keyedCall);
    } else {
      // The shard will never accept this request; an earlier copy of it may still have committed.
      boolean wasAbort = transaction.progress.abortSent;
      if (wasAbort) {
        finishTransaction(transaction, /* isServed= */ false);
      } else {
        decisions.sendAbort(transaction, AbortReason.WRITE_FAILED);
      }
      CommitCall call = transaction.getCommitCall();
      String key = transaction.idempotencyKey;
      if (call != null && key != null && status.error() == ErrorCode.NOT_AUTHORIZED) {
        call.expireCall(Unknown.Reason.REJECTED, MissingPermissions.describeKeyCommit(key));
      } else if (call != null) {
        call.expireWithError(status.error());
      }
      if (status.error() == ErrorCode.UNKNOWN_PRODUCER) {
        epochManager.reopenEpoch(transaction.id);
      }
    }
  }

  /** A new leader, or a leader behind a new gateway, must soon hear from this producer. */
  void applyRouteChange() {
    lastPingNanos = 0;
    retryCalls();
  }

  void applyMetadataChange() {
    credits.applyMetadataChange();
    writeSender.checkPartitions();
    processFlushes();
  }

  /** Does everything that depends on time, so that no transaction needs a timer of its own. */
  void advanceTime(long nowNanos) {
    for (CommitCall call : registry.getCallsDueBy(nowNanos)) {
      call.expireAtDeadline();
    }
    List<TransactionState> transactions = registry.getTransactions();
    for (TransactionState transaction : transactions) {
      if (!transaction.progress.abortSent) {
        checkDeadlines(transaction, nowNanos);
      } else {
        releaseCredit(transaction, /* isServed= */ false);
      }
    }
    if (nowNanos - lastPingNanos >= getTiming().getPingIntervalNanos()) {
      lastPingNanos = nowNanos;
      pingBrokers(transactions, nowNanos);
    }
    if (transactions.isEmpty()) {
      writeSender.leaders.closeIfUnused(nowNanos);
    }
    offsetSender.removeEndedWrites();
    closedKeys.removeEndedCalls();
    processFlushes();
    retryCalls();
    admission.drainEntries();
  }

  /** Returns whether {@link #advanceTime} has anything to do apart from closing connections. */
  boolean hasWork() {
    return !registry.isEmpty() || !waitingFlushes.isEmpty() || credits.hasOverloadedAccount();
  }

  void retryCalls() {
    for (int count = callsAwaitingRetry.size(); count > 0; count--) {
      retryCall(callsAwaitingRetry.removeFirst());
    }
  }

  /** Fails the waiting flushes. Transactions that are still open must have been aborted. */
  void close() {
    admission.drainEntries();
    processFlushes();
    writeSender.close();
  }

  @Override
  public void onWriteAcknowledged(Write write, long baseOffset) {
    view.retries.recordResponseTime(
        loop.getMonotonicNanos() - write.routeNanos, write.sendCount > 1);
    write.transaction.progress.setPositions(write, baseOffset);
    write.transaction.progress.lastAcknowledgementNanos = loop.getMonotonicNanos();
    write.transaction.progress.pendingWriteCount--;
    advanceTransaction(write.transaction);
  }

  @Override
  public void onWriteFailed(Write write, ErrorCode error) {
    TransactionState transaction = write.transaction;
    String detail = "The write to " + write.describePartition() + " failed: " + error;
    switch (error) {
      case PRODUCER_FENCED, UNKNOWN_PRODUCER -> {
        abortTransaction(transaction, AbortReason.FENCED, detail);
        epochManager.reopenEpoch(transaction.id);
      }
      case SEQUENCE_EXPIRED, WRITE_REJECTED ->
          abortTransaction(transaction, AbortReason.WRITE_FAILED, detail);
      case NO_QUORUM -> failWrite(transaction, Unknown.Reason.NO_QUORUM, detail);
      case DISK_FULL -> failWrite(transaction, Unknown.Reason.DISK_FULL, detail);
      case NOT_AUTHORIZED -> {
        transaction.hasDeniedWrite = true;
        failWrite(
            transaction, Unknown.Reason.REJECTED, MissingPermissions.describeWrite(write.topic));
      }
      case UNKNOWN_TOPIC -> failDeletedTopic(transaction, detail);
      case LIMIT_EXCEEDED ->
          failWrite(
              transaction,
              Unknown.Reason.REJECTED,
              detail + "; check the topic's max.message.bytes");
      default -> failWrite(transaction, Unknown.Reason.REJECTED, detail);
    }
  }

  @Override
  public void onOffsetsAcknowledged(TransactionState transaction) {
    transaction.progress.pendingWriteCount--;
    advanceTransaction(transaction);
  }

  @Override
  public void onOffsetsFailed(TransactionState transaction, String detail) {
    failTransaction(transaction, AbortReason.WRITE_FAILED, Unknown.Reason.REJECTED, detail);
  }

  private void processFlushes() {
    while (!waitingFlushes.isEmpty()) {
      Flush flush = waitingFlushes.getFirst();
      TransactionState transaction = flush.transaction();
      long nowNanos = loop.getMonotonicNanos();
      String missing = null;
      if (transaction.getOutcome() == null) {
        missing = partitioner.findMissingPartition(flush.records());
        transaction.hasMissingPartition = missing != null;
      }
      if (missing != null && shouldAwaitMetadata(flush, missing, nowNanos)) {
        return;
      }
      waitingFlushes.removeFirst();
      if (flush.future() != null) {
        transaction.progress.flushFutures.add(flush.future());
      }
      if (missing != null) {
        failWrite(transaction, Unknown.Reason.REJECTED, missing);
      } else if (hasDeletedParticipant(transaction)) {
        failDeletedTopic(
            transaction, "A topic with flushed records of the transaction was deleted");
      } else if (!epochManager.isCurrentEpoch(transaction.id)) {
        abortTransaction(transaction, AbortReason.FENCED, "The producer's epoch was closed");
      } else if (startsInLostEpoch(transaction, nowNanos)) {
        abortTransaction(transaction, AbortReason.FENCED, "A loss closed the producer's epoch");
        epochManager.reopenEpoch(transaction.id);
      } else {
        checkDeadlines(transaction, nowNanos);
        if (transaction.getOutcome() == null) {
          writeRecords(flush, nowNanos);
        }
      }
    }
  }

  /** The shard would withhold its outcome. A keyed call is retried on that answer instead. */
  private boolean startsInLostEpoch(TransactionState transaction, long nowNanos) {
    long startNanos = Math.min(transaction.progress.firstWriteNanos, nowNanos);
    return epochManager.wasEpochLostBy(transaction.id, startNanos)
        && !(transaction.getCommitCall() instanceof KeyedCommitCall);
  }

  /** Metadata that shows a recreated topic also shows that its predecessor is deleted. */
  private boolean hasDeletedParticipant(TransactionState transaction) {
    for (int groupId : transaction.progress.getParticipantGroupIds()) {
      if (view.getMetadata().isPartitionDeleted(groupId)) {
        return true;
      }
    }
    return false;
  }

  private boolean shouldAwaitMetadata(Flush flush, String missing, long nowNanos) {
    if (nowNanos - flush.startNanos() < view.getTiming().getMetadataTimeoutNanos()) {
      return waitingFlushes.size() == 1 || !missingPartitions.contains(missing);
    }
    if (missingPartitions.size() == MAX_REMEMBERED_MISSING_PARTITIONS) {
      missingPartitions.clear();
    }
    missingPartitions.add(missing);
    return false;
  }

  private void writeRecords(Flush flush, long nowNanos) {
    TransactionState transaction = flush.transaction();
    TransactionProgress progress = transaction.progress;
    for (SerializedRecord record : flush.records()) {
      progress.pendingBytes += record.getMemoryBytes();
      progress.totalBytes += record.body().length;
    }
    if (progress.totalBytes > Limits.MAX_TRANSACTION_BYTES) {
      failWrite(
          transaction,
          Unknown.Reason.REJECTED,
          "The transaction exceeds the limit of " + Limits.MAX_TRANSACTION_BYTES + " bytes");
      return;
    }
    if (flush.commit() && !transaction.getOffsets().isEmpty() && !checkOffsetOrder(transaction)) {
      return;
    }
    List<Write> writes = partitioner.createWrites(transaction, flush.records());
    if (!addParticipants(transaction, writes)) {
      return;
    }
    credits.chargeFlush(transaction, writes, flush.commit());
    if (flush.commit()) {
      decisions.attachCommit(transaction, writes);
    }
    long logTimeMillis = epochManager.estimateSequenceTimeMillis(nowNanos);
    for (Write write : writes) {
      progress.writes.add(write);
      progress.pendingWriteCount++;
      writeSender.addWrite(write, nowNanos, logTimeMillis);
    }
    progress.startLogTimeMillis =
        Math.min(progress.startLogTimeMillis, registry.getLogTimeMillis(transaction.id.shard()));
    progress.firstWriteNanos = Math.min(progress.firstWriteNanos, nowNanos);
    progress.commitRequested = flush.commit();
    if (flush.commit()) {
      for (GroupOffsets offsets : transaction.getOffsets()) {
        for (GroupOffsets part : offsets.splitOffsets()) {
          progress.pendingWriteCount++;
          offsetSender.addWrite(transaction, part);
        }
      }
    }
    advanceTransaction(transaction);
  }

  /** Returns false, having aborted the transaction, if its offsets could skip another's input. */
  private boolean checkOffsetOrder(TransactionState transaction) {
    List<TransactionState> predecessors =
        registry.offsetOrder.listUncommittedPredecessors(transaction);
    if (predecessors.isEmpty()) {
      return true;
    }
    TransactionState first = predecessors.get(0);
    String detail =
        "Transaction %s has earlier offsets for the same partition, and %s"
            .formatted(first, first.getOutcome() == null ? "no outcome yet" : "has aborted");
    for (TransactionState predecessor : predecessors) {
      // It may be abandoned, and would then abort every retry until its timeout.
      if (predecessor.getCommitCall() == null) {
        onOffsetsFailed(
            predecessor,
            "Transaction %s has later offsets for the same partition, and an earlier commit call"
                .formatted(transaction));
      }
    }
    onOffsetsFailed(transaction, detail);
    return false;
  }

  /** Returns false, having aborted the transaction, if {@code writes} cannot all succeed. */
  private boolean addParticipants(TransactionState transaction, List<Write> writes) {
    int newCount = 0;
    int previousGroupId = -1;
    for (Write write : writes) {
      if (!view.hasQuorum(write.groupId)) {
        onWriteFailed(write, ErrorCode.NO_QUORUM);
        return false;
      }
      if (write.groupId != previousGroupId
          && !transaction.progress.participants.contains(write.groupId)) {
        newCount++;
      }
      previousGroupId = write.groupId;
    }
    if (transaction.progress.participants.size() + newCount
        > Limits.MAX_PARTITIONS_PER_TRANSACTION) {
      failWrite(
          transaction,
          Unknown.Reason.REJECTED,
          "The transaction exceeds the limit of %d partitions"
              .formatted(Limits.MAX_PARTITIONS_PER_TRANSACTION));
      return false;
    }
    for (Write write : writes) {
      transaction.progress.participants.add(write.groupId);
    }
    return true;
  }

  /** Once no write is pending, completes the flushes and sends the commit request if it is due. */
  private void advanceTransaction(TransactionState transaction) {
    TransactionProgress progress = transaction.progress;
    if (progress.pendingWriteCount > 0) {
      return;
    }
    progress.writes.clear();
    transaction.releaseMemory(progress.pendingBytes);
    progress.pendingBytes = 0;
    if (!progress.commitRequested) {
      releaseCredit(transaction, /* isServed= */ true);
    }
    long nowNanos = loop.getMonotonicNanos();
    checkDeadlines(transaction, nowNanos);
    if (progress.commitRequested && transaction.markCommitSent()) {
      decisions.sendCommit(transaction);
    }
    completeFlushes(transaction);
  }

  /** Acts on timeouts, and on aborts and expired calls that other threads could not pass on. */
  private void checkDeadlines(TransactionState transaction, long nowNanos) {
    CommitCall call = transaction.getCommitCall();
    boolean callEnded = call != null && call.isDone();
    if (nowNanos >= transaction.deadlineNanos || callEnded) {
      transaction.abortLocally(
          AbortReason.TIMED_OUT, Decisions.describeReason(AbortReason.TIMED_OUT));
    } else if (hasExceededBufferTimeout(transaction, nowNanos)) {
      transaction.abortLocally(
          AbortReason.TIMED_OUT,
          "A send waited for buffer.memory, and no write was acknowledged for %d ms"
              .formatted(NANOSECONDS.toMillis(transaction.bufferTimeoutNanos)));
    }
    if (transaction.getOutcome() instanceof Aborted aborted) {
      propagateAbort(transaction, aborted, null);
    } else if (callEnded && !transaction.progress.abortSent && !transaction.progress.finished) {
      // Nobody waits for the commit any more, so ask only for a decision.
      decisions.sendAbort(transaction, AbortReason.TIMED_OUT);
    } else if (nowNanos >= transaction.deadlineNanos
        || (call instanceof TransactionCommitCall single && single.isAboutToExpire(nowNanos))) {
      withdrawCommit(
          transaction,
          AbortReason.TIMED_OUT,
          null,
          "A timeout elapsed while waiting for " + transaction.describeWait());
    }
  }

  /** Memory is released only when all writes are acknowledged, so each one restarts the timeout. */
  private static boolean hasExceededBufferTimeout(TransactionState transaction, long nowNanos) {
    long startNanos =
        Math.max(transaction.bufferWaitStartNanos, transaction.progress.lastAcknowledgementNanos);
    return startNanos < nowNanos && nowNanos - startNanos >= transaction.bufferTimeoutNanos;
  }

  /**
   * Has the shard abort a commit that may lack votes. If it had them all, the answer is a commit.
   */
  private void withdrawCommit(
      TransactionState transaction,
      AbortReason reason,
      Unknown.@Nullable Reason failure,
      String detail) {
    TransactionProgress progress = transaction.progress;
    if (!progress.votingWrites.isEmpty() && !progress.abortSent) {
      progress.abortCause =
          new TransactionProgress.AbortCause(
              new Aborted(transaction.getHandle(), reason, null, detail), failure);
      decisions.sendAbort(transaction, reason);
    }
  }

  private void failDeletedTopic(TransactionState transaction, String detail) {
    transaction.hasMissingPartition = true;
    failWrite(transaction, Unknown.Reason.REJECTED, detail);
  }

  private void failWrite(TransactionState transaction, Unknown.Reason failure, String detail) {
    if (failure == Unknown.Reason.REJECTED) {
      transaction.hasRejectedRecord = true;
    }
    failTransaction(transaction, AbortReason.WRITE_FAILED, failure, detail);
  }

  private void failTransaction(
      TransactionState transaction,
      AbortReason reason,
      Unknown.@Nullable Reason failure,
      String detail) {
    transaction.abortLocally(reason, detail);
    if (transaction.getOutcome() instanceof Aborted aborted) {
      propagateAbort(transaction, aborted, failure);
    } else {
      withdrawCommit(transaction, reason, failure, detail);
    }
  }

  /** Tells the shard and the application about a local abort. Idempotent. */
  private void propagateAbort(
      TransactionState transaction, Aborted aborted, Unknown.@Nullable Reason failure) {
    TransactionProgress progress = transaction.progress;
    if (!progress.abortSent && !progress.finished) {

      decisions.sendAbort(transaction, aborted.reason());
    }
    completeFlushes(transaction);
    CommitCall call = transaction.getCommitCall();
    if (call != null) {
      call.receiveOutcome(aborted, failure);
    }
  }

  private void completeFlushes(TransactionState transaction) {
    List<CompletableFuture<Void>> futures = transaction.progress.flushFutures;
    if (futures.isEmpty()) {
      return;
    }
    for (CompletableFuture<Void> future : futures) {
      if (transaction.getOutcome() instanceof Aborted aborted) {
        future.completeExceptionally(new TransactionAbortedException(aborted));
      } else {
        future.complete(null);
      }
    }
    futures.clear();
  }

  /** Meanwhile, a call that expires reports the commit without offsets. */
  private void confirmPositions(TransactionState transaction, Decision decision) {
    finishTransaction(transaction, /* isServed= */ true);
    positions.locatePositions(transaction, () -> applyDecision(transaction, decision));
    transaction.setOutcome(
        new Committed(transaction.getHandle(), false, 1, transaction.progress.getPositions()));
  }

  private void applyDecision(TransactionState transaction, Decision decision) {
    FinalOutcome outcome =
        decision.isCommitted()
            ? new Committed(transaction.getHandle(), false, 1, transaction.progress.getPositions())
            : Decisions.toOutcome(transaction.getHandle(), decision);
    TransactionProgress.AbortCause cause = transaction.progress.abortCause;
    if (cause != null && decision.isAbortedFor(cause.outcome().reason())) {
      outcome = cause.outcome();
    } else if (transaction.getOutcome() instanceof Aborted local
        && decision.isAbortedFor(local.reason())) {
      // A commit call that starts as the shard confirms a local abort must get its detail too.
      outcome = local;
    } else if (decision.isAbortedFor(AbortReason.TIMED_OUT)
        && !transaction.progress.abortSent
        && loop.getMonotonicNanos() < transaction.deadlineNanos) {
      outcome =
          new Aborted(
              transaction.getHandle(),
              AbortReason.TIMED_OUT,
              null,
              Decisions.BLOCKING_TIMEOUT_DETAIL);
    }
    transaction.setOutcome(outcome);
    // A duplicate key ends its call as a commit does. Other aborts only cause more work.
    finishTransaction(
        transaction, !(outcome instanceof Aborted aborted) || aborted.keyWinner() != null);
    if (decision.isAbortedFor(AbortReason.FENCED)) {
      epochManager.reopenEpoch(transaction.id);
    }
    CommitCall call = transaction.getCommitCall();
    if (call == null) {
      return;
    }
    if (decision.isAbortedFor(AbortReason.KEY_CLOSED)
        && call instanceof KeyedCommitCall keyedCall) {
      closedKeys.addCall(keyedCall, transaction.id.shard());
      return;
    }
    call.receiveOutcome(outcome, cause == null ? null : cause.failure());
    if (!call.isDone() && call instanceof KeyedCommitCall keyedCall) {
      // Later attempts wait for the next tick, so that a lasting failure causes no busy loop.
      if (keyedCall.getAttemptCount() == 1) {
        retryCall(keyedCall);
      } else {
        callsAwaitingRetry.addLast(keyedCall);
      }
    }
  }

  private void finishTransaction(TransactionState transaction, boolean isServed) {
    transaction.progress.finished = true;
    releaseCredit(transaction, isServed);
    decisions.finishRequest(transaction);
    registry.removeTransaction(transaction);
    if (!transaction.getOffsets().isEmpty()) {
      registry.offsetOrder.removeTransaction(transaction);
    }
  }

  private void releaseCredit(TransactionState transaction, boolean isServed) {
    credits.releaseCharges(transaction, isServed);
    admission.scheduleDrain();
  }

  private void retryCall(KeyedCommitCall call) {
    long nowNanos = loop.getMonotonicNanos();
    if (call.isDone() || nowNanos >= call.deadlineNanos) {
      return;
    }
    if (epochManager.isOpening()) {
      callsAwaitingRetry.addLast(call);
      return;
    }
    try {
      addFlush(new Flush(call.beginAttempt(nowNanos), call.getRecords(), true, null, nowNanos));
    } catch (RefusedException refusal) {
      // A quorum often returns before the deadline; disk space seldom does.
      if (refusal.isRetriable() && refusal.getReason() != Unknown.Reason.DISK_FULL) {
        callsAwaitingRetry.addLast(call);
      } else {
        call.refuseCall(refusal);
      }
    }
  }

  private TransactionTiming getTiming() {
    return new TransactionTiming(view.getTiming().base());
  }

  /** A write counts as a ping, so only leaders that have had none for a while need one. */
  private void pingBrokers(List<TransactionState> transactions, long nowNanos) {
    IntHashSet groupIds = new IntHashSet();
    TransactionId id = null;
    for (TransactionState transaction : transactions) {
      if (nowNanos - transaction.progress.firstWriteNanos >= getTiming().getFirstPingNanos()
          && !transaction.progress.abortSent
          && epochManager.isCurrentEpoch(transaction.id)) {
        groupIds.addAll(transaction.progress.participants);
        id = transaction.id;
      }
    }
    if (id == null) {
      return;
    }
    long idleSinceNanos = nowNanos - getTiming().getFirstPingNanos();
    int[] idleGroupIds =
        groupIds.stream()
            .mapToInt(Integer::intValue)
            .filter(groupId -> !writeSender.leaders.wasUsedAfter(groupId, idleSinceNanos))
            .toArray();
    if (idleGroupIds.length > 0) {
      view.sendToLeaders(idleGroupIds, new BrokerMessage.ProducerPing(id.producerId(), id.epoch()));
    }
  }
}
