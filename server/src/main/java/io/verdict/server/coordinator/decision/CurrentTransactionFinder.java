package io.verdict.server.coordinator.decision;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.CoordinatorMessage.CurrentTransaction;
import io.verdict.protocol.message.CoordinatorMessage.GetCurrentTransaction;
import io.verdict.protocol.message.CoordinatorMessage.GetTransactionUsage;
import io.verdict.protocol.message.CoordinatorMessage.TransactionUsage;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.format.ProducerEpoch;
import io.verdict.server.coordinator.state.LeaderLog;
import io.verdict.server.coordinator.state.ShardState;
import io.verdict.server.coordinator.store.ShardStore;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Numbers the transactions of Kafka's protocol V1, on the leader of their home shard. An aborted
 * transaction stays the current one, so an epoch is a run of commits and at most one abort.
 */
public record CurrentTransactionFinder(
    ShardState state, ShardStore store, LeaderLog log, TransactionManager transactions) {
  public void handleRequest(Connection connection, GetCurrentTransaction request) {
    runRead(
        () -> reportTransaction(connection, request),
        error -> connection.send(CurrentTransaction.createEmpty(request, error)));
  }

  public void reportUsage(Connection connection, GetTransactionUsage request) {
    long requestId = request.requestId();
    runRead(
        () ->
            connection.send(
                new TransactionUsage(requestId, ErrorCode.NONE, isUnused(request.transactionId()))),
        error -> connection.send(new TransactionUsage(requestId, error, false)));
  }

  private boolean isUnused(TransactionId id) {
    return state.isUndecided(id)
        && state.getRegistry().isTracked(id.producerId())
        && state.getRegistry().findRegistration(id) == null
        && !transactions.isKnownOpen(id);
  }

  private void runRead(Runnable read, Consumer<ErrorCode> onRefusal) {
    ErrorCode error = log.getQueryError();
    if (error == ErrorCode.NONE) {
      log.confirmLeadership(read);
    } else {
      onRefusal.accept(error);
    }
  }

  private void reportTransaction(Connection connection, GetCurrentTransaction request) {
    ProducerEpoch epoch = state.getOpenEpoch(request.producerId(), request.epoch());
    if (epoch == null) {
      connection.send(CurrentTransaction.createEmpty(request, ErrorCode.NONE));
      return;
    }
    long lastSequence = epoch.getLastSequence();
    if (lastSequence < 0) {
      connection.send(describeOpenTransaction(request, 0));
    } else if (epoch.isStored(lastSequence)) {
      TransactionId lastId = createId(request, lastSequence);
      store.runQuery(
          schema -> schema.getStoredDecision(lastId),
          decision -> connection.send(createResponse(request, lastSequence, decision)));
    } else {
      connection.send(
          createResponse(
              request, lastSequence, Objects.requireNonNull(epoch.getHeapDecision(lastSequence))));
    }
  }

  private CurrentTransaction createResponse(
      GetCurrentTransaction request, long lastSequence, Decision lastDecision) {
    return lastDecision.isCommitted()
        ? describeOpenTransaction(request, lastSequence + 1)
        : new CurrentTransaction(
            request.requestId(),
            ErrorCode.NONE,
            lastSequence,
            /* isOpen= */ false,
            // Every other reason comes from the producer, or from a partition with its records.
            /* hasBegun= */ !lastDecision.isAbortedFor(AbortReason.RESOLVED));
  }

  private CurrentTransaction describeOpenTransaction(GetCurrentTransaction request, long sequence) {
    TransactionId id = createId(request, sequence);
    return new CurrentTransaction(
        request.requestId(),
        ErrorCode.NONE,
        sequence,
        /* isOpen= */ true,
        state.getRegistry().hasBegun(id) || transactions.hasInquirer(id));
  }

  private TransactionId createId(GetCurrentTransaction request, long sequence) {
    return new TransactionId(request.producerId(), request.epoch(), state.getShard(), sequence);
  }
}
