package example;

import io.verdict.spring.VerdictProducerFactory;
import java.util.Map;
import org.springframework.boot.ApplicationRunner;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;
import org.springframework.kafka.core.ConsumerFactory;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.kafka.core.ProducerFactory;
import org.springframework.kafka.listener.ConcurrentMessageListenerContainer;
import org.springframework.kafka.listener.ContainerProperties;
import org.springframework.kafka.listener.MessageListener;
import org.springframework.kafka.transaction.KafkaTransactionManager;

/** Constructs a container that is no bean. -Dfactory.origin selects its producer factory. */
@SpringBootApplication
public class OrderApplication {
  @Bean
  ApplicationRunner startContainer(ConsumerFactory<Object, Object> consumers, ProducerFactory<String, String> bootFactory) {
    KafkaTemplate<String, String> template = switch (System.getProperty("factory.origin")) {
      case "copied" -> new KafkaTemplate<>(bootFactory, Map.of("linger.ms", 0));
      case "constructed" -> {
        var factory = new VerdictProducerFactory<String, String>(bootFactory.getConfigurationProperties());
        factory.setTransactionIdPrefix("constructed-");
        yield new KafkaTemplate<>(factory);
      }
      default -> new KafkaTemplate<>(bootFactory);
    };
    return arguments -> {
      ContainerProperties properties = new ContainerProperties("orders");
      properties.setGroupId("charges");
      properties.setKafkaAwareTransactionManager(new KafkaTransactionManager<>(template.getProducerFactory()));
      properties.setMessageListener((MessageListener<String, String>) order -> template.send("charges", order.value()));
      new ConcurrentMessageListenerContainer<>(consumers, properties).start();
    };
  }

  public static void main(String[] arguments) {
    SpringApplication.run(OrderApplication.class, arguments);
  }
}
