import io.verdict.client.Committed;
import io.verdict.client.Outcome;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictProducer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** The manual's loop, whose own code throws once. Arguments: servers, CONTROL, and the duration in seconds. */
public class CopyOrders {
  public static void main(String[] arguments) {
    var consumer = new KafkaConsumer<>(Map.of("bootstrap.servers", arguments[0], "group.id", "audit",
        "auto.offset.reset", "earliest", "enable.auto.commit", false), new StringDeserializer(), new StringDeserializer());
    var producer = VerdictProducer.open(Map.of("bootstrap.servers", arguments[0]), new StringSerializer(), new StringSerializer());
    consumer.subscribe(List.of("orders"));
    long startMillis = System.currentTimeMillis();
    int attemptCount = 0;
    while (System.currentTimeMillis() - startMillis < Long.parseLong(arguments[2]) * 1_000) {
      var input = consumer.poll(Duration.ofSeconds(1));
      var group = consumer.groupMetadata();
      if (input.isEmpty()) {
        continue;
      }
      try {
        Transaction transaction = producer.beginTransaction();
        producer.sendOffsetsToTransaction(transaction, input.nextOffsets(), group);
        if (attemptCount++ == 0 && !arguments[1].equals("1")) {
          throw new IllegalStateException("The price service is unavailable");
        }
        input.forEach(order -> producer.sendRecord(transaction, new ProducerRecord<>("audit", order.value())));
        Outcome outcome = producer.commitTransaction(transaction);
        System.out.printf("After %d ms, attempt %d: %s%n", System.currentTimeMillis() - startMillis, attemptCount, outcome);
        if (outcome instanceof Committed) {
          System.exit(0);
        }
      } catch (IllegalStateException failure) {
        System.out.println(failure.getMessage());
      }
      consumer.unsubscribe();
      consumer.subscribe(List.of("orders"));
    }
    System.exit(1);
  }
}
