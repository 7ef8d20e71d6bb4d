package io.verdict.server.controller;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.ControllerMessage.PeerMeasurement;
import io.verdict.protocol.message.ControllerMessage.ServiceReport;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.timing.ReplicationTiming;
import io.verdict.server.raft.LogStore;
import io.verdict.server.raft.health.PeerMonitor;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.LoopLoad;
import io.verdict.server.runtime.LossMeter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sends what one loop of a broker measures to every controller: periodically, and at once when it
 * changes significantly.
 */
public final class ServiceReporter {
  private static final int SIGNIFICANT_UTILIZATION_PER_MILLE = 200;

  private final LoopContext context;
  private final PeerMonitor peers;
  private final LogStore logStore;
  private final ReplicationTiming timing;

  /** The loops share one disk and one host, so only loop 0 reports on those. */
  private final @Nullable LossMeter lossMeter;

  private ServiceReport sentReport = new ServiceReport(List.of(), 0, 0, 0, 0, 0, null);
  private long nextReportNanos;

  /** Starts reporting; every loop of a broker needs one reporter. */
  public ServiceReporter(LoopContext context, PeerMonitor peers, LogStore logStore) {
    this.context = context;
    this.peers = peers;
    this.logStore = logStore;
    timing = new ReplicationTiming(context.cluster().getTiming());
    lossMeter = context.loopIndex() == 0 ? new LossMeter(context.loop(), timing) : null;
    peers.addListener(this::sendReportIfDue);
  }

  private void sendReportIfDue() {
    ServiceReport report = createReport();
    long nowNanos = context.loop().getMonotonicNanos();
    if (nowNanos < nextReportNanos && !isSignificant(report)) {
      return;
    }
    sentReport = report;
    nextReportNanos = nowNanos + timing.getReportIntervalNanos();
    sendToControllers(context.cluster(), report);
  }

  /** Skips the controllers that are unconnected. */
  static void sendToControllers(ClusterView cluster, Message message) {
    for (ClusterDescription.Controller controller :
        Objects.requireNonNull(cluster.getDescription()).listKnownControllers()) {
      Connection connection = cluster.getConnection(controller.nodeId(), GroupIds.METADATA);
      if (connection != null && connection.isOpen()) {
        connection.send(message);
      }
    }
  }

  private ServiceReport createReport() {
    List<PeerMeasurement> measurements = new ArrayList<>();
    for (int nodeId : peers.getPeerIds()) {
      BrokerMetadata broker = context.cluster().getMetadata().getBroker(nodeId);
      if (broker != null && broker.alive()) {
        measurements.add(
            new PeerMeasurement(
                nodeId,
                peers.getRoundTripNanos(nodeId),
                peers.isSilent(nodeId),
                peers.getPauseNanos(nodeId)));
      }
    }
    LoopLoad load = context.load();
    return new ServiceReport(
        measurements,
        lossMeter == null ? 0 : measureDiskStall(),
        lossMeter == null ? 0 : lossMeter.getLossPerMille(),
        peers.getLoopDelayNanos(),
        load.getQueueDelayNanos(),
        (int) (1_000 * load.getUtilization()),
        load.getWorkRate());
  }

  private long measureDiskStall() {
    long stallNanos = logStore.getServiceStallNanos();
    return stallNanos > timing.getDiskTimeoutNanos() / 3 ? stallNanos : 0;
  }

  private boolean isSignificant(ServiceReport report) {
    if (report.peers().size() != sentReport.peers().size()
        || report.lossPerMille() > 2 * sentReport.lossPerMille() + 1
        || isChanged(sentReport.loopDelayNanos(), report.loopDelayNanos())
        || timing.getQueuedResponseNanos(report.queueDelayNanos())
            > Math.max(
                timing.getSuspicionNanos(),
                timing.getQueuedResponseNanos(sentReport.queueDelayNanos()) * 5 / 4)
        || Math.abs(report.utilizationPerMille() - sentReport.utilizationPerMille())
            > SIGNIFICANT_UTILIZATION_PER_MILLE
        || isChanged(sentReport.diskStallNanos(), report.diskStallNanos())) {
      return true;
    }
    for (int index = 0; index < report.peers().size(); index++) {
      PeerMeasurement sent = sentReport.peers().get(index);
      PeerMeasurement current = report.peers().get(index);
      if (sent.silent() != current.silent()
          || current.pauseNanos() > Math.max(sent.pauseNanos(), timing.getSuspicionNanos())
          || isChanged(sent.roundTripNanos(), current.roundTripNanos())) {
        return true;
      }
    }
    return false;
  }

  /** A small rise counts if it is a multiple, because it raises what others' round trips may be. */
  private boolean isChanged(long sentNanos, long currentNanos) {
    return Math.abs(currentNanos - sentNanos) > sentNanos / 4 + timing.getProbeIntervalNanos() / 8
        || currentNanos > 3 * sentNanos + timing.getProbeIntervalNanos() / 32;
  }
}
