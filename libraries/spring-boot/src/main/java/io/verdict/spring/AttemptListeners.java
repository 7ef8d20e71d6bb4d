package io.verdict.spring;

import static io.verdict.spring.AttemptAcknowledgment.beginAttempt;

import java.time.Clock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.aopalliance.aop.Advice;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.support.AopUtils;
import org.springframework.kafka.listener.AcknowledgingConsumerAwareMessageListener;
import org.springframework.kafka.listener.BatchAcknowledgingConsumerAwareMessageListener;
import org.springframework.kafka.listener.BatchMessageListener;
import org.springframework.kafka.listener.ConsumerSeekAware;
import org.springframework.kafka.listener.ContainerProperties;
import org.springframework.kafka.listener.ContainerProperties.AckMode;
import org.springframework.kafka.listener.DelegatingMessageListener;
import org.springframework.kafka.listener.GenericMessageListener;
import org.springframework.kafka.listener.ListenerType;
import org.springframework.kafka.listener.ListenerUtils;
import org.springframework.kafka.listener.MessageListener;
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
      properties.setMessageListener(new RetryTopicListener<>(adapter, properties));
    } else if (listener instanceof BatchMessageListener<?, ?> batchListener) {
      properties.setMessageListener(
          listener instanceof ConsumerSeekAware
              ? new SeekAwareBatchListener<>(batchListener)
              : new BatchListener<>(batchListener));
    } else if (listener instanceof MessageListener<?, ?> recordListener) {
      properties.setMessageListener(
          listener instanceof ConsumerSeekAware
              ? new SeekAwareRecordListener<>(recordListener, properties)
              : new RecordListener<>(recordListener, properties));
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

  /**
   * A {@code @Transactional} method acknowledges before its commit, and the container keeps only a
   * partition's highest acknowledged offset. Defers the acknowledgment until {@code call} ends, and
   * drops it after a cluster failure. With {@code MANUAL}, no offset commit precedes that end.
   */
  private static void invokeRecordListener(
      ContainerProperties properties, @Nullable Acknowledgment acknowledgment, Runnable call) {
    if (!(acknowledgment instanceof AttemptAcknowledgment attempt)
        || properties.getAckMode() != AckMode.MANUAL
        || properties.getKafkaAwareTransactionManager() != null
        || properties.isAsyncAcks()
        || AsyncAcknowledgments.returnsFuture(properties.getMessageListener())) {
      call.run();
      return;
    }
    boolean isAborted = false;
    attempt.setDeferring(true);
    try {
      call.run();
    } catch (RuntimeException failure) {
      isAborted = ClusterFailures.isClusterFailure(failure);
      throw failure;
    } finally {
      if (!isAborted) {
        attempt.setDeferring(false);
      }
    }
  }

  private abstract static class AttemptListener<T, L extends GenericMessageListener<T>>
      implements DelegatingMessageListener<L>, GenericMessageListener<T>, AsyncRepliesAware {
    final L delegate;
    private final ListenerType delegateType;

    AttemptListener(L delegate) {
      this.delegate = delegate;
      delegateType = ListenerUtils.determineListenerType(delegate);
    }

    @Override
    public L getDelegate() {
      return delegate;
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
  }

  /**
   * Only for a delegate that is {@link ConsumerSeekAware}: the container then calls {@code
   * position} at each assignment, which can block on an offline partition.
   */
  private interface SeekAwareWrapper<L> extends ConsumerSeekAware, DelegatingMessageListener<L> {
    @Override
    default void registerSeekCallback(ConsumerSeekCallback callback) {
      ((ConsumerSeekAware) getDelegate()).registerSeekCallback(callback);
    }

    @Override
    default void onPartitionsAssigned(
        Map<TopicPartition, Long> assignments, ConsumerSeekCallback callback) {
      ((ConsumerSeekAware) getDelegate()).onPartitionsAssigned(assignments, callback);
    }

    @Override
    default void onPartitionsRevoked(Collection<TopicPartition> partitions) {
      ((ConsumerSeekAware) getDelegate()).onPartitionsRevoked(partitions);
    }

    @Override
    default void onIdleContainer(
        Map<TopicPartition, Long> assignments, ConsumerSeekCallback callback) {
      ((ConsumerSeekAware) getDelegate()).onIdleContainer(assignments, callback);
    }

    @Override
    default void onFirstPoll() {
      ((ConsumerSeekAware) getDelegate()).onFirstPoll();
    }

    @Override
    default void unregisterSeekCallback() {
      ((ConsumerSeekAware) getDelegate()).unregisterSeekCallback();
    }
  }

  private static final class SeekAwareRecordListener<K, V> extends RecordListener<K, V>
      implements SeekAwareWrapper<MessageListener<K, V>> {
    SeekAwareRecordListener(MessageListener<K, V> delegate, ContainerProperties properties) {
      super(delegate, properties);
    }
  }

  private static final class SeekAwareBatchListener<K, V> extends BatchListener<K, V>
      implements SeekAwareWrapper<BatchMessageListener<K, V>> {
    SeekAwareBatchListener(BatchMessageListener<K, V> delegate) {
      super(delegate);
    }
  }

  private static class RecordListener<K, V>
      extends AttemptListener<ConsumerRecord<K, V>, MessageListener<K, V>>
      implements AcknowledgingConsumerAwareMessageListener<K, V> {
    private final ContainerProperties properties;

    RecordListener(MessageListener<K, V> delegate, ContainerProperties properties) {
      super(delegate);
      this.properties = properties;
    }

    @Override
    public void onMessage(
        ConsumerRecord<K, V> record,
        @Nullable Acknowledgment acknowledgment,
        @Nullable Consumer<?, ?> consumer) {
      Acknowledgment attempt = beginAttempt(List.of(record), acknowledgment);
      invokeRecordListener(properties, attempt, () -> invokeDelegate(record, attempt, consumer));
    }
  }

  private static class BatchListener<K, V>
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
    private final ContainerProperties properties;

    RetryTopicListener(
        KafkaBackoffAwareMessageListenerAdapter<K, V> adapter, ContainerProperties properties) {
      // Only the overridden method would use the last three arguments.
      super(adapter.getDelegate(), backoffContext -> {}, "", Clock.systemUTC());
      this.adapter = adapter;
      this.properties = properties;
    }

    @Override
    public void onMessage(
        ConsumerRecord<K, V> record,
        @Nullable Acknowledgment acknowledgment,
        @Nullable Consumer<?, ?> consumer) {
      Acknowledgment attempt = beginAttempt(List.of(record), acknowledgment);
      invokeRecordListener(properties, attempt, () -> adapter.onMessage(record, attempt, consumer));
    }
  }
}
