package io.verdict.server.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Limits of replication.
 *
 * @param rebalanceDelayNanos how long a node must be healthy before leadership returns to it
 * @param maxMessageBytes the size of a batch of entries or a snapshot chunk; one entry may exceed
 *     it
 * @param maxFollowerInFlightBytes the limit of unacknowledged entries per group and follower
 * @param maxConnectionInFlightBytes the limit of unacknowledged entries per connection
 * @param maxUncommittedBytes the size of the uncommitted entries of one event loop's leaders at
 *     which they refuse work
 * @param catchUpBytesPerSecond the rate at which one event loop reads its disk for other replicas
 */
public record RaftConfig(
    long rebalanceDelayNanos,
    int maxMessageBytes,
    int maxFollowerInFlightBytes,
    int maxConnectionInFlightBytes,
    int maxUncommittedBytes,
    long catchUpBytesPerSecond) {
  public static final RaftConfig DEFAULT =
      new RaftConfig(SECONDS.toNanos(30), 1 << 20, 8 << 20, 16 << 20, 64 << 20, 64 << 20);

  public RaftConfig withCatchUpRate(long bytesPerSecond) {
    return new RaftConfig(
        rebalanceDelayNanos,
        maxMessageBytes,
        maxFollowerInFlightBytes,
        maxConnectionInFlightBytes,
        maxUncommittedBytes,
        bytesPerSecond);
  }
}
