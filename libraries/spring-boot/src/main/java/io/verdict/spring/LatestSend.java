package io.verdict.spring;

import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * The state of a thread's latest send, or of its transaction. The timeout of a send's future has no
 * cause, so only this state tells an outage from a missing topic or the listener's own timeout.
 *
 * @param hasUncommittedOutput whether the thread has sent a record that is not committed. A write's
 *     acknowledgement does not clear it, because it may follow the listener's timeout
 */
record LatestSend(boolean hasUncommittedOutput, Supplier<@Nullable KafkaException> rejection) {
  private static final LatestSend NONE = new LatestSend(false, () -> null);
  private static final ThreadLocal<LatestSend> CURRENT = ThreadLocal.withInitial(() -> NONE);

  static LatestSend getCurrent() {
    return CURRENT.get();
  }

  static void setCurrent(LatestSend send) {
    CURRENT.set(send);
  }

  /** Clears the thread's state, so that one send explains at most one failure. */
  static LatestSend takeCurrent() {
    LatestSend send = CURRENT.get();
    CURRENT.remove();
    return send;
  }

  /** Returns whether a timeout may be that of a send which a retry can write. */
  boolean mayHaveTimedOut() {
    return hasUncommittedOutput && rejection.get() == null;
  }
}
