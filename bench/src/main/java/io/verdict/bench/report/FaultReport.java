package io.verdict.bench.report;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a workload's faults did.
 *
 * @param electionCount the elections of the metadata log and the shards in the measured time
 * @param partitionLeaderChangeCount the new leader epochs of the workload's partitions in that time
 * @param disruptedSeconds for how long some quorum may have been lost, which pauses time limits
 * @param calmLatency of the checkouts from the end of the warm-up until a second before the first
 *     of {@code impacts}
 * @param impacts one for each occurrence of a fault whose schedule starts after the warm-up
 * @param errors faults that were not injected, and nodes that did not return; each fails the run
 */
public record FaultReport(
    long electionCount,
    long partitionLeaderChangeCount,
    double disruptedSeconds,
    BenchmarkReport.Latency calmLatency,
    List<FaultImpact> impacts,
    List<Effect> effects,
    List<String> errors) {
  /**
   * The worst figures over the occurrences of one fault. A figure is null if nothing had it.
   *
   * @param longestCheckoutMillis of the checkouts that overlap an occurrence
   * @param readerReleaseMillis from a producer's failure until every reader had a later record of
   *     each partition of its hanging transaction
   * @param firstRefusalMillis from the start until the first refusal
   * @param lastAdmissionMillis from the start until the last commit call that was not refused, if
   *     any was refused
   * @param refusalP50Millis the median duration of the refused calls; the next two are its higher
   *     percentiles
   * @param longestRefusalMillis the longest call that was refused
   * @param pendingCallCount the commit and resolve calls that were pending at the end
   * @param lastAnswerMillis from the end until the last of those calls returned
   * @param electionMillis from the end of a handover until every group had a new leader
   */
  public record Effect(
      String name,
      List<String> occurrences,
      @Nullable Double longestCheckoutMillis,
      @Nullable Double readerReleaseMillis,
      @Nullable Double firstRefusalMillis,
      @Nullable Double lastAdmissionMillis,
      @Nullable Double refusalP50Millis,
      @Nullable Double refusalP99Millis,
      @Nullable Double refusalP999Millis,
      @Nullable Double longestRefusalMillis,
      long pendingCallCount,
      @Nullable Double lastAnswerMillis,
      @Nullable Double electionMillis) {
    String formatText() {
      return "Fault '%s', %d times, first %s\n"
              .formatted(name, occurrences.size(), occurrences.get(0))
          + formatFigure("longest checkout", longestCheckoutMillis)
          + formatFigure("from the start until readers were released", readerReleaseMillis)
          + formatFigure("from the start until the first refusal", firstRefusalMillis)
          + formatFigure("from the start until the last admitted commit", lastAdmissionMillis)
          + formatFigure("p50 of the refused calls", refusalP50Millis)
          + formatFigure("p99 of the refused calls", refusalP99Millis)
          + formatFigure("p99.9 of the refused calls", refusalP999Millis)
          + formatFigure("longest refused call", longestRefusalMillis)
          + formatFigure("from the end until every group had a new leader", electionMillis)
          + formatFigure(
              "from the end until %,d pending calls had returned".formatted(pendingCallCount),
              lastAnswerMillis);
    }

    private static String formatFigure(String label, @Nullable Double millis) {
      return millis == null ? "" : "  %,12.3f ms  %s\n".formatted(millis, label);
    }
  }

  String formatText() {
    StringBuilder text =
        new StringBuilder(
            "Leadership        %,d elections, %,d partition leader changes, %.1f s disrupted\n"
                .formatted(electionCount, partitionLeaderChangeCount, disruptedSeconds));
    effects.forEach(effect -> text.append(effect.formatText()));
    if (!impacts.isEmpty()) {
      text.append("Before the faults ").append(calmLatency.formatText()).append('\n');
      text.append(FaultImpact.TEXT_HEADER);
      impacts.forEach(impact -> text.append(impact.formatText()));
    }
    errors.forEach(error -> text.append("FAULT ERROR: ").append(error).append('\n'));
    return text.toString();
  }
}
