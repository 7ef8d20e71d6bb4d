package io.verdict.spring;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.producer.MockProducer;
import org.junit.jupiter.api.Test;
import org.springframework.context.annotation.AnnotationConfigApplicationContext;
import org.springframework.kafka.annotation.EnableKafka;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.annotation.RetryableTopic;
import org.springframework.kafka.config.ConcurrentKafkaListenerContainerFactory;
import org.springframework.kafka.config.KafkaListenerEndpointRegistry;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.kafka.listener.AcknowledgingMessageListener;
import org.springframework.kafka.listener.BatchMessageListener;
import org.springframework.kafka.listener.ConsumerSeekAware;
import org.springframework.kafka.listener.ContainerProperties;
import org.springframework.kafka.listener.MessageListener;
import org.springframework.kafka.listener.adapter.KafkaBackoffAwareMessageListenerAdapter;
import org.springframework.kafka.listener.adapter.RecordMessagingMessageListenerAdapter;
import org.springframework.kafka.mock.MockConsumerFactory;
import org.springframework.kafka.mock.MockProducerFactory;
import org.springframework.kafka.support.Acknowledgment;
import org.springframework.scheduling.concurrent.ThreadPoolTaskScheduler;

class AttemptListenersTest {
  private final List<Acknowledgment> acknowledgments = new ArrayList<>();
  private final AcknowledgingMessageListener<String, String> listener =
      (record, acknowledgment) -> acknowledgments.add(acknowledgment);
  private final ContainerProperties properties = new ContainerProperties("orders");

  @EnableKafka
  public static class RetryingListener {
    @RetryableTopic(autoCreateTopics = "false", autoStartDltHandler = "false")
    @KafkaListener(id = "charges", topics = "orders", autoStartup = "false")
    public CompletableFuture<Void> processRecord(ConsumerRecord<?, ?> record) {
      return CompletableFuture.completedFuture(null);
    }
  }

  @Test
  void preservesTheAdapterTypesThatReportFailedFuturesToRetryTopics() {
    var factory = new ConcurrentKafkaListenerContainerFactory<Object, Object>();
    factory.setConsumerFactory(new MockConsumerFactory<>(() -> new MockConsumer<>("earliest")));
    try (var context = new AnnotationConfigApplicationContext()) {
      context.register(VerdictAutoConfiguration.class, ThreadPoolTaskScheduler.class);
      context.registerBean(
          "kafkaListenerContainerFactory",
          ConcurrentKafkaListenerContainerFactory.class,
          () -> factory);
      context.registerBean(
          KafkaTemplate.class,
          () -> new KafkaTemplate<>(new MockProducerFactory<>(() -> new MockProducer<>())));
      context.register(RetryingListener.class);
      context.refresh();
      var container =
          context.getBean(KafkaListenerEndpointRegistry.class).getListenerContainer("charges");
      assertThat(container.getContainerProperties().getMessageListener())
          .isNotExactlyInstanceOf(KafkaBackoffAwareMessageListenerAdapter.class)
          .isInstanceOfSatisfying(
              KafkaBackoffAwareMessageListenerAdapter.class,
              adapter ->
                  assertThat(adapter.getDelegate())
                      .isInstanceOf(RecordMessagingMessageListenerAdapter.class));
    }
  }

  @Test
  void wrapsNoSynchronousListener() {
    properties.setMessageListener(listener);
    AttemptListeners.wrapListener(properties);
    assertThat(properties.getMessageListener()).isSameAs(listener);
  }

  /** A container calls the blocking {@code position} for a {@link ConsumerSeekAware} listener. */
  @Test
  void addsNoSeekAwareness() {
    assertThat(createWrapper()).isNotInstanceOf(ConsumerSeekAware.class);
    BatchMessageListener<String, String> batchListener = records -> {};
    properties.setMessageListener(batchListener);
    AttemptListeners.wrapListener(properties);
    assertThat(properties.getMessageListener())
        .isNotSameAs(batchListener)
        .isNotInstanceOf(ConsumerSeekAware.class);
  }

  @Test
  void wrapsAListenerOnce() {
    MessageListener<String, String> wrapper = createWrapper();
    AttemptListeners.wrapListener(properties);
    assertThat(properties.getMessageListener()).isSameAs(wrapper).isNotSameAs(listener);
  }

  @Test
  void acknowledgesOnlyTheRedeliveryOfARetainedRecord() {
    MessageListener<String, String> wrapper = createWrapper();
    List<String> acknowledgedAttempts = new ArrayList<>();
    var record = new ConsumerRecord<>("orders", 0, 1, "key", "value");
    wrapper.onMessage(record, () -> acknowledgedAttempts.add("aborted"));
    AttemptAcknowledgment.supersedeAttempts(record::equals);
    wrapper.onMessage(record, () -> acknowledgedAttempts.add("redelivered"));
    acknowledgments.forEach(Acknowledgment::acknowledge);
    assertThat(acknowledgedAttempts).containsExactly("redelivered");
  }

  @SuppressWarnings("unchecked")
  private MessageListener<String, String> createWrapper() {
    properties.setAsyncAcks(true);
    properties.setMessageListener(listener);
    AttemptListeners.wrapListener(properties);
    return (MessageListener<String, String>) properties.getMessageListener();
  }
}
