package io.verdict.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.verdict.bench.report.BenchmarkReport.Outcomes;
import io.verdict.bench.report.BenchmarkReport.Second;
import io.verdict.bench.workload.Workload;
import io.verdict.testkit.history.Event.Answer;
import io.verdict.testkit.history.Event.Api;
import io.verdict.testkit.history.Event.Arrival;
import io.verdict.testkit.history.Event.Begin;
import io.verdict.testkit.history.Event.Call;
import io.verdict.testkit.history.Event.CommitCall;
import io.verdict.testkit.history.Event.Delivery;
import io.verdict.testkit.history.Event.Intent;
import io.verdict.testkit.history.Event.Result;
import io.verdict.testkit.history.Event.Subscription;
import io.verdict.testkit.history.HistoryChecker;
import io.verdict.testkit.history.MemoryHistory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LatencyStatisticsTest {
  private static final long MILLISECOND = 1_000_000;

  private final MemoryHistory history = new MemoryHistory();

  @Test
  void measuresFromArrivalToTheLaterOfAnswerAndLastDelivery(@TempDir Path directory)
      throws IOException {
    history.accept(new Subscription(0, 0));
    addCheckout(0, 900, 20); // In the warm-up.
    addCheckout(1, 70, 20);
    addCheckout(2, 20, 300);
    history.accept(new Arrival(2_500 * MILLISECOND, 7, Intent.ABORT));
    history.accept(new Arrival(3_000 * MILLISECOND, 8, Intent.COMMIT));
    LatencyStatistics statistics =
        new LatencyStatistics(
            Workload.parse(Map.of("topics", "a", "warmup", "1s", "duration", "3s")));

    assertThat(HistoryChecker.checkHistory(history, directory, statistics).isPassed()).isTrue();

    List<Second> series = statistics.getTimeSeries();
    assertThat(series.get(1).checkoutLatency().maxMillis()).isCloseTo(70, withinPercentage(1));
    assertThat(series.get(2).checkoutLatency().maxMillis()).isCloseTo(300, withinPercentage(1));
    assertThat(series.get(3).failed()).isEqualTo(1);
    assertThat(statistics.getCheckoutLatency().p50Millis()).isCloseTo(300, withinPercentage(1));
    assertThat(statistics.getCheckoutLatency().p99Millis()).isInfinite();
    assertThat(statistics.getCommitLatency().maxMillis()).isCloseTo(60, withinPercentage(1));
    assertThat(statistics.getOutcomes()).isEqualTo(new Outcomes(2, 1, 0, 1, 0, 0, 0));
    assertThat(statistics.getCommitRate()).isEqualTo(2.0 / 3);
  }

  /** Adds a checkout that begins 10 ms after its arrival, from which the other times count too. */
  private void addCheckout(int second, int answerMillis, int lastDeliveryMillis) {
    long arrival = second * 1_000L * MILLISECOND;
    long begin = arrival + 10 * MILLISECOND;
    long answer = arrival + answerMillis * MILLISECOND;
    long lastDelivery = arrival + lastDeliveryMillis * MILLISECOND;
    history.accept(new Arrival(arrival, second, Intent.COMMIT));
    history.accept(new Begin(begin, second, 0, 0, Api.COMMIT_RECORDS, 2, 1_000));
    history.accept(new CommitCall(begin, second, 0));
    history.accept(new Answer(answer, second, 0, Call.COMMIT, begin, Result.COMMITTED));
    history.accept(new Delivery(begin + MILLISECOND, second, 0, 0, 0, 0, 0, 0, second, true));
    history.accept(new Delivery(lastDelivery, second, 0, 1, 0, 0, 1, 0, second, true));
  }
}
