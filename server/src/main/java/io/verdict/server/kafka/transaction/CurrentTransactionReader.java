package io.verdict.server.kafka.transaction;

import io.verdict.protocol.message.CoordinatorMessage.CurrentTransaction;
import io.verdict.protocol.net.EventLoop;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the transaction that a request of protocol V1 belongs to. A producer has one read in
 * flight, so its pipelined batches keep their order.
 */
public final class CurrentTransactionReader {
  private final RequestBatcher<KafkaProducerId, Consumer<@Nullable CurrentTransaction>> reads;

  public CurrentTransactionReader(EventLoop loop, ShardClient shards) {
    reads =
        new RequestBatcher<>(
            loop,
            (producer, callbacks, onComplete) ->
                shards.getCurrentTransaction(
                    producer,
                    current -> {
                      callbacks.forEach(callback -> callback.accept(current));
                      onComplete.run();
                    }));
  }

  /**
   * Reports a state that is at least as recent as this call, or null if the shard is unavailable.
   */
  public void readTransaction(
      KafkaProducerId producer, Consumer<@Nullable CurrentTransaction> callback) {
    reads.addCall(producer, callback);
  }
}
