package io.verdict.protocol.timing;

import static java.util.concurrent.TimeUnit.SECONDS;

/** The time limits of the promises that hold for every valid {@link Timing}. */
public final class PromiseLimits {
  /** Promise 1: the duration of a commit call. */
  public static final long COMMIT_NANOS = SECONDS.toNanos(10);

  /** Promise 2: the duration of a resolution, once a controller majority is reachable. */
  public static final long RESOLVE_NANOS = SECONDS.toNanos(10);

  /** Promise 6: from the expiry of a transaction's timeout until its readers are released. */
  public static final long ABORT_NANOS = SECONDS.toNanos(15);

  private PromiseLimits() {}
}
