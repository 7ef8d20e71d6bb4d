package io.verdict.spring;

import io.verdict.client.OutcomeResolver;
import io.verdict.client.kafka.CommitInDoubtException;
import io.verdict.protocol.transaction.TransactionHandle;
import org.springframework.transaction.TransactionException;

/**
 * Spring's form of {@link CommitInDoubtException}. After any exception that is not a {@link
 * TransactionException}, a transaction manager would report a rollback to its synchronizations.
 */
public final class TransactionInDoubtException extends TransactionException {
  private static final long serialVersionUID = 1;

  private final CommitInDoubtException inDoubt;

  /** Public so that tests can throw it. */
  public TransactionInDoubtException(CommitInDoubtException cause) {
    super(String.valueOf(cause.getMessage()), cause);
    inDoubt = cause;
  }

  /** Returns the handle for {@link OutcomeResolver#resolveOutcome}. */
  public TransactionHandle getHandle() {
    return inDoubt.getHandle();
  }
}
