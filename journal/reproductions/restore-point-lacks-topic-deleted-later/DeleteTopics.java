import io.verdict.client.Committed;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictProducer;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Usage: DeleteTopics SERVERS DELAY_MILLIS. Fills and deletes eight topics, and prints each with a time before its deletion request. */
public class DeleteTopics {
  public static void main(String[] arguments) throws Exception {
    var settings = Map.<String, Object>of("bootstrap.servers", arguments[0]);
    List<String> topics = "abcdefgh".chars().mapToObj(letter -> "orders-" + (char) letter).toList();
    try (var kafkaAdmin = Admin.create(settings);
        var admin = VerdictAdmin.open(settings);
        var producer = VerdictProducer.open(settings, new StringSerializer(), new StringSerializer())) {
      kafkaAdmin.createTopics(topics.stream().map(topic -> new NewTopic(topic, 1, (short) 1)).toList()).all().get();
      for (String topic : topics) {
        while (!(producer.commitRecords(topic, List.of(new ProducerRecord<>(topic, "record-of-" + topic))) instanceof Committed)) {
          Thread.sleep(100);
        }
      }
      Thread.sleep(3_000);
      for (String topic : topics) {
        System.out.println(topic + " " + Instant.now());
        Thread.sleep(Long.parseLong(arguments[1]));
        admin.deleteTopic(topic);
        Thread.sleep(500 + (long) (500 * Math.random()));
      }
    }
  }
}
