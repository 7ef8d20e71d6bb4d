package io.verdict.server.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.ReplicaId;
import io.verdict.protocol.message.AuditMessage.CommitEntry;
import io.verdict.protocol.message.AuditMessage.CommitPage;
import io.verdict.protocol.message.AuditMessage.ReadCommit;
import io.verdict.protocol.message.AuditMessage.ReadCommits;
import io.verdict.protocol.message.AuditMessage.ReadDecisions;
import io.verdict.protocol.message.BackupMessage.HoldShard;
import io.verdict.protocol.message.BackupMessage.ReleaseShard;
import io.verdict.protocol.message.CoordinatorMessage.AbandonedDeletions;
import io.verdict.protocol.message.CoordinatorMessage.AbortTransaction;
import io.verdict.protocol.message.CoordinatorMessage.CheckProducer;
import io.verdict.protocol.message.CoordinatorMessage.CloseProducer;
import io.verdict.protocol.message.CoordinatorMessage.CommitEvenIfEmpty;
import io.verdict.protocol.message.CoordinatorMessage.CommitRemainingPartitions;
import io.verdict.protocol.message.CoordinatorMessage.CommitTransaction;
import io.verdict.protocol.message.CoordinatorMessage.CommitWithDeadline;
import io.verdict.protocol.message.CoordinatorMessage.CommittedKeyHorizon;
import io.verdict.protocol.message.CoordinatorMessage.CurrentTransaction;
import io.verdict.protocol.message.CoordinatorMessage.DeletionsMarked;
import io.verdict.protocol.message.CoordinatorMessage.DescribeProducers;
import io.verdict.protocol.message.CoordinatorMessage.EpochsPropagated;
import io.verdict.protocol.message.CoordinatorMessage.FindIdleProducers;
import io.verdict.protocol.message.CoordinatorMessage.Forwardable;
import io.verdict.protocol.message.CoordinatorMessage.GetCurrentTransaction;
import io.verdict.protocol.message.CoordinatorMessage.GetKeyCoverage;
import io.verdict.protocol.message.CoordinatorMessage.GetKeyHorizon;
import io.verdict.protocol.message.CoordinatorMessage.GetNumberedStatus;
import io.verdict.protocol.message.CoordinatorMessage.GetTransactionOwner;
import io.verdict.protocol.message.CoordinatorMessage.GetTransactionStatus;
import io.verdict.protocol.message.CoordinatorMessage.GetTransactionUsage;
import io.verdict.protocol.message.CoordinatorMessage.IdleProducers;
import io.verdict.protocol.message.CoordinatorMessage.InquireOutcome;
import io.verdict.protocol.message.CoordinatorMessage.KeyCoverageReport;
import io.verdict.protocol.message.CoordinatorMessage.ListOpenEpochs;
import io.verdict.protocol.message.CoordinatorMessage.LogTime;
import io.verdict.protocol.message.CoordinatorMessage.LookupKey;
import io.verdict.protocol.message.CoordinatorMessage.LookupKeyHandle;
import io.verdict.protocol.message.CoordinatorMessage.MarkDeletions;
import io.verdict.protocol.message.CoordinatorMessage.OpenProducer;
import io.verdict.protocol.message.CoordinatorMessage.PropagateEpochs;
import io.verdict.protocol.message.CoordinatorMessage.QueryDatedKey;
import io.verdict.protocol.message.CoordinatorMessage.RefreshProducer;
import io.verdict.protocol.message.CoordinatorMessage.RegisterTransaction;
import io.verdict.protocol.message.CoordinatorMessage.ResolveDatedHandle;
import io.verdict.protocol.message.CoordinatorMessage.ResolveKey;
import io.verdict.protocol.message.CoordinatorMessage.TransactionAges;
import io.verdict.protocol.message.CoordinatorMessage.TransactionOwner;
import io.verdict.protocol.message.CoordinatorMessage.TransactionUsage;
import io.verdict.protocol.message.CoordinatorMessage.VerifyTransaction;
import io.verdict.protocol.message.DecisionReadMessage.DecisionRead;
import io.verdict.protocol.message.DecisionReadMessage.DeferralMarks;
import io.verdict.protocol.message.DecisionReadMessage.MarkHorizon;
import io.verdict.protocol.message.GatewayMessage.BacklogReport;
import io.verdict.protocol.message.GatewayMessage.ProbeBacklog;
import io.verdict.protocol.message.HealthMessage.FindTransactionalId;
import io.verdict.protocol.message.HealthMessage.TransactionalIdResult;
import io.verdict.protocol.message.LossMessage;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.timing.TransactionTiming;
import io.verdict.protocol.transaction.Limits;
import io.verdict.protocol.transaction.Shards;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.runtime.KeyValueStore;
import io.verdict.runtime.Worker;
import io.verdict.server.coordinator.decision.BrokerLinks;
import io.verdict.server.coordinator.decision.DecisionReader;
import io.verdict.server.coordinator.decision.ProducerDirectory;
import io.verdict.server.coordinator.decision.TransactionRequest;
import io.verdict.server.coordinator.decision.VoteCollector;
import io.verdict.server.coordinator.epoch.ProducerManager;
import io.verdict.server.coordinator.key.KeyManager;
import io.verdict.server.coordinator.key.KeyRequest;
import io.verdict.server.coordinator.key.KeyStoreUsage;
import io.verdict.server.coordinator.store.RequestBudgets;
import io.verdict.server.coordinator.store.ShardMemory;
import io.verdict.server.coordinator.store.ShardStore;
import io.verdict.server.liveness.FailedBrokers;
import io.verdict.server.raft.Replica;
import io.verdict.server.raft.ReplicaHost;
import io.verdict.server.raft.StateMachine;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.MessageDispatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Hosts the shards that one event loop of a controller owns, and routes requests to them. */
public final class Coordinator {
  private static final long TICK_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

  private final int shardCount;
  private final List<Shard> ownedShards = new ArrayList<>();
  private final @Nullable Shard[] shardsByNumber;
  private final RequestForwarder forwarder;
  private final BrokerLinks brokers;

  /**
   * Opens this loop's shards and registers their message handlers. It is called on the loop.
   *
   * @param initialVoters the founding membership, used only by replicas that are not yet stored
   * @param leadershipListener is given each replica that is elected or gains leadership, to
   *     announce it
   */
  public Coordinator(
      LoopContext context,
      ReplicaHost host,
      ClusterDescription description,
      List<ReplicaId> initialVoters,
      Worker.Factory workers,
      KeyValueStore.Factory stores,
      Consumer<Replica> leadershipListener,
      FailedBrokers failedBrokers,
      LossPolicy lossPolicy,
      CoordinatorConfig config) {
    shardCount = description.shardCount();
    shardsByNumber = new Shard[shardCount];
    forwarder = new RequestForwarder(context);
    brokers = new BrokerLinks(context);
    for (int number = 0; number < shardCount; number++) {
      int groupId = GroupIds.getShardGroupId(number);
      if (context.ownsGroup(groupId)) {
        ShardMemory memory = ShardMemory.divideHeap(context.memory(), config, shardCount);
        ShardStore store = new ShardStore(number, context.loop(), workers, stores, config, memory);
        Shard shard =
            host.openReplica(
                groupId,
                initialVoters,
                replica ->
                    new Shard(
                        context,
                        replica,
                        shardCount,
                        store,
                        brokers,
                        config,
                        leadershipListener,
                        lossPolicy));
        shard.onOpened();
        ownedShards.add(shard);
        shardsByNumber[number] = shard;
      }
    }
    setTargetVoters(description);
    registerTransactionHandlers(context.dispatcher());
    new VoteCollector(context, brokers).registerHandlers(failedBrokers);
    TransactionTiming timing = new TransactionTiming(context.cluster().getTiming());
    context
        .dispatcher()
        .register(
            ProbeBacklog.class,
            (broker, probe) ->
                broker.send(
                    new BacklogReport(
                        probe.messageCount(),
                        context.load().getQueueDelayNanos()
                            > timing.getCongestionDelayNanos(context.load().getUtilization()))));
    registerKeyHandlers(context.dispatcher());
    registerProducerHandlers(context.dispatcher());
    registerShardHandlers(context.dispatcher());
    registerDecisionReadHandlers(context.dispatcher());
    registerLossHandlers(context.dispatcher());
    registerHoldHandlers(context.dispatcher());
    context.cluster().addListener(new ClusterListener(context.cluster()));
    context.loop().scheduleRepeating(TICK_INTERVAL_NANOS, () -> ownedShards.forEach(Shard::onTick));
  }

  /** Returns the replicas of this loop's shards. */
  public List<Replica> getReplicas() {
    return ownedShards.stream().map(Shard::getReplica).toList();
  }

  /** Returns null unless this loop owns {@code shardNumber}. */
  public StateMachine.@Nullable ExternalState findKeyStore(int shardNumber) {
    Shard shard = getShard(shardNumber);
    return shard == null ? null : shard.getExternalState();
  }

  public KeyStoreUsage getKeyStoreUsage() {
    return ownedShards.stream()
        .map(Shard::getKeyStoreUsage)
        .reduce(KeyStoreUsage.NONE, KeyStoreUsage::addUsage);
  }

  private void registerHoldHandlers(MessageDispatcher dispatcher) {
    dispatcher.register(
        HoldShard.class,
        (connection, request) ->
            runIfLeader(
                request.shard(), leader -> leader.log().hold.startHold(connection, request)));
    dispatcher.register(
        ReleaseShard.class,
        (connection, request) ->
            runIfLeader(
                request.shard(), leader -> leader.log().hold.releaseHold(connection, request)));
  }

  private void setTargetVoters(ClusterDescription description) {
    int[] nodeIds =
        description.controllers().stream()
            .mapToInt(ClusterDescription.Controller::nodeId)
            .toArray();
    ownedShards.forEach(shard -> shard.getReplica().setTargetVoters(nodeIds));
  }

  private void registerTransactionHandlers(MessageDispatcher dispatcher) {
    dispatcher.register(
        ReadDecisions.class,
        (connection, message) ->
            routeToLeader(
                DecisionReader.isValidRequest(message),
                message.shard(),
                leader -> leader.decisions().readDecisions(connection, message),
                error -> connection.send(DecisionReader.createRefusal(message, error))));
    dispatcher.register(
        ReadCommit.class,
        (connection, message) ->
            routeToLeader(
                message.transactionId().shard() >= 0
                    && message.transactionId().shard() < shardCount,
                message.transactionId().shard(),
                leader -> leader.decisions().readCommit(connection, message),
                error -> connection.send(CommitEntry.createEmpty(message, error))));
    dispatcher.register(
        ReadCommits.class,
        (connection, message) ->
            routeToLeader(
                message.shard() >= 0 && message.shard() < shardCount,
                message.shard(),
                leader -> leader.decisions().readCommits(connection, message),
                error -> connection.send(CommitPage.createRefusal(message, error))));
    dispatcher.register(
        GetTransactionOwner.class,
        (connection, message) ->
            routeToLeader(
                message.transactionId().shard() >= 0
                    && message.transactionId().shard() < shardCount,
                message.transactionId().shard(),
                leader -> leader.directory().reportOwner(connection, message, false),
                error -> connection.send(new TransactionOwner(message.requestId(), error, ""))));
    dispatcher.register(
        CommitTransaction.class,
        (connection, message) -> routeRequest(TransactionRequest.fromMessage(connection, message)));
    dispatcher.register(
        CommitWithDeadline.class,
        (connection, message) ->
            routeRequest(
                TransactionRequest.fromCommit(
                    connection,
                    message.commit(),
                    message.keyAge(),
                    message.deadlineLogTimeMillis())));

    dispatcher.register(
        AbortTransaction.class,
        (connection, message) ->
            routeForwardable(message, TransactionRequest.fromMessage(connection, message)));
    dispatcher.register(
        GetNumberedStatus.class,
        (connection, message) ->
            routeForwardable(message, TransactionRequest.fromMessage(connection, message)));
    dispatcher.register(
        GetTransactionStatus.class,
        (connection, message) ->
            routeForwardable(message, TransactionRequest.fromMessage(connection, message)));
    dispatcher.register(
        VerifyTransaction.class,
        (connection, message) -> routeRequest(TransactionRequest.fromMessage(connection, message)));
    dispatcher.register(
        CommitEvenIfEmpty.class,
        (connection, message) -> routeRequest(TransactionRequest.fromMessage(connection, message)));
    dispatcher.register(
        GetCurrentTransaction.class,
        (connection, message) ->
            routeToLeader(
                true,
                Shards.getHomeShard(message.producerId(), shardCount),
                leader -> leader.currentTransactions().handleRequest(connection, message),
                error -> connection.send(CurrentTransaction.createEmpty(message, error))));
    dispatcher.register(
        CommitRemainingPartitions.class,
        (connection, message) -> routeRequest(TransactionRequest.fromMessage(connection, message)));
    dispatcher.register(
        RegisterTransaction.class,
        (connection, message) -> routeRequest(TransactionRequest.fromMessage(connection, message)));
    dispatcher.register(
        GetTransactionUsage.class,
        (connection, message) ->
            routeToLeader(
                true,
                message.transactionId().shard(),
                leader -> leader.currentTransactions().reportUsage(connection, message),
                error -> connection.send(new TransactionUsage(message.requestId(), error, false))));
    dispatcher.register(
        MarkDeletions.class,
        (connection, message) -> {
          Consumer<ErrorCode> responder =
              error -> connection.send(new DeletionsMarked(message.requestId(), error));
          routeToLeader(
              true,
              message.shard(),
              leader -> leader.deletions().markPartitions(message.groupIds(), responder),
              responder);
        });
    dispatcher.register(
        AbandonedDeletions.class,
        (connection, message) ->
            runIfLeader(message.shard(), leader -> leader.deletions().handleResponse(message)));
    dispatcher.register(InquireOutcome.class, this::handleInquiry);
  }

  /** An open transaction keeps its epoch open, since its timeout may exceed the idle timeout. */
  private void handleInquiry(Connection connection, InquireOutcome message) {
    TransactionId id = message.transactionId();
    routeForwardable(message, TransactionRequest.fromMessage(connection, message));

    runIfLeader(id.shard(), leader -> leader.evictor().recordInquiry(id));
  }

  private void routeForwardable(Forwardable message, TransactionRequest request) {
    routeRequest(request);
    forwardIfFollower(request.requester().connection(), request.id().shard(), message);
  }

  /** The requester is told NOT_LEADER too, so it keeps resending until an answer arrives. */
  private void forwardIfFollower(Connection connection, int shardNumber, Forwardable message) {
    Shard shard = getShard(shardNumber);
    if (shard != null && shard.getLeader() == null) {
      forwarder.forwardRequest(connection, shardNumber, message);
    }
  }

  private void routeRequest(TransactionRequest request) {
    ErrorCode error = request.getValidationError(shardCount);
    Shard shard = getShard(request.id().shard());
    if (error == ErrorCode.NONE && shard != null) {
      shard.handleRequest(request);
    } else {
      request
          .requester()
          .sendUndecided(request.id(), error == ErrorCode.NONE ? ErrorCode.NOT_LEADER : error, 0);
    }
  }

  private void registerKeyHandlers(MessageDispatcher dispatcher) {
    dispatcher.register(
        GetKeyHorizon.class,
        (connection, message) ->
            runOnShard(message.shard(), shard -> shard.reportKeyHorizon(connection, message)));
    dispatcher.register(
        CommittedKeyHorizon.class,
        (connection, message) ->
            runOnShard(message.shard(), shard -> shard.dropExpiredKeys(message)));
    dispatcher.register(
        LookupKey.class,
        (connection, message) ->
            routeKeyRequest(connection, message, KeyRequest.fromMessage(message)));
    dispatcher.register(
        ResolveKey.class,
        (connection, message) ->
            routeKeyRequest(connection, message, KeyRequest.fromMessage(message)));
    dispatcher.register(
        LookupKeyHandle.class,
        (connection, message) ->
            routeKeyRequest(connection, message, KeyRequest.fromMessage(message)));
    dispatcher.register(
        ResolveDatedHandle.class,
        (connection, message) ->
            routeKeyRequest(connection, message, KeyRequest.fromMessage(message)));
    dispatcher.register(
        QueryDatedKey.class,
        (connection, message) ->
            routeKeyRequest(connection, message, KeyRequest.fromMessage(message)));

    dispatcher.register(
        GetKeyCoverage.class,
        (connection, message) -> {
          routeToLeader(
              message.shard() >= 0 && message.shard() < shardCount,
              message.shard(),
              leader -> leader.keys().reportCoverage(connection, message),
              error -> connection.send(KeyCoverageReport.createRefusal(message, error)));
          forwardIfFollower(connection, message.shard(), message);
        });
  }

  private void routeKeyRequest(Connection connection, Forwardable message, KeyRequest request) {
    int shard = Shards.getKeyShard(request.key(), shardCount);
    routeToLeader(
        request.isValid(),
        shard,
        leader -> leader.keys().handleRequest(connection, request),
        error -> {
          connection.send(KeyManager.createRefusal(request.requestId(), error));
          if (error == ErrorCode.NOT_LEADER) {
            forwardIfFollower(connection, shard, message);
          }
        });
  }

  private void registerProducerHandlers(MessageDispatcher dispatcher) {
    dispatcher.register(
        FindTransactionalId.class,
        (connection, message) ->
            routeToLeader(
                true,
                Shards.getHomeShard(message.producerId(), shardCount),
                leader -> leader.directory().findTransactionalId(connection, message),
                error ->
                    connection.send(new TransactionalIdResult(message.requestId(), error, null))));
    dispatcher.register(
        OpenProducer.class,
        (connection, message) ->
            routeToLeader(
                isValidOpen(message),
                message.shard(),
                leader -> leader.producers().openProducer(connection, message),
                error -> connection.send(ProducerManager.createRefusal(message, error))));
    dispatcher.register(
        CheckProducer.class,
        (connection, message) ->
            routeToLeader(
                true,
                Shards.getHomeShard(message.producerId(), shardCount),
                leader -> leader.producers().checkProducer(connection, message),
                error -> connection.send(ProducerManager.createRefusal(message, error))));
    dispatcher.register(
        ListOpenEpochs.class,
        (connection, message) ->
            runIfLeader(
                message.shard(),
                leader -> leader.epochLister().handleRequest(connection, message)));
    dispatcher.register(
        CloseProducer.class,
        (connection, message) ->
            runIfLeader(
                Shards.getHomeShard(message.producerId(), shardCount),
                leader -> leader.producers().closeProducer(connection, message)));
    dispatcher.register(RefreshProducer.class, this::refreshProducer);
    dispatcher.register(
        DescribeProducers.class,
        (connection, message) ->
            routeToLeader(
                message.shard() >= 0 && message.shard() < shardCount,
                message.shard(),
                leader -> leader.directory().describeProducers(connection, message),
                error -> connection.send(ProducerDirectory.createRefusal(message, error))));
  }

  private boolean isValidOpen(OpenProducer message) {
    String transactionalId = message.transactionalId();
    return transactionalId == null
        ? message.shard() >= 0 && message.shard() < shardCount
        : Limits.isValidKey(transactionalId)
            && Shards.getHomeShard(transactionalId, shardCount) == message.shard();
  }

  private void refreshProducer(Connection connection, RefreshProducer message) {
    Shard shard = getShard(message.shard());
    if (shard != null) {
      connection.send(new LogTime(message.shard(), shard.getLogTimeMillis()));
      runIfLeader(
          message.shard(),
          leader -> {
            leader.evictor().refreshProducer(message);
            leader.directory().recordClientId(connection, message);
          });
    }
  }

  private void registerShardHandlers(MessageDispatcher dispatcher) {
    dispatcher.register(
        TransactionAges.class,
        (connection, message) ->
            runOnShard(message.shard(), shard -> shard.orphanedTransactions.mergeAges(message)));
    dispatcher.register(
        PropagateEpochs.class,
        (connection, message) ->
            routeToLeader(
                true,
                message.shard(),
                leader -> leader.propagator().importChanges(connection, message),
                error -> {}));
    dispatcher.register(
        EpochsPropagated.class,
        (connection, message) ->
            runIfLeader(
                message.homeShard(), leader -> leader.propagator().handleAcknowledgement(message)));
    dispatcher.register(
        FindIdleProducers.class,
        (connection, message) ->
            runIfLeader(
                message.shard(),
                leader -> leader.evictor().findIdleProducers(connection, message)));
    dispatcher.register(
        IdleProducers.class,
        (connection, message) ->
            runIfLeader(
                message.homeShard(), leader -> leader.evictor().handleIdleProducers(message)));
  }

  private void registerDecisionReadHandlers(MessageDispatcher dispatcher) {
    dispatcher.register(
        DecisionRead.class,
        (connection, message) ->
            runOnShard(message.shard(), shard -> shard.serveDecisionRead(connection, message)));
    dispatcher.register(
        DeferralMarks.class,
        (connection, message) ->
            runOnShard(
                message.shard(), shard -> shard.deferralMarker.handleMarks(connection, message)));
    dispatcher.register(
        MarkHorizon.class,
        (connection, message) ->
            runOnShard(message.shard(), shard -> shard.deferralMarker.handleHorizon(message)));
  }

  private void registerLossHandlers(MessageDispatcher dispatcher) {
    dispatcher.register(
        LossMessage.GetLoss.class,
        (connection, message) ->
            routeLossRequest(
                connection, message.requestId(), message.shard(), OptionalLong.empty()));
    dispatcher.register(
        LossMessage.AcknowledgeLoss.class,
        (connection, message) ->
            routeLossRequest(
                connection,
                message.requestId(),
                message.shard(),
                OptionalLong.of(message.lossId())));
    dispatcher.register(
        LossMessage.DeclareKeyCutover.class,
        (connection, message) ->
            routeToLeader(
                message.shard() >= 0 && message.shard() < shardCount && message.ageMillis() >= 0,
                message.shard(),
                leader -> leader.cutovers().handleRequest(connection, message),
                error ->
                    connection.send(new LossMessage.LossStatus(message.requestId(), error, null))));
    dispatcher.register(
        LossMessage.ReportRollback.class,
        (connection, message) ->
            runOnShard(message.shard(), shard -> shard.handleRollback(connection, message)));
  }

  private void routeLossRequest(
      Connection connection, long requestId, int shard, OptionalLong acknowledgedLossId) {
    routeToLeader(
        shard >= 0 && shard < shardCount,
        shard,
        leader -> leader.losses().handleRequest(connection, requestId, acknowledgedLossId),
        error -> connection.send(new LossMessage.LossStatus(requestId, error, null)));
  }

  private void runOnShard(int shardNumber, Consumer<Shard> handler) {
    Shard shard = getShard(shardNumber);
    if (shard != null) {
      handler.accept(shard);
    }
  }

  private void routeToLeader(
      boolean valid,
      int shardNumber,
      Consumer<ShardLeader> handler,
      Consumer<ErrorCode> onRefusal) {
    ShardLeader leader = getLeader(shardNumber);
    if (valid && leader != null) {
      handler.accept(leader);
    } else if (!valid
        || !holdIfElected(
            shardNumber, () -> routeToLeader(true, shardNumber, handler, onRefusal))) {
      onRefusal.accept(valid ? ErrorCode.NOT_LEADER : ErrorCode.INVALID_REQUEST);
    }
  }

  private boolean holdIfElected(int shardNumber, Runnable request) {
    Shard shard = getShard(shardNumber);
    return shard != null && shard.holdIfElected(RequestBudgets.QUERY_BYTES, request);
  }

  private void runIfLeader(int shardNumber, Consumer<ShardLeader> handler) {
    ShardLeader leader = getLeader(shardNumber);
    if (leader != null) {
      handler.accept(leader);
    }
  }

  private @Nullable ShardLeader getLeader(int shardNumber) {
    Shard shard = getShard(shardNumber);
    return shard == null ? null : shard.getLeader();
  }

  private @Nullable Shard getShard(int number) {
    return number >= 0 && number < shardCount ? shardsByNumber[number] : null;
  }

  private final class ClusterListener implements ClusterView.Listener {
    private final ClusterView cluster;

    ClusterListener(ClusterView cluster) {
      this.cluster = cluster;
    }

    @Override
    public void onRouteChange(int groupId) {
      int changedShard = GroupIds.getShard(groupId);
      if (changedShard >= 0 && changedShard < shardCount) {
        for (int number = 0; number < shardCount; number++) {
          runIfLeader(number, leader -> leader.propagator().onRouteChange(changedShard));
        }
      }
    }

    @Override
    public void onMetadataChange(int[] changedGroupIds) {
      if (!ownedShards.isEmpty()) {
        brokers.openConnections();
      }
      ClusterDescription description = cluster.getDescription();
      if (description != null) {
        setTargetVoters(description);
      }
    }
  }
}
