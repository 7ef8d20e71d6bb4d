package io.verdict.server.raft.health;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.verdict.protocol.message.RaftMessage.HealthReport;
import io.verdict.protocol.metadata.Impairment;
import io.verdict.protocol.metadata.Impairment.Cause;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.timing.ElectionTiming;
import io.verdict.server.raft.LogStore;
import io.verdict.server.raft.Membership;
import io.verdict.server.raft.StateMachine;
import io.verdict.server.raft.context.LogContext;
import io.verdict.server.raft.context.ReplicaContext;
import io.verdict.server.runtime.LossMeter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One replica's judgement of which nodes of an elected group are unfit to lead. The replicas
 * exchange their stalls and round trips, so that each can tell a slow node from a slow network.
 */
public final class GroupHealth {
  /** High enough to show packet loss and throttling, which delay only some of the probes. */
  private static final int ROUND_TRIP_PERCENTILE = 70;

  private static final int ROUNDS_PER_REPORT = 3;

  private final HealthContext host;
  private final ReplicaContext replica;
  private final ElectionTiming timing;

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

    /** The round trip within which the node reaches a majority. */
    long quorumRoundTripNanos;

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

  public GroupHealth(HealthContext host, ReplicaContext replica, ElectionTiming timing) {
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

  public long getQuorumRoundTripNanos(int nodeId) {
    return getNode(nodeId).quorumRoundTripNanos;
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
    Membership membership = replica.getReplicaLog().getMembership();
    return Comparator.comparing((Integer nodeId) -> getImpairment(nodeId) != null)
        .thenComparing(this::isCold)
        .thenComparing(nodeId -> membership.getRank(nodeId, replica.getGroupId()));
  }

  private boolean isCold(int nodeId) {
    NodeState node = nodes.get(nodeId);
    return node != null && node.report != null && node.report.isCold();
  }

  public void handleReport(int nodeId, HealthReport report) {
    NodeState node = getNode(nodeId);
    node.report = report;
    node.reportNanos = host.getNowNanos();
  }

  /** Must be called after each round of probes. */
  public void updateHealth(List<Integer> peerIds, long silenceTimeoutNanos) {
    boolean hasChanged = false;
    for (int peerId : peerIds) {
      boolean isUnresponsive =
          host.getOpenConnection(peerId, replica.getGroupId()) == null
              || host.getPeerMonitor().getSilenceNanos(peerId) >= silenceTimeoutNanos;
      hasChanged |= getNode(peerId).isUnresponsive != isUnresponsive;
      getNode(peerId).isUnresponsive = isUnresponsive;
    }
    if (roundCount++ % ROUNDS_PER_REPORT == 0 || hasChanged) {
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
    HealthReport report =
        new HealthReport(
            replica.getGroupId(),
            roundTrips,
            host.getLossPerMille(),
            host.getPeerMonitor().getLoopDelayNanos(),
            findOwnStall(),
            host.getNowNanos() < coldEndNanos);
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
    if (!log.isBacklogged()) {
      noBacklogNanos = host.getNowNanos();
    }
    Stall longest =
        Collections.max(
            List.of(
                new Stall(
                    Cause.DISK,
                    "a key store operation",
                    externalState == null ? 0 : externalState.getStallNanos()),
                new Stall(
                    Cause.DISK,
                    "a disk operation",
                    Math.max(store.getStallNanos(), store.getServiceStallNanos())),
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
    nodes.forEach((nodeId, node) -> node.quorumRoundTripNanos = computeQuorumRoundTrip(nodeId));
    long medianNanos = computeMedian(node -> node.quorumRoundTripNanos);
    nodes.forEach(
        (nodeId, node) -> {
          if (node.slowness == null) {
            node.slowSinceNanos = host.getLoop().getMonotonicNanos();
          }
          node.slowness = node.isUnresponsive ? null : findSlowness(nodeId, node, medianNanos);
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

  private @Nullable Impairment findSlowness(int nodeId, NodeState node, long medianNanos) {
    long loopDelayNanos =
        computeMedian(other -> other.report == null ? 0 : other.report.loopDelayNanos());
    if (host.getTiming().isSlow(node.quorumRoundTripNanos, medianNanos)
        && node.quorumRoundTripNanos > host.getTiming().getSaturatedResponseNanos(loopDelayNanos)) {
      String detail =
          "its round trip to a controller majority is %d ms, and the median is %d ms"
              .formatted(
                  NANOSECONDS.toMillis(node.quorumRoundTripNanos),
                  NANOSECONDS.toMillis(medianNanos));
      return new Impairment(nodeId, Cause.SLOW, true, detail);
    }
    int peerPerMille = 0;
    for (NodeState other : nodes.values()) {
      if (!other.equals(node) && other.report != null) {
        peerPerMille = Math.max(peerPerMille, other.report.lossPerMille());
      }
    }
    if (node.report != null && LossMeter.isExcessive(node.report.lossPerMille(), peerPerMille)) {
      String detail =
          "it retransmits %d of 1000 packets, and the other controllers at most %d"
              .formatted(node.report.lossPerMille(), peerPerMille);
      return new Impairment(nodeId, Cause.PACKET_LOSS, true, detail);
    }
    return null;
  }

  /** A slow minority lengthens only its own round trips to a majority. */
  private long computeQuorumRoundTrip(int nodeId) {
    List<Long> roundTrips = new ArrayList<>();
    nodes.forEach(
        (otherId, other) -> {
          if (otherId != nodeId && !other.isUnresponsive) {
            // A throttled node measures only while it runs, so the other end's value counts too.
            roundTrips.add(
                Math.max(getReportedNanos(nodeId, otherId), getReportedNanos(otherId, nodeId)));
          }
        });
    Collections.sort(roundTrips);
    int followerCount = Math.min(nodes.size() / 2, roundTrips.size());
    return followerCount == 0 ? 0 : roundTrips.get(followerCount - 1);
  }

  private long getReportedNanos(int reporterId, int peerId) {
    HealthReport report = getNode(reporterId).report;
    return report == null ? 0 : report.roundTripNanosByNodeId().getOrDefault(peerId, 0L);
  }

  /** Only a minority can be above the median, which bounds how many nodes are judged slow. */
  private long computeMedian(ToLongFunction<NodeState> measure) {
    long[] values =
        nodes.values().stream()
            .filter(node -> !node.isUnresponsive)
            .mapToLong(measure)
            .sorted()
            .toArray();
    return values[values.length / 2];
  }
}
