package io.verdict.simulation;

import static java.util.Objects.requireNonNull;

import io.verdict.bench.workload.WeightedSampler;
import io.verdict.simulation.CheckoutAttempt.Script;
import io.verdict.simulation.CheckoutAttempt.Target;
import io.verdict.simulation.load.LoadPlan;
import io.verdict.testkit.history.Event.Api;
import io.verdict.testkit.history.Event.Delivery;
import io.verdict.testkit.history.Event.Intent;
import io.verdict.testkit.history.Event.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;

/** The keyed checkout of the benchmarks, from callers that retry, hedge and resolve. */
final class LoadWorkload {
  private static final Duration HEDGE_DELAY = Duration.ofSeconds(1);
  private static final Duration HEDGED_RETRY_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);
  private static final long MIN_BACKOFF_NANOS = 100_000_000;
  private static final long MAX_BACKOFF_NANOS = 2_000_000_000;
  private static final int TRANSACTION_TIMEOUT_MILLIS = 10_000;
  private static final double ABORT_PROBABILITY = 0.01;
  private static final int PRODUCT_COUNT = 1_000_000;

  /** Arrivals are drawn for this long at a time, so that they follow a changing rate. */
  private static final Duration ARRIVAL_INTERVAL = Duration.ofMillis(10);

  private static final Duration CLOSED_LOOP_LATENCY = Duration.ofMillis(200);

  private static final WeightedSampler PRODUCTS =
      WeightedSampler.createZipf(IntStream.range(0, PRODUCT_COUNT), 1);

  private final RunContext context;
  private final SimulatedCluster cluster;
  private final LoadStatistics statistics;
  private final boolean hedgesCalls;
  private final int recordCount;
  private final List<SimulatedProducer> producers = new ArrayList<>();
  private final List<Resolver> resolvers = new ArrayList<>();
  private final List<Caller> callers = new ArrayList<>();

  private DoubleSupplier arrivalRate = () -> 0;
  private boolean isClosedLoop;
  private double closedLoopCallerCount;
  private long windowCommitCount;
  private int activeCallerCount;
  private int pendingCallCount;
  private boolean isStopped;

  LoadWorkload(
      RunContext context, SimulatedCluster cluster, LoadPlan plan, LoadStatistics statistics) {
    this.context = context;
    this.cluster = cluster;
    this.statistics = statistics;
    hedgesCalls = plan.options().contains(LoadPlan.Option.HEDGED_CALLS);
    recordCount = plan.valueSizes().size();
    for (int index = 0; index < plan.producerCount() / plan.scale(); index++) {
      // A producer with an odd number has the default settings.
      producers.add(
          new SimulatedProducer(
              context,
              cluster.createClientConfig(),
              2 * index + 1,
              index,
              TRANSACTION_TIMEOUT_MILLIS));
    }
    // Each load generator has one admin client.
    for (int index = 0; index < Math.min(4, producers.size()); index++) {
      resolvers.add(new Resolver(context, cluster, "resolver" + index));
    }
    context.scheduleRepeating(ARRIVAL_INTERVAL, this::generateArrivals);
    context.scheduleRepeating(CLOSED_LOOP_LATENCY, this::resizeClosedLoop);
  }

  boolean areProducersOpen() {
    return producers.stream().allMatch(SimulatedProducer::isOpen);
  }

  /** Starts Poisson arrivals at {@code checkoutsPerSecond}. */
  void startOpenLoop(DoubleSupplier checkoutsPerSecond) {
    arrivalRate = checkoutsPerSecond;
    isClosedLoop = false;
  }

  void startClosedLoop() {
    arrivalRate = () -> 0;
    isClosedLoop = true;
    closedLoopCallerCount = producers.size();
    fillClosedLoop();
  }

  void stopArrivals() {
    startOpenLoop(() -> 0);
  }

  /** Fails the checkouts that are still refused. Unknown outcomes are still resolved. */
  void stopRetries() {
    isStopped = true;
  }

  boolean isIdle() {
    return activeCallerCount == 0
        && pendingCallCount == 0
        && resolvers.stream().allMatch(Resolver::isIdle);
  }

  void recordDelivery(Delivery delivery) {
    callers.get((int) delivery.checkoutId()).recordDelivery();
  }

  /** Gives the statistics each checkout's latency, which is final once the reader has ended. */
  void reportCheckouts() {
    for (Caller caller : callers) {
      if (!caller.aborts) {
        boolean isComplete = caller.isCommitted && caller.deliveredCount >= recordCount;
        statistics.recordCheckout(
            caller.checkout.arrivalNanos,
            isComplete ? caller.endNanos - caller.checkout.arrivalNanos : LoadStatistics.FAILED);
      }
    }
  }

  private void generateArrivals() {
    double meanIntervalNanos = 1e9 / arrivalRate.getAsDouble();
    for (double delayNanos = context.drawExponential(meanIntervalNanos);
        delayNanos < ARRIVAL_INTERVAL.toNanos();
        delayNanos += context.drawExponential(meanIntervalNanos)) {
      context.simulator.schedule((long) delayNanos, this::startCaller);
    }
  }

  /** By Little's law, this many callers have the target latency once the cluster is saturated. */
  private void resizeClosedLoop() {
    closedLoopCallerCount =
        Math.max(producers.size(), (closedLoopCallerCount + windowCommitCount) / 2);
    windowCommitCount = 0;
    fillClosedLoop();
  }

  private void fillClosedLoop() {
    while (isClosedLoop && activeCallerCount < closedLoopCallerCount) {
      startCaller();
    }
  }

  private void startCaller() {
    Caller caller = new Caller();
    callers.add(caller);
    activeCallerCount++;
    statistics.recordArrival();
    caller.submitCall();
  }

  private List<Target> drawTargets() {
    int partitionCount = cluster.plan.partitionCount();
    List<Target> targets = new ArrayList<>();
    for (int index = 0; index < recordCount; index++) {
      int partition =
          index % 2 == 0
              ? context.random.nextInt(partitionCount)
              : PRODUCTS.drawIndex(context.random) % partitionCount;
      targets.add(new Target(Topics.PERMANENT.get(index % 2), partition));
    }
    return targets;
  }

  /** The application's side of one checkout. */
  private final class Caller {
    final Checkout checkout =
        new Checkout(context, cluster.plan.components().coordinator(), callers.size(), true);
    final boolean aborts = context.drawEvent(ABORT_PROBABILITY);
    final Script script =
        aborts
            ? new Script(Api.KEYED_TRANSACTION, Intent.ABORT, drawTargets(), 1, Duration.ZERO)
            : new Script(Api.COMMIT_RECORDS, Intent.COMMIT, drawTargets(), 0, Duration.ZERO);
    int producerIndex = context.random.nextInt(producers.size());
    long backoffNanos = MIN_BACKOFF_NANOS;
    boolean hasHedged;
    boolean isActive = true;
    boolean isCommitted;
    int deliveredCount;
    long endNanos;

    void submitCall() {
      SimulatedProducer producer = producers.get(producerIndex);
      pendingCallCount++;
      producer.getLoop().execute(() -> startAttempt(producer));
    }

    void startAttempt(SimulatedProducer producer) {
      long startNanos = context.getNowNanos();
      CheckoutAttempt attempt =
          new CheckoutAttempt(
              context, checkout, producer, script, ended -> handleAnswer(ended, startNanos));
      attempt.startAttempt();
      if (hedgesCalls && !aborts && attempt.isPending()) {
        context.simulator.schedule(HEDGE_DELAY, () -> hedgeCall(attempt));
      }
    }

    void hedgeCall(CheckoutAttempt attempt) {
      if (attempt.isPending() && !hasHedged && mayRetry()) {
        hasHedged = true;
        producerIndex =
            (producerIndex + context.random.nextInt(1, producers.size())) % producers.size();
        submitCall();
      }
    }

    void handleAnswer(CheckoutAttempt attempt, long startNanos) {
      pendingCallCount--;
      Result result = requireNonNull(attempt.getProducerResult());
      if (result == Result.REFUSED) {
        statistics.recordRefusal();
        scheduleRetry();
        return;
      }
      if (result == Result.UNKNOWN) {
        statistics.recordUnknown();
        CheckoutWorkload.resolveAttempt(context.drawElement(resolvers), attempt);
      } else if (result.isCheckoutCommitted() && !isCommitted) {
        isCommitted = true;
        endNanos = context.getNowNanos();
        windowCommitCount++;
        statistics.recordCommit(endNanos - startNanos);
      }
      endCalls();
    }

    void scheduleRetry() {
      long delayNanos = context.random.nextLong(backoffNanos / 2, backoffNanos);
      backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
      context.simulator.schedule(
          delayNanos,
          () -> {
            if (mayRetry()) {
              submitCall();
            } else {
              endCalls();
            }
          });
    }

    boolean mayRetry() {
      return isActive
          && !isStopped
          && checkout.getAge().compareTo(hedgesCalls ? HEDGED_RETRY_TIMEOUT : RETRY_TIMEOUT) < 0;
    }

    void endCalls() {
      if (isActive) {
        isActive = false;
        activeCallerCount--;
        fillClosedLoop();
      }
    }

    void recordDelivery() {
      deliveredCount++;
      endNanos = context.getNowNanos();
    }
  }
}
