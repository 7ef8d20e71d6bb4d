package io.verdict.client;

import io.verdict.protocol.metadata.BrokerMetadata;

/**
 * Internal: keeps the clients inside a restored node from the addresses that its backup has
 * registered, where the original cluster may still run.
 */
@FunctionalInterface
public interface BrokerExclusion {
  /** The client property whose value is an instance. */
  String PROPERTY_NAME = "internal.broker.exclusion";

  /** Called on the client's event loop. */
  boolean isExcluded(BrokerMetadata broker);
}
