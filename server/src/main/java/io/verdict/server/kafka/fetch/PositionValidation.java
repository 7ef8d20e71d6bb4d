package io.verdict.server.kafka.fetch;

import io.verdict.server.kafka.connection.ConnectionAttachment;
import io.verdict.server.kafka.connection.KafkaRequest;

/**
 * Whether a connection has validated a position since its last fetch. The Java consumer sends its
 * next fetch before it has the answer, and so without that partition. It adds the partition only
 * when that fetch returns, which must therefore not wait for the other partitions' records.
 */
final class PositionValidation implements ConnectionAttachment {
  private boolean precedesNextFetch;

  static PositionValidation getAttached(KafkaRequest request) {
    return request.getConnection().getAttachment(PositionValidation.class, PositionValidation::new);
  }

  void recordValidation() {
    precedesNextFetch = true;
  }

  /** Returns whether the calling fetch is the first after a validation. */
  boolean pollValidation() {
    boolean isFirst = precedesNextFetch;
    precedesNextFetch = false;
    return isFirst;
  }
}
