package io.verdict.server.raft;

/** A group's membership and state after the entry at {@code index}. Storage does not parse it. */
public record Snapshot(long index, long term, byte[] data) {}
