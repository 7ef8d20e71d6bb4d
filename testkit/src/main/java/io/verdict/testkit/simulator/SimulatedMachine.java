package io.verdict.testkit.simulator;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/** The cores, network interface and disk that processes share. Each is a FIFO queue. */
public final class SimulatedMachine {
  /** A thread that needs a core for longer returns to the end of the run queue. */
  static final long TIME_SLICE_NANOS = 2_000_000;

  /** The kernel's packet processing takes a core in portions of this length. */
  private static final long KERNEL_SLICE_NANOS = 500_000;

  /**
   * The hardware.
   *
   * @param packetsPerSecond the most that it receives from other machines
   * @param packetCost the kernel's CPU time for each packet to or from another machine
   * @param maxPacingInterval how long its processes' busy event loops let events accumulate
   */
  public record Specification(
      int coreCount, int packetsPerSecond, Duration packetCost, Duration maxPacingInterval) {}

  final Specification specification;

  private final Simulator simulator;
  private final Queue<Runnable> runQueue = new ArrayDeque<>();
  private int freeCoreCount;
  private long kernelBacklogNanos;
  private long interfaceIdleTimeNanos;
  private long diskIdleTimeNanos;

  public SimulatedMachine(Simulator simulator, Specification specification) {
    this.simulator = simulator;
    this.specification = specification;
    freeCoreCount = specification.coreCount();
  }

  /** Runs {@code action} once it has a core, which it must release. */
  void acquireCore(Runnable action) {
    if (freeCoreCount > 0) {
      freeCoreCount--;
      action.run();
    } else {
      runQueue.add(action);
    }
  }

  void releaseCore() {
    if (runQueue.isEmpty()) {
      freeCoreCount++;
    } else {
      runQueue.remove().run();
    }
  }

  /** Occupies a core for {@code durationNanos} without a thread, and then runs {@code onEnd}. */
  void occupyCore(long durationNanos, Runnable onEnd) {
    acquireCore(
        () ->
            simulator.schedule(
                durationNanos,
                () -> {
                  releaseCore();
                  onEnd.run();
                }));
  }

  /** Charges the kernel for packets to or from another machine. */
  void chargePackets(long packetCount) {
    kernelBacklogNanos += packetCount * specification.packetCost().toNanos();
    for (; kernelBacklogNanos >= KERNEL_SLICE_NANOS; kernelBacklogNanos -= KERNEL_SLICE_NANOS) {
      occupyCore(KERNEL_SLICE_NANOS, () -> {});
    }
  }

  /** Queues packets from another machine, and returns the time at which the last has passed. */
  long receivePackets(long packetCount) {
    interfaceIdleTimeNanos =
        Math.max(interfaceIdleTimeNanos, simulator.getNowNanos())
            + packetCount * 1_000_000_000 / specification.packetsPerSecond();
    return interfaceIdleTimeNanos;
  }

  /** Queues work for the disk, and returns the delay until it is complete. */
  long occupyDisk(long durationNanos) {
    diskIdleTimeNanos = Math.max(diskIdleTimeNanos, simulator.getNowNanos()) + durationNanos;
    return diskIdleTimeNanos - simulator.getNowNanos();
  }
}
