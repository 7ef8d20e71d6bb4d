package io.verdict.server.coordinator;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.message.EvidenceMessage.ReadEvidence;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.raft.LogReader;
import io.verdict.server.raft.Replica;
import io.verdict.server.raft.StateMachine;
import io.verdict.server.runtime.LoopContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** This node's replica of one shard of the state log. */
final class Shard implements StateMachine {

  final DeferralMarker deferralMarker;
  private final EvidenceServer evidenceServer;
  private final LoopContext context;
  private final Replica replica;
  private final ShardStore store;
  private final BrokerLinks brokers;
  private final CoordinatorConfig config;
  private final Consumer<Replica> leadershipListener;
  private final @Nullable RestorePoint restorePoint;
  private ShardState state;
  private @Nullable ShardLeader leader;

  /** The requests that arrived between this replica's election and its first commit. */
  private List<Runnable> heldRequests = new ArrayList<>();

  /** The entry with which this leader declares a restore before it serves, or 0. */
  private long declarationIndex;

  Shard(
      LoopContext context,
      Replica replica,
      int shardCount,
      ShardStore store,
      BrokerLinks brokers,
      CoordinatorConfig config,
      Consumer<Replica> leadershipListener,
      @Nullable RestorePoint restorePoint) {
    this.restorePoint = restorePoint;
    this.leadershipListener = leadershipListener;
    this.context = context;
    this.replica = replica;
    this.store = store;
    this.brokers = brokers;
    this.config = config;
    this.state =
        new ShardState(GroupIds.getShard(replica.getGroupId()), shardCount, store, new byte[0]);
    this.deferralMarker = new DeferralMarker(context.identity().nodeId(), replica, () -> state);
    this.evidenceServer = new EvidenceServer(replica, deferralMarker);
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
    if (leader != null) {
      leader.transactions().handleRequest(request);
      return;
    }
    if (holdIfElected(() -> handleRequest(request))) {
      return;
    }

    // A decision is final, so any replica may serve it. Its absence here proves nothing.
    TransactionId id = request.id();
    ProducerEpoch epoch = state.getOpenEpoch(id.producerId(), id.epoch());
    boolean readable =
        epoch != null
            && request.getAccessError(epoch.getPrincipal(), context.authorizer()) == ErrorCode.NONE;
    Decision decision = epoch != null && readable ? epoch.getHeapDecision(id.sequence()) : null;
    if (decision != null) {
      DecisionResponder.sendAppliedDecision(request, decision, store, getLogTimeMillis());
    } else {
      request.requester().sendUndecided(id, ErrorCode.NOT_LEADER, getLogTimeMillis());
    }
  }

  void readEvidence(Connection connection, ReadEvidence request) {
    evidenceServer.readEvidence(connection, request, state);
  }

  /** Returns whether {@code request} is held, to run again once this replica serves or fails to. */
  boolean holdIfElected(Runnable request) {
    return isAwaitingFirstCommit()
        && heldRequests.size() < config.maxPendingRequests()
        && heldRequests.add(request);
  }

  private boolean isAwaitingFirstCommit() {
    return leader == null && replica.getLeaderId() == context.identity().nodeId();
  }

  private void releaseHeldRequests() {
    if (!heldRequests.isEmpty() && !isAwaitingFirstCommit()) {
      List<Runnable> requests = heldRequests;
      heldRequests = new ArrayList<>();
      requests.forEach(Runnable::run);
    }
  }

  void onTick() {
    releaseHeldRequests();
    deferralMarker.onTick();
    store.setLogBaseIndex(replica.getLogReader().getBaseIndex());
    store.submitBatchIfIdle();
    if (leader != null) {
      leader.onTick();
    }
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
    state.applyEntry(index, StateLogEntry.decodePayload(payload));
    if (leader != null) {
      leader.onEntryApplied(index);
    } else if (index == declarationIndex && replica.isLeader() && replica.getTerm() == term) {
      onLeadershipGained();
    }
  }

  @Override
  public byte[] createRecoveryCommand() {
    // Log time must not fall below that of the entries that are not applied yet.
    long logTimeMillis = getLogTimeMillis();
    for (long index = replica.getAppliedIndex() + 1; index <= replica.getLastIndex(); index++) {
      LogEntry entry = Objects.requireNonNull(replica.getLogReader().getCachedEntry(index));
      if (entry.type() == LogEntry.Type.COMMAND) {
        logTimeMillis = StateLogEntry.decodePayload(entry.payload()).logTimeMillis();
      }
    }
    if (!state.getTimeline().hasClusterVersion2(context.cluster().getMetadata())) {
      return new StateLogEntry(logTimeMillis, 0, 0, List.of(new StateRecord.RecoverShard()))
          .encodePayload();
    }
    return createLossCommand(logTimeMillis);
  }

  private byte[] createLossCommand(long lastLogTimeMillis) {
    long wallClockMillis =
        Math.max(
            context.loop().getWallClockMillis(),
            restorePoint == null ? 0 : restorePoint.backupWallClockMillis());
    StateRecord.DeclareLoss record =
        new StateRecord.DeclareLoss(replica.getTerm(), wallClockMillis);
    return Timeline.createLossEntry(lastLogTimeMillis, record, context.loop().getRandom())
        .encodePayload();
  }

  @Override
  public byte[] createSnapshot() {
    return state.createSnapshot();
  }

  @Override
  public void restoreSnapshot(long index, byte[] snapshot) {
    onLeadershipLost();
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

  /** Announces the leader now, so that the resent requests travel while its first entry does. */
  @Override
  public void onElected() {
    store.prefetchFilters();
    leadershipListener.accept(replica);
  }

  @Override
  public void onLeadershipGained() {
    onLeadershipLost();
    deferralMarker.onLeadershipGained();
    if (restorePoint != null
        && !restorePoint.isDeclared(replica.getGroupId(), state.getTimeline())) {
      declarationIndex = replica.appendEntry(createLossCommand(getLogTimeMillis()));
      return;
    }
    leader = ShardLeader.startTerm(context, replica, state, store, brokers, deferralMarker, config);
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
