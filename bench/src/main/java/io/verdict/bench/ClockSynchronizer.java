package io.verdict.bench;

import io.verdict.testkit.history.ClockMapping;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Relates another process's monotonic clock to this one's, from round trips. A remote reading was
 * taken between the request and the response, which bounds its error whatever the network does.
 */
final class ClockSynchronizer {
  /** Assumed limit of the relative drift of two clocks; NTP slews each by at most 500 ppm. */
  private static final double MAX_DRIFT = 1e-3;

  private record Sample(long localNanos, long remoteNanos, long errorNanos) {}

  private final List<Sample> samples = new ArrayList<>();

  void addSample(long requestNanos, long remoteNanos, long responseNanos) {
    long errorNanos = (responseNanos - requestNanos + 1) / 2;
    samples.add(new Sample(requestNanos + errorNanos, remoteNanos, errorNanos));
  }

  long toRemoteNanos(long localNanos) {
    Sample sample = findBestSample(samples);
    return sample.remoteNanos() + (localNanos - sample.localNanos());
  }

  /**
   * Fits a line through the best early and the best late sample. It needs samples from before the
   * first event and after the last.
   */
  ClockMapping createMapping(long localOriginNanos) {
    int quarter = Math.max(1, samples.size() / 4);
    Sample first = findBestSample(samples.subList(0, quarter));
    Sample last = findBestSample(samples.subList(samples.size() - quarter, samples.size()));
    double slope =
        (double) (last.localNanos() - first.localNanos())
            / (last.remoteNanos() - first.remoteNanos());
    double drift = Math.max(-MAX_DRIFT, Math.min(MAX_DRIFT, slope - 1));
    long originNanos =
        first.remoteNanos() + Math.round((localOriginNanos - first.localNanos()) / (1 + drift));
    ClockMapping line = new ClockMapping(originNanos, drift, 0);
    return new ClockMapping(originNanos, drift, computeUncertainty(line, localOriginNanos));
  }

  /** Each sample bounds the line's error at its own time, and through the drift at any other. */
  private long computeUncertainty(ClockMapping line, long localOriginNanos) {
    double[] bounds = new double[samples.size()];
    double[] growths = new double[samples.size()];
    for (int index = 0; index < bounds.length; index++) {
      Sample sample = samples.get(index);
      long residual =
          line.toRunNanos(sample.remoteNanos()) - (sample.localNanos() - localOriginNanos);
      bounds[index] = (double) Math.abs(residual) + sample.errorNanos();
      if (index > 0) {
        growths[index] =
            (MAX_DRIFT + Math.abs(line.drift()))
                * (sample.remoteNanos() - samples.get(index - 1).remoteNanos());
        bounds[index] = Math.min(bounds[index], bounds[index - 1] + growths[index]);
      }
    }
    double uncertainty = 0;
    for (int index = bounds.length - 1; index > 0; index--) {
      bounds[index - 1] = Math.min(bounds[index - 1], bounds[index] + growths[index]);
      uncertainty = Math.max(uncertainty, (bounds[index - 1] + bounds[index] + growths[index]) / 2);
    }
    return (long) Math.ceil(uncertainty);
  }

  private static Sample findBestSample(List<Sample> candidates) {
    return candidates.stream().min(Comparator.comparingLong(Sample::errorNanos)).orElseThrow();
  }
}
