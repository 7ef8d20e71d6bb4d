import java.util.Map;
import org.apache.kafka.common.serialization.StringSerializer;
import org.springframework.kafka.core.DefaultKafkaProducerFactory;
import org.springframework.kafka.core.KafkaTemplate;

/**
 * Aborts the record "aborted" and commits the record "committed", for ExternalClientsIT. Arguments:
 * BOOTSTRAP_SERVERS TOPIC.
 */
public class SpringProducer {
  public static void main(String[] arguments) {
    String topic = arguments[1];
    var factory =
        new DefaultKafkaProducerFactory<>(
            Map.of("bootstrap.servers", arguments[0]),
            new StringSerializer(),
            new StringSerializer());
    factory.setTransactionIdPrefix(topic);
    KafkaTemplate<String, String> template = new KafkaTemplate<>(factory);
    try {
      template.executeInTransaction(
          transaction -> {
            transaction.send(topic, "aborted").join();
            throw new IllegalStateException("rolled back");
          });
    } catch (IllegalStateException expected) {
      System.out.println(expected.getMessage());
    }
    template.executeInTransaction(transaction -> transaction.send(topic, "committed"));
    factory.destroy();
  }
}
