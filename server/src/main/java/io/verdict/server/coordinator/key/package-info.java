/** Lookups, commits and closures of idempotency keys. */
@NullMarked
package io.verdict.server.coordinator.key;

import org.jspecify.annotations.NullMarked;
