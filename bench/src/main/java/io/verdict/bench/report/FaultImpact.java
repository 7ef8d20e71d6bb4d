package io.verdict.bench.report;

import io.verdict.bench.report.BenchmarkReport.Latency;

/**
 * The checkout latency around one occurrence of a fault. Checkouts count at their arrival.
 *
 * @param all the checkouts that overlap the fault
 * @param bystanders those of them whose producer is healthy, and whose shard and partitions were
 *     led by healthy nodes at the onset
 * @param recovery the checkouts from its end until a second before the next fault
 */
public record FaultImpact(
    String name,
    String description,
    double startSeconds,
    Phase all,
    Phase bystanders,
    Moves moves,
    Phase recovery,
    Moves recoveryMoves) {
  /**
   * The checkouts of an interval. A figure is NaN if no checkout had it.
   *
   * @param settled those from 2 s after its start
   * @param worstSecondP50Millis the highest median of any second; likewise the p99
   */
  public record Phase(
      long checkoutCount,
      Latency settled,
      double worstSecondP50Millis,
      double worstSecondP99Millis,
      double longestMillis,
      long refusalCount) {
    String formatText(String label) {
      return checkoutCount == 0
          ? ""
          : "  %-10s %9.1f %9.1f %9.1f %9.1f %9.1f %,9d\n"
              .formatted(
                  label,
                  settled.p50Millis(),
                  settled.p99Millis(),
                  worstSecondP50Millis,
                  worstSecondP99Millis,
                  longestMillis,
                  refusalCount);
    }
  }

  /** The elections of the metadata log and the shards, and the partitions' new leader epochs. */
  public record Moves(long electionCount, long partitionLeaderChangeCount) {
    String formatText() {
      return "%,d elections and %,d partition leader changes"
          .formatted(electionCount, partitionLeaderChangeCount);
    }
  }

  static final String TEXT_HEADER =
      """
      Latency in ms       after 2 s           worst second
                         p50       p99       p50       p99   longest  refusals
      """;

  String formatText() {
    return "'%s' at %.1f s: %s\n".formatted(name, startSeconds, description)
        + all.formatText("all")
        + bystanders.formatText("bystanders")
        + recovery.formatText("recovery")
        + "  %s; in the recovery %s\n".formatted(moves.formatText(), recoveryMoves.formatText());
  }
}
