package io.verdict.server.controller;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.verdict.protocol.message.ControllerMessage.PeerMeasurement;
import io.verdict.protocol.message.ControllerMessage.ServiceReport;
import io.verdict.protocol.metadata.Impairment.Cause;
import io.verdict.protocol.timing.ReplicationTiming;
import io.verdict.server.runtime.LossMeter;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the brokers by their current reports. A broker's witnesses are the peers that measure
 * it. One witness proves nothing, because the fault may be its own or that of the link.
 */
final class PeerMeasurements {
  private static final int MIN_WITNESS_COUNT = 2;
  private static final int BROKERS_PER_OUTLIER = 20;

  /** A way in which a broker serves worse than the others. */
  record Symptom(Cause cause, String detail) {}

  private record RoundTrip(int nodeId, @Nullable String rack, long nanos) {}

  private final ReplicationTiming timing;

  /** By the measured broker and then by witness, the worst measurement of the witness's loops. */
  private final Map<Integer, Map<Integer, PeerMeasurement>> measurements = new HashMap<>();

  private final Map<Integer, Long> diskStallNanos = new HashMap<>();
  private final Map<Integer, Long> loopDelayNanos = new HashMap<>();
  private final Map<Integer, Integer> lossPerMille = new HashMap<>();
  private final List<RoundTrip> roundTrips;
  private final long medianNanos;
  private final long busyRoundTripNanos;
  private final long typicalDiskStallNanos;

  PeerMeasurements(ReplicationTiming timing, List<BrokerSession> sessions, long nowNanos) {
    this.timing = timing;
    for (BrokerSession session : sessions) {
      for (BrokerSession.ReceivedReport received : session.reportsByLoopIndex.values()) {
        if (nowNanos - received.receiveNanos() < 2 * timing.getReportIntervalNanos()) {
          addReport(session.identity.nodeId(), received.report());
        }
      }
    }
    measurements.values().removeIf(witnesses -> witnesses.size() < MIN_WITNESS_COUNT);
    roundTrips =
        sessions.stream()
            .filter(session -> measurements.containsKey(session.identity.nodeId()))
            .map(
                session ->
                    new RoundTrip(
                        session.identity.nodeId(),
                        session.heartbeat.rack(),
                        getRoundTripNanos(session.identity.nodeId())))
            .sorted(Comparator.comparingLong(RoundTrip::nanos).reversed())
            .toList();
    medianNanos = getLowerMedian(roundTrips.stream().mapToLong(RoundTrip::nanos));
    long saturatedNanos =
        timing.getSaturatedResponseNanos(
            getLowerMedian(loopDelayNanos.values().stream().mapToLong(Long::longValue)));
    // A new link has no round trip yet, so there may be nothing to compare with.
    busyRoundTripNanos =
        medianNanos == 0
            ? Long.MAX_VALUE
            : Math.max(timing.getBusyRoundTripNanos(medianNanos), saturatedNanos);
    typicalDiskStallNanos =
        getLowerMedian(diskStallNanos.values().stream().mapToLong(Long::longValue));
  }

  long getDiskStallNanos(int nodeId) {
    return diskStallNanos.getOrDefault(nodeId, 0L);
  }

  long getMedianRoundTripNanos() {
    return medianNanos;
  }

  private Set<Integer> getWitnessIds(int nodeId) {
    return getMeasurements(nodeId).keySet();
  }

  boolean isHeardByAllWitnesses(int nodeId) {
    return measurements.containsKey(nodeId)
        && getMeasurements(nodeId).values().stream().noneMatch(PeerMeasurement::silent);
  }

  /** Half of the witnesses suffice, since a stalled event loop may share groups with only some. */
  @Nullable Symptom findSilence(int nodeId) {
    List<Integer> witnessIds =
        getMeasurements(nodeId).entrySet().stream()
            .filter(entry -> entry.getValue().silent())
            .map(Map.Entry::getKey)
            .toList();
    return witnessIds.size() >= MIN_WITNESS_COUNT
            && 2 * witnessIds.size() >= getWitnessIds(nodeId).size()
        ? new Symptom(Cause.UNRESPONSIVE, "brokers " + witnessIds + " get no response from it")
        : null;
  }

  @Nullable Symptom findSlowness(int nodeId) {
    long stallNanos = getDiskStallNanos(nodeId);
    if (stallNanos > timing.getDiskTimeoutNanos() + 2 * typicalDiskStallNanos) {
      return new Symptom(
          Cause.DISK,
          "a disk operation has taken more than %d ms".formatted(NANOSECONDS.toMillis(stallNanos)));
    }
    long roundTripNanos = getRoundTripNanos(nodeId);
    if (roundTripNanos > busyRoundTripNanos
        && timing.isSlow(roundTripNanos, getReferenceNanos(nodeId))) {
      return new Symptom(
          Cause.SLOW,
          "its round trip from brokers %s is %d ms, and that of nearly all others at most %d ms"
              .formatted(
                  getWitnessIds(nodeId),
                  NANOSECONDS.toMillis(roundTripNanos),
                  NANOSECONDS.toMillis(getReferenceNanos(nodeId))));
    }
    return findLoss(nodeId);
  }

  /**
   * Returns the longest round trip outside the broker's rack, apart from a few outliers. Under
   * saturation the round trips are spread so widely that many exceed twice the median.
   */
  private long getReferenceNanos(int nodeId) {
    RoundTrip own =
        roundTrips.stream()
            .filter(candidate -> candidate.nodeId() == nodeId)
            .findAny()
            .orElseThrow();
    List<RoundTrip> others = roundTrips.stream().filter(other -> other.nodeId() != nodeId).toList();
    List<RoundTrip> otherRacks =
        others.stream().filter(other -> !Objects.equals(other.rack(), own.rack())).toList();
    List<RoundTrip> references = 2 * otherRacks.size() >= others.size() ? otherRacks : others;
    int outlierCount =
        references.size() < 4 ? 0 : Math.max(1, references.size() / BROKERS_PER_OUTLIER);
    return references.isEmpty() ? own.nanos() : references.get(outlierCount).nanos();
  }

  /** A broker that loses what it receives makes all its peers retransmit, so each is compared. */
  private @Nullable Symptom findLoss(int nodeId) {
    int ownPerMille = lossPerMille.getOrDefault(nodeId, 0);
    int peerPerMille =
        getWitnessIds(nodeId).stream()
            .mapToInt(witnessId -> lossPerMille.getOrDefault(witnessId, 0))
            .max()
            .orElse(ownPerMille);
    return LossMeter.isExcessive(ownPerMille, peerPerMille)
        ? new Symptom(
            Cause.PACKET_LOSS,
            "it retransmits %d of 1000 packets, and its peers at most %d"
                .formatted(ownPerMille, peerPerMille))
        : null;
  }

  private void addReport(int reporterId, ServiceReport report) {
    loopDelayNanos.merge(reporterId, report.loopDelayNanos(), Math::max);
    lossPerMille.merge(reporterId, report.lossPerMille(), Math::max);
    diskStallNanos.merge(reporterId, report.diskStallNanos(), Math::max);
    for (PeerMeasurement measurement : report.peers()) {
      measurements
          .computeIfAbsent(measurement.nodeId(), unused -> new TreeMap<>())
          .merge(reporterId, measurement, PeerMeasurements::mergeWorst);
    }
  }

  private static PeerMeasurement mergeWorst(PeerMeasurement first, PeerMeasurement second) {
    return new PeerMeasurement(
        first.nodeId(),
        Math.max(first.roundTripNanos(), second.roundTripNanos()),
        first.silent() || second.silent());
  }

  private Map<Integer, PeerMeasurement> getMeasurements(int nodeId) {
    return measurements.getOrDefault(nodeId, Map.of());
  }

  /** Returns the longest round trip that a majority of the broker's witnesses reaches. */
  long getRoundTripNanos(int nodeId) {
    return getLowerMedian(
        getMeasurements(nodeId).values().stream().mapToLong(PeerMeasurement::roundTripNanos));
  }

  private static long getLowerMedian(LongStream values) {
    long[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
  }
}
