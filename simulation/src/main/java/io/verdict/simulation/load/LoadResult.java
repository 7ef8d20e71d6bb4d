package io.verdict.simulation.load;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * The result of one simulation under load. Rates, checkout counts and heaps are multiplied by the
 * scale, so they are those of the real cluster.
 *
 * @param peakRate the commits per second of the last {@link Phase.Kind#PEAK} phase, or 0
 * @param traceHash a hash of every event time and message, equal in every run of the seed
 */
public record LoadResult(
    long seed,
    int scale,
    long peakRate,
    List<Second> seconds,
    List<Failure> failures,
    String traceHash) {
  /** A criterion that a run can miss. */
  public enum Criterion {
    /** A wrong answer, a lost record, a halt, or a cluster that stays down without load. */
    SAFETY,
    /** The history check found a late answer, resolution or delivery. */
    TIME_LIMIT,
    HEAP,
    GOODPUT,
    LATENCY,
    FAILED_CHECKOUT,
    REFUSAL,
    UNKNOWN_OUTCOME,
    ELECTION,
    /** A flood has delayed another client's lookups or resolutions. */
    STARVATION,
    RECOVERY
  }

  /** One missed criterion. */
  public record Failure(Criterion criterion, String message) {}

  /**
   * What happened in one second.
   *
   * @param commitP50Millis of the calls that committed in it
   * @param checkoutP99Millis from the arrival to the last delivery, of the checkouts that arrived
   *     in it; -1 if over 1% failed
   * @param refusedCount the calls that were refused before they sent anything
   * @param electionCount the new leaders of the controllers' groups
   * @param appointmentCount the new leaders of partitions
   * @param heapMib the largest retained size of any node
   * @param controllerPacketCount the most that one controller received; not multiplied
   * @param cpuMicrosPerCommit the CPU time of all nodes
   * @param packetsPerCommit the packets that all nodes received, per simulated commit
   */
  public record Second(
      Phase.Kind phase,
      long arrivalCount,
      long commitCount,
      long commitP50Millis,
      long commitP99Millis,
      long checkoutP99Millis,
      long refusedCount,
      long unknownCount,
      long electionCount,
      long appointmentCount,
      long heapMib,
      long controllerPacketCount,
      long cpuMicrosPerCommit,
      double packetsPerCommit,
      double messagesPerCommit,
      double syncsPerCommit) {}

  public boolean hasFailed(Criterion criterion) {
    return failures.stream().anyMatch(failure -> failure.criterion() == criterion);
  }

  /** Returns a table with one row per second. */
  public String formatSeconds() {
    StringBuilder text =
        new StringBuilder(
            """
                                               commit ms checkout                   new leaders  \
            heap ctrl in        per commit
              s phase     arrived committed   p50   p99   p99 ms refused unknown ctrl partition   \
            MiB packets CPU us packets  msgs fsyncs
            """);
    for (int index = 0; index < seconds.size(); index++) {
      Second second = seconds.get(index);
      text.append(
          String.format(
              Locale.ROOT,
              "%3d %-8s %8d %9d %5d %5d %8s %7d %7d %4d %9d %5d %7d %6d %7.1f %5.0f %6.2f\n",
              index + 1,
              second.phase().name().toLowerCase(Locale.ROOT),
              second.arrivalCount(),
              second.commitCount(),
              second.commitP50Millis(),
              second.commitP99Millis(),
              second.checkoutP99Millis() < 0 ? "failed" : second.checkoutP99Millis(),
              second.refusedCount(),
              second.unknownCount(),
              second.electionCount(),
              second.appointmentCount(),
              second.heapMib(),
              second.controllerPacketCount(),
              second.cpuMicrosPerCommit(),
              second.packetsPerCommit(),
              second.messagesPerCommit(),
              second.syncsPerCommit()));
    }
    return text.toString();
  }

  public String formatSummary() {
    return String.format(
            Locale.ROOT,
            "Seed %d %s: scale %d%s, trace hash %s",
            seed,
            failures.isEmpty() ? "passed" : "FAILED",
            scale,
            peakRate == 0 ? "" : ", peak " + peakRate + "/s",
            traceHash)
        + failures.stream()
            .map(failure -> "\n  " + failure.criterion() + ": " + failure.message())
            .collect(Collectors.joining());
  }
}
