package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.verdict.simulation.LoadStatistics.Interval;
import io.verdict.simulation.load.LoadResult.Criterion;
import io.verdict.simulation.load.LoadResult.Failure;
import io.verdict.simulation.load.LoadScenario;
import io.verdict.simulation.load.Phase;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoadCriteriaTest {
  private static final long MILLISECOND = 1_000_000;

  @Test
  void passesAnOverloadAtItsLimitsAndFailsBeyondThem() {
    Interval peak = createInterval(100, 200);
    Interval beyondLimits = createInterval(89, 501);
    beyondLimits.unknownCount = 1;
    beyondLimits.electionCount = 1;

    assertThat(checkPhases("peak:1,overload:1:2x", peak, createInterval(90, 500))).isEmpty();
    assertThat(checkPhases("peak:1,overload:1:2x", peak, beyondLimits))
        .containsExactly(
            Criterion.GOODPUT, Criterion.LATENCY, Criterion.UNKNOWN_OUTCOME, Criterion.ELECTION);
  }

  @Test
  void failsAPeakWithoutCommits() {
    assertThat(checkPhases("peak:1,overload:1:2x", new Interval(), new Interval()))
        .containsExactly(Criterion.GOODPUT);
  }

  @Test
  void failsASteadyPhaseForOneFailedCheckout() {
    Interval interval = createInterval(1_000, 1_000);
    assertThat(checkPhases("steady:1:100", interval)).isEmpty();

    interval.checkoutLatencies.addLong(LoadStatistics.FAILED);

    assertThat(checkPhases("steady:1:100", interval)).containsExactly(Criterion.FAILED_CHECKOUT);
  }

  @Test
  void requiresTwiceTheSteadyLatencyFromTheFourthSecondOfARecovery() {
    String phases = "steady:1:100,recovery:4:100";
    Interval steady = createInterval(100, 150);
    Interval slow = createInterval(100, 301);

    assertThat(checkPhases(phases, steady, slow, slow, slow, createInterval(100, 300))).isEmpty();
    assertThat(checkPhases(phases, steady, slow, slow, slow, slow))
        .containsExactly(Criterion.RECOVERY);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "peak",
        "peak:0",
        "steady:5",
        "steady:5:-1",
        "burst:1:1",
        "peak:1,",
        "recovery:3:100"
      })
  void rejectsInvalidPhases(String text) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Phase.parsePhases(text))
        .withMessageContaining("phase");
  }

  @Test
  void rejectsARelativeRateWithoutAPeak() {
    List<Phase> phases = Phase.parsePhases("Steady:2:0.5x, peak:2");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> LoadScenario.PEAK.createPlan().withPhases(phases))
        .withMessageContaining("peak phase must precede");
  }

  private static Interval createInterval(int commitCount, long latencyMillis) {
    Interval interval = new Interval();
    for (int index = 0; index < commitCount; index++) {
      interval.commitLatencies.addLong(latencyMillis * MILLISECOND);
      interval.checkoutLatencies.addLong(latencyMillis * MILLISECOND);
    }
    return interval;
  }

  private static Stream<Criterion> checkPhases(String phases, Interval... intervals) {
    return LoadCriteria.checkPhases(Phase.parsePhases(phases), List.of(intervals), 1).stream()
        .map(Failure::criterion);
  }
}
