package io.verdict.bench.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.verdict.bench.report.FaultImpact;
import io.verdict.bench.report.FaultImpact.Moves;
import io.verdict.bench.workload.Workload;
import io.verdict.testkit.history.CheckoutSummary;
import io.verdict.testkit.history.Event;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ImpactStatisticsTest {
  private static final long SECOND = SECONDS.toNanos(1);
  private static final int IMPAIRED_PRODUCER = 1;

  @Test
  void separatesCalmOnsetSettledBystandersAndRecovery() {
    Workload workload =
        Workload.parse(
            Map.of(
                "topics",
                "a",
                "warmup",
                "2s",
                "duration",
                "18s",
                "fault.background",
                "delay target=all max=1ms at=-1s",
                "fault.slow",
                "delay target=1 max=1s at=4s for=6s"));
    ImpactStatistics statistics =
        new ImpactStatistics(
            workload,
            List.of(
                new FaultOccurrence("background", "", SECOND, 20 * SECOND, checkout -> false),
                new FaultOccurrence(
                    "slow",
                    "",
                    6 * SECOND,
                    12 * SECOND,
                    checkout -> checkout.producer() != IMPAIRED_PRODUCER)));
    statistics.accept(createCheckout(1_000, 999, 0));
    statistics.accept(createCheckout(3_000, 10, 0));
    statistics.accept(createCheckout(5_900, 900, IMPAIRED_PRODUCER));
    statistics.accept(createCheckout(7_900, 60, 0));
    statistics.accept(createCheckout(8_000, 20, 0));
    statistics.accept(createCheckout(9_000, 400, IMPAIRED_PRODUCER));
    statistics.accept(createCheckout(15_000, 70, 0));
    LeadershipLog leadership = new LeadershipLog();
    leadership.addSample(6 * SECOND, new Moves(5, 100));
    leadership.addSample(12 * SECOND, new Moves(6, 130));
    leadership.addSample(20 * SECOND, new Moves(6, 140));

    FaultImpact impact = Iterables.getOnlyElement(statistics.getImpacts(leadership));

    assertMillis(statistics.getCalmLatency().maxMillis(), 10);
    assertMillis(impact.all().longestMillis(), 900);
    assertMillis(impact.all().settled().p99Millis(), 400);
    assertMillis(impact.bystanders().settled().p99Millis(), 20);
    assertMillis(impact.bystanders().worstSecondP99Millis(), 60);
    assertMillis(impact.recovery().worstSecondP99Millis(), 70);
    assertThat(impact.moves()).isEqualTo(new Moves(1, 30));
    assertThat(impact.recoveryMoves()).isEqualTo(new Moves(0, 10));
  }

  @Test
  void chargesAFailedCheckoutToNoFaultAfterItsLastAnswer() {
    Workload workload =
        Workload.parse(
            Map.of("topics", "a", "duration", "20s", "fault.slow", "delay target=1 max=1s at=1s"));
    ImpactStatistics statistics =
        new ImpactStatistics(
            workload,
            List.of(
                new FaultOccurrence("slow", "", SECOND, 3 * SECOND, checkout -> false),
                new FaultOccurrence("slow", "", 10 * SECOND, 12 * SECOND, checkout -> false)));
    Event.Answer refusal =
        new Event.Answer(
            7 * SECOND, 0, 0, Event.Call.COMMIT, 7 * SECOND, Event.Result.REFUSED, false, 0, 0);

    statistics.accept(
        new CheckoutSummary(
            new Event.Arrival(2 * SECOND, 0, Event.Intent.COMMIT),
            /* committed= */ false,
            CheckoutSummary.NEVER,
            List.of(refusal),
            /* producer= */ 0,
            List.of()));

    assertThat(statistics.getImpacts(new LeadershipLog()))
        .extracting(impact -> impact.all().refusalCount())
        .containsExactly(1L, 0L);
  }

  private static void assertMillis(double actualMillis, double expectedMillis) {
    assertThat(actualMillis).isBetween(expectedMillis, 1.01 * expectedMillis);
  }

  private static CheckoutSummary createCheckout(
      long arrivalMillis, long latencyMillis, int producer) {
    return new CheckoutSummary(
        new Event.Arrival(MILLISECONDS.toNanos(arrivalMillis), 0, Event.Intent.COMMIT),
        true,
        MILLISECONDS.toNanos(arrivalMillis + latencyMillis),
        List.of(),
        producer,
        List.of());
  }
}
