package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.simulation.load.LoadPlan;
import io.verdict.simulation.load.LoadResult;
import io.verdict.simulation.load.LoadResult.Criterion;
import io.verdict.simulation.load.LoadScenario;
import io.verdict.simulation.load.Phase;
import io.verdict.simulation.load.Setup;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Short forms of the load scenarios. Their limits are in simulated time. */
class LoadSimulationTest {
  /** The run missed the criterion that the test is about, and was safe. */
  private static final class MissedCriterionException extends RuntimeException {
    private static final long serialVersionUID = 1;

    MissedCriterionException(String message) {
      super(message);
    }
  }

  @Test
  void carriesHalfThePeakAndReplaysExactly() {
    LoadPlan plan = shortenPlan(LoadScenario.OVERLOAD, 100, "peak:2,ramp:1:0.5x,steady:2:0.5x");

    LoadResult result = LoadRunner.runPlan(plan, 1);

    assertThat(result.failures()).isEmpty();
    assertThat(result.peakRate()).as("the peak that two cores allow").isBetween(5_000L, 100_000L);
    assertThat(LoadRunner.runPlan(plan, 1).traceHash()).isEqualTo(result.traceHash());
  }

  @Test
  void keepsItsGoodputUnderOverloadWithHedgedCalls() {
    checkPlan(shortenPlan(LoadScenario.OVERLOAD, 100, "peak:2,overload:4:5x"), Criterion.GOODPUT);
  }

  @Test
  @ExpectedToFail(
      value = "refusals can outlast a stall by over 3 s, in about one seed of twenty",
      withExceptions = MissedCriterionException.class)
  void recoversFromAStallNearItsCapacity() {
    // Any change of the code selects other failing seeds. The first of these failed most recently.
    for (long seed = 18; seed < 168; seed++) {
      checkResult(LoadRunner.runPlan(createStallPlan(), seed), Criterion.RECOVERY);
    }
  }

  /** Keeps detecting a collapse while the test above is expected to fail. */
  @Test
  void recoversFromAStallWithTheNextSeed() {
    checkResult(LoadRunner.runPlan(createStallPlan(), 2), Criterion.RECOVERY);
  }

  /** The two expected failures above and below would not notice that more seeds fail. */
  @Test
  void recoversFromAStallInMostSeeds() {
    assertThat(countMissingSeeds(createStallPlan(), Criterion.RECOVERY)).isLessThanOrEqualTo(4);
  }

  @Test
  void boundsTheLatencyAtTheOnsetOfAnOverloadInManySeeds() {
    assertThat(countMissingSeeds(createLargeRecordPlan(), Criterion.LATENCY))
        .isLessThanOrEqualTo(6);
  }

  @Test
  void refusesNothingWhenAStormAndAFailureBeginNearItsCapacity() {
    checkPlan(
        LoadScenario.FAILURES
            .createPlan()
            .withScale(100)
            .withPhases(
                Phase.parsePhases("ramp:1:80000,steady:2:80000,storm:2:80000,failures:2:80000")),
        Criterion.REFUSAL);
  }

  /**
   * About 6% of the seeds exceed 500 ms after the onset, and any change of the code selects others.
   * See journal/bugs/tests/large-record-overload-fails-by-seed.md for the choice of both counts.
   */
  @Test
  void keepsItsGoodputUnderOverloadWithLargeRecords() {
    List<Long> failedSeeds = new ArrayList<>();
    List<Long> lateSeeds = new ArrayList<>();
    for (long seed = 1; seed <= 200; seed++) {
      LoadResult result = LoadRunner.runPlan(createLargeRecordPlan(), seed);
      String report = result.formatSeconds() + result.formatSummary();
      assertThat(result.failures())
          .as(report)
          .noneMatch(failure -> failure.criterion() != Criterion.LATENCY);
      // Bounds the first second too, whose known excess over 500 ms must not grow.
      assertThat(result.seconds().get(2).commitP99Millis()).as(report).isLessThanOrEqualTo(1_000);
      if (result.seconds().subList(3, 6).stream()
          .anyMatch(second -> second.commitP99Millis() > 500)) {
        failedSeeds.add(seed);
      }
      if (result.seconds().subList(4, 6).stream()
          .anyMatch(second -> second.commitP99Millis() > 500)) {
        lateSeeds.add(seed);
      }
      assertThat(result.seconds().subList(3, 6))
          .as(report)
          .allMatch(second -> second.commitP99Millis() <= 1_500);
    }

    assertThat(failedSeeds)
        .as("the seeds with a commit p99 above 500 ms after the overload's first second")
        .hasSizeLessThanOrEqualTo(22);
    assertThat(lateSeeds)
        .as("the seeds with a commit p99 above 500 ms after the overload's first two seconds")
        .hasSizeLessThanOrEqualTo(5);
  }

  @Test
  @ExpectedToFail(
      value = "every idle producer admits one large call before it can detect the overload",
      withExceptions = MissedCriterionException.class)
  void boundsTheLatencyAtTheOnsetOfAnOverloadWithLargeRecords() {
    // One seed in twelve fails, and any change of the code selects others.
    for (long seed = 1; seed <= 150; seed++) {
      checkResult(LoadRunner.runPlan(createLargeRecordPlan(), seed), Criterion.LATENCY);
    }
  }

  @Test
  void keepsLargeRecordsWithinItsHeap() {
    checkPlan(
        LoadScenario.LARGE_RECORDS_SMALL_HEAP
            .createPlan()
            .withScale(10)
            .withPhases(Phase.parsePhases("ramp:1:5000,ramp:9:5000")),
        Criterion.HEAP);
  }

  @Test
  @ExpectedToFail(
      value = "cold nodes admit as much as warm ones",
      withExceptions = MissedCriterionException.class)
  void carriesHalfThePeakDirectlyAfterAColdStart() {
    checkPlan(createColdPlan(), Criterion.LATENCY);
  }

  @Test
  void carriesTheSameLoadWithCompiledCode() {
    checkPlan(createColdPlan().withOptions(Set.of()), Criterion.LATENCY);
  }

  @Test
  void carriesManyProducersOnManyPartitions() {
    checkPlan(
        new LoadPlan(
            Setup.PROFILED,
            /* scale= */ 100,
            /* brokerHeapMib= */ 96,
            /* producerCount= */ 5_000,
            /* partitionCount= */ 240,
            List.of(32, 32, 32),
            Set.of(LoadPlan.Option.UNSCALED_PARTITIONS),
            Phase.parsePhases("steady:10:20000")),
        Criterion.FAILED_CHECKOUT);
  }

  @Test
  @EnabledIfSystemProperty(named = "load.large", matches = "true", disabledReason = "5 CPU minutes")
  @ExpectedToFail(
      value = "200 brokers do not carry 400,000 checkouts per second",
      withExceptions = MissedCriterionException.class)
  void electsNoLeaderUnderLoadOn200Brokers() {
    LoadResult result = LoadRunner.runPlan(LoadScenario.OVERLOAD_200.createPlan(), 1);

    assertThat(result.hasFailed(Criterion.ELECTION)).as(result.formatSeconds()).isFalse();
    checkResult(result, Criterion.FAILED_CHECKOUT);
  }

  @Test
  @EnabledIfSystemProperty(named = "load.large", matches = "true", disabledReason = "2 CPU minutes")
  void carries150000CheckoutsPerSecondOn200Brokers() {
    checkPlan(
        LoadScenario.OVERLOAD_200
            .createPlan()
            .withPhases(Phase.parsePhases("ramp:4:150000,steady:8:150000")),
        Criterion.FAILED_CHECKOUT);
  }

  private static LoadPlan createStallPlan() {
    return shortenPlan(LoadScenario.STALL, 100, "peak:2,ramp:1:0.8x,stall:2:0.8x,recovery:5:0.8x");
  }

  private static LoadPlan createLargeRecordPlan() {
    return shortenPlan(LoadScenario.LARGE_RECORDS, 20, "peak:2,overload:4:5x");
  }

  private static LoadPlan createColdPlan() {
    return shortenPlan(LoadScenario.COLD_START_SMALL, 20, "steady:3:12000");
  }

  private static LoadPlan shortenPlan(LoadScenario scenario, int scale, String phases) {
    return scenario
        .createPlan()
        .withSetup(Setup.SMALL)
        .withScale(scale)
        .withPhases(Phase.parsePhases(phases));
  }

  private static void checkPlan(LoadPlan plan, Criterion criterion) {
    checkResult(LoadRunner.runPlan(plan, 1), criterion);
  }

  /** Any change of the code redraws the 20 seeds, so a limit must allow for that variation. */
  private static int countMissingSeeds(LoadPlan plan, Criterion criterion) {
    int missingCount = 0;
    for (long seed = 1_001; seed <= 1_020; seed++) {
      try {
        checkResult(LoadRunner.runPlan(plan, seed), criterion);
      } catch (MissedCriterionException missed) {
        missingCount++;
      }
    }
    return missingCount;
  }

  private static void checkResult(LoadResult result, Criterion criterion) {
    String report = result.formatSeconds() + result.formatSummary();
    assertThat(result.hasFailed(Criterion.SAFETY)).as(report).isFalse();
    if (result.hasFailed(criterion)) {
      throw new MissedCriterionException(report);
    }
    assertThat(result.failures()).as(report).isEmpty();
  }
}
