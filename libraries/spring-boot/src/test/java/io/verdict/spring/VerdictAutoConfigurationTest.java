package io.verdict.spring;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.MockVerdictProducer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Pattern;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.springframework.kafka.core.ConsumerFactory;
import org.springframework.kafka.core.DefaultKafkaConsumerFactory;
import org.springframework.kafka.core.RoutingKafkaTemplate;

class VerdictAutoConfigurationTest {
  private final ListenerFixture fixture = new ListenerFixture();

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @Test
  void addsTheConsumerDefaultsToSpringBootsFactory() throws IOException {
    assertThat(
            resolveSettings(
                "kafkaConsumerFactory", Map.of("request.timeout.ms", "20000"), Map.of()))
        .containsEntry("request.timeout.ms", "20000")
        .containsEntry("reconnect.backoff.ms", 1_000);
  }

  @Test
  void addsNoConsumerDefaultToAnotherFactory() throws IOException {
    assertThat(resolveSettings("otherFactory", Map.of(), Map.of()))
        .containsOnlyKeys("bootstrap.servers");
  }

  @Test
  void derivesTheRequestTimeoutFromAListenersOwnFetchWait() throws IOException {
    assertThat(
            resolveSettings("kafkaConsumerFactory", Map.of(), Map.of("fetch.max.wait.ms", "10000")))
        .containsEntry("request.timeout.ms", 14_500);
  }

  @Test
  void startsWithARoutingTemplateBesideANativeProducer() {
    fixture.context.registerBean(MockVerdictProducer.class);
    fixture.context.registerBean(
        RoutingKafkaTemplate.class,
        () ->
            new RoutingKafkaTemplate(
                Map.of(Pattern.compile(".*"), new VerdictProducerFactory<>(Map.of()))));

    fixture.startContext();

    assertThat(fixture.context.isRunning()).isTrue();
  }

  /** Returns the settings of a consumer, as its deserializer receives them. */
  private Map<String, Object> resolveSettings(
      String beanName, Map<String, Object> factorySettings, Map<String, String> listenerSettings)
      throws IOException {
    Map<String, Object> settings = new HashMap<>();
    var deserializer =
        new StringDeserializer() {
          @Override
          public void configure(Map<String, ?> consumerSettings, boolean isKey) {
            settings.putAll(consumerSettings);
          }
        };
    fixture.context.registerBean(
        beanName,
        DefaultKafkaConsumerFactory.class,
        () -> new DefaultKafkaConsumerFactory<>(factorySettings, deserializer, deserializer));
    fixture.startContext();
    try (ServerSocket idleServer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Properties overrides = new Properties();
      overrides.putAll(listenerSettings);
      overrides.put("bootstrap.servers", "127.0.0.1:" + idleServer.getLocalPort());
      ConsumerFactory<?, ?> factory = fixture.context.getBean(beanName, ConsumerFactory.class);
      factory.createConsumer(null, null, null, overrides).close();
    }
    return settings;
  }
}
