package io.verdict.server.controller;

import io.verdict.protocol.metadata.Impairment;
import io.verdict.protocol.metadata.Impairment.Cause;
import io.verdict.protocol.timing.ReplicationTiming;
import io.verdict.server.liveness.HealthTable.Symptom;
import org.jspecify.annotations.Nullable;

/**
 * One broker's current impairment, and what its earlier ones imply. After a demotion the broker
 * serves as a follower for a backoff, which is short after one brief pause and doubles with each
 * relapse.
 */
final class BrokerHealthHistory {
  private static final long NEVER = Long.MIN_VALUE / 2;

  /** The level at which the backoff equals the delay after a restart. */
  private static final int FULL_BACKOFF_LEVEL = 3;

  private static final int MAX_BACKOFF_LEVEL = 6;

  private final ReplicationTiming timing;
  private final long preferredLeaderDelayNanos;

  private @Nullable Symptom symptom;
  private boolean demoted;
  private boolean isRepeatedImpairment;

  private long onsetNanos = NEVER;

  /** When {@link #symptom}'s cause was last observed. */
  private long causeSeenNanos = NEVER;

  /** When any symptom was last observed. */
  private long symptomSeenNanos = NEVER;

  /** When a fault last caused a demotion, and ended by itself within the broker timeout. */
  private long briefFaultNanos = NEVER;

  /** When the broker was last demoted although it still served: as slow, or for packet loss. */
  private long degradationNanos = NEVER;

  private int backoffLevel;
  private long backoffEndNanos = NEVER;
  private long silenceStartNanos = NEVER;

  BrokerHealthHistory(ReplicationTiming timing, long preferredLeaderDelayNanos) {
    this.timing = timing;
    this.preferredLeaderDelayNanos = preferredLeaderDelayNanos;
  }

  boolean isImpaired() {
    return symptom != null;
  }

  boolean isDemoted() {
    return demoted;
  }

  boolean isDemotedFor(Cause cause) {
    return demoted && symptom != null && symptom.cause() == cause;
  }

  boolean hadBriefFault(long nowNanos) {
    return nowNanos - briefFaultNanos < 2 * preferredLeaderDelayNanos;
  }

  boolean wasDemotedAsDegraded(long withinNanos, long nowNanos) {
    return nowNanos - degradationNanos < withinNanos;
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

  /** The time for which a broker was down does not count towards its recovery. */
  void recordReturn(long nowNanos) {
    symptomSeenNanos = nowNanos;
  }

  /** Takes the current observation, and returns whether the impairment has changed. */
  boolean updateSymptom(@Nullable Symptom observed, long nowNanos) {
    if (observed == null) {
      // Clients return to a broker when its demotion ends, so that must outlast a flap.
      long recoveryNanos =
          demoted && isRepeatedImpairment
              ? timing.getPauseMemoryNanos()
              : timing.getStabilizationNanos();
      boolean recovered = symptom != null && nowNanos - symptomSeenNanos > recoveryNanos;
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
    if (observed.cause() == Cause.SLOW || observed.cause() == Cause.PACKET_LOSS) {
      degradationNanos = nowNanos;
    }
    isRepeatedImpairment = nowNanos - backoffEndNanos < 2 * preferredLeaderDelayNanos;
    backoffLevel = isRepeatedImpairment ? Math.min(backoffLevel + 1, MAX_BACKOFF_LEVEL) : 0;
  }

  /** Makes the backoff after the current demotion at least as long as that after a restart. */
  void applyFullBackoff() {
    backoffLevel = Math.max(backoffLevel, FULL_BACKOFF_LEVEL);
  }

  private void endImpairment() {
    if (demoted) {
      if (symptomSeenNanos - onsetNanos > timing.getBrokerTimeoutNanos()) {
        applyFullBackoff();
      } else {
        briefFaultNanos = symptomSeenNanos;
      }
      backoffEndNanos =
          symptomSeenNanos + (preferredLeaderDelayNanos >> FULL_BACKOFF_LEVEL << backoffLevel);
    }
    symptom = null;
    demoted = false;
  }

  /** Returns for how long the witnesses have reported silence without interruption. */
  long getSilenceNanos(long nowNanos) {
    return silenceStartNanos == NEVER ? 0 : nowNanos - silenceStartNanos;
  }

  void updateSilence(boolean isSilent, long nowNanos) {
    if (!isSilent || silenceStartNanos == NEVER) {
      silenceStartNanos = isSilent ? nowNanos : NEVER;
    }
  }
}
