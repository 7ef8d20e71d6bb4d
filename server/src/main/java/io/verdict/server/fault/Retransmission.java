package io.verdict.server.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.random.RandomGenerator;

/**
 * Models how long TCP stalls a stream after packet loss: until a later packet reveals the loss, or
 * else until the retransmission timeout, which doubles with each further loss.
 */
final class Retransmission {
  /** Linux's minimum. */
  static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(200);

  static final long ROUND_TRIP_NANOS = MILLISECONDS.toNanos(2);

  private static final long MAX_TIMEOUT_NANOS = SECONDS.toNanos(120);

  private long dueNanos = Long.MIN_VALUE;

  /** Returns the time until which the stream is stalled. */
  long getDueNanos() {
    return dueNanos;
  }

  /** Returns whether the packet is lost. */
  boolean sendPacket(long nowNanos, double lossFraction, RandomGenerator random) {
    boolean isLost = random.nextDouble() < lossFraction;
    if (dueNanos > nowNanos) {
      if (!isLost && random.nextDouble() >= lossFraction) {
        dueNanos = Math.min(dueNanos, nowNanos + ROUND_TRIP_NANOS);
      }
    } else if (isLost) {
      long timeoutNanos = TIMEOUT_NANOS;
      dueNanos = nowNanos + timeoutNanos;
      while (timeoutNanos < MAX_TIMEOUT_NANOS && random.nextDouble() < lossFraction) {
        timeoutNanos *= 2;
        dueNanos += timeoutNanos;
      }
    }
    return isLost;
  }
}
