package example;

import java.nio.file.Files;
import java.nio.file.Path;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.config.ContainerCustomizer;
import org.springframework.kafka.config.KafkaListenerEndpointRegistry;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.kafka.listener.ConcurrentMessageListenerContainer;

/** A transactional listener with fixTxOffsets. It is paused for 2 s once the file "pause" exists, as by a circuit breaker. */
@SpringBootApplication
public class OrderApplication {
  private final KafkaTemplate<String, String> template;

  OrderApplication(KafkaTemplate<String, String> template) {
    this.template = template;
  }

  @Bean
  static ContainerCustomizer<Object, Object, ConcurrentMessageListenerContainer<Object, Object>> createCustomizer() {
    return container -> container.getContainerProperties().setFixTxOffsets(true);
  }

  @KafkaListener(id = "charges", topics = {"orders", "refunds"})
  void chargeOrder(String order) {
    template.send("charges", order);
  }

  public static void main(String[] arguments) throws InterruptedException {
    var container = SpringApplication.run(OrderApplication.class, arguments)
        .getBean(KafkaListenerEndpointRegistry.class).getListenerContainer("charges");
    while (!Files.exists(Path.of("pause"))) {
      Thread.sleep(20);
    }
    container.pause();
    Thread.sleep(2_000);
    container.resume();
  }
}
