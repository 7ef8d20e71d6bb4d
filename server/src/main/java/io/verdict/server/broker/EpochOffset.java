package io.verdict.server.broker;

/** An offset, and the leader epoch that it belongs to. */
public record EpochOffset(int leaderEpoch, long offset) {}
