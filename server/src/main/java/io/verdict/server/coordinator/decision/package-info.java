/** Collects votes, decides transactions, and reports the decisions. */
@NullMarked
package io.verdict.server.coordinator.decision;

import org.jspecify.annotations.NullMarked;
