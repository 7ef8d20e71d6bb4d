/** Elections, appointments and the replication of entries. */
@NullMarked
package io.verdict.server.raft.core;

import org.jspecify.annotations.NullMarked;
