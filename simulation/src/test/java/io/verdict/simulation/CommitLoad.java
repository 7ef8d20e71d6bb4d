package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.testkit.history.Event.Api;
import io.verdict.testkit.history.Event.Intent;
import io.verdict.testkit.history.Event.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Starts keyed checkouts at a fixed rate, and measures their commits in simulated time. */
final class CommitLoad {
  private static final Duration INTERVAL = Duration.ofMillis(20);
  private static final int PRODUCER_COUNT = 3;

  private final Scenario scenario;
  private final List<SimulatedProducer> producers;

  /** The commit latencies of one period, in ascending order. */
  record Latencies(List<Long> millis) {
    long getPercentileMillis(double percentile) {
      return millis.get((int) ((millis.size() - 1) * percentile / 100));
    }

    long getMaxMillis() {
      return getPercentileMillis(100);
    }
  }

  CommitLoad(Scenario scenario) {
    this.scenario = scenario;
    producers = Stream.generate(scenario::openProducer).limit(PRODUCER_COUNT).toList();
    measureLatencies(Duration.ofSeconds(2));
  }

  /** Starts checkouts for {@code duration}, and waits until all of them have committed. */
  Latencies measureLatencies(Duration duration) {
    return measureLatencies(duration, scenario.simulation.workload.listPermanentPartitions());
  }

  Latencies measureLatencies(Duration duration, List<CheckoutAttempt.Target> targets) {
    var script =
        new CheckoutAttempt.Script(Api.COMMIT_RECORDS, Intent.COMMIT, targets, 0, Duration.ZERO);
    List<Long> latenciesMillis = new ArrayList<>();
    List<CheckoutAttempt> attempts = new ArrayList<>();
    for (int index = 0; index < duration.dividedBy(INTERVAL); index++) {
      long startNanos = scenario.context.getNowNanos();
      SimulatedProducer producer = producers.get(index % PRODUCER_COUNT);
      var attempt =
          new CheckoutAttempt(
              scenario.context,
              scenario.simulation.workload.createCheckout(true),
              producer,
              script,
              ended ->
                  latenciesMillis.add((scenario.context.getNowNanos() - startNanos) / 1_000_000));
      attempts.add(attempt);
      producer.getLoop().execute(attempt::startAttempt);
      scenario.runFor(INTERVAL);
    }
    scenario.waitUntil(Duration.ofSeconds(11), () -> latenciesMillis.size() == attempts.size());
    assertThat(attempts.stream().map(CheckoutAttempt::getProducerResult).distinct())
        .containsExactly(Result.COMMITTED);
    return new Latencies(latenciesMillis.stream().sorted().toList());
  }
}
