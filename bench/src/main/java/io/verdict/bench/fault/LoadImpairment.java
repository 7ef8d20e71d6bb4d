package io.verdict.bench.fault;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import io.verdict.bench.workload.FaultSpec;
import io.verdict.testkit.history.CheckoutSummary;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An interval in which one of the load's producers sends late, is paused or is isolated.
 *
 * @param delayNanos {@link #PAUSED} for a pause, or {@link #ISOLATED}
 */
public record LoadImpairment(long startNanos, long endNanos, long delayNanos) {
  public static final long PAUSED = -1;
  public static final long ISOLATED = -2;

  /** Draws the impairments of {@code injection}, by producer index. */
  public static ListMultimap<Integer, LoadImpairment> drawImpairments(
      Injection injection, int producerCount) {
    ImmutableListMultimap.Builder<Integer, LoadImpairment> impairments =
        ImmutableListMultimap.builder();
    if (injection.action() instanceof FaultSpec.LoadDelay delay) {
      for (int index = 0; index < (int) Math.round(producerCount * delay.fraction()); index++) {
        impairments.put(
            index,
            new LoadImpairment(
                injection.startNanos(), injection.getEndNanos(), delay.delay().toNanos()));
      }
    } else if (injection.action() instanceof FaultSpec.LoadPause pause) {
      for (int index = 0; index < producerCount; index++) {
        impairments.putAll(index, drawPauses(injection, pause));
      }
    } else if (injection.action() instanceof FaultSpec.LoadIsolation isolation) {
      // A producer's index determines its share of the load, so the lowest ones are no fair sample.
      List<Integer> indexes = new ArrayList<>(IntStream.range(0, producerCount).boxed().toList());
      Collections.shuffle(indexes, injection.random());
      for (int index : indexes.subList(0, (int) Math.round(producerCount * isolation.fraction()))) {
        impairments.put(
            index, new LoadImpairment(injection.startNanos(), injection.getEndNanos(), ISOLATED));
      }
    }
    return impairments.build();
  }

  private static List<LoadImpairment> drawPauses(Injection injection, FaultSpec.LoadPause fault) {
    List<LoadImpairment> pauses = new ArrayList<>();
    long meanGapNanos = fault.interval().minus(fault.pause()).toNanos();
    for (long endNanos = injection.startNanos(); ; ) {
      long startNanos = endNanos + (long) (meanGapNanos * injection.random().nextExponential());
      endNanos = startNanos + fault.pause().toNanos();
      if (endNanos > injection.getEndNanos()) {
        return pauses;
      }
      pauses.add(new LoadImpairment(startNanos, endNanos, PAUSED));
    }
  }

  boolean overlapsCheckout(CheckoutSummary checkout) {
    return checkout.arrival().timeNanos() < endNanos && checkout.getEndNanos() > startNanos;
  }
}
