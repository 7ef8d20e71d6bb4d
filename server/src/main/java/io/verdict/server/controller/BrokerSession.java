package io.verdict.server.controller;

import io.verdict.protocol.message.ControllerMessage.BrokerHeartbeat;
import io.verdict.protocol.message.ControllerMessage.ServiceReport;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.NodeIdentity;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What one controller has heard from the latest run of one broker. */
final class BrokerSession {
  record ReceivedReport(ServiceReport report, long receiveNanos) {}

  final NodeIdentity identity;
  final BrokerHealthHistory service;
  final Map<Integer, ReceivedReport> reportsByLoopIndex = new TreeMap<>();
  BrokerHeartbeat heartbeat;
  long lastHeartbeatNanos;

  /** The connection of the latest heartbeat, until it closes. */
  @Nullable Connection connection;

  /** Whether a probe has shown that this run has ended. */
  boolean exited;

  BrokerLiveness.Status status = BrokerLiveness.Status.UNKNOWN;

  long upSinceNanos;
  boolean isHeardByPeers;

  /** Whether this broker is not up, and its peers report it as silent too. */
  boolean isMissedByPeers;

  /** While a single peer reports its silence, the silence that load explains; otherwise -1. */
  long witnessedToleranceNanos = -1;

  /** Until when its disk counts as stalled. Disks that stall together are reported in turn. */
  long diskStallEndNanos;

  /** The most partitions that this run has been seen to lead, which tells how warm its JVM is. */
  int maxLeaderCount;

  /** When the broker last came up, or was last seen unfit to lead. */
  long healthySinceNanos;

  BrokerSession(NodeIdentity identity, BrokerHeartbeat heartbeat, BrokerHealthHistory service) {
    this.service = service;
    this.identity = identity;
    this.heartbeat = heartbeat;
  }

  boolean isUp() {
    return status == BrokerLiveness.Status.UP;
  }

  boolean isFitToLead() {
    return isHealthy() && !service.isDemoted();
  }

  /** Returns whether the broker is fit to lead by its own account. */
  boolean isHealthy() {
    return isUp() && !heartbeat.diskImpaired() && !heartbeat.shuttingDown();
  }

  /** Returns the time between the oldest and the newest of the loops' latest reports. */
  long getReportSkewNanos() {
    LongSummaryStatistics times =
        reportsByLoopIndex.values().stream()
            .mapToLong(ReceivedReport::receiveNanos)
            .summaryStatistics();
    return times.getCount() == 0 ? 0 : times.getMax() - times.getMin();
  }
}
