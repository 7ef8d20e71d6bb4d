/** Keeps apart the nodes that are on different sides of a recovery. */
@NullMarked
package io.verdict.server.recovery.fence;

import org.jspecify.annotations.NullMarked;
