package io.verdict.spring;

import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Predicate;
import java.util.stream.StreamSupport;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import org.springframework.kafka.support.Acknowledgment;

/**
 * The acknowledgment of one listener call, which has no effect once that call is superseded. The
 * container identifies an acknowledgment by its offset, and would apply it to the redelivery.
 */
final class AttemptAcknowledgment implements Acknowledgment {
  /** A consumer thread both calls its listener and handles its rollbacks. */
  private static final ThreadLocal<Set<AttemptAcknowledgment>> ATTEMPTS =
      ThreadLocal.withInitial(() -> Collections.newSetFromMap(new WeakHashMap<>()));

  private static final ThreadLocal<@Nullable AttemptAcknowledgment> LATEST_ATTEMPT =
      new ThreadLocal<>();

  private final Iterable<? extends ConsumerRecord<?, ?>> records;
  private final Acknowledgment delegate;
  private boolean isSuperseded;
  private boolean isDeferring;
  private boolean hasDeferredAcknowledgment;

  private AttemptAcknowledgment(
      Iterable<? extends ConsumerRecord<?, ?>> records, Acknowledgment delegate) {
    this.records = records;
    this.delegate = delegate;
  }

  /** Returns the replacement of {@code acknowledgment} for a call with {@code records}. */
  static @Nullable Acknowledgment beginAttempt(
      Iterable<? extends ConsumerRecord<?, ?>> records, @Nullable Acknowledgment acknowledgment) {
    // A listener may remove records from its list, also on another thread.
    var recordList = StreamSupport.stream(records.spliterator(), /* parallel= */ false).toList();
    recordList.forEach(AsyncAcknowledgments::clearSuperseded);
    if (acknowledgment == null) {
      return null;
    }
    var attempt = new AttemptAcknowledgment(recordList, acknowledgment);
    ATTEMPTS.get().add(attempt);
    LATEST_ATTEMPT.set(attempt);
    return attempt;
  }

  /** Defers the acknowledgment of this thread's latest call until {@link #endDeferral}. */
  static void beginDeferral() {
    AttemptAcknowledgment attempt = LATEST_ATTEMPT.get();
    if (attempt != null) {
      attempt.setDeferring(true);
    }
  }

  /** Applies a deferred acknowledgment, unless its call is superseded. */
  static void endDeferral() {
    AttemptAcknowledgment attempt = LATEST_ATTEMPT.get();
    LATEST_ATTEMPT.remove();
    if (attempt != null) {
      attempt.setDeferring(false);
    }
  }

  synchronized void setDeferring(boolean isDeferring) {
    this.isDeferring = isDeferring;
    if (hasDeferredAcknowledgment) {
      acknowledge();
    }
  }

  /**
   * Supersedes this thread's calls with a record that matches {@code isDiscarded}. Waits for their
   * running acknowledgments, so the caller must not hold the lock of the container's consumer.
   */
  static void supersedeAttempts(Predicate<ConsumerRecord<?, ?>> isDiscarded) {
    ATTEMPTS.get().removeIf(attempt -> attempt.supersedeIf(isDiscarded));
  }

  private synchronized boolean supersedeIf(Predicate<ConsumerRecord<?, ?>> isDiscarded) {
    for (ConsumerRecord<?, ?> record : records) {
      if (isDiscarded.test(record)) {
        AsyncAcknowledgments.markSuperseded(record); // It can be an interceptor's copy.
        isSuperseded = true;
      }
    }
    return isSuperseded;
  }

  @Override
  public synchronized void acknowledge() {
    hasDeferredAcknowledgment = isDeferring;
    if (!isSuperseded && !isDeferring) {
      delegate.acknowledge();
    }
  }

  @Override
  public synchronized void acknowledge(int index) {
    if (!isSuperseded) {
      delegate.acknowledge(index);
    }
  }

  @Override
  public void nack(Duration sleep) {
    delegate.nack(sleep);
  }

  @Override
  public void nack(int index, Duration sleep) {
    delegate.nack(index, sleep);
  }

  @Override
  public boolean isOutOfOrderCommit() {
    return delegate.isOutOfOrderCommit();
  }

  @Override
  public String toString() {
    return delegate.toString();
  }
}
