package io.verdict.protocol.transaction;

import io.verdict.protocol.net.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.concurrent.TimeUnit;

/**
 * How long ago the caller created an idempotency key. It is an age and not a date, so that no
 * node's wall clock affects an answer.
 *
 * @param logTimeMillis a log time that the key's shard reported before {@code ageMillis} was
 *     measured, which bounds the delay of the request
 */
public record KeyAge(long ageMillis, long logTimeMillis) {
  /**
   * A client repeats a dated query that took longer than this. It is less than any restore takes,
   * and than the key horizon's allowance for delays.
   */
  public static final long MAX_QUERY_DELAY_MILLIS = 1_000;

  /** Returns the age of {@code creationTime}, which is 0 if that is in the future. */
  public static long computeAgeMillis(Instant creationTime, Clock clock) {
    Instant now = Instant.ofEpochMilli(clock.getWallClockMillis());
    return Math.max(0, TimeUnit.MILLISECONDS.convert(Duration.between(creationTime, now)));
  }

  /**
   * Parses an ISO-8601 time with a UTC offset.
   *
   * @throws IllegalArgumentException that names {@code parameterName}
   */
  public static Instant parseCreationTime(String parameterName, String text) {
    try {
      return OffsetDateTime.parse(text.strip()).toInstant();
    } catch (DateTimeParseException exception) {
      throw new IllegalArgumentException(
          parameterName + " must be a time with a UTC offset, such as 2027-01-31T09:30:00Z",
          exception);
    }
  }
}
