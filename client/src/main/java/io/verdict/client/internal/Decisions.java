package io.verdict.client.internal;

import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.FinalOutcome;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.protocol.transaction.TransactionId;
import java.util.List;

/** Converts the state log's decisions to outcomes. */
public final class Decisions {
  /** The only cause for which a partition reports TIMED_OUT before the transaction's deadline. */
  public static final String BLOCKING_TIMEOUT_DETAIL =
      "The transaction held back other producers' records beyond the brokers' transaction.blocking.timeout.ms. Readers cannot pass a transaction once its producer has ended a later one in the same partition, so use a separate producer for long transactions. Nor can they pass too many or too large open transactions";

  public static final String EXPIRED_DETAIL =
      "The key is older than the retention horizon or the declared cutover, or its handle is older than the resolve window, and no commit of it is stored; it may have been committed (EXPIRED)";
  public static final String LOST_DETAIL =
      "A restore or a recovery of the cluster may have lost this outcome; it may have been committed (OUTCOME_LOST). For a new key, pass its creation time, or have the operator run `verdict loss acknowledge`";

  private Decisions() {}

  public static FinalOutcome toOutcome(TransactionHandle handle, Decision decision) {
    if (!(decision instanceof Decision.Abort abort)) {
      return new Committed(handle, false, 0, List.of());
    }
    TransactionId winner = abort.keyWinner();
    return new Aborted(
        handle,
        abort.reason(),
        winner == null ? null : new TransactionHandle(handle.clusterId(), winner),
        describeReason(abort.reason()));
  }

  public static String describeReason(AbortReason reason) {
    return switch (reason) {
      case REQUESTED -> "The application aborted the transaction";
      case RESOLVED -> "The handle was resolved before a commit request arrived";
      case TIMED_OUT ->
          "The transaction's timeout elapsed, or the brokers' transaction.blocking.timeout.ms did";
      case PRODUCER_LOST -> "A partition leader lost contact with the producer";
      case FENCED -> "The producer's epoch was closed";
      case WRITE_FAILED -> "A write failed";
      case DUPLICATE_KEY -> "Another transaction committed the idempotency key";
      case KEY_CLOSED -> "The idempotency key is closed";
      case CLIENT_CLOSED -> "The producer was closed or interrupted";
    };
  }
}
