package io.verdict.server.raft.health;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.verdict.protocol.message.ControllerMessage.PeerMeasurement;
import io.verdict.protocol.message.ControllerMessage.ServiceReport;
import io.verdict.protocol.message.RaftMessage.HealthReport;
import io.verdict.protocol.message.WorkRate;
import io.verdict.protocol.metadata.Impairment;
import io.verdict.protocol.metadata.Impairment.Cause;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.timing.ElectionTiming;
import io.verdict.server.liveness.HealthTable;
import io.verdict.server.liveness.HealthTable.Symptom;
import io.verdict.server.liveness.ProvenLoad;
import io.verdict.server.raft.LogStore;
import io.verdict.server.raft.StateMachine;
import io.verdict.server.raft.context.LogContext;
import io.verdict.server.raft.context.ReplicaContext;
import io.verdict.server.runtime.LoopLoad;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One replica's judgement of which nodes of an elected group are unfit to lead. The replicas
 * exchange their stalls and round trips, so that each can tell a slow node from a slow network.
 */
public final class GroupHealth {
  /** High enough to show packet loss and throttling, which delay only some of the probes. */
  private static final int ROUND_TRIP_PERCENTILE = 70;

  private static final int ROUNDS_PER_REPORT = 3;

  private static final HealthReport NO_REPORT =
      new HealthReport(0, Map.of(), 0, 0, null, false, 0, 0, 0, null);

  private final HealthContext host;
  private final ReplicaContext replica;
  private final ElectionTiming timing;
  private final LeaderTimeout timeout;
  private final ProvenLoad provenLoad;

  /** By node id, this node included. */
  private final Map<Integer, NodeState> nodes = new TreeMap<>();

  private final long coldEndNanos;
  private long roundCount;
  private long noBacklogNanos;

  private record Stall(Cause cause, String subject, long nanos) {}

  private static final class NodeState {
    @Nullable HealthReport report;
    long reportNanos;
    boolean isUnresponsive;
    boolean isBusy;
    int leaderPriority;

    /** From the last report, which it outlives because it explains a silence. */
    long queueDelayNanos;

    /** What makes the node slower than its peers now. It is an impairment once it has lasted. */
    @Nullable Impairment slowness;

    /** In monotonic time, since a throttled node must judge itself promptly. */
    long slowSinceNanos;

    @Nullable Impairment impairment;
    long healthySinceNanos;

    NodeState(long nowNanos) {
      healthySinceNanos = nowNanos;
    }
  }

  public GroupHealth(
      HealthContext host, ReplicaContext replica, ElectionTiming timing, LeaderTimeout timeout) {
    this.timeout = timeout;
    provenLoad = new ProvenLoad(host.getTiming(), timing.getSlowProcessorNanos());
    this.host = host;
    this.replica = replica;
    this.timing = timing;
    noBacklogNanos = host.getNowNanos();
    coldEndNanos =
        replica.getTerm() == 0 ? 0 : host.getNowNanos() + host.getConfig().rebalanceDelayNanos();
  }

  public @Nullable Impairment getImpairment(int nodeId) {
    NodeState node = nodes.get(nodeId);
    return node == null ? null : node.impairment;
  }

  public List<Impairment> getImpairments() {
    return nodes.values().stream().map(node -> node.impairment).filter(Objects::nonNull).toList();
  }

  public boolean isUnresponsive(int nodeId) {
    NodeState node = nodes.get(nodeId);
    return node != null && node.isUnresponsive;
  }

  /** Returns whether a node is slow now, which is an impairment only once it has lasted. */
  public boolean isSlow(int nodeId) {
    return getNode(nodeId).slowness != null;
  }

  /** Returns whether a node's load is already as high as any that is known to be harmless. */
  public boolean isBusy(int nodeId) {
    return getNode(nodeId).isBusy;
  }

  /** Returns for how long a node may be silent. */
  public long getTimeoutNanos(int nodeId) {
    NodeState node = nodes.get(nodeId);
    return timeout.getNanos(
        node == null ? 0 : node.queueDelayNanos, nodeId == replica.getLeaderId());
  }

  public boolean isHealthyFor(int nodeId, long durationNanos) {
    NodeState node = getNode(nodeId);
    // When all disks stall together, one node reaches the timeout just before the others.
    return node.impairment == null
        && (node.report == null || node.report.stall() == null)
        && host.getNowNanos() - node.healthySinceNanos >= durationNanos;
  }

  /** Orders node ids from the best successor to the worst, by evidence that all replicas share. */
  public Comparator<Integer> getSuccessorOrder() {
    return getSuccessorOrder(nodeId -> getImpairment(nodeId) != null);
  }

  public Comparator<Integer> getSuccessorOrder(IntPredicate isImpaired) {
    return Comparator.<Integer, Boolean>comparing(isImpaired::test)
        .thenComparing(this::isCold)
        .thenComparing(this::getRank);
  }

  /** Returns 0 for the preferred leader. */
  public int getRank(int nodeId) {
    return replica
        .getReplicaLog()
        .getMembership()
        .getRank(nodeId, replica.getGroupId(), this::getPriority);
  }

  /** Returns a higher number for a node in a more preferred rack. */
  public int getPriority(int nodeId) {
    NodeState node = nodes.get(nodeId);
    return node == null ? 0 : node.leaderPriority;
  }

  private boolean isCold(int nodeId) {
    NodeState node = nodes.get(nodeId);
    return node != null && node.report != null && node.report.isCold();
  }

  public void handleReport(int nodeId, HealthReport report) {
    NodeState node = getNode(nodeId);
    if (report.isCold() && !isCold(nodeId)) {
      provenLoad.recordRestart(nodeId, host.getLoop().getMonotonicNanos());
    }
    node.report = report;
    node.leaderPriority = report.leaderPriority();
    node.queueDelayNanos = report.queueDelayNanos();
    node.reportNanos = host.getNowNanos();
  }

  /** Must be called after each round of probes. */
  public void updateHealth(List<Integer> peerIds) {
    timeout.updateTimeout(peerIds);
    boolean hasChanged = false;
    for (int peerId : peerIds) {
      boolean isUnresponsive =
          host.getOpenConnection(peerId, replica.getGroupId()) == null
              || host.getPeerMonitor().getSilenceNanos(peerId) >= getTimeoutNanos(peerId);
      hasChanged |= getNode(peerId).isUnresponsive != isUnresponsive;
      getNode(peerId).isUnresponsive = isUnresponsive;
    }
    // A growing queue lengthens the rounds, and the peers' timeout must keep ahead of it.
    boolean hasQueue =
        host.getTiming().getQueuedResponseNanos(host.getLoad().getQueueDelayNanos())
            > timing.getHeartbeatIntervalNanos();
    if (roundCount++ % ROUNDS_PER_REPORT == 0 || hasChanged || hasQueue) {
      nodes.keySet().removeIf(nodeId -> nodeId != host.getNodeId() && !peerIds.contains(nodeId));
      sendReport(peerIds);
      updateNodeHealth();
    }
  }

  private NodeState getNode(int nodeId) {
    return nodes.computeIfAbsent(nodeId, unused -> new NodeState(host.getNowNanos()));
  }

  private void sendReport(List<Integer> peerIds) {
    Map<Integer, Long> roundTrips = new TreeMap<>();
    for (int peerId : peerIds) {
      roundTrips.put(
          peerId, host.getPeerMonitor().getRoundTripNanos(peerId, ROUND_TRIP_PERCENTILE));
    }
    List<LoopLoad> loads = host.listNodeLoads();
    HealthReport report =
        new HealthReport(
            replica.getGroupId(),
            roundTrips,
            host.getLossPerMille(),
            host.getPeerMonitor().getLoopDelayNanos(),
            findOwnStall(),
            host.getNowNanos() < coldEndNanos,
            host.getLoad().getQueueDelayNanos(),
            (int) (1_000 * loads.stream().mapToDouble(LoopLoad::getUtilization).sum()),
            host.getLeaderPriority(),
            loads.stream().map(LoopLoad::getWorkRate).reduce(WorkRate.ZERO, WorkRate::addRate));
    handleReport(host.getNodeId(), report);
    for (int peerId : peerIds) {
      Connection connection = host.getOpenConnection(peerId, replica.getGroupId());
      if (connection != null) {
        connection.send(report);
      }
    }
  }

  private @Nullable Impairment findOwnStall() {
    LogContext log = replica.getReplicaLog();
    StateMachine.ExternalState externalState = log.getStateMachine().getExternalState();
    LogStore store = host.getStore();
    if (externalState == null || !externalState.isBacklogged()) {
      noBacklogNanos = host.getNowNanos();
    }
    Stall longest =
        Collections.max(
            List.of(
                new Stall(
                    Cause.DISK,
                    "a key store operation",
                    externalState == null ? 0 : externalState.getStallNanos()),
                new Stall(Cause.DISK, "a disk operation", store.getServiceStallNanos()),
                new Stall(Cause.DISK, "a backlog of writes", host.getNowNanos() - noBacklogNanos),
                new Stall(Cause.UNRESPONSIVE, "an event loop", host.getOtherLoopStallNanos())),
            Comparator.comparingLong(Stall::nanos));
    long timeoutNanos = timing.getStallTimeoutNanos();
    if (longest.nanos < timeoutNanos / 2) {
      return null;
    }
    String detail =
        longest.subject + " has stalled for " + NANOSECONDS.toMillis(longest.nanos) + " ms";
    return new Impairment(host.getNodeId(), longest.cause, longest.nanos >= timeoutNanos, detail);
  }

  private void updateNodeHealth() {
    long nowNanos = host.getNowNanos();
    for (NodeState node : nodes.values()) {
      if (nowNanos - node.reportNanos > timing.getReportLifetimeNanos()) {
        node.report = null;
      }
    }
    HealthTable table = createTable();
    nodes.forEach(
        (nodeId, node) -> {
          if (node.slowness == null) {
            node.slowSinceNanos = host.getLoop().getMonotonicNanos();
          }
          Symptom symptom = node.isUnresponsive ? null : table.findSlowness(nodeId);
          provenLoad.recordNode(
              nodeId,
              table,
              node.isUnresponsive || symptom != null,
              host.getLoop().getMonotonicNanos());
          node.isBusy = provenLoad.isBusy(nodeId, table);
          if (symptom == null || (node.isBusy && symptom.cause() == Cause.SLOW)) {
            symptom = provenLoad.findSlowProcessor(nodeId, table);
          }
          node.slowness =
              symptom == null
                  ? null
                  : new Impairment(nodeId, symptom.cause(), true, symptom.detail());
          node.impairment = findImpairment(nodeId, node);
          if (node.impairment != null) {
            node.healthySinceNanos = nowNanos;
          }
        });
  }

  private @Nullable Impairment findImpairment(int nodeId, NodeState node) {
    if (node.isUnresponsive) {
      String detail = "it does not answer controller " + host.getNodeId();
      return new Impairment(nodeId, Cause.UNRESPONSIVE, true, detail);
    }
    Impairment stall = node.report == null ? null : node.report.stall();
    if (stall != null && stall.demoted()) {
      return stall;
    }
    long slowNanos = host.getLoop().getMonotonicNanos() - node.slowSinceNanos;
    return slowNanos >= timing.getSlowDurationNanos() ? node.slowness : null;
  }

  private HealthTable createTable() {
    List<Integer> nodeIds = nodes.keySet().stream().filter(id -> !isUnresponsive(id)).toList();
    return new HealthTable(
        host.getTiming(), nodeIds.stream().map(id -> createRow(id, nodeIds)).toList());
  }

  private HealthTable.Row createRow(int nodeId, List<Integer> nodeIds) {
    List<PeerMeasurement> peers =
        nodeIds.stream()
            .filter(peerId -> peerId != nodeId)
            .map(peerId -> measureLink(nodeId, peerId))
            .toList();
    HealthReport report = getReport(nodeId);
    return new HealthTable.Row(
        nodeId,
        /* rack= */ null,
        new ServiceReport(
            peers,
            /* diskStallNanos= */ 0,
            report.lossPerMille(),
            report.loopDelayNanos(),
            report.queueDelayNanos(),
            report.utilizationPerMille(),
            report.workRate()));
  }

  /** A throttled node measures only while it runs, so the other end's round trip counts too. */
  private PeerMeasurement measureLink(int nodeId, int peerId) {
    long roundTripNanos =
        Math.max(getReportedNanos(nodeId, peerId), getReportedNanos(peerId, nodeId));
    return new PeerMeasurement(peerId, roundTripNanos, /* silent= */ false, /* pauseNanos= */ 0);
  }

  private long getReportedNanos(int reporterId, int peerId) {
    // An unknown round trip counts as fast, so that a leader which gets no reports is slow.
    return getReport(reporterId).roundTripNanosByNodeId().getOrDefault(peerId, 1L);
  }

  private HealthReport getReport(int nodeId) {
    return Objects.requireNonNullElse(getNode(nodeId).report, NO_REPORT);
  }
}
