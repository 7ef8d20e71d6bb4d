import io.verdict.client.VerdictProducer;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Commits an order to two topics, and kills a broker before its marker. Arguments: servers, the broker's process id. */
public class LastCommit {
  public static void main(String[] arguments) throws Exception {
    var producer = VerdictProducer.open(Map.of("bootstrap.servers", arguments[0]), new StringSerializer(), new StringSerializer());
    var transaction = producer.beginTransaction();
    for (String topic : List.of("orders", "stock")) {
      producer.sendRecord(transaction, new ProducerRecord<>(topic, "last-order", "last-order"));
    }
    producer.flushTransaction(transaction);
    ProcessHandle.of(Long.parseLong(arguments[1])).orElseThrow().destroyForcibly();
    Thread.sleep(100);
    System.out.println(producer.commitTransaction(transaction));
    System.exit(0);
  }
}
