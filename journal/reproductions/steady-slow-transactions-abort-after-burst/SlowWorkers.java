import io.verdict.client.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Each worker has its own producer, and one small transaction of 15 s at a time. Another producer commits once per second. */
public final class SlowWorkers {
  static final int PARTITION_COUNT = 200;
  static final int ROUND_COUNT = 4;

  static List<ProducerRecord<String, String>> createRecords() {
    return IntStream.range(0, PARTITION_COUNT).mapToObj(index -> new ProducerRecord<>("orders", index, "key", "value")).toList();
  }

  public static void main(String[] arguments) throws Exception {
    Map<String, Object> properties = Map.of("bootstrap.servers", arguments[0], "transaction.timeout.ms", 60_000);
    int workerCount = arguments[1].equals("1") ? 5 : 20;
    var orderProducer = VerdictProducer.open(properties, new StringSerializer(), new StringSerializer());
    ScheduledExecutorService executor = Executors.newScheduledThreadPool(workerCount + 1);
    executor.scheduleAtFixedRate(() -> orderProducer.commitRecords(UUID.randomUUID().toString(), createRecords()), 0, 1, TimeUnit.SECONDS);
    Map<String, Integer> outcomeCounts = new ConcurrentSkipListMap<>();
    AtomicInteger timeoutCount = new AtomicInteger();
    List<Future<?>> workers = new ArrayList<>();
    for (int index = 0; index < workerCount; index++) {
      var producer = VerdictProducer.open(properties, new StringSerializer(), new StringSerializer());
      workers.add(executor.schedule(() -> {
        for (int round = 1; round <= ROUND_COUNT; round++) {
          Transaction transaction = producer.beginTransaction();
          createRecords().forEach(record -> producer.sendRecord(transaction, record));
          producer.flushTransaction(transaction);
          Thread.sleep(15_000);
          Outcome outcome = producer.commitTransaction(transaction);
          String detail = outcome instanceof Aborted aborted ? aborted.reason() + ": " + aborted.detail() : outcome.getClass().getSimpleName();
          if (detail.startsWith("TIMED_OUT")) timeoutCount.incrementAndGet();
          outcomeCounts.merge("round " + round + ": " + detail, 1, Integer::sum);
        }
        return null;
      }, 2_000 + 15_000L * index / workerCount, TimeUnit.MILLISECONDS));
    }
    for (Future<?> worker : workers) worker.get();
    outcomeCounts.forEach((detail, count) -> System.out.println(count + " in " + detail));
    System.out.println("Expected: every transaction commits");
    System.out.println("Observed: " + timeoutCount + " of " + workerCount * ROUND_COUNT + " were aborted as TIMED_OUT");
    System.exit(0);
  }
}
