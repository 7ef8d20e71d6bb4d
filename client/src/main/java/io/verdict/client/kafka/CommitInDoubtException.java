package io.verdict.client.kafka;

import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictException;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.transaction.TransactionHandle;
import java.util.concurrent.TimeoutException;

/**
 * The transaction may have committed, and the cluster could not be asked. Do not repeat its work
 * unless the handle resolves as aborted.
 *
 * <p>This is deliberately no {@code KafkaException}, after which applications abort and retry.
 */
public final class CommitInDoubtException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String handle;

  /** Public so that tests can make Kafka's {@code MockProducer} throw it. */
  public CommitInDoubtException(TransactionHandle handle, Throwable cause) {
    super(
        "Transaction %s may have committed; resolve this handle before repeating its work. Resolving failed: %s"
            .formatted(handle, cause),
        cause);
    this.handle = handle.toString();
  }

  /** Returns the handle for {@link VerdictAdmin#resolveOutcome}. It never expires. */
  public TransactionHandle getHandle() {
    return TransactionHandle.parse(handle);
  }

  /** Returns whether no later resolution can give the outcome, whatever an operator repairs. */
  boolean isOutcomeLost() {
    return getCause() instanceof VerdictException failure
        && (failure.getErrorCode() == ErrorCode.OUTCOME_LOST
            || failure.getErrorCode() == ErrorCode.UNKNOWN_PRODUCER);
  }

  /** Returns whether the cluster was unavailable, so that resolving again may give the outcome. */
  public boolean isClusterUnavailable() {
    return getCause() instanceof VerdictException failure
        ? failure.isRetriable()
        : getCause() instanceof TimeoutException;
  }
}
