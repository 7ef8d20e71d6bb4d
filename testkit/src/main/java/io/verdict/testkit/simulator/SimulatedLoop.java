package io.verdict.testkit.simulator;

import com.google.common.collect.Sets;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.PacketCounts;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** An event loop whose iterations start after a short random delay, and by default take no time. */
sealed class SimulatedLoop implements EventLoop permits MeteredLoop {
  static final long MIN_WAKEUP_NANOS = 1_000;
  static final long MAX_WAKEUP_NANOS = 100_000;

  /** A slower timer may not run in an idle period, so none of its work is scaled. */
  private static final long MAX_MEASURED_PERIOD_NANOS = 1_000_000_000;

  /** Something that {@code socket} has received, and the real bytes that it stands for. */
  record NetworkEvent(Object socket, long byteCount, Runnable action) implements Runnable {
    @Override
    public void run() {
      action.run();
    }
  }

  final Simulator simulator;
  final SimulatedProcess process;
  final int loopIndex;
  final Queue<NetworkEvent> networkEvents = new ArrayDeque<>();
  final Queue<Runnable> tasks = new ArrayDeque<>();

  private final Map<Class<?>, Object> sharedInstances = new HashMap<>();
  private final RandomGenerator random;
  private final Set<SimulatedTimer> activeTimers = Sets.newIdentityHashSet();
  private final Queue<Runnable> beforeFlushTasks = new ArrayDeque<>();
  private final Queue<Runnable> flushTasks = new ArrayDeque<>();
  private boolean iterationScheduled;
  private long stallEndNanos;
  private long cpuNanos;

  SimulatedLoop(Simulator simulator, SimulatedProcess process, int loopIndex) {
    this.simulator = simulator;
    this.process = process;
    this.loopIndex = loopIndex;
    this.random = simulator.splitRandom();
  }

  @Override
  public long getMonotonicNanos() {
    return process.getMonotonicNanos();
  }

  @Override
  public long getActiveNanos() {
    return process.getActiveNanos();
  }

  @Override
  public long getCpuNanos() {
    return cpuNanos;
  }

  @Override
  public boolean isRealTime() {
    return false;
  }

  @Override
  public long getWallClockMillis() {
    return process.getWallClockMillis();
  }

  @Override
  public PacketCounts getPacketCounts() {
    return process.samplePacketCounts();
  }

  @Override
  public <T> T getSharedInstance(Class<T> type, Supplier<T> createInstance) {
    return type.cast(sharedInstances.computeIfAbsent(type, unused -> createInstance.get()));
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    simulator.sendToThread(() -> addTask(tasks, task));
  }

  @Override
  public void runBeforeFlush(Runnable task) {
    addTask(beforeFlushTasks, task);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    return new SimulatedTimer(delayNanos, task, false).start();
  }

  @Override
  public Timer scheduleRepeating(long delayNanos, Runnable task) {
    return new SimulatedTimer(delayNanos, task, true).start();
  }

  @Override
  public Connection connect(Address address, int groupId, ConnectionHandler handler) {
    return SimulatedConnection.connect(simulator, this, address, groupId, handler);
  }

  void stallFor(Duration duration) {
    stallEndNanos = simulator.getNowNanos() + duration.toNanos();
  }

  void addNetworkEvent(Object socket, long byteCount, Runnable action) {
    addTask(networkEvents, new NetworkEvent(socket, byteCount, action));
  }

  void addFlushTask(Runnable task) {
    addTask(flushTasks, task);
  }

  void chargeReceivedMessage(int byteCount) {}

  void collectHeapRoots(List<Object> roots) {
    roots.addAll(tasks);
    roots.addAll(beforeFlushTasks);
    activeTimers.forEach(timer -> roots.add(timer.task));
  }

  boolean isStalled() {
    return simulator.getNowNanos() < stallEndNanos;
  }

  boolean hasPendingTasks() {
    return !(networkEvents.isEmpty()
        && tasks.isEmpty()
        && beforeFlushTasks.isEmpty()
        && flushTasks.isEmpty());
  }

  <T extends Runnable> void addTask(Queue<T> queue, T task) {
    if (process.isAlive()) {
      queue.add(task);
      scheduleIteration();
    }
  }

  void scheduleIteration() {
    if (!iterationScheduled) {
      iterationScheduled = true;
      scheduleWakeUp();
    }
  }

  void scheduleWakeUp() {
    process.scheduleTask(
        simulator.drawNanos(MIN_WAKEUP_NANOS, MAX_WAKEUP_NANOS), this::runIterationAfterStall);
  }

  private void runIterationAfterStall() {
    if (isStalled()) {
      process.scheduleTask(
          Math.min(stallEndNanos - simulator.getNowNanos(), SimulatedWorker.STALL_POLL_NANOS),
          this::runIterationAfterStall);
    } else {
      runIteration();
    }
  }

  void runIteration() {
    int eventCount = networkEvents.size();
    long costNanos = eventCount * process.messageCostNanos;
    cpuNanos += costNanos;
    if (costNanos == 0) {
      completeIteration(eventCount);
    } else {
      process.scheduleTask(costNanos, () -> completeIteration(eventCount));
    }
  }

  private void completeIteration(int eventCount) {
    runTasks(networkEvents, eventCount);
    runTasks(tasks, tasks.size());
    runFlushTasks();
    iterationScheduled = false;
    if (!networkEvents.isEmpty() || !tasks.isEmpty()) {
      scheduleIteration();
    }
  }

  void runFlushTasks() {
    runTasks(beforeFlushTasks, Integer.MAX_VALUE);
    runTasks(flushTasks, Integer.MAX_VALUE);
  }

  private void runTasks(Queue<? extends Runnable> queue, int maxTaskCount) {
    for (int count = 0; count < maxTaskCount && !queue.isEmpty() && process.isAlive(); count++) {
      queue.remove().run();
    }
  }

  private final class SimulatedTimer implements Timer {
    private final long delayNanos;
    private final Runnable task;
    private final boolean repeating;
    private long startNanos;
    private boolean cancelled;

    SimulatedTimer(long delayNanos, Runnable task, boolean repeating) {
      this.delayNanos = Math.max(delayNanos, 0);
      this.task = task;
      this.repeating = repeating;
      activeTimers.add(this);
      simulator.chargeThread(Costs.TIMER_NANOS, 0);
    }

    @Override
    public void cancel() {
      cancelled = true;
      activeTimers.remove(this);
    }

    SimulatedTimer start() {
      startNanos = getMonotonicNanos();
      simulator.schedule(process.convertToTrueNanos(delayNanos), this::checkDeadline);
      return this;
    }

    private void checkDeadline() {
      if (cancelled) {
        return;
      }
      // The clock rate may have changed since the event was scheduled.
      long remainingNanos = delayNanos - (getMonotonicNanos() - startNanos);
      if (remainingNanos > 0) {
        simulator.schedule(process.convertToTrueNanos(remainingNanos), this::checkDeadline);
      } else {
        execute(this::runTask);
      }
    }

    private void runTask() {
      if (!cancelled) {
        SimulatedThread thread = simulator.currentThread;
        long startCount = thread == null ? 0 : thread.getStepInstructionCount();
        task.run();
        if (thread != null) {
          long instructionCount = thread.getStepInstructionCount() - startCount;
          if (repeating && delayNanos > MAX_MEASURED_PERIOD_NANOS) {
            thread.exemptFromScale(instructionCount);
          } else {
            thread.exemptIdleWork(task.getClass(), instructionCount);
          }
        }
        if (repeating) {
          start();
        } else {
          activeTimers.remove(this);
        }
      }
    }
  }
}
