package io.verdict.bench;

import io.verdict.bench.driver.ClusterAdmin;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the nodes that exited by themselves during a run, even if a supervisor restarted them. */
final class NodeExitDetector {
  private final ClusterAdmin cluster;
  private final Map<Integer, Long> initialIncarnationIds;

  NodeExitDetector(ClusterAdmin cluster) {
    this.cluster = cluster;
    initialIncarnationIds = cluster.readIncarnationIds();
  }

  /** Returns one message for each such node. Faults may have restarted {@code stoppedNodeIds}. */
  List<String> findExits(Set<Integer> stoppedNodeIds) {
    Map<Integer, Long> incarnationIds = cluster.readIncarnationIds();
    List<String> messages = new ArrayList<>();
    initialIncarnationIds.forEach(
        (nodeId, initialId) -> {
          if (!incarnationIds.containsKey(nodeId)) {
            messages.add("Node %d does not answer after the run".formatted(nodeId));
          } else if (!initialId.equals(incarnationIds.get(nodeId))
              && !stoppedNodeIds.contains(nodeId)) {
            messages.add("Node %d restarted, although no fault stopped it".formatted(nodeId));
          }
        });
    return messages;
  }
}
