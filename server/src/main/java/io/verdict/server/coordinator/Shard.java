package io.verdict.server.coordinator;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage.CommittedKeyHorizon;
import io.verdict.protocol.message.CoordinatorMessage.GetKeyHorizon;
import io.verdict.protocol.message.DecisionReadMessage.DecisionRead;
import io.verdict.protocol.message.LossMessage;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.timing.ElectionTiming;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.decision.BrokerLinks;
import io.verdict.server.coordinator.decision.DecisionReadServer;
import io.verdict.server.coordinator.decision.DecisionResponder;
import io.verdict.server.coordinator.decision.DeferralMarker;
import io.verdict.server.coordinator.decision.OrphanedTransactions;
import io.verdict.server.coordinator.decision.Requester;
import io.verdict.server.coordinator.decision.TransactionRequest;
import io.verdict.server.coordinator.format.ProducerEpoch;
import io.verdict.server.coordinator.format.StateLogEntry;
import io.verdict.server.coordinator.key.KeyStoreUsage;
import io.verdict.server.coordinator.state.ShardState;
import io.verdict.server.coordinator.store.ShardStore;
import io.verdict.server.coordinator.store.StoreScanner;
import io.verdict.server.raft.LogReader;
import io.verdict.server.raft.Replica;
import io.verdict.server.raft.StateMachine;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.MemoryBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** This node's replica of one shard of the state log. */
final class Shard implements StateMachine {

  final DeferralMarker deferralMarker;
  final OrphanedTransactions orphanedTransactions;
  private final DecisionReadServer decisionReadServer;
  private final LoopContext context;
  private final Replica replica;
  private final ShardStore store;
  private final BrokerLinks brokers;
  private final CoordinatorConfig config;
  private final Consumer<Replica> leadershipListener;
  private final LossDeclarer lossDeclarer;
  private final EpochAccount epochAccount;
  private ShardState state;
  private @Nullable ShardLeader leader;

  /** Decides between this replica's election and its first commit, and then becomes the leader. */
  private @Nullable ElectedLeader electedLeader;

  /** The term in which this replica requests votes, or 0. */
  private long candidateTerm;

  private long candidacyEndNanos;

  /** The requests that arrived between this replica's candidacy and its first commit. */
  private List<Runnable> heldRequests = new ArrayList<>();

  /** The entry with which this leader declares a loss or a generation before it serves, or 0. */
  private long declarationIndex;

  private long appliedTerm;
  private @Nullable ReplicaStart start;

  Shard(
      LoopContext context,
      Replica replica,
      int shardCount,
      ShardStore store,
      BrokerLinks brokers,
      CoordinatorConfig config,
      Consumer<Replica> leadershipListener,
      LossPolicy lossPolicy) {
    this.lossDeclarer = new LossDeclarer(context, replica, lossPolicy);
    this.leadershipListener = leadershipListener;
    this.context = context;
    orphanedTransactions = new OrphanedTransactions(context, replica.getGroupId());
    this.replica = replica;
    this.store = store;
    this.epochAccount = new EpochAccount(store.memory.openProducers());
    this.brokers = brokers;
    this.config = config;
    this.state =
        new ShardState(GroupIds.getShard(replica.getGroupId()), shardCount, store, new byte[0]);
    this.deferralMarker = new DeferralMarker(context.identity().nodeId(), replica, () -> state);
    this.decisionReadServer = new DecisionReadServer(replica, deferralMarker);
  }

  Replica getReplica() {
    return replica;
  }

  @Nullable ShardLeader getLeader() {
    return leader;
  }

  long getLogTimeMillis() {
    return state.getLogTimeMillis();
  }

  KeyStoreUsage getKeyStoreUsage() {
    return KeyStoreUsage.estimateUsage(store.getStoredBytes(), state.getKeysPerDay(), config);
  }

  void handleRequest(TransactionRequest request) {
    Decision settled = state.findSettledDecision(request.id());
    if (settled != null && request.requester() instanceof Requester.Partition partition) {
      partition.sendDecision(request.id(), settled, getLogTimeMillis());
      return;
    }
    if (leader != null) {
      leader.transactions().handleRequest(request);
      return;
    }
    if (electedLeader != null && electedLeader.canDecide(request, state)) {
      electedLeader.leader().transactions().handleRequest(request);
      return;
    }
    if (holdIfElected(request.getSizeBytes(), () -> handleRequest(request))) {
      return;
    }

    // A decision is final, so any replica may serve it. Its absence here proves nothing.
    TransactionId id = request.id();
    ProducerEpoch epoch = state.getOpenEpoch(id.producerId(), id.epoch());
    boolean readable =
        epoch != null
            && request.getAccessError(epoch.getPrincipal(), context.authorizer()) == ErrorCode.NONE;
    Decision decision = epoch != null && readable ? epoch.getHeapDecision(id.sequence()) : null;
    // The first entry of the current term may withhold the decisions that precede it.
    if (decision != null && appliedTerm == replica.getTerm()) {
      DecisionResponder.sendAppliedDecision(request, decision, store, getLogTimeMillis());
    } else {
      request.requester().sendUndecided(id, ErrorCode.NOT_LEADER, getLogTimeMillis());
    }
  }

  /** Called once the replica has applied the entries that it recovered as committed. */
  void onOpened() {
    start =
        new ReplicaStart(
            context.loop(),
            context.loop().getMonotonicNanos(),
            state.getLossHistory().getWallClockMillis(),
            UnappliedTail.readTail(replica, state).createWithholding());
  }

  /** Answers only once no declaration is missing. The reporter asks again. */
  void handleRollback(Connection connection, LossMessage.ReportRollback report) {
    if (leader == null || start == null || !replica.isLeader()) {
      return;
    }
    if (start.isRollbackUndeclared(report.run(), state.getLossHistory())) {
      onLeadershipLost();
      declarationIndex =
          replica.appendEntry(
              lossDeclarer.createCommand(
                  state,
                  start.provenWallClockMillis(),
                  start.createWithholding(replica.getLastIndex()),
                  /* settlement= */ null));
    } else {
      connection.send(
          new LossMessage.RollbackHandled(report.shard(), report.run().incarnationId()));
    }
  }

  void serveDecisionRead(Connection connection, DecisionRead request) {
    // The declaration may withdraw the commits that precede it.
    if (!lossDeclarer.isRestoreUndeclared(state)) {
      decisionReadServer.serveDecisionRead(connection, request, state);
    }
  }

  /** Returns whether {@code request} is held, to run again once this replica serves or fails to. */
  boolean holdIfElected(int sizeBytes, Runnable request) {
    MemoryBudget budget = store.memory.requests().commits();
    if (!isAwaitingFirstCommit() || !budget.tryReserveBytes(sizeBytes)) {
      return false;
    }
    heldRequests.add(
        () -> {
          budget.releaseBytes(sizeBytes);
          request.run();
        });
    return true;
  }

  private boolean isAwaitingFirstCommit() {
    return replica.getLeaderId() == NodeIdentity.NO_NODE
        ? replica.getTerm() == candidateTerm
            && context.loop().getMonotonicNanos() < candidacyEndNanos
        : leader == null && replica.getLeaderId() == context.identity().nodeId();
  }

  private void releaseHeldRequests() {
    List<Runnable> requests = heldRequests;
    heldRequests = new ArrayList<>();
    requests.forEach(Runnable::run);
  }

  void onTick() {
    if (electedLeader != null && !electedLeader.leader().log().isTermCurrent()) {
      discardElectedLeader();
    }
    if (!heldRequests.isEmpty() && !isAwaitingFirstCommit()) {
      releaseHeldRequests();
    }
    if (leader == null && declarationIndex == 0 && replica.isLeader()) {
      onLeadershipGained();
    }
    deferralMarker.onTick();
    epochAccount.updateSize(state);
    store.setLogBaseIndex(replica.getLogReader().getBaseIndex());
    if (leader != null) {
      // Few commits need a read, and those should not be the first to find a stall.
      store.probeReads();
    }
    store.submitBatchIfIdle();
    if (leader != null) {
      leader.onTick();
    }
    orphanedTransactions.onTick(
        state.getRegistry(),
        id -> {
          if (leader != null) {
            leader.transactions().abortOrphanedTransaction(id);
          }
        });
    deleteOldSegments();
  }

  private void deleteOldSegments() {
    List<LogReader.Segment> segments = replica.getLogReader().getSegments();
    if (segments.get(segments.size() - 1).sizeBytes() >= config.logRetentionBytes()) {
      replica.getLogReader().rollSegment();
    }
    long retainedBytes = 0;
    for (int index = segments.size() - 1; index > 0; index--) {
      retainedBytes += segments.get(index).sizeBytes();
      if (retainedBytes >= config.logRetentionBytes()) {
        replica.getLogReader().deleteSegmentsThrough(segments.get(index).baseIndex());
        return;
      }
    }
  }

  @Override
  public void applyEntry(long index, long term, byte[] payload) {
    if (leader != null && leader.log().getTerm() != term) {
      onLeadershipLost();
    }
    appliedTerm = term;
    state.applyEntry(index, StateLogEntry.decodePayload(payload));
    if (leader != null) {
      leader.onEntryApplied(index);
    } else if (index == declarationIndex && replica.isLeader() && replica.getTerm() == term) {
      onLeadershipGained();
    }
  }

  @Override
  public byte @Nullable [] createFirstCommand() {
    return lossDeclarer.isRestoreUndeclared(state)
        ? lossDeclarer.createRestoreCommand(state)
        : null;
  }

  @Override
  public byte[] createSnapshot() {
    return state.createSnapshot();
  }

  @Override
  public void restoreSnapshot(long index, byte[] snapshot) {
    onLeadershipLost();
    discardElectedLeader();
    state = new ShardState(state.getShard(), state.getShardCount(), store, snapshot);
    // The snapshot may include changes of membership.
    deferralMarker.raiseHorizon();
  }

  @Override
  public void onMembershipCommitted() {
    deferralMarker.raiseHorizon();
  }

  @Override
  public void onLeaderConnection(Connection connection) {
    deferralMarker.onLeaderConnection(connection);
  }

  /** The refused entries carry the key horizon, which may free the disk. */
  @Override
  public void onAppendWithoutSpace(Connection leaderConnection) {
    if (leaderConnection.isOpen()) {
      leaderConnection.send(new GetKeyHorizon(state.getShard(), replica.getTerm()));
    }
  }

  void reportKeyHorizon(Connection connection, GetKeyHorizon request) {
    connection.send(
        new CommittedKeyHorizon(
            request.shard(),
            request.term(),
            state.getKeyHorizonMillis(),
            state.getLastEntryIndex(),
            state.getLogTimeMillis()));
  }

  void dropExpiredKeys(CommittedKeyHorizon horizon) {
    if (horizon.term() != replica.getTerm()) {
      return;
    }
    store.expireCopy(
        horizon.keyHorizonMillis(),
        new StoreScanner.AppliedEntry(horizon.appliedIndex(), horizon.logTimeMillis()));
    // With an empty loss history a recovery may declare no loss, which dropExpiredKeys relies on.
    if (!state.getLossHistory().isEmpty()) {
      store.dropExpiredKeys(horizon.keyHorizonMillis());
    }
  }

  /** Announces the candidate, so that the resent requests travel while the votes do. */
  @Override
  public void onCandidacy() {
    candidateTerm = replica.getTerm();
    // A node that is told of the candidacy then sends no second copy to the elected leader.
    candidacyEndNanos =
        context.loop().getMonotonicNanos()
            + 2 * new ElectionTiming(context.cluster().getTiming()).getCandidacyTimeoutNanos();
    store.prefetchFilters();
    leadershipListener.accept(replica);
  }

  /** Lets the first decisions share a quorum round with the term's first entry. */
  @Override
  public void onElected() {
    candidateTerm = 0;
    discardElectedLeader();
    leadershipListener.accept(replica);
    UnappliedTail tail = UnappliedTail.readTail(replica, state);
    if (ElectedLeader.canFollow(tail)
        && !lossDeclarer.isRestoreUndeclared(state)
        && !lossDeclarer.isGenerationUndeclared(state)
        && !replica.isDiskFull()) {
      electedLeader = ElectedLeader.createForTail(startTerm(tail.logTimeMillis()), tail);
      context.loop().runBeforeFlush(this::releaseHeldRequests);
    }
  }

  private ShardLeader startTerm(long logTimeMillis) {
    return ShardLeader.startTerm(
        context, replica, state, store, brokers, deferralMarker, config, logTimeMillis);
  }

  private void discardElectedLeader() {
    if (electedLeader != null) {
      electedLeader.leader().log().endTerm();
      electedLeader = null;
    }
  }

  @Override
  public void onLeadershipGained() {
    onLeadershipLost();
    deferralMarker.onLeadershipGained();
    if (lossDeclarer.isRestoreUndeclared(state)) {
      declarationIndex = replica.appendEntry(lossDeclarer.createRestoreCommand(state));
      return;
    }
    if (lossDeclarer.isGenerationUndeclared(state)) {
      declarationIndex = replica.appendEntry(lossDeclarer.createGenerationCommand(state));
      return;
    }
    leader = electedLeader != null ? electedLeader.leader() : startTerm(state.getLogTimeMillis());
    electedLeader = null;
    leader.propagator().advancePropagation();
    leadershipListener.accept(replica);
    context.loop().runBeforeFlush(this::releaseHeldRequests);
  }

  @Override
  public void onLeadershipLost() {
    declarationIndex = 0;
    if (leader != null) {
      leader.log().endTerm();
      leader = null;
    }
  }

  @Override
  public ExternalState getExternalState() {
    return store;
  }
}
