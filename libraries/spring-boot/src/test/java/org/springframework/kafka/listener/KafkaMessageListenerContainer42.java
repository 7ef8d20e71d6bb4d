package org.springframework.kafka.listener;

import java.time.Duration;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.errors.WakeupException;

/**
 * Calls a consumer as Spring Kafka 4.2 does with {@code fixTxOffsets}, since the tests run on 3.3.
 * The starter recognizes those calls by the names of this class and its methods.
 */
public record KafkaMessageListenerContainer42(Consumer<?, ?> consumer) {
  public void doPoll() {
    try {
      consumer.poll(Duration.ZERO);
    } catch (WakeupException wakeup) {
      // The container continues with an empty result.
    }
    savePositionsIfNeeded();
  }

  private void savePositionsIfNeeded() {
    consumer.assignment().forEach(consumer::position);
  }
}
