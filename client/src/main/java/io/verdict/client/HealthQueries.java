package io.verdict.client;

import io.verdict.protocol.message.BrokerMessage;
import io.verdict.protocol.message.HealthMessage.NodeHealth;
import io.verdict.protocol.transaction.TransactionHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The steps of {@code verdict health}. They need cluster version 2, and are not a stable API. */
public record HealthQueries(VerdictAdmin admin) {

  /** Asks one node what it observes. */
  public CompletableFuture<NodeHealth> getNodeHealth(int nodeId) {
    return admin.startCall((calls, call) -> calls.getNodeHealth(call, nodeId));
  }

  /** Returns the transactional id of a transaction's producer. It needs DESCRIBE on the cluster. */
  public CompletableFuture<Optional<String>> findTransactionalId(TransactionHandle handle) {
    return admin.startCall((calls, call) -> calls.findTransactionalId(call, handle));
  }

  /** Merges partition leaders' reports by transaction, oldest first. */
  public CompletableFuture<List<OpenTransaction>> mergeOpenTransactions(
      List<BrokerMessage.OpenTransaction> reports) {
    List<BrokerMessage.OpenTransaction> copy = new ArrayList<>(reports);
    return admin.startCall((calls, call) -> call.complete(calls.mergeOpenTransactions(copy)));
  }
}
