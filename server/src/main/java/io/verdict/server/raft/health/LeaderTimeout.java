package io.verdict.server.raft.health;

import io.verdict.protocol.timing.ElectionTiming;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * How long an elected leader may be silent. The timeout grows while pauses are common, as on a
 * saturated machine, where another leader would pause too. One peer's pauses do not extend it.
 */
public final class LeaderTimeout {
  private static final int MAX_GRACE_FACTOR = 4;

  private final HealthContext host;
  private final ElectionTiming timing;
  private final Map<Integer, PauseHistory> peerPauses = new TreeMap<>();
  private final PauseHistory ownPauses = new PauseHistory();

  private long timeoutNanos;
  private long graceEndNanos = Long.MIN_VALUE;
  private int graceFactor = 1;

  public LeaderTimeout(HealthContext host, ElectionTiming timing) {
    this.host = host;
    this.timing = timing;

    timeoutNanos = timing.getMinLeaderTimeoutNanos();
  }

  public long getNanos() {
    return host.getNowNanos() < graceEndNanos
        ? graceFactor * timing.getMaxLeaderTimeoutNanos()
        : timeoutNanos;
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
    long nowNanos = host.getLoop().getMonotonicNanos();
    PeerMonitor monitor = host.getPeerMonitor();
    ownPauses.addPause(monitor.getLastDelayNanos(), nowNanos);
    long longestNanos = ownPauses.longestNanos;
    long secondLongestNanos = ownPauses.longestNanos;
    for (int peerId : peerIds) {
      PauseHistory history = peerPauses.computeIfAbsent(peerId, unused -> new PauseHistory());
      history.recordSilence(monitor.getSilenceNanos(peerId), nowNanos);
      secondLongestNanos =
          Math.max(secondLongestNanos, Math.min(longestNanos, history.longestNanos));
      longestNanos = Math.max(longestNanos, history.longestNanos);
    }
    long toleratedNanos =
        Math.max(
            2 * secondLongestNanos,
            host.getTiming().getSaturatedResponseNanos(monitor.getLoopDelayNanos()));
    timeoutNanos =
        Math.max(
            timing.getMinLeaderTimeoutNanos(),
            Math.min(toleratedNanos, timing.getMaxLeaderTimeoutNanos()));
  }

  /** The longest recent pause of one node. */
  private final class PauseHistory {
    long longestNanos;
    private long expiryNanos;
    private long silenceNanos;

    void recordSilence(long currentSilenceNanos, long nowNanos) {
      addPause(currentSilenceNanos < silenceNanos ? silenceNanos : 0, nowNanos);
      silenceNanos = currentSilenceNanos;
    }

    void addPause(long pauseNanos, long nowNanos) {
      // A longer pause was an outage, which says nothing about the delays of healthy nodes.
      if (pauseNanos <= timing.getReportLifetimeNanos()
          && (pauseNanos >= longestNanos || nowNanos >= expiryNanos)) {
        longestNanos = pauseNanos;
        expiryNanos = nowNanos + timing.getMemoryNanos();
      }
    }
  }
}
