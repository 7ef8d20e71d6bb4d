package io.verdict.spring;

import static org.apache.kafka.clients.consumer.ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG;
import static org.apache.kafka.clients.consumer.ConsumerConfig.GROUP_PROTOCOL_CONFIG;
import static org.springframework.core.annotation.AnnotatedElementUtils.hasAnnotation;

import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.framework.AopProxyUtils;
import org.springframework.aop.support.AopUtils;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.kafka.core.ConsumerFactory;
import org.springframework.kafka.listener.AbstractMessageListenerContainer;
import org.springframework.kafka.listener.BatchMessageListener;
import org.springframework.kafka.listener.CommonErrorHandler;
import org.springframework.kafka.listener.ContainerProperties;
import org.springframework.kafka.listener.ContainerProperties.AckMode;
import org.springframework.kafka.listener.DelegatingMessageListener;
import org.springframework.kafka.listener.MessageListenerContainer;
import org.springframework.kafka.listener.adapter.MessagingMessageListenerAdapter;
import org.springframework.kafka.transaction.KafkaAwareTransactionManager;
import org.springframework.messaging.handler.invocation.InvocableHandlerMethod;
import org.springframework.scheduling.annotation.Async;
import org.springframework.transaction.PlatformTransactionManager;

/** Finds the listener forms in which Spring can commit a record's offset before its output. */
final class ListenerForms {
  static final String UNMANAGED_PROPERTY = "verdict.unmanaged-listeners";

  private ListenerForms() {}

  /** Returns an error message that names the listener and the safe form, if it is unsafe. */
  static Optional<String> findDefect(AbstractMessageListenerContainer<?, ?> container) {
    return findContainerDefect(container)
        .or(() -> findListenerDefect(container.getContainerProperties().getMessageListener()))
        .map(defect -> describeDefect(container, defect));
  }

  static String describeDefect(MessageListenerContainer container, String defect) {
    ContainerProperties properties = container.getContainerProperties();
    Object input =
        Stream.of(properties.getTopics(), properties.getTopicPartitions())
            .filter(Objects::nonNull)
            .<Object>map(Arrays::toString)
            .findFirst()
            .orElse(properties.getTopicPattern());
    return ("Listener '%s' of %s could skip or repeat records, because %s. If it writes nothing to"
            + " Verdict, give it an id and list that in %s")
        .formatted(container.getListenerId(), input, defect, UNMANAGED_PROPERTY);
  }

  static boolean isTransactional(MessageListenerContainer container) {
    return getTransactionManager(container) != null;
  }

  @SuppressWarnings({"deprecation", "removal"}) // The container still reads both properties.
  static @Nullable PlatformTransactionManager getTransactionManager(
      MessageListenerContainer container) {
    ContainerProperties properties = container.getContainerProperties();
    return properties.getKafkaAwareTransactionManager() != null
        ? properties.getKafkaAwareTransactionManager()
        : properties.getTransactionManager();
  }

  private static Optional<String> findContainerDefect(
      AbstractMessageListenerContainer<?, ?> container) {
    ContainerProperties properties = container.getContainerProperties();
    AckMode ackMode = properties.getAckMode();
    PlatformTransactionManager manager = getTransactionManager(container);
    boolean isBatchListener = properties.getMessageListener() instanceof BatchMessageListener;
    String defect = null;
    if (ackMode == AckMode.MANUAL || ackMode == AckMode.MANUAL_IMMEDIATE) {
      defect =
          "its ack mode is %s. Use the default ack mode, and remove the Acknowledgment parameter"
              .formatted(ackMode);
    } else if (properties.isAsyncAcks()) {
      defect = "asyncAcks is true. Set it to false";
    } else if (usesAutoCommit(container)) {
      defect = "enable.auto.commit is true. Set it to false";
    } else if (properties.isFixTxOffsets()
        && (properties.isPauseImmediate()
            || (manager == null && retainsFailedRecords(container))
            || (isBatchListener && properties.isSubBatchPerPartition()))) {
      defect =
          "fixTxOffsets commits the end of a poll that pauseImmediate, subBatchPerPartition or an"
              + " error handler without seekAfterError has left incomplete. Set fixTxOffsets to false";
    } else if (manager != null && !(manager instanceof KafkaAwareTransactionManager)) {
      defect =
          "its container's transaction manager does not commit offsets. Give the container a"
              + " KafkaTransactionManager, and use the other manager with @Transactional";
    } else if (isBatchListener && manager == null) {
      defect =
          "it is a batch listener in a container without transactions. Give the container a"
              + " KafkaTransactionManager, or use a record listener";
    } else if (isBatchListener && VerdictErrorHandler.findApplicationHandler(container) != null) {
      // A handler repeats the batch in one transaction, or commits offsets through the consumer.
      defect =
          "it is a batch listener with a CommonErrorHandler. Remove the handler and recover with an"
              + " AfterRollbackProcessor, or use a record listener";
    }
    return Optional.ofNullable(defect);
  }

  private static boolean retainsFailedRecords(AbstractMessageListenerContainer<?, ?> container) {
    CommonErrorHandler handler = VerdictErrorHandler.findApplicationHandler(container);
    return handler != null && !handler.seeksAfterHandling();
  }

  static boolean mayCommitLostPartitions(AbstractMessageListenerContainer<?, ?> container) {
    return isTransactional(container)
        && !LostPartitionPauser.isInstalled(container.getContainerProperties())
        && getConsumerProperty(container, GROUP_PROTOCOL_CONFIG).equalsIgnoreCase("consumer");
  }

  private static boolean usesAutoCommit(AbstractMessageListenerContainer<?, ?> container) {
    return Boolean.parseBoolean(getConsumerProperty(container, ENABLE_AUTO_COMMIT_CONFIG));
  }

  /** Returns an empty string if {@code name} is not set. */
  private static String getConsumerProperty(
      AbstractMessageListenerContainer<?, ?> container, String name) {
    var factory =
        (ConsumerFactory<?, ?>) Objects.requireNonNull(readField(container, "consumerFactory"));
    Properties overrides = container.getContainerProperties().getKafkaConsumerProperties();
    Object value =
        Stream.of(
                overrides.get(name),
                overrides.getProperty(name), // It also reads the defaults.
                factory.getConfigurationProperties().get(name))
            .filter(Objects::nonNull)
            .findFirst()
            .orElse("");
    return value.toString().strip();
  }

  private static Optional<String> findListenerDefect(@Nullable Object listener) {
    if (listener == null) {
      return Optional.empty();
    }
    Object proxyTarget = AopProxyUtils.getSingletonTarget(listener);
    if (proxyTarget != null) {
      return findListenerDefect(proxyTarget);
    }
    if (listener instanceof DelegatingMessageListener<?> adapter) {
      return findListenerDefect(adapter.getDelegate());
    }
    Stream<Optional<String>> defects =
        listener instanceof MessagingMessageListenerAdapter<?, ?> adapter
            ? listHandlers(adapter).stream()
                .map(handler -> findMethodDefect(handler.getBean(), handler.getMethod()))
            : Arrays.stream(listener.getClass().getMethods())
                .filter(method -> method.getName().equals("onMessage"))
                .map(method -> findMethodDefect(listener, method));
    return defects.flatMap(Optional::stream).findFirst();
  }

  /** Returns the {@code @KafkaListener} method, or all {@code @KafkaHandler} methods. */
  private static List<InvocableHandlerMethod> listHandlers(
      MessagingMessageListenerAdapter<?, ?> adapter) {
    Object handlerAdapter = readField(adapter, "handlerMethod");
    Object dispatcher = readField(handlerAdapter, "delegatingHandler");
    List<@Nullable Object> handlers = new ArrayList<>();
    handlers.add(readField(handlerAdapter, "invokerHandlerMethod"));
    handlers.add(readField(dispatcher, "defaultHandler"));
    if (readField(dispatcher, "handlers") instanceof List<?> typedHandlers) {
      handlers.addAll(typedHandlers);
    }
    return handlers.stream()
        .filter(Objects::nonNull)
        .map(InvocableHandlerMethod.class::cast)
        .toList();
  }

  private static Optional<String> findMethodDefect(Object bean, Method invokedMethod) {
    Class<?> beanClass = AopProxyUtils.ultimateTargetClass(bean);
    Method method = AopUtils.getMostSpecificMethod(invokedMethod, beanClass);
    String defect;
    if (hasAnnotation(method, Async.class) || hasAnnotation(beanClass, Async.class)) {
      defect = "is @Async";
    } else if (method.getReturnType() != void.class) {
      // This includes futures, publishers and Kotlin's suspend functions.
      defect =
          "returns %s, and Spring commits the offset even if a result or its reply fails"
              .formatted(method.getReturnType().getName());
    } else {
      return Optional.empty();
    }
    return Optional.of(
        ("its method %s.%s %s. Use a synchronous void method that sends with KafkaTemplate,"
                + " and raise the container's concurrency if necessary")
            .formatted(beanClass.getName(), method.getName(), defect));
  }

  private static @Nullable Object readField(@Nullable Object owner, String name) {
    return owner == null ? null : new DirectFieldAccessor(owner).getPropertyValue(name);
  }
}
