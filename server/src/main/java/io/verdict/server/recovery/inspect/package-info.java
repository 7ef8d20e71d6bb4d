/** The first step of a recovery: reads a stopped node into a summary, and changes nothing. */
@NullMarked
package io.verdict.server.recovery.inspect;

import org.jspecify.annotations.NullMarked;
