package io.verdict.server.controller;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.verdict.protocol.message.ControllerMessage.PeerMeasurement;
import io.verdict.protocol.message.ControllerMessage.ServiceReport;
import io.verdict.protocol.metadata.Impairment.Cause;
import io.verdict.protocol.timing.ReplicationTiming;
import io.verdict.server.runtime.LossMeter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the brokers by their current reports. A broker's witnesses are the peers that measure
 * it. One witness proves nothing, because the fault may be its own or that of the link.
 */
final class ServiceEvidence {
  private static final int MIN_WITNESS_COUNT = 2;

  /** A way in which a broker serves worse than the others. */
  record Symptom(Cause cause, String detail) {}

  private final ReplicationTiming timing;

  /** By the measured broker and then by witness, the worst measurement of the witness's loops. */
  private final Map<Integer, Map<Integer, PeerMeasurement>> measurements = new HashMap<>();

  private final Map<Integer, Long> diskStallNanos = new HashMap<>();
  private final Map<Integer, Integer> lossPerMille = new HashMap<>();
  private final long typicalRoundTripNanos;
  private final long typicalDiskStallNanos;

  ServiceEvidence(ReplicationTiming timing, List<BrokerSession> sessions, long nowNanos) {
    this.timing = timing;
    for (BrokerSession session : sessions) {
      for (BrokerSession.ReceivedReport received : session.reportsByLoopIndex.values()) {
        if (nowNanos - received.receiveNanos() < 2 * timing.getReportIntervalNanos()) {
          addReport(session.identity.nodeId(), received.report());
        }
      }
    }
    measurements.values().removeIf(witnesses -> witnesses.size() < MIN_WITNESS_COUNT);
    typicalRoundTripNanos =
        getLowerMedian(measurements.keySet().stream().mapToLong(this::getRoundTripNanos));
    typicalDiskStallNanos =
        getLowerMedian(diskStallNanos.values().stream().mapToLong(Long::longValue));
  }

  Set<Integer> getWitnessIds(int nodeId) {
    return getMeasurements(nodeId).keySet();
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
    long stallNanos = diskStallNanos.getOrDefault(nodeId, 0L);
    if (stallNanos > timing.getDiskTimeoutNanos() + 2 * typicalDiskStallNanos) {
      return new Symptom(
          Cause.DISK,
          "a disk operation has taken more than %d ms".formatted(NANOSECONDS.toMillis(stallNanos)));
    }
    long roundTripNanos = getRoundTripNanos(nodeId);
    if (timing.isSlow(roundTripNanos, typicalRoundTripNanos)) {
      return new Symptom(
          Cause.SLOW,
          "its round trip from brokers %s is %d ms, and that of a typical broker %d ms"
              .formatted(
                  getWitnessIds(nodeId),
                  NANOSECONDS.toMillis(roundTripNanos),
                  NANOSECONDS.toMillis(typicalRoundTripNanos)));
    }
    return findLoss(nodeId);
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
    lossPerMille.merge(reporterId, report.lossPerMille(), Math::max);
    diskStallNanos.merge(reporterId, report.diskStallNanos(), Math::max);
    for (PeerMeasurement measurement : report.peers()) {
      measurements
          .computeIfAbsent(measurement.nodeId(), unused -> new TreeMap<>())
          .merge(reporterId, measurement, ServiceEvidence::mergeWorst);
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
  private long getRoundTripNanos(int nodeId) {
    return getLowerMedian(
        getMeasurements(nodeId).values().stream().mapToLong(PeerMeasurement::roundTripNanos));
  }

  private static long getLowerMedian(LongStream values) {
    long[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
  }
}
