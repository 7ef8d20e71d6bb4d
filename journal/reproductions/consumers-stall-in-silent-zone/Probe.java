import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.CountDownLatch;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Arguments: bootstrap servers, topics, name, "assign" or a group protocol, and settings files. */
public class Probe {
  public static void main(String[] arguments) throws Exception {
    int consumerCount = Integer.parseInt(System.getenv().getOrDefault("CONSUMER_COUNT", "6"));
    List<String> topics = List.of(arguments[1].split(","));
    String mode = arguments[3];
    var readyLatch = new CountDownLatch((arguments.length - 4) * consumerCount);
    for (String file : Arrays.copyOfRange(arguments, 4, arguments.length)) {
      String name = Path.of(file).getFileName().toString().split("\\.")[0] + "/" + arguments[2];
      for (int index = 0; index < consumerCount; index++) {
        Properties properties = new Properties();
        properties.load(Files.newBufferedReader(Path.of(file)));
        properties.put("bootstrap.servers", arguments[0]);
        properties.put("client.id", name.replace('/', '-') + "-" + index);
        properties.put("auto.offset.reset", "earliest");
        if (!mode.equals("assign")) {
          properties.put("group.id", name + "-" + index);
          properties.put("group.protocol", mode);
        }
        new Thread(() -> readTopics(name, properties, topics, readyLatch)).start();
      }
    }
    readyLatch.await();
    System.out.println("ready");
  }

  static void readTopics(String name, Properties properties, List<String> topics, CountDownLatch readyLatch) {
    var consumer = new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer());
    if (properties.containsKey("group.id")) {
      consumer.subscribe(topics);
    } else {
      consumer.assign(topics.stream().map(topic -> new TopicPartition(topic, 0)).toList());
    }
    for (String value : List.of("before", "during")) {
      Set<String> remaining = new HashSet<>(topics);
      while (!remaining.isEmpty()) {
        for (var record : consumer.poll(Duration.ofMillis(500))) {
          if (record.value().equals(value)) {
            remaining.remove(record.topic());
          }
        }
      }
      System.out.println(value + " " + name + " " + System.currentTimeMillis());
      readyLatch.countDown();
    }
  }
}
