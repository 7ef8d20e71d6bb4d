package io.verdict.protocol.timing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicationTimingTest {
  @ParameterizedTest
  @CsvSource({"100,300,100", "20,20,20", "960,20,20", "20,960,20", "20,20,960"})
  void timeoutsExceedHealthyDelaysAndEachOther(
      int roundTripMillis, int diskStallMillis, int processPauseMillis) {
    Timing base = new Timing(roundTripMillis, diskStallMillis, processPauseMillis);
    ReplicationTiming timing = new ReplicationTiming(base);
    assertThat(timing.getSuspicionNanos()).isGreaterThan(base.getProcessPauseNanos());
    assertThat(timing.getBrokerTimeoutNanos())
        .isGreaterThan(
            2 * timing.getProbeIntervalNanos()
                + timing.getSuspicionNanos()
                + 2 * base.getRoundTripNanos())
        .isGreaterThan(timing.getHeartbeatIntervalNanos() + base.getResponseNanos());
    assertThat(timing.getDiskTimeoutNanos())
        .isGreaterThan(2 * base.getDiskStallNanos())
        .isLessThan(timing.getSyncTimeoutNanos());
    assertThat(timing.getContactTimeoutNanos())
        .isGreaterThan(timing.getProbeIntervalNanos() + base.getResponseNanos())
        .isLessThan(timing.getReconnectTimeoutNanos());
    assertThat(timing.getStabilizationNanos())
        .isGreaterThan(2 * timing.getReportIntervalNanos())
        .isLessThanOrEqualTo(timing.getReconnectGraceNanos());
  }
}
