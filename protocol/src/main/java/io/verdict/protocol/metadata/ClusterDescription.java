package io.verdict.protocol.metadata;

import io.verdict.protocol.codec.TaggedField;
import io.verdict.protocol.net.Address;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * What a client must know to reach the controllers. Every node can supply it.
 *
 * @param controllers the node's setting, which names the voters that the logs should have
 * @param unlistedControllers the current voters that the setting omits, as during their removal
 */
public record ClusterDescription(
    UUID clusterId,
    int shardCount,
    List<Controller> controllers,
    @TaggedField(0) List<Controller> unlistedControllers) {
  /** A controller node. */
  public record Controller(int nodeId, Address address) {}

  public ClusterDescription(UUID clusterId, int shardCount, List<Controller> controllers) {
    this(clusterId, shardCount, controllers, List.of());
  }

  /** Returns every controller that may vote or lead. */
  public List<Controller> listKnownControllers() {
    return unlistedControllers.isEmpty()
        ? controllers
        : Stream.concat(controllers.stream(), unlistedControllers.stream()).toList();
  }
}
