package example;

import io.verdict.client.OutcomeProducer;
import java.util.Map;
import java.util.regex.Pattern;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;
import org.springframework.kafka.core.ProducerFactory;
import org.springframework.kafka.core.RoutingKafkaTemplate;

/** Uses Spring's RoutingKafkaTemplate and, unless -Dcontrol=true, the starter's native producer. */
@SpringBootApplication
public class OrderApplication {
  @Bean
  static RoutingKafkaTemplate createRoutingTemplate(ProducerFactory<Object, Object> factory) {
    return new RoutingKafkaTemplate(Map.of(Pattern.compile(".+"), factory));
  }

  public static void main(String[] arguments) {
    // RoutingKafkaTemplate accepts no transactional factory.
    String[] settings = {arguments[0]};
    try (var context = SpringApplication.run(OrderApplication.class, settings)) {
      if (!Boolean.getBoolean("control")) {
        context.getBean(OutcomeProducer.class);
      }
      System.out.println("RESULT the application works");
    } catch (RuntimeException failure) {
      failure.printStackTrace();
      System.out.println("RESULT " + failure);
    }
  }
}
