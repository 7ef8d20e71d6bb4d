package io.verdict.client.internal.producer;

import io.verdict.client.FinalOutcome;
import io.verdict.client.Outcome;
import io.verdict.client.Unknown;
import org.jspecify.annotations.Nullable;

/** A call that answers for one transaction. */
public final class TransactionCommitCall extends CommitCall {
  private final TransactionState transaction;

  public TransactionCommitCall(TransactionState transaction, long startNanos, long timeoutNanos) {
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
