package io.verdict.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.kafka.KafkaProperties;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.Test;

class InheritedPropertiesTest {
  @Test
  void readsTheDefaultsThatAreNotOverridden() {
    Properties defaults = new Properties();
    defaults.putAll(
        Map.of(
            "bootstrap.servers", "127.0.0.1:9092", "max.block.ms", "7", "quorum.timeout.ms", "8"));
    Properties properties = new Properties(defaults);
    properties.put("quorum.timeout.ms", 9);

    assertThat(new KafkaProperties(properties).toMap())
        .containsEntry("max.block.ms", "7")
        .containsEntry("quorum.timeout.ms", 9);
    ClientConfig config = new ClientConfig(properties);
    assertThat(config.getLong("max.block.ms")).isEqualTo(7);
    assertThat(config.getLong("quorum.timeout.ms")).isEqualTo(9);
  }
}
