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
 * @param minBrokersPerWithdrawal a failure aborts the retriable attempts that wait for it only
 *     while at most one in this many brokers has failed. Beyond that, most checkouts wait for a
 *     failed broker themselves, and their retries would only add to the successors' backlog
 */
public record ControllerConfig(
    Duration preferredLeaderDelay,
    int maxConcurrentReassignments,
    int maxClusterVersion,
    int minBalancedWriteRate,
    int minBrokersPerWithdrawal,
    RackPreference rackPreference) {
  public static final ControllerConfig DEFAULT =
      new ControllerConfig(
          Duration.ofSeconds(30), 4, Versions.LATEST, 1_000, 9, RackPreference.NONE);

  public ControllerConfig withSettings(int version, int writeRate) {
    return new ControllerConfig(
        preferredLeaderDelay,
        maxConcurrentReassignments,
        version,
        writeRate,
        minBrokersPerWithdrawal,
        rackPreference);
  }

  public ControllerConfig withRackPreference(RackPreference preference) {
    return new ControllerConfig(
        preferredLeaderDelay,
        maxConcurrentReassignments,
        maxClusterVersion,
        minBalancedWriteRate,
        minBrokersPerWithdrawal,
        preference);
  }
}
