import io.verdict.client.Committed;
import io.verdict.client.Outcome;
import io.verdict.client.VerdictProducer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Argument: the bootstrap servers. */
public class SlowUplink {
  private static final String VALUE = "x".repeat(1_000_000);
  private static int failureCount;

  public static void main(String[] arguments) throws Exception {
    var producer = VerdictProducer.open(Map.of("bootstrap.servers", arguments[0]), new StringSerializer(), new StringSerializer());
    measureCall("1 MB", () -> producer.commitRecords("large", List.of(new ProducerRecord<>("uploads", VALUE))));
    measureCall("4 MB", () -> commitBacklog(producer));
    for (int index = 0; index < 100; index++) {
      producer.commitRecords("small-" + index, List.of(new ProducerRecord<>("uploads", index % 3, null, "small")));
    }
    measureCall("4 MB on direct connections", () -> commitBacklog(producer));
    System.out.println("Observed: " + failureCount + " of 3 transactions did not commit");
    System.exit(0);
  }

  private static Outcome commitBacklog(VerdictProducer<String, String> producer) throws Exception {
    var transaction = producer.beginTransaction();
    for (int index = 0; index < 4; index++) {
      producer.sendRecord(transaction, new ProducerRecord<>("uploads", index % 3, null, VALUE));
    }
    producer.flushTransactionAsync(transaction).exceptionally(abort -> null).get();
    return producer.commitTransaction(transaction);
  }

  private static void measureCall(String name, Callable<Outcome> call) throws Exception {
    Thread.sleep(3_000);
    long startNanos = System.nanoTime();
    long startBytes = readSentBytes();
    Object result;
    try {
      result = call.call();
    } catch (RuntimeException refusal) {
      result = refusal;
    }
    failureCount += result instanceof Committed ? 0 : 1;
    System.out.printf("%s: %.1f s, %.1f MB sent, %s%n", name, (System.nanoTime() - startNanos) / 1e9,
        (readSentBytes() - startBytes) / 1e6, result instanceof Committed ? "Committed" : result);
  }

  private static long readSentBytes() throws Exception {
    String counters = Files.readString(Path.of("/proc/net/dev")).split("uplink:")[1];
    return Long.parseLong(counters.strip().split("\\s+")[8]);
  }
}
