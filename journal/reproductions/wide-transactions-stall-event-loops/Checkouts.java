import io.verdict.client.Committed;
import io.verdict.client.Unknown;
import io.verdict.client.VerdictProducer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAccumulator;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Starts 20 checkouts per second for 90 s, and exits with 10 unless all commit. */
class Checkouts {
  public static void main(String[] arguments) throws Exception {
    Map<String, Object> properties = Map.of("bootstrap.servers", arguments[0]);
    var producer = VerdictProducer.open(properties, new ByteArraySerializer(), new ByteArraySerializer());
    Map<String, Integer> counts = new ConcurrentHashMap<>();
    LongAccumulator maxLatencyMillis = new LongAccumulator(Math::max, 0);
    CompletableFuture<?>[] calls = new CompletableFuture<?>[1_800];
    for (int number = 0; number < calls.length; number++, Thread.sleep(50)) {
      long startNanos = System.nanoTime();
      calls[number] = producer
          .commitRecordsAsync("order-" + number, List.of(new ProducerRecord<>("orders", number % 6, null, new byte[300])))
          .thenAccept(outcome -> {
            counts.merge(outcome instanceof Unknown unknown ? unknown.reason().name() : outcome.getClass().getSimpleName(), 1, Integer::sum);
            maxLatencyMillis.accumulate((System.nanoTime() - startNanos) / 1_000_000);
          }).toCompletableFuture();
      if (number % 200 == 199) {
        System.out.println("checkouts: " + counts + " maxLatencyMillis=" + maxLatencyMillis.getThenReset());
      }
    }
    CompletableFuture.allOf(calls).join();
    System.out.println("checkouts: " + counts);
    System.exit(counts.equals(Map.of(Committed.class.getSimpleName(), calls.length)) ? 0 : 10);
  }
}
