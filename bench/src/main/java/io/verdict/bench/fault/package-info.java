/** Selects the nodes of a real cluster, injects faults into them, and records the outages. */
@NullMarked
package io.verdict.bench.fault;

import org.jspecify.annotations.NullMarked;
