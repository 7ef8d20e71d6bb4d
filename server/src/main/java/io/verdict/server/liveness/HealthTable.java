package io.verdict.server.liveness;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.verdict.protocol.message.ControllerMessage.PeerMeasurement;
import io.verdict.protocol.message.ControllerMessage.ServiceReport;
import io.verdict.protocol.message.WorkRate;
import io.verdict.protocol.metadata.Impairment.Cause;
import io.verdict.protocol.timing.ReplicationTiming;
import io.verdict.server.runtime.LossMeter;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the nodes of one role by their current reports: all brokers, or the controllers of an
 * elected group. A node's witnesses are the peers that measure it. One witness proves nothing,
 * because the fault may be its own or that of the link.
 */
public final class HealthTable {
  private static final int MIN_WITNESS_COUNT = 2;
  private static final int NODES_PER_OUTLIER = 20;

  /** Pauses are common once this fraction of the nodes, and at least two, have had one. */
  private static final int NODES_PER_COMMON_PAUSE = 10;

  /** A throttled node has a queue too, but it cannot use this much of a core. */
  private static final int SATURATED_PER_MILLE = 500;

  private static final int OUTLIER_QUEUE_FACTOR = 3;

  /** The report of one event loop. */
  public record Row(int nodeId, @Nullable String rack, ServiceReport report) {}

  /** A way in which a node serves worse than the others. */
  public record Symptom(Cause cause, String detail) {}

  /** What a node's loops report about themselves, and its witnesses about it. */
  private static final class Node {
    /** By witness, the worst measurement of that witness's loops. */
    final Map<Integer, PeerMeasurement> measurements = new TreeMap<>();

    @Nullable String rack;
    boolean hasReport;
    long diskStallNanos;
    long loopDelayNanos;
    long queueDelayNanos;
    int lossPerMille;
    int utilizationPerMille;

    /** Null for a node of release 0.4. */
    @Nullable WorkRate workRate;

    /** The longest round trip that a majority of the witnesses reaches. */
    long roundTripNanos;

    boolean isMeasured() {
      return measurements.size() >= MIN_WITNESS_COUNT;
    }

    long getWitnessedNanos(ToLongFunction<PeerMeasurement> measure) {
      return isMeasured() ? getLowerMedian(measurements.values().stream().mapToLong(measure)) : 0;
    }
  }

  private final ReplicationTiming timing;
  private final Map<Integer, Node> nodes = new HashMap<>();

  /** The nodes with a report and enough witnesses, slowest first. */
  private final List<Node> comparedNodes;

  private final long busyRoundTripNanos;
  private final long typicalDiskStallNanos;
  private final long typicalQueueDelayNanos;
  private final long commonSilenceNanos;

  public HealthTable(ReplicationTiming timing, Collection<Row> rows) {
    this.timing = timing;
    rows.forEach(this::addRow);
    nodes
        .values()
        .forEach(
            node -> node.roundTripNanos = node.getWitnessedNanos(PeerMeasurement::roundTripNanos));
    List<Node> reporters = nodes.values().stream().filter(node -> node.hasReport).toList();
    comparedNodes =
        reporters.stream()
            .filter(Node::isMeasured)
            .sorted(Comparator.comparingLong(node -> -node.roundTripNanos))
            .toList();
    long medianNanos =
        getLowerMedian(comparedNodes.stream().mapToLong(node -> node.roundTripNanos));
    long saturatedNanos =
        timing.getSaturatedResponseNanos(
            getLowerMedian(reporters.stream().mapToLong(node -> node.loopDelayNanos)));
    // A new link has no round trip yet, so there may be nothing to compare with.
    busyRoundTripNanos =
        medianNanos == 0
            ? Long.MAX_VALUE
            : Math.max(timing.getBusyRoundTripNanos(medianNanos), saturatedNanos);
    typicalDiskStallNanos =
        getLowerMedian(reporters.stream().mapToLong(node -> node.diskStallNanos));
    typicalQueueDelayNanos =
        getLowerMedian(reporters.stream().mapToLong(node -> node.queueDelayNanos));
    commonSilenceNanos =
        computeCommonSilenceNanos(
            timing,
            nodes.values().stream()
                .mapToLong(node -> node.getWitnessedNanos(PeerMeasurement::pauseNanos)));
  }

  /**
   * Returns the silence that the nodes' longest recent pauses explain. When several nodes pause,
   * their machines are saturated and a successor would pause too. One node's pauses excuse nothing.
   */
  public static long computeCommonSilenceNanos(ReplicationTiming timing, LongStream pauseNanos) {
    long[] sorted = pauseNanos.sorted().toArray();
    int index = sorted.length - Math.max(2, sorted.length / NODES_PER_COMMON_PAUSE);
    return index < 0 ? 0 : timing.getToleratedSilenceNanos(sorted[index]);
  }

  /** Returns the silence that common pauses, or the node's last reported queue, explain. */
  public long getToleratedSilenceNanos(int nodeId) {
    return Math.max(
        commonSilenceNanos, timing.getQueuedResponseNanos(getNode(nodeId).queueDelayNanos));
  }

  public long getDiskStallNanos(int nodeId) {
    return getNode(nodeId).diskStallNanos;
  }

  public long getRoundTripNanos(int nodeId) {
    return getNode(nodeId).roundTripNanos;
  }

  long getQueueDelayNanos(int nodeId) {
    return getNode(nodeId).queueDelayNanos;
  }

  /** Returns the sum over the node's event loops. */
  int getUtilizationPerMille(int nodeId) {
    return getNode(nodeId).utilizationPerMille;
  }

  /** Returns the sum over the node's event loops, or null if it reports none. */
  @Nullable WorkRate getWorkRate(int nodeId) {
    return getNode(nodeId).workRate;
  }

  /** Returns whether a node is working, and its own queue explains a slow round trip. */
  boolean isSaturated(int nodeId) {
    Node node = getNode(nodeId);
    return node.utilizationPerMille >= SATURATED_PER_MILLE
        && timing.getQueuedResponseNanos(node.queueDelayNanos)
            >= Math.max(node.roundTripNanos, timing.getBusyRoundTripNanos(0));
  }

  /** Returns whether a node is saturated while most others have no comparable queue. */
  boolean isSaturatedAlone(int nodeId) {
    return isSaturated(nodeId)
        && getNode(nodeId).queueDelayNanos > OUTLIER_QUEUE_FACTOR * typicalQueueDelayNanos;
  }

  public boolean isHeardByAllWitnesses(int nodeId) {
    Node node = getNode(nodeId);
    return node.isMeasured()
        && node.measurements.values().stream().noneMatch(PeerMeasurement::silent);
  }

  /** Returns whether one witness reports a silence, which proves nothing without another source. */
  public boolean isMissedByOneWitness(int nodeId) {
    return getNode(nodeId).measurements.values().stream().filter(PeerMeasurement::silent).count()
        == 1;
  }

  /** Half of the witnesses suffice, since a stalled event loop may share groups with only some. */
  public @Nullable Symptom findSilence(int nodeId) {
    Map<Integer, PeerMeasurement> measurements = getNode(nodeId).measurements;
    List<Integer> witnessIds =
        measurements.entrySet().stream()
            .filter(entry -> entry.getValue().silent())
            .map(Map.Entry::getKey)
            .toList();
    return witnessIds.size() >= MIN_WITNESS_COUNT && 2 * witnessIds.size() >= measurements.size()
        ? new Symptom(Cause.UNRESPONSIVE, "nodes " + witnessIds + " get no response from it")
        : null;
  }

  public @Nullable Symptom findSlowness(int nodeId) {
    Node node = getNode(nodeId);
    if (node.diskStallNanos > timing.getDiskTimeoutNanos() + 2 * typicalDiskStallNanos) {
      return new Symptom(
          Cause.DISK,
          "a disk operation has taken more than %d ms"
              .formatted(NANOSECONDS.toMillis(node.diskStallNanos)));
    }
    if (!node.isMeasured()) {
      return null;
    }
    Set<Integer> witnessIds = node.measurements.keySet();
    if (node.roundTripNanos > busyRoundTripNanos
        && timing.isSlow(node.roundTripNanos, getReferenceNanos(node))) {
      return new Symptom(
          Cause.SLOW,
          "its round trip from nodes %s is %d ms, and that of nearly all others at most %d ms"
              .formatted(
                  witnessIds,
                  NANOSECONDS.toMillis(node.roundTripNanos),
                  NANOSECONDS.toMillis(getReferenceNanos(node))));
    }
    // A node that loses what it receives makes all its peers retransmit, so each is compared.
    int peerPerMille =
        witnessIds.stream().mapToInt(id -> getNode(id).lossPerMille).max().orElseThrow();
    return LossMeter.isExcessive(node.lossPerMille, peerPerMille)
        ? new Symptom(
            Cause.PACKET_LOSS,
            "it retransmits %d of 1000 packets, and its peers at most %d"
                .formatted(node.lossPerMille, peerPerMille))
        : null;
  }

  /**
   * Returns the longest round trip outside the node's rack, apart from a few outliers. Under
   * saturation the round trips are spread so widely that many exceed twice the median.
   */
  private long getReferenceNanos(Node node) {
    List<Node> others = comparedNodes.stream().filter(other -> !other.equals(node)).toList();
    List<Node> otherRacks =
        others.stream().filter(other -> !Objects.equals(other.rack, node.rack)).toList();
    List<Node> references = 2 * otherRacks.size() >= others.size() ? otherRacks : others;
    int outlierCount =
        references.size() < 4 ? 0 : Math.max(1, references.size() / NODES_PER_OUTLIER);
    return (references.isEmpty() ? node : references.get(outlierCount)).roundTripNanos;
  }

  private void addRow(Row row) {
    ServiceReport report = row.report();
    Node node = nodes.computeIfAbsent(row.nodeId(), unused -> new Node());
    node.hasReport = true;
    node.rack = row.rack();
    node.loopDelayNanos = Math.max(node.loopDelayNanos, report.loopDelayNanos());
    node.queueDelayNanos = Math.max(node.queueDelayNanos, report.queueDelayNanos());
    node.lossPerMille = Math.max(node.lossPerMille, report.lossPerMille());
    node.diskStallNanos = Math.max(node.diskStallNanos, report.diskStallNanos());
    node.utilizationPerMille += report.utilizationPerMille();
    WorkRate workRate = report.workRate();
    if (workRate != null) {
      node.workRate = node.workRate == null ? workRate : node.workRate.addRate(workRate);
    }
    for (PeerMeasurement measurement : report.peers()) {
      nodes
          .computeIfAbsent(measurement.nodeId(), unused -> new Node())
          .measurements
          .merge(row.nodeId(), measurement, HealthTable::mergeWorst);
    }
  }

  private static PeerMeasurement mergeWorst(PeerMeasurement first, PeerMeasurement second) {
    return new PeerMeasurement(
        first.nodeId(),
        Math.max(first.roundTripNanos(), second.roundTripNanos()),
        first.silent() || second.silent(),
        Math.max(first.pauseNanos(), second.pauseNanos()));
  }

  private Node getNode(int nodeId) {
    return Objects.requireNonNullElseGet(nodes.get(nodeId), Node::new);
  }

  private static long getLowerMedian(LongStream values) {
    long[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
  }
}
