package io.verdict.client;

import io.verdict.client.internal.producer.TransactionState;
import io.verdict.protocol.transaction.TransactionHandle;
import java.time.Duration;

/**
 * A transaction begun by a {@link VerdictProducer}. Pass it to that producer's methods, from any
 * thread.
 */
public final class Transaction {
  final TransactionState state;

  Transaction(TransactionState state) {
    this.state = state;
  }

  /**
   * Returns the handle, which exists from the beginning. Store its string form before committing,
   * and any process can learn the outcome later with {@link VerdictAdmin#resolveOutcome}.
   */
  public TransactionHandle getHandle() {
    return state.getHandle();
  }

  /**
   * Suspends the timeout until the first record, offset or commit call, which is when Kafka's
   * starts. It has no effect after one of those.
   */
  public void suspendTimeout() {
    state.suspendTimeout();
  }

  /**
   * Has the transaction aborted if a send waits for {@code buffer.memory} and none of its writes is
   * acknowledged for {@code timeout}. By default only the transaction's timeout limits that wait.
   */
  public void setBufferTimeout(Duration timeout) {
    state.setBufferTimeout(timeout);
  }

  /**
   * Tells the two causes of an abort as {@code FENCED} apart. Returns true if another producer has
   * replaced this one. Returns false if the cluster closed the epoch and the producer has reopened
   * it, or if neither is known within {@code timeout}.
   */
  public boolean awaitFencing(Duration timeout) throws InterruptedException {
    return state.awaitFencing(timeout);
  }

  /**
   * Returns whether one of its records was refused for a cause that no retry removes, such as its
   * size, a missing topic or a missing permission.
   */
  public boolean hasRejectedRecord() {
    return state.hasRejectedRecord();
  }

  /** Returns whether a record was refused because no ACL allows writing to its topic. */
  public boolean hasDeniedWrite() {
    return state.hasDeniedWrite();
  }

  /**
   * Returns whether a flush waits, or waited at the abort, for a topic or partition that the
   * client's metadata lacks. Its records are rejected only after the metadata timeout. It is also
   * true if the deletion of a topic has aborted the transaction.
   */
  public boolean hasMissingPartition() {
    return state.hasMissingPartition();
  }

  @Override
  public String toString() {
    return state.toString();
  }
}
