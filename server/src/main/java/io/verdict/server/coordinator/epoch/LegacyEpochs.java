package io.verdict.server.coordinator.epoch;

import io.verdict.protocol.transaction.KafkaIdLayout;
import io.verdict.server.coordinator.format.ProducerEpoch;
import io.verdict.server.coordinator.format.StoreSchema;
import io.verdict.server.coordinator.state.ShardState;
import io.verdict.server.coordinator.store.ShardStore;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the Kafka epochs that were opened before cluster version 3. Nothing records which of them
 * belong to source tasks of Kafka Connect, so all get the idle timeout of such a task.
 */
final class LegacyEpochs {
  static final long IDLE_TIMEOUT_MILLIS = Duration.ofDays(7).toMillis();

  private static final int MAX_PENDING_QUERIES = 1_000;

  private final ShardState state;
  private final ShardStore store;

  /** True while the store is being read. */
  private final Map<Long, Boolean> mayBeLegacyByProducerId = new HashMap<>();

  private int pendingQueryCount;

  LegacyEpochs(ShardState state, ShardStore store) {
    this.state = state;
    this.store = store;
  }

  /** Starts to read the store if necessary, and returns true until that read completes. */
  boolean mayBeLegacy(ProducerEpoch epoch) {
    long producerId = epoch.getProducerId();
    if (!KafkaIdLayout.isEncodable(producerId, epoch.getEpoch())) {
      return false;
    }
    if (pendingQueryCount < MAX_PENDING_QUERIES
        && mayBeLegacyByProducerId.putIfAbsent(producerId, true) == null) {
      pendingQueryCount++;
      store.runQuery(
          schema -> isLegacy(schema, producerId),
          isLegacy -> {
            pendingQueryCount--;
            mayBeLegacyByProducerId.put(producerId, isLegacy);
          });
    }
    return mayBeLegacyByProducerId.getOrDefault(producerId, true);
  }

  void removeClosedEpochs() {
    mayBeLegacyByProducerId.keySet().removeIf(producerId -> state.getOpenEpoch(producerId) == null);
  }

  private static boolean isLegacy(StoreSchema schema, long producerId) throws IOException {
    String transactionalId = schema.getTransactionalId(producerId);
    return transactionalId != null && schema.getLatestOrderedEpoch(transactionalId) == null;
  }
}
