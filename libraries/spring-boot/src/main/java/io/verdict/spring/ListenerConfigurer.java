package io.verdict.spring;

import static java.util.Objects.requireNonNull;

import io.verdict.client.OutcomeProducer;
import java.util.Collection;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.beans.factory.ListableBeanFactory;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.context.ApplicationListener;
import org.springframework.context.SmartLifecycle;
import org.springframework.kafka.config.AbstractKafkaListenerContainerFactory;
import org.springframework.kafka.config.ContainerCustomizer;
import org.springframework.kafka.config.KafkaListenerEndpointRegistry;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.kafka.core.ProducerFactory;
import org.springframework.kafka.core.RoutingKafkaTemplate;
import org.springframework.kafka.event.ConsumerRetryAuthEvent;
import org.springframework.kafka.event.ConsumerStartingEvent;
import org.springframework.kafka.event.ConsumerStoppedEvent;
import org.springframework.kafka.event.KafkaEvent;
import org.springframework.kafka.listener.AbstractMessageListenerContainer;
import org.springframework.kafka.listener.ConcurrentMessageListenerContainer;
import org.springframework.kafka.listener.MessageListenerContainer;
import org.springframework.kafka.retrytopic.ListenerContainerFactoryConfigurer;
import org.springframework.kafka.retrytopic.RetryTopicConfigurer;
import org.springframework.kafka.transaction.KafkaAwareTransactionManager;

/**
 * Installs {@link VerdictErrorHandler} in the application's containers, and refuses the unsafe
 * ones. A refusal precedes the first poll: in a listener call, it would count as an attempt.
 */
final class ListenerConfigurer
    implements BeanPostProcessor, SmartLifecycle, ApplicationListener<KafkaEvent> {
  private final ListableBeanFactory beans;
  private final Set<String> unmanagedIds;

  /** Until then, another bean may still correct an unsafe container. */
  private volatile boolean isContextStarted;

  /** A lookup by type would create the lazy bean. */
  private volatile boolean hasNativeProducer;

  ListenerConfigurer(ListableBeanFactory beans, Set<String> unmanagedIds) {
    this.beans = beans;
    this.unmanagedIds = unmanagedIds;
    RollbackGuard.enableGuard();
  }

  @Override
  public Object postProcessAfterInitialization(Object bean, String beanName) {
    if (bean instanceof AbstractKafkaListenerContainerFactory<?, ?, ?> factory) {
      configureFactory(factory);
    } else if (bean instanceof RetryTopicConfigurer retryTopics) {
      configureRetryTopics(retryTopics);
    } else if (bean instanceof MessageListenerContainer container) {
      configureContainer(container);
    } else if (bean instanceof OutcomeProducer<?, ?>) {
      hasNativeProducer = true;
      if (isContextStarted) {
        awaitListenerSends(streamFactoryOwners());
        streamContainers().filter(MessageListenerContainer::isRunning).forEach(this::stopIfUnsafe);
      }
    } else {
      awaitListenerSends(Stream.of(bean));
    }
    return bean;
  }

  /** Also covers containers and factories that another bean has reconfigured. */
  @Override
  public void start() {
    isContextStarted = true;
    awaitListenerSends(streamFactoryOwners());
    streamContainers().forEach(this::configureContainer);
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

  /**
   * Covers a container that the application has changed since, and whose handlers are now fixed.
   */
  @Override
  public void onApplicationEvent(KafkaEvent event) {
    if (event instanceof ConsumerStartingEvent) {
      RollbackGuard.exemptThread();
      stopIfUnsafe(event.getContainer(Object.class));
    } else if (event instanceof ConsumerRetryAuthEvent
        && event.getContainer(Object.class)
            instanceof AbstractMessageListenerContainer<?, ?> container) {
      PollGuard.stopIfAuthorizationRetryDropsRecords(container);
    } else if (event instanceof ConsumerStoppedEvent) {
      RollbackGuard.releaseThread();
    }
  }

  private void stopIfUnsafe(Object candidate) {
    if (!(candidate instanceof AbstractMessageListenerContainer<?, ?> container)
        || isUnmanaged(container)) {
      return;
    }
    Optional<String> defect = ListenerForms.findDefect(container);
    if (defect.isEmpty() && !VerdictErrorHandler.isInstalled(container)) {
      defect =
          Optional.of(
              ListenerForms.describeDefect(
                  container,
                  "its error handling counts an outage as a record's attempts. Call"
                      + " VerdictErrorHandler.installHandler before the container's start"));
    }
    if (defect.isEmpty() && ListenerForms.mayCommitLostPartitions(container)) {
      defect =
          Optional.of(
              ListenerForms.describeDefect(
                  container,
                  "with group.protocol=consumer it can get the records of lost partitions. Call"
                      + " VerdictErrorHandler.installHandler after you set its rebalance listener"));
    }
    if (defect.isPresent() && hasVerdictProducer(container)) {
      ExternalFailures.stopContainer(container, defect.get(), /* cause= */ null);
    }
  }

  private void configureContainer(MessageListenerContainer candidate) {
    if (!(candidate instanceof AbstractMessageListenerContainer<?, ?> container)
        || isUnmanaged(container)) {
      return;
    }
    if (container.getContainerProperties().getMessageListener() == null) {
      // The application has yet to configure the container.
      VerdictErrorHandler.installRollbackHandler(container);
    } else if (ListenerForms.findDefect(container).isEmpty()
        || (isContextStarted && hasVerdictProducer(container))) {
      VerdictErrorHandler.installHandler(container);
    }
  }

  /** The containers of a listener's retry topics have its id as their main id. */
  private boolean isUnmanaged(MessageListenerContainer container) {
    return Stream.of(container.getListenerId(), container.getMainListenerId())
        .anyMatch(id -> id != null && unmanagedIds.contains(id));
  }

  private Stream<MessageListenerContainer> streamContainers() {
    return Stream.concat(
        listSingletons(KafkaListenerEndpointRegistry.class).stream()
            .flatMap(registry -> registry.getListenerContainers().stream()),
        listSingletons(MessageListenerContainer.class).stream());
  }

  private boolean hasVerdictProducer(MessageListenerContainer container) {
    return hasNativeProducer
        || Stream.concat(
                streamFactoryOwners(),
                Stream.ofNullable(ListenerForms.getTransactionManager(container)))
            .flatMap(ListenerConfigurer::findVerdictFactory)
            .anyMatch(VerdictProducerFactory::transactionCapable);
  }

  /** A factory that is no bean may belong to a template or a transaction manager. */
  private Stream<Object> streamFactoryOwners() {
    return Stream.of(ProducerFactory.class, KafkaTemplate.class, KafkaAwareTransactionManager.class)
        .flatMap(type -> listSingletons(type).stream());
  }

  private static Stream<VerdictProducerFactory<?, ?>> findVerdictFactory(Object owner) {
    // A routing template has no single factory, and throws if it is asked for one.
    if (owner instanceof KafkaTemplate<?, ?> template && !(owner instanceof RoutingKafkaTemplate)) {
      return findVerdictFactory(template.getProducerFactory());
    } else if (owner instanceof KafkaAwareTransactionManager<?, ?> manager) {
      return findVerdictFactory(manager.getProducerFactory());
    }
    return owner instanceof VerdictProducerFactory<?, ?> factory
        ? Stream.of(factory)
        : Stream.empty();
  }

  private void awaitListenerSends(Stream<Object> owners) {
    if (hasNativeProducer) {
      owners
          .flatMap(ListenerConfigurer::findVerdictFactory)
          .forEach(VerdictProducerFactory::awaitListenerSends);
    }
  }

  private <T> Collection<T> listSingletons(Class<T> type) {
    return beans
        .getBeansOfType(type, /* includeNonSingletons= */ false, /* allowEagerInit= */ false)
        .values();
  }

  private <C extends AbstractMessageListenerContainer<K, V>, K, V> void configureFactory(
      AbstractKafkaListenerContainerFactory<C, K, V> factory) {
    @SuppressWarnings("unchecked")
    var customizer =
        (ContainerCustomizer<K, V, C>)
            new DirectFieldAccessor(factory).getPropertyValue("containerCustomizer");
    // A later bean may replace the customizer, so the default must not depend on it.
    if (new DirectFieldAccessor(factory).getPropertyValue("afterRollbackProcessor") == null) {
      factory.setAfterRollbackProcessor(new UnsetRollbackProcessor<>());
    }
    factory.setContainerCustomizer(
        container -> {
          if (customizer != null) {
            customizer.configure(container);
          }
          configureContainer(container);
        });
  }

  /** Retry topics replace the error handler after the factory's customizer has run. */
  private void configureRetryTopics(RetryTopicConfigurer retryTopics) {
    var configurer =
        (ListenerContainerFactoryConfigurer)
            requireNonNull(
                new DirectFieldAccessor(retryTopics)
                    .getPropertyValue("listenerContainerFactoryConfigurer"));
    @SuppressWarnings("unchecked")
    var customizer =
        (Consumer<ConcurrentMessageListenerContainer<?, ?>>)
            new DirectFieldAccessor(configurer).getPropertyValue("containerCustomizer");
    configurer.setContainerCustomizer(requireNonNull(customizer).andThen(this::configureContainer));
  }
}
