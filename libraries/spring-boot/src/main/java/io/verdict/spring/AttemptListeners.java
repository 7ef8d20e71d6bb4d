package io.verdict.spring;

import static io.verdict.spring.AttemptAcknowledgment.beginAttempt;

import java.time.Clock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.aopalliance.aop.Advice;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.support.AopUtils;
import org.springframework.kafka.listener.AcknowledgingConsumerAwareMessageListener;
import org.springframework.kafka.listener.BatchAcknowledgingConsumerAwareMessageListener;
import org.springframework.kafka.listener.BatchMessageListener;
import org.springframework.kafka.listener.ConsumerSeekAware;
import org.springframework.kafka.listener.ContainerProperties;
import org.springframework.kafka.listener.DelegatingMessageListener;
import org.springframework.kafka.listener.GenericMessageListener;
import org.springframework.kafka.listener.MessageListener;
import org.springframework.kafka.listener.adapter.AbstractDelegatingMessageListenerAdapter;
import org.springframework.kafka.listener.adapter.AsyncRepliesAware;
import org.springframework.kafka.listener.adapter.KafkaBackoffAwareMessageListenerAdapter;
import org.springframework.kafka.retrytopic.ListenerContainerFactoryConfigurer;
import org.springframework.kafka.support.Acknowledgment;

/**
 * Gives an asynchronous listener an {@link AttemptAcknowledgment} for each call. A container
 * derives its behavior from its listener's type, which each wrapper has to preserve.
 */
final class AttemptListeners {
  private static final Advice ADVICE = (MethodInterceptor) AttemptListeners::interceptCall;

  private AttemptListeners() {}

  /** Idempotent. */
  static void wrapListener(ContainerProperties properties) {
    Object listener = properties.getMessageListener();
    if (!AsyncAcknowledgments.usesAsyncAcks(properties)
        || isWrapped(listener)
        || isCalledByRetryTopicFactory()) {
      return;
    }
    List<Advice> adviceChain = new ArrayList<>(Arrays.asList(properties.getAdviceChain()));
    if (!adviceChain.isEmpty()) {
      // The container would apply the chain again to a wrapper.
      adviceChain.remove(ADVICE);
      adviceChain.add(ADVICE);
      properties.setAdviceChain(adviceChain.toArray(Advice[]::new));
    } else if (listener instanceof KafkaBackoffAwareMessageListenerAdapter<?, ?> adapter
        && !AopUtils.isAopProxy(adapter)) {
      properties.setMessageListener(new RetryTopicListener<>(adapter));
    } else if (listener instanceof BatchMessageListener<?, ?> batchListener) {
      properties.setMessageListener(new BatchListener<>(batchListener));
    } else if (listener instanceof MessageListener<?, ?> recordListener) {
      properties.setMessageListener(new RecordListener<>(recordListener));
    }
  }

  private static boolean isWrapped(@Nullable Object listener) {
    return listener instanceof AttemptListener
        || listener instanceof RetryTopicListener
        || (listener instanceof DelegatingMessageListener<?> adapter
            && isWrapped(adapter.getDelegate()));
  }

  /**
   * That factory has yet to add its adapter, whose delegate must not be a wrapper. {@link
   * ListenerConfigurer#start} wraps the result.
   */
  private static boolean isCalledByRetryTopicFactory() {
    String className = ListenerContainerFactoryConfigurer.class.getName();
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getClassName().startsWith(className)));
  }

  @SuppressWarnings("unchecked") // A batch listener's first argument contains its records.
  private static @Nullable Object interceptCall(MethodInvocation call) throws Throwable {
    @Nullable Object[] arguments = call.getArguments();
    if (arguments.length > 1 && arguments[1] instanceof Acknowledgment acknowledgment) {
      if (arguments[0] instanceof ConsumerRecord<?, ?> record) {
        arguments[1] = beginAttempt(List.of(record), acknowledgment);
      } else if (arguments[0] instanceof Iterable<?> records) {
        arguments[1] = beginAttempt((Iterable<ConsumerRecord<?, ?>>) records, acknowledgment);
      }
    }
    return call.proceed();
  }

  private abstract static class AttemptListener<T, L extends GenericMessageListener<T>>
      extends AbstractDelegatingMessageListenerAdapter<L>
      implements GenericMessageListener<T>, AsyncRepliesAware {
    AttemptListener(L delegate) {
      super(delegate);
    }

    final void invokeDelegate(
        T data, @Nullable Acknowledgment acknowledgment, @Nullable Consumer<?, ?> consumer) {
      switch (delegateType) {
        case ACKNOWLEDGING_CONSUMER_AWARE -> delegate.onMessage(data, acknowledgment, consumer);
        case ACKNOWLEDGING -> delegate.onMessage(data, acknowledgment);
        case CONSUMER_AWARE -> delegate.onMessage(data, consumer);
        case SIMPLE -> delegate.onMessage(data);
      }
    }

    @Override
    public void onMessage(T data) {
      onMessage(data, null, null);
    }

    @Override
    public void onMessage(T data, @Nullable Acknowledgment acknowledgment) {
      onMessage(data, acknowledgment, null);
    }

    @Override
    public void onMessage(T data, @Nullable Consumer<?, ?> consumer) {
      onMessage(data, null, consumer);
    }

    @Override
    public boolean isAsyncReplies() {
      return delegate instanceof AsyncRepliesAware listener && listener.isAsyncReplies();
    }

    @Override
    public void onFirstPoll() {
      if (delegate instanceof ConsumerSeekAware listener) {
        listener.onFirstPoll();
      }
    }

    @Override
    public void unregisterSeekCallback() {
      if (delegate instanceof ConsumerSeekAware listener) {
        listener.unregisterSeekCallback();
      }
    }
  }

  private static final class RecordListener<K, V>
      extends AttemptListener<ConsumerRecord<K, V>, MessageListener<K, V>>
      implements AcknowledgingConsumerAwareMessageListener<K, V> {
    RecordListener(MessageListener<K, V> delegate) {
      super(delegate);
    }

    @Override
    public void onMessage(
        ConsumerRecord<K, V> record,
        @Nullable Acknowledgment acknowledgment,
        @Nullable Consumer<?, ?> consumer) {
      invokeDelegate(record, beginAttempt(List.of(record), acknowledgment), consumer);
    }
  }

  private static final class BatchListener<K, V>
      extends AttemptListener<List<ConsumerRecord<K, V>>, BatchMessageListener<K, V>>
      implements BatchAcknowledgingConsumerAwareMessageListener<K, V> {
    BatchListener(BatchMessageListener<K, V> delegate) {
      super(delegate);
    }

    @Override
    public void onMessage(
        List<ConsumerRecord<K, V>> records,
        @Nullable Acknowledgment acknowledgment,
        @Nullable Consumer<?, ?> consumer) {
      invokeDelegate(records, beginAttempt(records, acknowledgment), consumer);
    }

    @Override
    public void onMessage(
        ConsumerRecords<K, V> records,
        @Nullable Acknowledgment acknowledgment,
        Consumer<K, V> consumer) {
      delegate.onMessage(records, beginAttempt(records, acknowledgment), consumer);
    }

    @Override
    public boolean wantsPollResult() {
      return delegate.wantsPollResult();
    }
  }

  /**
   * Spring Kafka 3.3 and 4.0 report a failed future only if the container's listener has this
   * superclass, and its direct delegate is the adapter of the listener method.
   */
  private static final class RetryTopicListener<K, V>
      extends KafkaBackoffAwareMessageListenerAdapter<K, V> {
    private final KafkaBackoffAwareMessageListenerAdapter<K, V> adapter;

    RetryTopicListener(KafkaBackoffAwareMessageListenerAdapter<K, V> adapter) {
      // Only the overridden method would use the last three arguments.
      super(adapter.getDelegate(), backoffContext -> {}, "", Clock.systemUTC());
      this.adapter = adapter;
    }

    @Override
    public void onMessage(
        ConsumerRecord<K, V> record,
        @Nullable Acknowledgment acknowledgment,
        @Nullable Consumer<?, ?> consumer) {
      adapter.onMessage(record, beginAttempt(List.of(record), acknowledgment), consumer);
    }
  }
}
