package io.verdict.server.recovery.rollback;

import io.verdict.protocol.codec.Codec;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterDescription.Controller;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.server.identity.RecordFile;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The addresses with which a data directory was last started. If its own and every controller's
 * have changed, it may be a clone, and the original cluster may still run at the addresses that it
 * remembers. It contacts none of them until that node has connected and reported that address.
 *
 * @param formerAddresses the addresses not to contact, by node id
 * @param formerIncarnationIds the other nodes' last known runs before that change
 * @param allowsNewRuns whether only those runs are avoided, because this cluster's own nodes may
 *     have the former addresses
 */
public record Location(
    Address address,
    List<Controller> controllers,
    Map<Integer, Address> formerAddresses,
    List<Long> formerIncarnationIds,
    boolean allowsNewRuns) {
  public static final RecordFile<Location> FILE =
      new RecordFile<>("location", Codec.of(Location.class));

  static Location deriveLocation(
      @Nullable Location previous,
      int nodeId,
      Address address,
      List<Controller> controllers,
      PositionStore.Contents witnessed) {
    Map<Integer, Address> addresses = new TreeMap<>(witnessed.addressByNodeId());
    List<Long> incarnationIds =
        witnessed.evidenceByDirectoryId().values().stream()
            .map(evidence -> evidence.incarnationId())
            .toList();
    if (previous == null) {
      // Release 0.2 recorded no location, so the controllers may only be spelled differently.
      boolean knowsController =
          controllers.stream()
              .anyMatch(node -> node.address().equals(addresses.get(node.nodeId())));
      return new Location(
          address, controllers, knowsController ? Map.of() : addresses, incarnationIds, true);
    }
    // Two nodes that return to their former addresses must not wait for each other.
    boolean hasReturned = address.equals(previous.formerAddresses.get(nodeId));
    if (address.equals(previous.address)
        || !Collections.disjoint(controllers, previous.controllers)) {
      return new Location(
          address,
          controllers,
          previous.formerAddresses,
          previous.formerIncarnationIds,
          previous.allowsNewRuns || hasReturned);
    }
    // This node's HTTP service could choose its own former registration as a gateway.
    addresses.put(nodeId, previous.address);
    return new Location(address, controllers, addresses, incarnationIds, hasReturned);
  }

  boolean isFormerRegistration(BrokerMetadata broker) {
    long run = NodeIdentity.invalidateIncarnationId(broker.incarnationId());
    return broker.address().equals(formerAddresses.get(broker.nodeId()))
        && (!allowsNewRuns
            || formerIncarnationIds.stream()
                .anyMatch(id -> NodeIdentity.invalidateIncarnationId(id) == run));
  }

  /** No node of the original cluster knows a clone's address, so {@code node} is none of them. */
  Location admitNode(NodeIdentity node, Address nodeAddress) {
    if (formerAddresses.isEmpty()
        || (!nodeAddress.equals(formerAddresses.get(node.nodeId()))
            && !formerIncarnationIds.contains(node.incarnationId()))) {
      return this;
    }
    Map<Integer, Address> addresses = new TreeMap<>(formerAddresses);
    addresses.remove(node.nodeId(), nodeAddress);
    List<Long> incarnationIds =
        formerIncarnationIds.stream().filter(id -> id != node.incarnationId()).toList();
    return new Location(address, controllers, addresses, incarnationIds, allowsNewRuns);
  }
}
