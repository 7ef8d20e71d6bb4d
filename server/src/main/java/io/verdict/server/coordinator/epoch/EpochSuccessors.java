package io.verdict.server.coordinator.epoch;

import io.verdict.protocol.message.CoordinatorMessage.OpenProducer;
import io.verdict.protocol.transaction.KafkaIdLayout;
import io.verdict.server.coordinator.format.StoreSchema;
import io.verdict.server.coordinator.format.StoreSchema.EpochId;
import java.io.IOException;
import java.util.Objects;

/**
 * Follows the epochs of one Kafka producer instance, on the store's worker. An instance opens its
 * own successor with its Kafka producer id as the request id, so the stored requests link them.
 */
final class EpochSuccessors {
  /** Far more epochs than an instance opens during another one's retry backoff. */
  private static final int MAX_STEP_COUNT = 10_000;

  private EpochSuccessors() {}

  /**
   * Returns whether {@code request} may replace {@code latest}: it names that epoch, or it comes
   * from a new instance and names an earlier epoch of the same instance as {@code latest}.
   */
  static boolean namesLatestInstance(StoreSchema schema, OpenProducer request, EpochId latest)
      throws IOException {
    String transactionalId = Objects.requireNonNull(request.transactionalId());
    EpochId epoch = new EpochId(request.previousProducerId(), request.previousEpoch());
    for (int stepCount = 0; epoch != null && !epoch.equals(latest); stepCount++) {
      if (stepCount == MAX_STEP_COUNT
          || !KafkaIdLayout.isEncodable(epoch.producerId(), epoch.epoch())) {
        return false;
      }
      long firstRequestId = KafkaIdLayout.encodeId(epoch.producerId(), epoch.epoch(), 0);
      long lastRequestId = firstRequestId + KafkaIdLayout.MAX_TIMEOUT_INDEX;
      if (request.requestId() >= firstRequestId && request.requestId() <= lastRequestId) {
        return false; // An owner's stale request must not fence its own successors.
      }
      epoch = schema.findIssuedEpoch(transactionalId, firstRequestId, lastRequestId);
    }
    return epoch != null;
  }
}
