package io.verdict.client;

import io.verdict.client.internal.admin.AdminCalls;
import io.verdict.client.internal.admin.LossCalls;
import io.verdict.protocol.message.AuditMessage;
import io.verdict.protocol.message.BrokerMessage;
import io.verdict.protocol.message.ControllerMessage.AccessDescription;
import io.verdict.protocol.message.HealthMessage.GroupStates;
import io.verdict.protocol.message.HealthMessage.NodeHealth;
import io.verdict.protocol.message.HealthMessage.TransactionalIdResult;
import io.verdict.protocol.message.NodeMessage;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.PartitionSummary;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.protocol.transaction.TransactionId;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The requests of Verdict's own tools, such as {@code verdict audit}, {@code health} and {@code
 * recover}. They use wire records, and are not an API for applications.
 */
public record ToolRequests(VerdictAdmin admin) {
  /** Asks one node for its status, which includes its process's CPU time. */
  public NodeMessage.NodeStatus getNodeStatus(int nodeId) {
    return admin.awaitCall(() -> getNodeStatusAsync(nodeId));
  }

  /** The asynchronous form of {@link #getNodeStatus}. */
  public CompletableFuture<NodeMessage.NodeStatus> getNodeStatusAsync(int nodeId) {
    return admin.startCall((calls, call) -> calls.getNodeStatus(call, nodeId));
  }

  /** Asks a broker for its heaviest clients. It needs DESCRIBE on the cluster. */
  public CompletableFuture<NodeMessage.ClientTraffic> getClientTrafficAsync(int nodeId) {
    return admin.startCall((calls, call) -> calls.getClientTraffic(call, nodeId));
  }

  /** Asks every shard for its last loss. It needs DESCRIBE on the cluster. */
  public CompletableFuture<ClusterLoss> getLossAsync() {
    return acknowledgeLossAsync(ClusterLoss.NONE);
  }

  /** The blocking form of {@link #getLossAsync}. */
  public ClusterLoss getLoss() {
    return admin.awaitCall(this::getLossAsync);
  }

  /**
   * Acknowledges {@code loss}, but no later one, and returns the new state. It needs ALTER on the
   * cluster.
   */
  public CompletableFuture<ClusterLoss> acknowledgeLossAsync(ClusterLoss loss) {
    return admin.startCall((calls, call) -> new LossCalls(calls.session).queryShards(call, loss));
  }

  /** The blocking form of {@link #acknowledgeLossAsync}. */
  public ClusterLoss acknowledgeLoss(ClusterLoss loss) {
    return admin.awaitCall(() -> acknowledgeLossAsync(loss));
  }

  /**
   * Declares that keys created before {@code cutoverTime} may have committed in another system, and
   * replaces an earlier declaration. It needs ALTER on the cluster.
   */
  public CompletableFuture<Boolean> declareKeyCutoverAsync(Instant cutoverTime) {
    return admin.startCall((calls, call) -> calls.keys.declareCutover(call, cutoverTime));
  }

  /** The blocking form of {@link #declareKeyCutoverAsync}. */
  public void declareKeyCutover(Instant cutoverTime) {
    admin.awaitCall(() -> declareKeyCutoverAsync(cutoverTime));
  }

  /** Returns the ACLs and SCRAM users, which {@link VerdictAdmin#performOperation} changes. */
  public AccessDescription describeAccess() {
    return admin.awaitCall(() -> admin.startCall(AdminCalls::describeAccess));
  }

  /** Returns this client's metadata, which is outdated if the metadata log has no quorum. */
  public CompletableFuture<ClusterMetadata> copyMetadata() {
    return admin.startCall((calls, call) -> call.complete(calls.copyMetadata()));
  }

  /**
   * One step of {@code verdict audit}: returns a page of the writes and markers in one replica of a
   * partition. It needs READ on the cluster.
   */
  public AuditMessage.MarkerPage readMarkers(int nodeId, int groupId, long firstIndex) {
    return admin.awaitCall(
        () ->
            admin.startCall((calls, call) -> calls.readMarkers(call, nodeId, groupId, firstIndex)));
  }

  /**
   * One step of {@code verdict audit}: returns the states of up to 1,024 transactions of {@code
   * shard}, in the order of {@code ids}. It needs READ on the cluster.
   */
  public AuditMessage.DecisionStates readDecisions(int shard, List<TransactionId> ids) {
    List<TransactionId> copy = List.copyOf(ids);
    return admin.awaitCall(
        () -> admin.startCall((calls, call) -> calls.readDecisions(call, shard, copy)));
  }

  /**
   * One step of {@code verdict audit}: returns a page of the commits in the log of {@code shard}.
   * It needs READ on the cluster, and cluster version 4.
   */
  public AuditMessage.CommitPage readCommits(int shard, long firstIndex) {
    return admin.awaitCall(
        () -> admin.startCall((calls, call) -> calls.readCommits(call, shard, firstIndex)));
  }

  /** Asks one node what it observes. */
  public CompletableFuture<NodeHealth> getNodeHealth(int nodeId) {
    return admin.startCall((calls, call) -> calls.getNodeHealth(call, nodeId));
  }

  /** Asks one node which groups it leads. */
  public CompletableFuture<GroupStates> getGroupStates(int nodeId) {
    return admin.startCall((calls, call) -> calls.getGroupStates(call, nodeId));
  }

  /** Counts all partitions, including those that this client may not describe. */
  public PartitionSummary getPartitionSummary() {
    return admin.awaitCall(() -> admin.startCall(AdminCalls::getPartitionSummary));
  }

  /**
   * Returns the transactional id and client id of a transaction's producer. It needs DESCRIBE on
   * the cluster.
   */
  public CompletableFuture<TransactionalIdResult> findProducerNames(TransactionHandle handle) {
    return admin.startCall((calls, call) -> calls.findProducerNames(call, handle));
  }

  /** As {@link VerdictAdmin#listOpenTransactions}, but also returns an incomplete result. */
  public OpenTransactionListing listOpenTransactions() {
    return admin.awaitCall(
        () -> admin.startCall((calls, call) -> calls.requestListing(call, call::complete)));
  }

  /** Merges partition leaders' reports by transaction, oldest first. */
  public CompletableFuture<List<OpenTransaction>> mergeOpenTransactions(
      List<BrokerMessage.OpenTransaction> reports) {
    List<BrokerMessage.OpenTransaction> copy = new ArrayList<>(reports);
    return admin.startCall((calls, call) -> call.complete(calls.mergeOpenTransactions(copy)));
  }
}
