package io.verdict.protocol.timing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The inequalities between the timeouts of different components, at the extreme base values. */
class TimingTest {
  @ParameterizedTest
  @CsvSource({"100,300,100", "20,20,20", "960,20,20", "20,960,20", "20,20,960"})
  void outlastsAFailoverAndKeepsThePromises(
      int roundTripMillis, int diskStallMillis, int processPauseMillis) {
    Timing base = new Timing(roundTripMillis, diskStallMillis, processPauseMillis);
    ElectionTiming election = new ElectionTiming(base);
    NodeTiming node = new NodeTiming(base);
    long failoverNanos = election.getMaxLeaderTimeoutNanos() + election.getCampaignTimeoutNanos();
    long decisionNanos = failoverNanos + base.getDurableResponseNanos();

    assertThat(base.getQuorumLeaseNanos()).isBetween(failoverNanos, PromiseLimits.COMMIT_NANOS);
    assertThat(node.getHandoverTimeoutNanos()).isGreaterThan(decisionNanos);
    assertThat(node.getDelegatedRequestTimeoutNanos()).isGreaterThan(decisionNanos);
    assertThat(node.getWitnessTimeoutNanos()).isGreaterThan(5 * base.getRoundTripNanos());
    assertThat(decisionNanos + new ClientTiming(base).getMaxResendNanos())
        .isLessThan(PromiseLimits.RESOLVE_NANOS);
    ReplicationTiming replication = new ReplicationTiming(base);
    assertThat(
            replication.getBrokerTimeoutNanos()
                + replication.getQuorumTimeoutNanos()
                + decisionNanos)
        .isLessThan(PromiseLimits.ABORT_NANOS);
  }

  /** The history check takes its limits from here, so it cannot notice that they changed. */
  @Test
  void keepsTheDocumentedLimits() {
    assertThat(Duration.ofNanos(PromiseLimits.COMMIT_NANOS)).hasSeconds(10);
    assertThat(Duration.ofNanos(PromiseLimits.RESOLVE_NANOS)).hasSeconds(10);
    assertThat(Duration.ofNanos(PromiseLimits.ABORT_NANOS)).hasSeconds(15);
    assertThat(Duration.ofNanos(Timing.DEFAULT.getQuorumLeaseNanos())).hasMillis(2_400);
  }

  @ParameterizedTest
  @CsvSource({"19,300,100", "500,401,100", "2147483647,2147483647,20"})
  void rejectsBaseValuesOutOfRange(
      int roundTripMillis, int diskStallMillis, int processPauseMillis) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Timing(roundTripMillis, diskStallMillis, processPauseMillis))
        .withMessageContaining("at most 1000 ms together");
  }
}
