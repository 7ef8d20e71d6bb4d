package io.verdict.client;

/** A flush failed because its transaction is aborted. */
public final class TransactionAbortedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Aborted outcome;

  public TransactionAbortedException(Aborted outcome) {
    super("Transaction " + outcome.handle() + " is aborted: " + outcome.detail());
    this.outcome = outcome;
  }

  /** Returns the outcome, which a commit call for the transaction also returns. */
  public Aborted getOutcome() {
    return outcome;
  }
}
