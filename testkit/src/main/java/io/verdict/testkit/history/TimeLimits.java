package io.verdict.testkit.history;

import java.util.concurrent.TimeUnit;

/** The time limits of the promises. */
final class TimeLimits {
  /** Promise 1. */
  static final long COMMIT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Promise 2. */
  static final long RESOLVE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Promise 6, counted from the expiry of the transaction's timeout. */
  static final long ABORT_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** Promise 7: a leader needs time to notice the loss of its quorum, and then a client does. */
  static final long QUORUM_LOSS_DETECTION_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Promise 7: a call that takes longer than this was queued. */
  static final long REFUSAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private TimeLimits() {}
}
