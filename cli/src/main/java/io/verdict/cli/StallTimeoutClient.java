package io.verdict.cli;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;

/**
 * An HTTP client whose requests fail once they have transferred nothing for {@code timeout}. A
 * socket's timeout covers only reads, and one for the whole request would fail slow uploads.
 */
final class StallTimeoutClient implements SdkHttpClient {
  private static final int CHECKS_PER_TIMEOUT = 10;

  private final Duration timeout;
  private final SdkHttpClient client;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          new ThreadFactoryBuilder().setNameFormat("store-timeouts").setDaemon(true).build());

  StallTimeoutClient(Duration timeout) {
    this.timeout = timeout;
    // Before JDK 24, HttpURLConnection reports a truncated body as complete (JDK-8335135).
    client = Apache5HttpClient.builder().socketTimeout(timeout).build();
  }

  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
    return new WatchedRequest(request);
  }

  @Override
  public void close() {
    timer.shutdownNow();
    client.close();
  }

  private final class WatchedRequest implements ExecutableHttpRequest {
    private final ExecutableHttpRequest request;
    private volatile long progressNanos = System.nanoTime();

    WatchedRequest(HttpExecuteRequest original) {
      request =
          client.prepareRequest(
              HttpExecuteRequest.builder()
                  .request(original.httpRequest())
                  .contentStreamProvider(
                      original.contentStreamProvider().map(this::watchBody).orElse(null))
                  .build());
    }

    /** The client reads the next part of a body only after the socket has accepted the last. */
    private ContentStreamProvider watchBody(ContentStreamProvider body) {
      return () -> watchReads(body.newStream());
    }

    private InputStream watchReads(InputStream body) {
      return new FilterInputStream(body) {
        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
          progressNanos = System.nanoTime();
          return super.read(buffer, offset, length);
        }
      };
    }

    @Override
    public HttpExecuteResponse call() throws IOException {
      long intervalNanos = timeout.toNanos() / CHECKS_PER_TIMEOUT;
      Future<?> checks =
          timer.scheduleWithFixedDelay(
              this::abortIfStalled, intervalNanos, intervalNanos, NANOSECONDS);
      try {
        return request.call();
      } catch (IOException failure) {
        throw isStalled()
            ? new IOException(
                "The request has made no progress for %d ms".formatted(timeout.toMillis()), failure)
            : failure;
      } finally {
        checks.cancel(false);
      }
    }

    private void abortIfStalled() {
      if (isStalled()) {
        abort();
      }
    }

    private boolean isStalled() {
      return System.nanoTime() - progressNanos >= timeout.toNanos();
    }

    @Override
    public void abort() {
      request.abort();
    }
  }
}
