package io.verdict.server.coordinator;

import com.google.common.math.LongMath;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The coordinator's settings. Counts and sizes are per shard. Nodes may differ, since the leader
 * logs every choice that depends on them.
 *
 * @param keyRetention how long a committed idempotency key is found at least, or {@link #PERMANENT}
 * @param resolveWindow how long after its log time a key handle may first be resolved, unless keys
 *     are permanent
 * @param producerIdleTimeout how long an epoch stays open without any activity
 * @param maxOpenProducers the open producer epochs of the whole cluster, if the heap holds them
 * @param maxPendingRequests the length of each of a leader's queues in usual requests, if the heap
 *     holds them. It bounds their delay
 * @param logRetentionBytes the applied entries kept for lagging replicas and for inspection
 * @param expectsBrokers whether no key counts as unused before the first broker has registered;
 *     only tests of the coordinator alone turn it off
 */
public record CoordinatorConfig(
    Duration keyRetention,
    Duration resolveWindow,
    Duration producerIdleTimeout,
    int maxOpenProducers,
    int maxPendingRequests,
    long logRetentionBytes,
    boolean expectsBrokers) {
  public static final Duration PERMANENT = Duration.ofMillis(Long.MAX_VALUE);

  public static final CoordinatorConfig DEFAULT =
      new CoordinatorConfig(
          PERMANENT, Duration.ofHours(6), Duration.ofHours(1), 100_000, 200_000, 256L << 20);

  /** Keys are stored 2% longer, in case a leader's monotonic clock runs fast. */
  private static final int DRIFT_MARGIN_DIVISOR = 50;

  /** More generations free disk space sooner, but each one adds a probe to every lookup. */
  private static final int KEY_GENERATION_COUNT = 4;

  /** The retained log spans a few tables of log indexes at most, since few entries are smaller. */
  private static final int SMALL_ENTRY_BYTES = 64;

  public CoordinatorConfig {
    checkPositive("keyRetention in seconds", keyRetention.toSeconds());
    checkPositive("resolveWindow in seconds", resolveWindow.toSeconds());
    checkPositive("producerIdleTimeout in seconds", producerIdleTimeout.toSeconds());
    checkPositive("maxOpenProducers", maxOpenProducers);
    checkPositive("maxPendingRequests", maxPendingRequests);
    checkPositive("logRetentionBytes", logRetentionBytes);
  }

  public CoordinatorConfig(
      Duration keyRetention,
      Duration resolveWindow,
      Duration producerIdleTimeout,
      int maxOpenProducers,
      int maxPendingRequests,
      long logRetentionBytes) {
    this(
        keyRetention,
        resolveWindow,
        producerIdleTimeout,
        maxOpenProducers,
        maxPendingRequests,
        logRetentionBytes,
        /* expectsBrokers= */ true);
  }

  CoordinatorConfig withoutBrokers() {
    return new CoordinatorConfig(
        keyRetention,
        resolveWindow,
        producerIdleTimeout,
        maxOpenProducers,
        maxPendingRequests,
        logRetentionBytes,
        /* expectsBrokers= */ false);
  }

  public boolean hasPermanentKeys() {
    return keyRetention.equals(PERMANENT);
  }

  /** Returns the age of the oldest key just before its generation is dropped. */
  public double getMaxStoredDays() {
    return hasPermanentKeys()
        ? Double.POSITIVE_INFINITY
        : (double) (getKeyLifetimeMillis() + getKeyGenerationMillis()) / TimeUnit.DAYS.toMillis(1);
  }

  /** Returns the log time for which a key is stored. */
  public long getKeyLifetimeMillis() {
    return hasPermanentKeys() ? Long.MAX_VALUE : addDriftMargin(keyRetention.plus(resolveWindow));
  }

  /** Returns the log time for which a key handle can close its key. */
  public long getHandleLifetimeMillis() {
    return hasPermanentKeys() ? Long.MAX_VALUE : addDriftMargin(resolveWindow);
  }

  /** Returns the span of log time whose keys share a table and expire together. */
  public long getKeyGenerationMillis() {
    return getKeyLifetimeMillis() / KEY_GENERATION_COUNT;
  }

  /**
   * Returns the size of the first of the {@link
   * io.verdict.server.coordinator.format.OpenEndedTables}: 1 GiB by default.
   */
  public long getMinOpenEndedTableBytes() {
    return LongMath.saturatedMultiply(logRetentionBytes, 4);
  }

  /** Returns the number of entries whose decisions' log indexes expire together. */
  public long getLogIndexesPerTable() {
    return logRetentionBytes / SMALL_ENTRY_BYTES + 1;
  }

  /** Returns the part of {@code lifetimeMillis} that is the margin for drift. */
  public static long getDriftMarginMillis(long lifetimeMillis) {
    return lifetimeMillis / (DRIFT_MARGIN_DIVISOR + 1);
  }

  private static long addDriftMargin(Duration duration) {
    return duration.toMillis() + duration.toMillis() / DRIFT_MARGIN_DIVISOR;
  }

  private static void checkPositive(String name, long value) {
    if (value <= 0) {
      throw new IllegalArgumentException(name + " must be positive, but is " + value);
    }
  }
}
