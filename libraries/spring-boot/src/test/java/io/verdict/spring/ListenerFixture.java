package io.verdict.spring;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.springframework.context.ApplicationListener;
import org.springframework.context.annotation.AnnotationConfigApplicationContext;
import org.springframework.core.env.MapPropertySource;
import org.springframework.kafka.annotation.EnableKafka;
import org.springframework.kafka.config.ConcurrentKafkaListenerContainerFactory;
import org.springframework.kafka.config.KafkaListenerEndpointRegistry;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.kafka.event.ConsumerStoppedEvent;
import org.springframework.kafka.listener.MessageListenerContainer;
import org.springframework.kafka.mock.MockConsumerFactory;
import org.springframework.kafka.mock.MockProducerFactory;
import org.springframework.kafka.transaction.KafkaTransactionManager;

/** An application with the starter, on mock clients. Each input topic has three records. */
final class ListenerFixture implements AutoCloseable {
  static final String LISTENER_ID = "charges";
  static final String TOPIC = "orders";

  final AnnotationConfigApplicationContext context = new AnnotationConfigApplicationContext();
  final ConcurrentKafkaListenerContainerFactory<Object, Object> factory =
      new ConcurrentKafkaListenerContainerFactory<>();
  final Map<String, Object> applicationProperties = new HashMap<>();
  final Map<String, Object> consumerProperties =
      new HashMap<>(Map.of("auto.offset.reset", "earliest"));
  final Map<String, Object> producerProperties =
      new HashMap<>(Map.of("transactional.id", "checkout-"));

  /** The values that transactions have committed. */
  final List<Object> outputValues = new CopyOnWriteArrayList<>();

  final List<Long> transactionOffsets = new CopyOnWriteArrayList<>();
  final List<Long> consumerCommitOffsets = new CopyOnWriteArrayList<>();
  Supplier<@Nullable RuntimeException> beginFailure = () -> null;
  Supplier<@Nullable RuntimeException> commitFailure = () -> null;

  Supplier<@Nullable RuntimeException> positionFailure = () -> null;

  /** Is thrown after the poll has advanced the position. */
  Supplier<@Nullable RuntimeException> pollFailure = () -> null;

  /** Whether the first poll reports the partition as lost, and then returns its records. */
  volatile boolean losesPartition;

  /** A factory of mock producers that the starter recognizes as Verdict's. */
  final VerdictProducerFactory<Object, Object> verdictProducers =
      new VerdictProducerFactory<>(Map.of("transactional.id", "checkout-")) {
        @Override
        protected Producer<Object, Object> createTransactionalProducer(@Nullable String prefix) {
          return ListenerFixture.this.createProducer();
        }
      };

  private final MockProducerFactory<Object, Object> producers =
      new MockProducerFactory<>((isTransactional, id) -> createProducer(), "checkout");
  final KafkaTemplate<Object, Object> template = new KafkaTemplate<>(producers);
  final KafkaTransactionManager<Object, Object> transactionManager =
      new KafkaTransactionManager<>(producers);
  private final CountDownLatch inputEnd = new CountDownLatch(1);
  private final CountDownLatch consumerStop = new CountDownLatch(1);

  @EnableKafka
  static class KafkaConfiguration {}

  void enableTransactions() {
    factory.getContainerProperties().setKafkaAwareTransactionManager(transactionManager);
  }

  void startContext() {
    factory.setConsumerFactory(
        new MockConsumerFactory<>(this::createConsumer) {
          @Override
          public Map<String, Object> getConfigurationProperties() {
            return consumerProperties;
          }
        });
    context
        .getEnvironment()
        .getPropertySources()
        .addFirst(new MapPropertySource("application", applicationProperties));
    context.register(VerdictAutoConfiguration.class, KafkaConfiguration.class);
    context.registerBean(
        "kafkaListenerContainerFactory",
        ConcurrentKafkaListenerContainerFactory.class,
        () -> factory);
    context.registerBean("defaultRetryTopicKafkaTemplate", KafkaTemplate.class, () -> template);
    context.registerBean(
        VerdictProducerFactory.class, () -> new VerdictProducerFactory<>(producerProperties));
    context.addApplicationListener(
        (ApplicationListener<?>)
            event -> {
              if (event instanceof ConsumerStoppedEvent) {
                consumerStop.countDown();
                inputEnd.countDown();
              }
            });
    context.refresh();
  }

  /** Waits until a poll of {@link #TOPIC} returns nothing, or a consumer has stopped. */
  void waitForInputEnd() throws InterruptedException {
    assertThat(inputEnd.await(1, TimeUnit.MINUTES)).as("End after %s", outputValues).isTrue();
  }

  void waitForConsumerStop() throws InterruptedException {
    assertThat(consumerStop.await(1, TimeUnit.MINUTES)).isTrue();
  }

  MessageListenerContainer getContainer() {
    return Objects.requireNonNull(
        context.getBean(KafkaListenerEndpointRegistry.class).getListenerContainer(LISTENER_ID));
  }

  @Override
  public void close() {
    context.close();
  }

  private MockProducer<Object, Object> createProducer() {
    MockProducer<Object, Object> producer = createUninitializedProducer();
    producer.initTransactions();
    return producer;
  }

  MockProducer<Object, Object> createUninitializedProducer() {
    return new MockProducer<>(
        true, null, (topic, key) -> new byte[0], (topic, value) -> new byte[0]) {
      @Override
      public void beginTransaction() {
        throwFailure(beginFailure.get());
        super.beginTransaction();
      }

      @Override
      public void commitTransaction() {
        throwFailure(commitFailure.get());
        uncommittedRecords().forEach(record -> outputValues.add(record.value()));
        uncommittedOffsets().values().forEach(offsets -> addOffsets(offsets, transactionOffsets));
        super.commitTransaction();
      }
    };
  }

  /** A {@link MockConsumer} discards what it has returned, so each poll adds the records again. */
  private MockConsumer<Object, Object> createConsumer() {
    TopicPartition partition = new TopicPartition(TOPIC, 0);
    return new MockConsumer<>("earliest") {
      private Runnable reportLoss = () -> {};
      private Runnable reportRevocation = () -> {};

      @Override
      public synchronized long position(TopicPartition requested) {
        long position = super.position(requested);
        throwFailure(position > 0 ? positionFailure.get() : null);
        return position;
      }

      @Override
      public synchronized void unsubscribe() {
        revokePartition();
        super.unsubscribe();
      }

      @Override
      public void close() {
        revokePartition();
        super.close();
      }

      private void revokePartition() {
        reportRevocation.run();
        reportRevocation = () -> {};
      }

      @Override
      public void subscribe(Collection<String> topics, ConsumerRebalanceListener listener) {
        if (topics.contains(TOPIC)) {
          assign(List.of(partition));
          seek(partition, 0);
          listener.onPartitionsAssigned(List.of(partition));
          reportLoss = () -> listener.onPartitionsLost(List.of(partition));
          reportRevocation = () -> listener.onPartitionsRevoked(List.of(partition));
        }
      }

      @Override
      public void commitSync(Map<TopicPartition, OffsetAndMetadata> offsets, Duration timeout) {
        addOffsets(offsets, consumerCommitOffsets);
      }

      @Override
      public synchronized ConsumerRecords<Object, Object> poll(Duration timeout) {
        boolean hasInput = !assignment().isEmpty() && paused().isEmpty();
        for (long offset = 0; offset < 3 && hasInput; offset++) {
          addRecord(new ConsumerRecord<>(TOPIC, 0, offset, "key", "order-" + offset));
        }
        if (losesPartition && hasInput) {
          losesPartition = false;
          reportLoss.run();
        }
        ConsumerRecords<Object, Object> records = super.poll(timeout);
        throwFailure(pollFailure.get());
        if (records.isEmpty() && hasInput) {
          inputEnd.countDown();
        }
        return records;
      }
    };
  }

  private static void addOffsets(
      Map<TopicPartition, OffsetAndMetadata> offsets, List<Long> target) {
    offsets.values().forEach(offset -> target.add(offset.offset()));
  }

  private static void throwFailure(@Nullable RuntimeException failure) {
    if (failure != null) {
      throw failure;
    }
  }
}
