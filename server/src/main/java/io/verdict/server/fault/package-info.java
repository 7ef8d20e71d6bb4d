/** Fault injection in a real server process. Nothing here is loaded unless it is enabled. */
@NullMarked
package io.verdict.server.fault;

import org.jspecify.annotations.NullMarked;
