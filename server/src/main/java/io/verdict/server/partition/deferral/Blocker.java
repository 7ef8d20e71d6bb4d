package io.verdict.server.partition.deferral;

import io.verdict.server.partition.log.PartitionTransaction;

/** A transaction that is deferred or about to be, and the evidence that it has not committed. */
final class Blocker {
  /** The requested read has not been sent, so it covers every request that has arrived. */
  static final long QUEUED = Long.MAX_VALUE;

  final PartitionTransaction transaction;

  /** The latest read that found no commit. */
  long confirmedReadId = -1;

  long requestedReadId = -1;
  long requestNanos;
  private final PartitionDeferrals owner;

  Blocker(PartitionDeferrals owner, PartitionTransaction transaction) {
    this.owner = owner;
    this.transaction = transaction;
  }

  void confirmRead(long readId) {
    if (readId > confirmedReadId) {
      confirmedReadId = readId;
      owner.scheduleAdvance();
    }
  }

  void inquireOutcome() {
    owner.inquireOutcome(transaction.id);
  }

  void recordOutcome(boolean committed) {
    if (transaction.isOpen()) {
      owner.recordOutcome(transaction.id, committed);
    }
  }
}
