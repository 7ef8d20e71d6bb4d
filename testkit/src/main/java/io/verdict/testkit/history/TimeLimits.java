package io.verdict.testkit.history;

import io.verdict.protocol.timing.PromiseLimits;
import io.verdict.protocol.timing.Timing;
import java.util.concurrent.TimeUnit;

/** The time limits of the promises. */
final class TimeLimits {
  /** Promise 1. */
  static final long COMMIT_NANOS = PromiseLimits.COMMIT_NANOS;

  /** Promise 2. */
  static final long RESOLVE_NANOS = PromiseLimits.RESOLVE_NANOS;

  /** Promise 6, counted from the expiry of the transaction's timeout. */
  static final long ABORT_NANOS = PromiseLimits.ABORT_NANOS;

  /** Promise 7: from the loss of a quorum until the first refusal, with the default timing. */
  static final long QUORUM_LOSS_DETECTION_NANOS = Timing.DEFAULT.getQuorumLeaseNanos();

  /** Promise 7: a call that takes longer than this was queued. */
  static final long REFUSAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private TimeLimits() {}
}
