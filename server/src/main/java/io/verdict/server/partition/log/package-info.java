/** A partition's log entries, and the replicated state that results from them. */
@NullMarked
package io.verdict.server.partition.log;

import org.jspecify.annotations.NullMarked;
