package io.verdict.server.controller;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.RequestOrder;
import io.verdict.protocol.codec.Codec;
import io.verdict.protocol.message.ControllerMessage.AdminRequest;
import io.verdict.protocol.message.ControllerMessage.AdminResponse;
import io.verdict.protocol.message.ControllerMessage.PartitionReport;
import io.verdict.protocol.message.CoordinatorMessage.AbandonedDeletions;
import io.verdict.protocol.message.CoordinatorMessage.FindAbandonedDeletions;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.Impairment;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.protocol.metadata.MetadataDelta.Change;
import io.verdict.protocol.metadata.MetadataDelta.SetBroker;
import io.verdict.protocol.metadata.MetadataDelta.SetTopic;
import io.verdict.protocol.metadata.MetadataImage;
import io.verdict.protocol.metadata.OffsetsTopic;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.metadata.TimestampedIds;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.timing.ReplicationTiming;
import io.verdict.server.raft.Replica;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.agrona.collections.Int2IntCounterMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The metadata leader's work during one term. It has one entry in flight at a time, so every entry
 * is validated against exactly the state that it will be applied to.
 */
final class MetadataLeader {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataLeader.class);
  private static final Codec<AdminOperation> OPERATION_CODEC = Codec.of(AdminOperation.class);
  private static final int MAX_OPERATION_BYTES = 8_192;
  private static final int MAX_QUEUED_REQUESTS = 1_000;
  private static final long SCAN_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  /** After this many reports in a row from a controller that hears more brokers, it takes over. */
  private static final int HANDOVER_REPORT_COUNT = 5;

  /** Outdated placements would make the brokers delete the replicas that have moved since. */
  private static final String INCOMPLETE_RECOVERY_ERROR =
      "Release 0.3 has not completed a recovery of the metadata log. Stop every node, and run `verdict recover`";

  private record QueuedRequest(
      Connection connection, AdminRequest request, RequestOrder order, long deadlineNanos) {}

  private record PlannedEntry(List<Change> changes, @Nullable QueuedRequest queued) {}

  private final EventLoop loop;
  private final Replica replica;
  private final MetadataState state;
  private final BrokerLiveness liveness;
  private final MetadataPublisher publisher;
  private final PartitionStates partitionStates;
  private final LeaderSelector leaderSelector;
  private final ReassignmentPlanner reassignmentPlanner;
  private final TrafficBalancer trafficBalancer;
  private final AdminValidator adminValidator;
  private final MetadataSizeLimit sizeLimit;
  private final AdminConflicts conflicts;
  private final ClusterSettingsPlanner settingsPlanner;
  private final @Nullable MetadataRestore restore;
  private final DeletionBarrier deletionBarrier;
  private final Map<UUID, QueuedRequest> queue = new LinkedHashMap<>();
  private final Int2IntCounterMap betterReachabilityCounts = new Int2IntCounterMap(0);

  /** The index of the entry in flight, or 0. */
  private long pendingIndex;

  /** The entry that must directly follow the one in flight. */
  private @Nullable PlannedEntry nextEntry;

  private @Nullable QueuedRequest pendingRequest;
  private long nextScanNanos;
  private boolean leaderScanDue;
  private boolean balanceScanDue;
  private boolean reassignmentScanDue;
  private boolean proposalScheduled;
  private boolean isFenceRequested;
  private boolean closed;

  MetadataLeader(
      EventLoop loop,
      Replica replica,
      MetadataState state,
      BrokerLiveness liveness,
      MetadataPublisher publisher,
      PartitionTraffic traffic,
      ClusterSettingsPlanner settingsPlanner,
      @Nullable MetadataRestore restore,
      DeletionBarrier deletionBarrier,
      ControllerConfig config,
      ReplicationTiming timing) {
    this.settingsPlanner = settingsPlanner;
    this.restore = restore;
    this.deletionBarrier = deletionBarrier;
    this.loop = loop;
    this.replica = replica;
    this.state = state;
    this.liveness = liveness;
    this.publisher = publisher;
    MetadataImage image = state.getImage();
    partitionStates = new PartitionStates(loop, image);
    leaderSelector =
        new LeaderSelector(loop, image, liveness, partitionStates, traffic, config, timing);
    trafficBalancer = new TrafficBalancer(loop, image, liveness, traffic, config);
    reassignmentPlanner = new ReassignmentPlanner(image, liveness, partitionStates, config);
    sizeLimit = new MetadataSizeLimit(image);
    conflicts = new AdminConflicts(state.getLastRequestVersion());
    adminValidator =
        new AdminValidator(
            image,
            config.rackPreference(),
            () -> TimestampedIds.createId(loop.getWallClockMillis(), loop.getRandom()));
    if (state.isRecovering()) {
      LOG.error(INCOMPLETE_RECOVERY_ERROR);
    }
    requestLeaderScan();
  }

  static AdminResponse createNotLeaderResponse(AdminRequest request) {
    return new AdminResponse(
        request.requestId(),
        ErrorCode.NOT_LEADER,
        "The controller does not lead the metadata log",
        0);
  }

  void onAdminRequest(Connection connection, AdminRequest request, RequestOrder order) {
    long deadlineNanos = loop.getMonotonicNanos() + MILLISECONDS.toNanos(request.timeoutMillis());
    QueuedRequest queued = new QueuedRequest(connection, request, order, deadlineNanos);
    if (OPERATION_CODEC.encode(request.operation(), Versions.LATEST).length > MAX_OPERATION_BYTES) {
      sendResponse(
          queued,
          ErrorCode.LIMIT_EXCEEDED,
          "The request exceeds " + MAX_OPERATION_BYTES + " bytes");
    } else if (MetadataState.isRecoveryRequestId(request.requestId())) {
      sendResponse(
          queued,
          ErrorCode.INVALID_REQUEST,
          "The request id " + request.requestId() + " is reserved");
    } else if (state.isRecovering()) {
      sendResponse(queued, ErrorCode.NO_QUORUM, INCOMPLETE_RECOVERY_ERROR);
    } else if (isForbiddenByFence(request.operation())) {
      sendResponse(
          queued,
          ErrorCode.INVALID_REQUEST,
          "The cluster is fenced, because a standby has replaced it");
    } else if (queue.size() >= MAX_QUEUED_REQUESTS) {
      sendResponse(
          queued, ErrorCode.OVERLOADED, MAX_QUEUED_REQUESTS + " admin requests are queued");
    } else {
      queue.put(request.requestId(), queued);
      scheduleProposal();
    }
  }

  /** A deposed leader does not answer, since it lacks its successor's deletions. */
  void reportAbandonedDeletions(Connection connection, FindAbandonedDeletions query) {
    replica.confirmLeadership(
        confirmed -> {
          if (confirmed && !closed) {
            int[] groupIds =
                Arrays.stream(query.groupIds()).filter(this::isPartitionRetained).toArray();
            connection.send(new AbandonedDeletions(query.requestId(), query.shard(), groupIds));
          }
        });
  }

  private boolean isPartitionRetained(int groupId) {
    PartitionMetadata partition = state.getImage().getPartition(groupId);
    TopicMetadata topic = partition == null ? null : state.getImage().getTopic(partition.topicId());
    return topic != null && !deletionBarrier.hasRound(topic.name());
  }

  void requestFence() {
    isFenceRequested = true;
    scheduleProposal();
  }

  void onPartitionReports(List<PartitionReport> reports) {
    reports.forEach(partitionStates::recordReport);
  }

  /** Hands over to a controller that hears more brokers, so that a broken link disables none. */
  void onBrokerReachability(int controllerId, int brokerCount) {
    int ownCount = liveness.countUpBrokers();
    if (brokerCount <= ownCount) {
      betterReachabilityCounts.remove(controllerId);
    } else if (betterReachabilityCounts.incrementAndGet(controllerId) >= HANDOVER_REPORT_COUNT) {
      LOG.info(
          "Handing the metadata log to controller {}, which hears {} brokers; this one hears {}",
          controllerId,
          brokerCount,
          ownCount);
      betterReachabilityCounts.clear();
      replica.transferLeadership(controllerId);
    }
  }

  void requestLeaderScan() {
    leaderScanDue = true;
    scheduleProposal();
  }

  void runPeriodicTasks() {
    if (loop.getActiveNanos() >= nextScanNanos) {
      nextScanNanos = loop.getActiveNanos() + SCAN_INTERVAL_NANOS;
      leaderScanDue = true;
      balanceScanDue = true;
      reassignmentScanDue = true;
      partitionStates.removeDeletedPartitions();
    }
    proposeNextEntry();
  }

  void onEntryApplied(long index) {
    if (index == pendingIndex) {
      if (pendingRequest != null) {
        sendResponse(pendingRequest, ErrorCode.NONE, "");
      }
      pendingIndex = 0;
      pendingRequest = null;
      scheduleProposal();
    }
  }

  void close() {
    closed = true;
    deletionBarrier.retainRounds(Set.of());
    queue
        .values()
        .forEach(queued -> queued.connection.send(createNotLeaderResponse(queued.request)));
    if (pendingRequest != null) {
      pendingRequest.connection.send(createNotLeaderResponse(pendingRequest.request));
    }
    if (nextEntry != null && nextEntry.queued != null) {
      nextEntry.queued.connection.send(createNotLeaderResponse(nextEntry.queued.request));
    }
  }

  private void scheduleProposal() {
    if (!proposalScheduled) {
      proposalScheduled = true;
      loop.runBeforeFlush(this::proposeNextEntry);
    }
  }

  private void proposeNextEntry() {
    proposalScheduled = false;
    if (nextEntry != null && canAppend()) {
      PlannedEntry entry = nextEntry;
      nextEntry = null;
      appendRequestEntry(entry.changes, entry.queued);
    }
    if (isFenceRequested && !state.getImage().isFenced() && canAppend()) {
      appendChanges(List.of(new MetadataDelta.SetFenced(true)));
    }
    if (restore != null && canAppend()) {
      appendChanges(restore.planChanges(state.getImage(), replica, loop.getWallClockMillis()));
    }
    if (leaderScanDue && canAppend()) {
      appendChanges(settingsPlanner.planChanges());
    }
    if (state.isRecovering()) {
      return;
    }
    if (leaderScanDue && canAppend()) {
      List<Change> changes = listBrokerChanges();
      changes.addAll(listImpairmentChanges());
      changes.addAll(leaderSelector.selectLeaders(balanceScanDue));
      leaderScanDue = false;
      balanceScanDue = false;
      appendChanges(changes);
      for (Change change : changes) {
        if (change instanceof MetadataDelta.SetLeader proposal) {
          publisher.sendProposal(proposal);
        }
      }
    }
    if (reassignmentScanDue && canAppend()) {
      reassignmentScanDue = false;
      List<Change> changes = reassignmentPlanner.planChanges();
      appendChanges(changes.isEmpty() ? trafficBalancer.planChanges() : changes);
    }
    performQueuedRequests();
  }

  private void performQueuedRequests() {
    // A deletion that is in flight has left the queue, and still needs its round.
    if (!closed && pendingIndex == 0) {
      deletionBarrier.retainRounds(listQueuedDeletions());
    }
    Iterator<QueuedRequest> iterator = queue.values().iterator();
    while (canAppend() && iterator.hasNext()) {
      QueuedRequest queued = iterator.next();
      AdminOperation operation = queued.request.operation();
      if (loop.getMonotonicNanos() > queued.deadlineNanos
          || (!isForbiddenByFence(operation)
              && !awaitsDeletionBarrier(operation)
              && performRequest(queued))) {
        iterator.remove();
      }
    }
  }

  /** Readers need the offsets topic for their groups, and the fence keeps offsets out of it. */
  private boolean isForbiddenByFence(AdminOperation operation) {
    return state.getImage().isFenced()
        && !(operation instanceof AdminOperation.CreateTopic creation
            && creation.name().equals(OffsetsTopic.NAME));
  }

  private Set<String> listQueuedDeletions() {
    Set<String> topicNames = new HashSet<>();
    for (QueuedRequest queued : queue.values()) {
      if (queued.request.operation() instanceof AdminOperation.DeleteTopic deletion) {
        topicNames.add(deletion.name());
      }
    }
    return topicNames;
  }

  /** A creation must not overtake the deletion of its name. Other requests need no shard. */
  private boolean awaitsDeletionBarrier(AdminOperation operation) {
    return operation instanceof AdminOperation.DeleteTopic deletion
        ? deletionBarrier.hasIncompleteRound(deletion.name())
        : operation instanceof AdminOperation.CreateTopic creation
            && deletionBarrier.hasIncompleteRound(creation.name());
  }

  /** Returns the topic that the valid {@code request} deletes, if the shards must mark it first. */
  private @Nullable TopicMetadata findUnmarkedTopic(AdminRequest request) {
    TopicMetadata topic =
        request.operation() instanceof AdminOperation.DeleteTopic deletion
            ? state.getImage().getTopic(deletion.name())
            : null;
    return topic == null || deletionBarrier.isMarked(topic) ? null : topic;
  }

  /** A backlogged or full disk refuses admin requests, but must not prevent a failover. */
  private boolean canAppend() {
    if (closed || pendingIndex != 0) {
      return false;
    }
    ErrorCode error = replica.getAppendError();
    return error != ErrorCode.NOT_LEADER && error != ErrorCode.NO_QUORUM;
  }

  private List<Change> listBrokerChanges() {
    List<Change> changes = new ArrayList<>();
    for (BrokerSession session : liveness.listUpSessions()) {
      NodeIdentity identity = session.identity;
      BrokerMetadata previous = state.getImage().getBroker(identity.nodeId());
      BrokerMetadata broker =
          new BrokerMetadata(
              identity.nodeId(),
              identity.directoryId(),
              identity.incarnationId(),
              session.heartbeat.address(),
              session.heartbeat.rack(),
              true,
              previous != null && previous.draining());
      if (!broker.equals(previous)) {
        LOG.info("Broker {} is up at {}", broker.nodeId(), broker.address());
        changes.add(new SetBroker(broker));
      }
    }
    for (BrokerMetadata broker : state.getImage().getBrokers()) {
      if (broker.alive() && liveness.getStatus(broker.nodeId()) == BrokerLiveness.Status.DOWN) {
        LOG.info(
            "Broker {} is down: {}", broker.nodeId(), liveness.describeFailure(broker.nodeId()));
        changes.add(new SetBroker(broker.withState(false, broker.draining())));
      }
    }
    return changes;
  }

  private List<Change> listImpairmentChanges() {
    List<Impairment> previous = state.getImage().getImpairments();
    List<Impairment> current = liveness.listImpairments();
    if (current.equals(previous)) {
      return List.of();
    }
    for (Impairment impairment : current) {
      if (!previous.contains(impairment)) {
        LOG.warn(
            "Broker {} is {} as {}: {}",
            impairment.nodeId(),
            impairment.demoted() ? "demoted" : "suspected",
            impairment.cause(),
            impairment.detail());
      }
    }
    for (Impairment impairment : previous) {
      BrokerSession session = liveness.getUpSession(impairment.nodeId());
      if (session != null && !session.service.isImpaired()) {
        LOG.info("Broker {} is no longer impaired", impairment.nodeId());
      }
    }
    return List.of(new MetadataDelta.SetImpairments(current));
  }

  /** Returns false if {@code queued} must stay in the queue. */
  private boolean performRequest(QueuedRequest queued) {
    AdminRequest request = queued.request;
    if (state.wasPerformed(request.requestId())) {
      sendResponse(queued, ErrorCode.NONE, "");
      return true;
    }
    List<Change> changes;
    try {
      changes = adminValidator.createChanges(request.operation());
      sizeLimit.checkOperation(request.operation(), changes);
      if (request.operation() instanceof AdminOperation.ReassignPartition reassignment) {
        reassignmentPlanner.checkReassignment(reassignment);
      }
    } catch (AdminValidator.Rejection rejection) {
      respondIfStillLeader(queued, rejection.error, rejection.detail);
      return true;
    }
    TopicMetadata unmarkedTopic = findUnmarkedTopic(request);
    ErrorCode appendError = replica.getAppendError();
    if (conflicts.hasConflict(request.operation(), queued.order)) {
      respondIfStillLeader(
          queued, ErrorCode.CONFLICT, "Another request changed the same resource meanwhile");
    } else if (request.validateOnly()) {
      respondIfStillLeader(queued, ErrorCode.NONE, "");
    } else if (appendError != ErrorCode.NONE) {
      respondIfStillLeader(
          queued, appendError, "The metadata log refuses new entries: " + appendError);
    } else if (unmarkedTopic != null) {
      deletionBarrier.startRound(unmarkedTopic, this::scheduleProposal);
      return false;
    } else {
      LOG.info(
          "Performing {} for {}",
          AdminValidator.describeOperation(request.operation()),
          queued.connection.getPeer().principal());
      appendOperation(changes, queued);
    }
    return true;
  }

  /**
   * Only a later entry proves to a recovery that an entry was committed. So a creation follows the
   * reservation of its group ids, which no other leader can then have issued, and a deletion
   * precedes an empty entry.
   */
  private void appendOperation(List<Change> changes, QueuedRequest queued) {
    MetadataImage image = state.getImage();
    int endGroupId =
        changes.stream()
            .filter(SetTopic.class::isInstance)
            .flatMapToInt(change -> Arrays.stream(((SetTopic) change).topic().groupIds()))
            .map(groupId -> groupId + 1)
            .reduce(0, Math::max);
    if (endGroupId > image.getUnreservedGroupId()) {
      appendEntry(null, List.of(new MetadataDelta.ReserveGroupIds(endGroupId)));
      nextEntry = new PlannedEntry(changes, queued);
      return;
    }
    appendRequestEntry(changes, queued);
    if (queued.request.operation() instanceof AdminOperation.DeleteTopic) {
      nextEntry = new PlannedEntry(List.of(), null);
    }
  }

  private void appendChanges(List<Change> changes) {
    if (!changes.isEmpty()) {
      appendEntry(null, changes);
    }
  }

  private void appendRequestEntry(List<Change> changes, @Nullable QueuedRequest queued) {
    UUID requestId = queued == null ? null : queued.request.requestId();
    pendingRequest = queued;
    appendEntry(requestId, changes);
    if (queued != null) {
      conflicts.recordOperation(queued.request.operation(), pendingIndex, queued.order);
    }
  }

  private void appendEntry(@Nullable UUID requestId, List<Change> changes) {
    byte[] payload =
        MetadataRecord.CODEC.encode(
            new MetadataRecord.Entry(requestId, new MetadataDelta(changes)),
            state.getImage().getClusterVersion());
    sizeLimit.recordEntry(payload.length);
    pendingIndex = replica.appendEntry(payload);
  }

  /** An answer that appends nothing could come from the stale state of a deposed leader. */
  private void respondIfStillLeader(QueuedRequest queued, ErrorCode error, String detail) {
    replica.confirmLeadership(
        confirmed -> {
          if (confirmed) {
            sendResponse(queued, error, detail);
          } else {
            queued.connection.send(createNotLeaderResponse(queued.request));
          }
        });
  }

  private void sendResponse(QueuedRequest queued, ErrorCode error, String detail) {
    queued.connection.send(
        new AdminResponse(
            queued.request.requestId(), error, detail, state.getImage().getVersion()));
  }
}
