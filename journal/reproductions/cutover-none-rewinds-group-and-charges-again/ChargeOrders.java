import io.verdict.client.consumer.AtMostOnceConsumer;
import io.verdict.client.consumer.CutoverRequiredException;
import io.verdict.client.consumer.ReconciliationCause;
import io.verdict.client.consumer.RecordHandler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Arguments: the servers, and the step "plain", "delete" or "at-most-once". */
public class ChargeOrders implements RecordHandler<String, String> {
  public static void main(String[] arguments) throws Exception {
    Map<String, Object> properties = Map.of("bootstrap.servers", arguments[0], "group.id", "charges",
        "auto.offset.reset", "earliest", "enable.auto.commit", false,
        "key.deserializer", StringDeserializer.class, "value.deserializer", StringDeserializer.class);
    switch (arguments[1]) {
      case "plain" -> chargeWithKafkaConsumer(properties);
      case "delete" -> deleteFirstRecord(properties);
      default -> chargeAtMostOnce(properties);
    }
  }

  private static void chargeWithKafkaConsumer(Map<String, Object> properties) {
    try (var consumer = new KafkaConsumer<String, String>(properties)) {
      consumer.subscribe(List.of("orders"));
      for (int recordCount = 0; recordCount < 10; consumer.commitSync()) {
        var records = consumer.poll(Duration.ofSeconds(1));
        records.forEach(new ChargeOrders()::processRecord);
        recordCount += records.count();
      }
    }
  }

  /** Stands for the topic's retention. */
  private static void deleteFirstRecord(Map<String, Object> properties) throws Exception {
    try (Admin admin = Admin.create(properties)) {
      admin.deleteRecords(Map.of(new TopicPartition("orders", 0), RecordsToDelete.beforeOffset(1))).all().get();
    }
  }

  private static void chargeAtMostOnce(Map<String, Object> properties) {
    try (var consumer = AtMostOnceConsumer.open(properties, List.of("orders"), new ChargeOrders(), Runnable::run)) {
      for (long deadlineNanos = System.nanoTime() + 10_000_000_000L; System.nanoTime() < deadlineNanos; ) {
        consumer.processRecords(Duration.ofSeconds(1));
      }
    } catch (CutoverRequiredException required) {
      System.out.println("CUTOVER " + required.getMessage());
    }
  }

  @Override
  public String getIdempotencyKey(ConsumerRecord<String, String> order) {
    return "charge:" + order.value();
  }

  @Override
  public void processRecord(ConsumerRecord<String, String> order) {
    System.out.println("CHARGED " + order.value());
  }

  @Override
  public void reconcileRecord(ConsumerRecord<String, String> order, ReconciliationCause cause) {
    System.out.println("RECONCILED " + order.value());
  }
}
