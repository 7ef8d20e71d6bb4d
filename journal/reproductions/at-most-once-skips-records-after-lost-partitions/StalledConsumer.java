import io.verdict.client.*;
import io.verdict.client.consumer.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;

/** Arguments: servers, topic, group.protocol, duration of a slow call in ms, round count. */
public class StalledConsumer {
  static final int ROUND_SIZE = 200;

  public static void main(String[] arguments) throws Exception {
    String topic = arguments[1];
    long slowCallMillis = Long.parseLong(arguments[3]);
    int roundCount = Integer.parseInt(arguments[4]);
    var producer = VerdictProducer.open(
        Map.of("bootstrap.servers", arguments[0]), new StringSerializer(), new StringSerializer());
    NavigableSet<Long> handledOffsets = new TreeSet<>();
    AtomicInteger writtenCount = new AtomicInteger();
    Runnable writeOrders = () -> {
      int first = writtenCount.getAndAdd(ROUND_SIZE / 2);
      var records = IntStream.range(first, first + ROUND_SIZE / 2)
          .mapToObj(index -> new ProducerRecord<>(topic, "order-" + index, "")).toList();
      while (!(producer.commitRecords(topic + "-" + first, records) instanceof Committed)) {}
    };
    AtomicBoolean isNextCallSlow = new AtomicBoolean();
    RecordHandler<String, String> handler = new RecordHandler<>() {
      public String getIdempotencyKey(ConsumerRecord<String, String> order) {
        return "charge:" + topic + order.key();
      }

      public void processRecord(ConsumerRecord<String, String> order) throws Exception {
        if (isNextCallSlow.getAndSet(false)) {
          writeOrders.run(); // More orders arrive during the slow call.
          Thread.sleep(slowCallMillis);
        }
        handledOffsets.add(order.offset());
      }

      public void reconcileRecord(ConsumerRecord<String, String> order, ReconciliationCause cause) {
        handledOffsets.add(order.offset());
      }
    };
    Map<String, Object> properties = Map.of(
        "bootstrap.servers", arguments[0], "group.id", topic, "group.protocol", arguments[2],
        "max.poll.interval.ms", 2_000,
        "key.deserializer", StringDeserializer.class, "value.deserializer", StringDeserializer.class);
    try (var consumer = AtMostOnceConsumer.open(properties, List.of(topic), handler, Runnable::run)) {
      for (int round = 0; round < roundCount; round++) {
        writeOrders.run();
        isNextCallSlow.set(true);
        long deadline = System.nanoTime() + 120_000_000_000L;
        while (!handledOffsets.contains(writtenCount.get() - 1L)) {
          if (System.nanoTime() > deadline) {
            System.out.println("The last order was not handled within 120 s");
            System.exit(2);
          }
          try {
            consumer.processRecords(Duration.ofSeconds(1));
          } catch (RuntimeException failure) {
            System.out.println("processRecords threw " + failure);
          }
        }
        System.out.println("Round " + round + ": " + handledOffsets.size() + " of " + writtenCount);
        if (handledOffsets.size() < writtenCount.get()) {
          break;
        }
      }
    }
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", arguments[0]))) {
      long groupOffset = admin.listConsumerGroupOffsets(topic).partitionsToOffsetAndMetadata().get()
          .get(new TopicPartition(topic, 0)).offset();
      long skippedCount = groupOffset - handledOffsets.headSet(groupOffset).size();
      System.out.println("Observed: " + skippedCount + " records below the group's offset " + groupOffset
          + " were neither processed nor reconciled");
    }
    System.exit(0);
  }
}
