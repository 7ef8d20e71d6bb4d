package io.verdict.testkit.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** What one process on a {@link SimulatedMachine} uses, and the factors that slow it down. */
public final class ProcessResources {
  /** The CPU time in which the JIT compiler compiles a node's commit path. */
  private static final double COMPILATION_NANOS = 8.5e9;

  /** After this much work, 63% of the code is hot enough to be queued for compilation. */
  private static final double HOT_WORK_NANOS = 0.15e9;

  /** How much slower an instruction is before any compilation. */
  private static final double MAX_COLD_FACTOR = 6;

  final SimulatedMachine machine;
  int scale = 1;
  boolean isIdlePeriod;
  long cpuNanos;
  long receivedPacketCount;
  long receivedMessageCount;
  long syncCount;

  private final Simulator simulator;
  private final SimulatedProcess process;
  private final List<SimulatedThread> threads = new ArrayList<>();
  private double compiledNanos = COMPILATION_NANOS;
  private double coldWorkNanos;
  private boolean isCompiling;

  /** The totals since the process started. {@code cpuNanos} includes the kernel and the JIT. */
  public record Usage(
      long cpuNanos, long receivedPacketCount, long receivedMessageCount, long syncCount) {}

  ProcessResources(Simulator simulator, SimulatedProcess process, SimulatedMachine machine) {
    this.simulator = simulator;
    this.process = process;
    this.machine = machine;
  }

  public Usage getUsage() {
    return new Usage(cpuNanos, receivedPacketCount, receivedMessageCount, syncCount);
  }

  /** Makes instructions slow until they have run, and the compiler has had a core for them. */
  public void discardCompiledCode() {
    compiledNanos = 0;
    coldWorkNanos = 0;
  }

  /** Starts to measure the work of the process without load, for {@link #setScale}. */
  public void startIdlePeriod() {
    isIdlePeriod = true;
  }

  /**
   * Makes work cost {@code newScale} times as much, so that a fraction of the real load saturates
   * the process. Heartbeats do not shrink with the load, so each thread keeps the real cost for as
   * much work per second as it had in the {@code idlePeriod} that ends now.
   */
  public void setScale(int newScale, Duration idlePeriod) {
    scale = newScale;
    isIdlePeriod = false;
    threads.forEach(thread -> thread.endIdlePeriod(idlePeriod));
  }

  public void resetScale() {
    scale = 1;
  }

  SimulatedThread createThread() {
    SimulatedThread thread = new SimulatedThread(simulator, process, this);
    threads.add(thread);
    return thread;
  }

  void chargePackets(long packetCount) {
    cpuNanos += packetCount * machine.specification.packetCost().toNanos();
    machine.chargePackets(packetCount);
  }

  /** Returns the duration of instructions that take {@code warmNanos} once they are compiled. */
  double executeInstructions(double warmNanos) {
    if (compiledNanos >= COMPILATION_NANOS) {
      return warmNanos;
    }
    coldWorkNanos += warmNanos;
    compileHotCode();
    // The hottest methods are compiled first.
    double coldFraction = 1 - compiledNanos / COMPILATION_NANOS;
    return warmNanos * (1 + (MAX_COLD_FACTOR - 1) * StrictMath.pow(coldFraction, 4));
  }

  private void compileHotCode() {
    if (isCompiling || !process.isAlive()) {
      return;
    }
    long sliceNanos = SimulatedMachine.TIME_SLICE_NANOS;
    double hotNanos = -COMPILATION_NANOS * StrictMath.expm1(-coldWorkNanos / HOT_WORK_NANOS);
    if (compiledNanos + sliceNanos / 2.0 < hotNanos) {
      isCompiling = true;
      machine.occupyCore(
          sliceNanos,
          () -> {
            isCompiling = false;
            cpuNanos += sliceNanos;
            compiledNanos += sliceNanos;
            compileHotCode();
          });
    }
  }
}
