package io.verdict.spring;

import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.BeansException;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.core.log.LogAccessor;
import org.springframework.kafka.listener.ConcurrentMessageListenerContainer;
import org.springframework.kafka.listener.ContainerProperties;
import org.springframework.kafka.listener.ContainerProperties.AckMode;
import org.springframework.kafka.listener.DelegatingMessageListener;
import org.springframework.kafka.listener.MessageListenerContainer;
import org.springframework.kafka.listener.adapter.AsyncRepliesAware;

/**
 * With a listener that returns a future, or with {@code asyncAcks}, a container pauses until its
 * whole poll is acknowledged. Even a failed future acknowledges. No seek or public method resets
 * that state.
 */
final class AsyncAcknowledgments {
  private static final LogAccessor LOGGER = new LogAccessor(AsyncAcknowledgments.class);

  /** Records are compared by identity, and each delivery after a seek is a new instance. */
  private static final Set<ConsumerRecord<?, ?>> SUPERSEDED_RECORDS =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  private AsyncAcknowledgments() {}

  /** A seek redelivers {@code record}, so a later failure of its future must not seek again. */
  static void markSuperseded(ConsumerRecord<?, ?> record) {
    SUPERSEDED_RECORDS.add(record);
  }

  /** A container that retains {@code record} delivers the same instance again. */
  static void clearSuperseded(ConsumerRecord<?, ?> record) {
    SUPERSEDED_RECORDS.remove(record);
  }

  /** Returns whether the container is reporting the future of a superseded {@code record}. */
  static boolean isSupersededFailure(ConsumerRecord<?, ?> record) {
    return SUPERSEDED_RECORDS.contains(record) && isHandlingFailedFuture();
  }

  /** Keeps the container from awaiting or committing {@code records} and later ones of its poll. */
  static void discardRecords(
      Iterable<? extends ConsumerRecord<?, ?>> records,
      Consumer<?, ?> consumer,
      @Nullable MessageListenerContainer container) {
    if (container == null || !usesAsyncAcks(container.getContainerProperties())) {
      return;
    }
    Map<TopicPartition, Long> firstOffsets = new HashMap<>();
    records.forEach(record -> firstOffsets.putIfAbsent(getPartition(record), record.offset()));
    records.forEach(AsyncAcknowledgments::markSuperseded);
    AttemptAcknowledgment.supersedeAttempts(
        record ->
            record.offset() >= firstOffsets.getOrDefault(getPartition(record), Long.MAX_VALUE));
    try {
      for (Object child : listChildren(container)) {
        Object state = readField(child, "listenerConsumer");
        if (state != null && consumer.equals(readField(state, "consumer"))) {
          synchronized (state) {
            firstOffsets.forEach((partition, offset) -> discardOffsets(state, partition, offset));
            // A batch's acknowledgment also covers the offsets that an interceptor removed.
            if (records instanceof ConsumerRecords<?, ?> batch
                && readField(state, "offsetsInThisBatch") instanceof Map<?, ?> pendingOffsets) {
              batch.partitions().forEach(pendingOffsets::remove);
            }
          }
        }
      }
    } catch (BeansException | ClassCastException failure) {
      LOGGER.error(
          failure, "Cannot reset asynchronous acknowledgments in this Spring Kafka version");
    }
  }

  /**
   * Returns whether the failure of an earlier record's future has caused a seek to before {@code
   * record}. The container reports such failures one at a time.
   */
  static boolean isRedelivered(ConsumerRecord<?, ?> record, Consumer<?, ?> consumer) {
    try {
      return consumer.position(getPartition(record), Duration.ZERO) <= record.offset();
    } catch (TimeoutException unknownPosition) {
      return false;
    }
  }

  /** Returns whether the container is reporting a failed future, which it has acknowledged. */
  static boolean isHandlingFailedFuture() {
    return StackWalker.getInstance()
        .walk(
            frames -> frames.anyMatch(frame -> frame.getMethodName().equals("handleAsyncFailure")));
  }

  private static List<? extends MessageListenerContainer> listChildren(
      MessageListenerContainer container) {
    return container instanceof ConcurrentMessageListenerContainer<?, ?> parent
        ? parent.getContainers()
        : List.of(container);
  }

  /**
   * With a manual {@code AckMode}, any listener can acknowledge after its transaction's rollback.
   */
  static boolean usesAsyncAcks(ContainerProperties properties) {
    return properties.isAsyncAcks()
        || properties.getAckMode() == AckMode.MANUAL
        || properties.getAckMode() == AckMode.MANUAL_IMMEDIATE
        || returnsFuture(properties.getMessageListener());
  }

  /** Behind another adapter, a future acknowledges even if the container does not await it. */
  static boolean returnsFuture(@Nullable Object listener) {
    return (listener instanceof AsyncRepliesAware aware && aware.isAsyncReplies())
        || (listener instanceof DelegatingMessageListener<?> adapter
            && returnsFuture(adapter.getDelegate()));
  }

  private static void discardOffsets(Object state, TopicPartition partition, long firstOffset) {
    Predicate<@Nullable Object> isDiscarded =
        value ->
            (value instanceof Long offset && offset >= firstOffset)
                || (value instanceof OffsetAndMetadata commit && commit.offset() > firstOffset)
                || (value instanceof ConsumerRecord<?, ?> record
                    && getPartition(record).equals(partition)
                    && record.offset() >= firstOffset);
    if (readField(state, "offsetsInThisBatch") instanceof Map<?, ?> pendingOffsets
        && pendingOffsets.get(partition) instanceof List<?> offsets) {
      offsets.removeIf(isDiscarded);
      if (offsets.isEmpty()) {
        pendingOffsets.remove(partition);
      }
    }
    if (readField(state, "deferredOffsets") instanceof Map<?, ?> deferredRecords
        && deferredRecords.get(partition) instanceof List<?> records) {
      records.removeIf(isDiscarded);
    }
    if (readField(state, "offsets") instanceof Map<?, ?> acknowledgedOffsets
        && isDiscarded.test(acknowledgedOffsets.get(partition))) {
      acknowledgedOffsets.remove(partition);
    }
    if (readField(state, "acks") instanceof Collection<?> acknowledgedRecords) {
      acknowledgedRecords.removeIf(isDiscarded);
    }
    if (readField(state, "failedRecords") instanceof Collection<?> failures) {
      failures.removeIf(failure -> isDiscarded.test(readField(failure, "record")));
    }
  }

  private static TopicPartition getPartition(ConsumerRecord<?, ?> record) {
    return new TopicPartition(record.topic(), record.partition());
  }

  private static @Nullable Object readField(Object target, String name) {
    return new DirectFieldAccessor(target).getPropertyValue(name);
  }
}
