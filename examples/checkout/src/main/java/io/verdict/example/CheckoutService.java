package io.verdict.example;

import io.verdict.client.VerdictProducer;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** One checkout instance. It keeps no state: the order id is the idempotency key. */
public final class CheckoutService {
  private CheckoutService() {}

  /** Arguments: bootstrap servers, port. */
  public static void main(String[] arguments) throws IOException {
    VerdictProducer<String, String> producer =
        VerdictProducer.open(
            Map.of("bootstrap.servers", arguments[0]),
            new StringSerializer(),
            new StringSerializer());
    Http.startServer(Integer.parseInt(arguments[1]), orderId -> commitOrder(producer, orderId));
  }

  private static int commitOrder(VerdictProducer<String, String> producer, String orderId) {
    List<ProducerRecord<String, String>> records =
        List.of(
            new ProducerRecord<>("orders", orderId, "1 x sku-7"),
            new ProducerRecord<>("stock", "sku-7", "-1"),
            new ProducerRecord<>("audit", orderId, "checkout"));
    return producer
        .commitRecords("order:" + orderId, records)
        .match(committed -> Http.OK, aborted -> Http.CANCELLED, unknown -> Http.PENDING);
  }
}
