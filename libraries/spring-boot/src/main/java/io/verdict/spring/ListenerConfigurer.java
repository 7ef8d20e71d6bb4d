package io.verdict.spring;

import org.springframework.beans.DirectFieldAccessor;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.context.SmartLifecycle;
import org.springframework.kafka.config.AbstractKafkaListenerContainerFactory;
import org.springframework.kafka.config.ContainerCustomizer;
import org.springframework.kafka.config.KafkaListenerEndpointRegistry;
import org.springframework.kafka.listener.AbstractMessageListenerContainer;
import org.springframework.kafka.listener.MessageListenerContainer;

/** Keeps the application's listener containers from skipping records during an outage. */
final class ListenerConfigurer implements BeanPostProcessor, SmartLifecycle {
  private final ObjectProvider<KafkaListenerEndpointRegistry> registries;

  ListenerConfigurer(ObjectProvider<KafkaListenerEndpointRegistry> registries) {
    this.registries = registries;
  }

  @Override
  public Object postProcessAfterInitialization(Object bean, String beanName) {
    if (bean instanceof AbstractKafkaListenerContainerFactory<?, ?, ?> factory) {
      configureFactory(factory);
    }
    return bean;
  }

  /** Covers container beans, and factories whose customizer another bean has replaced. */
  @Override
  public void start() {
    for (KafkaListenerEndpointRegistry registry : registries) {
      for (MessageListenerContainer container : registry.getAllListenerContainers()) {
        if (container instanceof AbstractMessageListenerContainer<?, ?> configurable) {
          VerdictErrorHandler.installHandler(configurable);
        }
      }
    }
  }

  @Override
  public void stop() {}

  @Override
  public boolean isRunning() {
    return false;
  }

  /** Precedes the start of every container. */
  @Override
  public int getPhase() {
    return Integer.MIN_VALUE;
  }

  private static <C extends AbstractMessageListenerContainer<K, V>, K, V> void configureFactory(
      AbstractKafkaListenerContainerFactory<C, K, V> factory) {
    DirectFieldAccessor fields = new DirectFieldAccessor(factory);
    if (fields.getPropertyValue("afterRollbackProcessor") == null) {
      factory.setAfterRollbackProcessor(new VerdictAfterRollbackProcessor<Object, Object>());
    }
    @SuppressWarnings("unchecked")
    var customizer = (ContainerCustomizer<K, V, C>) fields.getPropertyValue("containerCustomizer");
    factory.setContainerCustomizer(
        container -> {
          if (customizer != null) {
            customizer.configure(container);
          }
          // Without a listener, the application has yet to configure the container.
          if (container.getContainerProperties().getMessageListener() != null) {
            VerdictErrorHandler.installHandler(container);
          }
        });
  }
}
