/** The records of a shard's log and store. */
@NullMarked
package io.verdict.server.coordinator.format;

import org.jspecify.annotations.NullMarked;
