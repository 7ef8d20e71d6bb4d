package example;

import java.nio.charset.StandardCharsets;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.common.serialization.Deserializer;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.config.ContainerCustomizer;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.kafka.listener.ConcurrentMessageListenerContainer;

/** A transactional listener. -Dtrigger=error throws an Error for order 5, and -Dtrigger=shutdown delays the deserialization of order 11. */
@SpringBootApplication
public class OrderApplication {
  private static final String TRIGGER = System.getProperty("trigger", "");
  private final KafkaTemplate<String, String> template;

  OrderApplication(KafkaTemplate<String, String> template) {
    this.template = template;
  }

  /** The delay stands for a schema registry's response time. */
  public static class OrderDeserializer implements Deserializer<String> {
    @Override
    public String deserialize(String topic, byte[] bytes) {
      String order = new String(bytes, StandardCharsets.UTF_8);
      if (TRIGGER.equals("shutdown") && order.equals("11")) {
        System.out.println("TRIGGERED");
        LockSupport.parkNanos(3_000_000_000L);
      }
      return order;
    }
  }

  @Bean
  static ContainerCustomizer<Object, Object, ConcurrentMessageListenerContainer<Object, Object>> createCustomizer() {
    return container -> container.getContainerProperties().setFixTxOffsets(Boolean.getBoolean("fix.offsets"));
  }

  @KafkaListener(topics = "orders", groupId = "charges")
  void chargeOrder(String order) {
    if (TRIGGER.equals("error") && order.equals("5")) {
      System.out.println("TRIGGERED");
      throw new NoClassDefFoundError("example/TaxCalculator");
    }
    template.send("charges", order);
  }

  public static void main(String[] arguments) {
    SpringApplication.run(OrderApplication.class, arguments);
  }
}
