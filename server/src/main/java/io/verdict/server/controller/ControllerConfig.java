package io.verdict.server.controller;

import io.verdict.protocol.net.Versions;
import java.time.Duration;

/**
 * Throttling of planned changes.
 *
 * @param preferredLeaderDelay how long a broker must be healthy before leadership returns to it
 * @param maxConcurrentReassignments how many partitions a drain or rebalance moves at a time
 * @param maxClusterVersion the highest cluster version that the metadata leader enables
 * @param minBalancedWriteRate the writes per second below which no broker counts as busy
 */
public record ControllerConfig(
    Duration preferredLeaderDelay,
    int maxConcurrentReassignments,
    int maxClusterVersion,
    int minBalancedWriteRate,
    RackPreference rackPreference) {
  public static final ControllerConfig DEFAULT =
      new ControllerConfig(Duration.ofSeconds(30), 4, Versions.LATEST, 1_000, RackPreference.NONE);

  public ControllerConfig withSettings(int version, int writeRate) {
    return new ControllerConfig(
        preferredLeaderDelay, maxConcurrentReassignments, version, writeRate, rackPreference);
  }

  public ControllerConfig withRackPreference(RackPreference preference) {
    return new ControllerConfig(
        preferredLeaderDelay,
        maxConcurrentReassignments,
        maxClusterVersion,
        minBalancedWriteRate,
        preference);
  }
}
