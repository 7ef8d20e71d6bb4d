package io.verdict.example;

import io.verdict.client.Committed;
import io.verdict.client.Outcome;
import io.verdict.client.OutcomeProducer;
import io.verdict.client.VerdictProducer;
import io.verdict.client.consumer.AtMostOnceConsumer;
import io.verdict.client.consumer.ReconciliationCause;
import io.verdict.client.consumer.RecordHandler;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Charges each order at most once, and lists the orders whose charge is in doubt. Any failure ends
 * the process; its successor continues from the committed offsets.
 */
public record ChargeConsumer(OutcomeProducer<String, String> producer, int paymentPort)
    implements RecordHandler<String, String> {
  private static final int THREAD_COUNT = 100;

  /** Arguments: bootstrap servers, the payment service's port, a name for this instance. */
  public static void main(String[] arguments) {
    Map<String, Object> properties =
        Map.ofEntries(
            Map.entry("bootstrap.servers", arguments[0]),
            Map.entry("group.id", "charges"),
            Map.entry("group.instance.id", arguments[2]),
            Map.entry("key.deserializer", StringDeserializer.class),
            Map.entry("value.deserializer", StringDeserializer.class),
            Map.entry("max.poll.records", THREAD_COUNT));
    ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT);
    try (VerdictProducer<String, String> producer =
            VerdictProducer.open(
                Map.of("bootstrap.servers", arguments[0]),
                new StringSerializer(),
                new StringSerializer());
        AtMostOnceConsumer<String, String> consumer =
            AtMostOnceConsumer.open(
                properties,
                List.of("orders"),
                new ChargeConsumer(producer, Integer.parseInt(arguments[1])),
                threads)) {
      while (true) {
        consumer.processRecords(Duration.ofSeconds(1));
      }
    } finally {
      threads.shutdown();
    }
  }

  @Override
  public String getIdempotencyKey(ConsumerRecord<String, String> order) {
    return "charge:" + order.key();
  }

  @Override
  public void processRecord(ConsumerRecord<String, String> order) throws IOException {
    int status = Http.postOrder(paymentPort, order.key());
    if (status != Http.OK) {
      throw new IOException("The payment service answered with status " + status);
    }
  }

  @Override
  public void reconcileRecord(ConsumerRecord<String, String> order, ReconciliationCause cause)
      throws IOException {
    Outcome outcome =
        producer.commitRecords(
            "reconcile:" + order.key(),
            List.of(new ProducerRecord<>("reconciliation", order.key(), cause.reason().name())));
    if (!(outcome instanceof Committed)) {
      throw new IOException("Order " + order.key() + " may not be listed yet: " + outcome);
    }
  }
}
