package io.verdict.server.raft.health;

import com.google.common.primitives.Longs;
import io.verdict.protocol.message.RaftMessage.Heartbeat;
import io.verdict.protocol.message.RaftMessage.HeartbeatResponse;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.net.Versions;
import io.verdict.server.liveness.RecentMaximum;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Measures the round trip to one event loop of a peer, and the gaps between its packets. Every
 * round sends a heartbeat, unless one is overdue, and adds a sample, so that a slow period is
 * weighted by its duration. A round adds at most one interval to a silence, so that a pause of this
 * loop is not the peer's.
 */
final class LinkProbe {
  private static final int WINDOW_ROUND_COUNT = 30;

  /** High enough to include the jitter of a healthy link. */
  private static final int GAP_PERCENTILE = 90;

  private static final long NONE = Long.MAX_VALUE;

  final int nodeId;

  /** Any group of the remote loop. */
  int groupId;

  private final HealthContext host;
  private final SampleWindow roundTrips = new SampleWindow(WINDOW_ROUND_COUNT);
  private final SampleWindow gaps = new SampleWindow(WINDOW_ROUND_COUNT);
  private final RecentMaximum pauses;
  private @Nullable Connection connection;
  private @Nullable NodeIdentity measuredIdentity;
  private boolean hasResponded;
  private @Nullable NodeIdentity respondedIdentity;
  private boolean isDiskStalled;

  /** When the oldest unanswered heartbeat was sent, or {@link #NONE}. */
  private long pendingNanos = NONE;

  private long lastSendNanos;
  private long lastReceiveNanos;
  private long lastRoundTripNanos;
  private long silenceNanos;

  LinkProbe(HealthContext host, int nodeId) {
    this.host = host;
    this.nodeId = nodeId;
    pauses = new RecentMaximum(host.getTiming().getPauseMemoryNanos());
  }

  @Nullable Connection getConnection() {
    return connection;
  }

  boolean hasResponded(NodeIdentity run) {
    return respondedIdentity != null && respondedIdentity.incarnationId() == run.incarnationId();
  }

  boolean isDiskStalled() {
    return isDiskStalled;
  }

  /** A first connection may be slow to open, so silence counts only after a first response. */
  long getSilenceNanos() {
    return hasResponded ? silenceNanos : 0;
  }

  /** Returns by how much the silence exceeds the usual gap between the peer's packets. */
  long getExcessSilenceNanos() {
    return getSilenceNanos() - gaps.getPercentile(GAP_PERCENTILE);
  }

  /** Returns the longest recent silence that has ended. */
  long getPauseNanos() {
    return pauses.getValue();
  }

  long getRoundTripNanos(int percentile) {
    return roundTrips.getPercentile(percentile);
  }

  void runRound(long nowNanos) {
    Connection current = host.getAppendConnection(nodeId, groupId);
    if (current == null) {
      connection = null;
      silenceNanos += host.getTiming().getProbeIntervalNanos();
      return;
    }
    if (!current.equals(connection)) {
      connection = current;
      pendingNanos = NONE;
    }
    NodeIdentity identity = current.getPeer().node();
    if (!Objects.equals(identity, measuredIdentity)) {
      measuredIdentity = identity;
      lastRoundTripNanos = 0;
      roundTrips.clearSamples();
    }
    measureSilence(current.getLastReceiveNanos(), nowNanos);
    long waitNanos = nowNanos - Math.min(pendingNanos, nowNanos);
    roundTrips.addSample(Math.max(lastRoundTripNanos, waitNanos));
    // This bounds the heartbeats that wait for a paused peer, or behind bulk data.
    boolean isOverdue = waitNanos >= lastRoundTripNanos + host.getTiming().getSuspicionNanos();
    // A response of release 0.3 does not identify its heartbeat, so they must not overlap.
    if (pendingNanos == NONE
        || (!isOverdue && current.supportsVersion(Versions.V4))
        || nowNanos - lastSendNanos >= host.getTiming().getBrokerTimeoutNanos()) {
      pendingNanos = Math.min(pendingNanos, nowNanos);
      lastSendNanos = nowNanos;
      current.send(new Heartbeat(host.getStore().getSyncedWalPosition(), nowNanos));
    }
  }

  private void measureSilence(long receiveNanos, long nowNanos) {
    long intervalNanos = host.getTiming().getProbeIntervalNanos();
    if (receiveNanos == lastReceiveNanos && pendingNanos != NONE) {
      silenceNanos += intervalNanos;
      return;
    }
    long gapNanos = Longs.constrainToRange(nowNanos - receiveNanos, 0, intervalNanos);
    // The silence has ended at some time since the previous round.
    long pauseNanos = getSilenceNanos() + intervalNanos / 2;
    // A longer one was an outage, which says nothing about the pauses of healthy nodes.
    if (pauseNanos <= host.getTiming().getBrokerTimeoutNanos()) {
      pauses.addSample(pauseNanos, nowNanos);
    }
    gaps.addSample(gapNanos);
    silenceNanos = gapNanos;
    lastReceiveNanos = receiveNanos;
  }

  /** Its {@code sendNanos} is 0 from release 0.3, and then answers all pending heartbeats. */
  void recordResponse(HeartbeatResponse response) {
    long sendNanos = response.sendNanos();
    hasResponded = true;
    respondedIdentity = measuredIdentity;
    isDiskStalled = response.diskStalled();
    if (pendingNanos != NONE) {
      long answeredNanos = sendNanos == 0 ? pendingNanos : sendNanos;
      lastRoundTripNanos = host.getNowNanos() - answeredNanos;
      host.getLoop().recordRoundTrip(lastRoundTripNanos);
      pendingNanos =
          sendNanos == 0 || sendNanos >= lastSendNanos
              ? NONE
              : Math.min(sendNanos + host.getTiming().getProbeIntervalNanos(), lastSendNanos);
    }
  }
}
