package example;

import java.util.concurrent.ThreadLocalRandom;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.core.KafkaTemplate;

/** A transactional listener whose downstream service is sometimes slow for two calls in a row. */
@SpringBootApplication
public class OrderApplication {
  private final ThreadLocal<Boolean> wasSlow = ThreadLocal.withInitial(() -> false);
  private final KafkaTemplate<String, String> template;

  OrderApplication(KafkaTemplate<String, String> template) {
    this.template = template;
  }

  @KafkaListener(topics = "orders", groupId = "charges", concurrency = "2")
  void chargeOrder(String orderId) throws InterruptedException {
    if (wasSlow.get()) {
      wasSlow.set(false);
      Thread.sleep(2_500);
    } else if (Thread.currentThread().getName().contains("-0-C-") && ThreadLocalRandom.current().nextInt(10) == 0) {
      wasSlow.set(true);
      Thread.sleep(Long.getLong("slow.call.ms"));
    }
    template.send("charges", orderId, orderId);
  }

  public static void main(String[] arguments) {
    SpringApplication.run(OrderApplication.class, arguments);
  }
}
