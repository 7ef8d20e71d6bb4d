package io.verdict.server.coordinator;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.CoordinatorMessage.GetTransactionOwner;
import io.verdict.protocol.message.CoordinatorMessage.PushOutcome;
import io.verdict.protocol.message.CoordinatorMessage.TransactionOwner;
import io.verdict.protocol.message.TraceMessage.Stage;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.net.Clock;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.trace.Tracer;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.LoopMetrics;
import io.verdict.server.security.Authorizer;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides transactions on a shard's leader. The first commit or abort request for an undecided
 * transaction determines its record; later requests wait for that record and get its decision.
 */
final class TransactionManager {
  /** An epoch with more scattered undecided sequences is closed, which frees its pages. */
  static final int MAX_PARTIAL_PAGES_PER_EPOCH = 1_024;

  /** Several inquiry intervals, at four ticks per second. */
  private static final int MAX_DEFERRAL_TICKS = 12;

  private final ShardState state;
  private final ShardStore store;
  private final LeaderLog log;
  private final KeyManager keys;
  private final BrokerLinks brokers;
  private final DeferralMarker deferralMarker;
  private final CommitQueue commitQueue;

  private final Authorizer authorizer;
  private final Clock clock;
  private final ClusterMetadata metadata;
  private final LoopMetrics metrics;
  private final int maxPendingRequests;
  private final Map<TransactionId, PendingDecision> pendingDecisions = new HashMap<>();

  /** Partitions that asked about undecided transactions. They ask again, so it may be cleared. */
  private final Map<TransactionId, Set<Requester>> inquirers = new HashMap<>();

  /** Kafka producers' commits that wait for a partition's inquiry, oldest first. */
  private final Map<TransactionId, DeferredCommit> deferredCommits = new LinkedHashMap<>();

  private long tickCount;
  private int inquirerCount;

  /** A decision of a closed epoch, and the principal that opened that epoch. */
  private record ClosedDecision(String owner, Decision decision) {}

  private record DeferredCommit(TransactionRequest request, long expirationTick) {}

  /** A transaction whose key is being read or whose record is uncommitted. */
  private static final class PendingDecision {
    final TransactionRequest request;
    final long startNanos;
    int[] participantGroupIds;
    @Nullable Set<Requester> laterRequesters;

    PendingDecision(TransactionRequest request, long startNanos) {
      this.startNanos = startNanos;
      this.request = request;
      this.participantGroupIds = request.participantGroupIds();
    }

    void addRequest(TransactionRequest later) {
      if (participantGroupIds.length == 0) {
        participantGroupIds = later.participantGroupIds();
      }
      if (!later.requester().equals(request.requester())) {
        if (laterRequesters == null) {
          laterRequesters = new LinkedHashSet<>();
        }
        laterRequesters.add(later.requester());
      }
    }
  }

  TransactionManager(
      ShardState state,
      ShardStore store,
      LeaderLog log,
      KeyManager keys,
      BrokerLinks brokers,
      DeferralMarker deferralMarker,
      LoopContext context,
      CoordinatorConfig config) {
    this.state = state;
    this.store = store;
    this.log = log;
    this.keys = keys;
    this.brokers = brokers;
    this.deferralMarker = deferralMarker;
    this.commitQueue =
        new CommitQueue(
            context.loop(),
            log,
            config.maxPendingRequests(),
            request -> handleRequest(request, false));

    this.authorizer = context.authorizer();
    this.clock = context.loop();
    this.metadata = context.cluster().getMetadata();
    this.metrics = context.metrics();
    this.maxPendingRequests = config.maxPendingRequests();
  }

  void handleRequest(TransactionRequest request) {

    handleRequest(request, false);
  }

  /** Reports who opened a transaction's epoch; its absence counts only if {@code confirmed}. */
  void reportOwner(Connection connection, GetTransactionOwner request, boolean confirmed) {
    TransactionId id = request.transactionId();
    long requestId = request.requestId();
    ProducerEpoch epoch = state.getOpenEpoch(id.producerId(), id.epoch());
    if (epoch != null) {
      connection.send(new TransactionOwner(requestId, ErrorCode.NONE, epoch.getPrincipal()));
    } else if (store.getPendingQueryCount() + log.getWaitingTaskCount() >= maxPendingRequests) {
      connection.send(new TransactionOwner(requestId, ErrorCode.OVERLOADED, ""));
    } else {
      store.runQuery(
          schema -> Optional.ofNullable(schema.getClosedEpoch(id.producerId(), id.epoch())),
          closed -> {
            ErrorCode error = confirmed ? ErrorCode.UNKNOWN_PRODUCER : log.getResolutionError();
            if (closed.isPresent()) {
              connection.send(
                  new TransactionOwner(requestId, ErrorCode.NONE, closed.get().getPrincipal()));
            } else if (error != ErrorCode.NONE) {
              connection.send(new TransactionOwner(requestId, error, ""));
            } else {
              log.confirmLeadership(() -> reportOwner(connection, request, true));
            }
          });
    }
  }

  /** Returns whether a request or an inquiry shows that an undecided transaction has begun. */
  boolean isKnownOpen(TransactionId id) {
    return pendingDecisions.containsKey(id)
        || commitQueue.containsRequest(id)
        || inquirers.containsKey(id)
        || deferredCommits.containsKey(id);
  }

  /** Handles a request; only if {@code confirmed} does the absence of a decision prove anything. */
  private void handleRequest(TransactionRequest request, boolean confirmed) {
    TransactionId id = request.id();
    ProducerEpoch epoch = state.getOpenEpoch(id.producerId(), id.epoch());
    if (epoch != null && !admitRequest(request, epoch.getPrincipal())) {
      return;
    }
    if (epoch == null || epoch.isStored(id.sequence())) {
      readDecision(request, epoch != null, confirmed);
      return;
    }
    Decision decision = epoch.getHeapDecision(id.sequence());
    if (decision != null) {
      sendDecision(request, decision);
      return;
    }
    PendingDecision pending = pendingDecisions.get(id);
    if (pending != null) {
      pending.addRequest(request);
    } else if (request.isDelegatedCommit() && !inquirers.containsKey(id)) {
      deferCommit(request);
    } else if (request.commit() || request.abortReason() != null) {
      startDecision(request);
    } else if (request.requester().isPartition()) {
      addInquirer(request);
    } else {
      reportAbsence(request, ErrorCode.NONE, confirmed);
    }
  }

  /**
   * A Kafka producer commits only a transaction with records, but a race in the Java client can
   * send EndTxn before them. So the commit waits until a partition shows that it has a record.
   */
  private void deferCommit(TransactionRequest request) {
    DeferredCommit previous = deferredCommits.get(request.id());
    if (previous == null && deferredCommits.size() >= maxPendingRequests) {
      sendUndecided(request, ErrorCode.OVERLOADED);
      return;
    }
    long expirationTick =
        previous == null ? tickCount + MAX_DEFERRAL_TICKS : previous.expirationTick();
    deferredCommits.put(request.id(), new DeferredCommit(request, expirationTick));
  }

  /** Aborts the transactions whose commit has waited too long for an inquiry. */
  void onTick() {

    tickCount++;
    while (!deferredCommits.isEmpty()) {
      DeferredCommit oldest = deferredCommits.values().iterator().next();
      if (oldest.expirationTick() > tickCount) {
        return;
      }
      deferredCommits.remove(oldest.request().id());
      handleRequest(oldest.request().toAbort(AbortReason.WRITE_FAILED));
    }
  }

  private void readDecision(TransactionRequest request, boolean epochOpen, boolean confirmed) {
    if (store.getPendingQueryCount() >= maxPendingRequests) {
      sendUndecided(request, ErrorCode.OVERLOADED);
      return;
    }
    if (queueIfBlocked(request)) {
      return;
    }
    TransactionId id = request.id();
    if (epochOpen) {
      runQuery(
          request,
          schema -> schema.getStoredDecision(id),
          decision -> sendDecision(request, decision));
    } else {
      runQuery(
          request,
          schema -> readClosedDecision(schema, id),
          found ->
              found.ifPresentOrElse(
                  closed -> {
                    if (admitRequest(request, closed.owner())) {
                      sendDecision(request, closed.decision());
                    }
                  },
                  () -> reportAbsence(request, ErrorCode.UNKNOWN_PRODUCER, confirmed)));
    }
  }

  private <T> void runQuery(
      TransactionRequest request, ShardStore.Query<T> query, Consumer<T> callback) {
    if (!request.commit()) {
      store.runQuery(query, callback);
      return;
    }
    commitQueue.onReadStarted();
    store.runQuery(
        query,
        value -> {
          commitQueue.onReadCompleted();
          callback.accept(value);
        });
  }

  /**
   * Returns true, having queued or refused it, if {@code request} is a commit that cannot start.
   */
  private boolean queueIfBlocked(TransactionRequest request) {
    if (!request.commit()) {
      return false;
    }
    if (commitQueue.getStartedCount() + commitQueue.getQueuedCount() >= maxPendingRequests
        && !commitQueue.containsRequest(request.id())) {
      sendUndecided(request, ErrorCode.OVERLOADED);
      return true;
    }
    boolean blocked = commitQueue.isBlocked();
    if (blocked) {
      commitQueue.addRequest(request);
    }
    return blocked;
  }

  private static Optional<ClosedDecision> readClosedDecision(StoreSchema schema, TransactionId id)
      throws IOException {
    ProducerEpoch epoch = schema.getClosedEpoch(id.producerId(), id.epoch());
    return epoch == null
        ? Optional.empty()
        : schema
            .getClosedEpochDecision(id)
            .map(decision -> new ClosedDecision(epoch.getPrincipal(), decision));
  }

  /** Answers with an error, and returns false, unless the requester is authorized. */
  private boolean admitRequest(TransactionRequest request, String owner) {
    ErrorCode error = request.getAccessError(owner, authorizer);
    if (error != ErrorCode.NONE) {
      sendUndecided(request, error);
    }
    return error == ErrorCode.NONE;
  }

  /** A deposed leader lacks its successor's entries, so it must not report what it cannot find. */
  private void reportAbsence(TransactionRequest request, ErrorCode absence, boolean confirmed) {
    if (confirmed && request.requester().isPartition() && request.abortReason() != null) {
      // A broker stores writes of issued epochs only, so a recovery has lost this one.
      request.requester().sendDecision(request.id(), new Decision(AbortReason.FENCED, null, 0), 0);
    } else if (confirmed) {
      sendUndecided(request, absence);
    } else if (log.getResolutionError() != ErrorCode.NONE) {
      sendUndecided(request, log.getResolutionError());
    } else if (log.getWaitingTaskCount() >= maxPendingRequests) {
      sendUndecided(request, ErrorCode.OVERLOADED);
    } else {
      log.confirmLeadership(() -> handleRequest(request, true));
    }
  }

  private void startDecision(TransactionRequest request) {
    ErrorCode error = request.commit() ? log.getAdmissionError() : getAbortError();
    if (error != ErrorCode.NONE) {
      sendUndecided(request, error);
      return;
    }
    if (queueIfBlocked(request)) {
      return;
    }
    PendingDecision pending = new PendingDecision(request, clock.getMonotonicNanos());
    pendingDecisions.put(request.id(), pending);
    if (request.commit()) {
      commitQueue.onCommitStarted();
    }
    prepareDecision(pending);
  }

  /** Aborts have a queue of their own, so that commits cannot displace resolutions. */
  private ErrorCode getAbortError() {
    ErrorCode error = log.getResolutionError();
    boolean overloaded =
        pendingDecisions.size() - commitQueue.getStartedCount() >= maxPendingRequests;
    return error == ErrorCode.NONE && overloaded ? ErrorCode.OVERLOADED : error;
  }

  private void prepareDecision(PendingDecision pending) {
    String key = pending.request.idempotencyKey();
    if (key == null) {
      appendDecision(pending, null);
    } else {
      commitQueue.onReadStarted();
      keys.readKey(
          key,
          keyRecord -> {
            commitQueue.onReadCompleted();
            appendDecision(pending, keyRecord);
          });
    }
  }

  private void appendDecision(PendingDecision pending, @Nullable KeyRecord keyRecord) {
    TransactionRequest request = pending.request;
    TransactionId id = request.id();
    String key = request.idempotencyKey();
    AbortReason abortReason = request.abortReason();
    Tracer.recordStage(Stage.KEY_CHECKED, id);
    ErrorCode ageError = keys.getAgeError(keyRecord, request.keyAge());
    if (log.hasUncommittedEpochChange(id.producerId())) {
      log.runAfterCommit(() -> prepareDecision(pending));
    } else if (state.getOpenEpoch(id.producerId(), id.epoch()) == null) {
      completeDecision(pending, new Decision(AbortReason.FENCED, null, 0));
    } else if (abortReason != null) {
      appendAbort(pending, abortReason, null);
    } else if (ageError != ErrorCode.NONE) {
      // A producer that misses this error sees the abort, and its next attempt gets the error
      // again.
      sendUndecided(request, ageError);
      appendAbort(pending, AbortReason.WRITE_FAILED, null);
    } else if (keyRecord instanceof KeyRecord.Committed committed) {
      appendAbort(pending, AbortReason.DUPLICATE_KEY, committed.winner());
    } else if (keyRecord != null) {
      appendAbort(pending, AbortReason.KEY_CLOSED, null);
    } else if (hasDeletedParticipant(pending)) {
      appendAbort(pending, AbortReason.WRITE_FAILED, null);
    } else {
      LongConsumer onCommit = index -> completeDecision(pending, new Decision(null, null, index));
      if (key == null) {
        log.appendRecord(new StateRecord.Commit(id, null), onCommit);
      } else {
        keys.appendCommit(id, key, onCommit);
      }
    }
  }

  /** A Kafka producer names no participants, but each of its partitions has inquired. */
  private boolean hasDeletedParticipant(PendingDecision pending) {
    for (int groupId : pending.participantGroupIds) {
      if (metadata.isPartitionDeleted(groupId)) {
        return true;
      }
    }
    return pending.participantGroupIds.length == 0
        && inquirers.getOrDefault(pending.request.id(), Set.of()).stream()
            .anyMatch(partition -> metadata.isPartitionDeleted(partition.inquiringGroupId()));
  }

  private void appendAbort(
      PendingDecision pending, AbortReason reason, @Nullable TransactionId keyWinner) {
    log.appendRecord(
        new StateRecord.Abort(pending.request.id(), reason, keyWinner),
        index -> completeDecision(pending, new Decision(reason, keyWinner, index)));
  }

  private void completeDecision(PendingDecision pending, Decision decision) {
    TransactionId id = pending.request.id();
    Tracer.recordStage(Stage.DECIDED, id);
    pendingDecisions.remove(id);
    if (pending.request.commit()) {
      commitQueue.onCommitDecided();
    }
    AbortReason abortReason = decision.abortReason();
    if (abortReason == null) {
      metrics.commitLatency().recordDuration(clock.getMonotonicNanos() - pending.startNanos);
    } else {
      metrics.aborts().incrementCount(abortReason);
    }
    if (!deferralMarker.sendStableCommit(pending.request, decision)) {
      pending.request.requester().sendDecision(id, decision, state.getLogTimeMillis());
    }
    if (pending.laterRequesters != null) {
      sendDecision(pending.laterRequesters, id, decision);
    }
    Set<Requester> partitions = inquirers.isEmpty() ? null : inquirers.remove(id);
    if (partitions != null) {
      inquirerCount -= partitions.size();
      sendDecision(partitions, id, decision);
    }
    pushOutcome(id, decision, pending.participantGroupIds);
    TransactionRequest overtakenCommit = commitQueue.removeRequest(id);
    if (overtakenCommit != null) {
      sendDecision(overtakenCommit, decision);
    }
    closeEpochIfFragmented(id);
  }

  private void closeEpochIfFragmented(TransactionId id) {
    ProducerEpoch epoch = state.getOpenEpoch(id.producerId(), id.epoch());
    if (epoch != null && epoch.getPartialPageCount() > MAX_PARTIAL_PAGES_PER_EPOCH) {
      log.closeEpoch(epoch);
    }
  }

  private void addInquirer(TransactionRequest request) {
    if (inquirerCount >= maxPendingRequests) {
      inquirers.clear();
      inquirerCount = 0;
    }
    if (inquirers
        .computeIfAbsent(request.id(), unused -> new LinkedHashSet<>())
        .add(request.requester())) {
      inquirerCount++;
    }
    DeferredCommit deferred = deferredCommits.remove(request.id());
    if (deferred != null) {
      handleRequest(deferred.request());
    }
  }

  /** Answers a repeated request. The leader that decided may have failed before it pushed. */
  private void sendDecision(TransactionRequest request, Decision decision) {
    if (request.requester().isClient() && state.getTimeline().isPresumedByLoss(decision)) {
      sendUndecided(request, ErrorCode.UNKNOWN_PRODUCER);
    } else if (!deferralMarker.sendStableCommit(request, decision)) {
      request.sendDecision(decision, store, state.getLogTimeMillis());
    }
    pushOutcome(request.id(), decision, request.participantGroupIds());
  }

  private void sendDecision(Set<Requester> requesters, TransactionId id, Decision decision) {
    for (Requester requester : requesters) {
      requester.sendDecision(id, decision, state.getLogTimeMillis());
    }
  }

  private void sendUndecided(TransactionRequest request, ErrorCode error) {
    if (error != ErrorCode.NONE) {
      metrics.decisionRefusals().incrementCount(error);
    }
    request.requester().sendUndecided(request.id(), error, state.getLogTimeMillis());
  }

  private void pushOutcome(TransactionId id, Decision decision, int[] participantGroupIds) {
    for (int groupId : participantGroupIds) {
      brokers.pushOutcome(new PushOutcome(groupId, id, decision.isCommitted()));
    }
  }
}
