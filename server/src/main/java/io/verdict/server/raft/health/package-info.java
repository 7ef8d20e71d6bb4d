/** Measures peers, and decides when an elected leader is replaced. */
@NullMarked
package io.verdict.server.raft.health;

import org.jspecify.annotations.NullMarked;
