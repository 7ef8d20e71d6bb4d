package com.example;

import io.verdict.client.kafka.VerdictKafkaProducer;
import java.io.InputStream;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Commits with each codec through Kafka's interface. Its argument is a file of client properties.
 */
public final class KafkaCheckout {
  public static void main(String[] arguments) throws Exception {
    for (Method method : VerdictKafkaProducer.class.getMethods()) {
      if (Modifier.isAbstract(method.getModifiers())) {
        throw new AssertionError("Not implemented: " + method);
      }
    }
    if (System.getProperty("os.name").equals("Linux")) {
      io.verdict.shaded.io.netty.channel.epoll.Epoll.ensureAvailability();
    }
    Properties properties = new Properties();
    try (InputStream input = Files.newInputStream(Path.of(arguments[0]))) {
      properties.load(input);
    }
    properties.put("transactional.id", "checkout");
    properties.put("key.serializer", StringSerializer.class.getName());
    properties.put("value.serializer", StringSerializer.class.getName());
    for (String codec : List.of("gzip", "snappy", "lz4", "zstd")) {
      properties.put("compression.type", codec);
      try (Producer<String, String> producer = new VerdictKafkaProducer<>(properties)) {
        producer.initTransactions();
        producer.beginTransaction();
        producer.send(new ProducerRecord<>("compressed", "x".repeat(1_000))).get();
        producer.sendOffsetsToTransaction(
            Map.of(new TopicPartition("orders", 0), new OffsetAndMetadata(1)),
            new ConsumerGroupMetadata("checkout"));
        producer.commitTransaction();
      }
    }
  }
}
