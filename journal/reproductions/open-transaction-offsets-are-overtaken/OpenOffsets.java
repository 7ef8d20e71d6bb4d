import io.verdict.client.*;
import java.time.Duration;
import java.util.*;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;

/** Handles two polls in overlapping transactions. Arguments: servers, CONTROL. */
public class OpenOffsets {
  public static void main(String[] arguments) {
    Map<String, Object> properties = Map.of("bootstrap.servers", arguments[0], "group.id", "audit",
        "enable.auto.commit", false, "auto.offset.reset", "earliest", "max.poll.records", 10);
    try (var producer = VerdictProducer.open(
            Map.of("bootstrap.servers", arguments[0]), new StringSerializer(), new StringSerializer());
        var consumer = new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
      producer.commitRecords("input",
          IntStream.range(0, 20).mapToObj(index -> new ProducerRecord<>("orders", "key", "order-" + index)).toList());
      consumer.subscribe(List.of("orders"));
      Transaction first = beginCopy(consumer, producer);
      Transaction second = beginCopy(consumer, producer);
      if (arguments[1].equals("1")) {
        producer.commitTransaction(first);
      }
      System.out.println("Second transaction: " + producer.commitTransaction(second).getClass().getSimpleName());
      System.out.println("First transaction: " + producer.abortTransaction(first).getClass().getSimpleName());
      OffsetAndMetadata stored = consumer.committed(consumer.assignment()).get(new TopicPartition("orders", 0));
      System.out.println("OFFSET " + (stored == null ? 0 : stored.offset()));
    }
  }

  static Transaction beginCopy(Consumer<String, String> consumer, VerdictProducer<String, String> producer) {
    ConsumerRecords<String, String> input;
    do {
      input = consumer.poll(Duration.ofSeconds(1));
    } while (input.isEmpty());
    Transaction transaction = producer.beginTransaction();
    input.forEach(order -> producer.sendRecord(transaction, new ProducerRecord<>("audit", order.value())));
    producer.sendOffsetsToTransaction(transaction, input.nextOffsets(), consumer.groupMetadata());
    return transaction;
  }
}
