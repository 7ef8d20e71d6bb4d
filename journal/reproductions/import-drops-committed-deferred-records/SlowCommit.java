import io.verdict.client.VerdictProducer;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Commits an order, and kills a broker before its marker. Arguments: servers, the broker's process id, the milliseconds between flush and kill. */
public class SlowCommit {
  public static void main(String[] arguments) throws Exception {
    ProcessHandle broker = ProcessHandle.of(Long.parseLong(arguments[1])).orElseThrow();
    Map<String, Object> properties = Map.of("bootstrap.servers", arguments[0]);
    var producer = VerdictProducer.open(properties, new StringSerializer(), new StringSerializer());
    var otherProducer = VerdictProducer.open(properties, new StringSerializer(), new StringSerializer());
    var transaction = producer.beginTransaction();
    for (String topic : List.of("orders", "audit")) {
      producer.sendRecord(transaction, new ProducerRecord<>(topic, "slow-order", "slow-order"));
    }
    producer.flushTransaction(transaction);
    otherProducer.commitRecords("other-order", List.of(new ProducerRecord<>("orders", "other-order", "other-order")));
    Thread.sleep(Long.parseLong(arguments[2]));
    broker.destroyForcibly();
    Thread.sleep(100);
    System.out.println(producer.commitTransaction(transaction));
    System.exit(0);
  }
}
