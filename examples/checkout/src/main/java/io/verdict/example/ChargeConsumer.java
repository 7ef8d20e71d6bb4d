package io.verdict.example;

import io.verdict.client.Committed;
import io.verdict.client.OutcomeProducer;
import io.verdict.client.VerdictProducer;
import io.verdict.client.consumer.AsyncRecordHandler;
import io.verdict.client.consumer.AtMostOnceConsumer;
import io.verdict.client.consumer.CallNotSentException;
import io.verdict.client.consumer.ReconciliationCause;
import java.net.ConnectException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Charges each order at most once, and lists the orders whose charge is in doubt. Any other failure
 * ends the process; its successor continues from the stored completions.
 */
public record ChargeConsumer(OutcomeProducer<String, String> producer, int paymentPort)
    implements AsyncRecordHandler<String, String> {
  private static final int MAX_IN_FLIGHT_COUNT = 100;

  /** Arguments: bootstrap servers, the payment service's port, a name for this instance. */
  public static void main(String[] arguments) {
    Map<String, Object> properties =
        Map.ofEntries(
            Map.entry("bootstrap.servers", arguments[0]),
            Map.entry("group.id", "charges"),
            Map.entry("group.instance.id", arguments[2]),
            Map.entry("key.deserializer", StringDeserializer.class),
            Map.entry("value.deserializer", StringDeserializer.class));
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
                MAX_IN_FLIGHT_COUNT)) {
      while (true) {
        consumer.processRecords(Duration.ofSeconds(1));
      }
    }
  }

  @Override
  public String getIdempotencyKey(ConsumerRecord<String, String> order) {
    return "charge:" + order.key();
  }

  @Override
  public CompletionStage<?> processRecord(ConsumerRecord<String, String> order) {
    return Http.postOrder(paymentPort, order.key())
        .handle(
            (status, failure) -> {
              if (failure != null && failure.getCause() instanceof ConnectException refusal) {
                throw new CallNotSentException("The payment service is down", refusal);
              } else if (failure != null) {
                throw new CompletionException(failure); // The service may have charged the order.
              } else if (status != Http.OK) {
                throw new IllegalStateException("The payment service answered with " + status);
              }
              return status;
            });
  }

  @Override
  public CompletionStage<?> reconcileRecord(
      ConsumerRecord<String, String> order, ReconciliationCause cause) {
    return producer
        .commitRecordsAsync(
            "reconcile:" + order.key(),
            List.of(new ProducerRecord<>("reconciliation", order.key(), cause.reason().name())))
        .thenAccept(
            outcome -> {
              if (!(outcome instanceof Committed)) {
                throw new IllegalStateException(order.key() + " may not be listed yet: " + outcome);
              }
            });
  }
}
