import io.verdict.client.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;

/** In each transaction, one thread sends a record while another commits. Another transaction has exhausted buffer.memory. */
public final class DroppedRecord {
  static final int ROUND_COUNT = 300;

  public static void main(String[] arguments) throws Exception {
    Map<String, Object> properties = Map.of("bootstrap.servers", arguments[0]);
    TopicPartition partition = new TopicPartition(arguments[2], 0);
    try (VerdictAdmin admin = VerdictAdmin.open(properties)) {
      admin.createTopic(partition.topic(), 1, Map.of());
    }
    var producer = VerdictProducer.open(Map.of("bootstrap.servers", arguments[0], "buffer.memory", 100_000), new StringSerializer(), new StringSerializer());
    ExecutorService executor = Executors.newCachedThreadPool();
    Set<String> confirmedKeys = ConcurrentHashMap.newKeySet();
    for (int round = 0; round < ROUND_COUNT; round++) runRound(producer, executor, partition.topic(), confirmedKeys);
    // Another transaction holds the memory, except in the control.
    producer.sendRecord(producer.beginTransaction(), new ProducerRecord<>(partition.topic(), "x".repeat(arguments[1].equals("1") ? 1 : 99_500)));
    for (int round = 0; round < ROUND_COUNT; round++) runRound(producer, executor, partition.topic(), confirmedKeys);

    int confirmedCount = confirmedKeys.size();
    Thread.sleep(1_000);
    var consumer = new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer());
    consumer.assign(List.of(partition));
    consumer.seek(partition, 0);
    for (long endOffset = consumer.endOffsets(List.of(partition), Duration.ofSeconds(30)).get(partition); consumer.position(partition) < endOffset; ) {
      consumer.poll(Duration.ofMillis(200)).forEach(record -> confirmedKeys.remove(record.key()));
    }
    System.out.printf("Observed: %d of %d records that sendRecord accepted into a committed transaction are missing%n", confirmedKeys.size(), confirmedCount);
    System.exit(0);
  }

  /** Adds the key of each record whose sendRecord returned normally and whose transaction committed to {@code confirmedKeys}. */
  static void runRound(VerdictProducer<String, String> producer, ExecutorService executor, String topic, Set<String> confirmedKeys) throws Exception {
    Transaction transaction = producer.beginTransaction();
    var record = new ProducerRecord<>(topic, transaction.getHandle().toString(), "x".repeat(500));
    Thread sender = Thread.currentThread();
    AtomicBoolean isCommitterRunning = new AtomicBoolean(), hasSendEnded = new AtomicBoolean();
    Future<Outcome> outcome = executor.submit(() -> {
      isCommitterRunning.set(true);
      // The commit starts shortly after the send has stopped waiting for memory.
      while (!hasSendEnded.get() && sender.getState() != Thread.State.TIMED_WAITING) Thread.onSpinWait();
      while (!hasSendEnded.get() && sender.getState() == Thread.State.TIMED_WAITING) Thread.onSpinWait();
      for (long endNanos = System.nanoTime() + 100_000; System.nanoTime() < endNanos; ) Thread.onSpinWait();
      return producer.commitTransaction(transaction);
    });
    while (!isCommitterRunning.get()) Thread.onSpinWait();
    boolean isAccepted = true;
    try {
      producer.sendRecord(transaction, record);
    } catch (IllegalStateException commitCameFirst) {
      isAccepted = false;
    }
    hasSendEnded.set(true);
    if (outcome.get() instanceof Committed && isAccepted) confirmedKeys.add(record.key());
  }
}
