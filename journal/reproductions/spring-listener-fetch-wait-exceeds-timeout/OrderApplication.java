package example;

import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.core.KafkaTemplate;

/** A listener that collects its input for up to 10 s, which is well below Kafka's default request.timeout.ms. */
@SpringBootApplication
public class OrderApplication {
  private final KafkaTemplate<String, String> template;

  OrderApplication(KafkaTemplate<String, String> template) {
    this.template = template;
  }

  @KafkaListener(topics = "orders", groupId = "charges", properties = {"fetch.min.bytes=65536", "fetch.max.wait.ms=10000"})
  void chargeOrder(String order) {
    template.send("charges", order);
  }

  public static void main(String[] arguments) {
    SpringApplication.run(OrderApplication.class, arguments);
  }
}
