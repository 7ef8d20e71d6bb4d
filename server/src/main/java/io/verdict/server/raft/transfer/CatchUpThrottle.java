package io.verdict.server.raft.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.net.EventLoop;
import io.verdict.server.raft.context.HostContext;
import io.verdict.server.raft.context.ReplicaContext;
import io.verdict.server.runtime.BackgroundQueue;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the disk reads that serve other replicas at a limited rate. Urgent reads start first, and
 * otherwise the oldest does. Each caller bounds its own number of queued reads.
 */
public final class CatchUpThrottle {
  /** A read takes several iterations, so one at a time would starve catch-up on a busy loop. */
  private static final int MAX_RUNNING_COUNT = 4;

  private static final int ESTIMATED_READ_BYTES = 256 << 10;

  private final EventLoop loop;
  private final BackgroundQueue background;
  private final long bytesPerSecond;
  private final ArrayDeque<QueuedRead> queue = new ArrayDeque<>();

  /** Includes the completed reads whose successors are waiting for the rate limit. */
  private int runningCount;

  private long nextStartNanos = Long.MIN_VALUE;

  /** An asynchronous read. */
  @FunctionalInterface
  public interface Read {
    /** Starts the read, which must report its size in bytes to {@code onComplete} exactly once. */
    void start(IntConsumer onComplete);
  }

  private record QueuedRead(Read read, BooleanSupplier isUrgent) {}

  public CatchUpThrottle(EventLoop loop, BackgroundQueue background, long bytesPerSecond) {
    this.background = background;
    this.loop = loop;
    this.bytesPerSecond = bytesPerSecond;
  }

  /**
   * Queues {@code read} of {@code replica} for {@code nodeId}. It never starts within this call. It
   * is urgent while the group cannot commit without that node. All transactions wait for the few
   * groups of the controllers, so their urgent reads bypass the rate limit.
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
    QueuedRead queued = new QueuedRead(read, () -> replica.isQuorumWaitingFor(nodeId));
    queue.add(queued);
    if (!GroupIds.isPartition(replica.getGroupId())) {
      loop.schedule(0, () -> startOnceUrgent(queued));
    }
    if (runningCount < MAX_RUNNING_COUNT) {
      runningCount++;
      scheduleNextRead();
    }
  }

  private void startOnceUrgent(QueuedRead queued) {
    if (queued.isUrgent().getAsBoolean() && queue.remove(queued)) {
      queued.read().start(sizeBytes -> {});
    } else if (queue.contains(queued)) {
      loop.schedule(HostContext.POLL_INTERVAL_NANOS, () -> startOnceUrgent(queued));
    }
  }

  private void scheduleNextRead() {
    long nowNanos = loop.getMonotonicNanos();
    loop.schedule(Math.max(nextStartNanos, nowNanos) - nowNanos, this::startNextRead);
  }

  private void startNextRead() {
    QueuedRead next = removeNextRead();
    if (next == null) {
      runningCount--;
      return;
    }
    long startNanos = loop.getMonotonicNanos();
    next.read()
        .start(
            sizeBytes -> {
              nextStartNanos =
                  Math.max(nextStartNanos, startNanos)
                      + SECONDS.toNanos(sizeBytes) / bytesPerSecond;
              scheduleNextRead();
            });
  }

  private @Nullable QueuedRead removeNextRead() {
    for (Iterator<QueuedRead> iterator = queue.iterator(); iterator.hasNext(); ) {
      QueuedRead queued = iterator.next();
      if (queued.isUrgent().getAsBoolean()) {
        iterator.remove();
        return queued;
      }
    }
    return queue.poll();
  }
}
