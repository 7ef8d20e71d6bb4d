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
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Object2IntHashMap;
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
 *
 * <p>Only a few primary watches of a wide transaction are in that queue, and act for its {@link
 * SecondaryWatches}. See journal/bugs/resources/wide-transactions-stall-event-loops.md.
 */
public final class TransactionMonitor {

  private static final long TIMEOUT_REPLICATION_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int MAX_EARLY_ABORTS = 4096;
  private static final int INQUIRY_BYTES = 128;

  /** A shard does not answer about an open transaction, so this many inquiries are the answer. */
  private static final int UNANSWERED_INQUIRY_COUNT = 4;

  /** Inquiries per timer tick that need no sign of a lost push, which an idle shard never gives. */
  private static final int MAX_PROBES_PER_TICK = 32;

  private static final int MAX_PRIMARY_WATCH_COUNT = 4;

  /** After this many checks the loop handles its messages, so that it misses no heartbeat. */
  private static final int MAX_CHECKS_PER_RUN = 16_384;

  private static final long RUN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final EventLoop loop;
  private final ClusterView cluster;
  private final ProducerRegistry producers;
  private final ShardSender sender;

  private final ArrayDeque<Watch> watches = new ArrayDeque<>();

  private final Object2IntHashMap<TransactionId> primaryCounts = new Object2IntHashMap<>(0);

  /** Each of these transactions has a primary watch. */
  private final Map<TransactionId, SecondaryWatches> secondaryWatches = new HashMap<>();

  /** Recent aborts that arrived before their write was applied. They only save an inquiry. */
  private final Set<TransactionId> earlyAborts = new LinkedHashSet<>();

  /** By shard, the latest {@code openNanos} of a decided transaction. */
  private final Long2LongHashMap progressNanosByShard = new Long2LongHashMap(Long.MIN_VALUE);

  private int probeCount;
  private int checkCount;
  private boolean isRunScheduled;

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
    if (expectsPush) {
      watches.add(watch);
    } else if (tryMakePrimary(watch)) {
      watches.add(watch);
      sendInquiry(watch, nowNanos);
    } else {
      addSecondary(watch, nowNanos);
    }
  }

  private boolean tryMakePrimary(Watch watch) {
    int primaryCount = primaryCounts.getValue(watch.transaction.id);
    watch.isPrimary = primaryCount < MAX_PRIMARY_WATCH_COUNT;
    if (watch.isPrimary) {
      primaryCounts.put(watch.transaction.id, primaryCount + 1);
    }
    return watch.isPrimary;
  }

  private void addSecondary(Watch watch, long nowNanos) {
    secondaryWatches
        .computeIfAbsent(watch.transaction.id, unused -> new SecondaryWatches())
        .addWatch(watch, nowNanos);
  }

  private @Nullable SecondaryWatches findSecondaries(Watch watch) {
    return watch.isPrimary ? secondaryWatches.get(watch.transaction.id) : null;
  }

  /** Passes the role of {@code primary} to a secondary watch, if there is one. */
  private void replacePrimary(Watch primary, long nowNanos) {
    TransactionId id = primary.transaction.id;
    SecondaryWatches secondaries = findSecondaries(primary);
    Watch successor = secondaries == null ? null : secondaries.pollDueWatch(Long.MAX_VALUE);
    primary.isPrimary = false;
    if (successor != null) {
      successor.isPrimary = true;
      // Nothing has checked whether the successor was cut off too.
      successor.isolationEndNanos = primary.isolationEndNanos;
      queueCheck(successor, nowNanos);
      sendInquiry(successor, nowNanos);
      return;
    }
    secondaryWatches.remove(id);
    int remainingCount = primaryCounts.removeKey(id) - 1;
    if (remainingCount > 0) {
      primaryCounts.put(id, remainingCount);
    }
  }

  /**
   * Returns the partitions that have not inquired about {@code id} themselves. The caller must give
   * them its outcome.
   */
  public List<Integer> takeSecondaryGroupIds(TransactionId id) {
    SecondaryWatches secondaries = secondaryWatches.isEmpty() ? null : secondaryWatches.remove(id);
    if (secondaries == null) {
      return List.of();
    }
    Collection<Watch> released = secondaries.getWatches();
    long nowNanos = loop.getRecentNanos();
    // A commit that is postponed leaves the transaction open.
    released.forEach(watch -> queueCheck(watch, nowNanos));
    return released.stream().map(watch -> watch.leader.getGroupId()).toList();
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
    if (!isRunScheduled) {
      runChecks(nowNanos);
    }
  }

  private void runChecks(long nowNanos) {
    isRunScheduled = false;
    checkCount = 0;
    while (!watches.isEmpty() && watches.getFirst().checkNanos <= nowNanos) {
      if (checkCount >= MAX_CHECKS_PER_RUN) {
        isRunScheduled = true;
        loop.schedule(RUN_PAUSE_NANOS, () -> runChecks(loop.getMonotonicNanos()));
        return;
      }
      Watch watch = watches.removeFirst();
      if (watch.isActive()) {
        checkCount++;
        checkWatch(watch, nowNanos);
      } else if (watch.isPrimary) {
        replacePrimary(watch, nowNanos);
      }
    }
  }

  /** A leader that is cut off cannot tell whether the producer is lost, so it acts for no other. */
  private void checkWatch(Watch watch, long nowNanos) {
    boolean needsRole =
        !watch.isPrimary
            && !watch.transaction.hasVoted
            && nowNanos >= watch.inquiryNanos
            && !watch.leader.isCutOff();
    if (needsRole && !tryMakePrimary(watch)) {
      addSecondary(watch, nowNanos);
      return;
    }
    checkTransaction(watch, nowNanos);
    if (watch.isPrimary && watch.leader.isCutOff()) {
      replacePrimary(watch, nowNanos);
    }
    queueCheck(watch, nowNanos);
  }

  private void queueCheck(Watch watch, long nowNanos) {
    watch.checkNanos = nowNanos + getTiming().getCheckIntervalNanos();
    watches.add(watch);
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
    if (watch.abortReason != null || isSuspended) {
      return;
    }
    if (nowNanos >= watch.timeoutReplicationNanos) {
      replicateTimeout(watch, nowNanos);
    }
    SecondaryWatches secondaries = findSecondaries(watch);
    Watch secondary;
    while (secondaries != null && (secondary = secondaries.pollDueWatch(nowNanos)) != null) {
      checkCount++;
      replicateTimeout(secondary, nowNanos);
      secondaries.queueWatch(secondary, nowNanos);
    }
  }

  private static void replicateTimeout(Watch watch, long nowNanos) {
    watch.timeoutReplicationNanos = nowNanos + TIMEOUT_REPLICATION_NANOS;
    long remainingNanos = watch.transaction.deadlineNanos - nowNanos;
    if (watch.transaction.hasKnownTimeout() && remainingNanos > 0) {
      watch.transaction.needsLeadershipCheck |= watch.transaction.isNative;
      watch.leader.appendControlEntry(
          new ControlEntry.RemainingTimeout(
              watch.transaction.id, (int) TimeUnit.NANOSECONDS.toMillis(remainingNanos)));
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
    SecondaryWatches secondaries = findSecondaries(watch);
    if (nowNanos >= transaction.deadlineNanos
        || (secondaries != null && secondaries.hasExpiredWatch(nowNanos))) {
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
    SecondaryWatches secondaries = findSecondaries(watch);
    if (secondaries != null) {
      secondaries.recordInquiry(watch, UNANSWERED_INQUIRY_COUNT);
    }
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
