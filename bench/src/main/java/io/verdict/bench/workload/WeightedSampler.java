package io.verdict.bench.workload;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** Draws an index with a probability proportional to its weight. */
public final class WeightedSampler {
  private final double[] cumulativeWeights;

  WeightedSampler(DoubleStream weights) {
    cumulativeWeights = weights.toArray();
    for (int index = 1; index < cumulativeWeights.length; index++) {
      cumulativeWeights[index] += cumulativeWeights[index - 1];
    }
  }

  /** Gives each of {@code ranks}, which count from 0, its weight in a Zipf distribution. */
  public static WeightedSampler createZipf(IntStream ranks, double exponent) {
    return new WeightedSampler(ranks.mapToDouble(rank -> Math.pow(rank + 1.0, -exponent)));
  }

  public double getTotalWeight() {
    return cumulativeWeights[cumulativeWeights.length - 1];
  }

  public int drawIndex(RandomGenerator random) {
    int index = Arrays.binarySearch(cumulativeWeights, random.nextDouble() * getTotalWeight());
    return index >= 0 ? index : -index - 1;
  }
}
