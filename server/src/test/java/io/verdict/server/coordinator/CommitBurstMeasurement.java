package io.verdict.server.coordinator;

import static io.verdict.server.coordinator.MeasuredControllers.SHARD_COUNT;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.message.CoordinatorMessage.OpenProducerResponse;
import io.verdict.protocol.message.CoordinatorMessage.TransactionStatus;
import io.verdict.protocol.transaction.Shards;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.store.RocksDbStoreFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures the burst of commit requests that follows a handover. It runs only when selected by
 * name; journal/experiments/figures-0.1-to-0.3.md has the command and the results.
 */
class CommitBurstMeasurement {
  private static final int BURST_SIZE = 120_000;
  private static final int ROUND_COUNT = 6;

  @TempDir Path directory;

  @Test
  void measureBursts() throws IOException {
    try (MeasuredControllers cluster =
        new MeasuredControllers(directory, RocksDbStoreFactory.DEFAULT_MEMORY_BYTES)) {
      OpenProducerResponse producer =
          cluster.runCall(() -> cluster.client.openProducer("checkout"));
      long[] nextSequences = new long[SHARD_COUNT];
      for (int round = 0; round < ROUND_COUNT; round++) {
        Map<TransactionId, String> keys = new LinkedHashMap<>();
        for (int number = 0; number < BURST_SIZE; number++) {
          String key = "order-" + round + "-" + number;
          int shard = Shards.getKeyShard(key, SHARD_COUNT);
          keys.put(CoordinatorFixture.createId(producer, shard, nextSequences[shard]++), key);
        }
        System.out.printf(
            "Round %d: undecided %d ms, already committed %d ms%n",
            round, measureBurstMillis(cluster, keys), measureBurstMillis(cluster, keys));
      }
    }
  }

  private static long measureBurstMillis(
      MeasuredControllers cluster, Map<TransactionId, String> keys) {
    List<CompletableFuture<TransactionStatus>> responses = new ArrayList<>();
    long startNanos = System.nanoTime();
    cluster.runCall(
        () -> {
          keys.forEach((id, key) -> responses.add(cluster.client.commitTransaction(id, key)));
          return CompletableFuture.allOf(responses.toArray(CompletableFuture[]::new));
        });
    long elapsedMillis = NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    assertThat(responses).allMatch(response -> response.join().decision().isCommitted());
    return elapsedMillis;
  }
}
