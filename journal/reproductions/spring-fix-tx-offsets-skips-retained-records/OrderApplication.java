package example;

import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.config.ContainerCustomizer;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.kafka.listener.ConcurrentMessageListenerContainer;
import org.springframework.kafka.listener.DefaultErrorHandler;
import org.springframework.util.backoff.FixedBackOff;

/** A record listener without container transactions, whose handler never skips. -Dfail=true fails order 5. */
@SpringBootApplication
public class OrderApplication {
  private final KafkaTemplate<String, String> template;

  OrderApplication(KafkaTemplate<String, String> template) {
    this.template = template;
  }

  @Bean
  static DefaultErrorHandler createErrorHandler() {
    var handler = new DefaultErrorHandler(new FixedBackOff(200, FixedBackOff.UNLIMITED_ATTEMPTS));
    handler.setSeekAfterError(false);
    return handler;
  }

  @Bean
  static ContainerCustomizer<Object, Object, ConcurrentMessageListenerContainer<Object, Object>> createCustomizer() {
    return container -> {
      container.getContainerProperties().setKafkaAwareTransactionManager(null);
      container.getContainerProperties().setFixTxOffsets(Boolean.getBoolean("fix.offsets"));
    };
  }

  @KafkaListener(topics = "orders", groupId = "charges")
  void chargeOrder(String order) {
    if (Boolean.getBoolean("fail") && order.equals("5")) {
      System.out.println("TRIGGERED");
      throw new IllegalStateException("The database is unavailable");
    }
    template.executeInTransaction(operations -> operations.send("charges", order));
  }

  public static void main(String[] arguments) {
    SpringApplication.run(OrderApplication.class, arguments);
  }
}
