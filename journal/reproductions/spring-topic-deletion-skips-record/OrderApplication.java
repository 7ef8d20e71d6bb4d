package example;

import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.kafka.listener.DefaultErrorHandler;
import org.springframework.util.backoff.FixedBackOff;

/** A transactional listener that never throws, with an error handler that does not retry. */
@SpringBootApplication
public class OrderApplication {
  private final KafkaTemplate<String, String> template;

  OrderApplication(KafkaTemplate<String, String> template) {
    this.template = template;
  }

  @Bean
  static DefaultErrorHandler createErrorHandler() {
    return new DefaultErrorHandler(
        (order, failure) -> System.out.println("RECOVERED " + order.value() + " after " + failure.getCause()),
        new FixedBackOff(0, 0));
  }

  @KafkaListener(topics = "orders", groupId = "charges")
  void chargeOrder(String orderId) throws InterruptedException {
    template.send("receipts", orderId, orderId);
    Thread.sleep(200); // Stands for the listener's other work.
    template.send("charges", orderId, orderId);
  }

  public static void main(String[] arguments) {
    SpringApplication.run(OrderApplication.class, arguments);
  }
}
