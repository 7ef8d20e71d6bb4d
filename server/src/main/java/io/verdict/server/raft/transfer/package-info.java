/** Copies entries and snapshots to replicas that lag or are corrupt. */
@NullMarked
package io.verdict.server.raft.transfer;

import org.jspecify.annotations.NullMarked;
