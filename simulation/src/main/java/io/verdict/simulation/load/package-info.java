/**
 * The plans and results of simulations under load. An instrumented simulation shares these classes
 * with its caller, so they must refer to no other class of the project.
 */
@NullMarked
package io.verdict.simulation.load;

import org.jspecify.annotations.NullMarked;
