import io.verdict.client.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Commits 20 records/s of 100 kB to "slow", and 180 records/s of 50 kB to "fast". Counts the calls to "fast". */
public final class KeylessCommits {
  public static void main(String[] arguments) throws Exception {
    var producer = VerdictProducer.open(Map.of("bootstrap.servers", arguments[0], "buffer.memory", 256 << 20), new StringSerializer(), new StringSerializer());
    String recordKey = arguments[2].equals("1") ? "key" : null, slowValue = "x".repeat(100_000), fastValue = "x".repeat(50_000);
    AtomicLong callCount = new AtomicLong(), refusalCount = new AtomicLong(), delayedCount = new AtomicLong(), maxMillis = new AtomicLong();
    long firstNanos = System.nanoTime();
    for (int index = 0; index < 22 * 200; index++) {
      LockSupport.parkNanos(firstNanos + index * 5_000_000L - System.nanoTime());
      if (index == 8 * 200) Files.createFile(Path.of(arguments[1]));
      if (index % 10 == 0) {
        producer.commitRecordsAsync("order-" + index, List.of(new ProducerRecord<>("slow", "key", slowValue)));
        continue;
      }
      long startNanos = System.nanoTime();
      var future = producer.commitRecordsAsync("order-" + index, List.of(new ProducerRecord<>("fast", recordKey, fastValue)));
      if (index < 8 * 200) continue;
      future.thenAccept(outcome -> {
        long latencyMillis = (System.nanoTime() - startNanos) / 1_000_000;
        callCount.incrementAndGet();
        if (outcome instanceof Unknown unknown && unknown.reason() == Unknown.Reason.OVERLOADED) refusalCount.incrementAndGet();
        if (latencyMillis > 600) delayedCount.incrementAndGet();
        maxMillis.accumulateAndGet(latencyMillis, Math::max);
      });
    }
    Thread.sleep(5000);
    System.out.println("Expected: no call to the healthy broker is refused or takes over 600 ms");
    System.out.printf("Observed: %s refusals and %s calls over 600 ms among %s; the longest took %s ms%n", refusalCount, delayedCount, callCount, maxMillis);
    System.exit(0);
  }
}
