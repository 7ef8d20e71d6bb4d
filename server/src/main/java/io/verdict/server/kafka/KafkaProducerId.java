package io.verdict.server.kafka;

import io.verdict.protocol.transaction.Shards;
import io.verdict.protocol.transaction.TransactionId;

/**
 * The 63-bit producer id of a transactional Kafka producer. It carries all that a broker needs, so
 * no broker keeps state for the producer. Kafka's epoch, which advances with each transaction under
 * protocol V2, is the transaction's sequence.
 *
 * @param producerId the state log's producer id
 * @param epoch the state log's epoch
 */
public record KafkaProducerId(long producerId, int epoch, int timeoutSeconds) {
  private static final int TIMEOUT_BITS = 10;
  private static final int EPOCH_BITS = 21;
  private static final int PRODUCER_ID_BITS = 32;

  /** Accepts any value. One that was never issued fails the check of its producer. */
  public static KafkaProducerId decodeId(long value) {
    return new KafkaProducerId(
        value >> (EPOCH_BITS + TIMEOUT_BITS),
        (int) (value >> TIMEOUT_BITS) & ((1 << EPOCH_BITS) - 1),
        (int) value & ((1 << TIMEOUT_BITS) - 1));
  }

  boolean isEncodable() {
    return producerId >>> PRODUCER_ID_BITS == 0 && epoch >>> EPOCH_BITS == 0;
  }

  long encodeId() {
    return (producerId << EPOCH_BITS | epoch) << TIMEOUT_BITS | timeoutSeconds;
  }

  public int getTimeoutMillis() {
    return timeoutSeconds * 1_000;
  }

  /** Returns the transaction that a request with this id and {@code kafkaEpoch} belongs to. */
  public TransactionId toTransactionId(short kafkaEpoch, int shardCount) {
    return new TransactionId(
        producerId, epoch, Shards.getHomeShard(producerId, shardCount), kafkaEpoch);
  }
}
