package io.verdict.server.kafka.produce;

import io.verdict.server.kafka.connection.ConnectionAttachment;
import io.verdict.server.kafka.connection.KafkaRequest;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a connection that ends the transactions of other processes. Flink resumes all of a
 * subtask's transactions with one producer, which sends EndTxn version 4 only until it has read the
 * cluster's features.
 */
final class ResumptionState implements ConnectionAttachment {
  private boolean hasResumed;

  /** The transactional id that the client has initialized since, and may itself write with. */
  private @Nullable String initializedId;

  static ResumptionState getState(KafkaRequest request) {
    return request.getConnection().getAttachment(ResumptionState.class, ResumptionState::new);
  }

  void recordResumption() {
    hasResumed = true;
    initializedId = null;
  }

  void recordInitialization(@Nullable String transactionalId) {
    initializedId = transactionalId;
  }

  boolean isResumed(String transactionalId) {
    return hasResumed && !transactionalId.equals(initializedId);
  }
}
