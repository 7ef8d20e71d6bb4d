import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.springframework.kafka.core.DefaultKafkaConsumerFactory;
import org.springframework.kafka.listener.ContainerProperties;
import org.springframework.kafka.listener.KafkaMessageListenerContainer;
import org.springframework.kafka.listener.MessageListener;

/**
 * Consumes in a group until its lag is zero, for ExternalClientsIT. Arguments: BOOTSTRAP_SERVERS
 * TOPIC GROUP ISOLATION_LEVEL FETCH_BYTES.
 */
public class SpringConsumer {
  public static void main(String[] arguments) throws Exception {
    TopicPartition partition = new TopicPartition(arguments[1], 0);
    String groupId = arguments[2];
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers", arguments[0],
            "group.id", groupId,
            "isolation.level", arguments[3],
            "max.partition.fetch.bytes", arguments[4]);
    ContainerProperties properties = new ContainerProperties(partition.topic());
    properties.setPollTimeout(100);
    properties.setFixTxOffsets(true);
    properties.setMessageListener(
        (MessageListener<String, String>) record -> System.out.println(record.value()));
    var container =
        new KafkaMessageListenerContainer<>(
            new DefaultKafkaConsumerFactory<>(
                settings, new StringDeserializer(), new StringDeserializer()),
            properties);
    container.start();
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", arguments[0]))) {
      long endOffset =
          admin
              .listOffsets(Map.of(partition, OffsetSpec.latest()))
              .all()
              .get()
              .get(partition)
              .offset();
      while (admin
              .listConsumerGroupOffsets(groupId)
              .partitionsToOffsetAndMetadata()
              .get()
              .get(partition)
              .offset()
          != endOffset) {
        Thread.sleep(100);
      }
    }
    container.stop();
  }
}
