/** A shard's replicated state, and its leader's log. */
@NullMarked
package io.verdict.server.coordinator.state;

import org.jspecify.annotations.NullMarked;
