package io.verdict.testkit.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs simulated processes on the calling thread, in virtual time. A run depends only on its seed.
 *
 * <pre>{@code
 * Simulator simulator = new Simulator(seed);
 * SimulatedDisk disk = new SimulatedDisk(simulator);
 * SimulatedProcess process = simulator.startProcess("node1", 2); // A Network and a Worker.Factory.
 * process.attachDisk(disk);
 * simulator.runUntil(node::isReady, Duration.ofSeconds(10));
 * process.losePower(); // To restart, start a process with the same host and disk.
 * }</pre>
 */
public final class Simulator {
  private final long seed;
  private final SplittableRandom random;
  private final SimulatedNetwork network;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final List<Runnable> invariantChecks = new ArrayList<>();
  private long nowNanos;
  private long scheduledEventCount;
  private long traceHash;

  /** The process whose code is running, or null for the test's own code. */
  @Nullable SimulatedProcess currentProcess;

  /** The thread whose step is running, or null if the running code has no costs. */
  @Nullable SimulatedThread currentThread;

  /** While a {@link MeteredWorker} runs a task, this collects what it sends to other threads. */
  @Nullable List<Runnable> deferredActions;

  private record Event(long timeNanos, long sequence, Runnable action)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeNanos != other.timeNanos
          ? Long.compare(timeNanos, other.timeNanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  public Simulator(long seed) {
    this.seed = seed;
    this.random = new SplittableRandom(seed);
    this.network = new SimulatedNetwork(this);
  }

  public long getSeed() {
    return seed;
  }

  /** Returns the true time since the start, which no simulated process can read. */
  public long getNowNanos() {
    return nowNanos;
  }

  public RandomGenerator getRandom() {
    return random;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  /** Returns a hash of all event times and messages so far; equal seeds must give equal hashes. */
  public long getTraceHash() {
    return traceHash;
  }

  /** Starts a process whose computation is free. Network faults refer to it by {@code host}. */
  public SimulatedProcess startProcess(String host, int loopCount) {
    return startProcess(host, loopCount, null);
  }

  /** Starts a process that uses the cores, network interface and disk of {@code machine}. */
  public SimulatedProcess startProcess(
      String host, int loopCount, @Nullable SimulatedMachine machine) {
    network.setPowered(host, true);
    return new SimulatedProcess(this, host, loopCount, machine);
  }

  /** Runs {@code action} outside any process, after {@code delay}. */
  public void schedule(Duration delay, Runnable action) {
    schedule(delay.toNanos(), action);
  }

  public void schedule(long delayNanos, Runnable action) {
    long timeNanos = nowNanos + Math.min(Math.max(delayNanos, 0), Long.MAX_VALUE - nowNanos);
    events.add(new Event(timeNanos, scheduledEventCount++, action));
  }

  /** Runs {@code check} after every event. */
  public void addInvariantCheck(Runnable check) {
    invariantChecks.add(check);
  }

  public void runFor(Duration duration) {
    tryRunUntil(() -> false, duration);
  }

  /** Runs until {@code condition} holds, and fails if that takes longer than {@code timeout}. */
  public void runUntil(BooleanSupplier condition, Duration timeout) {
    if (!tryRunUntil(condition, timeout)) {
      throw new AssertionError("Condition is still false after " + timeout + ", " + describeRun());
    }
  }

  /** Returns true as soon as {@code condition} holds, or false after {@code timeout}. */
  public boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = nowNanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.element().timeNanos > deadlineNanos) {
        nowNanos = deadlineNanos;
        return condition.getAsBoolean();
      }
      runEvent(events.remove());
    }
    return true;
  }

  /** Runs {@code action}, which passes a task to a thread, once the sender has paid its costs. */
  void sendToThread(Runnable action) {
    if (deferredActions == null) {
      action.run();
    } else {
      deferredActions.add(action);
    }
  }

  /** Charges the running thread; see {@link Costs} for work and overhead. */
  void chargeThread(double workNanos, long overheadNanos) {
    if (currentThread != null) {
      currentThread.addWork(workNanos);
      currentThread.addOverhead(overheadNanos);
    }
  }

  SplittableRandom splitRandom() {
    return random.split();
  }

  long drawNanos(long minimumNanos, long maximumNanos) {
    return random.nextLong(minimumNanos, maximumNanos + 1);
  }

  void addToTrace(long value) {
    traceHash = traceHash * 0x9E3779B97F4A7C15L + value;
  }

  String describeRun() {
    return "seed=" + seed + ", time=" + Duration.ofNanos(nowNanos);
  }

  private void runEvent(Event event) {
    nowNanos = event.timeNanos;
    addToTrace(nowNanos);
    try {
      event.action.run();
      invariantChecks.forEach(Runnable::run);
    } catch (RuntimeException | AssertionError failure) {
      throw new AssertionError("Simulation failed at " + describeRun() + ": " + failure, failure);
    }
  }
}
