package io.verdict.client.consumer;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiPredicate;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.jspecify.annotations.Nullable;

/**
 * The offsets of the group that stores the {@link CompletedRanges}. Its requests run in order on a
 * thread of their own, so that the polling thread continues to fetch and to start calls.
 */
final class RangeStore implements AutoCloseable {
  private final Consumer<?, ?> group;
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(
          task -> {
            Thread thread = new Thread(task, "verdict-range-store");
            thread.setDaemon(true);
            return thread;
          });

  RangeStore(Consumer<?, ?> group) {
    this.group = group;
  }

  Map<TopicPartition, OffsetAndMetadata> readOffsets(Set<TopicPartition> partitions) {
    return awaitResult(
        executor.submit(
            () -> {
              synchronized (group) {
                return group.committed(partitions);
              }
            }));
  }

  /**
   * Commits {@code offsets}, except those of the partitions whose stored offset {@code
   * keepsStoredOffset} accepts. The result has the committed ones.
   */
  Future<Map<TopicPartition, OffsetAndMetadata>> writeOffsets(
      Map<TopicPartition, OffsetAndMetadata> offsets,
      BiPredicate<TopicPartition, @Nullable OffsetAndMetadata> keepsStoredOffset) {
    return executor.submit(
        () -> {
          synchronized (group) {
            Map<TopicPartition, OffsetAndMetadata> stored = group.committed(offsets.keySet());
            Map<TopicPartition, OffsetAndMetadata> written = new HashMap<>(offsets);
            written
                .keySet()
                .removeIf(partition -> keepsStoredOffset.test(partition, stored.get(partition)));
            group.commitSync(written);
            return written;
          }
        });
  }

  /** Throws what the request threw, or {@link InterruptException}. */
  static <T> T awaitResult(Future<T> request) {
    try {
      return request.get();
    } catch (InterruptedException interrupt) {
      throw new InterruptException(interrupt);
    } catch (ExecutionException failure) {
      throw failure.getCause() instanceof RuntimeException cause
          ? cause
          : new KafkaException(failure.getCause());
    }
  }

  /** Interrupts a request in progress. */
  @Override
  public void close() {
    executor.shutdownNow();
    synchronized (group) {
      group.close();
    }
  }
}
