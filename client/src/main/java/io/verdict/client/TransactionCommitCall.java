package io.verdict.client;

import org.jspecify.annotations.Nullable;

/** A call that answers for one transaction. */
final class TransactionCommitCall extends CommitCall {
  private final Transaction transaction;

  TransactionCommitCall(Transaction transaction, long startNanos, long timeoutNanos) {
    super(transaction.registry, startNanos, timeoutNanos);
    this.transaction = transaction;
  }

  /** Returns whether only the time remains in which the shard can turn a timeout into an abort. */
  boolean isAboutToExpire(long nowNanos) {
    return deadlineNanos - nowNanos <= (deadlineNanos - startNanos) / 8;
  }

  @Override
  Outcome abandonCall(Unknown.Reason reason, String detail) {
    transaction.abortLocally(toAbortReason(reason), detail);
    FinalOutcome decided = transaction.getOutcome();
    return decided != null ? decided : new Unknown(transaction.getHandle(), reason, 1, detail);
  }

  @Override
  String describeWait() {
    return transaction.describeWait();
  }

  @Override
  void receiveOutcome(FinalOutcome decided, Unknown.@Nullable Reason failure) {
    completeCall(decided);
  }
}
