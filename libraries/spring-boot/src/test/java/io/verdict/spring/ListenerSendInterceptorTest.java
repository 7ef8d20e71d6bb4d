package io.verdict.spring;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.MockVerdictProducer;
import io.verdict.spring.ListenerErrorHandlerTest.RecordListener;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.springframework.kafka.core.KafkaTemplate;

/**
 * A listener sends outside a transaction and ignores the result. Its second record's send fails.
 */
class ListenerSendInterceptorTest {
  private final ListenerFixture fixture = new ListenerFixture();
  private final List<String> writtenValues = new CopyOnWriteArrayList<>();
  private final AtomicInteger attemptCount = new AtomicInteger();
  private boolean isTemplateBean;

  /** The address of the producer that the factory creates before the mock replaces it. */
  private final ServerSocket idleServer = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());

  ListenerSendInterceptorTest() throws IOException {}

  @AfterEach
  void closeFixture() throws IOException {
    fixture.close();
    idleServer.close();
  }

  @Test
  void stopsAtAForbiddenTopicWithoutCommittingTheOffset() throws InterruptedException {
    runListener(new TopicAuthorizationException("Forbidden"));

    assertThat(fixture.consumerCommitOffsets).allMatch(offset -> offset <= 1);
    assertThat(writtenValues).containsExactly("order-0");
  }

  @Test
  void skipsNoRecordAfterMoreTimeoutsThanSpringAllows() throws InterruptedException {
    runListener(new TimeoutException("delivery.timeout.ms has elapsed"));

    assertThat(writtenValues).containsExactly("order-0", "order-1", "order-2");
  }

  @Test
  void skipsNoRecordBesideANativeProducerWithoutTransactions() throws InterruptedException {
    fixture.producerProperties.clear();
    isTemplateBean = true;
    fixture.context.registerBean(MockVerdictProducer.class);

    runListener(new TimeoutException("delivery.timeout.ms has elapsed"));

    assertThat(writtenValues).containsExactly("order-0", "order-1", "order-2");
  }

  private void runListener(RuntimeException failure) throws InterruptedException {
    Map<String, Object> properties = new HashMap<>(fixture.producerProperties);
    properties.put("bootstrap.servers", "127.0.0.1:" + idleServer.getLocalPort());
    properties.put("enable.idempotence", false);
    var producers =
        new VerdictProducerFactory<>(properties, new StringSerializer(), new StringSerializer());
    producers.addPostProcessor(
        unusedProducer -> {
          unusedProducer.close(Duration.ZERO);
          return createProducer(failure);
        });
    KafkaTemplate<String, String> template = new KafkaTemplate<>(producers);
    template.setAllowNonTransactional(true);
    if (isTemplateBean) {
      fixture.context.registerBean("chargeTemplate", KafkaTemplate.class, () -> template);
    }
    fixture.context.registerBean(
        RecordListener.class,
        () ->
            new RecordListener(
                record -> {
                  var unused = template.send("charges", String.valueOf(record.value()));
                }));
    fixture.startContext();
    fixture.waitForInputEnd();
  }

  /** Like Kafka's producer, it completes a send after the call has returned. */
  private Producer<String, String> createProducer(RuntimeException failure) {
    return new MockProducer<>(false, null, new StringSerializer(), new StringSerializer()) {
      @Override
      public synchronized Future<RecordMetadata> send(
          ProducerRecord<String, String> record, Callback callback) {
        Future<RecordMetadata> send = super.send(record, callback);
        CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS)
            .execute(
                () -> {
                  if (record.value().equals("order-1") && attemptCount.incrementAndGet() <= 12) {
                    errorNext(failure);
                  } else {
                    writtenValues.add(record.value());
                    completeNext();
                  }
                });
        return send;
      }
    };
  }
}
