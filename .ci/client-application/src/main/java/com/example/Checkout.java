package com.example;

import io.verdict.client.Outcome;
import io.verdict.client.VerdictProducer;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** The README's example. Its argument is the bootstrap server. */
public final class Checkout {
  public static void main(String[] arguments) {
    Map<String, String> properties = Map.of("bootstrap.servers", arguments[0]);
    try (VerdictProducer<String, String> producer =
        VerdictProducer.open(properties, new StringSerializer(), new StringSerializer())) {
      Outcome outcome =
          producer.commitRecords(
              "order-1842",
              List.of(
                  new ProducerRecord<>("orders", "order-1842", "2 x sku-7"),
                  new ProducerRecord<>("stock", "sku-7", "-2"),
                  new ProducerRecord<>("audit", "order-1842", "checkout")));
      String reply =
          outcome.match(
              committed -> "confirmed",
              aborted -> "cancelled",
              unknown -> "pending: " + unknown.handle());
      System.out.println(reply);
    }
  }
}
