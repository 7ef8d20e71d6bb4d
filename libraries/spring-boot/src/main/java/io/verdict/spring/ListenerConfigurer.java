package io.verdict.spring;

import java.util.Collection;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.beans.factory.ListableBeanFactory;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.context.SmartLifecycle;
import org.springframework.kafka.config.AbstractKafkaListenerContainerFactory;
import org.springframework.kafka.config.ContainerCustomizer;
import org.springframework.kafka.config.KafkaListenerEndpointRegistry;
import org.springframework.kafka.listener.AbstractMessageListenerContainer;
import org.springframework.kafka.listener.MessageListenerContainer;

/** Keeps the application's listener containers from skipping records during an outage. */
final class ListenerConfigurer implements BeanPostProcessor, SmartLifecycle {
  private final ListableBeanFactory beans;

  ListenerConfigurer(ListableBeanFactory beans) {
    this.beans = beans;
  }

  @Override
  public Object postProcessAfterInitialization(Object bean, String beanName) {
    if (bean instanceof AbstractKafkaListenerContainerFactory<?, ?, ?> factory) {
      configureFactory(factory);
    } else if (bean instanceof MessageListenerContainer container) {
      configureContainer(container);
    }
    return bean;
  }

  /** Covers containers and factories that another bean has reconfigured. */
  @Override
  public void start() {
    for (var registry : listSingletons(KafkaListenerEndpointRegistry.class)) {
      registry.getListenerContainers().forEach(ListenerConfigurer::configureContainer);
    }
    listSingletons(MessageListenerContainer.class).forEach(ListenerConfigurer::configureContainer);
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

  private <T> Collection<T> listSingletons(Class<T> type) {
    return beans
        .getBeansOfType(type, /* includeNonSingletons= */ false, /* allowEagerInit= */ false)
        .values();
  }

  private static void configureContainer(MessageListenerContainer container) {
    // Without a listener, the application has yet to configure the container.
    if (container instanceof AbstractMessageListenerContainer<?, ?> configurable
        && container.getContainerProperties().getMessageListener() != null) {
      VerdictErrorHandler.installHandler(configurable);
    }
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
          configureContainer(container);
        });
  }
}
