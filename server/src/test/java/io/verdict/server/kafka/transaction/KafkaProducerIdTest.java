package io.verdict.server.kafka.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KafkaProducerIdTest {
  /** Flink stores ids in its checkpoints, so their encoding never changes. */
  @ParameterizedTest
  @CsvSource({
    "1, 1",
    "900, 900",
    "960, 901",
    "3600, 945",
    "5400, 946",
    "86400, 991",
    "604800, 997"
  })
  void encodesATimeoutExactly(int timeoutSeconds, int expectedIndex) {
    KafkaProducerId id = new KafkaProducerId(7, 3, timeoutSeconds);

    assertThat(id.encodeId()).isEqualTo((7L << 31) + (3 << 10) + expectedIndex);
    assertThat(KafkaProducerId.decodeId(id.encodeId())).isEqualTo(id);
  }

  @ParameterizedTest
  @ValueSource(ints = {901, 3_660, 88_200, 691_200})
  void refusesATimeoutThatItWouldHaveToRound(int timeoutSeconds) {
    assertThat(KafkaProducerId.isEncodableTimeout(timeoutSeconds)).isFalse();
  }
}
