import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Argument: the servers. Writes order-03, and commits it once the file "commit" exists. */
public class OpenTransaction {
  public static void main(String[] arguments) throws Exception {
    try (var producer = new KafkaProducer<>(Map.<String, Object>of("bootstrap.servers", arguments[0], "transactional.id", "checkout"),
        new StringSerializer(), new StringSerializer())) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("orders", "order-03")).get();
      Files.createFile(Path.of("written"));
      while (!Files.exists(Path.of("commit"))) {
        Thread.sleep(50);
      }
      producer.commitTransaction();
    }
  }
}
