package io.verdict.protocol.netty;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoopPacerTest {
  private static final long MAX_INTERVAL_NANOS = 2_000_000;

  private final LoopPacer pacer = new LoopPacer(MAX_INTERVAL_NANOS, 0);
  private long nowNanos;

  @Test
  void pacesOnlyWhileEventRateIsHigh() {
    recordEvents(2, 2000);
    assertThat(pacer.getIntervalNanos()).isZero();
    recordEvents(50, 2000);
    assertThat(pacer.getIntervalNanos()).isEqualTo(MAX_INTERVAL_NANOS);
    recordEvents(2, 100);
    assertThat(pacer.getIntervalNanos()).isZero();
  }

  @Test
  void barelyPacesAfterShortBurst() {
    recordEvents(100_000, 1);
    recordEvents(0, 49);
    assertThat(pacer.getIntervalNanos()).isLessThan(MAX_INTERVAL_NANOS / 10);
  }

  private void recordEvents(int eventsPerMillisecond, int durationMillis) {
    for (int millis = 0; millis < durationMillis; millis++) {
      nowNanos += 1_000_000;
      pacer.recordEvents(eventsPerMillisecond, nowNanos);
    }
  }
}
