package example;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.kafka.listener.ConsumerSeekAware;

/**
 * While the file "slow" exists, every third call exceeds the poll interval.
 * It prints each record of a partition that its thread does not own.
 */
@SpringBootApplication
public class OrderApplication implements ConsumerSeekAware {
  private final ThreadLocal<Set<TopicPartition>> ownedPartitions = ThreadLocal.withInitial(HashSet::new);
  private final ThreadLocal<Integer> callCount = ThreadLocal.withInitial(() -> 0);
  private final KafkaTemplate<String, String> template;

  OrderApplication(KafkaTemplate<String, String> template) {
    this.template = template;
  }

  @Override
  public void onPartitionsAssigned(Map<TopicPartition, Long> assignments, ConsumerSeekCallback callback) {
    ownedPartitions.get().addAll(assignments.keySet());
  }

  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
    ownedPartitions.get().removeAll(partitions);
  }

  @KafkaListener(topics = "orders", groupId = "charges", concurrency = "8")
  void chargeOrder(ConsumerRecord<String, String> order) throws InterruptedException {
    if (!ownedPartitions.get().contains(new TopicPartition(order.topic(), order.partition()))) {
      System.out.println("UNOWNED " + order.value());
    }
    callCount.set(callCount.get() + 1);
    if (callCount.get() % 3 == 0 && Files.exists(Path.of("slow"))) {
      Thread.sleep(1_800);
    }
    template.send("charges", order.value(), order.value());
  }

  public static void main(String[] arguments) {
    SpringApplication.run(OrderApplication.class, arguments);
  }
}
