package io.verdict.server.flow;

import io.verdict.protocol.timing.CreditTiming;
import java.util.Arrays;

/**
 * Lowers a credit time while a queue stays above its target, and raises it while the queue is well
 * below. It thus settles at the latency that includes the target queue, whatever else causes that
 * latency.
 */
final class CreditFeedback {
  /** A queue is standing if this many consecutive samples show it. */
  private static final int SAMPLE_COUNT = 2;

  private static final double MIN_FACTOR_PER_SAMPLE = 0.5;
  private static final double MAX_FACTOR_PER_SAMPLE = 1.15;

  /** Above it the credit time stays, so that it does not follow a queue's fluctuation. */
  private static final double MAX_LOAD_FOR_GROWTH = 0.6;

  /** Half of that load doubles the credit time in about a second. */
  private static final double GROWTH_EXPONENT = -0.06;

  private final CreditTiming timing;
  private final double[] loads = new double[SAMPLE_COUNT];
  private int sampleIndex;
  private long creditNanos;

  CreditFeedback(CreditTiming timing) {
    this.timing = timing;
    creditNanos = timing.getMaxCreditNanos();
  }

  /** Takes one sample of the queue, as a multiple of its target, and returns the credit time. */
  long updateCreditNanos(double load) {
    loads[sampleIndex] = load;
    sampleIndex = (sampleIndex + 1) % SAMPLE_COUNT;
    double standingLoad = Arrays.stream(loads).min().orElseThrow();
    if (standingLoad > 1) {
      // A credit time above the latency limits nothing, so the descent skips that range.
      long startNanos = Math.min(creditNanos, timing.getMinCreditNanos() * 5 / 3);
      double factor = Math.max(MIN_FACTOR_PER_SAMPLE, 1 / standingLoad);
      creditNanos = Math.max(timing.getMinCreditNanos(), (long) (startNanos * factor));
    } else if (creditNanos < timing.getMaxCreditNanos()) {
      double factor =
          Math.min(
              MAX_FACTOR_PER_SAMPLE,
              Math.max(1, Math.pow(standingLoad / MAX_LOAD_FOR_GROWTH, GROWTH_EXPONENT)));
      creditNanos = Math.min(timing.getMaxCreditNanos(), (long) (creditNanos * factor));
    }
    return creditNanos;
  }
}
