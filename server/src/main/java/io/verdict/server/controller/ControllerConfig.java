package io.verdict.server.controller;

import io.verdict.protocol.net.Versions;
import java.time.Duration;

/**
 * Timing and throttling of failover and reassignment.
 *
 * @param heartbeatInterval how often a broker sends a heartbeat to each controller
 * @param brokerTimeout the silence after which a broker is down; it is extended up to threefold
 *     while heartbeats arrive late
 * @param quorumTimeout how long an appointee may be without a quorum before it reports that
 * @param diskStallTimeout how long a broker's fsync may take before its leaderships move
 * @param preferredLeaderDelay how long a broker must be healthy before leadership returns to it
 * @param maxConcurrentReassignments how many partitions a drain or rebalance moves at a time
 * @param maxClusterVersion the highest cluster version that the metadata leader enables
 */
public record ControllerConfig(
    Duration heartbeatInterval,
    Duration brokerTimeout,
    Duration quorumTimeout,
    Duration diskStallTimeout,
    Duration preferredLeaderDelay,
    int maxConcurrentReassignments,
    int maxClusterVersion) {
  public static final ControllerConfig DEFAULT =
      new ControllerConfig(
          Duration.ofMillis(200),
          Duration.ofSeconds(1),
          Duration.ofSeconds(2),
          Duration.ofSeconds(2),
          Duration.ofSeconds(30),
          4,
          Versions.LATEST);

  public ControllerConfig withMaxClusterVersion(int version) {
    return new ControllerConfig(
        heartbeatInterval,
        brokerTimeout,
        quorumTimeout,
        diskStallTimeout,
        preferredLeaderDelay,
        maxConcurrentReassignments,
        version);
  }
}
