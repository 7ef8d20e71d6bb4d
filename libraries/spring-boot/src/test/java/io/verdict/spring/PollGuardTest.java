package io.verdict.spring;

import static io.verdict.spring.ListenerFixture.LISTENER_ID;
import static io.verdict.spring.ListenerFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.core.ConsumerFactory;
import org.springframework.kafka.listener.ConsumerAwareRebalanceListener;
import org.springframework.kafka.listener.KafkaMessageListenerContainer42;

/** An exception outside the listener stops the container if it may have dropped polled records. */
class PollGuardTest {
  private final ListenerFixture fixture = new ListenerFixture();

  static class OrderListener {
    @KafkaListener(id = LISTENER_ID, topics = TOPIC)
    void processOrder(String order) {}
  }

  static class BatchListener {
    @KafkaListener(id = LISTENER_ID, topics = TOPIC, batch = "true")
    void processOrders(List<String> orders) {}
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @ParameterizedTest(name = "fixesOffsets={0}")
  @ValueSource(booleans = {false, true})
  void stopsAtTheRecordOfAFailedInterceptor(boolean fixesOffsets) throws InterruptedException {
    fixture.enableTransactions();
    fixture.factory.getContainerProperties().setFixTxOffsets(fixesOffsets);
    fixture.factory.setRecordInterceptor(
        (record, consumer) -> {
          if (record.offset() == 1) {
            throw new TimeoutException("The interceptor's own send has failed");
          }
          return record;
        });

    runListener(OrderListener.class);

    assertThat(fixture.getContainer().isRunning()).isFalse();
    fixture.waitForConsumerStop();
    assertThat(fixture.transactionOffsets).containsOnly(1L);
  }

  @ParameterizedTest
  @ValueSource(classes = {OrderListener.class, BatchListener.class})
  void stopsIfAPollFailsWithAnExceptionOfTheApplication(Class<?> listenerClass)
      throws InterruptedException {
    fixture.enableTransactions();
    fixture.pollFailure = failOnce(new IllegalStateException("The deserializer has failed"));

    runListener(listenerClass);

    assertThat(fixture.getContainer().isRunning()).isFalse();
    assertThat(fixture.transactionOffsets).isEmpty();
  }

  @ParameterizedTest(name = "isError={0}")
  @ValueSource(booleans = {false, true})
  void commitsNoUnprocessedRecordWhenItStopsWithFixTxOffsets(boolean isError)
      throws InterruptedException {
    fixture.enableTransactions();
    fixture.factory.getContainerProperties().setFixTxOffsets(true);
    fixture.factory.getContainerProperties().setStopImmediate(true);
    fixture.factory.setRecordInterceptor(
        (record, consumer) -> {
          if (!isError) {
            fixture.getContainer().stop(() -> {});
          } else if (record.offset() == 1) {
            throw new NoClassDefFoundError("Tenant");
          }
          return record;
        });

    runListener(OrderListener.class);

    fixture.waitForConsumerStop();
    assertThat(fixture.transactionOffsets).containsOnly(1L);
  }

  @ParameterizedTest(name = "isOfPoll={0}")
  @ValueSource(booleans = {false, true})
  void retriesAnAuthorizationOnlyIfAPollHasFailed(boolean isOfPoll) throws InterruptedException {
    fixture.enableTransactions();
    fixture.factory.getContainerProperties().setAuthExceptionRetryInterval(Duration.ofMillis(1));
    var denial = new AuthorizationException("Denied");
    if (isOfPoll) {
      fixture.pollFailure = failOnce(denial);
    } else {
      fixture.factory.setRecordInterceptor(
          (record, consumer) -> {
            throw denial;
          });
    }

    runListener(OrderListener.class);

    assertThat(fixture.getContainer().isRunning()).isEqualTo(isOfPoll);
  }

  @Test
  void continuesIfAPollTimesOut() throws InterruptedException {
    fixture.enableTransactions();
    fixture.pollFailure = failOnce(new TimeoutException("No position is known"));

    runListener(OrderListener.class);

    assertThat(fixture.getContainer().isRunning()).isTrue();
  }

  /** Whether it stops or rewinds depends on the release of Spring Kafka. */
  @Test
  void dropsNoPollIfAPositionTimesOutAfterIt() throws InterruptedException {
    fixture.enableTransactions();
    fixture.factory.getContainerProperties().setFixTxOffsets(true);
    fixture.positionFailure = failOnce(new TimeoutException("The partition is offline"));

    runListener(OrderListener.class);

    assertThat(fixture.transactionOffsets)
        .isEqualTo(fixture.getContainer().isRunning() ? List.of(1L, 2L, 3L) : List.of());
  }

  @ParameterizedTest(name = "isProcessed={0}")
  @ValueSource(booleans = {false, true})
  void rewindsOnlyAnUnprocessedPollIfAPositionTimesOut(boolean isProcessed) {
    fixture.startContext();
    var container = fixture.factory.createContainer(TOPIC);
    var factory =
        (ConsumerFactory<?, ?>)
            new DirectFieldAccessor(container).getPropertyValue("consumerFactory");
    Consumer<?, ?> consumer = factory.createConsumer();
    consumer.subscribe(List.of(TOPIC), new ConsumerAwareRebalanceListener() {});
    var poller = new KafkaMessageListenerContainer42(consumer);
    if (isProcessed) {
      poller.doPoll();
      consumer.wakeup();
    }
    fixture.positionFailure = failOnce(new TimeoutException("The partition is offline"));

    assertThatThrownBy(poller::doPoll).isInstanceOf(TimeoutException.class);

    assertThat(consumer.position(new TopicPartition(TOPIC, 0))).isEqualTo(isProcessed ? 3 : 0);
  }

  private static Supplier<@Nullable RuntimeException> failOnce(RuntimeException failure) {
    AtomicBoolean hasFailed = new AtomicBoolean();
    return () -> hasFailed.getAndSet(true) ? null : failure;
  }

  private void runListener(Class<?> listenerClass) throws InterruptedException {
    fixture.context.register(listenerClass);
    fixture.startContext();
    fixture.waitForInputEnd();
  }
}
