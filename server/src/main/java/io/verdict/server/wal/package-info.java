/**
 * Durable storage of all of a node's replicated logs: one write-ahead log (WAL), segments of
 * applied entries per group, and the checkpoints that free the WAL.
 */
@NullMarked
package io.verdict.server.wal;

import org.jspecify.annotations.NullMarked;
