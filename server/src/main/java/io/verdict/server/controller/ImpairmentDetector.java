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
import io.verdict.server.liveness.HealthTable;
import io.verdict.server.liveness.HealthTable.Symptom;
import io.verdict.server.liveness.ProvenLoad;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which live brokers are impaired, and which of those are demoted. Every controller runs
 * it, so that a new metadata leader acts at once.
 *
 * <p>An overloaded broker looks slow or silent too, and its demotion would pass the overload on. So
 * a broker is demoted only if its load does not explain the symptom, and the brokers that share a
 * partition are demoted one at a time. See journal/decisions/load-is-not-failure.md.
 */
final class ImpairmentDetector {
  /** Below this many log entries per second and broker, no load can cause a symptom. */
  private static final long IDLE_ENTRY_RATE = 100;

  private final EventLoop loop;
  private final PartitionTraffic traffic;
  private final ClusterMetadata metadata;
  private final BrokerLiveness liveness;
  private final ProvenLoad provenLoad;
  private final ReplicationTiming timing;
  private final Runnable changeListener;
  private final Map<Integer, NodeIdentity> identitiesByNodeId = new HashMap<>();
  private boolean isEvaluationScheduled;

  ImpairmentDetector(
      EventLoop loop,
      ClusterMetadata metadata,
      BrokerLiveness liveness,
      PartitionTraffic traffic,
      ReplicationTiming timing,
      Runnable changeListener) {
    this.loop = loop;
    this.metadata = metadata;
    this.liveness = liveness;
    this.traffic = traffic;
    provenLoad = new ProvenLoad(timing, timing.getSlowProcessorNanos());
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
    HealthTable table = createTable(sessions, nowNanos);
    liveness.recordMissedBrokers(nodeId -> table.findSilence(nodeId) != null);
    Supplier<BrokerAssignments> assignments =
        Suppliers.memoize(() -> new BrokerAssignments(metadata));
    boolean changed = false;
    for (BrokerSession session : sessions) {
      int nodeId = session.identity.nodeId();
      session.isHeardByPeers = table.isHeardByAllWitnesses(nodeId);
      session.witnessedToleranceNanos =
          table.isMissedByOneWitness(nodeId) ? table.getToleratedSilenceNanos(nodeId) : -1;
      Symptom symptom = findSymptom(session, table, nowNanos);
      NodeIdentity previousIdentity = identitiesByNodeId.put(nodeId, session.identity);
      if (previousIdentity != null && !previousIdentity.equals(session.identity)) {
        provenLoad.recordRestart(nodeId, nowNanos);
      }
      provenLoad.recordNode(nodeId, table, symptom != null, nowNanos);
      if (symptom == null) {
        symptom = provenLoad.findSlowProcessor(nodeId, table);
      }
      BrokerHealthHistory record = session.service;
      changed |= record.updateSymptom(symptom, nowNanos);
      if (symptom != null
          && !record.isDemoted()
          && shouldDemote(session, symptom.cause(), table, assignments.get(), sessions)) {
        record.startDemotion(symptom, nowNanos);
        if (provenLoad.findSlowProcessor(nodeId, table) != null) {
          // The demotion removes the queue, so the symptom's end shows no recovery.
          record.applyFullBackoff();
        }
        changed = true;
      }
    }
    if (changed) {
      changeListener.run();
    }
  }

  private HealthTable createTable(List<BrokerSession> sessions, long nowNanos) {
    List<HealthTable.Row> rows = new ArrayList<>();
    for (BrokerSession session : sessions) {
      for (BrokerSession.ReceivedReport received : session.reportsByLoopIndex.values()) {
        if (nowNanos - received.receiveNanos() < 2 * timing.getReportIntervalNanos()) {
          rows.add(
              new HealthTable.Row(
                  session.identity.nodeId(), session.heartbeat.rack(), received.report()));
        }
      }
    }
    return new HealthTable(timing, rows);
  }

  private @Nullable Symptom findSymptom(BrokerSession session, HealthTable table, long nowNanos) {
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
    Symptom silence = table.findSilence(nodeId);
    session.service.updateSilence(silence != null, nowNanos);
    // The witnesses report a silence at their first round after the suspicion time.
    long silenceNanos =
        timing.getSuspicionNanos()
            + timing.getProbeIntervalNanos()
            + session.service.getSilenceNanos(nowNanos);
    return silence != null && silenceNanos >= table.getToleratedSilenceNanos(nodeId)
        ? silence
        : table.findSlowness(nodeId);
  }

  private boolean shouldDemote(
      BrokerSession session,
      Cause cause,
      HealthTable table,
      BrokerAssignments assignments,
      List<BrokerSession> sessions) {
    if (session.heartbeat.shuttingDown()) {
      return true;
    }
    long nowNanos = loop.getActiveNanos();
    long demotedCount =
        sessions.stream()
            .filter(other -> other.service.isDemoted() && other.service.hasRecentSymptom(nowNanos))
            .count();
    // A third is one rack. If more brokers look impaired, the cause is not theirs.
    if (3 * demotedCount >= sessions.size()) {
      return false;
    }
    int nodeId = session.identity.nodeId();
    Set<Integer> peerIds = assignments.getPeerIds(nodeId);
    if (cause == Cause.DISK
        && 2 * peerIds.stream().filter(liveness::isDiskStalled).count() > peerIds.size()) {
      return false;
    }
    if (hasFailed(session, table, nowNanos)) {
      return true;
    }
    List<BrokerSession> peers =
        peerIds.stream()
            .flatMap(peerId -> Stream.ofNullable(liveness.getUpSession(peerId)))
            .toList();
    // Every replica writes the same bytes, so a peer's leaderships do not overload a disk.
    if (peers.stream()
        .anyMatch(
            peer ->
                cause == Cause.DISK
                    ? peer.service.isDemotedFor(Cause.DISK)
                    : peer.service.isDemoted())) {
      return false;
    }
    if (cause == Cause.UNRESPONSIVE || cause == Cause.DISK) {
      // Brief stalls that reach every peer in turn have a shared cause.
      return peers.isEmpty()
          || peers.stream().anyMatch(peer -> !peer.service.hadBriefFault(nowNanos));
    }
    // Costly requests look like a slow processor, and follow the leaderships of a demoted peer.
    boolean hasSlowProcessor =
        provenLoad.findSlowProcessor(nodeId, table) != null
            && peers.stream()
                .allMatch(
                    peer ->
                        peer.service.isBackoffOver(nowNanos)
                            && !peer.service.hadBriefFault(nowNanos));
    return (cause != Cause.SLOW
            || (session.service.isConfirmed(nowNanos) && !provenLoad.isBusy(nodeId, table))
            || hasSlowProcessor)
        && peers.stream()
            .anyMatch(
                peer ->
                    !peer.service.isImpaired() && !provenLoad.isBusy(peer.identity.nodeId(), table))
        && !isDegradationShared(session, sessions, nowNanos);
  }

  /**
   * Returns whether so many brokers of a loaded cluster were demoted as slow or for packet loss
   * that the cause is shared, such as a saturated network. This never delays a silent broker's
   * failover.
   */
  private boolean isDegradationShared(
      BrokerSession suspect, List<BrokerSession> sessions, long nowNanos) {
    int recentCount = 0;
    int otherRackCount = 0;
    for (BrokerSession other : sessions) {
      if (!other.equals(suspect)
          && other.service.wasDemotedAsDegraded(timing.getLoadMemoryNanos(), nowNanos)) {
        recentCount++;
      }
      if (!Objects.equals(other.heartbeat.rack(), suspect.heartbeat.rack())
          && other.service.wasDemotedAsDegraded(2 * timing.getStabilizationNanos(), nowNanos)) {
        otherRackCount++;
      }
    }
    return (otherRackCount >= 2 || recentCount >= Math.max(2, sessions.size() / 3))
        && traffic.getTotalRate() >= IDLE_ENTRY_RATE * sessions.size();
  }

  /** A stall that lasts far longer than an overload's is a failure, and no longer a suspicion. */
  private boolean hasFailed(BrokerSession session, HealthTable table, long nowNanos) {
    return session.getReportSkewNanos() > timing.getReportSkewNanos()
        || session.service.getSilenceNanos(nowNanos) >= liveness.getTimeoutNanos()
        || table.getDiskStallNanos(session.identity.nodeId()) >= 2 * timing.getStallTimeoutNanos();
  }
}
