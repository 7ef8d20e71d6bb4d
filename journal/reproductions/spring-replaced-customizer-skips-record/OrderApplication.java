package example;

import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.config.ConcurrentKafkaListenerContainerFactory;
import org.springframework.kafka.core.KafkaTemplate;

/** A transactional listener that fails for one order. It has no error handler or rollback processor. */
@SpringBootApplication
public class OrderApplication {
  private final KafkaTemplate<String, String> template;

  OrderApplication(KafkaTemplate<String, String> template, ConcurrentKafkaListenerContainerFactory<?, ?> factory) {
    this.template = template;
    if (Boolean.getBoolean("has.customizer")) {
      factory.setContainerCustomizer(container -> container.getContainerProperties().setPollTimeout(1_000));
    }
  }

  @KafkaListener(topics = "orders", groupId = "charges")
  void chargeOrder(String orderId) {
    if (orderId.equals("order-2")) {
      throw new IllegalStateException("The payment service has refused " + orderId);
    }
    template.send("charges", orderId, orderId);
  }

  public static void main(String[] arguments) {
    SpringApplication.run(OrderApplication.class, arguments);
  }
}
