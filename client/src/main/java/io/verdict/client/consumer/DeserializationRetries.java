package io.verdict.client.consumer;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.net.http.HttpTimeoutException;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RecordDeserializationException;
import org.apache.kafka.common.errors.RetriableException;

/**
 * Decides which failures of a deserializer are retried. It may depend on a service, such as a
 * schema registry. An exception cannot prove that the record is not its cause, so only an interrupt
 * and the application's own {@link RetriableException} are retried without a timeout.
 */
final class DeserializationRetries {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  /** Causes can form a cycle. */
  private static final int MAX_CAUSE_COUNT = 100;

  /** {@code HttpURLConnection} has the status only in its message. */
  private static final Pattern INVALID_REQUEST_STATUS =
      Pattern.compile("HTTP response code: (400|422) ");

  /** The timestamp tells apart the records that a recreated topic has at one offset. */
  private record FirstFailure(long offset, long timestamp, long nanos) {}

  private final LongSupplier monotonicClock;
  private final Map<TopicPartition, FirstFailure> firstFailures = new HashMap<>();

  DeserializationRetries(LongSupplier monotonicClock) {
    this.monotonicClock = monotonicClock;
  }

  boolean shouldRetry(RecordDeserializationException failure) {
    List<Throwable> causes =
        Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
            .limit(MAX_CAUSE_COUNT)
            .toList();
    if (causes.stream()
        .anyMatch(
            cause ->
                cause instanceof RetriableException || cause instanceof InterruptedException)) {
      return true;
    }
    if (causes.stream().noneMatch(cause -> cause instanceof Error || isNetworkError(cause))) {
      return false;
    }
    long nowNanos = monotonicClock.getAsLong();
    FirstFailure first =
        firstFailures.merge(
            failure.topicPartition(),
            new FirstFailure(failure.offset(), failure.timestamp(), nowNanos),
            (earlier, current) ->
                earlier.offset() == current.offset() && earlier.timestamp() == current.timestamp()
                    ? earlier
                    : current);
    return nowNanos - first.nanos() < TIMEOUT.toNanos();
  }

  private static boolean isNetworkError(Throwable failure) {
    return failure instanceof SocketException
        || failure instanceof InterruptedIOException
        || failure instanceof UnknownHostException
        || failure instanceof HttpTimeoutException
        || failure instanceof SSLException
        || failure instanceof ClosedChannelException
        || failure instanceof TimeoutException
        || (failure instanceof IOException && isHttpFailure(failure));
  }

  /** The JDK's HTTP clients report a closed connection with the exceptions that parsers use. */
  private static boolean isHttpFailure(Throwable failure) {
    // HttpURLConnection throws FileNotFoundException for the statuses 404 and 410.
    return !(failure instanceof FileNotFoundException)
        && !INVALID_REQUEST_STATUS.matcher(failure.toString()).find()
        && Arrays.stream(failure.getStackTrace())
            .limit(1)
            .anyMatch(
                frame ->
                    "java.net.http".equals(frame.getModuleName())
                        || frame.getClassName().startsWith("sun.net."));
  }
}
