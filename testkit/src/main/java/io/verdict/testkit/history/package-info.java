/**
 * The record of what clients sent and received, and the checker that verifies it against each
 * promise. The checker uses client observations only, never the state of a node.
 */
@NullMarked
package io.verdict.testkit.history;

import org.jspecify.annotations.NullMarked;
