package io.verdict.server.coordinator.decision;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.CoordinatorMessage.TransactionRegistration;
import io.verdict.protocol.message.TraceMessage.Stage;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.net.Clock;
import io.verdict.protocol.trace.Tracer;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.format.KeyRecord;
import io.verdict.server.coordinator.format.LoggedCommit;
import io.verdict.server.coordinator.format.ProducerEpoch;
import io.verdict.server.coordinator.format.StateRecord;
import io.verdict.server.coordinator.key.KeyManager;
import io.verdict.server.coordinator.state.LeaderLog;
import io.verdict.server.coordinator.state.ShardState;
import io.verdict.server.coordinator.store.ShardStore;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.LoopMetrics;
import io.verdict.server.runtime.MemoryBudget;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends decisions on a shard's leader. The first commit or abort request for an undecided
 * transaction determines its record; later requests wait for that record and get its decision.
 */
public final class TransactionDecider {
  /** An epoch with more scattered undecided sequences is closed, which frees its pages. */
  public static final int MAX_PARTIAL_PAGES_PER_EPOCH = 1_024;

  private final ShardState state;
  private final ShardStore store;
  private final LeaderLog log;
  private final KeyManager keys;
  private final CommitQueue commitQueue;
  private final InquiryTable inquiries;
  private final DecisionResponder responder;
  private final Clock clock;
  private final ClusterMetadata metadata;
  private final LoopMetrics metrics;
  private final Map<TransactionId, PendingDecision> pendingDecisions = new HashMap<>();
  private final IntPredicate deletionFilter = this::isPartitionDeleted;

  /**
   * A transaction whose key is being read or whose record is uncommitted. It is its commit's
   * callbacks too, since a capturing lambda costs more than an object.
   */
  private final class PendingDecision implements LongConsumer, IntToLongFunction {
    final TransactionRequest request;
    final long startNanos;
    int[] participantGroupIds;
    @Nullable Set<Requester> laterRequesters;
    long laterRequestBytes;

    PendingDecision(TransactionRequest request, long startNanos) {
      this.startNanos = startNanos;
      this.request = request;
      this.participantGroupIds = request.participantGroupIds();
    }

    /** Receives the index of the entry with the commit. */
    @Override
    public void accept(long index) {
      completeDecision(this, new Decision.Commit(index));
    }

    /** Returns the offset of the first voting write to a partition, or UNKNOWN_OFFSET. */
    @Override
    public long applyAsLong(int groupId) {
      return request.requester().connection() instanceof VoteCollector.Tally votes
          ? votes.findOffset(groupId)
          : LoggedCommit.UNKNOWN_OFFSET;
    }

    void addRequest(TransactionRequest later) {
      // Without memory, the requester gets the decision when it resends its request.
      if (log.budgets.queries().isExhausted()) {
        return;
      }
      boolean isRetained = false;
      if (participantGroupIds.length == 0) {
        participantGroupIds = later.participantGroupIds();
        isRetained = participantGroupIds.length > 0;
      }
      if (!later.requester().equals(request.requester())) {
        if (laterRequesters == null) {
          laterRequesters = new LinkedHashSet<>();
        }
        isRetained |= laterRequesters.add(later.requester());
      }
      if (isRetained) {
        laterRequestBytes += later.getSizeBytes();
        log.budgets.queries().reserveBytes(later.getSizeBytes());
      }
    }
  }

  TransactionDecider(
      ShardState state,
      ShardStore store,
      LeaderLog log,
      KeyManager keys,
      CommitQueue commitQueue,
      InquiryTable inquiries,
      DecisionResponder responder,
      LoopContext context) {
    this.state = state;
    this.store = store;
    this.log = log;
    this.keys = keys;
    this.commitQueue = commitQueue;
    this.inquiries = inquiries;
    this.responder = responder;
    clock = context.loop();
    metadata = context.cluster().getMetadata();
    metrics = context.metrics();
  }

  boolean isPending(TransactionId id) {
    return pendingDecisions.containsKey(id);
  }

  /** Returns whether a decision is in progress, with which {@code request} will be answered. */
  boolean joinPendingDecision(TransactionRequest request) {
    PendingDecision pending = pendingDecisions.get(request.id());
    if (pending != null) {
      pending.addRequest(request);
    }
    return pending != null;
  }

  void startCommit(TransactionRequest.Commit request) {
    ErrorCode error = log.getAdmissionError();
    if (error != ErrorCode.NONE) {
      responder.sendUndecided(request, error);
    } else if (request.idempotencyKey() != null
        && request.participantGroupIds().length == 0
        && !keys.canReportUnusedKey()) {
      // A participant proves that a broker has joined, also while this node's metadata lags.
      responder.sendUndecided(request, ErrorCode.NO_QUORUM);
    } else if (commitQueue.admitRequest(request)) {
      commitQueue.onCommitStarted();
      startDecision(request);
    }
  }

  /** Aborts have a limit of their own, so that commits cannot displace resolutions. */
  void startAbort(TransactionRequest.Abort request) {
    ErrorCode error = getAbortError();
    if (error != ErrorCode.NONE) {
      responder.sendUndecided(request, error);
    } else {
      startDecision(request);
    }
  }

  /** Aborts the undecided transaction {@code id} if that is possible now. The caller repeats it. */
  void abortExpiredTransaction(TransactionId id) {
    if (!isPending(id) && getAbortError() == ErrorCode.NONE) {
      startDecision(
          new TransactionRequest.Abort(
              new Requester.Local(), id, new int[0], AbortReason.TIMED_OUT));
    }
  }

  private ErrorCode getAbortError() {
    ErrorCode error = log.getResolutionError();
    return error == ErrorCode.NONE && log.budgets.aborts().isExhausted()
        ? ErrorCode.OVERLOADED
        : error;
  }

  private MemoryBudget getBudget(TransactionRequest request) {
    return request instanceof TransactionRequest.Commit
        ? log.budgets.commits()
        : log.budgets.aborts();
  }

  private void startDecision(TransactionRequest request) {
    getBudget(request).reserveBytes(request.getSizeBytes());
    PendingDecision pending = new PendingDecision(request, clock.getMonotonicNanos());
    pendingDecisions.put(request.id(), pending);
    prepareDecision(pending);
  }

  private void prepareDecision(PendingDecision pending) {
    if (pending.request instanceof TransactionRequest.Commit commit
        && commit.idempotencyKey() != null
        && !keys.isKnownUnused(commit.idempotencyKey())) {
      commitQueue.onReadStarted();
      keys.readKey(
          commit.idempotencyKey(),
          keyRecord -> {
            commitQueue.onReadCompleted();
            appendDecision(pending, keyRecord);
          });
    } else {
      appendDecision(pending, null);
    }
  }

  private void appendDecision(PendingDecision pending, @Nullable KeyRecord keyRecord) {
    TransactionId id = pending.request.id();
    Tracer.recordStage(Stage.KEY_CHECKED, id);
    if (log.hasUncommittedEpochChange(id.producerId())) {
      log.runAfterCommit(() -> prepareDecision(pending));
    } else if (state.getOpenEpoch(id.producerId(), id.epoch()) == null) {
      // The closed epoch has the log index that every later status reports.
      store.runQuery(
          schema -> schema.getClosedEpochDecision(id),
          decision -> completeDecision(pending, decision.orElseThrow()));
    } else if (pending.request instanceof TransactionRequest.Abort abort) {
      appendAbort(pending, abort.reason(), null);
    } else {
      decideCommit(pending, (TransactionRequest.Commit) pending.request, keyRecord);
    }
  }

  private void decideCommit(
      PendingDecision pending, TransactionRequest.Commit request, @Nullable KeyRecord keyRecord) {
    ErrorCode ageError =
        request.idempotencyKey() == null
            ? ErrorCode.NONE
            : keys.getAgeError(keyRecord, request.keyAge());
    if (ageError != ErrorCode.NONE) {
      // A producer that misses this error sees the abort, and its next attempt gets the error.
      responder.sendUndecided(request, ageError);
      appendAbort(pending, AbortReason.WRITE_FAILED, null);
    } else if (keyRecord instanceof KeyRecord.Commit committed) {
      appendAbort(pending, AbortReason.DUPLICATE_KEY, committed.winner());
    } else if (keys.needsRecentLogTime(keyRecord, request.keyAge())) {
      appendAbort(pending, AbortReason.TIMED_OUT, null);
    } else if (keyRecord != null) {
      appendAbort(pending, AbortReason.KEY_CLOSED, null);
    } else if (!request.omitsDeletedPartitions() && hasDeletedParticipant(pending)) {
      appendAbort(pending, AbortReason.WRITE_FAILED, null);
    } else if (state.getLogTimeMillis() > request.deadlineLogTimeMillis()) {
      appendAbort(pending, AbortReason.TIMED_OUT, null);
    } else {
      appendCommit(pending, request.idempotencyKey());
    }
  }

  private void appendCommit(PendingDecision pending, @Nullable String key) {
    TransactionId id = pending.request.id();
    TransactionRegistration registration = state.getRegistry().findRegistration(id);
    log.appendCommit(
        id,
        key,
        registration != null && pending.participantGroupIds.length == 0
            ? registration.groupIds()
            : pending.participantGroupIds,
        /* getOffset= */ pending,
        /* onCommit= */ key == null ? pending : keys.useKey(key, id, pending));
  }

  /** A Kafka producer names no participants, but they are registered or have inquired. */
  private boolean hasDeletedParticipant(PendingDecision pending) {
    if (state.getRegistry().hasDeletedPartition(pending.request.id(), deletionFilter)) {
      return true;
    }
    for (int groupId : pending.participantGroupIds) {
      if (isPartitionDeleted(groupId)) {
        return true;
      }
    }
    return pending.participantGroupIds.length == 0
        && inquiries.getInquirers(pending.request.id()).stream()
            .anyMatch(partition -> isPartitionDeleted(partition.groupId()));
  }

  /** A mark counts as a deletion, which a client may have seen before this node. */
  boolean isPartitionDeleted(int groupId) {
    return state.getDeletionMarks().isMarked(groupId) || metadata.isPartitionDeleted(groupId);
  }

  private void appendAbort(
      PendingDecision pending, AbortReason reason, @Nullable TransactionId keyWinner) {
    log.appendRecord(
        new StateRecord.Abort(pending.request.id(), reason, keyWinner),
        index -> completeDecision(pending, new Decision.Abort(reason, keyWinner, index)));
  }

  private void completeDecision(PendingDecision pending, Decision decision) {
    TransactionId id = pending.request.id();
    Tracer.recordStage(Stage.DECIDED, id);
    pendingDecisions.remove(id);
    getBudget(pending.request).releaseBytes(pending.request.getSizeBytes());
    if (pending.laterRequestBytes > 0) {
      log.budgets.queries().releaseBytes(pending.laterRequestBytes);
    }
    if (pending.request instanceof TransactionRequest.Commit) {
      commitQueue.onCommitDecided();
    }
    if (decision instanceof Decision.Abort abort) {
      metrics.aborts().incrementCount(abort.reason());
    } else {
      metrics.commitLatency().recordDuration(clock.getMonotonicNanos() - pending.startNanos);
    }
    if (!(pending.request.requester() instanceof Requester.Local)) {
      responder.answerFirstRequest(pending.request, decision);
    }
    if (pending.laterRequesters != null) {
      responder.sendDecision(pending.laterRequesters, id, decision);
    }
    responder.sendDecision(inquiries.removeInquirers(id), id, decision);
    responder.pushOutcome(id, decision, pending.participantGroupIds);
    TransactionRequest overtakenCommit = commitQueue.removeRequest(id);
    if (overtakenCommit != null) {
      responder.answerLaterRequest(overtakenCommit, decision);
    }
    closeEpochIfFragmented(id);
  }

  private void closeEpochIfFragmented(TransactionId id) {
    ProducerEpoch epoch = state.getOpenEpoch(id.producerId(), id.epoch());
    if (epoch != null && epoch.getPartialPageCount() > MAX_PARTIAL_PAGES_PER_EPOCH) {
      log.closeEpoch(epoch);
    }
  }
}
