import java.io.File;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * "load SERVERS DIRECTORY": transaction N of group G writes "G N", and commits the input offset N. It creates DIRECTORY after 30 commits.
 * "offsets SERVERS" prints "G OFFSET" for each group.
 */
public class Transform {
  static final TopicPartition INPUT = new TopicPartition("input", 0);
  static final int GROUP_COUNT = 10;

  public static void main(String[] arguments) throws Exception {
    if (arguments[0].equals("load")) {
      for (int index = 0; index < GROUP_COUNT; index++) {
        String group = "group-" + index;
        new Thread(() -> runLoad(arguments[1], group, new File(arguments[2]))).start();
      }
      return;
    }
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", arguments[1]))) {
      for (int index = 0; index < GROUP_COUNT; index++) {
        String group = "group-" + index;
        System.out.println(group + " " + admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get().get(INPUT).offset());
      }
    }
  }

  @SuppressWarnings("removal")
  static void runLoad(String servers, String group, File signalDirectory) {
    var producer = new KafkaProducer<>(
        Map.<String, Object>of("bootstrap.servers", servers, "transactional.id", group, "linger.ms", 0, "retry.backoff.ms", 5),
        new StringSerializer(), new StringSerializer());
    producer.initTransactions();
    for (int number = 1; number < 100_000; number++) {
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("output", group + " " + number));
      producer.sendOffsetsToTransaction(Map.of(INPUT, new OffsetAndMetadata(number)), new ConsumerGroupMetadata(group));
      producer.commitTransaction();
      if (number == 30) {
        signalDirectory.mkdir();
      }
    }
  }
}
