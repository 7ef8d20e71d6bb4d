package io.verdict.client;

import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Handle;
import io.verdict.protocol.transaction.TransactionHandle;
import org.jspecify.annotations.Nullable;

/**
 * No consumer will ever receive the records.
 *
 * <p>From {@link VerdictProducer#commitRecords} or a key handle, it means that the key is closed,
 * so no attempt has committed or can commit. From {@link VerdictProducer#commitTransaction} or a
 * transaction handle, it describes that one transaction and says nothing about other attempts with
 * the same idempotency key.
 *
 * @param reason the cause as this caller saw it. When causes race, another caller may see another
 * @param keyWinner for {@link AbortReason#DUPLICATE_KEY}, the transaction that committed the key
 * @param detail the cause in words, for logs
 * @param keyCoverage for a closed key, the times at which a commit of it cannot be ruled out
 */
public record Aborted(
    Handle handle,
    AbortReason reason,
    @Nullable TransactionHandle keyWinner,
    String detail,
    KeyCoverage keyCoverage)
    implements FinalOutcome {
  /** Creates an outcome that holds without a limit. */
  public Aborted(
      Handle handle, AbortReason reason, @Nullable TransactionHandle keyWinner, String detail) {
    this(handle, reason, keyWinner, detail, KeyCoverage.COMPLETE);
  }
}
