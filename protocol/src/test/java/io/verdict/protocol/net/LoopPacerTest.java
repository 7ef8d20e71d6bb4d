package io.verdict.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoopPacerTest {
  private static final long MAX_INTERVAL_NANOS = 10_000_000;
  private static final long IDLE_DELAY_NANOS = 80_000;
  private static final long BURST_DELAY_NANOS = 350_000;
  private static final long CONTENDED_DELAY_NANOS = 3_000_000;

  private final LoopPacer pacer = new LoopPacer(MAX_INTERVAL_NANOS);
  private long nowNanos;

  @Test
  void pacesBrieflyWhileEventRateIsHighAndProcessorsAreFree() {
    recordEvents(2, IDLE_DELAY_NANOS, 2000);
    assertThat(pacer.getWaitNanos(0)).isLessThanOrEqualTo(1);
    recordEvents(50, IDLE_DELAY_NANOS, 2000);
    assertThat(pacer.getWaitNanos(0)).isBetween(100_000L, 1_000_000L);
    recordEvents(2, IDLE_DELAY_NANOS, 100);
    assertThat(pacer.getWaitNanos(0)).isLessThanOrEqualTo(1);
  }

  @Test
  void pacesLongerOnlyWhileProcessorsAreContended() {
    recordEvents(2, CONTENDED_DELAY_NANOS, 2000);
    assertThat(pacer.getWaitNanos(0)).isEqualTo(MAX_INTERVAL_NANOS);
    recordEvents(2, IDLE_DELAY_NANOS, 5000);
    assertThat(pacer.getWaitNanos(0)).isLessThanOrEqualTo(1);
  }

  @Test
  void reportsNoLoadIntervalForContentionAlone() {
    recordEvents(2, CONTENDED_DELAY_NANOS, 2000);
    assertThat(pacer.getLoadIntervalNanos()).isZero();
    recordEvents(50, CONTENDED_DELAY_NANOS, 2000);
    assertThat(pacer.getLoadIntervalNanos()).isBetween(100_000L, 1_000_000L);
  }

  @Test
  void neverPacesNearlyIdleLoop() {
    recordEvents(0, CONTENDED_DELAY_NANOS, 2000);
    assertThat(pacer.getWaitNanos(0)).isZero();
  }

  @Test
  void discountsPauseOfProcess() {
    recordEvents(2, IDLE_DELAY_NANOS, 2000);
    recordEvents(2, 5_000_000_000L, 1);
    recordEvents(2, IDLE_DELAY_NANOS, 100);
    assertThat(pacer.getWaitNanos(0)).isLessThanOrEqualTo(1);
  }

  @Test
  void ticksOnlyWhileManyRequestsArrive() {
    recordArrivals(1, IDLE_DELAY_NANOS);
    assertThat(pacer.getTickDelayNanos(nowNanos)).isZero();
    recordArrivals(7, IDLE_DELAY_NANOS);
    assertThat(pacer.getTickNanos()).isEqualTo(4_000_000);
    recordEvents(50, IDLE_DELAY_NANOS, 2000);
    assertThat(pacer.getTickDelayNanos(nowNanos)).isZero();
  }

  @Test
  void alignsTicksWithTheWallClock() {
    recordArrivals(7, IDLE_DELAY_NANOS);
    assertThat(pacer.getTickDelayNanos(41_000_000)).isEqualTo(3_000_000);
    assertThat(pacer.getTickDelayNanos(43_500_000)).isEqualTo(500_000);
  }

  @Test
  void replacesThePacingForLoadByTicks() {
    recordArrivals(50, IDLE_DELAY_NANOS);
    assertThat(pacer.getLoadIntervalNanos()).isZero();
    assertThat(pacer.getWaitNanos(0)).isEqualTo(400_000);
  }

  @Test
  void lengthensOnlyTheTicksWithFewArrivalsUnderContention() {
    recordArrivals(2, BURST_DELAY_NANOS);
    assertThat(pacer.getTickNanos()).isEqualTo(16_000_000);
    recordArrivals(10, BURST_DELAY_NANOS);
    assertThat(pacer.getTickNanos()).isEqualTo(4_000_000);
  }

  @Test
  void endsTicksWhenContentionMakesIterationsNearlyAsLong() {
    recordArrivals(2, CONTENDED_DELAY_NANOS);
    assertThat(pacer.getTickNanos()).isZero();
    assertThat(pacer.getWaitNanos(0)).isEqualTo(MAX_INTERVAL_NANOS);
  }

  @Test
  void lengthensTicksWithTheRoundTripAlthoughProcessorsAreFree() {
    recordRoundTrips(1_000_000);
    assertThat(pacer.getTickNanos()).isZero();
    recordRoundTrips(7_000_000);
    assertThat(pacer.getTickNanos()).isEqualTo(8_000_000);
    recordRoundTrips(50_000_000);
    assertThat(pacer.getTickNanos()).isEqualTo(16_000_000);
  }

  private void recordRoundTrips(long durationNanos) {
    for (int count = 0; count < 500; count++) {
      pacer.recordRoundTrip(durationNanos);
    }
    recordArrivals(1, IDLE_DELAY_NANOS);
  }

  private void recordArrivals(int arrivalsPerMillisecond, long wakeUpDelayNanos) {
    for (int millis = 0; millis < 2000; millis++) {
      for (int count = 0; count < arrivalsPerMillisecond; count++) {
        pacer.recordArrival();
      }
      recordEvents(arrivalsPerMillisecond, wakeUpDelayNanos, 1);
    }
  }

  private void recordEvents(int eventsPerMillisecond, long wakeUpDelayNanos, int durationMillis) {
    for (int millis = 0; millis < durationMillis; millis++) {
      nowNanos += 1_000_000;
      pacer.recordWakeUpDelay(wakeUpDelayNanos);
      pacer.recordEvents(eventsPerMillisecond, nowNanos);
    }
  }
}
