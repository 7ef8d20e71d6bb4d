package io.verdict.server.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.verdict.protocol.net.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Paces the work that must not delay an event loop's commits. Its byte rate halves while the loop
 * is busy and grows while it is not. A loop without commits has no limit. See
 * journal/decisions/commit-priority.md.
 */
public final class BackgroundQueue {
  private static final long UPDATE_INTERVAL_NANOS = MILLISECONDS.toNanos(50);
  private static final double MAX_UTILIZATION = 0.6;
  private static final long MAX_QUEUE_DELAY_NANOS = MILLISECONDS.toNanos(2);
  private static final double RATE_STEP = 1.1;
  private static final double MIN_BYTES_PER_SECOND = 8 << 20;
  private static final double MAX_BYTES_PER_SECOND = 2e9;

  /** At the least rate, a reader or a new replica still gains on the log's end. */
  private static final int MIN_RATE_PER_WRITE_RATE = 3;

  /** A few transactions per second do not justify a slower bulk load. */
  private static final int MIN_WRITES_PER_SECOND = 100;

  /** Tasks may start this much ahead of the rate, since a timer is not more precise. */
  private static final long BURST_NANOS = MILLISECONDS.toNanos(1);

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

  private boolean isLimited;
  private double bytesPerSecond = MIN_BYTES_PER_SECOND;

  /** The time at which the rate has covered the started tasks. */
  private long paidNanos;

  private long updateNanos;
  private long writeCount;
  private long writeBytes;
  private boolean hasWaited;

  public BackgroundQueue(EventLoop loop, LoopLoad load) {
    this.loop = loop;
    this.load = load;
    for (int index = 0; index < Kind.values().length; index++) {
      queues.add(new PriorityQueue<>());
    }
    updateNanos = loop.getMonotonicNanos();
    paidNanos = updateNanos;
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
      paidNanos += (long) (byteCount * 1e9 / bytesPerSecond);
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
      paidNanos = isLimited ? Math.max(paidNanos, nowNanos) : nowNanos;
      while (taskCount > 0 && paidNanos - nowNanos <= BURST_NANOS) {
        Task task = removeNextTask();
        chargeBytes(task.sizeBytes());
        task.action().run();
      }
    } finally {
      isRunning = false;
      scheduleTasks();
    }
  }

  private void scheduleTasks() {
    if (taskCount > 0) {
      hasWaited = true;
      long delayNanos = Math.min(paidNanos - loop.getMonotonicNanos(), UPDATE_INTERVAL_NANOS);
      timer =
          loop.schedule(
              Math.max(0, delayNanos),
              () -> {
                timer = null;
                runTasks();
              });
    }
  }

  private Task removeNextTask() {
    while (true) {
      Task task = queues.get(nextQueueIndex).poll();
      nextQueueIndex = (nextQueueIndex + 1) % queues.size();
      if (task != null) {
        taskCount--;
        return task;
      }
    }
  }

  private void updateRate(long nowNanos) {
    long elapsedNanos = nowNanos - updateNanos;
    if (elapsedNanos < UPDATE_INTERVAL_NANOS) {
      return;
    }
    double seconds = elapsedNanos / 1e9;
    isLimited = writeCount >= MIN_WRITES_PER_SECOND * seconds;
    boolean isBusy =
        load.getUtilization() > MAX_UTILIZATION
            || load.getQueueDelayNanos() > MAX_QUEUE_DELAY_NANOS;
    // An unused rate decays, so that new work starts slowly.
    double factor = isBusy ? 0.5 : hasWaited ? RATE_STEP : 1 / RATE_STEP;
    double minRate = Math.max(MIN_BYTES_PER_SECOND, MIN_RATE_PER_WRITE_RATE * writeBytes / seconds);
    bytesPerSecond = Math.min(Math.max(bytesPerSecond * factor, minRate), MAX_BYTES_PER_SECOND);
    updateNanos = nowNanos;
    writeCount = 0;
    writeBytes = 0;
    hasWaited = false;
  }
}
