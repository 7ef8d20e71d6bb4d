/** Configures a node and wires its components. */
@NullMarked
package io.verdict.server.node;

import org.jspecify.annotations.NullMarked;
