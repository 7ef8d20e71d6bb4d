package io.verdict.server.controller;

import io.verdict.protocol.metadata.Impairment;
import io.verdict.protocol.timing.ReplicationTiming;
import io.verdict.server.controller.ServiceEvidence.Symptom;
import org.jspecify.annotations.Nullable;

/**
 * One broker's current impairment, and what its earlier ones imply. After a demotion the broker
 * serves as a follower for a backoff, which is short after one brief pause and doubles with each
 * relapse.
 */
final class ServiceRecord {
  private static final long NEVER = Long.MIN_VALUE / 2;

  /** The level at which the backoff equals the delay after a restart. */
  private static final int FULL_BACKOFF_LEVEL = 3;

  private static final int MAX_BACKOFF_LEVEL = 6;

  private final ReplicationTiming timing;
  private final long preferredLeaderDelayNanos;

  private @Nullable Symptom symptom;
  private boolean demoted;
  private boolean wasDemotedAsSlow;
  private long onsetNanos = NEVER;
  private long demotionNanos = NEVER;

  /** When {@link #symptom}'s cause was last observed. */
  private long causeSeenNanos = NEVER;

  /** When any symptom was last observed. */
  private long symptomSeenNanos = NEVER;

  private int backoffLevel;
  private long backoffEndNanos = NEVER;
  private long silenceStartNanos = NEVER;
  private long pauseNanos;
  private long pauseEndNanos = NEVER;

  ServiceRecord(ReplicationTiming timing, long preferredLeaderDelayNanos) {
    this.timing = timing;
    this.preferredLeaderDelayNanos = preferredLeaderDelayNanos;
  }

  boolean isImpaired() {
    return symptom != null;
  }

  boolean isDemoted() {
    return demoted;
  }

  boolean wasDemotedAsSlow() {
    return wasDemotedAsSlow;
  }

  boolean hasRecentSymptom(long nowNanos) {
    return nowNanos - symptomSeenNanos < timing.getReportIntervalNanos();
  }

  /** Returns whether the other brokers have had time to report a change that affects them all. */
  boolean isConfirmed(long nowNanos) {
    return nowNanos - onsetNanos >= 2 * timing.getProbeIntervalNanos();
  }

  boolean isBackoffOver(long nowNanos) {
    return !demoted && nowNanos >= backoffEndNanos;
  }

  @Nullable Impairment getImpairment(int nodeId) {
    return symptom == null
        ? null
        : new Impairment(nodeId, symptom.cause(), demoted, symptom.detail());
  }

  /**
   * Returns whether the leaderships of {@code other} may explain this impairment: by their backlog
   * for a few seconds, or permanently if they made that broker slow too.
   */
  boolean followsDemotionOf(ServiceRecord other, long nowNanos) {
    return (other.wasDemotedAsSlow ? onsetNanos : nowNanos) - other.demotionNanos
        < 2 * timing.getSettleNanos();
  }

  /** The time for which a broker was down does not count towards its recovery. */
  void recordReturn(long nowNanos) {
    symptomSeenNanos = nowNanos;
  }

  /** Takes the current observation, and returns whether the impairment has changed. */
  boolean updateSymptom(@Nullable Symptom observed, long nowNanos) {
    if (observed == null) {
      boolean recovered = symptom != null && nowNanos - symptomSeenNanos > timing.getSettleNanos();
      if (recovered) {
        endImpairment();
      }
      return recovered;
    }
    symptomSeenNanos = nowNanos;
    if (symptom == null) {
      onsetNanos = nowNanos;
    } else if (symptom.cause() == observed.cause()) {
      causeSeenNanos = nowNanos;
      return false;
    } else if (nowNanos - causeSeenNanos < timing.getBrokerTimeoutNanos()) {
      return false;
    }
    symptom = observed;
    causeSeenNanos = nowNanos;
    return true;
  }

  void startDemotion(Symptom observed, long nowNanos) {
    symptom = observed;
    demoted = true;
    wasDemotedAsSlow = observed.cause() == Impairment.Cause.SLOW;
    demotionNanos = nowNanos;
    boolean isRelapse = nowNanos - backoffEndNanos < 2 * preferredLeaderDelayNanos;
    backoffLevel = isRelapse ? Math.min(backoffLevel + 1, MAX_BACKOFF_LEVEL) : 0;
  }

  private void endImpairment() {
    if (demoted) {
      if (symptomSeenNanos - onsetNanos > timing.getBrokerTimeoutNanos()) {
        backoffLevel = Math.max(backoffLevel, FULL_BACKOFF_LEVEL);
      }
      backoffEndNanos =
          symptomSeenNanos + (preferredLeaderDelayNanos >> FULL_BACKOFF_LEVEL << backoffLevel);
    }
    symptom = null;
    demoted = false;
  }

  /** Takes the witnesses' current finding, and returns for how long they have reported silence. */
  long updateSilence(boolean isSilent, long nowNanos) {
    if (isSilent) {
      silenceStartNanos = silenceStartNanos == NEVER ? nowNanos : silenceStartNanos;
      return nowNanos - silenceStartNanos;
    }
    // A longer silence was an outage, which says nothing about the pauses of healthy brokers.
    if (nowNanos - silenceStartNanos < timing.getBrokerTimeoutNanos()) {
      pauseNanos = Math.max(getRecentPauseNanos(nowNanos), nowNanos - silenceStartNanos);
      pauseEndNanos = nowNanos;
    }
    silenceStartNanos = NEVER;
    return 0;
  }

  /** Returns the longest of the broker's recent silences that ended by themselves. */
  long getRecentPauseNanos(long nowNanos) {
    return nowNanos - pauseEndNanos < timing.getPauseMemoryNanos() ? pauseNanos : 0;
  }
}
