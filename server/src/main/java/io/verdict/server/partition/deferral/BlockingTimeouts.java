package io.verdict.server.partition.deferral;

import io.verdict.protocol.timing.TransactionTiming;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.server.partition.BrokerConfig;
import io.verdict.server.partition.BrokerContext;
import io.verdict.server.partition.PartitionLeader;
import io.verdict.server.partition.deferral.BlockerSelector.Obstacle;
import io.verdict.server.partition.log.PartitionTransaction;
import io.verdict.server.runtime.DeferralEvent;
import java.util.HashMap;
import java.util.Map;

/**
 * Ends the transactions of one partition that keep blocking other producers' records and cannot be
 * deferred. If a later transaction of the same producer has committed, flush order keeps the
 * blocker before it, and real-time order keeps both before whatever begins afterwards. Only an
 * abort then releases the readers, as it does beyond the limits on deferrals.
 */
final class BlockingTimeouts {
  private final BrokerContext context;
  private final PartitionLeader leader;
  private Map<PartitionTransaction, Long> deadlineNanosByBlocker = Map.of();

  BlockingTimeouts(BrokerContext context, PartitionLeader leader) {
    this.context = context;
    this.leader = leader;
  }

  /** Starts, continues or enforces the timeouts of {@code blockers}, and cancels all others. */
  void checkBlockers(Map<PartitionTransaction, Obstacle> blockers) {
    if (blockers.isEmpty()) {
      deadlineNanosByBlocker = Map.of();
      return;
    }
    if (context.config().blockingTimeout().equals(BrokerConfig.NO_BLOCKING_TIMEOUT)) {
      return;
    }
    long nowNanos = context.loop().getMonotonicNanos();
    Map<PartitionTransaction, Long> previous = deadlineNanosByBlocker;
    deadlineNanosByBlocker = new HashMap<>();
    for (Map.Entry<PartitionTransaction, Obstacle> entry : blockers.entrySet()) {
      PartitionTransaction blocker = entry.getKey();
      long deadlineNanos =
          previous.getOrDefault(blocker, nowNanos + computeTimeoutNanos(blocker, entry.getValue()));
      deadlineNanosByBlocker.put(blocker, deadlineNanos);
      // A retry repeats the writes as a deferral does, so both share one rate limit.
      if (nowNanos >= deadlineNanos
          && nowNanos < blocker.deadlineNanos
          && !context.monitor().mayBeWaitingForShard(blocker)
          && (!blocker.isCommitAttempt || context.deferrals().acquireDeferrals(1))) {
        context.deferrals().recordEvent(DeferralEvent.BLOCKING_TIMEOUT);
        // The monitor repeats the request for an expired transaction.
        blocker.deadlineNanos = nowNanos;
        context.monitor().inquireOutcome(leader, blocker.id, AbortReason.TIMED_OUT);
      }
    }
  }

  /**
   * Before a later transaction, the time for which the blocker was deferred counts. Some must
   * remain, because its application may have been waiting for that one before it commits this one.
   */
  private long computeTimeoutNanos(PartitionTransaction blocker, Obstacle obstacle) {
    TransactionTiming timing = context.getTiming();
    long timeoutNanos = context.config().blockingTimeout().toNanos();
    if (obstacle == Obstacle.LIMIT) {
      return timeoutNanos;
    }
    if (blocker.isCommitAttempt) {
      // It waits for a failover at most, and its call retries it.
      timeoutNanos = Math.min(timeoutNanos, timing.getHoldTimeoutNanos());
    }
    return Math.max(timeoutNanos - blocker.deferredNanos, timing.getMinBlockingTimeoutNanos());
  }
}
