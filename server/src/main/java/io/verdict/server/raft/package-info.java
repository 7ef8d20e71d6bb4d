/** Raft replication of the metadata log, the state-log shards and the partitions. */
@NullMarked
package io.verdict.server.raft;

import org.jspecify.annotations.NullMarked;
