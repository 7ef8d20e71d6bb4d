package io.verdict.protocol.timing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransactionTimingTest {
  @ParameterizedTest
  @CsvSource({"100,300,100", "20,20,20", "960,20,20", "20,960,20", "20,20,960"})
  void ordersItsTimeouts(int roundTripMillis, int diskStallMillis, int processPauseMillis) {
    Timing base = new Timing(roundTripMillis, diskStallMillis, processPauseMillis);
    TransactionTiming timing = new TransactionTiming(base);

    // A live producer survives two lost pings and a slow third one.
    assertThat(
            timing.getFirstPingNanos()
                + 2 * timing.getPingIntervalNanos()
                + base.getResponseNanos())
        .isLessThan(timing.getProducerSilenceNanos());
    assertThat(timing.getUnknownTimeoutNanos() + 2 * timing.getInquiryIntervalNanos())
        .isLessThan(PromiseLimits.ABORT_NANOS);
    assertThat(timing.getMinDeferralDelayNanos()).isLessThan(timing.getMaxDeferralDelayNanos());
    // A deferral without evidence is revoked before the writes that it holds are refused.
    assertThat(
            List.of(
                base.getRoundTripNanos(),
                timing.getDecisionReadTimeoutNanos(),
                timing.getHoldTimeoutNanos()))
        .isSorted();
    assertThat(
            timing.getTakeoverTimeoutNanos()
                + timing.getHoldTimeoutNanos()
                + timing.getLocationTimeoutNanos())
        .isLessThan(PromiseLimits.COMMIT_NANOS);
  }
}
