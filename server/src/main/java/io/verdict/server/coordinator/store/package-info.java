/** A shard's key-value store, and its copying between replicas. */
@NullMarked
package io.verdict.server.coordinator.store;

import org.jspecify.annotations.NullMarked;
