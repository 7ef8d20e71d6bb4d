package io.verdict.server.runtime;

import static io.verdict.server.runtime.AdaptiveRate.UPDATE_INTERVAL_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.verdict.protocol.net.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Paces the work that must not delay an event loop's commits. Its byte rate halves while the loop
 * is busy and grows while it is not. Bulk writes also obey a second rate, which follows the disk. A
 * loop without commits has no limit. See journal/decisions/commit-priority.md.
 */
public final class BackgroundQueue {
  private static final double MAX_UTILIZATION = 0.6;
  private static final long MAX_QUEUE_DELAY_NANOS = MILLISECONDS.toNanos(2);
  private static final long MAX_DISK_DELAY_NANOS = MILLISECONDS.toNanos(5);
  private static final double MIN_BYTES_PER_SECOND = 8 << 20;
  private static final double MAX_BYTES_PER_SECOND = 2e9;

  /** At the least rate, a reader or a new replica still gains on the log's end. */
  private static final int MIN_RATE_PER_WRITE_RATE = 3;

  /** A few transactions per second do not justify a slower bulk load. */
  private static final int MIN_WRITES_PER_SECOND = 100;

  /** A default Java producer thus sends its full buffer in half of its timeout. */
  private static final double MIN_BYTES_PER_SECOND_AND_PRODUCER = 512 << 10;

  /** Half of a write's bytes reach the disk only with the next checkpoint. */
  private static final double BULK_RATE_STEP = 1.02;

  /** The kinds take turns. */
  public enum Kind {
    REPLAY,
    BULK_WRITE,
    REBUILD,
    COMPACTION
  }

  private record Task(long rank, long number, int sizeBytes, Runnable action)
      implements Comparable<Task> {
    @Override
    public int compareTo(Task other) {
      return rank != other.rank
          ? Long.compare(rank, other.rank)
          : Long.compare(number, other.number);
    }
  }

  private final EventLoop loop;
  private final LoopLoad load;
  private final List<PriorityQueue<Task>> queues = new ArrayList<>();
  private int nextQueueIndex;
  private int taskCount;
  private long nextTaskNumber;
  private boolean isRunning;
  private EventLoop.@Nullable Timer timer;

  private final AdaptiveRate loopRate;
  private final AdaptiveRate bulkRate;
  private LongSupplier diskDelaySource = () -> 0;
  private boolean isLimited;
  private int bulkProducerCount;

  private long updateNanos;
  private long writeCount;
  private long writeBytes;

  public BackgroundQueue(EventLoop loop, LoopLoad load) {
    this.loop = loop;
    this.load = load;
    for (int index = 0; index < Kind.values().length; index++) {
      queues.add(new PriorityQueue<>());
    }
    updateNanos = loop.getMonotonicNanos();
    loopRate = new AdaptiveRate(MAX_BYTES_PER_SECOND, AdaptiveRate.RATE_STEP, updateNanos);
    loopRate.setRate(MIN_BYTES_PER_SECOND);
    bulkRate = new AdaptiveRate(MAX_BYTES_PER_SECOND, BULK_RATE_STEP, updateNanos);
    bulkRate.setRate(MIN_BYTES_PER_SECOND);
  }

  /** Sets the source of the nanoseconds for which writes have recently waited for the disk. */
  public void setDiskDelaySource(LongSupplier source) {
    diskDelaySource = source;
  }

  /** Sets the number of producers with a queued bulk write. */
  public void setBulkProducerCount(int producerCount) {
    bulkProducerCount = producerCount;
  }

  /** Counts a transaction's write, which has priority. */
  public void recordCommitWrite(int sizeBytes, long nowNanos) {
    writeCount++;
    writeBytes += sizeBytes;
    updateRate(nowNanos);
  }

  /** Returns whether tasks are paced, so that they should be small. */
  public boolean isLimited() {
    updateRate(loop.getMonotonicNanos());
    return isLimited;
  }

  /**
   * Runs {@code action} when the rate allows, possibly during the call. Each caller bounds its own
   * number of tasks.
   *
   * @param rank within a kind, the lowest runs first, and then the oldest
   */
  @SuppressWarnings("EnumOrdinal") // The index never leaves this class.
  public void submitTask(Kind kind, long rank, int sizeBytes, Runnable action) {
    queues.get(kind.ordinal()).add(new Task(rank, nextTaskNumber++, sizeBytes, action));
    taskCount++;
    // Another kind need not wait for the disk's rate.
    if (timer != null && kind != Kind.BULK_WRITE && queues.get(kind.ordinal()).size() == 1) {
      timer.cancel();
      timer = null;
    }
    if (timer == null) {
      runTasks();
    }
  }

  /** Runs the next task of {@code kind} at once, since its caller can hold no more. */
  @SuppressWarnings("EnumOrdinal")
  public void forceTask(Kind kind) {
    taskCount--;
    queues.get(kind.ordinal()).remove().action().run();
  }

  /** Corrects the size of a task that has run; {@code byteCount} may be negative. */
  public void chargeBytes(long byteCount) {
    if (isLimited) {
      loopRate.chargeBytes(byteCount);
    }
    if (byteCount < 0 && timer != null) {
      // Otherwise many small reads would each wait as long as the largest.
      timer.cancel();
      scheduleTasks();
    }
  }

  private void runTasks() {
    if (isRunning) {
      return;
    }
    isRunning = true;
    try {
      long nowNanos = loop.getMonotonicNanos();
      updateRate(nowNanos);
      while (taskCount > 0 && getDelayNanos(nowNanos) == 0) {
        startNextTask(nowNanos);
      }
    } finally {
      isRunning = false;
      scheduleTasks();
    }
  }

  private void scheduleTasks() {
    if (taskCount > 0) {
      long delayNanos = Math.min(getDelayNanos(loop.getMonotonicNanos()), UPDATE_INTERVAL_NANOS);
      timer =
          loop.schedule(
              delayNanos,
              () -> {
                timer = null;
                runTasks();
              });
    }
  }

  /** Returns the time until one of the queued tasks may start. */
  @SuppressWarnings("EnumOrdinal")
  private long getDelayNanos(long nowNanos) {
    if (!isLimited) {
      return 0;
    }
    boolean hasOnlyBulkWrites = taskCount == queues.get(Kind.BULK_WRITE.ordinal()).size();
    return Math.max(
        loopRate.requestDelayNanos(nowNanos),
        hasOnlyBulkWrites ? bulkRate.requestDelayNanos(nowNanos) : 0);
  }

  @SuppressWarnings("EnumOrdinal")
  private void startNextTask(long nowNanos) {
    while (true) {
      PriorityQueue<Task> queue = queues.get(nextQueueIndex);
      boolean usesDiskRate = isLimited && nextQueueIndex == Kind.BULK_WRITE.ordinal();
      nextQueueIndex = (nextQueueIndex + 1) % queues.size();
      if (queue.isEmpty() || (usesDiskRate && bulkRate.requestDelayNanos(nowNanos) > 0)) {
        continue;
      }
      Task task = queue.remove();
      taskCount--;
      if (isLimited) {
        loopRate.startWork(task.sizeBytes(), nowNanos);
      }
      if (usesDiskRate) {
        bulkRate.startWork(task.sizeBytes(), nowNanos);
      }
      task.action().run();
      return;
    }
  }

  private void updateRate(long nowNanos) {
    long elapsedNanos = nowNanos - updateNanos;
    if (elapsedNanos < UPDATE_INTERVAL_NANOS) {
      return;
    }
    double seconds = elapsedNanos / 1e9;
    boolean isDiskBusy = diskDelaySource.getAsLong() > MAX_DISK_DELAY_NANOS;
    // A busy disk slows the commits, which must not end the limit.
    isLimited = writeCount >= MIN_WRITES_PER_SECOND * seconds || (isLimited && isDiskBusy);
    boolean isBusy =
        load.getUtilization() > MAX_UTILIZATION
            || load.getQueueDelayNanos() > MAX_QUEUE_DELAY_NANOS;
    double minRate = Math.max(MIN_BYTES_PER_SECOND, MIN_RATE_PER_WRITE_RATE * writeBytes / seconds);
    loopRate.updateRate(isBusy, minRate, minRate);
    bulkRate.updateRate(
        isDiskBusy,
        Math.min(
            Math.max(1, bulkProducerCount) * MIN_BYTES_PER_SECOND_AND_PRODUCER,
            MIN_BYTES_PER_SECOND),
        MIN_BYTES_PER_SECOND);
    updateNanos = nowNanos;
    writeCount = 0;
    writeBytes = 0;
  }
}
