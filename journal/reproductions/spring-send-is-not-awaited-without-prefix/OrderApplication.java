package example;

import io.verdict.client.Committed;
import io.verdict.client.OutcomeProducer;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.core.KafkaTemplate;

/** A record listener without transactions, which uses the OutcomeProducer bean and Spring Boot's template. */
@SpringBootApplication
public class OrderApplication {
  private final OutcomeProducer<String, String> producer;
  private final KafkaTemplate<String, String> template;

  OrderApplication(OutcomeProducer<String, String> producer, KafkaTemplate<String, String> template) {
    this.producer = producer;
    this.template = template;
  }

  @KafkaListener(topics = "orders", groupId = "charges")
  void chargeOrder(String order) {
    if (!(producer.commitRecords(order, List.of(new ProducerRecord<>("charges", order))) instanceof Committed)) {
      throw new IllegalStateException("Order " + order + " has not committed");
    }
    template.send("receipts", order);
  }

  public static void main(String[] arguments) {
    SpringApplication.run(OrderApplication.class, arguments);
  }
}
