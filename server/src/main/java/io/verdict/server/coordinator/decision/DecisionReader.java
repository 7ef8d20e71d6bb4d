package io.verdict.server.coordinator.decision;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.AuditMessage.DecisionStates;
import io.verdict.protocol.message.AuditMessage.ReadDecisions;
import io.verdict.protocol.message.AuditMessage.State;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.format.ProducerEpoch;
import io.verdict.server.coordinator.state.LeaderLog;
import io.verdict.server.coordinator.state.ShardState;
import io.verdict.server.coordinator.store.ShardStore;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Serves batches of decisions to an audit, on a shard's leader. It decides nothing. */
public final class DecisionReader {
  /** Bounds the delay of the key lookups, which share the store's worker. */
  private static final int MAX_PENDING_REQUESTS = 16;

  private final ShardState state;
  private final ShardStore store;
  private final LeaderLog log;
  private int pendingCount;

  public DecisionReader(ShardState state, ShardStore store, LeaderLog log) {
    this.state = state;
    this.store = store;
    this.log = log;
  }

  public static boolean isValidRequest(ReadDecisions request) {
    return request.transactionIds().size() <= ReadDecisions.MAX_TRANSACTION_COUNT
        && request.transactionIds().stream()
            .allMatch(id -> id.shard() == request.shard() && id.sequence() >= 0);
  }

  public void readDecisions(Connection connection, ReadDecisions request) {
    ErrorCode error =
        pendingCount < MAX_PENDING_REQUESTS ? log.getResolutionError() : ErrorCode.OVERLOADED;
    if (error != ErrorCode.NONE) {
      connection.send(createRefusal(request, error));
      return;
    }
    pendingCount++;
    log.confirmLeadership(() -> reportStates(connection, request));
  }

  private void reportStates(Connection connection, ReadDecisions request) {
    List<ShardStore.Query<State>> queries =
        request.transactionIds().stream().map(this::createQuery).toList();
    store.runQuery(
        schema -> {
          List<State> states = new ArrayList<>(queries.size());
          for (ShardStore.Query<State> query : queries) {
            states.add(query.readValue(schema));
          }
          return new DecisionStates(request.requestId(), ErrorCode.NONE, states);
        },
        response -> {
          pendingCount--;
          connection.send(response);
        });
  }

  /** Reads the heap now, and leaves the rest to the store's worker. */
  private ShardStore.Query<State> createQuery(TransactionId id) {
    Decision settled = state.getSettledOutcomes().findDecision(id);
    if (settled != null) {
      return schema -> toState(settled);
    }
    ProducerEpoch epoch = state.getOpenEpoch(id.producerId(), id.epoch());
    if (epoch == null) {
      return schema ->
          schema
              .getClosedEpochDecision(id)
              .map(DecisionReader::toState)
              .orElse(State.UNKNOWN_PRODUCER);
    }
    if (epoch.isStored(id.sequence())) {
      return schema -> toState(schema.getStoredDecision(id));
    }
    State heapState = toState(epoch.getHeapDecision(id.sequence()));
    return schema -> heapState;
  }

  private static State toState(@Nullable Decision decision) {
    if (decision == null) {
      return State.OPEN;
    }
    return decision.isCommitted() ? State.COMMITTED : State.ABORTED;
  }

  public static DecisionStates createRefusal(ReadDecisions request, ErrorCode error) {
    return new DecisionStates(request.requestId(), error, List.of());
  }
}
