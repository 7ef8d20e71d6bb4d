package io.verdict.server.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Timeouts and limits of replication. Timeouts are measured in time that excludes own pauses.
 *
 * @param contactTimeoutNanos how long a follower may be silent and still count towards a quorum
 * @param stallTimeoutNanos how long a leader's disk, or its commit index, may make no progress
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
    long contactTimeoutNanos,
    long stallTimeoutNanos,
    long rebalanceDelayNanos,
    int maxMessageBytes,
    int maxFollowerInFlightBytes,
    int maxConnectionInFlightBytes,
    int maxUncommittedBytes,
    long catchUpBytesPerSecond) {
  public static final RaftConfig DEFAULT =
      new RaftConfig(
          MILLISECONDS.toNanos(1500),
          SECONDS.toNanos(3),
          SECONDS.toNanos(30),
          1 << 20,
          8 << 20,
          16 << 20,
          64 << 20,
          64 << 20);
}
