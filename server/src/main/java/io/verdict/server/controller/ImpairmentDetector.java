package io.verdict.server.controller;

import com.google.common.base.Suppliers;
import io.verdict.protocol.message.ControllerMessage.PeerMeasurement;
import io.verdict.protocol.message.ControllerMessage.ServiceReport;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.Impairment.Cause;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.timing.ReplicationTiming;
import io.verdict.server.controller.PeerMeasurements.Symptom;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which live brokers are impaired, and which of those are demoted. Every controller runs
 * it, so that a new metadata leader acts at once.
 *
 * <p>An overloaded broker looks slow or silent too, and its demotion passes the overload on. No
 * measurement separates the two cases reliably, so the demotions are bounded instead: on suspicion,
 * the brokers that share a partition are demoted one at a time, and under load two a minute at
 * most, and a third of the cluster a minute. See journal/decisions/leadership-follows-service.md.
 */
final class ImpairmentDetector {
  private static final long IDLE_WRITE_RATE = 100;
  private static final double BUSY_RATE_RATIO = 1.2;

  private final EventLoop loop;
  private final ClusterMetadata metadata;
  private final BrokerLiveness liveness;
  private final PartitionTraffic traffic;
  private final ControllerConfig config;
  private final ReplicationTiming timing;
  private final Runnable changeListener;
  private boolean isEvaluationScheduled;

  ImpairmentDetector(
      EventLoop loop,
      ClusterMetadata metadata,
      BrokerLiveness liveness,
      PartitionTraffic traffic,
      ControllerConfig config,
      ReplicationTiming timing,
      Runnable changeListener) {
    this.loop = loop;
    this.metadata = metadata;
    this.liveness = liveness;
    this.traffic = traffic;
    this.config = config;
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
    if (report.diskStallNanos() > timing.getDiskTimeoutNanos() / 2) {
      session.diskStallEndNanos = loop.getActiveNanos() + 2 * timing.getReportIntervalNanos();
    }
    if (!isEvaluationScheduled && report.peers().stream().anyMatch(PeerMeasurement::silent)) {
      isEvaluationScheduled = true;
      loop.runBeforeFlush(this::evaluateBrokers);
    }
  }

  private void evaluateBrokers() {
    isEvaluationScheduled = false;
    long nowNanos = loop.getActiveNanos();
    List<BrokerSession> sessions = liveness.listUpSessions();
    PeerMeasurements measurements = new PeerMeasurements(timing, sessions, nowNanos);
    long toleranceNanos = getSilenceToleranceNanos(sessions, nowNanos);
    Supplier<BrokerAssignments> assignments =
        Suppliers.memoize(() -> new BrokerAssignments(metadata, traffic));
    boolean changed = false;
    for (BrokerSession session : sessions) {
      session.isHeardByPeers = measurements.isHeardByAllWitnesses(session.identity.nodeId());
      Symptom symptom = findSymptom(session, measurements, toleranceNanos, nowNanos);
      BrokerHealthHistory record = session.service;
      changed |= record.updateSymptom(symptom, nowNanos);
      if (symptom != null
          && !record.isDemoted()
          && shouldDemote(session, symptom.cause(), measurements, assignments.get(), sessions)) {
        boolean followsPeerDemotion =
            streamPeers(session, assignments.get())
                .anyMatch(peer -> peer.wasRecentlyDemoted(nowNanos));
        record.startDemotion(symptom, followsPeerDemotion, nowNanos);
        changed = true;
      }
    }
    if (changed) {
      changeListener.run();
    }
  }

  private @Nullable Symptom findSymptom(
      BrokerSession session, PeerMeasurements measurements, long toleranceNanos, long nowNanos) {
    if (session.heartbeat.diskImpaired()) {
      return new Symptom(Cause.DISK, "its disk is full, or its fsync does not complete");
    }
    if (session.heartbeat.shuttingDown()) {
      return new Symptom(Cause.STOPPING, "it is shutting down");
    }
    // The peers' measurements still describe the time for which the broker was down.
    // They count again before the impairment would end, so that a lasting fault has no gap.
    if (nowNanos - session.upSinceNanos < timing.getStabilizationNanos() * 2 / 3) {
      return null;
    }
    // No peer probes a loop without partitions, but it serves a share of the clients.
    if (session.getReportSkewNanos() > timing.getReportSkewNanos()) {
      return new Symptom(Cause.UNRESPONSIVE, "one of its event loops has stopped reporting");
    }
    int nodeId = session.identity.nodeId();
    Symptom silence = measurements.findSilence(nodeId);
    session.service.updateSilence(silence != null, nowNanos);
    return silence != null && session.service.getSilenceNanos(nowNanos) >= toleranceNanos
        ? silence
        : measurements.findSlowness(nodeId);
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
      BrokerSession session,
      Cause cause,
      PeerMeasurements measurements,
      BrokerAssignments assignments,
      List<BrokerSession> sessions) {
    if (session.heartbeat.shuttingDown()) {
      return true;
    }
    long nowNanos = loop.getActiveNanos();
    // A third is one rack. If more brokers look impaired, the cause is not theirs.
    if (3 * countRecords(sessions, other -> other.isDemoted() && other.hasRecentSymptom(nowNanos))
        >= sessions.size()) {
      return false;
    }
    if (cause == Cause.DISK && arePeerDisksStalled(session, assignments)) {
      return false;
    }
    if (hasFailed(session, measurements, nowNanos)) {
      return true;
    }
    boolean isIdle = assignments.getWriteRate(session.identity.nodeId()) < IDLE_WRITE_RATE;
    if (!isIdle && isCauseShared(session, sessions, nowNanos)) {
      return false;
    }
    if (streamPeers(session, assignments)
        .anyMatch(peer -> peer.holdsDown(session.service, cause, isIdle, nowNanos))) {
      return false;
    }
    return cause == Cause.UNRESPONSIVE
        || cause == Cause.DISK
        || (streamPeers(session, assignments).anyMatch(peer -> !peer.isImpaired())
            && (cause != Cause.SLOW
                || (session.service.isConfirmed(nowNanos)
                    && !isOnlyBusy(session.identity.nodeId(), measurements, assignments))));
  }

  private boolean arePeerDisksStalled(BrokerSession session, BrokerAssignments assignments) {
    Set<Integer> peerIds = assignments.getPeerIds(session.identity.nodeId());
    return 2 * peerIds.stream().filter(liveness::isDiskStalled).count() > peerIds.size();
  }

  /** Returns whether so many brokers were just demoted that the whole cluster is overloaded. */
  private static boolean isCauseShared(
      BrokerSession suspect, List<BrokerSession> sessions, long nowNanos) {
    List<BrokerSession> otherRacks =
        sessions.stream()
            .filter(other -> !Objects.equals(other.heartbeat.rack(), suspect.heartbeat.rack()))
            .toList();
    long recentCount =
        countRecords(
            sessions,
            other -> !other.equals(suspect.service) && other.wasRecentlyDemoted(nowNanos));
    return countRecords(otherRacks, other -> other.wasJustDemoted(nowNanos)) >= 2
        || recentCount >= Math.max(2, sessions.size() / 3);
  }

  private static long countRecords(
      List<BrokerSession> sessions, Predicate<BrokerHealthHistory> condition) {
    return sessions.stream().filter(session -> condition.test(session.service)).count();
  }

  /** A stall that lasts far longer than an overload's is a failure, and no longer a suspicion. */
  private boolean hasFailed(BrokerSession session, PeerMeasurements measurements, long nowNanos) {
    return session.getReportSkewNanos() > timing.getReportSkewNanos()
        || session.service.getSilenceNanos(nowNanos) >= liveness.getTimeoutNanos()
        || measurements.getDiskStallNanos(session.identity.nodeId())
            >= 2 * timing.getStallTimeoutNanos();
  }

  /** Returns whether a hot key, or the partitions of a peer, explain a broker's round trip. */
  private boolean isOnlyBusy(
      int nodeId, PeerMeasurements measurements, BrokerAssignments assignments) {
    if (measurements.getRoundTripNanos(nodeId)
        >= measurements.getMedianRoundTripNanos() + timing.getOverloadedRoundTripNanos()) {
      return false;
    }

    long writeRate = assignments.getWriteRate(nodeId);
    long meanRate = assignments.getTotalWriteRate() / liveness.countUpBrokers();
    return (writeRate >= config.minBalancedWriteRate() && writeRate > BUSY_RATE_RATIO * meanRate)
        || assignments.leadsForPeer(nodeId);
  }

  /** Returns the records of the live brokers that share a partition with {@code session}. */
  private Stream<BrokerHealthHistory> streamPeers(
      BrokerSession session, BrokerAssignments assignments) {
    return assignments.getPeerIds(session.identity.nodeId()).stream()
        .flatMap(peerId -> Stream.ofNullable(liveness.getUpSession(peerId)))
        .map(peer -> peer.service);
  }
}
