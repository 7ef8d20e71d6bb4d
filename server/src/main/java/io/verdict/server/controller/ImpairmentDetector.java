package io.verdict.server.controller;

import io.verdict.protocol.message.ControllerMessage.PeerMeasurement;
import io.verdict.protocol.message.ControllerMessage.ServiceReport;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.Impairment.Cause;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.timing.ReplicationTiming;
import io.verdict.server.controller.ServiceEvidence.Symptom;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which live brokers are impaired, and which of those are demoted. Every controller runs
 * it, so that a new metadata leader acts at once. See journal/leadership-follows-service.md.
 */
final class ImpairmentDetector {
  private final EventLoop loop;
  private final ClusterMetadata metadata;
  private final BrokerLiveness liveness;
  private final ReplicationTiming timing;
  private final Runnable changeListener;
  private boolean isEvaluationScheduled;

  ImpairmentDetector(
      EventLoop loop,
      ClusterMetadata metadata,
      BrokerLiveness liveness,
      ReplicationTiming timing,
      Runnable changeListener) {
    this.loop = loop;
    this.metadata = metadata;
    this.liveness = liveness;
    this.timing = timing;
    this.changeListener = changeListener;
    loop.scheduleRepeating(2 * timing.getProbeIntervalNanos(), this::evaluateBrokers);
  }

  void onReport(Connection connection, ServiceReport report) {
    NodeIdentity sender = Objects.requireNonNull(connection.getPeer().node());
    BrokerSession session = liveness.getUpSession(sender.nodeId());
    if (session == null || !session.identity.equals(sender)) {
      return;
    }
    session.reportsByLoopIndex.put(
        connection.getPeer().loopIndex(),
        new BrokerSession.ReceivedReport(report, loop.getActiveNanos()));
    if (!isEvaluationScheduled && report.peers().stream().anyMatch(PeerMeasurement::silent)) {
      isEvaluationScheduled = true;
      loop.runBeforeFlush(this::evaluateBrokers);
    }
  }

  private void evaluateBrokers() {
    isEvaluationScheduled = false;
    long nowNanos = loop.getActiveNanos();
    List<BrokerSession> sessions = liveness.listUpSessions();
    ServiceEvidence evidence = new ServiceEvidence(timing, sessions, nowNanos);
    long toleranceNanos = getSilenceToleranceNanos(sessions, nowNanos);
    boolean changed = false;
    for (BrokerSession session : sessions) {
      session.isHeardByPeers = evidence.isHeardByAllWitnesses(session.identity.nodeId());
      Symptom symptom = findSymptom(session, evidence, toleranceNanos, nowNanos);
      ServiceRecord record = session.service;
      changed |= record.updateSymptom(symptom, nowNanos);
      if (symptom != null
          && !record.isDemoted()
          && shouldDemote(session, symptom.cause(), evidence, sessions)) {
        record.startDemotion(symptom, nowNanos);
        changed = true;
      }
    }
    if (changed) {
      changeListener.run();
    }
  }

  private @Nullable Symptom findSymptom(
      BrokerSession session, ServiceEvidence evidence, long toleranceNanos, long nowNanos) {
    if (session.heartbeat.diskImpaired()) {
      return new Symptom(Cause.DISK, "its disk is full, or its fsync does not complete");
    }
    if (session.heartbeat.shuttingDown()) {
      return new Symptom(Cause.STOPPING, "it is shutting down");
    }
    // The peers' measurements still describe the time for which the broker was down.
    // They count again before the impairment would end, so that a lasting fault has no gap.
    if (nowNanos - session.upSinceNanos < timing.getSettleNanos() * 2 / 3) {
      return null;
    }
    // No peer probes a loop without partitions, but it serves a share of the clients.
    if (session.getReportSkewNanos() > timing.getReportSkewNanos()) {
      return new Symptom(Cause.UNRESPONSIVE, "one of its event loops has stopped reporting");
    }
    int nodeId = session.identity.nodeId();
    Symptom silence = evidence.findSilence(nodeId);
    long silenceNanos = session.service.updateSilence(silence != null, nowNanos);
    return silence != null && silenceNanos >= toleranceNanos
        ? silence
        : evidence.findSlowness(nodeId);
  }

  /**
   * Returns for how long a reported silence is ignored. When several brokers pause briefly, their
   * machines are saturated, and moving leaderships would only add work.
   */
  private static long getSilenceToleranceNanos(List<BrokerSession> sessions, long nowNanos) {
    long[] pauseNanos =
        sessions.stream()
            .mapToLong(session -> session.service.getRecentPauseNanos(nowNanos))
            .sorted()
            .toArray();
    int index = pauseNanos.length - Math.max(2, pauseNanos.length / 10);
    return index < 0 ? 0 : 2 * pauseNanos[index];
  }

  private boolean shouldDemote(
      BrokerSession session, Cause cause, ServiceEvidence evidence, List<BrokerSession> sessions) {
    if (!session.isHealthy()) {
      return true;
    }
    long nowNanos = loop.getActiveNanos();
    // A third is one rack. If more brokers look impaired, the cause is not theirs.
    long demotedCount =
        sessions.stream()
            .filter(other -> other.service.isDemoted() && other.service.hasRecentSymptom(nowNanos))
            .count();
    if (3 * demotedCount >= sessions.size()) {
      return false;
    }
    return cause == Cause.UNRESPONSIVE
        || cause == Cause.DISK
        || (streamWitnesses(session, evidence).anyMatch(witness -> !witness.isImpaired())
            && (cause != Cause.SLOW
                || (session.service.isConfirmed(nowNanos)
                    && !isOverloadedByPeer(session, evidence, nowNanos))));
  }

  /** A broker that became slow by taking over a peer's load would only pass that load on. */
  private boolean isOverloadedByPeer(
      BrokerSession session, ServiceEvidence evidence, long nowNanos) {
    int nodeId = session.identity.nodeId();
    long roundTripNanos = evidence.getRoundTripNanos(nodeId);
    long limitNanos = timing.getOverloadedRoundTripNanos();
    // A load that has slowed two brokers would, with both their shares, overwhelm the third.
    return leadsForPeer(nodeId, peerId -> roundTripNanos < limitNanos || wasDemotedAsSlow(peerId))
        || (roundTripNanos < 2 * limitNanos
            && streamWitnesses(session, evidence)
                .anyMatch(witness -> session.service.followsDemotionOf(witness, nowNanos)));
  }

  private boolean wasDemotedAsSlow(int nodeId) {
    BrokerSession session = liveness.getUpSession(nodeId);
    return session != null && session.service.wasDemotedAsSlow();
  }

  private boolean leadsForPeer(int nodeId, IntPredicate matchesPeer) {
    return metadata.getPartitions().stream()
        .filter(partition -> partition.leaderId() == nodeId)
        .mapToInt(partition -> partition.targetNodeIds()[0])
        .anyMatch(preferredId -> preferredId != nodeId && matchesPeer.test(preferredId));
  }

  private Stream<ServiceRecord> streamWitnesses(BrokerSession session, ServiceEvidence evidence) {
    return evidence.getWitnessIds(session.identity.nodeId()).stream()
        .map(nodeId -> Objects.requireNonNull(liveness.getUpSession(nodeId)).service);
  }
}
