package io.verdict.client.internal.producer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.verdict.protocol.transaction.Limits;
import java.nio.ByteBuffer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.serialization.Serializer;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * A record that no longer refers to any of the application's objects.
 *
 * @param partition the partition that the application chose, or {@link #NONE}
 * @param keyHash Kafka's non-negative hash of the key, or {@link #NONE} without a key
 * @param body the key, value and headers, as they appear in a v2 record
 */
public record SerializedRecord(
    String topic, int partition, int keyHash, long timestamp, byte[] body) {
  static final int NONE = -1;

  /** An estimate of the heap used per record apart from its body. */
  private static final int OVERHEAD_BYTES = 64;

  /** Throws whatever a serializer throws, or {@link IllegalArgumentException} above the limit. */
  public static <K, V> SerializedRecord serializeRecord(
      ProducerRecord<K, V> record,
      Serializer<K> keySerializer,
      Serializer<V> valueSerializer,
      long nowMillis) {
    Headers headers = record.headers();
    byte[] key = keySerializer.serialize(record.topic(), headers, record.key());
    byte[] value = valueSerializer.serialize(record.topic(), headers, record.value());
    Header[] headerArray = Tracing.addTraceContext(headers).toArray();

    long size =
        getFieldSize(key) + getFieldSize(value) + ByteUtils.sizeOfVarint(headerArray.length);
    // The lengths of the key and the value, and the header count, do not count toward the limit.
    long framingBytes = size - (key == null ? 0 : key.length) - (value == null ? 0 : value.length);
    for (Header header : headerArray) {
      size += getFieldSize(header.key().getBytes(UTF_8)) + getFieldSize(header.value());
    }
    if (size - framingBytes > Limits.MAX_RECORD_BYTES) {
      throw new IllegalArgumentException(
          "A record for topic '%s' has %d bytes of key, value and headers; the limit is %d"
              .formatted(record.topic(), size - framingBytes, Limits.MAX_RECORD_BYTES));
    }

    ByteBuffer body = ByteBuffer.allocate((int) size);
    writeField(key, body);
    writeField(value, body);
    ByteUtils.writeVarint(headerArray.length, body);
    for (Header header : headerArray) {
      writeField(header.key().getBytes(UTF_8), body);
      writeField(header.value(), body);
    }
    return new SerializedRecord(
        record.topic(),
        record.partition() == null ? NONE : record.partition(),
        hashKey(key),
        record.timestamp() == null ? nowMillis : record.timestamp(),
        body.array());
  }

  /** Returns what {@link #selectPartition} probably will, without changing {@code record}. */
  public static <K> int predictPartition(
      ProducerRecord<K, ?> record, Serializer<K> keySerializer, int partitionCount) {
    if (record.partition() != null) {
      return record.partition();
    }
    Headers headers = new RecordHeaders(record.headers().toArray());
    int keyHash = hashKey(keySerializer.serialize(record.topic(), headers, record.key()));
    return keyHash == NONE ? NONE : keyHash % partitionCount;
  }

  private static int hashKey(byte @Nullable [] key) {
    return key == null ? NONE : Utils.toPositive(Utils.murmur2(key));
  }

  /** Returns the chosen partition, or else that of the key, or else {@link #NONE}. */
  int selectPartition(int partitionCount) {
    return partition != NONE || keyHash == NONE ? partition : keyHash % partitionCount;
  }

  /** Returns the share of {@code buffer.memory} that this record takes. */
  int getMemoryBytes() {
    return body.length + OVERHEAD_BYTES;
  }

  private static long getFieldSize(byte @Nullable [] field) {
    return field == null ? 1 : (long) ByteUtils.sizeOfVarint(field.length) + field.length;
  }

  private static void writeField(byte @Nullable [] field, ByteBuffer body) {
    ByteUtils.writeVarint(field == null ? -1 : field.length, body);
    if (field != null) {
      body.put(field);
    }
  }
}
