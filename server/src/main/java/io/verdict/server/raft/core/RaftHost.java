package io.verdict.server.raft.core;

import static java.math.RoundingMode.CEILING;
import static java.util.Objects.requireNonNull;

import com.google.common.math.IntMath;
import io.verdict.protocol.InvariantViolation;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.ReplicaId;
import io.verdict.protocol.message.HealthMessage.LedGroup;
import io.verdict.protocol.message.RaftMessage;
import io.verdict.protocol.message.RaftMessage.Append;
import io.verdict.protocol.message.RaftMessage.AppendBatch;
import io.verdict.protocol.message.RaftMessage.AppendBatchResponse;
import io.verdict.protocol.message.RaftMessage.GroupMessage;
import io.verdict.protocol.message.RaftMessage.Heartbeat;
import io.verdict.protocol.message.RaftMessage.HeartbeatResponse;
import io.verdict.protocol.message.RaftMessage.ReplicaMissing;
import io.verdict.protocol.message.RaftMessage.RetainLog;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.metadata.Impairment;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.timing.ReplicationTiming;
import io.verdict.runtime.Prefetcher;
import io.verdict.server.raft.GroupLog;
import io.verdict.server.raft.LogStore;
import io.verdict.server.raft.Member;
import io.verdict.server.raft.Membership;
import io.verdict.server.raft.PositionRecorder;
import io.verdict.server.raft.RaftConfig;
import io.verdict.server.raft.Replica;
import io.verdict.server.raft.ReplicaHost;
import io.verdict.server.raft.Snapshot;
import io.verdict.server.raft.SnapshotContent;
import io.verdict.server.raft.StateMachine;
import io.verdict.server.raft.health.HealthContext;
import io.verdict.server.raft.health.PeerMonitor;
import io.verdict.server.raft.transfer.CatchUpThrottle;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.LoopLoad;
import io.verdict.server.runtime.LossMeter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Runs the replicas of one event loop over its log store and connections.
 *
 * <p>Work follows traffic. A replica is flushed at the end of an iteration only if it asked to be,
 * and is polled only while it has unfinished work; an idle partition costs nothing.
 */
public final class RaftHost implements ReplicaHost, HealthContext {

  private final LoopContext context;
  private final LogStore store;
  private final PositionRecorder positionRecorder;
  private final RaftConfig config;
  private final ReplicationTiming timing;
  private final CatchUpThrottle throttle;
  private final PeerMonitor peerMonitor;
  private final SharedConnections sharedConnections;
  private final BatchReceiver batchReceiver;
  private final Map<Integer, GroupLog> unopenedLogs = new TreeMap<>();
  private final Int2ObjectHashMap<RaftReplica> replicas = new Int2ObjectHashMap<>();
  private final List<RaftReplica> electedReplicas = new ArrayList<>();
  private final Map<Connection, PeerLink> links = new LinkedHashMap<>();

  /** Outlives the links, so that a new leader knows at once which followers are full. */
  private final Set<Connection> fullPeerConnections = new HashSet<>();

  private final ArrayDeque<RaftReplica> flushQueue = new ArrayDeque<>();
  private final ArrayDeque<RaftReplica> pollQueue = new ArrayDeque<>();
  private final ArrayDeque<SyncWaiter> syncWaiters = new ArrayDeque<>();
  private final Prefetcher prefetcher = new Prefetcher();
  private final Runnable flushTask = this::flushReplicas;
  private LongSupplier otherLoopStallSource = () -> 0;
  private int leaderPriority;
  private Supplier<List<LoopLoad>> nodeLoadsSource = () -> List.of(getLoad());
  private IntPredicate targetAgreement = nodeId -> true;
  private @Nullable LossMeter lossMeter;
  private boolean flushScheduled;
  private boolean extraPollScheduled;
  private boolean diskStalled;
  private boolean stopping;
  private long completedSyncNumber = -1;
  private long electionCount;
  private long uncommittedBytes;
  private long excessHeapBytes;

  private record SyncWaiter(long syncNumber, @Nullable RaftReplica replica, Runnable action) {}

  /** Must be called on the context's event loop. */
  public RaftHost(
      LoopContext context, LogStore store, PositionRecorder positionRecorder, RaftConfig config) {
    this.context = context;
    this.store = store;
    this.positionRecorder = positionRecorder;
    this.config = config;
    timing = new ReplicationTiming(context.cluster().getTiming());
    context.background().setDiskDelaySource(store::getMeanQueueDelayNanos);
    throttle =
        new CatchUpThrottle(
            context.loop(),
            context.background(),
            store::getMeanQueueDelayNanos,
            config.catchUpBytesPerSecond());
    peerMonitor = new PeerMonitor(this);
    sharedConnections = new SharedConnections(getNodeId());
    batchReceiver = new BatchReceiver(this);
    store.getLogs().forEach(log -> unopenedLogs.put(log.getGroupId(), log));
    store.setSyncListener(this::completeSyncs);
    context.dispatcher().register(RaftMessage.class, this::handleMessage);
    context.dispatcher().addOpenListener(this::handleOpen);
    context.dispatcher().addCloseListener((connection, reason) -> handleClose(connection));
    context.loop().scheduleRepeating(POLL_INTERVAL_NANOS, this::poll);
  }

  @Override
  public int[] getStoredGroupIds() {
    return store.getLogs().stream().mapToInt(GroupLog::getGroupId).sorted().toArray();
  }

  @Override
  public <T extends StateMachine> T openReplica(
      int groupId, List<ReplicaId> initialVoters, Function<Replica, T> factory) {
    InvariantViolation.check(!replicas.containsKey(groupId), "Already open: groupId=%d", groupId);
    GroupLog storage = unopenedLogs.remove(groupId);
    if (storage == null) {
      storage = store.createLog(groupId, createInitialSnapshot(initialVoters));
    }
    RaftReplica replica = new RaftReplica(this, storage);
    T stateMachine = factory.apply(replica);
    replicas.put(groupId, replica);
    if (!GroupIds.isPartition(groupId)) {
      electedReplicas.add(replica);
    }
    replica.open(stateMachine);
    peerMonitor.invalidatePeers();
    return stateMachine;
  }

  private Snapshot createInitialSnapshot(List<ReplicaId> initialVoters) {
    long generation =
        initialVoters.contains(new ReplicaId(getNodeId(), getDirectoryId()))
            ? Member.FOUNDING_GENERATION
            : getLoop().getRandom().nextLong(1, Long.MAX_VALUE);
    Membership membership =
        new Membership(initialVoters.stream().map(Member::createFounder).toList(), List.of());
    return new Snapshot(0, 0, SnapshotContent.encode(generation, membership, new byte[0]));
  }

  @Override
  public void deleteReplica(int groupId) {
    if (closeReplica(groupId) || unopenedLogs.remove(groupId) != null) {
      store.deleteLog(groupId);
    }
  }

  @Override
  public void archiveReplica(int groupId, String directory, Runnable onDeleted) {
    InvariantViolation.check(closeReplica(groupId), "Not open: groupId=%d", groupId);
    store.archiveLog(groupId, directory, onDeleted);
  }

  /** Returns whether the replica was open. */
  private boolean closeReplica(int groupId) {
    RaftReplica replica = replicas.remove(groupId);
    if (replica != null) {
      electedReplicas.remove(replica);
      replica.close();
      peerMonitor.invalidatePeers();
    }
    return replica != null;
  }

  @Override
  public @Nullable Replica getReplica(int groupId) {
    return replicas.get(groupId);
  }

  @Override
  public PeerMonitor getPeerMonitor() {
    return peerMonitor;
  }

  @Override
  public Collection<RaftReplica> getReplicas() {
    return replicas.values();
  }

  /** Returns how many elections the replicas of this loop have won since the node started. */
  public long getElectionCount() {
    return electionCount;
  }

  /**
   * Injects a fault: every elected leader on this loop stops leading without a handover, and does
   * not campaign in the election that follows.
   */
  public void deposeLeaders() {
    for (RaftReplica replica : electedReplicas) {
      getLoop().runBeforeFlush(replica.getElection()::deposeLeader);
    }
  }

  /** Returns the controllers that this loop's elected groups judge unfit to lead, by node id. */
  public List<Impairment> getControllerImpairments() {
    Map<Integer, Impairment> impairments = new TreeMap<>();
    for (RaftReplica replica : electedReplicas) {
      for (Impairment impairment : replica.getElection().getHealth().getImpairments()) {
        impairments.putIfAbsent(impairment.nodeId(), impairment);
      }
    }
    return List.copyOf(impairments.values());
  }

  public void setLeaderPriority(int priority) {
    leaderPriority = priority;
  }

  @Override
  public int getLeaderPriority() {
    return leaderPriority;
  }

  /** Sets the source of the time for which another event loop of this node has been stalled. */
  public void setOtherLoopStallSource(LongSupplier source) {
    otherLoopStallSource = source;
  }

  /** Sets the source of the loads of all event loops of this node. */
  public void setNodeLoadsSource(Supplier<List<LoopLoad>> source) {
    nodeLoadsSource = source;
  }

  @Override
  public List<LoopLoad> listNodeLoads() {
    return nodeLoadsSource.get();
  }

  @Override
  public LoopLoad getLoad() {
    return context.load();
  }

  /** Sets the test of whether a node has the same target voters for the elected groups. */
  public void setTargetAgreement(IntPredicate agreement) {
    targetAgreement = agreement;
  }

  boolean agreesOnTargets(Member voter) {
    return targetAgreement.test(voter.nodeId());
  }

  @Override
  public int getLossPerMille() {
    if (lossMeter == null) {
      lossMeter = new LossMeter(getLoop(), timing);
    }
    return lossMeter.getLossPerMille();
  }

  @Override
  public long getOtherLoopStallNanos() {
    return otherLoopStallSource.getAsLong();
  }

  /** The groups that a loop leads with a quorum, and how many of them lack a caught-up voter. */
  public record LeaderCounts(int servingCount, int underReplicatedCount) {}

  public LeaderCounts countLeaders() {
    List<LedGroup> groups = listLedGroups();
    return new LeaderCounts(
        groups.size(), (int) groups.stream().filter(group -> !group.fullyReplicated()).count());
  }

  /** Returns the groups that this loop leads with a quorum. */
  public List<LedGroup> listLedGroups() {
    List<LedGroup> groups = new ArrayList<>();
    for (RaftReplica replica : replicas.values()) {
      if (replica.hasQuorum()) {
        groups.add(
            new LedGroup(
                replica.getGroupId(), requireNonNull(replica.getLeader()).isFullyReplicated()));
      }
    }
    return groups;
  }

  /** Returns whether all loops of this node lead over twice its even share of the shards. */
  boolean leadsOverTwiceItsShare() {
    ClusterDescription description = requireNonNull(context.cluster().getDescription());
    long ledCount =
        IntStream.range(0, description.shardCount())
            .map(shard -> context.cluster().getLeaderId(GroupIds.getShardGroupId(shard)))
            .filter(leaderId -> leaderId == getNodeId())
            .count();
    int shareCount =
        IntMath.divide(description.shardCount(), description.controllers().size(), CEILING);
    return ledCount > 2L * shareCount;
  }

  /** Returns the most committed entries that a reachable follower of this loop's leaders lacks. */
  public long getMaxReplicaLag() {
    long maxLag = 0;
    for (RaftReplica replica : replicas.values()) {
      if (replica.isLeader()) {
        for (int peerId : replica.getPeerIds()) {
          maxLag = Math.max(maxLag, replica.getReplicaLag(peerId));
        }
      }
    }
    return maxLag;
  }

  /**
   * Starts to hand over each elected group that this loop leads, and returns whether there is one.
   * The node is about to exit, so its replicas never campaign again.
   */
  public boolean prepareShutdown() {
    stopping = true;
    List<RaftReplica> leaders =
        electedReplicas.stream()
            .filter(replica -> replica.hasQuorum() && !replica.getPeerIds().isEmpty())
            .toList();
    leaders.forEach(replica -> replica.transferLeadership(NodeIdentity.NO_NODE));
    return !leaders.isEmpty();
  }

  private void handleMessage(Connection connection, RaftMessage message) {
    if (message instanceof GroupMessage groupMessage) {
      handleGroupMessage(connection, groupMessage);
    } else if (message instanceof AppendBatch batch) {
      batchReceiver.handleBatch(connection, batch);
    } else if (message instanceof AppendBatchResponse batch) {
      handleResponses(connection, batch);
    } else if (message instanceof RetainLog request) {
      RaftReplica replica = replicas.get(request.groupId());
      if (replica != null) {
        replica.getRetentionPin().renewPin();
      }
    } else if (message instanceof Heartbeat heartbeat) {
      positionRecorder.recordPosition(connection, heartbeat.walPosition());
      sharedConnections.recordHeartbeat(connection);
      boolean stalled = store.getStallNanos() >= timing.getStallTimeoutNanos() / 2;
      connection.send(
          new HeartbeatResponse(
              store.getSyncedWalPosition(), stalled, store.isDiskFull(), heartbeat.sendNanos()));
    } else if (message instanceof HeartbeatResponse response) {
      peerMonitor.recordResponse(connection, response);
      if (response.diskFull()) {
        fullPeerConnections.add(connection);
      } else {
        fullPeerConnections.remove(connection);
      }
      PeerLink link = links.get(connection);
      if (link != null) {
        link.handleHeartbeatResponse(response);
      }
    }
  }

  private void handleResponses(Connection connection, AppendBatchResponse batch) {
    long[] values = batch.values();
    int prefetchedEnd = 0;
    for (int start = 0; start < values.length; start += AppendBatchResponse.VALUE_COUNT) {
      if (start == prefetchedEnd) {
        prefetchedEnd += Prefetcher.MAX_BATCH_SIZE * AppendBatchResponse.VALUE_COUNT;
        prefetchResponses(values, start, Math.min(prefetchedEnd, values.length));
      }
      handleGroupMessage(connection, batch.getResponse(start));
    }
  }

  private void prefetchResponses(long[] values, int firstStart, int end) {
    long sum = 0;
    for (int start = firstStart; start < end; start += AppendBatchResponse.VALUE_COUNT) {
      RaftReplica replica = replicas.get((int) values[start + AppendBatchResponse.GROUP_ID]);
      if (replica != null) {
        sum += replica.prefetchAcknowledgement(values[start + AppendBatchResponse.MATCH_INDEX]);
      }
    }
    prefetcher.consumeSum(sum);
  }

  void handleGroupMessage(Connection connection, GroupMessage message) {
    RaftReplica replica = replicas.get(message.groupId());
    if (replica != null) {
      int senderId = requireNonNull(connection.getPeer().node()).nodeId();
      replica.handleMessage(connection, senderId, message);
    } else if (message instanceof Append append) {
      connection.send(new ReplicaMissing(append.groupId(), append.term()));
    }
  }

  /** Lets the replicas that wait for a connection proceed before the next poll. */
  private void handleOpen(Connection connection) {
    if (connection.getPeer().node() != null && !extraPollScheduled) {
      extraPollScheduled = true;
      getLoop()
          .runBeforeFlush(
              () -> {
                extraPollScheduled = false;
                pollReplicas();
              });
    }
  }

  private void handleClose(Connection connection) {
    sharedConnections.removeConnection(connection);
    fullPeerConnections.remove(connection);
    PeerLink link = links.remove(connection);
    if (link != null) {
      link.handleClose();
    }
    for (RaftReplica replica : electedReplicas) {
      replica.handleConnectionClose(connection);
    }
  }

  private void poll() {
    long nowNanos = getNowNanos();
    diskStalled = store.getStallNanos() >= timing.getStallTimeoutNanos();
    links.values().removeIf(PeerLink::isUnused);
    for (PeerLink link : List.copyOf(links.values())) {
      if (!sharedConnections.selectConnection(link.getConnection()).equals(link.getConnection())) {
        link.moveReplicatorsToSharedLink();
      }
      link.poll(nowNanos);
    }
    batchReceiver.applyDueEntries(nowNanos);
    throttle.updateRate(nowNanos);
    long previousBytes = excessHeapBytes;
    excessHeapBytes = store.getExcessHeapBytes();
    context.memory().reserveLogBytes(excessHeapBytes - previousBytes);
    pollReplicas();
  }

  void pollReplicas() {
    long nowNanos = getNowNanos();
    for (int remainingCount = pollQueue.size(); remainingCount > 0; remainingCount--) {
      RaftReplica replica = pollQueue.remove();
      replica.pollScheduled = false;
      if (!replica.isClosed() && replica.poll(nowNanos)) {
        schedulePoll(replica);
      }
    }
  }

  public void schedulePoll(RaftReplica replica) {
    if (!replica.pollScheduled) {
      replica.pollScheduled = true;
      pollQueue.add(replica);
    }
  }

  void scheduleFlush(RaftReplica replica) {
    if (!replica.flushScheduled) {
      replica.flushScheduled = true;
      flushQueue.add(replica);
      if (!flushScheduled) {
        flushScheduled = true;
        getLoop().runBeforeFlush(flushTask);
      }
    }
  }

  private void flushReplicas() {
    while (!flushQueue.isEmpty()) {
      RaftReplica replica = flushQueue.remove();
      replica.flushScheduled = false;
      if (!replica.isClosed()) {
        replica.flush();
      }
    }
    flushScheduled = false;
  }

  void runAfterSync(Runnable action) {
    runAfterSync(null, action);
  }

  /** Runs {@code action} once all changes so far are durable, unless the replica is deleted. */
  void runAfterSync(@Nullable RaftReplica replica, Runnable action) {
    addSyncWaiter(store.requestSync(), replica, action);
  }

  /** As {@link #runAfterSync(RaftReplica, Runnable)}, with {@link LogStore#requestLazySync}. */
  void runAfterLazySync(RaftReplica replica, Runnable action) {
    addSyncWaiter(store.requestLazySync(), replica, action);
  }

  private void addSyncWaiter(long syncNumber, @Nullable RaftReplica replica, Runnable action) {
    syncWaiters.add(new SyncWaiter(syncNumber, replica, action));
    if (syncNumber <= completedSyncNumber) {
      getLoop().runBeforeFlush(() -> completeSyncs(completedSyncNumber));
    }
  }

  private void completeSyncs(long syncNumber) {
    completedSyncNumber = syncNumber;
    while (!syncWaiters.isEmpty() && syncWaiters.element().syncNumber() <= syncNumber) {
      SyncWaiter waiter = syncWaiters.remove();
      if (waiter.replica() == null || !waiter.replica().isClosed()) {
        waiter.action().run();
      }
    }
  }

  @Override
  public @Nullable Connection getOpenConnection(int nodeId, int groupId) {
    Connection connection = context.cluster().getConnection(nodeId, groupId);
    return connection != null && connection.isOpen() ? connection : null;
  }

  @Override
  public void sendToNode(int nodeId, int groupId, RaftMessage message) {
    Connection connection = getOpenConnection(nodeId, groupId);
    if (connection != null) {
      connection.send(message);
    }
  }

  @Override
  public @Nullable Connection getAppendConnection(int nodeId, int groupId) {
    Connection connection = getOpenConnection(nodeId, groupId);
    return connection != null && GroupIds.isPartition(groupId)
        ? sharedConnections.selectConnection(connection)
        : connection;
  }

  @Nullable PeerLink getLink(int nodeId, int groupId) {
    Connection connection = getAppendConnection(nodeId, groupId);
    return connection == null
        ? null
        : links.computeIfAbsent(
            connection, key -> new PeerLink(this, key, fullPeerConnections.contains(key)));
  }

  void recordPosition(Connection connection, long walPosition) {
    positionRecorder.recordPosition(connection, walPosition);
  }

  @Nullable NodeIdentity findStartedRun(int nodeId) {
    return positionRecorder.findStartedRun(nodeId);
  }

  void addUncommittedBytes(long deltaBytes) {
    uncommittedBytes += deltaBytes;
    if (deltaBytes > 0) {
      throttle.recordAppend(deltaBytes);
    }
  }

  long getUncommittedBytes() {
    return uncommittedBytes;
  }

  void countElection() {
    electionCount++;
  }

  boolean isDiskStalled() {
    return diskStalled;
  }

  boolean isStopping() {
    return stopping;
  }

  @Override
  public int getNodeId() {
    return context.identity().nodeId();
  }

  long getDirectoryId() {
    return context.identity().directoryId();
  }

  @Override
  public long getNowNanos() {
    return context.loop().getActiveNanos();
  }

  @Override
  public EventLoop getLoop() {
    return context.loop();
  }

  @Override
  public LogStore getStore() {
    return store;
  }

  @Override
  public ReplicationTiming getTiming() {
    return timing;
  }

  @Override
  public RaftConfig getConfig() {
    return config;
  }

  BatchReceiver getBatchReceiver() {
    return batchReceiver;
  }

  CatchUpThrottle getThrottle() {
    return throttle;
  }
}
