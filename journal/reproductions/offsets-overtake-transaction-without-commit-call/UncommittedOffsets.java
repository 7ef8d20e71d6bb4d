import io.verdict.client.*;
import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;

/** Gives two transactions the offsets of consecutive polls, and commits the later transaction first. */
public final class UncommittedOffsets {
  static final int POLL_SIZE = 10;

  public static void main(String[] arguments) {
    boolean isControl = arguments[1].equals("1");
    int failureCount = runRound(arguments[0], "abort", isControl) + runRound(arguments[0], "commit", isControl);
    System.out.println("Expected: no round skips input or moves the group offset backwards");
    System.out.println("Observed: " + failureCount + " of 2 rounds failed");
  }

  /** {@code ending} is the call that ends the earlier transaction. Returns 1 on a violation. */
  static int runRound(String bootstrapServers, String ending, boolean isControl) {
    Map<String, Object> properties = Map.of("bootstrap.servers", bootstrapServers);
    TopicPartition input = new TopicPartition(ending + "-input", 0), output = new TopicPartition(ending + "-output", 0);
    try (VerdictAdmin admin = VerdictAdmin.open(properties);
        var producer = VerdictProducer.open(properties, new StringSerializer(), new StringSerializer());
        var consumer = new KafkaConsumer<>(Map.<String, Object>of("bootstrap.servers", bootstrapServers, "group.id", ending, "enable.auto.commit", false,
            "auto.offset.reset", "earliest", "max.poll.records", POLL_SIZE), new StringDeserializer(), new StringDeserializer())) {
      admin.createTopic(input.topic(), 1, Map.of());
      admin.createTopic(output.topic(), 1, Map.of());
      if (!(producer.commitRecords(ending, Collections.nCopies(2 * POLL_SIZE, new ProducerRecord<>(input.topic(), "order"))) instanceof Committed)) System.exit(2);
      consumer.subscribe(List.of(input.topic()));
      List<Transaction> transactions = new ArrayList<>();
      while (transactions.size() < 2) {
        ConsumerRecords<String, String> polled = consumer.poll(Duration.ofMillis(200));
        if (polled.isEmpty()) continue;
        Transaction transaction = producer.beginTransaction();
        polled.forEach(record -> producer.sendRecord(transaction, new ProducerRecord<>(output.topic(), record.value())));
        producer.sendOffsetsToTransaction(transaction, polled.nextOffsets(), consumer.groupMetadata());
        transactions.add(transaction);
      }
      if (isControl) producer.commitTransactionAsync(transactions.get(0));
      Outcome later = producer.commitTransaction(transactions.get(1));
      Outcome earlier = ending.equals("abort") ? producer.abortTransaction(transactions.get(0)) : producer.commitTransaction(transactions.get(0));
      OffsetAndMetadata committed = consumer.committed(Set.of(input)).get(input);
      long groupOffset = committed == null ? 0 : committed.offset();
      int outputCount = (later instanceof Committed ? POLL_SIZE : 0) + (earlier instanceof Committed ? POLL_SIZE : 0);
      System.out.printf("%s: later=%s, earlier=%s, groupOffset=%d, committed output records=%d%n",
          ending, later.getClass().getSimpleName(), earlier.getClass().getSimpleName(), groupOffset, outputCount);
      return groupOffset == outputCount ? 0 : 1;
    }
  }
}
