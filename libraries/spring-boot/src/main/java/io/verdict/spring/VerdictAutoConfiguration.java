package io.verdict.spring;

import io.micrometer.core.instrument.MeterRegistry;
import io.verdict.client.OutcomeProducer;
import io.verdict.client.OutcomeResolver;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictProducer;
import io.verdict.client.kafka.KafkaProperties;
import io.verdict.client.metrics.MeteredProducer;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.springframework.beans.factory.ListableBeanFactory;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.boot.autoconfigure.condition.ConditionalOnProperty;
import org.springframework.boot.context.properties.bind.Bindable;
import org.springframework.boot.context.properties.bind.Binder;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.context.annotation.Lazy;
import org.springframework.core.env.Environment;
import org.springframework.kafka.core.ConsumerFactory;
import org.springframework.kafka.core.DefaultKafkaConsumerFactory;
import org.springframework.kafka.core.DefaultKafkaProducerFactory;
import org.springframework.kafka.core.ProducerFactory;

/**
 * Makes Spring Boot's producer factory a {@link VerdictProducerFactory}, and adds the native
 * clients as beans with that factory's configuration. It names none of Boot's Kafka classes, which
 * moved in Boot 4.
 */
@AutoConfiguration
@ConditionalOnClass(ProducerFactory.class)
@ConditionalOnProperty(name = "verdict.enabled", matchIfMissing = true)
public class VerdictAutoConfiguration {
  private static final String BOOT_FACTORY_NAME = "kafkaProducerFactory";
  private static final String BOOT_CONSUMER_FACTORY_NAME = "kafkaConsumerFactory";

  /** Keeps Micrometer, which may be absent, out of this class's signatures. */
  interface ProducerDecorator extends UnaryOperator<OutcomeProducer<?, ?>> {}

  /** Other factories stay as they are, because they may connect to a Kafka cluster. */
  @Bean
  static BeanPostProcessor createVerdictFactoryPostProcessor() {
    return new BeanPostProcessor() {
      @Override
      public Object postProcessAfterInitialization(Object bean, String beanName) {
        if (beanName.equals(BOOT_CONSUMER_FACTORY_NAME)
            && bean.getClass() == DefaultKafkaConsumerFactory.class) {
          return VerdictConsumerFactory.replaceFactory((ConsumerFactory<?, ?>) bean);
        }
        return beanName.equals(BOOT_FACTORY_NAME)
                && bean.getClass() == DefaultKafkaProducerFactory.class
            ? VerdictProducerFactory.replaceFactory((ProducerFactory<?, ?>) bean)
            : bean;
      }
    };
  }

  /** A bean would reach only the container factories that Spring Boot configures. */
  @Bean
  static ListenerConfigurer createVerdictListenerConfigurer(
      ListableBeanFactory beans, Environment environment) {
    return new ListenerConfigurer(
        beans,
        Binder.get(environment)
            .bind(ListenerForms.UNMANAGED_PROPERTY, Bindable.setOf(String.class))
            .orElse(Set.of()));
  }

  @Bean("verdictProducer")
  @Lazy
  @ConditionalOnMissingBean
  OutcomeProducer<?, ?> openProducer(
      ProducerFactory<?, ?> factory, ObjectProvider<ProducerDecorator> decorator) {
    KafkaProperties properties = new KafkaProperties(factory.getConfigurationProperties());
    Map<String, Object> nativeProperties = properties.getProducerProperties();
    nativeProperties.remove("transactional.id");
    return decorator
        .getIfAvailable(() -> producer -> producer)
        .apply(
            VerdictProducer.open(
                nativeProperties,
                properties.getOrCreateSerializer(factory.getKeySerializer(), true),
                properties.getOrCreateSerializer(factory.getValueSerializer(), false)));
  }

  @Bean("verdictAdmin")
  @Lazy
  @ConditionalOnMissingBean(OutcomeResolver.class)
  VerdictAdmin openAdmin(ProducerFactory<?, ?> factory) {
    return VerdictAdmin.open(
        new KafkaProperties(factory.getConfigurationProperties()).getConnectionProperties());
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(MeterRegistry.class)
  static class MetricsConfiguration {
    @Bean
    ProducerDecorator createVerdictMetricsDecorator(ObjectProvider<MeterRegistry> registries) {
      return producer -> {
        MeterRegistry registry = registries.getIfUnique();
        return registry == null ? producer : new MeteredProducer<>(producer, registry);
      };
    }
  }
}
