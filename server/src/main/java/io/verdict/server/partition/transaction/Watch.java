package io.verdict.server.partition.transaction;

import io.verdict.protocol.transaction.AbortReason;
import io.verdict.server.partition.PartitionLeader;
import io.verdict.server.partition.log.PartitionTransaction;
import org.jspecify.annotations.Nullable;

/** The timers of one transaction in one partition, during one leader epoch. */
final class Watch {
  final PartitionLeader leader;
  final PartitionTransaction transaction;
  final boolean expectsPush;

  /** Whether it counts as one of those that act for its transaction's {@link SecondaryWatches}. */
  boolean isPrimary;

  /** The active time from which its producer's silence counts. */
  long startNanos;

  /** The active time before which a lost contact with the producer is no reason to abort. */
  long isolationEndNanos = Long.MIN_VALUE;

  long checkNanos;
  long inquiryNanos;
  long timeoutReplicationNanos;
  int inquiryCount;
  @Nullable AbortReason abortReason;

  Watch(PartitionLeader leader, PartitionTransaction transaction, boolean expectsPush) {
    this.leader = leader;
    this.transaction = transaction;
    this.expectsPush = expectsPush;
  }

  boolean isActive() {
    return transaction.status == PartitionTransaction.Status.OPEN && leader.isActive();
  }
}
