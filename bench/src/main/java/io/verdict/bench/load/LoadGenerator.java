package io.verdict.bench.load;

import io.verdict.bench.fault.Injection;
import io.verdict.bench.load.CheckoutRequest.Checkout;
import io.verdict.bench.workload.FaultSpec;
import io.verdict.bench.workload.WeightedSampler;
import io.verdict.bench.workload.Workload;
import io.verdict.testkit.history.Event.Arrival;
import io.verdict.testkit.history.Event.Intent;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Generates the checkouts of the producers on one event loop. Generator {@code i} of {@code n} owns
 * the producers and the checkout ids that are congruent to {@code i} modulo {@code n}.
 */
final class LoadGenerator {
  /** Arrivals closer than this share a wake-up. The delay counts in their latency. */
  private static final long MIN_TICK_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  /** Lets the loop read answers while the generator catches up after a pause. */
  private static final int MAX_ARRIVALS_PER_TICK = 256;

  private static final long MAX_DUPLICATE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long ZOMBIE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int MAX_CONCURRENT_OPENS = 16;

  private final LoadContext context;
  private final Workload workload;
  private final int generatorCount;
  private final List<ProducerSlot> slots = new ArrayList<>();
  private final HedgeScheduler hedges;
  private final WeightedSampler slotSampler;
  private final double loadShare;
  private final double peakRate;

  private long nextCheckoutId;
  private long startNanos;
  private long endNanos;
  private long nextArrivalNanos;

  LoadGenerator(LoadContext context, int generatorIndex, int generatorCount) {
    this.context = context;
    this.generatorCount = generatorCount;
    workload = context.workload;
    nextCheckoutId = generatorIndex;
    int producerCount = workload.producers().count();
    int[] indexes =
        IntStream.iterate(generatorIndex, i -> i < producerCount, i -> i + generatorCount)
            .toArray();
    for (int index : indexes) {
      slots.add(new ProducerSlot(context, index, context.payloads.createTransactionalId(index)));
    }
    hedges = new HedgeScheduler(context, slots);
    double skew = workload.producers().skew();
    slotSampler = WeightedSampler.createZipf(IntStream.of(indexes), skew);
    loadShare =
        slotSampler.getTotalWeight()
            / WeightedSampler.createZipf(IntStream.range(0, producerCount), skew).getTotalWeight();
    peakRate = workload.rate().getPeakRate();
  }

  /**
   * Opens a few producers at a time. Each decodes the whole metadata, and hundreds of those on one
   * event loop would delay each other's handshakes beyond their timeouts.
   */
  CompletableFuture<Void> openProducers() {
    Iterator<ProducerSlot> remaining = slots.iterator();
    return CompletableFuture.allOf(
        IntStream.range(0, MAX_CONCURRENT_OPENS)
            .mapToObj(unused -> openInSequence(remaining))
            .toArray(CompletableFuture[]::new));
  }

  private static CompletableFuture<Void> openInSequence(Iterator<ProducerSlot> remaining) {
    return remaining.hasNext()
        ? remaining.next().openProducer().thenCompose(unused -> openInSequence(remaining))
        : CompletableFuture.allOf();
  }

  void startLoad(long timeNanos) {
    startNanos = timeNanos;
    endNanos = timeNanos + workload.getLoadDuration().toNanos();
    context.counters.runningGenerators.increment();
    long delayNanos = startNanos - context.getNanos();
    if (workload.rate().isUnlimited()) {
      context.scheduleTask(delayNanos, this::startClosedLoop);
      context.scheduleTask(
          endNanos - context.getNanos(), context.counters.runningGenerators::decrement);
    } else {
      nextArrivalNanos = startNanos + drawIntervalNanos(peakRate * loadShare);
      context.scheduleTask(delayNanos, this::generateArrivals);
    }
    if (workload.producers().replacementsPerSecond() > 0) {
      context.scheduleTask(delayNanos, this::scheduleReplacement);
    }
    for (Injection injection : Injection.planInjections(workload)) {
      if (injection.action() instanceof FaultSpec.LoadLookups lookups) {
        context.scheduleTask(
            delayNanos + injection.startNanos(), () -> context.lookupFraction = lookups.fraction());
        context.scheduleTask(
            delayNanos + injection.getEndNanos(),
            () -> context.lookupFraction = workload.checkouts().lookupFraction());
      }
    }
  }

  /** Stops recording and closes the producers. */
  void stopLoad() {
    context.stopCallbacks();
    slots.forEach(ProducerSlot::closeProducer);
  }

  /** A Poisson process at the peak rate, thinned to the current rate. */
  private void generateArrivals() {
    long nowNanos = context.getNanos();
    for (int count = 0;
        count < MAX_ARRIVALS_PER_TICK && nextArrivalNanos <= Math.min(nowNanos, endNanos - 1);
        count++) {
      if (context.drawEvent(workload.rate().getRate(nextArrivalNanos - startNanos) / peakRate)) {
        ProducerSlot slot = slots.get(slotSampler.drawIndex(context.random));
        slot.submitRequest(createRequest(nextArrivalNanos, slot, () -> {}));
      }
      nextArrivalNanos += drawIntervalNanos(peakRate * loadShare);
    }
    if (nextArrivalNanos >= endNanos) {
      context.counters.runningGenerators.decrement();
    } else {
      long delayNanos = nextArrivalNanos - nowNanos;
      context.scheduleTask(
          delayNanos <= 0 ? 0 : Math.max(MIN_TICK_NANOS, delayNanos), this::generateArrivals);
    }
  }

  private void startClosedLoop() {
    for (ProducerSlot slot : slots) {
      for (int count = 0; count < workload.producers().maxInFlight(); count++) {
        continueClosedLoop(slot);
      }
    }
  }

  private void continueClosedLoop(ProducerSlot slot) {
    long nowNanos = context.getNanos();
    if (nowNanos < endNanos) {
      slot.submitRequest(
          createRequest(
              nowNanos, slot, () -> context.scheduleTask(0, () -> continueClosedLoop(slot))));
    }
  }

  private CheckoutRequest createRequest(
      long arrivalNanos, ProducerSlot slot, Runnable completionHandler) {
    Checkout checkout = new Checkout(nextCheckoutId, arrivalNanos, drawIntent());
    nextCheckoutId += generatorCount;
    context.recordEvent(new Arrival(arrivalNanos, checkout.id, checkout.intent));
    context.counters.arrivedCheckouts.increment();
    if (checkout.intent == Intent.COMMIT
        && context.drawEvent(workload.checkouts().duplicateFraction())) {
      ProducerSlot otherSlot = slots.get(context.random.nextInt(slots.size()));
      var duplicate = new CheckoutRequest(context, hedges, checkout, otherSlot, () -> {});
      context.scheduleTask(
          context.random.nextLong(MAX_DUPLICATE_DELAY_NANOS),
          () -> otherSlot.submitRequest(duplicate));
    }
    return new CheckoutRequest(context, hedges, checkout, slot, completionHandler);
  }

  private Intent drawIntent() {
    Workload.Checkouts settings = workload.checkouts();
    double value = context.random.nextDouble();
    if (value < settings.abortFraction()) {
      return Intent.ABORT;
    }
    return value < settings.abortFraction() + settings.abandonFraction()
        ? Intent.ABANDON
        : Intent.COMMIT;
  }

  private void scheduleReplacement() {
    Workload.Producers producers = workload.producers();
    long delayNanos =
        drawIntervalNanos(producers.replacementsPerSecond() * slots.size() / producers.count());
    if (context.getNanos() + delayNanos < endNanos) {
      context.scheduleTask(
          delayNanos,
          () -> {
            ProducerSlot slot = slots.get(context.random.nextInt(slots.size()));
            slot.replaceProducer(zombie -> runZombie(slot, zombie));
            scheduleReplacement();
          });
    }
  }

  /** Gives a fenced instance one more checkout, which tests the fence, and then closes it. */
  private void runZombie(ProducerSlot slot, ProducerSlot.Instance zombie) {
    long nowNanos = context.getNanos();
    if (nowNanos < endNanos) {
      slot.startAttempt(createRequest(nowNanos, slot, () -> {}), zombie);
    }
    context.scheduleTask(ZOMBIE_LIFETIME_NANOS, zombie.producer()::close);
  }

  /** Draws from an exponential distribution, limited so that sums of times cannot overflow. */
  private long drawIntervalNanos(double ratePerSecond) {
    double nanos = -Math.log(1 - context.random.nextDouble()) / ratePerSecond * 1e9;
    return (long) Math.min(nanos, (double) (endNanos - startNanos));
  }
}
