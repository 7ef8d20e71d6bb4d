package io.verdict.testkit.simulator;

import io.verdict.protocol.net.LoopPacer;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.Queue;

/** An event loop whose iterations take CPU time, and which paces itself as the real one does. */
final class MeteredLoop extends SimulatedLoop {
  /** The clock advances, and other threads run, after about this much of an iteration. */
  private static final long MAX_STEP_NANOS = 500_000;

  /** What the real transport reads from one connection in one iteration. */
  private static final int MAX_READ_BYTES = 1 << 20;

  private static final long NOT_ITERATING = -1;

  private final ProcessResources resources;
  private final SimulatedThread thread;
  private final LoopPacer pacer;
  private final Queue<Runnable> readEvents = new ArrayDeque<>();

  private boolean isRunning;
  private boolean hasUrgentTask;
  private boolean interruptsPacing;
  private long requestNanos;
  private long iterationStartNanos;
  private int remainingTaskCount;
  private int eventCount;
  private long pacingNanos;
  private long pacingEndNanos;
  private long iterationStartActiveNanos = NOT_ITERATING;
  private long inactiveNanos;

  MeteredLoop(
      Simulator simulator, SimulatedProcess process, int loopIndex, ProcessResources resources) {
    super(simulator, process, loopIndex);
    this.resources = resources;
    thread = resources.createThread();
    pacer = new LoopPacer(resources.machine.specification.maxPacingInterval().toNanos());
  }

  @Override
  public void recordArrival() {
    for (int count = 0; count < resources.scale; count++) {
      pacer.recordArrival();
    }
  }

  @Override
  public void recordRoundTrip(long durationNanos) {
    pacer.recordRoundTrip(durationNanos);
  }

  @Override
  public long getTickDelayNanos() {
    return pacer.getTickDelayNanos(simulator.getNowNanos());
  }

  @Override
  public long getLoadIntervalNanos() {
    return pacer.getLoadIntervalNanos();
  }

  @Override
  public long getCpuNanos() {
    return thread.getCpuNanos();
  }

  @Override
  public long getActiveNanos() {
    long activeNanos = super.getActiveNanos();
    if (iterationStartActiveNanos != NOT_ITERATING) {
      activeNanos = Math.min(activeNanos, iterationStartActiveNanos + MAX_ACTIVE_GAP_NANOS);
    }
    return activeNanos - inactiveNanos;
  }

  @Override
  public void executeUrgently(Runnable task) {
    simulator.sendToThread(
        () -> {
          hasUrgentTask = true;
          addTask(tasks, task);
        });
  }

  @Override
  void chargeReceivedMessage(int byteCount) {
    thread.addWork(Costs.getMessageNanos(byteCount));
    resources.receivedMessageCount++;
  }

  @Override
  void scheduleIteration() {
    boolean isPacing = simulator.getNowNanos() < pacingEndNanos;
    if (!isRunning
        && (!isPacing || (hasUrgentTask && pacingNanos > LoopPacer.MAX_URGENT_DELAY_NANOS))) {
      isRunning = true;
      interruptsPacing = isPacing;
      requestNanos = simulator.getNowNanos();
      scheduleWakeUp();
    }
  }

  @Override
  void runIteration() {
    thread.wakeUp(
        () -> {
          pacer.recordWakeUpDelay(simulator.getNowNanos() - requestNanos);
          startIteration();
        });
  }

  private void startIteration() {
    iterationStartNanos = simulator.getNowNanos();
    iterationStartActiveNanos = super.getActiveNanos();
    if (!interruptsPacing) {
      readSockets();
    }
    hasUrgentTask = false;
    eventCount = readEvents.size();
    remainingTaskCount = -1;
    runStep();
  }

  /** A connection's backlog waits for later iterations, and does not delay the others. */
  private void readSockets() {
    IdentityHashMap<Object, Long> byteCountsBySocket = new IdentityHashMap<>(8);
    for (int count = networkEvents.size(); count > 0; count--) {
      NetworkEvent event = networkEvents.remove();
      long byteCount = byteCountsBySocket.getOrDefault(event.socket(), 0L);
      if (byteCount < MAX_READ_BYTES) {
        byteCountsBySocket.put(event.socket(), byteCount + event.byteCount());
        readEvents.add(event);
      } else {
        networkEvents.add(event);
      }
    }
    thread.addOverhead(byteCountsBySocket.size() * Costs.SOCKET_READ_NANOS);
  }

  private void runStep() {
    while (process.isAlive()) {
      if (thread.estimateStepNanos() > MAX_STEP_NANOS) {
        thread.endStep(this::runStep);
        return;
      } else if (!readEvents.isEmpty()) {
        readEvents.remove().run();
      } else if (remainingTaskCount < 0) {
        remainingTaskCount = tasks.size();
        eventCount += remainingTaskCount;
      } else if (remainingTaskCount > 0) {
        remainingTaskCount--;
        tasks.remove().run();
      } else {
        thread.endStep(this::flushOutput);
        return;
      }
    }
  }

  private void flushOutput() {
    runFlushTasks();
    thread.endStep(this::endIteration);
  }

  private void endIteration() {
    inactiveNanos = super.getActiveNanos() - getActiveNanos();
    iterationStartActiveNanos = NOT_ITERATING;
    long nowNanos = simulator.getNowNanos();
    pacer.recordEvents(eventCount * resources.scale, nowNanos);
    if (!interruptsPacing) {
      pacingNanos = pacer.getWaitNanos(nowNanos - iterationStartNanos);
      pacingEndNanos = nowNanos + pacingNanos;
      if (pacingNanos > 0) {
        simulator.schedule(pacingNanos, this::scheduleIterationIfNeeded);
      }
    }
    if (hasPendingTasks()
        && nowNanos >= pacingEndNanos
        && !isStalled()
        && !process.hasSchedulingFault()) {
      interruptsPacing = false;
      startIteration();
    } else {
      isRunning = false;
      scheduleIterationIfNeeded();
    }
  }

  private void scheduleIterationIfNeeded() {
    if (hasPendingTasks()) {
      scheduleIteration();
    }
  }
}
