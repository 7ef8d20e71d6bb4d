package example;

import io.verdict.spring.VerdictProducerFactory;
import java.util.Map;
import org.apache.kafka.common.serialization.StringSerializer;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.ApplicationRunner;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.boot.autoconfigure.condition.ConditionalOnProperty;
import org.springframework.context.ApplicationEventPublisher;
import org.springframework.context.annotation.Bean;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.core.ConsumerFactory;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.kafka.core.ProducerFactory;
import org.springframework.kafka.listener.ConcurrentMessageListenerContainer;
import org.springframework.kafka.listener.ContainerProperties;
import org.springframework.kafka.listener.MessageListener;
import org.springframework.kafka.support.Acknowledgment;
import org.springframework.kafka.transaction.KafkaTransactionManager;

/** Constructs its transactional producer factory inside the template's bean method. */
@SpringBootApplication
public class OrderApplication {
  record ManualListener(KafkaTemplate<String, String> template) {
    @KafkaListener(topics = "orders", groupId = "charges")
    void chargeOrder(String order, Acknowledgment acknowledgment) {
      template.send("charges", order);
      acknowledgment.acknowledge();
    }
  }

  @Bean
  KafkaTemplate<String, String> kafkaTemplate(@Value("${spring.kafka.bootstrap-servers}") String servers) {
    var factory = new VerdictProducerFactory<>(Map.of("bootstrap.servers", servers), new StringSerializer(), new StringSerializer());
    factory.setTransactionIdPrefix("checkout-");
    return new KafkaTemplate<>(factory);
  }

  @Bean
  @ConditionalOnProperty("factory.is.bean")
  ProducerFactory<String, String> exposeFactory(KafkaTemplate<String, String> template) {
    return template.getProducerFactory();
  }

  @Bean
  KafkaTransactionManager<?, ?> createTransactionManager(KafkaTemplate<String, String> template) {
    return new KafkaTransactionManager<>(template.getProducerFactory());
  }

  @Bean
  @ConditionalOnProperty(name = "trigger", havingValue = "manual")
  ManualListener createListener(KafkaTemplate<String, String> template) {
    return new ManualListener(template);
  }

  @Bean
  @ConditionalOnProperty(name = "trigger", havingValue = "constructed")
  ApplicationRunner startContainer(ConsumerFactory<Object, Object> consumers, KafkaTemplate<String, String> template,
      KafkaTransactionManager<?, ?> manager, ApplicationEventPublisher publisher) {
    return arguments -> {
      ContainerProperties properties = new ContainerProperties("orders");
      properties.setGroupId("charges");
      properties.setKafkaAwareTransactionManager(manager);
      properties.setMessageListener((MessageListener<String, String>) order -> template.send("charges", order.value()));
      var container = new ConcurrentMessageListenerContainer<>(consumers, properties);
      container.setApplicationEventPublisher(publisher);
      container.start();
    };
  }

  public static void main(String[] arguments) {
    SpringApplication.run(OrderApplication.class, arguments);
  }
}
