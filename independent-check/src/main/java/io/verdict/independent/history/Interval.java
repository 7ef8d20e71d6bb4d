package io.verdict.independent.history;

import com.fasterxml.jackson.annotation.JsonIgnore;

/** The start and the end of a call or an outage, in microseconds since the Unix epoch. */
public record Interval(long startMicros, long endMicros) {
  private static final String ORIGIN_PROPERTY = "clock.origin.micros";
  private static final long ORIGIN_MICROS =
      Long.getLong(ORIGIN_PROPERTY, System.currentTimeMillis() * 1000 - System.nanoTime() / 1000);

  /** Returns the JVM option that gives another process on this machine exactly the same clock. */
  public static String formatClockOption() {
    return "-D" + ORIGIN_PROPERTY + "=" + ORIGIN_MICROS;
  }

  /** Returns the monotonic time, aligned with the wall clock once per process. */
  public static long getNowMicros() {
    return ORIGIN_MICROS + System.nanoTime() / 1000;
  }

  /** Returns the interval from {@code startMicros} until now. */
  public static Interval measureSince(long startMicros) {
    return new Interval(startMicros, getNowMicros());
  }

  @JsonIgnore
  public long getDurationMicros() {
    return endMicros - startMicros;
  }
}
