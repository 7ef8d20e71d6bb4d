package io.verdict.server.kafka.transaction;

import io.verdict.protocol.message.CoordinatorMessage.CurrentTransaction;
import io.verdict.protocol.net.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the transaction that a request of protocol V1 belongs to. A producer has one read in
 * flight, so its pipelined batches keep their order.
 */
public final class CurrentTransactionReader {
  private final EventLoop loop;
  private final ShardClient shards;

  /** The callbacks of the next read, for each producer with a scheduled or running read. */
  private final Map<KafkaProducerId, List<Consumer<@Nullable CurrentTransaction>>> queuedCallbacks =
      new HashMap<>();

  public CurrentTransactionReader(EventLoop loop, ShardClient shards) {
    this.loop = loop;
    this.shards = shards;
  }

  /**
   * Reports a state that is at least as recent as this call, or null if the shard is unavailable.
   */
  public void readTransaction(
      KafkaProducerId producer, Consumer<@Nullable CurrentTransaction> callback) {
    if (!queuedCallbacks.containsKey(producer)) {
      loop.runBeforeFlush(() -> startRead(producer));
    }
    queuedCallbacks.computeIfAbsent(producer, key -> new ArrayList<>()).add(callback);
  }

  private void startRead(KafkaProducerId producer) {
    List<Consumer<@Nullable CurrentTransaction>> callbacks =
        Objects.requireNonNull(queuedCallbacks.remove(producer));
    if (callbacks.isEmpty()) {
      return;
    }
    queuedCallbacks.put(producer, new ArrayList<>());
    shards.getCurrentTransaction(
        producer,
        current -> {
          callbacks.forEach(callback -> callback.accept(current));
          startRead(producer);
        });
  }
}
