package io.verdict.protocol;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs events that a remote peer causes, so that it can neither flood the log nor forge lines. */
public final class ThrottledLog {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final Logger logger;
  private final AtomicLong nextLineNanos = new AtomicLong(System.nanoTime());
  private final AtomicLong suppressedCount = new AtomicLong();

  public ThrottledLog(Class<?> owner) {
    logger = LoggerFactory.getLogger(owner);
  }

  /** May be called from any thread. */
  public void logEvent(Supplier<String> message) {
    long nowNanos = System.nanoTime();
    long dueNanos = nextLineNanos.get();
    if (nowNanos - dueNanos < 0
        || !nextLineNanos.compareAndSet(dueNanos, nowNanos + INTERVAL_NANOS)) {
      suppressedCount.incrementAndGet();
      return;
    }
    long count = suppressedCount.getAndSet(0);
    logger.info(
        "{}{}",
        message.get().replaceAll("\\p{Cc}", "?"),
        count == 0 ? "" : " (" + count + " earlier events were not logged)");
  }
}
