package io.verdict.protocol.timing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ElectionTimingTest {
  @ParameterizedTest
  @CsvSource({"100, 300, 100", "20, 20, 20", "960, 20, 20", "20, 960, 20", "20, 20, 960"})
  void toleratesHealthyDelaysAndFailsOverWithoutARefusal(
      int roundTripMillis, int diskStallMillis, int processPauseMillis) {
    Timing timing = new Timing(roundTripMillis, diskStallMillis, processPauseMillis);
    ElectionTiming election = new ElectionTiming(timing);
    RoutingTiming routing = new RoutingTiming(timing);

    long heartbeatGapNanos =
        election.getHeartbeatIntervalNanos()
            + timing.getRoundTripNanos() / 2
            + timing.getProcessPauseNanos();
    assertThat(election.getMinLeaderTimeoutNanos())
        .isBetween(heartbeatGapNanos, election.getMaxLeaderTimeoutNanos());
    assertThat(election.getCampaignTimeoutNanos()).isGreaterThan(timing.getDurableResponseNanos());
    assertThat(election.getPostponementNanos()).isGreaterThan(timing.getRoundTripNanos());
    assertThat(election.getStallTimeoutNanos()).isGreaterThan(3 * timing.getDiskStallNanos());

    // A pre-vote, a vote and the first entry, of which the last two are synced.
    long electionNanos = 3 * timing.getRoundTripNanos() + 2 * timing.getDiskStallNanos();
    assertThat(election.getMaxLeaderTimeoutNanos() + electionNanos)
        .isLessThan(timing.getQuorumLeaseNanos());
    assertThat(
            routing.getPingIntervalNanos()
                + routing.getResponseTimeoutNanos(1)
                + routing.getConfirmationNanos())
        .isLessThan(timing.getQuorumLeaseNanos());
  }
}
