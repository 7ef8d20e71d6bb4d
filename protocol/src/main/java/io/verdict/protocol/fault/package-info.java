/** The faults that a node can inject into itself. */
@NullMarked
package io.verdict.protocol.fault;

import org.jspecify.annotations.NullMarked;
