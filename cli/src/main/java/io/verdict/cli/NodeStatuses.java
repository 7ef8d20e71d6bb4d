package io.verdict.cli;

import io.verdict.client.ClusterStatus;
import io.verdict.client.ToolRequests;
import io.verdict.client.VerdictAdmin;
import io.verdict.protocol.message.NodeMessage.NodeStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** The answers of all nodes to a status request. */
record NodeStatuses(List<NodeStatus> statuses, List<Integer> unreachableNodeIds) {
  static NodeStatuses queryNodes(VerdictAdmin admin, ClusterStatus cluster) {
    Map<Integer, CompletableFuture<NodeStatus>> requests = new TreeMap<>();
    cluster
        .getNodeIds()
        .forEach(
            nodeId -> requests.put(nodeId, new ToolRequests(admin).getNodeStatusAsync(nodeId)));
    NodeStatuses result = new NodeStatuses(new ArrayList<>(), new ArrayList<>());
    requests.forEach(
        (nodeId, request) -> {
          try {
            result.statuses.add(request.join());
          } catch (CompletionException unreachable) {
            result.unreachableNodeIds.add(nodeId);
          }
        });
    return result;
  }
}
