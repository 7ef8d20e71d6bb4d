package io.verdict.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Map;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.springframework.kafka.support.KafkaUtils;

class SpringProducerTest {
  @Test
  void opensWithAQuorumTimeout() throws IOException {
    try (Socket refusingPort = new Socket()) {
      refusingPort.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      Map<String, Object> properties =
          Map.of(
              "bootstrap.servers",
              "127.0.0.1:" + refusingPort.getLocalPort(),
              "transactional.id",
              "checkout-0");
      try (var producer =
          new SpringProducer<>(properties, new StringSerializer(), new StringSerializer())) {
        assertThatThrownBy(producer::initTransactions)
            .isInstanceOf(TimeoutException.class)
            .hasMessageContaining("quorum.timeout.ms=1000");
      }
    }
  }

  @Test
  void resolvesWithoutTimeoutOnlyOnAListenersThread() {
    Map<String, Object> properties =
        Map.of("bootstrap.servers", "127.0.0.1:9092", "transactional.id", "checkout-0");
    // It does not connect before initTransactions.
    try (var producer =
        new SpringProducer<>(properties, new StringSerializer(), new StringSerializer())) {
      assertThat(producer.resolvesWithoutTimeout()).isFalse();
      KafkaUtils.setConsumerGroupId("billing");
      assertThat(producer.resolvesWithoutTimeout()).isTrue();
    } finally {
      KafkaUtils.clearConsumerGroupId();
    }
  }
}
