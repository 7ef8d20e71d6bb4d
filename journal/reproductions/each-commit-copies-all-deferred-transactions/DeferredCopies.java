import io.verdict.client.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;

/** One producer commits its flushed transactions in order over 30 s, while another commits ten orders per second. */
public final class DeferredCopies {
  public static void main(String[] arguments) throws Exception {
    Map<String, Object> properties = Map.of("bootstrap.servers", arguments[0]);
    int transactionCount = arguments[1].equals("1") ? 20 : 200;
    TopicPartition partition = new TopicPartition("orders", 0);
    try (VerdictAdmin admin = VerdictAdmin.open(properties)) {
      admin.createTopic(partition.topic(), 1, Map.of());
    }
    var slowProducer = VerdictProducer.open(properties, new StringSerializer(), new StringSerializer());
    var orderProducer = VerdictProducer.open(properties, new StringSerializer(), new StringSerializer());
    var consumer = new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer());
    consumer.assign(List.of(partition));
    consumer.seek(partition, 0);
    consumer.poll(Duration.ofSeconds(2));

    List<Transaction> transactions = new ArrayList<>();
    for (int index = 0; index < transactionCount; index++) {
      Transaction transaction = slowProducer.beginTransaction();
      slowProducer.sendRecord(transaction, new ProducerRecord<>(partition.topic(), "slow", "x".repeat(1000)));
      slowProducer.flushTransaction(transaction);
      transactions.add(transaction);
    }
    AtomicLong orderCount = new AtomicLong();
    ScheduledExecutorService executor = Executors.newScheduledThreadPool(2);
    executor.scheduleAtFixedRate(() -> orderProducer.commitRecords("order-" + orderCount.incrementAndGet(),
        List.of(new ProducerRecord<>(partition.topic(), "order", Long.toString(System.nanoTime())))), 0, 100, TimeUnit.MILLISECONDS);
    Future<Integer> committedCount = executor.submit(() -> {
      int count = 0;
      for (Transaction transaction : transactions) {
        Thread.sleep(30_000 / transactionCount);
        count += slowProducer.commitTransaction(transaction) instanceof Committed ? 1 : 0;
      }
      Thread.sleep(2_000);
      return count;
    });
    long maxDelayMillis = 0;
    while (!committedCount.isDone()) {
      for (var record : consumer.poll(Duration.ofMillis(100))) {
        if (record.key().equals("order")) maxDelayMillis = Math.max(maxDelayMillis, (System.nanoTime() - Long.parseLong(record.value())) / 1_000_000);
      }
    }
    System.out.printf("%d of %d slow transactions committed, and took about %d offsets%n",
        committedCount.get(), transactionCount, consumer.position(partition) - orderCount.get());
    System.out.println("Expected: readers pass the slow transactions, or those are aborted after 10 s");
    System.out.println("Observed: " + (maxDelayMillis > 12_000 ? "blocked" : "passed") + ", with a longest delivery of " + maxDelayMillis + " ms");
    System.exit(0);
  }
}
