package io.verdict.server.raft.health;

import java.util.Arrays;

/** The percentiles of a fixed number of the latest samples, which are all 0 at first. */
final class SampleWindow {
  private final long[] samples;
  private final long[] sortedSamples;
  private int nextIndex;
  private boolean isSorted = true;

  SampleWindow(int sampleCount) {
    samples = new long[sampleCount];
    sortedSamples = new long[sampleCount];
  }

  void addSample(long sample) {
    isSorted &= samples[nextIndex] == sample;
    samples[nextIndex] = sample;
    nextIndex = (nextIndex + 1) % samples.length;
  }

  void clearSamples() {
    Arrays.fill(samples, 0);
    isSorted = false;
  }

  long getPercentile(int percentile) {
    if (!isSorted) {
      System.arraycopy(samples, 0, sortedSamples, 0, samples.length);
      Arrays.sort(sortedSamples);
      isSorted = true;
    }
    return sortedSamples[(samples.length - 1) * percentile / 100];
  }
}
