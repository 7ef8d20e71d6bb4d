package io.verdict.server.partition;

import java.time.Duration;

/**
 * Timeouts and limits of one event loop's broker.
 *
 * @param deferralDelayPercent scales the age at which a blocker is deferred; or {@link
 *     #NO_DEFERRAL}
 * @param blockingTimeout how long a blocker that cannot be deferred may hold back other producers'
 *     records; or {@link #NO_BLOCKING_TIMEOUT}
 * @param producerRecheckInterval how often a producer epoch is checked again, so that the sequence
 *     state of fenced epochs is dropped
 * @param idempotentProducerExpiration how long the sequence state of an idle, non-transactional
 *     Kafka producer is kept, unless the partition has few or very many; see {@link
 *     IdempotentExpiration}
 * @param retentionCheckInterval how often retention is applied to each replica
 * @param chunkBytes the size to which compaction fills a log entry with surviving records
 * @param maxProducers the limit of producers per partition, which bounds the size of one snapshot
 * @param maxOpenTransactions the limit of transactions without a marker, per partition
 * @param minRelayBrokerCount the cluster size from which a gateway sends writes through relays
 */
public record BrokerConfig(
    int deferralDelayPercent,
    Duration blockingTimeout,
    Duration producerRecheckInterval,
    Duration idempotentProducerExpiration,
    Duration retentionCheckInterval,
    int chunkBytes,
    int maxProducers,
    int maxOpenTransactions,
    int minRelayBrokerCount) {

  public static final int NO_DEFERRAL = -1;

  /** Longer than any transaction. */
  public static final Duration NO_BLOCKING_TIMEOUT = Duration.ofDays(365);

  public static final BrokerConfig DEFAULT =
      new BrokerConfig(
          100,
          Duration.ofSeconds(10),
          Duration.ofMinutes(5),
          Duration.ofDays(1),
          Duration.ofSeconds(5),
          256 << 10,
          200_000,
          100_000,
          129);

  /** Replaces the values that an operator can set. */
  public BrokerConfig withSettings(
      int deferralDelayPercent, Duration blockingTimeout, int minRelayBrokerCount) {
    return new BrokerConfig(
        deferralDelayPercent,
        blockingTimeout,
        producerRecheckInterval,
        idempotentProducerExpiration,
        retentionCheckInterval,
        chunkBytes,
        maxProducers,
        maxOpenTransactions,
        minRelayBrokerCount);
  }
}
