package io.verdict.client.consumer;

import java.nio.ByteBuffer;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.ClusterResource;
import org.apache.kafka.common.ClusterResourceListener;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.Deserializer;

/**
 * Wraps a deserializer's checked exceptions, which Kotlin and Scala throw, and its errors. After
 * one of those, Kafka's consumer would skip the failing record and the others of its poll. A key's
 * deserializer also attaches its {@link KeyBytes}.
 */
record UncheckedDeserializer<T>(Deserializer<T> delegate, boolean isKey)
    implements Deserializer<T>, ClusterResourceListener {
  @SuppressWarnings("unchecked") // As in Kafka, the caller vouches for the class's type argument.
  static <T> Deserializer<T> createDeserializer(Map<String, Object> properties, boolean isKey) {
    // The library relocates AbstractConfig and ConfigDef, so neither type may appear here.
    ConsumerConfig config = new ConsumerConfig(properties);
    Deserializer<T> delegate =
        config.getConfiguredInstance(
            isKey ? "key.deserializer" : "value.deserializer", Deserializer.class);
    delegate.configure(config.originals(), isKey);
    return new UncheckedDeserializer<>(delegate, isKey);
  }

  @Override
  public T deserialize(String topic, byte[] data) {
    return delegate.deserialize(topic, data);
  }

  /** This is the overload that Kafka's consumer calls. */
  @Override
  public T deserialize(String topic, Headers headers, ByteBuffer data) {
    if (isKey && data != null) {
      KeyBytes.attachBytes(headers, data);
    }
    try {
      return delegate.deserialize(topic, headers, data);
    } catch (Exception | Error failure) {
      if (failure instanceof InterruptedException interrupt) {
        // This restores the interrupt status, which matters if the consumer defers the exception.
        throw new InterruptException(interrupt);
      }
      throw failure instanceof RuntimeException unchecked
          ? unchecked
          : new SerializationException(failure);
    }
  }

  @Override
  public void onUpdate(ClusterResource cluster) {
    if (delegate instanceof ClusterResourceListener listener) {
      listener.onUpdate(cluster);
    }
  }

  @Override
  public void close() {
    delegate.close();
  }
}
