package io.verdict.simulation;

import io.verdict.client.VerdictAdmin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** A flood of key lookups, and another admin client's few lookups and resolutions beside it. */
final class LoadQueries {
  private static final Duration INTERVAL = Duration.ofMillis(10);
  private static final int INTERVALS_PER_PROBE = 10;
  private static final int FLOOD_CLIENT_COUNT = 8;

  /** The first checkouts have committed, so a lookup of their keys reads the store. */
  private static final int COMMITTED_KEY_COUNT = 1_000;

  private final RunContext context;
  private final LoadStatistics statistics;
  private final VerdictAdmin prober;
  private final List<VerdictAdmin> floodClients = new ArrayList<>();
  private double lookupRate;
  private boolean isProbing;
  private long intervalCount;
  private int pendingProbeCount;

  LoadQueries(RunContext context, SimulatedCluster cluster, LoadStatistics statistics) {
    this.context = context;
    this.statistics = statistics;
    prober = new Resolver(context, cluster, "prober").admin;
    for (int index = 0; index < FLOOD_CLIENT_COUNT; index++) {
      floodClients.add(new Resolver(context, cluster, "lookups" + index).admin);
    }
    context.scheduleRepeating(INTERVAL, this::startQueries);
  }

  /** Starts the probes, and a flood of {@code lookupsPerSecond}, which may be 0. */
  void setLookupRate(double lookupsPerSecond) {
    lookupRate = lookupsPerSecond;
    isProbing = true;
  }

  void stopQueries() {
    lookupRate = 0;
    isProbing = false;
  }

  boolean isIdle() {
    return pendingProbeCount == 0;
  }

  private void startQueries() {
    double meanIntervalNanos = 1e9 / lookupRate;
    for (double delayNanos = context.drawExponential(meanIntervalNanos);
        delayNanos < INTERVAL.toNanos();
        delayNanos += context.drawExponential(meanIntervalNanos)) {
      context.simulator.schedule(
          (long) delayNanos,
          () ->
              context.handleCompletion(
                  context.drawElement(floodClients).lookupKeyAsync(drawKey()),
                  (status, failure) -> {}));
    }
    if (isProbing && intervalCount++ % INTERVALS_PER_PROBE == 0) {
      LoadStatistics.Interval interval = statistics.getCurrentInterval();
      measureProbe(
          prober.resolveKeyAsync("probe-" + intervalCount), interval.resolutionLatencies::addLong);
      measureProbe(prober.lookupKeyAsync(drawKey()), interval.lookupLatencies::addLong);
    }
  }

  private String drawKey() {
    return (context.drawEvent(0.5) ? "order-" : "unused-")
        + context.random.nextInt(COMMITTED_KEY_COUNT);
  }

  private void measureProbe(CompletableFuture<?> call, LongConsumer recordLatency) {
    long startNanos = context.getNowNanos();
    pendingProbeCount++;
    context.handleCompletion(
        call,
        (result, failure) -> {
          pendingProbeCount--;
          recordLatency.accept(
              failure == null ? context.getNowNanos() - startNanos : LoadStatistics.FAILED);
        });
  }
}
