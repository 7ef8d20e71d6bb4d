package io.verdict.server.runtime;

import io.verdict.protocol.net.Clock;
import io.verdict.protocol.transaction.TransactionId;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/**
 * Breaks deadlocks among transactions that hold a part of a full budget and need more of it. Each
 * has its own timeout, so the first aborts free the memory for the others. That timeout depends
 * only on its id, so all nodes choose the same ones. See
 * journal/bugs/resources/wide-transactions-deadlock-all-commits.md.
 */
public final class MemoryWaits {
  /** Outlasts a failover, during which no transaction frees its memory. */
  private static final int MIN_TIMEOUT_MILLIS = 5_000;

  private static final int MAX_TIMEOUT_MILLIS = 15_000;

  /** Clients repeat a refused write far sooner, so a later refusal begins another wait. */
  private static final long MAX_RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private record Wait(long startNanos, long lastRefusalNanos) {}

  private final Clock clock;

  /** In the order of their last refusals. */
  private final Map<TransactionId, Wait> waits = new LinkedHashMap<>();

  public MemoryWaits(Clock clock) {
    this.clock = clock;
  }

  /** Records a refusal of a transaction that holds memory, and returns whether it must abort. */
  public boolean recordRefusal(TransactionId id) {
    long nowNanos = clock.getActiveNanos();
    Iterator<Wait> oldest = waits.values().iterator();
    while (oldest.hasNext()
        && nowNanos - oldest.next().lastRefusalNanos() > MAX_RETRY_INTERVAL_NANOS) {
      oldest.remove();
    }
    Wait previous = waits.remove(id);
    long startNanos = previous == null ? nowNanos : previous.startNanos();
    waits.put(id, new Wait(startNanos, nowNanos));
    return TimeUnit.NANOSECONDS.toMillis(nowNanos - startNanos) >= computeTimeoutMillis(id);
  }

  private static int computeTimeoutMillis(TransactionId id) {
    return new SplittableRandom(id.producerId() * 31 + id.sequence())
        .nextInt(MIN_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS);
  }
}
