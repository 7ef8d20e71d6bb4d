package example;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.serialization.Deserializer;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.kafka.listener.RecordInterceptor;

/** Spring Boot's default transactional listener. -Dtrigger names the component that fails once, at its 15th call. */
@SpringBootApplication
public class OrderApplication {
  private static final AtomicInteger CALL_COUNT = new AtomicInteger();
  private final KafkaTemplate<String, String> template;

  OrderApplication(KafkaTemplate<String, String> template) {
    this.template = template;
  }

  public static class OrderDeserializer implements Deserializer<String> {
    @Override
    public String deserialize(String topic, byte[] bytes) {
      failOnce("deserializer", new IOException("The schema registry has closed the connection"));
      return new String(bytes, StandardCharsets.UTF_8);
    }
  }

  @Bean
  static RecordInterceptor<Object, Object> createInterceptor() {
    return (record, consumer) -> {
      failOnce("interceptor", new IllegalStateException("The tenant lookup has timed out"));
      return record;
    };
  }

  @KafkaListener(topics = "orders", groupId = "charges")
  void chargeOrder(String order) {
    failOnce("listener", new IllegalStateException("The tenant lookup has timed out"));
    template.send("charges", order);
  }

  /** Throws a checked exception without declaring it, as Kotlin, Scala and Lombok's SneakyThrows do. */
  @SuppressWarnings("unchecked")
  private static <E extends Exception> void failOnce(String component, Exception failure) throws E {
    if (component.equals(System.getProperty("trigger")) && CALL_COUNT.incrementAndGet() == 15) {
      throw (E) failure;
    }
  }

  public static void main(String[] arguments) {
    SpringApplication.run(OrderApplication.class, arguments);
  }
}
