import io.verdict.client.*;
import java.util.*;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Arguments: the bootstrap servers, and the calls per second of each period of 3 s. Prints the outcomes of the last two periods. */
public final class CommitLoad {
  public static void main(String[] arguments) {
    Map<String, LongAdder> counts = new ConcurrentHashMap<>();
    Map<String, Object> properties = Map.of("bootstrap.servers", arguments[0], "max.in.flight.transactions", 20_000);
    try (var producer = VerdictProducer.open(properties, new StringSerializer(), new StringSerializer())) {
      for (int period = 1; period < arguments.length; period++) {
        if (period == arguments.length - 2) counts.clear();
        long rate = Long.parseLong(arguments[period]), startNanos = System.nanoTime();
        for (long index = 0; index < 3 * rate; index++) {
          LockSupport.parkNanos(startNanos + index * 1_000_000_000L / rate - System.nanoTime());
          String key = UUID.randomUUID().toString();
          var records = List.of("orders", "stock", "audit").stream().map(topic -> new ProducerRecord<>(topic, key, "x")).toList();
          producer.commitRecordsAsync(key, records).thenAccept(outcome -> counts.computeIfAbsent(
              outcome instanceof Unknown unknown ? unknown.reason().name() : "COMMITTED", name -> new LongAdder()).increment());
        }
      }
    }
    System.out.println(counts);
  }
}
