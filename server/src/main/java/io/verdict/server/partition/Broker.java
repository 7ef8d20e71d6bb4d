package io.verdict.server.partition;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.ReplicaId;
import io.verdict.protocol.message.AuditMessage.FindRecords;
import io.verdict.protocol.message.AuditMessage.ReadMarkers;
import io.verdict.protocol.message.BrokerMessage.LocateWrite;
import io.verdict.protocol.message.BrokerMessage.ProducerPing;
import io.verdict.protocol.message.BrokerMessage.Write;
import io.verdict.protocol.message.ControllerMessage.ProposedAppointments;
import io.verdict.protocol.message.CoordinatorMessage.LogTime;
import io.verdict.protocol.message.CoordinatorMessage.ProducerStatus;
import io.verdict.protocol.message.CoordinatorMessage.PushOutcome;
import io.verdict.protocol.message.DecisionReadMessage.DecisionReadResult;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.TraceMessage.Stage;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.trace.Tracer;
import io.verdict.protocol.transaction.Limits;
import io.verdict.runtime.Prefetcher;
import io.verdict.runtime.Worker;
import io.verdict.server.partition.compaction.CompactionQueue;
import io.verdict.server.partition.deferral.DeferralScheduler;
import io.verdict.server.partition.log.ReplicaSetBudgets;
import io.verdict.server.partition.log.StateAccount;
import io.verdict.server.partition.producer.ProducerRegistry;
import io.verdict.server.partition.read.MarkerReader;
import io.verdict.server.partition.read.SearchQueue;
import io.verdict.server.partition.read.TransactionScanner;
import io.verdict.server.partition.transaction.DeletionAborts;
import io.verdict.server.partition.transaction.ShardSender;
import io.verdict.server.partition.transaction.TimeoutSuspender;
import io.verdict.server.partition.transaction.TransactionMonitor;
import io.verdict.server.partition.transaction.VoteSender;
import io.verdict.server.partition.write.SequenceClock;
import io.verdict.server.partition.write.TransactionAdmission;
import io.verdict.server.partition.write.WriteHandler;
import io.verdict.server.raft.Replica;
import io.verdict.server.raft.ReplicaHost;
import io.verdict.server.runtime.LoopBudget;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.MemoryBudget;
import io.verdict.server.runtime.MemoryUse;
import io.verdict.server.runtime.MessageDispatcher;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The partitions of one event loop. It is created on that loop, and confined to it. */
public final class Broker {
  private static final Logger LOG = LoggerFactory.getLogger(Broker.class);
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Each update of the memory shares reads every partition of the cluster. */
  private static final long SHARE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** How often leaders expire sequence states. */
  private static final long EXPIRATION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final LoopContext loopContext;
  private final EventLoop loop;
  private final ShardSender shardSender;
  private final ReplicaHost host;
  private final BrokerContext context;
  private final WriteHandler writeHandler;
  private final TakeoverQueue takeovers;
  private final TimeoutSuspender timeoutSuspender;
  private final DeletionAborts deletionAborts;
  private final Int2ObjectHashMap<Partition> partitions = new Int2ObjectHashMap<>();
  private final Prefetcher prefetcher = new Prefetcher();
  private final List<Consumer<Partition>> listeners = new ArrayList<>();
  private final ArrayDeque<Partition> changedPartitions = new ArrayDeque<>();
  private final ArrayDeque<PartitionLeader> leadersWithMarkers = new ArrayDeque<>();

  /** Every partition, in the order of its next retention check. */
  private final ArrayDeque<Partition> maintenanceQueue = new ArrayDeque<>();

  /** The groups whose closed replicas are still being archived. */
  private final Set<Integer> archivingGroupIds = new TreeSet<>();

  private double maintenanceCredit;
  private long nextExpirationNanos = Long.MIN_VALUE;
  private boolean isMetadataCurrent;
  private boolean areSharesOutdated;
  private long nextShareUpdateNanos = Long.MIN_VALUE;

  /** Opens the stored partitions, and registers for messages and metadata changes. */
  Broker(
      LoopContext loopContext,
      ReplicaHost host,
      BrokerConfig config,
      ReplicaSetBudgets stateBudgets,
      Worker compactionWorker) {
    this.loopContext = loopContext;
    this.loop = loopContext.loop();
    this.host = host;
    MemoryBudget writeBudget = loopContext.getBudget(MemoryUse.WRITES);
    shardSender = new ShardSender(loopContext);
    ProducerRegistry producers =
        new ProducerRegistry(loopContext, config, shardSender::sendToLeader);
    TransactionMonitor monitor = new TransactionMonitor(loopContext, producers, shardSender);
    DeferralScheduler deferrals = new DeferralScheduler(loopContext, config);
    this.context =
        new BrokerContext(
            loop,
            loopContext.cluster(),
            config,
            new LoopBudget(loop, writeBudget),
            loopContext.background(),
            stateBudgets,
            new TransactionAdmission(loop, maintenanceQueue),
            producers,
            new SequenceClock(loopContext.cluster()),
            monitor,
            deferrals,
            new CompactionQueue(loop, compactionWorker),
            new SearchQueue(loop),
            this::queueChange,
            leadersWithMarkers::add);
    this.writeHandler = new WriteHandler(loopContext, producers, partitions);
    this.deletionAborts = new DeletionAborts(loopContext);
    this.takeovers = new TakeoverQueue(loop, writeBudget);
    this.timeoutSuspender = new TimeoutSuspender(loop, loopContext.cluster());

    for (int groupId : host.getStoredGroupIds()) {
      if (GroupIds.isPartition(groupId)) {
        openPartition(groupId, List.of());
      }
    }
    MessageDispatcher dispatcher = loopContext.dispatcher();
    dispatcher.setPrefetcher(this::prefetchMessages);
    dispatcher.register(Write.class, this::handleWrite);
    dispatcher.register(
        LocateWrite.class,
        (connection, request) ->
            runAfterTakeover(
                request.groupId(), () -> writeHandler.locateWrite(connection, request)));
    dispatcher.register(DecisionReadResult.class, deferrals.decisionReadSender::handleResult);
    dispatcher.register(ProducerPing.class, writeHandler::handlePing);
    dispatcher.register(
        FindRecords.class, new TransactionScanner(loopContext, this::getPartition)::findRecords);
    dispatcher.register(ReadMarkers.class, new MarkerReader(this::getPartition)::readMarkers);
    dispatcher.register(
        ProposedAppointments.class, (connection, proposal) -> prepareTakeovers(proposal));
    dispatcher.register(PushOutcome.class, (connection, push) -> handlePush(push));
    dispatcher.register(
        ProducerStatus.class, (connection, status) -> producers.handleStatus(status));
    dispatcher.register(
        LogTime.class, (connection, time) -> context.sequenceClock().handleLogTime(time));
    shardSender.registerHandlers();
    new VoteSender(loopContext, shardSender, this::getPartition).registerHandlers();
    loopContext.cluster().addListener(new ClusterListener());
    applyMetadata(new int[0]);
    loop.scheduleRepeating(TICK_NANOS, this::runTimers);
  }

  public EventLoop getLoop() {
    return loop;
  }

  /** Returns this loop's replica of a partition, or null if it has none. */
  public @Nullable Partition getPartition(int groupId) {
    return partitions.get(groupId);
  }

  /** Returns {@link StateAccount#getStoredBytes} of a replica, or 0 if this loop has none. */
  public long getStoredBytes(int groupId) {
    Partition partition = partitions.get(groupId);
    return partition == null ? 0 : partition.stateAccount.getStoredBytes();
  }

  /** Returns a copy of the list of this loop's replicas. */
  public List<Partition> getPartitions() {
    return List.copyOf(maintenanceQueue);
  }

  public WriteHandler getWriteHandler() {
    return writeHandler;
  }

  /**
   * Adds a listener for a partition's leadership and deletion and, on its leader, its last stable
   * offset. The changes of one iteration are reported together, before its messages are flushed.
   */
  public void addListener(Consumer<Partition> listener) {
    listeners.add(listener);
  }

  /** Runs {@code request} now or, if the partition is being taken over here, within about 1 s. */
  public void runAfterTakeover(int groupId, Runnable request) {
    takeovers.runAfterTakeover(groupId, 0, request);
  }

  private void prefetchMessages(List<? extends Message> messages) {
    long sum = 0;
    for (int index = 0; index < messages.size(); index++) {
      Message message = messages.get(index);
      if (message instanceof Write write) {
        Partition partition = partitions.get(write.groupId());
        sum +=
            Prefetcher.prefetchBytes(write.batch())
                + (partition == null ? 0 : partition.prefetchWrite(write.transactionId()));
      } else if (message instanceof PushOutcome push) {
        Partition partition = partitions.get(push.groupId());
        sum += partition == null ? 0 : partition.prefetchOutcome(push.transactionId());
      }
    }
    prefetcher.consumeSum(sum);
  }

  private void handleWrite(Connection connection, Write write) {
    if (takeovers.isEmpty()) {
      writeHandler.handleNativeWrite(connection, write);
    } else {
      takeovers.runAfterTakeover(
          write.groupId(),
          write.batch().length,
          () -> writeHandler.handleNativeWrite(connection, write));
    }
  }

  private void handlePush(PushOutcome push) {
    Partition partition = partitions.get(push.groupId());
    if (partition != null) {
      partition.recordOutcome(push.transactionId(), push.committed());
    } else {
      deletionAborts.recordOutcome(push.transactionId());
    }
    List<Integer> groupIds = context.monitor().takeSecondaryGroupIds(push.transactionId());
    for (int index = 0; index < groupIds.size(); index++) {
      Partition secondary = partitions.get(groupIds.get(index));
      if (secondary != null) {
        secondary.recordOutcome(push.transactionId(), push.committed());
      }
    }
  }

  /**
   * A fence stops the current leader even if the proposal is never committed. So only a leader that
   * this loop does not hear either is fenced early.
   */
  private void prepareTakeovers(ProposedAppointments proposal) {
    ClusterMetadata metadata = loopContext.cluster().getMetadata();
    for (int index = 0; isMetadataCurrent && index < proposal.groupIds().length; index++) {
      Partition partition = partitions.get(proposal.groupIds()[index]);
      PartitionMetadata placement = metadata.getPartition(proposal.groupIds()[index]);
      if (partition != null
          && placement != null
          && !placement.isReassigning()
          && placement.leaderEpoch() + 1 == proposal.leaderEpochs()[index]
          && partition.getReplica().isPeerUnheard(placement.leaderId())) {
        partition.getReplica().prepareAppointment(proposal.leaderEpochs()[index]);
      }
    }
  }

  private void queueChange(Partition partition) {
    if (changedPartitions.isEmpty()) {
      loop.runBeforeFlush(this::reportChanges);
    }
    changedPartitions.add(partition);
  }

  private void reportChanges() {
    while (!changedPartitions.isEmpty()) {
      Partition partition = changedPartitions.removeFirst();
      partition.clearChange();
      Tracer.recordOffset(Stage.READABLE, partition.getGroupId(), partition.getLastStableOffset());
      if (!takeovers.isEmpty() && (partition.isLeader() || partition.isDeleted())) {
        takeovers.endTakeover(partition.getGroupId());
      }
      for (Consumer<Partition> listener : listeners) {
        listener.accept(partition);
      }
    }
  }

  private void updateMemoryShares(long nowNanos) {
    if (areSharesOutdated && nowNanos >= nextShareUpdateNanos && loopContext.loopIndex() == 0) {
      nextShareUpdateNanos = nowNanos + SHARE_INTERVAL_NANOS;
      areSharesOutdated = false;
      context
          .stateBudgets()
          .updateLimits(loopContext.cluster().getMetadata(), loopContext.identity().nodeId());
    }
  }

  private void expireSequences() {
    if (!context.supportsVersion(Versions.V4)) {
      return;
    }
    for (Partition partition : maintenanceQueue) {
      PartitionLeader leader = partition.getLeader();
      if (leader != null) {
        leader.expireSequences();
      }
    }
  }

  private void runTimers() {
    long nowNanos = loop.getMonotonicNanos();
    context.producers().runTimers(nowNanos);
    timeoutSuspender.extendDeadlines(maintenanceQueue);
    context.monitor().runTimers(nowNanos);
    takeovers.runTimers(nowNanos);
    updateMemoryShares(nowNanos);
    if (nowNanos >= nextExpirationNanos) {
      nextExpirationNanos = nowNanos + EXPIRATION_INTERVAL_NANOS;

      expireSequences();
    }
    while (!leadersWithMarkers.isEmpty()) {
      leadersWithMarkers.removeFirst().flushMarkers();
    }
    double share =
        Math.min(1, (double) TICK_NANOS / context.config().retentionCheckInterval().toNanos());
    maintenanceCredit += share * maintenanceQueue.size();
    for (; maintenanceCredit >= 1 && !maintenanceQueue.isEmpty(); maintenanceCredit--) {
      Partition partition = maintenanceQueue.removeFirst();
      maintenanceQueue.add(partition);
      partition.runMaintenance(nowNanos);
    }
  }

  /**
   * Follows the metadata only while it contains this incarnation's registration. Older metadata may
   * predate a replica that this node holds, or name it as the founder of one that it has deleted.
   */
  private void applyMetadata(int[] changedGroupIds) {
    ClusterMetadata metadata = loopContext.cluster().getMetadata();
    NodeIdentity identity = loopContext.identity();
    BrokerMetadata registration = metadata.getBroker(identity.nodeId());
    boolean wasCurrent = isMetadataCurrent;
    isMetadataCurrent =
        registration != null && registration.incarnationId() == identity.incarnationId();
    if (!isMetadataCurrent) {
      return;
    }
    int[] groupIds = wasCurrent ? changedGroupIds : listGroupIds(metadata);
    areSharesOutdated = true;
    for (int groupId : groupIds) {
      if (loopContext.ownsGroup(groupId) && !archivingGroupIds.contains(groupId)) {
        reconcilePartition(metadata, groupId);
      }
    }
    maintenanceQueue.removeIf(Partition::isDeleted);
  }

  private int[] listGroupIds(ClusterMetadata metadata) {
    Set<Integer> groupIds = new TreeSet<>(partitions.keySet());
    metadata.getPartitions().forEach(partition -> groupIds.add(partition.groupId()));
    return groupIds.stream().mapToInt(Integer::intValue).toArray();
  }

  private void reconcilePartition(ClusterMetadata metadata, int groupId) {
    NodeIdentity identity = loopContext.identity();
    PartitionMetadata placement = metadata.getPartition(groupId);
    Partition partition = partitions.get(groupId);
    boolean isPlaced =
        placement != null
            && Arrays.stream(placement.replicaNodeIds())
                .anyMatch(nodeId -> nodeId == identity.nodeId());
    if (!isPlaced
        && partition != null
        && metadata.isGroupUnlocated(groupId)
        && partition.getReplica().getLastIndex() > 0) {
      return; // It may be the only copy, which a recovery of release 0.3 missed. The next one
      // places it.
    }
    if (placement == null) {
      if (groupId < metadata.getNextGroupId()) {
        if (partition != null) {
          deletionAborts.abortTransactions(partition);
        }
        deletePartition(groupId, ErrorCode.UNKNOWN_TOPIC);
      }
      return;
    }
    if (!isPlaced) {
      // A node is added again only in a later epoch. A replica that has seen one may already be a
      // voter again; if it is not, that epoch's metadata deletes it.
      if (partition == null || partition.getLeaderEpoch() > placement.leaderEpoch()) {
        return;
      }
      if (hasMissedRecovery(partition.getReplica(), placement)) {
        archivePartition(partition);
      } else {
        deletePartition(groupId, ErrorCode.NOT_LEADER);
      }
      return;
    }
    if (partition == null) {
      partition = openPartition(groupId, placement.initialVoters());
    }
    partition.configureTopic(Objects.requireNonNull(metadata.getTopic(placement.topicId())));
    partition.setReplicaSet(placement.targetNodeIds());
    Replica replica = partition.getReplica();
    replica.setTargetVoters(placement.targetNodeIds());
    if (placement.leaderId() == identity.nodeId()
        && placement.leaderIncarnationId() == identity.incarnationId()) {
      replica.acceptAppointment(placement.leaderEpoch());
      if (placement.leaderEpoch() > partition.getLeaderEpoch() || replica.isAwaitingAppointment()) {
        takeovers.startTakeover(groupId, context.getTiming().getTakeoverTimeoutNanos());
      }
    } else {
      takeovers.endTakeover(groupId);
      replica.observeAppointment(placement.leaderEpoch());
    }
  }

  private Partition openPartition(int groupId, List<ReplicaId> initialVoters) {
    Partition partition = Partition.openPartition(context, host, groupId, initialVoters);
    partitions.put(groupId, partition);
    maintenanceQueue.add(partition);
    return partition;
  }

  private void deletePartition(int groupId, ErrorCode pendingWriteError) {
    Partition partition = partitions.remove(groupId);
    if (partition != null) {
      LOG.debug("Deleting the replica of group {}", groupId);
      partition.markDeleted(pendingWriteError);
      host.deleteReplica(groupId);
    }
  }

  /**
   * Judges by the last entry, since any peer's message raises the current term. The lost metadata
   * may have used some of the epochs that the recovery skipped.
   */
  private static boolean hasMissedRecovery(Replica replica, PartitionMetadata placement) {
    long lastTerm = replica.getMaxEntryTerm(replica.getLastIndex());
    return replica.getLastIndex() > 0
        && placement.leaderEpoch() - lastTerm >= Limits.SKIPPED_EPOCH_COUNT / 2;
  }

  private void archivePartition(Partition partition) {
    int groupId = partition.getGroupId();
    String directory = "suspect-group-" + groupId + "-epoch-" + partition.getLeaderEpoch();
    LOG.warn(
        "Moving the replica of group {} into '{}': a recovery or a restore continued the partition without it, so it may hold records that the partition lacks",
        groupId,
        directory);
    partitions.remove(groupId);
    partition.markDeleted(ErrorCode.NOT_LEADER);
    archivingGroupIds.add(groupId);
    host.archiveReplica(
        groupId,
        directory,
        () -> {
          archivingGroupIds.remove(groupId);
          applyMetadata(new int[] {groupId});
        });
  }

  private final class ClusterListener implements ClusterView.Listener {
    @Override
    public void onMetadataChange(int[] changedGroupIds) {
      applyMetadata(changedGroupIds);
    }

    @Override
    public void onRouteChange(int groupId) {
      if (groupId != GroupIds.METADATA && !GroupIds.isPartition(groupId)) {
        context.monitor().resendInquiries(groupId);
      }
    }
  }
}
