package io.verdict.protocol.metadata;

import io.verdict.protocol.net.Address;
import org.jspecify.annotations.Nullable;

/**
 * A registered broker.
 *
 * @param draining whether its replicas are being moved to other brokers
 */
public record BrokerMetadata(
    int nodeId,
    long directoryId,
    long incarnationId,
    Address address,
    @Nullable String rack,
    boolean alive,
    boolean draining) {
  public boolean acceptsReplicas() {
    return alive && !draining;
  }

  public BrokerMetadata withState(boolean alive, boolean draining) {
    return new BrokerMetadata(nodeId, directoryId, incarnationId, address, rack, alive, draining);
  }
}
