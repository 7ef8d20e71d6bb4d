package io.verdict.protocol.net;

import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * One thread that owns state machines, their timers and their connections.
 *
 * <p>An iteration delivers received messages, runs tasks and due timers, runs the tasks passed to
 * {@link #runBeforeFlush}, and then writes each connection's buffered messages with one system
 * call. Only {@link #execute} and the {@link Clock} methods may be called from other threads.
 */
public interface EventLoop extends Clock, Executor {
  /** Runs {@code task} on this loop, after the tasks that the calling thread submitted earlier. */
  @Override
  void execute(Runnable task);

  /**
   * As {@link #execute}, but without a long wait while a busy loop lets events accumulate. It is
   * for the completion of a whole batch, such as an fsync, which a wait would merge with nothing.
   */
  default void executeUrgently(Runnable task) {
    execute(task);
  }

  /** Runs {@code task} once, no earlier than {@code delayNanos} from now. */
  Timer schedule(long delayNanos, Runnable task);

  /**
   * Runs {@code task} repeatedly, {@code delayNanos} after the previous run. It does not wait for a
   * backlog of timers from {@link #schedule}.
   */
  Timer scheduleRepeating(long delayNanos, Runnable task);

  /**
   * Returns a timer for {@code task} that is not yet due, and is cheap to reset. It may be 5 ms
   * late, but waits for no backlog of timers. It must be called on the loop.
   */
  default ResettableTimer createTimer(Runnable task) {
    return getSharedInstance(TimerTable.class, () -> new TimerTable(this)).addTimer(task);
  }

  /** Runs {@code task} once at the end of this iteration; such a task may add further ones. */
  void runBeforeFlush(Runnable task);

  /**
   * Returns a monotonic time from the handling of the current socket read, timer or batch of tasks,
   * which saves reading the clock for each message. It must be called on the loop.
   */
  default long getRecentNanos() {
    return getMonotonicNanos();
  }

  RandomGenerator getRandom();

  /** Counts a client's request that could wait for a tick. It must be called on the loop. */
  default void recordArrival() {}

  /**
   * Reports a round trip to another node, which bounds the ticks. It must be called on the loop.
   */
  default void recordRoundTrip(long durationNanos) {}

  /**
   * Returns the time until the next tick, or 0 while too few requests arrive for ticks. Ticks
   * follow the wall clock, so that those of all nodes coincide. It must be called on the loop.
   */
  default long getTickDelayNanos() {
    return 0;
  }

  /**
   * Returns the interval between iterations that this loop's event rate justifies, or 0. It must be
   * called on the loop.
   */
  default long getLoadIntervalNanos() {
    return 0;
  }

  /**
   * Returns the instance of {@code type} that all users of this loop share, and creates it at the
   * first call. It must be called on the loop.
   */
  default <T> T getSharedInstance(Class<T> type, Supplier<T> createInstance) {
    return createInstance.get();
  }

  /** Returns the CPU time that this loop has used. It must be called on the loop. */
  default long getCpuNanos() {
    return ThreadClock.getCpuNanos();
  }

  /** Returns the counters of all of this host's connections, where the platform has them. */
  default PacketCounts getPacketCounts() {
    return PacketCounts.UNKNOWN;
  }

  /**
   * Opens a connection to the remote event loop that owns {@code groupId}, which is the loop with
   * index {@code GroupIds.getLoopIndex(groupId, loopCount)}. The handler is never called from
   * within this method.
   */
  Connection connect(Address address, int groupId, ConnectionHandler handler);

  /** A scheduled task. */
  interface Timer {
    void cancel();
  }

  /** Runs its task once for each due time that it reaches. Cancelling it is final. */
  interface ResettableTimer extends Timer {
    /** Returns {@code Long.MAX_VALUE} if no due time has been set since the task last started. */
    long getDueNanos();

    /** Replaces the due time by the monotonic time {@code timeNanos}. */
    void setDueNanos(long timeNanos);
  }
}
