package io.verdict.cli;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.SimpleTimeLimiter;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.TimeLimiter;
import com.google.common.util.concurrent.UncheckedExecutionException;
import io.verdict.server.backup.archive.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;

/**
 * Fails a call after {@code timeout}. A call on a mount whose server is down cannot be interrupted,
 * so it keeps its thread, and its write may complete later.
 */
final class TimeLimitedStore extends ForwardingStore {
  /** Twice the number of an archive's workers. */
  private static final int THREAD_COUNT = 32;

  private final Duration timeout;
  private final TimeLimiter limiter =
      SimpleTimeLimiter.create(
          Executors.newFixedThreadPool(
              THREAD_COUNT,
              new ThreadFactoryBuilder().setNameFormat("store-%d").setDaemon(true).build()));

  TimeLimitedStore(ObjectStore store, Duration timeout) {
    super(store);
    this.timeout = timeout;
  }

  @Override
  <T> T runCall(Call<T> call) throws IOException {
    try {
      return requireNonNull(limiter.callUninterruptiblyWithTimeout(call::callStore, timeout));
    } catch (TimeoutException failure) {
      throw new IOException(
          "%s has not answered for %d ms".formatted(getUrl(), timeout.toMillis()), failure);
    } catch (ExecutionException | UncheckedExecutionException failure) {
      Throwable cause = requireNonNull(failure.getCause());
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IOException(cause);
    }
  }
}
