import io.verdict.client.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Commits 100 records/s of 100 kB to "slow", and 300 records/s of 1 byte to "fast". Counts the calls to "fast". */
public final class MixedTopicCommits {
  public static void main(String[] arguments) throws Exception {
    Map<String, Object> properties = Map.of("bootstrap.servers", arguments[0]);
    var slowProducer = VerdictProducer.open(properties, new StringSerializer(), new StringSerializer());
    var fastProducer = arguments[2].equals("1") ? VerdictProducer.open(properties, new StringSerializer(), new StringSerializer()) : slowProducer;
    AtomicLong callCount = new AtomicLong(), refusalCount = new AtomicLong(), delayedCount = new AtomicLong(), maxMillis = new AtomicLong();
    String largeValue = "x".repeat(100_000);
    long firstNanos = System.nanoTime();
    for (int index = 0; index < 22 * 400; index++) {
      LockSupport.parkNanos(firstNanos + index * 2_500_000L - System.nanoTime());
      if (index == 8 * 400) Files.createFile(Path.of(arguments[1]));
      if (index % 4 == 0) {
        slowProducer.commitRecordsAsync("order-" + index, List.of(new ProducerRecord<>("slow", "key", largeValue)));
        continue;
      }
      long startNanos = System.nanoTime();
      var future = fastProducer.commitRecordsAsync("order-" + index, List.of(new ProducerRecord<>("fast", "key", "x")));
      if (index < 8 * 400) continue;
      future.thenAccept(outcome -> {
        long latencyMillis = (System.nanoTime() - startNanos) / 1_000_000;
        callCount.incrementAndGet();
        if (outcome instanceof Unknown unknown && unknown.reason() == Unknown.Reason.OVERLOADED) refusalCount.incrementAndGet();
        if (latencyMillis > 1000) delayedCount.incrementAndGet();
        maxMillis.accumulateAndGet(latencyMillis, Math::max);
      });
    }
    Thread.sleep(5000);
    System.out.println("Expected: no call to the healthy broker is refused or takes over 1000 ms");
    System.out.printf("Observed: %s refusals and %s calls over 1000 ms among %s; the longest took %s ms%n", refusalCount, delayedCount, callCount, maxMillis);
    System.exit(0);
  }
}
