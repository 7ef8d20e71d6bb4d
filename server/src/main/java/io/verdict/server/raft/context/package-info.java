/** What transfers and health checks may use of the replicas that {@code core} runs. */
@NullMarked
package io.verdict.server.raft.context;

import org.jspecify.annotations.NullMarked;
