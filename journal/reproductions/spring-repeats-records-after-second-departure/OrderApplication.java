package example;

import java.util.concurrent.ThreadLocalRandom;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.core.KafkaTemplate;

/** A transactional listener whose downstream service is sometimes slow for several calls in a row. */
@SpringBootApplication
public class OrderApplication {
  private final ThreadLocal<Integer> slowCallCount = ThreadLocal.withInitial(() -> 0);
  private final KafkaTemplate<String, String> template;

  OrderApplication(KafkaTemplate<String, String> template) {
    this.template = template;
  }

  @KafkaListener(topics = "orders", groupId = "charges", concurrency = "2")
  void chargeOrder(String orderId) throws InterruptedException {
    int remainingCount = slowCallCount.get();
    if (remainingCount > 0) {
      slowCallCount.set(remainingCount - 1);
      Thread.sleep(remainingCount % 2 == 0 ? Long.getLong("slow.call.ms") : 2_500);
    } else if (Thread.currentThread().getName().contains("-0-C-") && ThreadLocalRandom.current().nextInt(10) == 0) {
      slowCallCount.set(Integer.getInteger("slow.call.count"));
    }
    template.send("charges", orderId, orderId);
  }

  public static void main(String[] arguments) {
    SpringApplication.run(OrderApplication.class, arguments);
  }
}
