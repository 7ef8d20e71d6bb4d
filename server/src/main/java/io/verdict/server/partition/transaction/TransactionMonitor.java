package io.verdict.server.partition.transaction;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage.InquireOutcome;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.timing.PromiseLimits;
import io.verdict.protocol.timing.TransactionTiming;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.partition.PartitionLeader;
import io.verdict.server.partition.log.ControlEntry;
import io.verdict.server.partition.log.PartitionTransaction;
import io.verdict.server.partition.producer.ProducerEpoch;
import io.verdict.server.partition.producer.ProducerRegistry;
import io.verdict.server.runtime.LoopContext;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Makes sure that every open transaction on one event loop's partition leaders ends, whichever
 * messages are lost.
 *
 * <p>All transactions are checked at the same interval, so one FIFO queue replaces their timers.
 * Most have ended before their first check, which then costs one field read.
 *
 * <p>While a shard is overloaded or has no leader, all its transactions are late, and inquiring
 * about each would double its work. So a native transaction, whose outcome is pushed, is late only
 * by comparison with the shard's progress: the opening time of its latest decided transaction.
 */
public final class TransactionMonitor {

  private static final long TIMEOUT_REPLICATION_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int MAX_EARLY_ABORTS = 4096;
  private static final int INQUIRY_BYTES = 128;

  /** A shard does not answer about an open transaction, so this many inquiries are the answer. */
  private static final int UNANSWERED_INQUIRY_COUNT = 4;

  /** Inquiries per timer tick that need no sign of a lost push, which an idle shard never gives. */
  private static final int MAX_PROBES_PER_TICK = 32;

  private final EventLoop loop;
  private final ClusterView cluster;
  private final ProducerRegistry producers;
  private final ShardSender sender;

  private final ArrayDeque<Watch> watches = new ArrayDeque<>();

  /** Recent aborts that arrived before their write was applied. They only save an inquiry. */
  private final Set<TransactionId> earlyAborts = new LinkedHashSet<>();

  /** By shard, the latest {@code openNanos} of a decided transaction. */
  private final Long2LongHashMap progressNanosByShard = new Long2LongHashMap(Long.MIN_VALUE);

  private int probeCount;

  /** The timers of one transaction during one leader epoch. */
  private static final class Watch {
    final PartitionLeader leader;
    final PartitionTransaction transaction;
    final boolean expectsPush;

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

  private record Inquiry(InquireOutcome message, BooleanSupplier isActive)
      implements ShardSender.Request {
    @Override
    public Message getMessage() {
      return message;
    }

    @Override
    public Object getKey() {
      return message;
    }

    @Override
    public int getSizeBytes() {
      return INQUIRY_BYTES;
    }

    @Override
    public boolean isNeeded() {
      return isActive.getAsBoolean();
    }
  }

  public TransactionMonitor(LoopContext context, ProducerRegistry producers, ShardSender sender) {
    this.sender = sender;
    this.loop = context.loop();
    this.cluster = context.cluster();
    this.producers = producers;
  }

  /**
   * Watches a transaction until it ends or {@code leader} is deposed.
   *
   * @param expectsPush whether its shard will send the outcome without being asked
   */
  public void watchTransaction(
      PartitionLeader leader, PartitionTransaction transaction, boolean expectsPush) {
    long nowNanos = loop.getRecentNanos();
    Watch watch = new Watch(leader, transaction, expectsPush);
    TransactionTiming timing = getTiming();
    // A write of offsets records no connection, so its producer is unknown until its first ping.
    watch.startNanos = transaction.isNative ? leader.getStartNanos() : loop.getActiveNanos();
    watch.checkNanos = nowNanos + timing.getCheckIntervalNanos();
    watch.inquiryNanos = nowNanos + timing.getInquiryDelayNanos();
    // The first such entry lets a later leader defer the transaction.
    watch.timeoutReplicationNanos =
        transaction.openNanos
            + (mayOutlastCommitCall(transaction)
                ? timing.getInquiryDelayNanos()
                : TIMEOUT_REPLICATION_NANOS);
    watches.add(watch);
    if (!expectsPush) {
      sendInquiry(watch, nowNanos);
    }
  }

  public void recordDecision(PartitionTransaction transaction) {
    if (transaction.openNanos > progressNanosByShard.get(transaction.id.shard())) {
      progressNanosByShard.put(transaction.id.shard(), transaction.openNanos);
    }
  }

  /**
   * Returns whether the transaction may be a commit call that its shard has not reached yet. The
   * number of stalled commits is no sign of that, since one offline partition stalls any number.
   */
  public boolean mayBeWaitingForShard(PartitionTransaction transaction) {
    return !mayOutlastCommitCall(transaction)
        && (!hasShardPassed(transaction, 0) || mayHaveQueuedVotes(transaction));
  }

  private boolean mayOutlastCommitCall(PartitionTransaction transaction) {
    return transaction.isNative
        && transaction.deadlineNanos - loop.getRecentNanos() > PromiseLimits.COMMIT_NANOS;
  }

  private boolean hasShardPassed(PartitionTransaction transaction, long marginNanos) {
    return progressNanosByShard.get(transaction.id.shard()) >= transaction.openNanos + marginNanos;
  }

  public void recordEarlyAbort(TransactionId transactionId) {
    if (earlyAborts.add(transactionId) && earlyAborts.size() > MAX_EARLY_ABORTS) {
      earlyAborts.remove(earlyAborts.iterator().next());
    }
  }

  public boolean isKnownAborted(TransactionId transactionId) {
    return earlyAborts.contains(transactionId);
  }

  /** Inquires about a shard's transactions, whose pushes may have been lost with its old route. */
  public void resendInquiries(int shardGroupId) {
    long nowNanos = loop.getMonotonicNanos();
    for (Watch watch : watches) {
      if (watch.isActive() && getShardGroupId(watch) == shardGroupId) {
        watch.inquiryCount = 0;
        watch.inquiryNanos = nowNanos;
        // The lost pushes are those that followed the last one to arrive. A repeated vote has its
        // outcome pushed again.
        if (!watch.transaction.hasVoted
            && admitInquiry(watch, -getTiming().getInquiryDelayNanos())) {
          sendInquiry(watch, nowNanos);
        }
      }
    }
  }

  public void runTimers(long nowNanos) {
    probeCount = 0;

    while (!watches.isEmpty() && watches.getFirst().checkNanos <= nowNanos) {
      Watch watch = watches.removeFirst();
      if (watch.isActive()) {
        checkTransaction(watch, nowNanos);
        watch.checkNanos = nowNanos + getTiming().getCheckIntervalNanos();
        watches.add(watch);
      }
    }
  }

  private void checkTransaction(Watch watch, long nowNanos) {
    AbortReason previousReason = watch.abortReason;
    watch.abortReason = findAbortReason(watch, nowNanos);
    if (isInquiryDue(watch, nowNanos) || (previousReason == null && watch.abortReason != null)) {
      sendInquiry(watch, nowNanos);
    }
    if (watch.inquiryCount >= UNANSWERED_INQUIRY_COUNT) {
      watch.leader.confirmOpen(watch.transaction);
    }
    // Applying the entry would cancel an extension that TimeoutSuspender makes in between.
    boolean isSuspended = !watch.transaction.isNative && !cluster.hasQuorum(getShardGroupId(watch));
    if (watch.abortReason == null
        && !isSuspended
        && watch.transaction.hasKnownTimeout()
        && nowNanos >= watch.timeoutReplicationNanos) {
      watch.timeoutReplicationNanos = nowNanos + TIMEOUT_REPLICATION_NANOS;
      long remainingMillis =
          TimeUnit.NANOSECONDS.toMillis(watch.transaction.deadlineNanos - nowNanos);
      watch.transaction.needsLeadershipCheck |= watch.transaction.isNative;
      watch.leader.appendControlEntry(
          new ControlEntry.RemainingTimeout(watch.transaction.id, (int) remainingMillis));
    }
  }

  private boolean isInquiryDue(Watch watch, long nowNanos) {
    TransactionTiming timing = getTiming();
    long overdueNanos = nowNanos - watch.inquiryNanos;
    long maxOverdueNanos =
        mayHaveQueuedVotes(watch.transaction)
            ? PromiseLimits.COMMIT_NANOS
            : timing.getMaxInquiryPostponementNanos();
    return overdueNanos >= maxOverdueNanos
        || (overdueNanos >= 0 && admitInquiry(watch, timing.getPushReorderingNanos()));
  }

  /**
   * Returns whether an inquiry is needed, or else fits into this tick's probes.
   *
   * @param marginNanos by how much the shard's progress must exceed the transaction's opening time
   */
  private boolean admitInquiry(Watch watch, long marginNanos) {
    if (!watch.expectsPush || watch.abortReason != null) {
      return true;
    }
    return mayHaveQueuedVotes(watch.transaction)
        ? hasShardPassed(watch.transaction, getTiming().getPushReorderingNanos())
        : hasShardPassed(watch.transaction, marginNanos) || probeCount++ < MAX_PROBES_PER_TICK;
  }

  /** While a vote may still be queued, its shard has no outcome to report. */
  private boolean mayHaveQueuedVotes(PartitionTransaction transaction) {
    return transaction.hasVoted && sender.hasBacklog(transaction.id.shard());
  }

  private @Nullable AbortReason findAbortReason(Watch watch, long nowNanos) {
    PartitionTransaction transaction = watch.transaction;
    if (nowNanos >= transaction.deadlineNanos) {
      return AbortReason.TIMED_OUT;
    }
    // An isolated leader may have a successor that the producer reaches. The shard would still obey
    // its request once the network recovers.
    if (watch.leader.isCutOff()) {
      watch.isolationEndNanos = loop.getActiveNanos() + getTiming().getProducerSilenceNanos();
    }
    if (loop.getActiveNanos() < watch.isolationEndNanos) {
      return null;
    }
    ProducerEpoch producer = new ProducerEpoch(transaction.id.producerId(), transaction.id.epoch());

    return (transaction.isNative || transaction.hasNativeOffsets)
            && producers.isProducerLost(producer, watch.startNanos)
        ? AbortReason.PRODUCER_LOST
        : null;
  }

  private void sendInquiry(Watch watch, long nowNanos) {
    int shardGroupId = getShardGroupId(watch);
    watch.inquiryNanos = nowNanos + getTiming().getInquiryIntervalNanos();
    boolean isSent =
        inquireOutcome(watch.leader, watch.transaction.id, watch.abortReason, watch::isActive);
    watch.inquiryCount = isSent && cluster.hasQuorum(shardGroupId) ? watch.inquiryCount + 1 : 0;
  }

  public void inquireOutcome(
      PartitionLeader leader, TransactionId id, @Nullable AbortReason abortReason) {
    inquireOutcome(leader, id, abortReason, leader::isActive);
  }

  /** Returns whether the inquiry was sent at once. */
  private boolean inquireOutcome(
      PartitionLeader leader,
      TransactionId id,
      @Nullable AbortReason abortReason,
      BooleanSupplier isNeeded) {
    InquireOutcome inquiry = new InquireOutcome(leader.getGroupId(), id, abortReason);
    return sender.sendMessage(ShardSender.Kind.INQUIRY, id.shard(), new Inquiry(inquiry, isNeeded));
  }

  private TransactionTiming getTiming() {
    return new TransactionTiming(cluster.getTiming());
  }

  private static int getShardGroupId(Watch watch) {
    return GroupIds.getShardGroupId(watch.transaction.id.shard());
  }
}
