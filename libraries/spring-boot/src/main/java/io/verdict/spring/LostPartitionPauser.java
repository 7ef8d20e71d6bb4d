package io.verdict.spring;

import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.springframework.kafka.listener.ConsumerAwareRebalanceListener;
import org.springframework.kafka.listener.ContainerProperties;

/**
 * Keeps a consumer from returning the prefetched records of partitions that it has lost. With
 * {@code group.protocol=consumer}, kafka-clients 4.2 clears the assignment on its background thread
 * while the poll continues (KAFKA-20321). The member then rejoins, and the container would commit
 * those records with the new epoch. Clearing the assignment also ends the pause.
 */
final class LostPartitionPauser implements ConsumerAwareRebalanceListener {
  private final ConsumerAwareRebalanceListener delegate;

  private LostPartitionPauser(ConsumerAwareRebalanceListener delegate) {
    this.delegate = delegate;
  }

  /** Idempotent. */
  static void installPauser(ContainerProperties properties) {
    if (!isInstalled(properties)) {
      properties.setConsumerRebalanceListener(
          new LostPartitionPauser(adaptListener(properties.getConsumerRebalanceListener())));
    }
  }

  static boolean isInstalled(ContainerProperties properties) {
    return properties.getConsumerRebalanceListener() instanceof LostPartitionPauser;
  }

  @Override
  public void onPartitionsLost(Consumer<?, ?> consumer, Collection<TopicPartition> partitions) {
    try {
      delegate.onPartitionsLost(consumer, partitions);
    } finally {
      Set<TopicPartition> stillAssigned = new HashSet<>(partitions);
      stillAssigned.retainAll(consumer.assignment());
      consumer.pause(stillAssigned);
    }
  }

  @Override
  public void onPartitionsRevokedBeforeCommit(
      Consumer<?, ?> consumer, Collection<TopicPartition> partitions) {
    delegate.onPartitionsRevokedBeforeCommit(consumer, partitions);
  }

  @Override
  public void onPartitionsRevokedAfterCommit(
      Consumer<?, ?> consumer, Collection<TopicPartition> partitions) {
    delegate.onPartitionsRevokedAfterCommit(consumer, partitions);
  }

  @Override
  public void onPartitionsAssigned(Consumer<?, ?> consumer, Collection<TopicPartition> partitions) {
    delegate.onPartitionsAssigned(consumer, partitions);
  }

  private static ConsumerAwareRebalanceListener adaptListener(
      @Nullable ConsumerRebalanceListener listener) {
    if (listener instanceof ConsumerAwareRebalanceListener aware) {
      return aware;
    }
    return listener == null ? new ConsumerAwareRebalanceListener() {} : new Adapter(listener);
  }

  private record Adapter(ConsumerRebalanceListener listener)
      implements ConsumerAwareRebalanceListener {
    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
      listener.onPartitionsRevoked(partitions);
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
      listener.onPartitionsAssigned(partitions);
    }

    @Override
    public void onPartitionsLost(Collection<TopicPartition> partitions) {
      listener.onPartitionsLost(partitions);
    }
  }
}
