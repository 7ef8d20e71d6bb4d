package io.verdict.server.raft.health;

import com.google.common.primitives.Longs;
import io.verdict.protocol.timing.ElectionTiming;
import io.verdict.server.liveness.HealthTable;
import java.util.List;
import java.util.stream.LongStream;

/**
 * How long an elected leader may be silent. The timeout grows while pauses are common, as on a
 * saturated machine, where another leader would pause too. One peer's pauses do not extend it.
 */
public final class LeaderTimeout {
  private static final int MAX_GRACE_FACTOR = 4;

  private final HealthContext host;
  private final ElectionTiming timing;

  private long contactNanos;

  // The longest gaps between the leader's messages in the current and the previous period.
  private long gapNanos;
  private long previousGapNanos;
  private long gapPeriodEndNanos;

  /** The silence that the pauses and the saturation of the group's nodes explain. */
  private long toleratedNanos;

  private long graceEndNanos = Long.MIN_VALUE;
  private int graceFactor = 1;

  public LeaderTimeout(HealthContext host, ElectionTiming timing) {
    this.host = host;
    this.timing = timing;
  }

  public void recordLeaderContact() {
    long nowNanos = host.getNowNanos();
    if (nowNanos >= gapPeriodEndNanos) {
      gapPeriodEndNanos = nowNanos + timing.getGapMemoryNanos();
      previousGapNanos = gapNanos;
      gapNanos = 0;
    }
    gapNanos = Math.max(gapNanos, nowNanos - contactNanos);
    contactNanos = nowNanos;
  }

  /** Returns the timeout of a node whose loop last reported {@code queueDelayNanos}. */
  public long getNanos(long queueDelayNanos, boolean isLeader) {
    long maxNanos = timing.getMaxLeaderTimeoutNanos();
    long minNanos =
        isLeader
            ? timing.getMinLeaderTimeoutNanos(Math.max(gapNanos, previousGapNanos))
            : timing.getMinLeaderTimeoutNanos();
    long timeoutNanos = Longs.constrainToRange(toleratedNanos, minNanos, maxNanos);
    return Math.max(
        host.getNowNanos() < graceEndNanos ? graceFactor * maxNanos : timeoutNanos,
        Math.min(
            host.getTiming().getQueuedResponseNanos(queueDelayNanos), MAX_GRACE_FACTOR * maxNanos));
  }

  /**
   * Gives a successor time for its backlog. Each election adds to that backlog, so the time doubles
   * whenever a successor is replaced for its silence too.
   */
  public void startGracePeriod(boolean wasLeaderSilent) {
    long nowNanos = host.getNowNanos();
    if (nowNanos >= graceEndNanos + timing.getSuccessorGraceNanos()) {
      graceFactor = 1;
    } else if (wasLeaderSilent) {
      graceFactor = Math.min(2 * graceFactor, MAX_GRACE_FACTOR);
    }
    graceEndNanos = nowNanos + graceFactor * timing.getSuccessorGraceNanos();
  }

  /** Must be called once per heartbeat interval. */
  public void updateTimeout(List<Integer> peerIds) {
    PeerMonitor monitor = host.getPeerMonitor();
    LongStream peerPauses = peerIds.stream().mapToLong(monitor::getPauseNanos);
    // This node's pauses count twice, since its view of the peers is then unreliable.
    long ownPauseNanos = monitor.getPauseNanos(host.getNodeId());
    toleratedNanos =
        Math.max(
            HealthTable.computeCommonSilenceNanos(
                host.getTiming(),
                LongStream.concat(peerPauses, LongStream.of(ownPauseNanos, ownPauseNanos))),
            host.getTiming().getSaturatedResponseNanos(monitor.getLoopDelayNanos()));
  }
}
