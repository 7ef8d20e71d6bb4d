package io.verdict.client.consumer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.ClusterResource;
import org.apache.kafka.common.ClusterResourceListener;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.platform.commons.util.ExceptionUtils;

class UncheckedDeserializerTest {
  static List<Throwable> listFailures() {
    return List.of(new IOException("Injected"), new StackOverflowError());
  }

  @ParameterizedTest
  @MethodSource("listFailures")
  void wrapsWhatKafkasConsumerDoesNotCatch(Throwable failure) {
    var deserializer =
        new UncheckedDeserializer<String>(
            (topic, data) -> {
              throw ExceptionUtils.throwAsUncheckedException(failure);
            },
            /* isKey= */ false);

    assertThatThrownBy(
            () -> deserializer.deserialize("orders", new RecordHeaders(), ByteBuffer.allocate(1)))
        .isInstanceOf(SerializationException.class)
        .hasCause(failure);
  }

  @Test
  void restoresTheInterruptStatus() {
    var deserializer =
        new UncheckedDeserializer<String>(
            (topic, data) -> {
              throw ExceptionUtils.throwAsUncheckedException(new InterruptedException());
            },
            /* isKey= */ false);

    Throwable failure =
        catchThrowable(
            () -> deserializer.deserialize("orders", new RecordHeaders(), ByteBuffer.allocate(1)));

    assertThat(Thread.interrupted()).isTrue();
    assertThat(failure).isInstanceOf(InterruptException.class);
  }

  @Test
  void attachesTheBytesOfAKeyThatItsDeserializerConsumes() {
    var deserializer = new UncheckedDeserializer<>(new ByteBufferDeserializer(), /* isKey= */ true);
    var record = new ConsumerRecord<>("orders", 0, 0, "key", "value");

    deserializer.deserialize("orders", record.headers(), ByteBuffer.wrap(new byte[] {7})).get();

    assertThat(KeyBytes.takeBytes(record)).isEqualTo(ByteBuffer.wrap(new byte[] {7}));
  }

  @Test
  void forwardsTheClusterId() {
    List<ClusterResource> updates = new ArrayList<>();
    class ListeningDeserializer extends StringDeserializer implements ClusterResourceListener {
      @Override
      public void onUpdate(ClusterResource cluster) {
        updates.add(cluster);
      }
    }
    ClusterResourceListeners listeners = new ClusterResourceListeners();
    listeners.maybeAdd(
        new UncheckedDeserializer<>(new ListeningDeserializer(), /* isKey= */ false));

    listeners.onUpdate(new ClusterResource("cluster"));

    assertThat(updates).containsExactly(new ClusterResource("cluster"));
  }
}
