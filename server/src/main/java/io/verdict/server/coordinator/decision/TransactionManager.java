package io.verdict.server.coordinator.decision;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.CoordinatorMessage.TransactionRegistration;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.format.ProducerEpoch;
import io.verdict.server.coordinator.format.StateRecord;
import io.verdict.server.coordinator.format.StoreSchema;
import io.verdict.server.coordinator.key.KeyManager;
import io.verdict.server.coordinator.state.LeaderLog;
import io.verdict.server.coordinator.state.ShardState;
import io.verdict.server.coordinator.state.TransactionRegistry;
import io.verdict.server.coordinator.store.RequestBudgets;
import io.verdict.server.coordinator.store.ShardStore;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.MemoryWaits;
import io.verdict.server.security.Authorizer;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Looks up a request's transaction on a shard's leader. It answers with the decision that it finds
 * on the heap or in the store, and passes on the requests about undecided transactions.
 */
public final class TransactionManager {
  private final ShardState state;
  private final ShardStore store;
  private final LeaderLog log;
  private final DecisionResponder responder;
  private final Authorizer authorizer;

  private final CommitQueue commitQueue;
  private final InquiryTable inquiries;
  private final TransactionDecider decider;
  private final MemoryWaits registrationWaits;

  /** A decision of a closed epoch, and the principal that opened that epoch. */
  private record ClosedDecision(String owner, Decision decision) {}

  public TransactionManager(
      ShardState state,
      ShardStore store,
      LeaderLog log,
      DecisionResponder responder,
      int maxPendingRequests,
      KeyManager keys,
      LoopContext context) {
    this.state = state;
    this.store = store;
    this.log = log;
    this.responder = responder;
    authorizer = context.authorizer();

    commitQueue =
        new CommitQueue(context.loop(), log, responder, maxPendingRequests, this::handleRequest);
    inquiries = new InquiryTable(log.budgets);
    registrationWaits = new MemoryWaits(context.loop());
    decider =
        new TransactionDecider(state, store, log, keys, commitQueue, inquiries, responder, context);
  }

  /** Returns whether the log, a request or an inquiry shows an undecided transaction. */
  boolean isKnownOpen(TransactionId id) {
    return state.getRegistry().hasWrites(id)
        || decider.isPending(id)
        || commitQueue.containsRequest(id)
        || inquiries.containsTransaction(id);
  }

  boolean hasInquirer(TransactionId id) {
    return !inquiries.getInquirers(id).isEmpty();
  }

  public void onTick() {
    inquiries.onTick(this::expireHeldCommit);
  }

  public void abortOrphanedTransaction(TransactionId id) {
    decider.abortExpiredTransaction(id);
  }

  /**
   * Only the log can prove that a transaction has no write, since its partitions may be offline.
   * Without that proof the requester learns that it is undecided, and repeats the commit.
   */
  private void expireHeldCommit(TransactionRequest.Commit commit) {
    TransactionId id = commit.id();
    TransactionRegistry registry = state.getRegistry();
    handleRequest(
        registry.isTracked(id.producerId()) && !registry.hasWrites(id)
            ? new TransactionRequest.Abort(
                commit.requester(), id, commit.participantGroupIds(), AbortReason.WRITE_FAILED)
            : new TransactionRequest.Query(commit.requester(), id));
  }

  public void handleRequest(TransactionRequest request) {
    handleRequest(request, false);
  }

  /** Only if the leadership is {@code confirmed} does the absence of a decision prove anything. */
  private void handleRequest(TransactionRequest request, boolean confirmed) {
    TransactionId id = request.id();
    ProducerEpoch epoch = state.getOpenEpoch(id.producerId(), id.epoch());
    if (epoch != null && !authorizeRequest(request, epoch.getPrincipal())) {
      return;
    }
    if (epoch == null || epoch.isStored(id.sequence())) {
      readDecision(request, epoch != null, confirmed);
      return;
    }
    Decision decision = epoch.getHeapDecision(id.sequence());
    if (decision != null) {
      responder.answerLaterRequest(request, decision);
    } else if (!decider.joinPendingDecision(request)) {
      handleUndecided(request, confirmed);
    }
  }

  private void handleUndecided(TransactionRequest request, boolean confirmed) {
    if (concernsDeletedPartition(request)) {
      handleIncomplete(request, confirmed);
    } else if (request instanceof TransactionRequest.Commit commit) {
      if (startsTracking(commit)) {
        appendRegistration(
            commit, new TransactionRegistration(commit.id(), /* hasWrites= */ true, new int[0], 0));
      } else if (!commit.awaitsInquiry()
          || state.getRegistry().hasWrites(commit.id())
          || hasInquirer(commit.id())) {
        decider.startCommit(commit);
      } else if (!inquiries.holdCommit(commit)) {
        responder.sendUndecided(commit, ErrorCode.OVERLOADED);
      }
    } else if (request instanceof TransactionRequest.Abort abort) {
      decider.startAbort(abort);
    } else if (request instanceof TransactionRequest.Register register
        && (state.getRegistry().isTracked(request.id().producerId()) || startsTracking(request))
        && state.getRegistry().lacksRegistration(register.registration())) {
      appendRegistration(register, register.registration());
    } else if (request.requester() instanceof Requester.Partition partition) {
      TransactionRequest heldCommit = inquiries.addInquirer(request.id(), partition);
      if (heldCommit != null) {
        handleRequest(heldCommit);
      }
    } else {
      reportAbsence(request, ErrorCode.NONE, confirmed);
    }
  }

  /**
   * Returns whether {@code request} shows that an untracked epoch is a Kafka producer's, at a time
   * when every broker registers writes. A commit of protocol V1 counts, since all of its writes may
   * have preceded the upgrade, and its repetition must find the next transaction unused.
   */
  private boolean startsTracking(TransactionRequest request) {
    boolean isFromKafkaProducer =
        request instanceof TransactionRequest.Commit commit
            ? commit.participantGroupIds().length == 0
                && !commit.awaitsInquiry()
                && commit.requester().connection().getPeer().node() != null
            : request.requester() instanceof Requester.Registrant;
    return isFromKafkaProducer && !state.getRegistry().isTracked(request.id().producerId());
  }

  /** Matches a Java producer's commit after a topic's deletion, and that topic's abort request. */
  private boolean concernsDeletedPartition(TransactionRequest request) {
    if (request instanceof TransactionRequest.Commit commit) {
      return commit.awaitsInquiry()
          && state.getRegistry().hasDeletedPartition(request.id(), decider::isPartitionDeleted);
    }
    return request instanceof TransactionRequest.Abort abort
        && abort.reason() == AbortReason.WRITE_FAILED
        && abort.requester() instanceof Requester.Partition
        && state.getRegistry().hasWrites(request.id());
  }

  /**
   * Refuses the producer's commit permanently, but leaves the transaction undecided. Its producer
   * aborts it, whereas Flink cannot write it again, and commits its remaining partitions.
   */
  private void handleIncomplete(TransactionRequest request, boolean confirmed) {
    if (!state.getRegistry().isIncomplete(request.id())) {
      appendAndRepeat(request, new StateRecord.MarkIncomplete(request.id()));
    } else if (request.requester() instanceof Requester.Client) {
      reportAbsence(request, ErrorCode.UNKNOWN_TOPIC, confirmed);
    }
  }

  private void appendRegistration(
      TransactionRequest request, TransactionRegistration registration) {
    ErrorCode error =
        state.getRegistry().getCapacityError(request.id(), store.memory.maxRegistrationBytes());
    if (error == ErrorCode.NONE) {
      appendAndRepeat(request, new StateRecord.RegisterTransaction(registration));
      return;
    }
    responder.sendUndecided(request, error);
    if (error == ErrorCode.OVERLOADED
        && registration.hasWrites()
        && state.getRegistry().countPartitions(request.id()) > 0
        && registrationWaits.recordRefusal(request.id())) {
      decider.abortExpiredTransaction(request.id());
    }
  }

  /** Handles {@code request} again once {@code record} is applied. */
  private void appendAndRepeat(TransactionRequest request, StateRecord record) {
    ErrorCode error = store.admitsQuery() ? log.getAdmissionError() : ErrorCode.OVERLOADED;
    // An abort may need this record, which like the abort is logged once per transaction.
    boolean usesReserve =
        error == ErrorCode.DISK_FULL
            && record instanceof StateRecord.RegisterTransaction register
            && register.registration().hasBegun();
    if (error != ErrorCode.NONE && !usesReserve) {
      responder.sendUndecided(request, error);
      return;
    }
    log.appendRecord(record);
    // The record's commit confirms the leadership.
    log.runAfterCommit(retainRequest(request));
  }

  /** Counts {@code request} as a query, and returns a task that handles it again as confirmed. */
  private Runnable retainRequest(TransactionRequest request) {
    int extraBytes = getExtraBytes(request);
    log.budgets.queries().reserveBytes(extraBytes);
    return () -> {
      log.budgets.queries().releaseBytes(extraBytes);
      handleRequest(request, true);
    };
  }

  /** The log and the store count only the size of a usual request. */
  private static int getExtraBytes(TransactionRequest request) {
    return request.getSizeBytes() - RequestBudgets.DECISION_BYTES;
  }

  private void readDecision(TransactionRequest request, boolean epochOpen, boolean confirmed) {
    TransactionId id = request.id();
    if (epochOpen) {
      runQuery(
          request,
          schema -> schema.getStoredDecision(id),
          decision -> responder.answerLaterRequest(request, decision));
    } else {
      runQuery(
          request,
          schema -> readClosedDecision(schema, id),
          closed -> {
            if (closed.isEmpty()) {
              reportAbsence(request, ErrorCode.UNKNOWN_PRODUCER, confirmed);
            } else if (authorizeRequest(request, closed.get().owner())) {
              responder.answerLaterRequest(request, closed.get().decision());
            }
          });
    }
  }

  private <T> void runQuery(
      TransactionRequest request, ShardStore.Query<T> query, Consumer<T> callback) {
    if (!store.admitsQuery()) {
      responder.sendUndecided(request, ErrorCode.OVERLOADED);
      return;
    }
    if (request instanceof TransactionRequest.Commit commit) {
      if (!commitQueue.admitRequest(commit)) {
        return;
      }
      commitQueue.onReadStarted();
    }
    log.budgets.queries().reserveBytes(getExtraBytes(request));
    store.runQuery(
        query,
        value -> {
          log.budgets.queries().releaseBytes(getExtraBytes(request));
          if (request instanceof TransactionRequest.Commit) {
            commitQueue.onReadCompleted();
          }
          callback.accept(value);
        });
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
  private boolean authorizeRequest(TransactionRequest request, String owner) {
    ErrorCode error = request.getAccessError(owner, authorizer);
    if (error != ErrorCode.NONE) {
      responder.sendUndecided(request, error);
    }
    return error == ErrorCode.NONE;
  }

  /** A deposed leader lacks its successor's entries, so it must not report what it cannot find. */
  private void reportAbsence(TransactionRequest request, ErrorCode absence, boolean confirmed) {
    if (confirmed
        && request instanceof TransactionRequest.Abort
        && request.requester() instanceof Requester.Partition partition) {
      // A broker stores writes of issued epochs only, so a recovery has lost this one.
      partition.sendDecision(
          request.id(), new Decision.Abort(AbortReason.FENCED, Decision.UNKNOWN_INDEX), 0);
    } else if (confirmed) {
      responder.sendUndecided(request, absence);
    } else if (log.getQueryError() != ErrorCode.NONE) {
      responder.sendUndecided(request, log.getQueryError());
    } else {
      log.confirmLeadership(retainRequest(request));
    }
  }
}
