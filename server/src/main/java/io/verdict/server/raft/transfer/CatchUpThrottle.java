package io.verdict.server.raft.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.net.EventLoop;
import io.verdict.server.raft.context.HostContext;
import io.verdict.server.raft.context.ReplicaContext;
import io.verdict.server.runtime.AdaptiveRate;
import io.verdict.server.runtime.BackgroundQueue;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Iterator;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the disk reads that serve other replicas at a limited rate, which falls while this loop's
 * commits wait for the disk. Urgent reads start first and ignore that rate, and otherwise the
 * oldest starts. Each caller bounds its own number of queued reads. See
 * journal/decisions/disk-queue.md.
 */
public final class CatchUpThrottle {
  /** A read takes several iterations, so one at a time would starve catch-up on a busy loop. */
  private static final int MAX_RUNNING_COUNT = 4;

  private static final int ESTIMATED_READ_BYTES = 256 << 10;

  private static final long MAX_DISK_DELAY_NANOS = MILLISECONDS.toNanos(10);
  private static final double RATE_STEP = 1.05;
  private static final double START_BYTES_PER_SECOND = 8 << 20;
  private static final double MIN_BYTES_PER_SECOND = 2 << 20;

  /** At the least rate, each lagging replica of a group still gains on its log's end. */
  private static final double MIN_RATE_PER_APPEND_RATE = 1.5;

  /** A few entries per second do not justify a slower catch-up. */
  private static final int MIN_APPENDS_PER_SECOND = 100;

  private static final long LIMIT_MEMORY_NANOS = MILLISECONDS.toNanos(2_000);

  private final EventLoop loop;
  private final BackgroundQueue background;
  private final LongSupplier diskDelaySource;
  private final AdaptiveRate rate;
  private final ArrayDeque<QueuedRead> queue = new ArrayDeque<>();
  private int runningCount;
  private int lastReadBytes;
  private EventLoop.@Nullable Timer timer;

  private long limitEndNanos = Long.MIN_VALUE;
  private long updateNanos;
  private long appendCount;
  private long appendBytes;

  /** An asynchronous read. */
  @FunctionalInterface
  public interface Read {
    /** Starts the read, which must report its size in bytes to {@code onComplete} exactly once. */
    void start(IntConsumer onComplete);
  }

  private record QueuedRead(Read read, int groupId, int nodeId, BooleanSupplier isUrgent) {}

  /**
   * @param diskDelaySource the nanoseconds for which writes have recently waited for the disk
   */
  public CatchUpThrottle(
      EventLoop loop,
      BackgroundQueue background,
      LongSupplier diskDelaySource,
      long maxBytesPerSecond) {
    this.background = background;
    this.loop = loop;
    this.diskDelaySource = diskDelaySource;
    updateNanos = loop.getMonotonicNanos();
    rate = new AdaptiveRate((double) maxBytesPerSecond, RATE_STEP, updateNanos);
  }

  /** Counts an entry that a leader of this loop has appended. */
  public void recordAppend(long sizeBytes) {
    appendCount++;
    appendBytes += sizeBytes;
  }

  /** Must be called periodically. */
  public void updateRate(long nowNanos) {
    long elapsedNanos = nowNanos - updateNanos;
    if (elapsedNanos < AdaptiveRate.UPDATE_INTERVAL_NANOS) {
      return;
    }
    double seconds = elapsedNanos / 1e9;
    boolean isDiskBusy = diskDelaySource.getAsLong() > MAX_DISK_DELAY_NANOS;
    // A busy disk slows the commits, which must not end the limit.
    if (appendCount >= MIN_APPENDS_PER_SECOND * seconds
        || (isDiskBusy && nowNanos < limitEndNanos)) {
      limitEndNanos = nowNanos + LIMIT_MEMORY_NANOS;
    }
    if (nowNanos >= limitEndNanos) {
      rate.setRate(Double.MAX_VALUE);
    } else {
      double minRate = MIN_RATE_PER_APPEND_RATE * countDestinations() * appendBytes / seconds;
      rate.updateRate(isDiskBusy, Math.max(MIN_BYTES_PER_SECOND, minRate), START_BYTES_PER_SECOND);
    }
    updateNanos = nowNanos;
    appendCount = 0;
    appendBytes = 0;
  }

  /** Returns the most nodes for which one group has queued reads, and at least 1. */
  private int countDestinations() {
    SetMultimap<Integer, Integer> nodeIdsByGroup = HashMultimap.create();
    queue.forEach(queued -> nodeIdsByGroup.put(queued.groupId(), queued.nodeId()));
    return nodeIdsByGroup.asMap().values().stream().mapToInt(Collection::size).max().orElse(1);
  }

  /**
   * Queues {@code read} of {@code replica} for {@code nodeId}. It never starts within this call. It
   * is urgent while the group cannot commit without that node. All transactions wait for the few
   * groups of the controllers, so their urgent reads do not even wait for the running ones.
   */
  public void submitRead(Read read, ReplicaContext replica, int nodeId) {
    if (GroupIds.isPartition(replica.getGroupId())
        && replica.getVoters().stream().noneMatch(voter -> voter.nodeId() == nodeId)) {
      submitRebuildRead(read, replica, nodeId);
    } else {
      queueRead(read, replica, nodeId);
    }
  }

  /** No quorum waits for a new replica, so its reads yield to commits. */
  private void submitRebuildRead(Read read, ReplicaContext replica, int nodeId) {
    Read chargedRead =
        onComplete ->
            read.start(
                sizeBytes -> {
                  background.chargeBytes(sizeBytes - ESTIMATED_READ_BYTES);
                  onComplete.accept(sizeBytes);
                });
    background.submitTask(
        BackgroundQueue.Kind.REBUILD,
        /* rank= */ 0,
        ESTIMATED_READ_BYTES,
        () -> queueRead(chargedRead, replica, nodeId));
  }

  private void queueRead(Read read, ReplicaContext replica, int nodeId) {
    QueuedRead queued =
        new QueuedRead(
            read, replica.getGroupId(), nodeId, () -> replica.isQuorumWaitingFor(nodeId));
    queue.add(queued);
    if (!GroupIds.isPartition(replica.getGroupId())) {
      loop.schedule(0, () -> startOnceUrgent(queued));
    }
    if (timer == null || queued.isUrgent().getAsBoolean()) {
      scheduleReads(0);
    }
  }

  private void startOnceUrgent(QueuedRead queued) {
    if (queued.isUrgent().getAsBoolean() && queue.remove(queued)) {
      queued.read().start(sizeBytes -> {});
    } else if (queue.contains(queued)) {
      loop.schedule(HostContext.POLL_INTERVAL_NANOS, () -> startOnceUrgent(queued));
    }
  }

  private void scheduleReads(long delayNanos) {
    if (timer != null) {
      timer.cancel();
    }
    timer = loop.schedule(delayNanos, this::startReads);
  }

  private void startReads() {
    timer = null;
    while (runningCount < MAX_RUNNING_COUNT && !queue.isEmpty()) {
      QueuedRead urgent = removeUrgentRead();
      if (urgent != null) {
        startRead(urgent, sizeBytes -> {});
        continue;
      }
      long nowNanos = loop.getMonotonicNanos();
      long delayNanos = rate.requestDelayNanos(nowNanos);
      if (delayNanos > 0) {
        // A queued read may become urgent meanwhile.
        scheduleReads(Math.min(delayNanos, HostContext.POLL_INTERVAL_NANOS));
        return;
      }
      long estimatedBytes = lastReadBytes;
      rate.startWork(estimatedBytes, nowNanos);
      startRead(
          queue.remove(),
          sizeBytes -> {
            lastReadBytes = sizeBytes;
            rate.chargeBytes(sizeBytes - estimatedBytes);
          });
    }
  }

  private void startRead(QueuedRead queued, IntConsumer onComplete) {
    runningCount++;
    queued
        .read()
        .start(
            sizeBytes -> {
              runningCount--;
              onComplete.accept(sizeBytes);
              scheduleReads(0);
            });
  }

  private @Nullable QueuedRead removeUrgentRead() {
    for (Iterator<QueuedRead> iterator = queue.iterator(); iterator.hasNext(); ) {
      QueuedRead queued = iterator.next();
      if (queued.isUrgent().getAsBoolean()) {
        iterator.remove();
        return queued;
      }
    }
    return null;
  }
}
