package io.verdict.client;

import io.verdict.protocol.net.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides when messages are sent again, and wakes their sender with one timer for all of them. */
final class ResendTimer {
  /** Resends per second after errors. Thousands of producers may be resending to one node. */
  static final int PRODUCER_RESEND_RATE = 100;

  /** Higher, because a resolution has a time limit and must not be delayed by its backoff. */
  static final int ADMIN_RESEND_RATE = 10_000;

  /**
   * A lost connection or a new leader causes a resend at once; this covers dropped requests. It
   * exceeds the delay of an overloaded cluster, to which resends would only add.
   */
  private static final long RESPONSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int MAX_BACKOFF_DOUBLINGS = 10;
  private static final long MAX_EXTENDED_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Bounds how often the sender scans its pending messages. */
  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final EventLoop loop;
  private final Runnable resendDueMessages;
  private final long backoffNanos;
  private final long maxBackoffNanos;
  private final long resendIntervalNanos;
  private EventLoop.@Nullable Timer timer;
  private long timerNanos = Long.MAX_VALUE;

  /** The schedules that had failed when the timer last fired. */
  private int failingCount;

  /**
   * Creates a timer that is not yet running.
   *
   * @param resendRate the longest backoff grows, up to 1 s, so that resends stay below this rate
   * @param resendDueMessages must call {@link #isDue} for every pending schedule
   */
  ResendTimer(EventLoop loop, ClientConfig config, int resendRate, Runnable resendDueMessages) {
    this.loop = loop;
    this.resendDueMessages = resendDueMessages;
    resendIntervalNanos = TimeUnit.SECONDS.toNanos(1) / resendRate;
    backoffNanos = config.getNanos("retry.backoff.ms");
    maxBackoffNanos = config.getNanos("retry.backoff.max.ms");
  }

  /** The resend state of one request, or of one partition's writes. */
  static class Schedule {
    private long dueNanos;
    private int failureCount;
    private boolean backingOff;

    final boolean isBackingOff() {
      return backingOff;
    }
  }

  void recordSend(Schedule schedule, long nowNanos) {
    schedule.backingOff = false;
    setDueTime(schedule, nowNanos + RESPONSE_TIMEOUT_NANOS);
  }

  /** Starts a backoff after a retriable error, unless one is running. */
  void recordFailure(Schedule schedule) {
    if (!schedule.backingOff) {
      schedule.backingOff = true;
      int doublings = Math.min(schedule.failureCount++, MAX_BACKOFF_DOUBLINGS);
      long extendedNanos = Math.min(failingCount * resendIntervalNanos, MAX_EXTENDED_BACKOFF_NANOS);
      long delayNanos =
          Math.min(backoffNanos << doublings, Math.max(maxBackoffNanos, extendedNanos));
      setDueTime(schedule, loop.getMonotonicNanos() + delayNanos);
    }
  }

  /** Forgets the failures at the previous destination. */
  void recordRouteChange(Schedule schedule) {
    schedule.failureCount = 0;
  }

  /** Restarts the response timeout, because the receiver is working through the messages. */
  void recordProgress(Schedule schedule) {
    schedule.failureCount = 0;
    if (!schedule.backingOff) {
      recordSend(schedule, loop.getMonotonicNanos());
    }
  }

  /** Returns whether to resend now; if not, the timer fires again when that is due. */
  boolean isDue(Schedule schedule, long nowNanos) {
    failingCount += schedule.failureCount > 0 ? 1 : 0;
    if (schedule.dueNanos > nowNanos) {
      setDueTime(schedule, schedule.dueNanos);
      return false;
    }
    schedule.backingOff = false;
    return true;
  }

  void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    timerNanos = Long.MAX_VALUE;
  }

  private void setDueTime(Schedule schedule, long dueNanos) {
    schedule.dueNanos = dueNanos;
    if (dueNanos < timerNanos) {
      cancelTimer();
      timerNanos = dueNanos;
      timer =
          loop.schedule(
              Math.max(dueNanos - loop.getMonotonicNanos(), MIN_DELAY_NANOS), this::fireTimer);
    }
  }

  private void fireTimer() {
    timer = null;
    timerNanos = Long.MAX_VALUE;
    failingCount = 0;
    resendDueMessages.run();
  }
}
