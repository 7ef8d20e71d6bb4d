package io.verdict.server.wal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BacklogMeterTest {
  private final BacklogMeter meter = new BacklogMeter(0);
  private long nowNanos;
  private long syncedBytes;

  @ParameterizedTest
  @CsvSource({"40, 40, 0", "40, 12, 0", "40, 2, 4000", "40, 0, 5000", "0, 2, 0", "0, 0, 5000"})
  void backlogIsAStallOnlyFarBelowTheUsualRate(
      int usualMegabytesPerSecond, int megabytesPerSecond, double expectedMillis) {
    measureStallMillis(100, usualMegabytesPerSecond, /* isBacklogged= */ false);

    assertThat(measureStallMillis(5, megabytesPerSecond, /* isBacklogged= */ true))
        .isBetween(expectedMillis - 5, expectedMillis + 5);
    assertThat(measureStallMillis(1, 0, /* isBacklogged= */ false)).isZero();
  }

  private double measureStallMillis(int seconds, int megabytesPerSecond, boolean isBacklogged) {
    long stallNanos = 0;
    for (int count = 0; count < 10 * seconds; count++) {
      nowNanos += MILLISECONDS.toNanos(100);
      syncedBytes += megabytesPerSecond * 100_000L;
      stallNanos = meter.measureStallNanos(nowNanos, syncedBytes, isBacklogged);
    }
    return (double) NANOSECONDS.toMillis(stallNanos);
  }
}
