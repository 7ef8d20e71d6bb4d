/** Turns the load of an event loop into the credit that it grants. */
@NullMarked
package io.verdict.server.flow;

import org.jspecify.annotations.NullMarked;
