package io.verdict.client.consumer;

import java.nio.ByteBuffer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.jspecify.annotations.Nullable;

/**
 * Carries a key's bytes from its deserializer through Kafka's consumer, in a temporary header. The
 * deserialized key cannot order records, because it may lack {@code equals} or be mutable.
 */
final class KeyBytes {
  private static final String HEADER = "verdict.key.bytes";

  private KeyBytes() {}

  static void attachBytes(Headers headers, ByteBuffer key) {
    byte[] bytes = new byte[key.remaining()];
    key.duplicate().get(bytes);
    headers.add(HEADER, bytes);
  }

  /**
   * Removes the header. Returns null for a record without a key, and an empty buffer if an
   * interceptor has dropped the header, so that all such records stay in order.
   */
  static @Nullable ByteBuffer takeBytes(ConsumerRecord<?, ?> record) {
    Header header = record.headers().lastHeader(HEADER);
    if (header == null || header.value() == null) {
      return record.key() == null ? null : ByteBuffer.allocate(0);
    }
    record.headers().remove(HEADER);
    return ByteBuffer.wrap(header.value());
  }
}
