/**
 * Runs whole clusters of real nodes and clients in the simulator, under faults drawn from a seed,
 * and checks every promise.
 */
@NullMarked
package io.verdict.simulation;

import org.jspecify.annotations.NullMarked;
