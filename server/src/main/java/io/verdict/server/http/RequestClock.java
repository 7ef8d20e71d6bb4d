package io.verdict.server.http;

import io.netty.handler.codec.DateFormatter;
import io.verdict.client.KeyCoverage;
import java.time.Instant;
import java.util.Date;
import org.jspecify.annotations.Nullable;

/**
 * Converts times between a requester and this node's clients, which use the node's wall clock. Too
 * small an age could commit a key twice, and too large a one only withholds an answer, so the
 * current time is the latest of the node's, the controllers' and the requester's.
 *
 * @param dateHeader the requester's time, if it sent one
 */
record RequestClock(long nodeMillis, @Nullable Long controllerMillis, @Nullable String dateHeader) {
  /** A creation time that is further in the future proves a wrong clock. */
  private static final long MAX_SKEW_MILLIS = 30_000;

  /** The header is rounded down to seconds. */
  private static final long DATE_ROUNDING_MILLIS = 999;

  /** Returns the time by the node's clock that gives a key the age of {@code creationTime}. */
  @Nullable Instant toNodeTime(@Nullable Instant creationTime) {
    if (creationTime == null) {
      return null;
    } else if (controllerMillis == null) {
      throw HttpError.createUnavailable("The node has not received the controllers' time yet");
    } else if (dateHeader != null && parseDate() == null) {
      throw new IllegalArgumentException(
          "The Date header must be a time such as Sun, 31 Jan 2027 09:30:00 GMT");
    }
    boolean hasUnknownAge =
        creationTime.isAfter(Instant.ofEpochMilli(getLatestMillis() + MAX_SKEW_MILLIS));
    return hasUnknownAge || creationTime.isBefore(Instant.EPOCH)
        ? Instant.EPOCH.minusMillis(getLagMillis())
        : creationTime.minusMillis(getLagMillis());
  }

  KeyCoverage toRequesterTime(KeyCoverage coverage) {
    Instant horizon = coverage.horizon();
    return horizon == null
        ? coverage
        : new KeyCoverage(horizon.plusMillis(getLagMillis()), coverage.lostIntervals());
  }

  private long getLagMillis() {
    return getLatestMillis() - nodeMillis;
  }

  private long getLatestMillis() {
    long latestMillis =
        controllerMillis == null ? nodeMillis : Math.max(nodeMillis, controllerMillis);
    Date date = parseDate();
    return date == null
        ? latestMillis
        : Math.max(latestMillis, date.toInstant().toEpochMilli() + DATE_ROUNDING_MILLIS);
  }

  private @Nullable Date parseDate() {
    return dateHeader == null ? null : DateFormatter.parseHttpDate(dateHeader);
  }
}
