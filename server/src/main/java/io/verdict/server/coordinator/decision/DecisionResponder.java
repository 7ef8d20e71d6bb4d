package io.verdict.server.coordinator.decision;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.CoordinatorMessage.PushOutcome;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.state.ShardState;
import io.verdict.server.coordinator.store.ShardStore;
import io.verdict.server.runtime.LoopMetrics;
import java.util.Objects;
import java.util.Set;

/** Sends the answers of a shard's leader to requesters, and its decisions to participants. */
public final class DecisionResponder {

  private final ShardState state;
  private final ShardStore store;
  private final BrokerLinks brokers;
  private final DeferralMarker deferralMarker;
  private final LoopMetrics metrics;

  public DecisionResponder(
      ShardState state,
      ShardStore store,
      BrokerLinks brokers,
      DeferralMarker deferralMarker,
      LoopMetrics metrics) {
    this.state = state;
    this.store = store;
    this.brokers = brokers;
    this.deferralMarker = deferralMarker;
    this.metrics = metrics;
  }

  /**
   * Answers on any replica. Only a client's query waits for the decision's log index, if there is
   * memory.
   */
  public static void sendAppliedDecision(
      TransactionRequest request, Decision decision, ShardStore store, long logTimeMillis) {
    Requester requester = request.requester();
    TransactionId id = request.id();
    if (request instanceof TransactionRequest.Query
        && requester instanceof Requester.Client
        && decision.logIndex() == Decision.UNKNOWN_INDEX
        && store.admitsQuery()) {
      store.runQuery(
          schema -> schema.getLogIndex(id),
          logIndex -> requester.sendDecision(id, decision.withLogIndex(logIndex), logTimeMillis));
    } else {
      requester.sendDecision(id, decision, logTimeMillis);
    }
  }

  /** Answers the request that caused {@code decision}. */
  void answerFirstRequest(TransactionRequest request, Decision decision) {
    if (!deferralMarker.sendStableCommit(request, decision)) {
      request.requester().sendDecision(request.id(), decision, state.getLogTimeMillis());
    }
  }

  /** Also pushes, since the leader that decided may have failed before it did. */
  void answerLaterRequest(TransactionRequest request, Decision decision) {
    if (request.requester() instanceof Requester.Client
        && state.isOutcomeLost(request.id(), decision)) {
      sendUndecided(request, ErrorCode.UNKNOWN_PRODUCER);
    } else if (!deferralMarker.sendStableCommit(request, decision)) {
      sendAppliedDecision(request, decision, store, state.getLogTimeMillis());
    }
    pushOutcome(request.id(), decision, request.participantGroupIds());
  }

  void sendDecision(Set<? extends Requester> requesters, TransactionId id, Decision decision) {
    for (Requester requester : requesters) {
      if (requester instanceof Requester.Partition partition) {
        brokers.sendMessage(
            partition.connection(),
            new PushOutcome(partition.groupId(), id, decision.isCommitted()));
      } else {
        requester.sendDecision(id, decision, state.getLogTimeMillis());
      }
    }
  }

  void sendUndecided(TransactionRequest request, ErrorCode error) {
    if (error != ErrorCode.NONE) {
      metrics.decisionRefusals().incrementCount(error);
    }

    request.requester().sendUndecided(request.id(), error, state.getLogTimeMillis());
  }

  void pushOutcome(TransactionId id, Decision decision, int[] participantGroupIds) {
    boolean isCommitted =
        Objects.requireNonNullElse(state.findSettledDecision(id), decision).isCommitted();
    for (int groupId : participantGroupIds) {
      brokers.pushOutcome(groupId, id, isCommitted);
    }
  }
}
