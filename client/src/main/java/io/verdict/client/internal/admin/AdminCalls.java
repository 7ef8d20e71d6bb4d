package io.verdict.client.internal.admin;

import io.verdict.client.ClusterStatus;
import io.verdict.client.FinalOutcome;
import io.verdict.client.OpenTransaction;
import io.verdict.client.OpenTransactionListing;
import io.verdict.client.TopicDescription;
import io.verdict.client.TransactionStatus;
import io.verdict.client.VerdictException;
import io.verdict.client.internal.ClientConfig;
import io.verdict.client.internal.Decisions;
import io.verdict.client.internal.admin.AdminSession.Call;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.AuditMessage;
import io.verdict.protocol.message.BrokerMessage;
import io.verdict.protocol.message.ControllerMessage.AccessDescription;
import io.verdict.protocol.message.ControllerMessage.DescribeAccess;
import io.verdict.protocol.message.CoordinatorMessage;
import io.verdict.protocol.message.HealthMessage;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.NodeMessage;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.MetadataImage;
import io.verdict.protocol.metadata.PartitionSummary;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.timing.ClientTiming;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.Handle;
import io.verdict.protocol.transaction.KeyHandle;
import io.verdict.protocol.transaction.Shards;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.protocol.transaction.TransactionId;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The protocol of each admin call. Confined to the event loop. */
public final class AdminCalls {

  public final AdminSession session;
  public final KeyCalls keys;
  private final PartitionSummaryCalls summaries;
  private final OpenTransactionCalls openTransactions;
  private final EventLoop loop;
  private final ClusterView view;
  private final long timeoutNanos;

  public AdminCalls(EventLoop loop, ClientConfig config) {
    this.loop = loop;
    session = new AdminSession(loop, config);
    keys = new KeyCalls(session, loop);
    summaries = new PartitionSummaryCalls(session, loop);
    openTransactions = new OpenTransactionCalls(session, loop);
    view = session.cluster;
    timeoutNanos = config.getNanos("default.api.timeout.ms");
  }

  public void resolveOutcome(Call<FinalOutcome> call, Handle handle) {
    handle.checkCluster(session.getDescription().clusterId());
    if (handle instanceof TransactionHandle transaction) {
      requestDecision(
          call,
          transaction,
          true,
          decision ->
              call.complete(Decisions.toOutcome(transaction, Objects.requireNonNull(decision))));
    } else if (handle instanceof KeyHandle key) {
      keys.resolveHandle(call, key);
    }
  }

  public void getStatus(Call<TransactionStatus> call, TransactionHandle handle) {
    handle.checkCluster(session.getDescription().clusterId());
    requestDecision(call, handle, false, decision -> call.complete(toStatus(handle, decision)));
  }

  public void getOwner(Call<String> call, TransactionHandle handle) {
    handle.checkCluster(session.getDescription().clusterId());
    long requestId = session.createRequestId();
    call.sendRequest(
        requestId,
        getShardGroupId(handle.transactionId()),
        NodeIdentity.NO_NODE,
        new CoordinatorMessage.GetTransactionOwner(requestId, handle.transactionId()),
        response -> call.complete(((CoordinatorMessage.TransactionOwner) response).principal()));
  }

  public void performOperation(Call<Void> call, AdminOperation operation) {
    view.sendAdminRequest(
        operation,
        false,
        timeoutNanos - (loop.getMonotonicNanos() - call.startNanos),
        response -> {
          if (response.error() == ErrorCode.NONE) {
            call.complete(null);
          } else {
            call.fail(new VerdictException(response.error(), response.detail()));
          }
        });
  }

  public void listTopics(Call<List<String>> call) {
    call.runWithCurrentMetadata(
        () ->
            call.complete(
                view.getMetadata().getTopics().stream()
                    .map(TopicMetadata::name)
                    .sorted()
                    .toList()));
  }

  public void getPartitionSummary(Call<PartitionSummary> call) {
    call.runWithCurrentMetadata(() -> summaries.requestSummary(call, call::complete));
  }

  public void describeTopic(Call<TopicDescription> call, String name) {
    call.runWithCurrentMetadata(
        () -> {
          TopicMetadata topic = view.getMetadata().getTopic(name);
          if (topic == null) {
            throw new VerdictException(
                ErrorCode.UNKNOWN_TOPIC, "Topic '" + name + "' does not exist");
          }
          call.complete(TopicDescription.describeTopic(topic, view));
        });
  }

  public void describeCluster(Call<ClusterStatus> call) {
    long deadlineNanos =
        loop.getMonotonicNanos() + new ClientTiming(view.getTiming()).getControllerSilenceNanos();
    call.runWhen(
        "the controllers",
        () ->
            loop.getMonotonicNanos() >= deadlineNanos
                || (view.getMetadata().getVersion() > 0
                    && view.isMetadataCaughtUp()
                    && getClusterStatus().hasQuorum()),
        () -> call.complete(getClusterStatus()));
  }

  public void getNodeStatus(Call<NodeMessage.NodeStatus> call, int nodeId) {
    askNode(
        call,
        nodeId,
        NodeMessage.GetNodeStatus::new,
        response -> call.complete((NodeMessage.NodeStatus) response));
  }

  public void getClientTraffic(Call<NodeMessage.ClientTraffic> call, int nodeId) {
    call.runWithMetadata(
        () -> {
          if (view.getMetadata().getClusterVersion() < Versions.V4) {
            throw new IllegalStateException("Listing clients needs cluster version 4");
          }
          askNode(
              call,
              nodeId,
              NodeMessage.GetClientTraffic::new,
              response -> call.complete((NodeMessage.ClientTraffic) response));
        });
  }

  public void getNodeHealth(Call<HealthMessage.NodeHealth> call, int nodeId) {
    askNode(
        call,
        nodeId,
        HealthMessage.GetNodeHealth::new,
        response -> call.complete((HealthMessage.NodeHealth) response));
  }

  public void getGroupStates(Call<HealthMessage.GroupStates> call, int nodeId) {
    askNode(
        call,
        nodeId,
        HealthMessage.GetGroupStates::new,
        response -> call.complete((HealthMessage.GroupStates) response));
  }

  public void findProducerNames(
      Call<HealthMessage.TransactionalIdResult> call, TransactionHandle handle) {
    handle.checkCluster(session.getDescription().clusterId());
    long producerId = handle.transactionId().producerId();
    long requestId = session.createRequestId();
    call.sendRequest(
        requestId,
        GroupIds.getShardGroupId(
            Shards.getHomeShard(producerId, session.getDescription().shardCount())),
        NodeIdentity.NO_NODE,
        new HealthMessage.FindTransactionalId(requestId, producerId),
        response -> call.complete((HealthMessage.TransactionalIdResult) response));
  }

  public List<OpenTransaction> mergeOpenTransactions(List<BrokerMessage.OpenTransaction> reports) {
    return openTransactions.mergeReports(reports);
  }

  public ClusterMetadata copyMetadata() {
    return MetadataImage.createFromSnapshot(session.cluster.getMetadata().createSnapshot());
  }

  public void readMarkers(
      Call<AuditMessage.MarkerPage> call, int nodeId, int groupId, long firstIndex) {
    long requestId = session.createRequestId();
    call.sendRequest(
        requestId,
        groupId,
        nodeId,
        new AuditMessage.ReadMarkers(requestId, groupId, firstIndex),
        response -> call.complete((AuditMessage.MarkerPage) response));
  }

  public void readCommits(Call<AuditMessage.CommitPage> call, int shard, long firstIndex) {
    long requestId = session.createRequestId();
    call.sendRequest(
        requestId,
        GroupIds.getShardGroupId(shard),
        NodeIdentity.NO_NODE,
        new AuditMessage.ReadCommits(requestId, shard, firstIndex),
        response -> call.complete((AuditMessage.CommitPage) response));
  }

  public void readDecisions(
      Call<AuditMessage.DecisionStates> call, int shard, List<TransactionId> ids) {
    long requestId = session.createRequestId();
    call.sendRequest(
        requestId,
        GroupIds.getShardGroupId(shard),
        NodeIdentity.NO_NODE,
        new AuditMessage.ReadDecisions(requestId, shard, ids),
        response -> call.complete((AuditMessage.DecisionStates) response));
  }

  private void askNode(
      Call<?> call, int nodeId, LongFunction<Message> createRequest, Consumer<Message> onResponse) {
    call.runWhen(
        "the controllers",
        () -> view.getMetadata().getVersion() > 0 || hasNode(nodeId),
        () -> {
          if (!hasNode(nodeId)) {
            throw new IllegalArgumentException("The cluster has no node " + nodeId);
          }
          long requestId = session.createRequestId();
          call.sendRequest(
              requestId, GroupIds.METADATA, nodeId, createRequest.apply(requestId), onResponse);
        });
  }

  public void describeAccess(Call<AccessDescription> call) {
    call.runWithMetadata(
        () -> {
          long requestId = session.createRequestId();
          call.sendRequest(
              requestId,
              GroupIds.METADATA,
              NodeIdentity.NO_NODE,
              new DescribeAccess(requestId, view.getMetadata().getVersion()),
              response -> call.complete((AccessDescription) response));
        });
  }

  public void listOpenTransactions(Call<List<OpenTransaction>> call) {
    requestListing(
        call,
        listing -> {
          listing.checkCoverage();
          call.complete(listing.transactions());
        });
  }

  public void requestListing(Call<?> call, Consumer<OpenTransactionListing> callback) {
    // Transactions stay open while there is no quorum, so any list of brokers must then suffice.
    long deadlineNanos =
        loop.getMonotonicNanos() + new ClientTiming(view.getTiming()).getControllerSilenceNanos();
    call.runWhen(
        "the controllers",
        () -> view.isMetadataCaughtUp() || loop.getMonotonicNanos() >= deadlineNanos,
        () -> call.runWithMetadata(() -> openTransactions.requestListing(call, callback)));
  }

  /**
   * Asks the partitions before the shard: a transaction that ends in between is then seen by one of
   * them. The shard alone may not have heard of an open transaction since its last election.
   */
  public void findLatestTransaction(
      Call<Optional<TransactionHandle>> call, String transactionalId) {
    call.runWithCurrentMetadata(
        () ->
            openTransactions.requestListing(
                call,
                listing -> {
                  listing.checkCoverage();
                  // Brokers of an earlier release do not count the hidden topics' partitions.
                  summaries.requestSummary(
                      call,
                      summary -> {
                        checkPartitionsAvailable(summary);
                        requestLatestTransaction(call, transactionalId, listing.transactions());
                      });
                }));
  }

  private static void checkPartitionsAvailable(PartitionSummary summary) {
    if (summary.unavailableCount() > 0) {
      throw new VerdictException(
          ErrorCode.NO_QUORUM,
          "A partition has no leader or quorum, so an open transaction could be missed");
    }
  }

  private void requestLatestTransaction(
      Call<Optional<TransactionHandle>> call, String transactionalId, List<OpenTransaction> open) {
    int shard = Shards.getHomeShard(transactionalId, session.getDescription().shardCount());
    long requestId = session.createRequestId();
    call.sendRequest(
        requestId,
        GroupIds.getShardGroupId(shard),
        NodeIdentity.NO_NODE,
        new CoordinatorMessage.DescribeProducers(requestId, shard, transactionalId),
        response ->
            call.complete(
                ((CoordinatorMessage.ProducerDescriptions) response)
                    .producers().stream()
                        .findFirst()
                        .map(producer -> selectLatest(producer.latestTransaction(), open))
                        .map(id -> toLatestHandle(transactionalId, id))));
  }

  /** A shard links no epoch to its predecessor, whose last transaction may have committed. */
  private TransactionHandle toLatestHandle(String transactionalId, TransactionId latest) {
    if (latest.sequence() < 0) {
      throw new VerdictException(
          ErrorCode.EXPIRED,
          ("No transaction of transactional.id '%s' is known since it was last initialized, as"
                  + " epoch %d. A transaction from before that initialization may have committed")
              .formatted(transactionalId, latest.epoch()));
    }
    return Objects.requireNonNull(session.toHandle(latest));
  }

  private static TransactionId selectLatest(TransactionId known, List<OpenTransaction> open) {
    // A Kafka producer that reuses a transactional id starts at sequence 1.
    return LongStream.of(known.sequence() + 1, Math.max(1, known.sequence() + 1))
        .mapToObj(
            sequence ->
                new TransactionId(known.producerId(), known.epoch(), known.shard(), sequence))
        .filter(
            next ->
                open.stream()
                    .anyMatch(candidate -> candidate.handle().transactionId().equals(next)))
        .findFirst()
        .orElse(known);
  }

  private boolean hasNode(int nodeId) {
    return getClusterStatus().getNodeIds().contains(nodeId);
  }

  private ClusterStatus getClusterStatus() {
    return ClusterStatus.describeCluster(session.getDescription(), view);
  }

  private void requestDecision(
      Call<?> call,
      TransactionHandle handle,
      boolean resolve,
      Consumer<@Nullable Decision> onDecision) {
    TransactionId id = handle.transactionId();
    if (!resolve) {
      long requestId = session.createRequestId();
      call.sendRequest(
          requestId,
          getShardGroupId(id),
          NodeIdentity.NO_NODE,
          new CoordinatorMessage.GetNumberedStatus(requestId, id),
          response ->
              onDecision.accept(((CoordinatorMessage.TransactionStatus) response).decision()));
      return;
    }
    call.sendRequest(
        id,
        getShardGroupId(id),
        NodeIdentity.NO_NODE,
        new CoordinatorMessage.AbortTransaction(id, new int[0], AbortReason.RESOLVED),
        response ->
            onDecision.accept(((CoordinatorMessage.TransactionStatus) response).decision()));
  }

  private int getShardGroupId(TransactionId id) {
    int shardCount = session.getDescription().shardCount();
    if (id.shard() < 0 || id.shard() >= shardCount) {
      throw new IllegalArgumentException(
          "The handle names shard %d, but the cluster has %d shards"
              .formatted(id.shard(), shardCount));
    }
    return GroupIds.getShardGroupId(id.shard());
  }

  private TransactionStatus toStatus(TransactionHandle handle, @Nullable Decision decision) {
    int shard = handle.transactionId().shard();
    if (decision == null) {
      return new TransactionStatus(handle, TransactionStatus.State.OPEN, shard, 0, null, null);
    }
    long logIndex = decision.logIndex();
    return decision instanceof Decision.Abort abort
        ? new TransactionStatus(
            handle,
            TransactionStatus.State.ABORTED,
            shard,
            logIndex,
            abort.reason(),
            session.toHandle(abort.keyWinner()))
        : new TransactionStatus(
            handle, TransactionStatus.State.COMMITTED, shard, logIndex, null, null);
  }
}
