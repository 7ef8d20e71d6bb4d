import io.verdict.client.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Commits 100 records/s of 100 kB to "slow", and 300 records/s of 1 byte to "fast". Ten times a second it also commits
 * 1 byte to "slow", with beginTransaction unless the third argument is 1. Counts the calls to "fast".
 */
public final class CommitsWithFlush {
  public static void main(String[] arguments) throws Exception {
    var producer = VerdictProducer.open(Map.of("bootstrap.servers", arguments[0]), new StringSerializer(), new StringSerializer());
    AtomicLong callCount = new AtomicLong(), refusalCount = new AtomicLong(), maxMillis = new AtomicLong();
    String largeValue = "x".repeat(100_000);
    long firstNanos = System.nanoTime();
    for (int index = 0; index < 22 * 400; index++) {
      LockSupport.parkNanos(firstNanos + index * 2_500_000L - System.nanoTime());
      if (index == 8 * 400) Files.createFile(Path.of(arguments[1]));
      if (index % 40 == 0) commitSmallRecord(producer, "small-" + index, arguments[2].equals("1"));
      if (index % 4 == 0) {
        producer.commitRecordsAsync("order-" + index, List.of(new ProducerRecord<>("slow", "key", largeValue)));
        continue;
      }
      long startNanos = System.nanoTime();
      var future = producer.commitRecordsAsync("order-" + index, List.of(new ProducerRecord<>("fast", "key", "x")));
      if (index < 8 * 400) continue;
      future.thenAccept(outcome -> {
        callCount.incrementAndGet();
        if (outcome instanceof Unknown unknown && unknown.reason() == Unknown.Reason.OVERLOADED) refusalCount.incrementAndGet();
        maxMillis.accumulateAndGet((System.nanoTime() - startNanos) / 1_000_000, Math::max);
      });
    }
    Thread.sleep(5000);
    System.out.println("Expected: no call to the healthy broker is refused");
    System.out.printf("Observed: %s refusals among %s calls; the longest took %s ms%n", refusalCount, callCount, maxMillis);
    System.exit(0);
  }

  private static void commitSmallRecord(VerdictProducer<String, String> producer, String key, boolean usesCommitRecords) {
    var record = new ProducerRecord<>("slow", "key", "x");
    if (usesCommitRecords) {
      producer.commitRecordsAsync(key, List.of(record));
      return;
    }
    try {
      Transaction transaction = producer.beginTransaction();
      producer.sendRecord(transaction, record);
      producer.commitTransactionAsync(transaction);
    } catch (RefusedException expected) {
      // The slow broker may refuse its own transactions.
    }
  }
}
