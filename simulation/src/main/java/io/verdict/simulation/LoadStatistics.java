package io.verdict.simulation;

import static java.util.Objects.requireNonNull;

import io.verdict.simulation.load.LoadResult;
import io.verdict.simulation.load.Phase;
import io.verdict.testkit.simulator.ProcessResources.Usage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.agrona.collections.LongArrayList;

/** The measurements of each second of a simulation under load, in simulated counts. */
final class LoadStatistics {
  /** The latency of a checkout that was not both answered as committed and delivered. */
  static final long FAILED = Long.MAX_VALUE;

  /** One second. Checkout latencies are filed by arrival, and everything else when it happens. */
  static final class Interval {
    final LongArrayList commitLatencies = new LongArrayList();
    final LongArrayList checkoutLatencies = new LongArrayList();

    // The probes that started in this second.
    final LongArrayList resolutionLatencies = new LongArrayList();
    final LongArrayList lookupLatencies = new LongArrayList();

    Phase.Kind phase = Phase.Kind.RAMP;
    long arrivalCount;
    long refusedCount;
    long unknownCount;
    long electionCount;
    long appointmentCount;
    long heapBytes;
    long controllerPacketCount;
    long cpuNanos;
    long packetCount;
    long messageCount;
    long syncCount;
  }

  private final RunContext context;
  private final SimulatedCluster cluster;
  private final int scale;
  private final List<Interval> intervals = new ArrayList<>();
  private Interval current = new Interval();
  private long startNanos;
  private List<Usage> previousUsages = List.of();
  private long previousElectionCount;
  private long previousAppointmentCount;

  LoadStatistics(RunContext context, SimulatedCluster cluster, int scale) {
    this.context = context;
    this.cluster = cluster;
    this.scale = scale;
  }

  static long sumValues(List<Interval> range, ToLongFunction<Interval> getValue) {
    return range.stream().mapToLong(getValue).sum();
  }

  /** Returns a percentile in nanoseconds, or 0 without samples. */
  static long computePercentile(
      List<Interval> range, Function<Interval, LongArrayList> getLatencies, int percent) {
    long[] latencies =
        range.stream()
            .flatMapToLong(interval -> Arrays.stream(getLatencies.apply(interval).toLongArray()))
            .sorted()
            .toArray();
    return latencies.length == 0 ? 0 : latencies[(int) ((latencies.length - 1L) * percent / 100)];
  }

  /** Returns the seconds that have ended. */
  List<Interval> getIntervals() {
    return intervals;
  }

  Interval getCurrentInterval() {
    return current;
  }

  void startFirstInterval() {
    startNanos = context.getNowNanos();
    startInterval();
  }

  void recordArrival() {
    current.arrivalCount++;
  }

  void recordCommit(long latencyNanos) {
    current.commitLatencies.addLong(latencyNanos);
  }

  void recordRefusal() {
    current.refusedCount++;
  }

  void recordUnknown() {
    current.unknownCount++;
  }

  void recordCheckout(long arrivalNanos, long latencyNanos) {
    int index = (int) ((arrivalNanos - startNanos) / 1_000_000_000);
    if (index < intervals.size()) {
      intervals.get(index).checkoutLatencies.addLong(latencyNanos);
    }
  }

  void endInterval(Phase.Kind phase, long heapBytes) {
    current.phase = phase;
    current.heapBytes = heapBytes;
    current.electionCount = getCounter("elections") - previousElectionCount;
    current.appointmentCount = getCounter("appointments") - previousAppointmentCount;
    for (SimulatedNode node : cluster.nodes) {
      Usage usage = getUsage(node);
      Usage previous = previousUsages.get(node.getNodeId());
      long packetCount = usage.receivedPacketCount() - previous.receivedPacketCount();
      current.packetCount += packetCount;
      current.cpuNanos += usage.cpuNanos() - previous.cpuNanos();
      current.messageCount += usage.receivedMessageCount() - previous.receivedMessageCount();
      current.syncCount += usage.syncCount() - previous.syncCount();
      if (node.isController()) {
        current.controllerPacketCount = Math.max(current.controllerPacketCount, packetCount);
      }
    }
    intervals.add(current);
    startInterval();
  }

  List<LoadResult.Second> createReport() {
    return intervals.stream().map(this::createRow).toList();
  }

  private void startInterval() {
    current = new Interval();
    previousUsages = cluster.nodes.stream().map(LoadStatistics::getUsage).toList();
    previousElectionCount = getCounter("elections");
    previousAppointmentCount = getCounter("appointments");
  }

  private LoadResult.Second createRow(Interval interval) {
    List<Interval> range = List.of(interval);
    long checkoutNanos = computePercentile(range, second -> second.checkoutLatencies, 99);
    int commitCount = interval.commitLatencies.size();
    double perCommit = commitCount == 0 ? 0 : 1.0 / commitCount;
    return new LoadResult.Second(
        interval.phase,
        interval.arrivalCount * scale,
        (long) commitCount * scale,
        computePercentile(range, second -> second.commitLatencies, 50) / 1_000_000,
        computePercentile(range, second -> second.commitLatencies, 99) / 1_000_000,
        checkoutNanos == FAILED ? -1 : checkoutNanos / 1_000_000,
        interval.refusedCount * scale,
        interval.unknownCount * scale,
        interval.electionCount,
        interval.appointmentCount,
        interval.heapBytes >> 20,
        interval.controllerPacketCount,
        (long) (interval.cpuNanos * perCommit / scale / 1_000),
        interval.packetCount * perCommit,
        interval.messageCount * perCommit,
        interval.syncCount * perCommit);
  }

  private long getCounter(String name) {
    return context.getCounters().getOrDefault(name, 0L);
  }

  private static Usage getUsage(SimulatedNode node) {
    return requireNonNull(node.getProcess().getResources()).getUsage();
  }
}
