/** Deterministic simulation of time, processes, the network and disks. */
@NullMarked
package io.verdict.testkit.simulator;

import org.jspecify.annotations.NullMarked;
