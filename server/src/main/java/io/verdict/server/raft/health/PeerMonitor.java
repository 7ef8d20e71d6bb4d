package io.verdict.server.raft.health;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.RaftMessage.HeartbeatResponse;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.server.liveness.RecentMaximum;
import io.verdict.server.raft.context.ReplicaContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * Measures the round trips from one event loop to every remote loop that shares a group with it. A
 * node is as slow as its slowest loop. A round trip is symmetric, so one monitor cannot tell which
 * end of a link is at fault; that takes the measurements of several nodes.
 */
public final class PeerMonitor {

  /** Membership changes are not announced to this class, so it also lists the peers this often. */
  private static final int REFRESH_ROUND_COUNT = 100;

  private static final int DELAY_WINDOW_ROUND_COUNT = 200;

  /** Low enough to leave out the garbage collections of a healthy node. */
  private static final int DELAY_PERCENTILE = 97;

  private final HealthContext host;
  private final SampleWindow loopDelays = new SampleWindow(DELAY_WINDOW_ROUND_COUNT);
  private final RecentMaximum ownPauses;
  private final List<Runnable> listeners = new ArrayList<>();
  private final Map<Integer, Integer> loopCountsByNodeId = new HashMap<>();
  private final Map<Connection, LinkProbe> probesByConnection = new HashMap<>();

  /** By node id, and then by remote loop index. */
  private Map<Integer, Map<Integer, LinkProbe>> probes = new TreeMap<>();

  private int roundsUntilRefresh;
  private long lastRoundNanos;

  public PeerMonitor(HealthContext host) {
    this.host = host;
    ownPauses = new RecentMaximum(host.getTiming().getPauseMemoryNanos());
    lastRoundNanos = host.getLoop().getMonotonicNanos();
    host.getLoop().scheduleRepeating(host.getTiming().getProbeIntervalNanos(), this::runRound);
  }

  /** Adds a listener that runs after each round of probes. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  /** Returns the monitored nodes, in ascending order. */
  public Set<Integer> getPeerIds() {
    return probes.keySet();
  }

  /** Returns the median of the recent round trips to {@code nodeId}, or 0 if there are none. */
  public long getRoundTripNanos(int nodeId) {
    return getRoundTripNanos(nodeId, 50);
  }

  long getRoundTripNanos(int nodeId, int percentile) {
    return getMaximum(nodeId, probe -> probe.getRoundTripNanos(percentile));
  }

  /** Returns for how long {@code nodeId} has been unconnected, or has sent nothing. */
  public long getSilenceNanos(int nodeId) {
    return getMaximum(nodeId, LinkProbe::getSilenceNanos);
  }

  /** Returns whether the silence of {@code nodeId} is too long for its usual traffic. */
  public boolean isSilent(int nodeId) {
    return getMaximum(nodeId, LinkProbe::getExcessSilenceNanos)
            >= host.getTiming().getSuspicionNanos()
        && getSilenceNanos(nodeId)
            >= host.getTiming().getSaturatedResponseNanos(getLoopDelayNanos());
  }

  /**
   * Returns the longest recent silence of {@code nodeId} that has ended, or this loop's own pause.
   */
  public long getPauseNanos(int nodeId) {
    return nodeId == host.getNodeId()
        ? ownPauses.getValue()
        : getMaximum(nodeId, LinkProbe::getPauseNanos);
  }

  /** Returns a high percentile of this loop's recent timer delays, which show saturation. */
  public long getLoopDelayNanos() {
    return loopDelays.getPercentile(DELAY_PERCENTILE);
  }

  /** Returns whether this node and those of {@code peerIds} that are not silent are a majority. */
  public boolean reachesMajority(List<Integer> peerIds) {
    return 2 * peerIds.stream().filter(this::isSilent).count() <= peerIds.size();
  }

  /** Returns whether {@code run} has answered a probe, and so has finished its start. */
  public boolean hasResponded(NodeIdentity run) {
    return getProbes(run.nodeId()).stream().anyMatch(probe -> probe.hasResponded(run));
  }

  public boolean isDiskStalled(int nodeId) {
    return getProbes(nodeId).stream().anyMatch(LinkProbe::isDiskStalled);
  }

  public boolean isProbing(Connection connection) {
    return probesByConnection.containsKey(connection);
  }

  public void recordResponse(Connection connection, HeartbeatResponse response) {
    LinkProbe probe = probesByConnection.get(connection);
    if (probe != null) {
      probe.recordResponse(response);
    }
  }

  /** Makes the next round list the peers again. */
  public void invalidatePeers() {
    roundsUntilRefresh = 0;
  }

  private long getMaximum(int nodeId, ToLongFunction<LinkProbe> measure) {
    long maximum = 0;
    for (LinkProbe probe : getProbes(nodeId)) {
      maximum = Math.max(maximum, measure.applyAsLong(probe));
    }
    return maximum;
  }

  private Collection<LinkProbe> getProbes(int nodeId) {
    return probes.getOrDefault(nodeId, Map.of()).values();
  }

  private void measureLoopDelay() {
    long nowNanos = host.getLoop().getMonotonicNanos();
    long gapNanos = nowNanos - lastRoundNanos;
    lastRoundNanos = nowNanos;
    loopDelays.addSample(Math.max(0, gapNanos - host.getTiming().getProbeIntervalNanos()));
    if (gapNanos <= host.getTiming().getBrokerTimeoutNanos()) {
      ownPauses.addSample(gapNanos, nowNanos);
    }
  }

  private void runRound() {
    measureLoopDelay();
    if (roundsUntilRefresh-- == 0) {
      roundsUntilRefresh = REFRESH_ROUND_COUNT;
      refreshProbes();
    }
    long nowNanos = host.getNowNanos();
    probesByConnection.clear();
    for (int nodeId : probes.keySet()) {
      getProbes(nodeId).forEach(probe -> runProbe(probe, nowNanos));
    }
    listeners.forEach(Runnable::run);
  }

  private void runProbe(LinkProbe probe, long nowNanos) {
    probe.runRound(nowNanos);
    Connection connection = probe.getConnection();
    if (connection != null) {
      probesByConnection.put(connection, probe);
      int loopCount = connection.getPeer().loopCount();
      if (loopCount != getLoopCount(probe.nodeId)) {
        loopCountsByNodeId.put(probe.nodeId, loopCount);
        invalidatePeers();
      }
    }
  }

  private int getLoopCount(int nodeId) {
    return loopCountsByNodeId.getOrDefault(nodeId, 1);
  }

  private void refreshProbes() {
    Map<Integer, Map<Integer, LinkProbe>> previous = probes;
    probes = new TreeMap<>();
    for (ReplicaContext replica : host.getReplicas()) {
      for (int nodeId : replica.getPeerIds()) {
        int loopIndex = GroupIds.getLoopIndex(replica.getGroupId(), getLoopCount(nodeId));
        LinkProbe existing = previous.getOrDefault(nodeId, Map.of()).get(loopIndex);
        LinkProbe probe =
            probes
                .computeIfAbsent(nodeId, unused -> new TreeMap<>())
                .computeIfAbsent(
                    loopIndex, unused -> existing != null ? existing : new LinkProbe(host, nodeId));
        probe.groupId = replica.getGroupId();
      }
    }
  }
}
