package io.verdict.protocol.cluster;

import io.verdict.protocol.net.Clock;
import io.verdict.protocol.timing.ClientTiming;
import java.util.function.Supplier;

/**
 * Limits the resends that no route change justifies. A stall makes every pending request time out
 * although none is lost, and resending them all would multiply the load of a cluster that is
 * already behind. Confined to the event loop.
 */
final class ResendBudget {
  private static final int BURST_COUNT = 2;

  /** Each answer earns this fraction of a resend, so that the budget follows the traffic. */
  private static final double TOKENS_PER_ANSWER = 0.05;

  private final Clock clock;
  private final Supplier<ClientTiming> timing;
  private double tokenCount = BURST_COUNT;
  private long lastRefillNanos;

  ResendBudget(Clock clock, Supplier<ClientTiming> timing) {
    this.clock = clock;
    this.timing = timing;
    lastRefillNanos = clock.getActiveNanos();
  }

  void recordAnswer() {
    addTokens(TOKENS_PER_ANSWER);
  }

  boolean tryAcquire() {
    long nowNanos = clock.getActiveNanos();
    addTokens((double) (nowNanos - lastRefillNanos) / timing.get().getInitialResendNanos());
    lastRefillNanos = nowNanos;
    if (tokenCount < 1) {
      return false;
    }
    tokenCount--;
    return true;
  }

  private void addTokens(double count) {
    tokenCount = Math.min(tokenCount + count, BURST_COUNT);
  }
}
