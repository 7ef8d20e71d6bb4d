package com.example;

import io.verdict.client.consumer.AtMostOnceConsumer;
import io.verdict.client.consumer.ReconciliationCause;
import io.verdict.client.consumer.RecordHandler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Processes the first poll of topic orders. Its arguments are the bootstrap server and a group. */
public record Charge(String groupId) implements RecordHandler<String, String> {
  public static void main(String[] arguments) {
    Map<String, Object> properties =
        Map.of(
            "bootstrap.servers", arguments[0],
            "group.id", arguments[1],
            "key.deserializer", StringDeserializer.class,
            "value.deserializer", StringDeserializer.class);
    try (AtMostOnceConsumer<String, String> consumer =
        AtMostOnceConsumer.open(
            properties, List.of("orders"), new Charge(arguments[1]), Runnable::run)) {
      while (consumer.processRecords(Duration.ofSeconds(1)) == 0) {}
    }
  }

  @Override
  public String getIdempotencyKey(ConsumerRecord<String, String> record) {
    return groupId + ":" + record.key();
  }

  @Override
  public void processRecord(ConsumerRecord<String, String> record) {
    System.out.println("charged " + record.key());
  }

  @Override
  public void reconcileRecord(ConsumerRecord<String, String> record, ReconciliationCause cause) {
    System.out.println("reconciled " + record.key() + ": " + cause);
  }
}
