/** The second step of a recovery: a pure function from the summaries of the nodes to a plan. */
@NullMarked
package io.verdict.server.recovery.plan;

import org.jspecify.annotations.NullMarked;
