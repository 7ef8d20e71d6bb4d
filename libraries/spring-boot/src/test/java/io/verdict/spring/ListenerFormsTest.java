package io.verdict.spring;

import static io.verdict.spring.ListenerFixture.LISTENER_ID;
import static io.verdict.spring.ListenerFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.verdict.client.MockVerdictProducer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Flow;
import java.util.concurrent.Future;
import java.util.concurrent.SubmissionPublisher;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.aop.MethodBeforeAdvice;
import org.springframework.kafka.annotation.KafkaHandler;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.annotation.RetryableTopic;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.kafka.listener.ConcurrentMessageListenerContainer;
import org.springframework.kafka.listener.ContainerProperties.AckMode;
import org.springframework.kafka.listener.DefaultErrorHandler;
import org.springframework.kafka.listener.MessageListener;
import org.springframework.kafka.retrytopic.RetryTopicSchedulerWrapper;
import org.springframework.kafka.transaction.KafkaTransactionManager;
import org.springframework.scheduling.annotation.Async;
import org.springframework.scheduling.annotation.EnableAsync;
import org.springframework.scheduling.concurrent.ThreadPoolTaskScheduler;
import org.springframework.transaction.PlatformTransactionManager;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.TransactionStatus;
import org.springframework.transaction.support.SimpleTransactionStatus;

/** Which listeners the starter refuses before their first poll. */
class ListenerFormsTest {
  private final ListenerFixture fixture = new ListenerFixture();

  static class SynchronousListener {
    @KafkaListener(id = LISTENER_ID, topics = TOPIC)
    void processOrder(String order) {}
  }

  static class ReplyListener {
    @KafkaListener(id = LISTENER_ID, topics = TOPIC)
    String processOrder(String order) {
      return order;
    }
  }

  static class BatchListener {
    @KafkaListener(id = LISTENER_ID, topics = TOPIC, batch = "true")
    void processOrders(List<String> orders) {}
  }

  static class AutoCommitListener {
    @KafkaListener(id = LISTENER_ID, topics = TOPIC, properties = "enable.auto.commit=true")
    void processOrder(String order) {}
  }

  static class CompletionStageListener {
    @KafkaListener(id = LISTENER_ID, topics = TOPIC)
    CompletionStage<String> processOrder(String order) {
      return CompletableFuture.completedFuture(order);
    }
  }

  static class FutureListener {
    @KafkaListener(id = LISTENER_ID, topics = TOPIC, autoStartup = "false")
    Future<String> processOrder(String order) {
      return CompletableFuture.completedFuture(order);
    }
  }

  static class ObjectListener {
    @KafkaListener(id = LISTENER_ID, topics = TOPIC)
    Object processOrder(String order) {
      return order;
    }
  }

  static class PublisherListener {
    @KafkaListener(id = LISTENER_ID, topics = TOPIC)
    Flow.Publisher<String> processOrder(String order) {
      return new SubmissionPublisher<>();
    }
  }

  @EnableAsync
  static class AsyncMethodListener {
    @Async
    @KafkaListener(id = LISTENER_ID, topics = TOPIC)
    public void processOrder(String order) {}
  }

  @Async
  static class AsyncClassListener {
    @KafkaListener(id = LISTENER_ID, topics = TOPIC)
    public void processOrder(String order) {}
  }

  @KafkaListener(id = LISTENER_ID, topics = TOPIC)
  static class HandlerListener {
    @KafkaHandler
    void processNumber(Long order) {}

    @KafkaHandler
    Future<String> processOrder(String order) {
      return CompletableFuture.completedFuture(order);
    }
  }

  static class RetryTopicListener {
    @RetryableTopic(autoCreateTopics = "false")
    @KafkaListener(id = LISTENER_ID, topics = TOPIC)
    CompletableFuture<String> processOrder(String order) {
      return CompletableFuture.completedFuture(order);
    }
  }

  static class AsyncMessageListener implements MessageListener<Object, Object> {
    @Async
    @Override
    public void onMessage(ConsumerRecord<Object, Object> order) {}
  }

  static class DatabaseTransactionManager implements PlatformTransactionManager {
    @Override
    public TransactionStatus getTransaction(TransactionDefinition definition) {
      return new SimpleTransactionStatus();
    }

    @Override
    public void commit(TransactionStatus status) {}

    @Override
    public void rollback(TransactionStatus status) {}
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @SuppressWarnings({"deprecation", "removal"}) // The container still reads transactionManager.
  static List<Arguments> listUnsafeForms() {
    MethodBeforeAdvice advice = (method, arguments, target) -> {};
    return List.of(
        createForm(
            SynchronousListener.class,
            "ack mode is MANUAL. Use the default",
            fixture -> fixture.factory.getContainerProperties().setAckMode(AckMode.MANUAL)),
        createForm(
            BatchListener.class,
            "ack mode is MANUAL_IMMEDIATE",
            fixture -> {
              fixture.enableTransactions();
              fixture.factory.getContainerProperties().setAckMode(AckMode.MANUAL_IMMEDIATE);
            }),
        createForm(
            SynchronousListener.class,
            "asyncAcks",
            fixture -> fixture.factory.getContainerProperties().setAsyncAcks(true)),
        createForm(
            SynchronousListener.class,
            "enable.auto.commit",
            fixture -> fixture.consumerProperties.put("enable.auto.commit", true)),
        createForm(AutoCommitListener.class, "enable.auto.commit", fixture -> {}),
        createForm(
            SynchronousListener.class,
            "does not commit offsets",
            fixture ->
                fixture
                    .factory
                    .getContainerProperties()
                    .setTransactionManager(new DatabaseTransactionManager())),
        createForm(BatchListener.class, "container without transactions", fixture -> {}),
        createForm(
            BatchListener.class,
            "batch listener with a CommonErrorHandler",
            fixture -> {
              fixture.enableTransactions();
              fixture.factory.setCommonErrorHandler(new DefaultErrorHandler());
            }),
        createForm(
            CompletionStageListener.class,
            "processOrder returns java.util.concurrent.CompletionStage",
            ListenerFixture::enableTransactions),
        createForm(
            FutureListener.class,
            "returns java.util.concurrent.Future",
            fixture -> {
              fixture.factory.setRecordFilterStrategy(record -> false);
              fixture.factory.setContainerCustomizer(
                  container -> container.getContainerProperties().setAdviceChain(advice));
            }),
        createForm(ReplyListener.class, "returns java.lang.String", fixture -> {}),
        createForm(
            ReplyListener.class, "returns java.lang.String", ListenerFixture::enableTransactions),
        createForm(ObjectListener.class, "returns java.lang.Object", fixture -> {}),
        createForm(PublisherListener.class, "Flow$Publisher", fixture -> {}),
        createForm(AsyncMethodListener.class, "processOrder is @Async", fixture -> {}),
        createForm(AsyncClassListener.class, "processOrder is @Async", fixture -> {}),
        createForm(HandlerListener.class, "processOrder returns", fixture -> {}),
        createForm(
            SynchronousListener.class,
            "fixTxOffsets commits the end of a poll",
            fixture -> {
              fixture.factory.getContainerProperties().setFixTxOffsets(true);
              fixture.factory.getContainerProperties().setPauseImmediate(true);
            }),
        createForm(
            SynchronousListener.class,
            "without seekAfterError",
            fixture -> {
              var handler = new DefaultErrorHandler();
              handler.setSeekAfterError(false);
              fixture.factory.setCommonErrorHandler(handler);
              fixture.factory.getContainerProperties().setFixTxOffsets(true);
            }),
        createForm(
            RetryTopicListener.class,
            "returns java.util.concurrent.CompletableFuture",
            fixture ->
                fixture.context.registerBean(
                    RetryTopicSchedulerWrapper.class,
                    () -> new RetryTopicSchedulerWrapper(new ThreadPoolTaskScheduler()))));
  }

  @ParameterizedTest(name = "{1}")
  @MethodSource("listUnsafeForms")
  void refusesAnUnsafeFormAtStartup(
      Class<?> listenerClass, String expectedDefect, Consumer<ListenerFixture> configuration) {
    configuration.accept(fixture);
    fixture.context.register(listenerClass);
    assertThatThrownBy(fixture::startContext)
        .rootCause()
        .hasMessageContainingAll("Listener 'charges", "orders", expectedDefect);
  }

  @ParameterizedTest(name = "{1}")
  @MethodSource("listUnsafeForms")
  void leavesAnUnmanagedListenerAlone(
      Class<?> listenerClass, String unusedDefect, Consumer<ListenerFixture> configuration) {
    configuration.accept(fixture);
    fixture.applicationProperties.put("verdict.unmanaged-listeners", "audit, charges");
    fixture.context.register(listenerClass);
    fixture.startContext();
    var container = (ConcurrentMessageListenerContainer<?, ?>) fixture.getContainer();
    assertThat(container.getAfterRollbackProcessor()).isNotInstanceOf(RollbackHandler.class);
  }

  @Test
  void refusesNothingWithoutATransactionalProducerFactory() throws InterruptedException {
    fixture.producerProperties.clear();
    fixture.context.register(BatchListener.class);
    fixture.startContext();
    fixture.waitForInputEnd();
    assertThat(fixture.consumerCommitOffsets).containsExactly(3L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAnUnsafeFormIfTheProducerFactoryIsNoBean(boolean isOfContainer) {
    fixture.producerProperties.clear();
    if (isOfContainer) {
      fixture
          .factory
          .getContainerProperties()
          .setKafkaAwareTransactionManager(new KafkaTransactionManager<>(fixture.verdictProducers));
    } else {
      fixture.context.registerBean(
          "chargeTemplate",
          KafkaTemplate.class,
          () -> new KafkaTemplate<>(fixture.verdictProducers));
    }
    fixture.context.register(ReplyListener.class);
    assertThatThrownBy(fixture::startContext).rootCause().hasMessageContaining("returns");
  }

  @Test
  void refusesAnUnsafeFormBesideANativeProducer() {
    fixture.producerProperties.clear();
    fixture.context.registerBean(MockVerdictProducer.class);
    fixture.context.register(BatchListener.class);
    assertThatThrownBy(fixture::startContext)
        .rootCause()
        .hasMessageContaining("container without transactions");
  }

  @Test
  void stopsAnUnsafeFormWhenANativeProducerIsCreatedLater() throws InterruptedException {
    fixture.producerProperties.clear();
    fixture.context.registerBean(
        MockVerdictProducer.class, definition -> definition.setLazyInit(true));
    fixture.context.register(BatchListener.class);
    fixture.startContext();
    fixture.waitForInputEnd();
    assertThat(fixture.getContainer().isRunning()).isTrue();

    fixture.context.getBean(MockVerdictProducer.class);

    assertThat(fixture.getContainer().isRunning()).isFalse();
  }

  @Test
  void acceptsASynchronousVoidMethod() throws InterruptedException {
    fixture.context.register(SynchronousListener.class);
    fixture.startContext();
    fixture.waitForInputEnd();
    assertThat(fixture.consumerCommitOffsets).containsExactly(3L);
  }

  @Test
  void refusesAListenerThatIsCreatedAfterStartup() {
    fixture.context.registerBean(ObjectListener.class, definition -> definition.setLazyInit(true));
    fixture.startContext();
    assertThatThrownBy(() -> fixture.context.getBean(ObjectListener.class))
        .rootCause()
        .hasMessageContaining("returns java.lang.Object");
  }

  @Test
  void refusesAnAsyncMessageListener() {
    fixture.startContext();
    var container = fixture.factory.createContainer(TOPIC);
    container.setupMessageListener(new AsyncMessageListener());
    assertThatThrownBy(() -> VerdictErrorHandler.installHandler(container))
        .hasMessageContaining("onMessage is @Async");
  }

  @ParameterizedTest
  @ValueSource(strings = {"safe", "manual ack mode", "no handler"})
  void stopsAnUnsafeContainerBeforeItsFirstPoll(String form) throws InterruptedException {
    fixture.startContext();
    List<Long> offsets = new CopyOnWriteArrayList<>();
    var container = fixture.factory.createContainer(TOPIC);
    container.getContainerProperties().setGroupId(LISTENER_ID);
    container.setupMessageListener((MessageListener<?, ?>) record -> offsets.add(record.offset()));
    if (!form.equals("no handler")) {
      VerdictErrorHandler.installHandler(container);
    }
    if (form.equals("manual ack mode")) {
      container.getContainerProperties().setAckMode(AckMode.MANUAL);
    }

    container.start();
    fixture.waitForInputEnd();

    assertThat(container.isRunning()).isEqualTo(form.equals("safe"));
    assertThat(offsets).hasSize(form.equals("safe") ? 3 : 0);
    container.stop();
  }

  @Test
  void createsNoPrototypeContainer() {
    // No bean provides its constructor's arguments.
    fixture.context.registerBean(
        ConcurrentMessageListenerContainer.class, definition -> definition.setScope("prototype"));
    fixture.startContext();
    assertThat(fixture.context.isRunning()).isTrue();
  }

  private static Arguments createForm(
      Class<?> listenerClass, String expectedDefect, Consumer<ListenerFixture> configuration) {
    return Arguments.of(listenerClass, expectedDefect, configuration);
  }
}
