package io.verdict.protocol.metadata;

import io.verdict.protocol.net.Address;
import java.util.List;
import java.util.UUID;

/** What a client must know to reach the controllers. Every node can supply it. */
public record ClusterDescription(UUID clusterId, int shardCount, List<Controller> controllers) {
  /** A controller node. */
  public record Controller(int nodeId, Address address) {}
}
