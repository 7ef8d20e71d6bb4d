package io.verdict.bench.report;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Where sampled checkouts spent their time, along the path that ended last. The stages of a column
 * add up to its mean checkout latency.
 *
 * @param pacing an upper bound on the part of all stages in which the receiving event loop waited
 *     between two iterations
 * @param fsyncLatency of single writes to the write-ahead logs; each replication stage contains one
 */
public record Timeline(
    int sampleCount,
    List<Row> stages,
    Row total,
    Row pacing,
    BenchmarkReport.Latency fsyncLatency,
    List<Onset> onsets) {
  /**
   * The means of the slowest tenth of the checkouts that arrived within a second of a fault's
   * start.
   */
  public record Onset(
      String name, double startSeconds, int sampleCount, Map<String, Double> millisByStage) {}

  /**
   * A mean duration.
   *
   * @param medianMillis over the checkouts from the 45th to the 55th percentile
   * @param slowestMillis over the slowest 1%
   */
  public record Row(String name, double medianMillis, double slowestMillis) {
    String formatText() {
      return "  %-22s %9.2f %11.2f\n".formatted(name, medianMillis, slowestMillis);
    }
  }

  String formatText() {
    return "Timeline in ms                 p50  slowest 1%%, of %,d sampled checkouts\n"
            .formatted(sampleCount)
        + stages.stream().map(Row::formatText).collect(Collectors.joining())
        + total.formatText()
        + pacing.formatText()
        + "One fsync         %s\n".formatted(fsyncLatency.formatText());
  }
}
