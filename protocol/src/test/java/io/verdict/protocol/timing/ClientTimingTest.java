package io.verdict.protocol.timing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientTimingTest {
  @ParameterizedTest
  @CsvSource({"100,300,100", "20,20,20", "960,20,20", "20,960,20", "20,20,960"})
  void ordersItsTimeouts(int roundTripMillis, int diskStallMillis, int processPauseMillis) {
    Timing base = new Timing(roundTripMillis, diskStallMillis, processPauseMillis);
    ClientTiming timing = new ClientTiming(base);

    assertThat(
            List.of(
                base.getResponseNanos(),
                timing.getMinResendNanos(),
                timing.getInitialResendNanos(),
                timing.getMaxResendNanos(),
                PromiseLimits.COMMIT_NANOS / 2))
        .isSorted();
    assertThat(timing.getGatewayMarginNanos()).isGreaterThan(base.getRoundTripNanos());
    assertThat(timing.getMaxUnqueuedCommitNanos()).isGreaterThan(4 * base.getRoundTripNanos());
    CreditTiming credits = new CreditTiming(base);
    assertThat(credits.getMinCreditNanos()).isLessThan(credits.getOverloadedCreditNanos(0));
    assertThat(credits.getOverloadedCreditNanos(0))
        .isStrictlyBetween(timing.getMaxUnqueuedCommitNanos(), credits.getMaxCreditNanos());
    assertThat(credits.getMaxCreditNanos()).isLessThan(PromiseLimits.COMMIT_NANOS);
    assertThat(credits.getMaxWaitNanos()).isLessThan(PromiseLimits.COMMIT_NANOS);
    assertThat(credits.getStandingBacklogNanos()).isGreaterThan(2 * base.getDiskStallNanos());
    // Evidence that is about to be renewed still spans the detection of a failure and two fsyncs.
    assertThat(timing.getLeaseLifetimeNanos() - timing.getLeaseRenewalNanos())
        .isGreaterThan(3 * base.getDurableResponseNanos());
  }
}
