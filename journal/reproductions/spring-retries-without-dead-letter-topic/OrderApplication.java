package example;

import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.config.ConcurrentKafkaListenerContainerFactory;
import org.springframework.kafka.core.*;
import org.springframework.kafka.listener.*;
import org.springframework.util.backoff.FixedBackOff;

/** A listener without transactions that sends a record and then fails. */
@SpringBootApplication
public class OrderApplication {
  private final KafkaTemplate<String, String> template;

  OrderApplication(KafkaTemplate<String, String> template) {
    this.template = template;
    template.setAllowNonTransactional(true);
  }

  @Bean
  static ConcurrentKafkaListenerContainerFactory<Object, Object> plainFactory(
      ConsumerFactory<Object, Object> consumers, KafkaTemplate<String, String> template) {
    var factory = new ConcurrentKafkaListenerContainerFactory<Object, Object>();
    factory.setConsumerFactory(consumers);
    factory.setCommonErrorHandler(new DefaultErrorHandler(new DeadLetterPublishingRecoverer(template), new FixedBackOff(0, 1)));
    return factory;
  }

  @KafkaListener(topics = "orders", groupId = "charges", containerFactory = "plainFactory")
  void chargeOrder(String orderId) {
    System.out.println("CALLED " + orderId);
    template.send("charges", orderId);
    throw new IllegalStateException("The order is invalid");
  }

  public static void main(String[] arguments) {
    SpringApplication.run(OrderApplication.class, arguments);
  }
}
