package io.verdict.spring;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.springframework.kafka.core.DefaultKafkaConsumerFactory;

class VerdictAutoConfigurationTest {
  @Test
  void addsTheConsumerDefaultsOnlyToSpringBootsFactory() {
    var bootFactory = new DefaultKafkaConsumerFactory<>(Map.of("request.timeout.ms", "20000"));
    var otherFactory = new DefaultKafkaConsumerFactory<>(Map.of());

    try (ListenerFixture fixture = new ListenerFixture()) {
      var type = DefaultKafkaConsumerFactory.class;
      fixture.context.registerBean("kafkaConsumerFactory", type, () -> bootFactory);
      fixture.context.registerBean("otherFactory", type, () -> otherFactory);
      fixture.startContext();
    }

    assertThat(bootFactory.getConfigurationProperties())
        .containsEntry("request.timeout.ms", "20000")
        .containsEntry("reconnect.backoff.ms", 1_000);
    assertThat(otherFactory.getConfigurationProperties()).isEmpty();
  }
}
