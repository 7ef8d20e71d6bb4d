package io.verdict.server.recovery.rollback;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.metadata.ClusterDescription.Controller;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.timing.ClientTiming;
import io.verdict.runtime.Worker;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Halts a serving node that a restore separates from a majority of its controllers. Its data
 * directory stays unchanged, because the operator may abandon the restore. Confined to one loop.
 */
final class ControllerConflicts {
  private final EventLoop loop;
  private final ClusterView cluster;
  private final Worker worker;
  private final Map<Integer, Long> conflictNanosByNodeId = new TreeMap<>();

  ControllerConflicts(EventLoop loop, ClusterView cluster, Worker worker) {
    this.loop = loop;
    this.cluster = cluster;
    this.worker = worker;
  }

  /**
   * Returns whether this loop opened {@code connection} to an address in {@code controllers}. An
   * accepted connection may come from a clone or a trial restore, which has the same ids.
   */
  static boolean isConfiguredController(ClusterView cluster, Connection connection) {
    NodeIdentity node = connection.getPeer().node();
    return node != null
        && listControllers(cluster).stream()
            .anyMatch(controller -> controller.nodeId() == node.nodeId())
        && connection.equals(cluster.getConnection(node.nodeId(), GroupIds.METADATA));
  }

  void recordConflict(Connection connection) {
    if (!isConfiguredController(cluster, connection)) {
      return;
    }
    // Every reconnection renews a conflict, so only that of a stopped controller expires.
    long nowNanos = loop.getActiveNanos();
    long timeoutNanos = new ClientTiming(cluster.getTiming()).getConnectionTimeoutNanos();
    conflictNanosByNodeId.values().removeIf(timeNanos -> nowNanos - timeNanos > timeoutNanos);
    conflictNanosByNodeId.put(RollbackDetector.getNode(connection).nodeId(), nowNanos);
    if (conflictNanosByNodeId.size() > listControllers(cluster).size() / 2) {
      String detail =
          "This node and controllers %s are not from the same restore. Start it with an empty data directory"
              .formatted(conflictNanosByNodeId.keySet());
      worker.submit(
          () -> {
            throw new IOException(detail);
          });
    }
  }

  void clearConflict(Connection connection) {
    int nodeId = RollbackDetector.getNode(connection).nodeId();
    if (conflictNanosByNodeId.containsKey(nodeId) && isConfiguredController(cluster, connection)) {
      conflictNanosByNodeId.remove(nodeId);
    }
  }

  private static List<Controller> listControllers(ClusterView cluster) {
    return Objects.requireNonNull(cluster.getDescription()).controllers();
  }
}
