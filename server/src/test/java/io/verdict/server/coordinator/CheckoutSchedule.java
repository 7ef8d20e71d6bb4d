package io.verdict.server.coordinator;

import io.verdict.protocol.message.CoordinatorMessage.OpenProducerResponse;
import io.verdict.protocol.transaction.Shards;
import io.verdict.protocol.transaction.TransactionId;
import java.util.List;

/**
 * Derives everything about a checkout from its number, so that synthetic brokers agree without
 * communicating. The rate rises linearly during the warm-up.
 *
 * @param groupIds a partition of each broker, by broker index
 */
record CheckoutSchedule(
    List<OpenProducerResponse> producers,
    int[] groupIds,
    int shardCount,
    int rate,
    long startNanos,
    long warmupNanos,
    long measuredNanos) {
  static final int PART_COUNT = 3;

  /** Returns the number of checkouts that start within {@code elapsedNanos}. */
  long countCheckouts(long elapsedNanos) {
    double nanos = Math.min(elapsedNanos, warmupNanos + measuredNanos);
    double fullRateNanos =
        nanos < warmupNanos ? nanos * nanos / (2.0 * warmupNanos) : nanos - warmupNanos / 2.0;
    return (long) (fullRateNanos * rate / 1e9);
  }

  /** Returns the time since {@link #startNanos}, if the checkout starts after the warm-up. */
  long getElapsedNanos(long number) {
    return (long) (number * 1e9 / rate) + warmupNanos / 2;
  }

  /** Returns the index of the broker with that part, or for PART_COUNT of the gateway. */
  int getBrokerIndex(long number, int partIndex) {
    return (int) ((number + (long) partIndex * Math.max(1, groupIds.length / 4)) % groupIds.length);
  }

  /** Each producer uses the shards in turn, so its sequences are dense. */
  TransactionId getTransactionId(long number) {
    int producerIndex = (int) (number % producers.size());
    long round = number / producers.size();
    OpenProducerResponse producer = producers.get(producerIndex);
    int shard = (int) ((round + producerIndex / groupIds.length) % shardCount);
    return new TransactionId(producer.producerId(), producer.epoch(), shard, round / shardCount);
  }

  String createKey(long number, int shard) {
    for (int attempt = 0; ; attempt++) {
      String key = "order-" + number + "-" + attempt;
      if (Shards.getKeyShard(key, shardCount) == shard) {
        return key;
      }
    }
  }
}
