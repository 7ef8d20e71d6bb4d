package io.verdict.testkit.simulator;

import static java.util.Objects.requireNonNull;

import io.verdict.runtime.Worker;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A thread on a {@link SimulatedMachine}. Its code runs in steps that take no time and accumulate
 * costs. The thread then occupies a core for those costs, before its next step.
 */
final class SimulatedThread {
  private final Simulator simulator;
  private final SimulatedProcess process;
  private final ProcessResources resources;

  private long stepStartInstructionCount;
  private double stepWorkNanos;
  private double stepUnscaledNanos;
  private long stepOverheadNanos;
  private double diskNanos;
  private int syncCount;

  private Worker.@Nullable Task nextStep;
  private long remainingNanos;
  private long sliceEndNanos;
  private boolean hasCore;
  private long cpuNanos;

  private final IdleAllowance otherAllowance = new IdleAllowance();
  private final Map<Class<?>, IdleAllowance> allowancesByKind = new HashMap<>();

  SimulatedThread(Simulator simulator, SimulatedProcess process, ProcessResources resources) {
    this.simulator = simulator;
    this.process = process;
    this.resources = resources;
  }

  long getCpuNanos() {
    return cpuNanos;
  }

  /** Returns the instructions of this step that are not exempt. */
  long getStepInstructionCount() {
    return InstructionCounter.count - stepStartInstructionCount;
  }

  void addWork(double nanos) {
    stepWorkNanos += nanos;
  }

  void addOverhead(long nanos) {
    stepOverheadNanos += nanos;
  }

  void addDiskWrite(long byteCount) {
    stepWorkNanos += byteCount * Costs.FILE_BYTE_NANOS;
    diskNanos += byteCount * Costs.DISK_BYTE_NANOS * resources.scale;
  }

  void addSync() {
    stepOverheadNanos += Costs.SYNC_CPU_NANOS;
    diskNanos += Costs.SYNC_DISK_NANOS;
    syncCount++;
    resources.syncCount++;
  }

  /** Exempts instructions that an observer of the simulation has executed within this step. */
  void exemptInstructions(long instructionCount) {
    stepStartInstructionCount += instructionCount;
  }

  /** Charges instructions of this step at their real cost. */
  void exemptFromScale(long instructionCount) {
    exemptInstructions(instructionCount);
    stepUnscaledNanos += instructionCount * Costs.INSTRUCTION_NANOS;
  }

  /**
   * Charges the instructions of one message or timer against the allowance of its {@code kind}. If
   * the load could use that allowance, a burst of heartbeats would be scaled, and look like a
   * pause.
   */
  void exemptIdleWork(Class<?> kind, long instructionCount) {
    if (instructionCount > 0) {
      IdleAllowance allowance =
          allowancesByKind.computeIfAbsent(kind, unused -> new IdleAllowance());
      double nanos = consumeAllowance(allowance, instructionCount * Costs.INSTRUCTION_NANOS);
      exemptFromScale((long) (nanos / Costs.INSTRUCTION_NANOS));
    }
  }

  /** Returns the approximate cost of the current step so far. */
  double estimateStepNanos() {
    return (getInstructionNanos() + stepWorkNanos) * resources.scale
        + stepUnscaledNanos
        + stepOverheadNanos;
  }

  /** Runs {@code step} once this blocked thread has a core. */
  void wakeUp(Worker.Task step) {
    continueAfter(Costs.WAKE_UP_NANOS, step);
  }

  /** Ends the current step, and runs {@code step} once its costs are paid. */
  void endStep(Worker.Task step) {
    double instructionNanos = getInstructionNanos();
    double workNanos = instructionNanos + stepWorkNanos;
    double idleFraction =
        workNanos == 0 ? 0 : consumeAllowance(otherAllowance, workNanos) / workNanos;
    double factor = idleFraction + (1 - idleFraction) * resources.scale;
    double nanos =
        resources.executeInstructions(instructionNanos * factor + stepUnscaledNanos)
            + stepWorkNanos * factor;
    continueAfter((long) nanos + stepOverheadNanos, step);
    stepWorkNanos = 0;
    stepUnscaledNanos = 0;
    stepOverheadNanos = 0;
  }

  /** Submits the earlier steps' writes to the disk, and returns how long their fsyncs block. */
  long submitDiskOperations() {
    long delayNanos = diskNanos == 0 ? 0 : resources.machine.occupyDisk((long) diskNanos);
    long blockedNanos = syncCount == 0 ? 0 : delayNanos + syncCount * Costs.SYNC_LATENCY_NANOS;
    diskNanos = 0;
    syncCount = 0;
    return blockedNanos;
  }

  void endIdlePeriod(Duration idlePeriod) {
    long nowNanos = simulator.getNowNanos();
    otherAllowance.endMeasurement(idlePeriod, nowNanos);
    allowancesByKind.values().forEach(allowance -> allowance.endMeasurement(idlePeriod, nowNanos));
  }

  private double getInstructionNanos() {
    return getStepInstructionCount() * Costs.INSTRUCTION_NANOS;
  }

  private double consumeAllowance(IdleAllowance allowance, double workNanos) {
    return allowance.consumeAllowance(workNanos, simulator.getNowNanos(), resources.isIdlePeriod);
  }

  private void continueAfter(long nanos, Worker.Task step) {
    remainingNanos = nanos;
    nextStep = step;
    if (!hasCore) {
      resources.machine.acquireCore(this::startSlice);
    }
  }

  private void startSlice() {
    hasCore = true;
    sliceEndNanos = simulator.getNowNanos() + SimulatedMachine.TIME_SLICE_NANOS;
    consumeCpu();
  }

  private void consumeCpu() {
    long nanos = Math.min(remainingNanos, sliceEndNanos - simulator.getNowNanos());
    remainingNanos -= nanos;
    cpuNanos += nanos;
    resources.cpuNanos += nanos;
    simulator.schedule(nanos, this::continueSlice);
  }

  private void continueSlice() {
    if (remainingNanos == 0) {
      Worker.Task step = requireNonNull(nextStep);
      nextStep = null;
      // A paused process runs the step when it resumes, and releases the core now.
      process.runTask(() -> runStep(step));
    }
    boolean isRunnable = nextStep != null && process.isAlive();
    if (isRunnable && simulator.getNowNanos() < sliceEndNanos) {
      consumeCpu();
      return;
    }
    hasCore = false;
    resources.machine.releaseCore();
    if (isRunnable) {
      resources.machine.acquireCore(this::startSlice);
    }
  }

  private void runStep(Worker.Task step) throws IOException {
    simulator.currentThread = this;
    stepStartInstructionCount = InstructionCounter.count;
    try {
      step.run();
    } finally {
      simulator.currentThread = null;
    }
  }
}
