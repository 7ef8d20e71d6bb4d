package io.verdict.server.raft.health;

import io.verdict.protocol.message.RaftMessage.Heartbeat;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.NodeIdentity;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Measures the round trip to one event loop of a peer, with one heartbeat in flight. Every round
 * adds a sample, so that a slow period is weighted by its duration. Silence is counted in rounds,
 * so that a pause of this loop counts as one round at most.
 */
final class LinkProbe {
  private static final int WINDOW_ROUND_COUNT = 30;

  /** A response names no heartbeat, so a round trip longer than this may be underestimated. */
  private static final int RESEND_ROUND_COUNT = 20;

  final int nodeId;

  /** Any group of the remote loop. */
  int groupId;

  private final HealthContext host;
  private final SampleWindow roundTrips = new SampleWindow(WINDOW_ROUND_COUNT);
  private @Nullable Connection connection;
  private @Nullable NodeIdentity measuredIdentity;
  private boolean hasResponded;
  private boolean isPending;
  private int pendingRoundCount;
  private int silentRoundCount;
  private long sendNanos;
  private long lastReceiveNanos;
  private long lastRoundTripNanos;
  private long toleranceNanos;

  LinkProbe(HealthContext host, int nodeId) {
    this.host = host;
    this.nodeId = nodeId;
  }

  @Nullable Connection getConnection() {
    return connection;
  }

  /** A first connection may be slow to open, so silence counts only after a first response. */
  int getSilentRoundCount() {
    return hasResponded ? silentRoundCount : 0;
  }

  /** Returns a high round trip from before the current silence, which would otherwise raise it. */
  long getToleranceNanos() {
    return toleranceNanos;
  }

  long getRoundTripNanos(int percentile) {
    return roundTrips.getPercentile(percentile);
  }

  void runRound(long nowNanos) {
    Connection current = host.getAppendConnection(nodeId, groupId);
    if (current == null) {
      connection = null;
      silentRoundCount++;
      return;
    }
    if (!current.equals(connection)) {
      connection = current;
      isPending = false;
    }
    NodeIdentity identity = current.getPeer().node();
    if (!Objects.equals(identity, measuredIdentity)) {
      measuredIdentity = identity;
      lastRoundTripNanos = 0;
      roundTrips.clearSamples();
    }
    // A heartbeat that is queued behind bulk data is late, but the peer still acknowledges that.
    boolean isSilent = isPending && current.getLastReceiveNanos() == lastReceiveNanos;
    silentRoundCount = isSilent ? silentRoundCount + 1 : 0;
    lastReceiveNanos = current.getLastReceiveNanos();
    roundTrips.addSample(Math.max(lastRoundTripNanos, isPending ? nowNanos - sendNanos : 0));
    if (!isPending) {
      isPending = true;
      pendingRoundCount = 0;
      sendNanos = nowNanos;
      toleranceNanos = getRoundTripNanos(90);
    }
    if (pendingRoundCount++ % RESEND_ROUND_COUNT == 0) {
      current.send(new Heartbeat(host.getStore().getSyncedWalPosition()));
    }
  }

  void recordResponse() {
    hasResponded = true;
    if (isPending) {
      isPending = false;
      silentRoundCount = 0;
      lastRoundTripNanos = host.getNowNanos() - sendNanos;
    }
  }
}
