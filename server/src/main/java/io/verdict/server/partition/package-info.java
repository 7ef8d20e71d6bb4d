/**
 * Partitions: their replicated state, the leader's write path, open transactions and the last
 * stable offset, reads of committed records, and retention.
 */
@NullMarked
package io.verdict.server.partition;

import org.jspecify.annotations.NullMarked;
