package io.verdict.protocol.transaction;

/** The bits of a transactional Kafka producer id: a producer id, an epoch and a timeout index. */
public final class KafkaIdLayout {
  public static final int PRODUCER_ID_BITS = 32;
  public static final int EPOCH_BITS = 21;
  public static final int TIMEOUT_BITS = 10;
  public static final int MAX_EPOCH = (1 << EPOCH_BITS) - 1;
  public static final int MAX_TIMEOUT_INDEX = (1 << TIMEOUT_BITS) - 1;

  private KafkaIdLayout() {}

  public static boolean isEncodable(long producerId, int epoch) {
    return producerId >>> PRODUCER_ID_BITS == 0 && epoch >>> EPOCH_BITS == 0;
  }

  public static long encodeId(long producerId, int epoch, int timeoutIndex) {
    return (producerId << EPOCH_BITS | epoch) << TIMEOUT_BITS | timeoutIndex;
  }
}
