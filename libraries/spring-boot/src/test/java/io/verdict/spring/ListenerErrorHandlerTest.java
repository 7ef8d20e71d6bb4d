package io.verdict.spring;

import static io.verdict.spring.ListenerFixture.LISTENER_ID;
import static io.verdict.spring.ListenerFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.verdict.client.MockVerdictProducer;
import io.verdict.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TransactionAbortableException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.beans.factory.InitializingBean;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.annotation.RetryableTopic;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.kafka.core.ProducerFactory;
import org.springframework.kafka.listener.CommonErrorHandler;
import org.springframework.kafka.listener.ConcurrentMessageListenerContainer;
import org.springframework.kafka.listener.ContainerProperties;
import org.springframework.kafka.listener.DefaultAfterRollbackProcessor;
import org.springframework.kafka.listener.DefaultErrorHandler;
import org.springframework.kafka.listener.MessageListener;
import org.springframework.kafka.listener.MessageListenerContainer;
import org.springframework.kafka.retrytopic.RetryTopicSchedulerWrapper;
import org.springframework.kafka.support.KafkaUtils;
import org.springframework.kafka.transaction.KafkaTransactionManager;
import org.springframework.scheduling.concurrent.ThreadPoolTaskExecutor;
import org.springframework.scheduling.concurrent.ThreadPoolTaskScheduler;
import org.springframework.transaction.CannotCreateTransactionException;
import org.springframework.transaction.TransactionExecution;
import org.springframework.transaction.TransactionExecutionListener;
import org.springframework.transaction.TransactionStatus;
import org.springframework.transaction.support.TransactionTemplate;
import org.springframework.util.backoff.FixedBackOff;

/** Runs a listener that copies three records. The second fails more often than Spring allows. */
@Execution(ExecutionMode.CONCURRENT) // The tests mostly wait for backoffs.
class ListenerErrorHandlerTest {
  private static final int FAILURE_COUNT = 12;
  private static final List<String> ALL_OUTPUT = List.of("order-0", "order-1", "order-2");
  private static final List<String> RECOVERED_OUTPUT = List.of("order-0", "dead-1", "order-2");

  private final ListenerFixture fixture = new ListenerFixture();
  private final AtomicInteger attemptCount = new AtomicInteger();
  private final RuntimeException abort = new TransactionAbortableException("No quorum");
  private KafkaTemplate<Object, Object> template = fixture.template;
  private Runnable onFailure = () -> {};
  private Runnable onRecovery = () -> {};
  private volatile boolean isFailing;

  /** The container's transactions, and what recovers a record. */
  enum Form {
    PLAIN(false, false),
    PLAIN_SEEKING_HANDLER(false, true),
    PLAIN_RETAINING_HANDLER(false, true),
    TRANSACTIONAL(true, false),
    SEEKING_HANDLER(true, true),
    RETAINING_HANDLER(true, true),
    RECOVERING_PROCESSOR(true, true);

    final boolean isTransactional;
    final boolean hasRecoverer;

    Form(boolean isTransactional, boolean hasRecoverer) {
      this.isTransactional = isTransactional;
      this.hasRecoverer = hasRecoverer;
    }
  }

  record RecordListener(Consumer<ConsumerRecord<?, ?>> processor) {
    @KafkaListener(id = LISTENER_ID, topics = TOPIC)
    void processRecord(ConsumerRecord<?, ?> record) {
      processor.accept(record);
    }
  }

  record BatchListener(Consumer<ConsumerRecord<?, ?>> processor) {
    @KafkaListener(id = LISTENER_ID, topics = TOPIC, batch = "true")
    void processRecords(ConsumerRecords<?, ?> records) {
      records.forEach(processor);
    }
  }

  record RetryTopicListener(Consumer<ConsumerRecord<?, ?>> processor) {
    @RetryableTopic(autoCreateTopics = "false")
    @KafkaListener(id = LISTENER_ID, topics = TOPIC)
    void processRecord(ConsumerRecord<?, ?> record) {
      processor.accept(record);
    }
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @ParameterizedTest
  @EnumSource
  void skipsNoRecordDuringAnOutage(Form form) throws InterruptedException {
    configureForm(form);
    runListener(RecordListener.class, abort);
    assertThat(fixture.outputValues).isEqualTo(ALL_OUTPUT);
  }

  @ParameterizedTest
  @EnumSource
  void stopsAtOrRecoversARecordAfterItsOwnFailures(Form form) throws InterruptedException {
    configureForm(form);
    runListener(RecordListener.class, new IllegalStateException());
    if (form.hasRecoverer) {
      assertThat(fixture.outputValues).isEqualTo(RECOVERED_OUTPUT);
    } else {
      assertStoppedAtSecondRecord();
    }
    assertThat(attemptCount).hasValue(form.hasRecoverer ? 2 : 10);
    if (form.isTransactional && form.hasRecoverer) {
      assertThat(fixture.transactionOffsets).containsExactly(1L, 2L, 3L);
    }
  }

  static List<Arguments> listConfigurationErrors() {
    List<Arguments> cases = new ArrayList<>();
    for (Form form : Form.values()) {
      cases.add(Arguments.of(form, new UnknownTopicOrPartitionException("Missing")));
      cases.add(Arguments.of(form, new AuthorizationException("Forbidden")));
    }
    return cases;
  }

  @ParameterizedTest
  @MethodSource("listConfigurationErrors")
  void stopsAtAMissingOrForbiddenTopic(Form form, KafkaException cause)
      throws InterruptedException {
    configureForm(form);
    runListener(RecordListener.class, new TransactionAbortableException("Aborted", cause));
    assertStoppedAtSecondRecord();
  }

  @ParameterizedTest
  @EnumSource(names = {"PLAIN", "TRANSACTIONAL"})
  void stopsIfASendTimesOutWhileItsTopicIsMissing(Form form) throws InterruptedException {
    configureForm(form);
    var rejection = new UnknownTopicOrPartitionException("Missing");
    onFailure = () -> LatestSend.setCurrent(new LatestSend(false, () -> rejection));
    runListener(RecordListener.class, createSendTimeout());
    assertStoppedAtSecondRecord();
  }

  @Test
  void stopsIfTheDeadLetterTopicIsMissing() throws InterruptedException {
    configureForm(Form.SEEKING_HANDLER);
    onRecovery = ListenerErrorHandlerTest::failSendToMissingTopic;
    runListener(RecordListener.class, new IllegalStateException());
    assertStoppedAtSecondRecord();
  }

  @ParameterizedTest
  @EnumSource(names = {"PLAIN_SEEKING_HANDLER", "PLAIN_RETAINING_HANDLER"})
  void stopsWithoutTransactionsIfTheDeadLetterTopicIsMissing(Form form)
      throws InterruptedException {
    configureForm(form);
    // Each redelivery sends its output, which replaces the recoverer's send as the latest one.
    onFailure = () -> LatestSend.setCurrent(new LatestSend(false, () -> null));
    onRecovery = ListenerErrorHandlerTest::failSendToMissingTopic;
    runListener(RecordListener.class, new IllegalStateException());
    assertStoppedAtSecondRecord();
  }

  private static void failSendToMissingTopic() {
    var rejection = new UnknownTopicOrPartitionException("Missing");
    LatestSend.setCurrent(new LatestSend(false, () -> rejection));
    throw new IllegalStateException("The send failed");
  }

  @Test
  void skipsARecordIfTheApplicationHasChosenSpringsProcessor() throws InterruptedException {
    fixture.enableTransactions();
    fixture.factory.setAfterRollbackProcessor(new DefaultAfterRollbackProcessor<>());
    runListener(RecordListener.class, new IllegalStateException());
    assertThat(fixture.outputValues).containsExactly("order-0", "order-2");
  }

  @Test
  void recoversARecordAfterATimeoutWithoutASend() throws InterruptedException {
    configureForm(Form.SEEKING_HANDLER);
    runListener(RecordListener.class, createSendTimeout());
    assertThat(fixture.outputValues).isEqualTo(RECOVERED_OUTPUT);
  }

  /** The write is acknowledged, and a compensation may commit, before the listener rethrows. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void redeliversARecordWhoseSendWasAcknowledgedAfterItsTimeout(boolean commitsCompensation)
      throws InterruptedException {
    configureForm(Form.SEEKING_HANDLER);
    try (var producer = createMockedProducer();
        var compensator = createMockedProducer()) {
      onFailure =
          () -> {
            producer.beginTransaction();
            var unused = producer.send(new ProducerRecord<>("charges", "late"));
            producer.flush();
            if (commitsCompensation) {
              compensator.beginTransaction();
              unused = compensator.send(new ProducerRecord<>("audit", "timeout"));
              compensator.commitTransaction();
            }
            producer.abortTransaction();
          };
      runListener(RecordListener.class, createSendTimeout());
    }
    assertThat(fixture.outputValues).isEqualTo(ALL_OUTPUT);
  }

  @Test
  void recoversARecordAfterATimeoutThatFollowsItsCommit() throws InterruptedException {
    configureForm(Form.PLAIN_SEEKING_HANDLER);
    try (var producer = createMockedProducer()) {
      onFailure =
          () -> {
            producer.beginTransaction();
            var unused = producer.send(new ProducerRecord<>("charges", "committed"));
            producer.commitTransaction();
          };
      runListener(RecordListener.class, createSendTimeout());
    }
    assertThat(fixture.outputValues).isEqualTo(RECOVERED_OUTPUT);
  }

  private static SpringProducer<String, String> createMockedProducer() {
    var producer =
        new SpringProducer<>(
            Map.of("bootstrap.servers", "127.0.0.1:9092", "transactional.id", "checkout-0"),
            new StringSerializer(),
            new StringSerializer());
    // This replaces initTransactions, which would connect.
    new DirectFieldAccessor(producer).setPropertyValue("producer", new MockVerdictProducer<>());
    return producer;
  }

  @ParameterizedTest
  @CsvSource({"DISK_FULL, 3", "OVERLOADED, 3", "NOT_AUTHORIZED, 1"})
  void skipsNoRecordIfOpeningAProducerFails(ErrorCode error, int expectedCount)
      throws InterruptedException {
    try (var producer = new MockVerdictProducer<String, String>()) {
      producer.failNextResolve(error); // VerdictException has no public constructor.
      Throwable cause =
          catchThrowable(() -> producer.resolveOutcome(producer.beginTransaction().getHandle()));
      runListener(RecordListener.class, new KafkaException(cause));
    }
    assertThat(fixture.outputValues).isEqualTo(ALL_OUTPUT.subList(0, expectedCount));
  }

  static List<RuntimeException> listOtherFailures() {
    return List.of(
        new CannotCreateTransactionException("The database is down"),
        new TimeoutException("Another cluster is down"));
  }

  @ParameterizedTest
  @MethodSource("listOtherFailures")
  void recoversARecordAfterTheFailureOfAnotherSystem(RuntimeException failure)
      throws InterruptedException {
    configureForm(Form.PLAIN_SEEKING_HANDLER);
    runListener(RecordListener.class, failure);
    assertThat(fixture.outputValues).isEqualTo(RECOVERED_OUTPUT);
  }

  @Test
  void skipsNoRecordAfterAFencedSend() throws InterruptedException {
    configureForm(Form.TRANSACTIONAL);
    runListener(RecordListener.class, new ProducerFencedException("Fenced"));
    assertThat(fixture.outputValues).isEqualTo(ALL_OUTPUT);
  }

  @ParameterizedTest
  @EnumSource(names = {"TRANSACTIONAL", "RECOVERING_PROCESSOR"})
  void skipsNoRecordWhileNoTransactionBegins(Form form) throws InterruptedException {
    configureForm(form);
    fixture.beginFailure = failRepeatedly(new KafkaException("Refused"), FAILURE_COUNT);
    runListener(RecordListener.class, /* failure= */ null);
    assertThat(fixture.outputValues).isEqualTo(ALL_OUTPUT);
  }

  @ParameterizedTest
  @EnumSource(names = {"TRANSACTIONAL", "RETAINING_HANDLER"})
  void skipsNoRecordWhoseCommitAborts(Form form) throws InterruptedException {
    configureForm(form);
    fixture.commitFailure = () -> isFailing ? abort : null;
    runListener(RecordListener.class, /* failure= */ null);
    assertThat(fixture.outputValues).isEqualTo(ALL_OUTPUT);
  }

  @ParameterizedTest
  @EnumSource(names = {"SEEKING_HANDLER", "RETAINING_HANDLER", "RECOVERING_PROCESSOR"})
  void redeliversARecordWhoseRecoveryAborted(Form form) throws InterruptedException {
    configureForm(form);
    onRecovery = () -> fixture.commitFailure = failRepeatedly(abort, 1);
    runListener(RecordListener.class, new IllegalStateException());
    assertThat(fixture.outputValues).isEqualTo(ALL_OUTPUT);
  }

  /** The send aborts the listener's transaction, whether or not the listener waits for it. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void recoversUnwritableOutput(boolean isThrownByListener) throws InterruptedException {
    configureForm(Form.SEEKING_HANDLER);
    var failure = new TransactionAbortableException("Aborted", new InvalidRecordException("Large"));
    onFailure = () -> fixture.commitFailure = () -> failure;
    fixture.transactionManager.addListener(
        new TransactionExecutionListener() {
          @Override
          public void beforeBegin(TransactionExecution unused) {
            fixture.commitFailure = () -> null;
          }
        });
    runListener(RecordListener.class, isThrownByListener ? failure : null);
    assertThat(fixture.outputValues).isEqualTo(RECOVERED_OUTPUT);
  }

  @ParameterizedTest
  @EnumSource(names = {"SEEKING_HANDLER", "RETAINING_HANDLER"})
  void commitsARecoveryAlthoughTheContainersTransactionIsRollbackOnly(Form form)
      throws InterruptedException {
    configureForm(form);
    onFailure = this::markRollbackOnly;
    runListener(RecordListener.class, new IllegalStateException());
    assertThat(fixture.outputValues).isEqualTo(RECOVERED_OUTPUT);
    assertThat(fixture.transactionOffsets).containsExactly(1L, 2L, 3L);
  }

  @Test
  void keepsTheAttemptsOfAHandlerBeyondThoseOfTheProcessor() throws InterruptedException {
    fixture.enableTransactions();
    fixture.factory.setCommonErrorHandler(
        new DefaultErrorHandler(new FixedBackOff(0, FixedBackOff.UNLIMITED_ATTEMPTS)));
    runListener(RecordListener.class, new IllegalStateException());
    assertThat(fixture.outputValues).isEqualTo(ALL_OUTPUT);
  }

  @Test
  void passesAFailureThatTheHandlerRethrowsToTheProcessor() throws InterruptedException {
    configureForm(Form.RECOVERING_PROCESSOR);
    fixture.factory.setCommonErrorHandler(
        new CommonErrorHandler() {
          @Override
          public boolean handleOne(
              Exception failure,
              ConsumerRecord<?, ?> record,
              org.apache.kafka.clients.consumer.Consumer<?, ?> consumer,
              MessageListenerContainer container) {
            throw new IllegalStateException(failure);
          }
        });
    runListener(RecordListener.class, new IllegalStateException());
    assertThat(fixture.outputValues).isEqualTo(RECOVERED_OUTPUT);
  }

  @ParameterizedTest
  @EnumSource(names = {"TRANSACTIONAL", "RECOVERING_PROCESSOR"})
  void commitsABatchOnceAfterAnOutage(Form form) throws InterruptedException {
    configureForm(form);
    fixture.factory.getContainerProperties().setBatchRecoverAfterRollback(true);
    runListener(BatchListener.class, abort);
    assertThat(fixture.outputValues).isEqualTo(ALL_OUTPUT);
    assertThat(fixture.transactionOffsets).containsExactly(3L);
  }

  @Test
  void recoversABatchAlthoughTheContainersTransactionIsRollbackOnly() throws InterruptedException {
    configureForm(Form.RECOVERING_PROCESSOR);
    fixture.factory.getContainerProperties().setBatchRecoverAfterRollback(true);
    onFailure = this::markRollbackOnly;
    runListener(BatchListener.class, new IllegalStateException());
    assertThat(fixture.outputValues).containsExactly("dead-0", "dead-1", "dead-2");
    assertThat(fixture.transactionOffsets).containsExactly(3L);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, false"})
  void sendsOnlyARecordsOwnFailureToItsRetryTopic(boolean isOutage, boolean isCreatedLater)
      throws InterruptedException {
    fixture.enableTransactions();
    fixture.context.registerBean(
        RetryTopicSchedulerWrapper.class,
        () -> new RetryTopicSchedulerWrapper(new ThreadPoolTaskScheduler()));
    fixture.context.registerBean(
        RetryTopicListener.class,
        () -> new RetryTopicListener(createProcessor(isOutage ? abort : new ArithmeticException())),
        definition -> definition.setLazyInit(isCreatedLater));
    fixture.startContext();
    fixture.context.getBean(RetryTopicListener.class);
    fixture.waitForInputEnd();
    assertThat(fixture.outputValues).isEqualTo(ALL_OUTPUT); // A retry record has its input's value.
    assertThat(attemptCount).hasValue(isOutage ? FAILURE_COUNT + 1 : 1);
  }

  @Test
  void wrapsTheHandlerOfALaterCustomizer() throws InterruptedException {
    InitializingBean laterBean =
        () ->
            fixture.factory.setContainerCustomizer(
                container -> container.setCommonErrorHandler(new DefaultErrorHandler()));
    fixture.context.registerBean(
        "laterBean",
        InitializingBean.class,
        () -> laterBean,
        definition -> definition.setDependsOn("kafkaListenerContainerFactory"));
    runListener(RecordListener.class, abort);
    assertThat(fixture.outputValues).isEqualTo(ALL_OUTPUT);
  }

  @Test
  void stopsAtAFailingRecordAlthoughALaterBeanSetsTheCustomizer() throws InterruptedException {
    configureForm(Form.TRANSACTIONAL);
    InitializingBean laterBean = () -> fixture.factory.setContainerCustomizer(container -> {});
    fixture.context.registerBean(
        "laterBean",
        InitializingBean.class,
        () -> laterBean,
        definition -> definition.setDependsOn("kafkaListenerContainerFactory"));
    runListener(RecordListener.class, new IllegalStateException());
    assertStoppedAtSecondRecord();
  }

  @Test
  void skipsNoRecordInAConstructedContainerWithVerdictsProcessor() throws InterruptedException {
    var container = constructContainer(useVerdictProducers());
    container.setAfterRollbackProcessor(new VerdictAfterRollbackProcessor<>());
    runUntilInputEnd(container);
    assertThat(fixture.outputValues).isEqualTo(ALL_OUTPUT);
  }

  @Test
  void skipsNoRecordInAConstructedContainerWithTheDefaultProcessor() throws InterruptedException {
    assertStopsAtTheFirstRollback(constructContainer(useVerdictProducers()));
  }

  @Test
  void skipsNoRecordInAConstructedContainerThatRecoversWithoutARetry() throws InterruptedException {
    var container = constructContainer(useVerdictProducers());
    container.setAfterRollbackProcessor(
        new DefaultAfterRollbackProcessor<>(
            (record, failure) -> {},
            new FixedBackOff(0, 0),
            template,
            /* commitRecovered= */ true));
    assertStopsAtTheFirstRollback(container);
  }

  @Test
  void skipsNoRecordInAConstructedContainerOnTheFormerThreadOfAKnownOne()
      throws InterruptedException {
    var executor = new ThreadPoolTaskExecutor();
    executor.initialize();
    var container = constructContainer(useVerdictProducers());
    container.getContainerProperties().setListenerTaskExecutor(executor);
    var known = fixture.factory.createContainer("other");
    known.getContainerProperties().setGroupId("other");
    known.getContainerProperties().setListenerTaskExecutor(executor);
    known.setupMessageListener((MessageListener<?, ?>) record -> {});
    VerdictErrorHandler.installHandler(known);
    known.start();
    known.stop();

    assertStopsAtTheFirstRollback(container);
    executor.shutdown();
  }

  @Test
  void skipsNoRecordInAConstructedContainerWhoseProducerFactoryIsNoBean()
      throws InterruptedException {
    assertStopsAtTheFirstRollback(constructContainer(useProducers(fixture.verdictProducers)));
  }

  @Test
  void skipsNoRecordInAConstructedContainerWhoseProducerFactoryIsAnEarlyCopy()
      throws InterruptedException {
    useVerdictProducers();
    // The copy is of the base class. Its producer is replaced before it connects.
    fixture.verdictProducers.addPostProcessor(
        producer -> {
          producer.close();
          return fixture.createUninitializedProducer();
        });
    ProducerFactory<Object, Object> copy =
        fixture.verdictProducers.copyWithConfigurationOverride(
            Map.of(
                "bootstrap.servers", "127.0.0.1:9092",
                "key.serializer", StringSerializer.class,
                "value.serializer", StringSerializer.class));
    assertStopsAtTheFirstRollback(constructContainer(useProducers(copy)));
  }

  @Test
  void skipsNoRecordInAConstructedContainerWithoutTransactionsButWithTheHandler()
      throws InterruptedException {
    var container = constructContainer(/* transactionManager= */ null);
    VerdictErrorHandler.installHandler(container);
    runUntilInputEnd(container);
    assertThat(attemptCount).hasValue(FAILURE_COUNT + 1);
  }

  @Test
  @ExpectedToFail(
      value = "the starter reaches a container that is no bean only through its transactions",
      withExceptions = MultipleFailuresError.class)
  void skipsNoRecordInAConstructedContainerWithoutTransactions() throws InterruptedException {
    runUntilInputEnd(constructContainer(/* transactionManager= */ null));
    assertAll(() -> assertThat(attemptCount).hasValue(FAILURE_COUNT + 1));
  }

  private void runUntilInputEnd(MessageListenerContainer container) throws InterruptedException {
    container.start();
    fixture.waitForInputEnd();
    container.stop();
  }

  private void assertStopsAtTheFirstRollback(MessageListenerContainer container)
      throws InterruptedException {
    container.start();
    while (container.isRunning() && !fixture.outputValues.contains("order-2")) {
      Thread.sleep(10);
    }
    container.stop();
    assertThat(fixture.outputValues).containsExactly("order-0");
    assertThat(fixture.transactionOffsets).containsExactly(1L);
    assertThat(container.isInExpectedState()).isFalse();
  }

  @Test
  void leavesTheRollbacksOfAnUnmanagedListenerToSpring() throws InterruptedException {
    fixture.applicationProperties.put(ListenerForms.UNMANAGED_PROPERTY, LISTENER_ID);
    fixture.factory.getContainerProperties().setKafkaAwareTransactionManager(useVerdictProducers());
    runListener(RecordListener.class, abort);
    assertThat(fixture.outputValues).containsExactly("order-0", "order-2");
  }

  private ConcurrentMessageListenerContainer<Object, Object> constructContainer(
      @Nullable KafkaTransactionManager<Object, Object> transactionManager) {
    var properties = new ContainerProperties(TOPIC);
    properties.setGroupId(LISTENER_ID);
    properties.setKafkaAwareTransactionManager(transactionManager);
    properties.setMessageListener((MessageListener<?, ?>) createProcessor(abort)::accept);
    fixture.startContext();
    return new ConcurrentMessageListenerContainer<>(
        fixture.factory.getConsumerFactory(), properties);
  }

  private KafkaTransactionManager<Object, Object> useVerdictProducers() {
    fixture.context.registerBean(
        "guardedProducers", VerdictProducerFactory.class, () -> fixture.verdictProducers);
    return useProducers(fixture.verdictProducers);
  }

  private KafkaTransactionManager<Object, Object> useProducers(
      ProducerFactory<Object, Object> producers) {
    template = new KafkaTemplate<>(producers);
    return new KafkaTransactionManager<>(producers);
  }

  @Test
  void resolvesWithoutTimeoutInAListenerWithoutAGroupId() throws InterruptedException {
    List<Boolean> results = new CopyOnWriteArrayList<>();
    Map<String, Object> properties =
        Map.of("bootstrap.servers", "127.0.0.1:9092", "transactional.id", "checkout-0");
    // It does not connect before initTransactions.
    try (var producer =
        new SpringProducer<Object, Object>(
            properties, (topic, key) -> new byte[0], (topic, value) -> new byte[0])) {
      onFailure =
          () -> {
            KafkaUtils.clearConsumerGroupId();
            results.add(producer.resolvesWithoutTimeout());
          };
      runListener(RecordListener.class, new IllegalStateException());
    }
    assertThat(results).containsOnly(true);
  }

  private void assertStoppedAtSecondRecord() {
    assertThat(fixture.getContainer().isRunning()).isFalse();
    assertThat(fixture.getContainer().isInExpectedState()).isFalse();
    assertThat(fixture.outputValues).containsExactly("order-0");
    assertThat(fixture.transactionOffsets).isSubsetOf(1L);
    assertThat(fixture.consumerCommitOffsets).isSubsetOf(1L);
  }

  private void configureForm(Form form) {
    if (form.isTransactional) {
      fixture.enableTransactions();
    }
    var backOff = new FixedBackOff(0, 1);
    if (form == Form.RECOVERING_PROCESSOR) {
      fixture.factory.setAfterRollbackProcessor(
          new DefaultAfterRollbackProcessor<>(
              this::sendDeadLetter, backOff, fixture.template, /* commitRecovered= */ true));
    } else if (form.hasRecoverer) {
      var handler = new DefaultErrorHandler(this::sendDeadLetter, backOff);
      handler.setSeekAfterError(form == Form.SEEKING_HANDLER || form == Form.PLAIN_SEEKING_HANDLER);
      fixture.factory.setCommonErrorHandler(handler);
    }
  }

  private void sendDeadLetter(ConsumerRecord<?, ?> record, Exception failure) {
    onRecovery.run();
    runInTransaction(() -> fixture.template.send("dead-letters", "dead-" + record.offset()).join());
  }

  /** Has the effect of an exception in a {@code @Transactional} method. */
  private void markRollbackOnly() {
    new TransactionTemplate(fixture.transactionManager)
        .executeWithoutResult(TransactionStatus::setRollbackOnly);
  }

  private void runInTransaction(Runnable action) {
    if (template.inTransaction()) {
      action.run();
    } else {
      new TransactionTemplate(fixture.transactionManager)
          .executeWithoutResult(status -> action.run());
    }
  }

  private void runListener(Class<?> listenerClass, @Nullable RuntimeException failure)
      throws InterruptedException {
    fixture.context.registerBean(listenerClass, createProcessor(failure));
    fixture.startContext();
    fixture.waitForInputEnd();
  }

  /** A failing call has sent its output, which must never commit. */
  private Consumer<ConsumerRecord<?, ?>> createProcessor(@Nullable RuntimeException failure) {
    return record ->
        runInTransaction(
            () -> {
              template.send("charges", record.value()).join();
              isFailing = record.offset() == 1 && attemptCount.incrementAndGet() <= FAILURE_COUNT;
              if (isFailing) {
                onFailure.run();
                if (failure != null) {
                  throw failure;
                }
              }
            });
  }

  private static Supplier<@Nullable RuntimeException> failRepeatedly(
      RuntimeException failure, int failureCount) {
    AtomicInteger callCount = new AtomicInteger();
    return () -> callCount.incrementAndGet() <= failureCount ? failure : null;
  }

  private static RuntimeException createSendTimeout() {
    return new CompletionException(new java.util.concurrent.TimeoutException());
  }
}
