package example;

import io.verdict.spring.VerdictErrorHandler;
import org.springframework.boot.ApplicationRunner;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;
import org.springframework.kafka.core.ConsumerFactory;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.kafka.listener.ConcurrentMessageListenerContainer;
import org.springframework.kafka.listener.ContainerProperties;
import org.springframework.kafka.listener.DefaultAfterRollbackProcessor;
import org.springframework.kafka.listener.MessageListener;
import org.springframework.kafka.transaction.KafkaTransactionManager;
import org.springframework.util.backoff.FixedBackOff;

/** Constructs a container that is no bean, and that recovers a failed record without a retry. */
@SpringBootApplication
public class OrderApplication {
  @Bean
  ApplicationRunner startContainer(ConsumerFactory<Object, Object> consumers, KafkaTemplate<String, String> template) {
    return arguments -> {
      ContainerProperties properties = new ContainerProperties("orders");
      properties.setGroupId("charges");
      properties.setKafkaAwareTransactionManager(new KafkaTransactionManager<>(template.getProducerFactory()));
      properties.setMessageListener((MessageListener<String, String>) order -> template.send("charges", order.value()));
      var container = new ConcurrentMessageListenerContainer<>(consumers, properties);
      container.setAfterRollbackProcessor(new DefaultAfterRollbackProcessor<>(
          (order, failure) -> System.out.println("RECOVERED " + order.value()), new FixedBackOff(0, 0), template, true));
      if (Boolean.getBoolean("install.handler")) {
        VerdictErrorHandler.installHandler(container);
      }
      container.start();
    };
  }

  public static void main(String[] arguments) {
    SpringApplication.run(OrderApplication.class, arguments);
  }
}
