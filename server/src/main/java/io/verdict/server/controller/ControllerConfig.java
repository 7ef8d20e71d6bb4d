package io.verdict.server.controller;

import io.verdict.protocol.net.Versions;
import java.time.Duration;

/**
 * Throttling of planned changes.
 *
 * @param preferredLeaderDelay how long a broker must be healthy before leadership returns to it
 * @param maxConcurrentReassignments how many partitions a drain or rebalance moves at a time
 * @param maxClusterVersion the highest cluster version that the metadata leader enables
 */
public record ControllerConfig(
    Duration preferredLeaderDelay, int maxConcurrentReassignments, int maxClusterVersion) {
  public static final ControllerConfig DEFAULT =
      new ControllerConfig(Duration.ofSeconds(30), 4, Versions.LATEST);

  public ControllerConfig withMaxClusterVersion(int version) {
    return new ControllerConfig(preferredLeaderDelay, maxConcurrentReassignments, version);
  }
}
