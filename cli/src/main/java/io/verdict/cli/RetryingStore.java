package io.verdict.cli;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.verdict.server.backup.archive.ObjectStore;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Repeats a failed call for {@code timeout}, so that a short outage does not end a command that has
 * read for hours.
 */
final class RetryingStore extends ForwardingStore {
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  private final Duration timeout;
  private final Consumer<String> onRetry;

  RetryingStore(ObjectStore store, Duration timeout, Consumer<String> onRetry) {
    super(store);
    this.timeout = timeout;
    this.onRetry = onRetry;
  }

  @Override
  <T> T runCall(Call<T> call) throws IOException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (true) {
      try {
        return call.callStore();
      } catch (IOException failure) {
        if (failure instanceof AccessDeniedException
            || stopwatch.elapsed().compareTo(timeout) >= 0) {
          throw failure;
        }
        onRetry.accept("The store has failed: " + failure);
        Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
      }
    }
  }
}
