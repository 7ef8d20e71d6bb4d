package io.verdict.server.kafka.produce;

import com.google.common.collect.Iterables;
import io.verdict.server.kafka.connection.ConnectionAttachment;
import io.verdict.server.kafka.transaction.KafkaProducerId;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The latest epochs that one connection's InitProducerId requests have found. Only a repetition of
 * the request may replace such an epoch: it proves that the client was still waiting when that
 * epoch existed, and an abandoned request is never repeated.
 */
final class ObservedEpochs implements ConnectionAttachment {
  /** An admin client fences many transactional ids at once. */
  private static final int MAX_ID_COUNT = 256;

  private final Map<String, KafkaProducerId> epochsById = new LinkedHashMap<>();
  private final RandomGenerator random;

  ObservedEpochs(RandomGenerator random) {
    this.random = random;
  }

  void addEpoch(String transactionalId, KafkaProducerId latest) {
    if (epochsById.size() >= MAX_ID_COUNT) {
      // Evicting the oldest would starve a client that repeats more ids than fit, in turn.
      epochsById.remove(Iterables.get(epochsById.keySet(), random.nextInt(MAX_ID_COUNT)));
    }
    epochsById.put(transactionalId, latest);
  }

  @Nullable KafkaProducerId removeEpoch(String transactionalId) {
    return epochsById.remove(transactionalId);
  }
}
