package io.verdict.server.kafka.transaction;

import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import io.verdict.protocol.transaction.KafkaIdLayout;
import io.verdict.protocol.transaction.Shards;
import io.verdict.protocol.transaction.TransactionId;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The 63-bit producer id of a transactional Kafka producer. It carries all that a broker needs, so
 * no broker keeps state for the producer. Kafka's epoch, which advances with each transaction under
 * protocol V2, is the transaction's sequence.
 *
 * @param producerId the state log's producer id
 * @param epoch the state log's epoch
 */
public record KafkaProducerId(long producerId, int epoch, int timeoutSeconds) {

  /** The timeouts that an id can hold, in ascending order. The id contains the index. */
  private static final int[] TIMEOUTS_SECONDS =
      Streams.concat(
              IntStream.rangeClosed(0, 900),
              IntStream.rangeClosed(16, 60).map(minutes -> minutes * 60),
              IntStream.rangeClosed(3, 48).map(halfHours -> halfHours * 1_800),
              IntStream.rangeClosed(2, 7).map(days -> days * 86_400))
          .toArray();

  public static final int MAX_TIMEOUT_MILLIS = Ints.max(TIMEOUTS_SECONDS) * 1_000;

  public static final String TIMEOUT_RULE =
      "whole minutes above 15 minutes, half hours above 1 hour, and days above 1 day";

  /** Other timeouts are refused, because rounding would abort early or block readers too long. */
  public static boolean isEncodableTimeout(int timeoutSeconds) {
    return Arrays.binarySearch(TIMEOUTS_SECONDS, timeoutSeconds) >= 0;
  }

  /** Accepts any value. One that was never issued fails the check of its producer. */
  public static KafkaProducerId decodeId(long value) {
    int timeoutIndex = (int) value & KafkaIdLayout.MAX_TIMEOUT_INDEX;
    return new KafkaProducerId(
        value >> (KafkaIdLayout.EPOCH_BITS + KafkaIdLayout.TIMEOUT_BITS),
        (int) (value >> KafkaIdLayout.TIMEOUT_BITS) & KafkaIdLayout.MAX_EPOCH,
        TIMEOUTS_SECONDS[Math.min(timeoutIndex, TIMEOUTS_SECONDS.length - 1)]);
  }

  public boolean isEncodable() {
    return KafkaIdLayout.isEncodable(producerId, epoch);
  }

  public long encodeId() {
    return KafkaIdLayout.encodeId(
        producerId, epoch, Arrays.binarySearch(TIMEOUTS_SECONDS, timeoutSeconds));
  }

  /**
   * Returns 0 only for the first use of a transactional id. Flink finds the transactions of a
   * failed job by opening ids until it gets that epoch.
   */
  public int getInitialKafkaEpoch() {
    // The home shard issues an even epoch first, and odd ones afterwards.
    return epoch % 2;
  }

  public int getTimeoutMillis() {
    return timeoutSeconds * 1_000;
  }

  /** Takes Kafka's epoch under protocol V2, and the current transaction's sequence under V1. */
  public TransactionId toTransactionId(long sequence, int shardCount) {
    return new TransactionId(
        producerId, epoch, Shards.getHomeShard(producerId, shardCount), sequence);
  }
}
