package io.verdict.server.kafka.connection;

import java.util.concurrent.TimeUnit;

/** Limits which metadata requests of one connection may wait for a possible failover. */
public final class RefreshHold implements ConnectionAttachment {
  /** A held request delays the next fetch, so a consumer that refreshes often is seldom held. */
  private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  private boolean hasFetched;
  private long nextHoldNanos = Long.MIN_VALUE;

  public static RefreshHold getAttached(KafkaConnection connection) {
    return connection.getAttachment(RefreshHold.class, RefreshHold::new);
  }

  public void recordFetch() {
    hasFetched = true;
  }

  public boolean tryAcquire(long nowNanos) {
    if (!hasFetched || nowNanos < nextHoldNanos) {
      return false;
    }
    nextHoldNanos = nowNanos + MIN_INTERVAL_NANOS;
    return true;
  }
}
