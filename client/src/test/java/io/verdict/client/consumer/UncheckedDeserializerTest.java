package io.verdict.client.consumer;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.header.internals.RecordHeaders;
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
            });

    assertThatThrownBy(
            () -> deserializer.deserialize("orders", new RecordHeaders(), ByteBuffer.allocate(1)))
        .isInstanceOf(SerializationException.class)
        .hasCause(failure);
  }
}
