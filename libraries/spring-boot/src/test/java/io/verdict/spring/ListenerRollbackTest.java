package io.verdict.spring;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.TransactionAbortableException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.springframework.context.annotation.AnnotationConfigApplicationContext;
import org.springframework.kafka.config.ConcurrentKafkaListenerContainerFactory;
import org.springframework.kafka.core.DefaultKafkaConsumerFactory;
import org.springframework.kafka.listener.ContainerProperties.EOSMode;
import org.springframework.kafka.listener.ListenerExecutionFailedException;
import org.springframework.transaction.CannotCreateTransactionException;

/** What a listener container with the starter's defaults does after repeated rollbacks. */
class ListenerRollbackTest {
  private static final TopicPartition PARTITION = new TopicPartition("orders", 0);

  static List<Exception> listClusterFailures() {
    return List.of(
        new CannotCreateTransactionException("No quorum"),
        new TransactionAbortableException("No quorum"),
        new ListenerExecutionFailedException("Send failed", new ProducerFencedException("Fenced")));
  }

  static List<Throwable> listRecordFailures() {
    return List.of(
        new ListenerExecutionFailedException("Listener failed", new IllegalStateException()),
        new TransactionAbortableException("Aborted")
            .initCause(new InvalidRecordException("Too large")));
  }

  @ParameterizedTest
  @MethodSource("listClusterFailures")
  void skipsNoRecordDuringAnOutage(Exception failure) {
    assertThat(skipsRecord(failure)).isFalse();
  }

  @ParameterizedTest
  @MethodSource("listRecordFailures")
  void skipsARecordThatAlwaysFails(Exception failure) {
    assertThat(skipsRecord(failure)).isTrue();
  }

  @ParameterizedTest
  @MethodSource({"listClusterFailures", "listRecordFailures"})
  void seeksBackInABatchWithoutARecordList(Exception failure) {
    try (var consumer = new MockConsumer<Object, Object>("earliest")) {
      consumer.assign(List.of(PARTITION));
      consumer.seek(PARTITION, 8);
      var record = new ConsumerRecord<Object, Object>(PARTITION.topic(), 0, 7, "key", "value");
      new VerdictAfterRollbackProcessor<Object, Object>()
          .processBatch(
              new ConsumerRecords<>(Map.of(PARTITION, List.of(record)), Map.of()),
              List.of(),
              consumer,
              null,
              failure,
              false,
              EOSMode.V2);
      assertThat(consumer.position(PARTITION)).isEqualTo(7);
    }
  }

  private static boolean skipsRecord(Exception failure) {
    var factory = new ConcurrentKafkaListenerContainerFactory<Object, Object>();
    factory.setConsumerFactory(new DefaultKafkaConsumerFactory<>(Map.of()));
    try (var context = new AnnotationConfigApplicationContext();
        var consumer = new MockConsumer<Object, Object>("earliest")) {
      context.register(VerdictAutoConfiguration.class);
      context.registerBean(ConcurrentKafkaListenerContainerFactory.class, () -> factory);
      context.refresh();
      var container = factory.createContainer(PARTITION.topic());
      consumer.assign(List.of(PARTITION));
      for (int attempt = 0; attempt < 20; attempt++) {
        consumer.seek(PARTITION, 1);
        container
            .getAfterRollbackProcessor()
            .process(
                List.of(new ConsumerRecord<>(PARTITION.topic(), 0, 0, "key", "value")),
                consumer,
                container,
                failure,
                true,
                EOSMode.V2);
        if (consumer.position(PARTITION) == 1) {
          return true;
        }
      }
      return false;
    }
  }
}
