package io.verdict.spring;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.kafka.core.ConsumerFactory;
import org.springframework.kafka.listener.AbstractMessageListenerContainer;
import org.springframework.kafka.listener.MessageListenerContainer;

/**
 * After an exception outside its listener, a container drops the rest of its poll and continues, so
 * its next commit would skip those records. This wraps its consumer to recognize the exceptions
 * that drop nothing, such as those of an outage. They have no stack trace to recognize them by.
 */
final class PollGuard implements MethodInterceptor {
  private static final String FACTORY_FIELD = "consumerFactory";
  private static final ThreadLocal<@Nullable Exception> HARMLESS_FAILURE = new ThreadLocal<>();

  private final Consumer<?, ?> consumer;

  /** The offset of each partition's first record in the latest poll. */
  private final Map<TopicPartition, Long> firstOffsets = new HashMap<>();

  private boolean isClosing;

  /** Marks a factory whose consumers are wrapped. */
  interface GuardedFactory {}

  private PollGuard(Consumer<?, ?> consumer) {
    this.consumer = consumer;
  }

  /** Idempotent. It leaves the other users of the container's factory unchanged. */
  static void installGuard(AbstractMessageListenerContainer<?, ?> container) {
    DirectFieldAccessor fields = new DirectFieldAccessor(container);
    Object factory = requireNonNull(fields.getPropertyValue(FACTORY_FIELD));
    if (factory instanceof GuardedFactory) {
      return;
    }
    MethodInterceptor wrapConsumers =
        invocation -> {
          Object result = invocation.proceed();
          return result instanceof Consumer<?, ?> target
              ? createProxy(target, new PollGuard(target), Consumer.class)
              : result;
        };
    fields.setPropertyValue(
        FACTORY_FIELD,
        createProxy(factory, wrapConsumers, ConsumerFactory.class, GuardedFactory.class));
  }

  private static Object createProxy(
      Object target, MethodInterceptor interceptor, Class<?>... interfaces) {
    ProxyFactory factory = new ProxyFactory(interfaces);
    factory.addAdvice(interceptor);
    factory.setTarget(target);
    return factory.getProxy(PollGuard.class.getClassLoader());
  }

  /** Only a restart returns to exactly the first unprocessed records. */
  static void stopIfRecordsMayBeDropped(Exception failure, MessageListenerContainer container) {
    boolean isHarmless = failure.equals(HARMLESS_FAILURE.get());
    HARMLESS_FAILURE.remove();
    if (!isHarmless) {
      stopContainer(container, failure);
    }
  }

  /** With {@code authExceptionRetryInterval}, the error handler does not get such a failure. */
  static void stopIfAuthorizationRetryDropsRecords(
      AbstractMessageListenerContainer<?, ?> container) {
    Exception harmless = HARMLESS_FAILURE.get();
    HARMLESS_FAILURE.remove();
    if (new DirectFieldAccessor(container).getPropertyValue(FACTORY_FIELD) instanceof GuardedFactory
        && !(harmless instanceof AuthorizationException
            || harmless instanceof AuthenticationException)) {
      stopContainer(container, /* failure= */ null);
    }
  }

  private static void stopContainer(
      MessageListenerContainer container, @Nullable Exception failure) {
    ExternalFailures.stopContainer(
        container,
        ("The consumer of listener '%s' has failed outside the listener, and may have dropped"
                + " polled records. A restart continues with the first unprocessed record")
            .formatted(container.getListenerId()),
        failure);
  }

  @Override
  public @Nullable Object invoke(MethodInvocation invocation) throws Throwable {
    String methodName = invocation.getMethod().getName();
    if (methodName.equals("poll")) {
      firstOffsets.clear(); // The container treats a poll that a wakeup has ended as empty.
    }
    isClosing |= methodName.equals("unsubscribe") || methodName.equals("close");
    if (isClosing
        && methodName.equals("position")
        && ContainerFrames.listMethodNames().contains("fixTxOffsetsIfNeeded")) {
      // A stopping container may have dropped its last poll, whose end fixTxOffsets would commit.
      return 0L;
    }
    try {
      Object result = invocation.proceed();
      if (result instanceof ConsumerRecords<?, ?> records) {
        for (TopicPartition partition : records.partitions()) {
          records.records(partition).stream()
              .findFirst()
              .ifPresent(first -> firstOffsets.put(partition, first.offset()));
        }
      }
      return result;
    } catch (KafkaException failure) {
      // Any other exception of a poll may follow the advance of some positions.
      List<String> callers = ContainerFrames.listMethodNames();
      if (callers.contains("doPoll") && callers.contains("savePositionsIfNeeded")) {
        // With fixTxOffsets, Spring Kafka 4.2 asks for the position of an offline partition too.
        firstOffsets.forEach(consumer::seek);
        HARMLESS_FAILURE.set(failure);
      } else if (callers.contains("pollConsumer") || callers.contains("doProcessCommits")) {
        HARMLESS_FAILURE.set(failure);
      }
      throw failure;
    }
  }
}
