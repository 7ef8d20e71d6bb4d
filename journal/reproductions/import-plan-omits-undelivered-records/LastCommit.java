import io.verdict.client.VerdictProducer;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Commits an order, and kills the broker before it writes the marker. Arguments: servers, the broker's process id. */
public class LastCommit {
  public static void main(String[] arguments) {
    ProcessHandle broker = ProcessHandle.of(Long.parseLong(arguments[1])).orElseThrow();
    var producer = VerdictProducer.open(Map.of("bootstrap.servers", arguments[0]), new StringSerializer(), new StringSerializer());
    var outcome = producer.commitRecords("last-order", List.of(new ProducerRecord<>("orders", "last-order", "last-order")));
    broker.destroyForcibly();
    System.out.println(outcome);
    System.exit(0);
  }
}
