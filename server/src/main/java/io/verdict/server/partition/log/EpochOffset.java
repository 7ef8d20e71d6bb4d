package io.verdict.server.partition.log;

/** An offset, and the leader epoch that it belongs to. */
public record EpochOffset(int leaderEpoch, long offset) {}
