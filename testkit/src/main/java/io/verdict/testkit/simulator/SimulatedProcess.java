package io.verdict.testkit.simulator;

import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.Network;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.net.PacketCounts;
import io.verdict.runtime.Worker;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One run of a node or client: its event loops, workers and clocks. It cannot be restarted. */
public final class SimulatedProcess implements Network, Worker.Factory {
  private static final long START_WALL_CLOCK_MILLIS = 1_800_000_000_000L;
  private static final long MAX_INITIAL_MONOTONIC_NANOS = Duration.ofDays(30).toNanos();

  private static final int JITTER_ODDS = 20;

  private final Simulator simulator;
  private final String host;
  private final @Nullable ProcessResources resources;
  private final List<SimulatedLoop> loops = new ArrayList<>();
  private final List<SimulatedWorker> workers = new ArrayList<>();
  private final Map<String, Long> stallEndNanosByWorkerPrefix = new TreeMap<>();
  private final List<Runnable> actionsAfterResume = new ArrayList<>();
  private @Nullable NodeIdentity identity;
  Consumer<NodeIdentity> foreignNodeListener = node -> {};
  private @Nullable SimulatedDisk disk;
  private @Nullable Consumer<Throwable> fatalErrorHandler;
  private boolean alive = true;
  private boolean paused;
  private long maxJitterNanos;
  private int lossPerMille;
  private PacketCounts packetCounts = PacketCounts.UNKNOWN;
  private long schedulingDelayNanos;
  long messageCostNanos;

  // The monotonic clock read anchorMonotonicNanos at the true time anchorTrueNanos.
  private long anchorTrueNanos;
  private long anchorMonotonicNanos;
  private double clockRate = 1;
  private long wallClockOffsetNanos;
  private long pauseStartNanos;
  private long totalPausedNanos;

  SimulatedProcess(
      Simulator simulator, String host, int loopCount, @Nullable SimulatedMachine machine) {
    this.simulator = simulator;
    this.host = host;
    resources = machine == null ? null : new ProcessResources(simulator, this, machine);
    anchorTrueNanos = simulator.getNowNanos();
    anchorMonotonicNanos = simulator.drawNanos(0, MAX_INITIAL_MONOTONIC_NANOS);
    wallClockOffsetNanos = anchorTrueNanos - anchorMonotonicNanos;
    for (int loopIndex = 0; loopIndex < loopCount; loopIndex++) {
      loops.add(
          resources == null
              ? new SimulatedLoop(simulator, this, loopIndex)
              : new MeteredLoop(simulator, this, loopIndex, resources));
    }
  }

  @Override
  public List<EventLoop> getLoops() {
    return Collections.unmodifiableList(loops);
  }

  @Override
  public void setForeignNodeListener(Consumer<NodeIdentity> listener) {
    foreignNodeListener = listener;
  }

  @Override
  public void setLocalIdentity(@Nullable NodeIdentity identity) {
    this.identity = identity;
  }

  @Override
  public Closeable listen(Address address, IntFunction<ConnectionHandler> handlerForLoop)
      throws IOException {
    return simulator.getNetwork().addListener(address, this, handlerForLoop);
  }

  @Override
  public Worker createWorker(String name) {
    SimulatedWorker worker =
        resources == null
            ? new SimulatedWorker(simulator, this, name)
            : new MeteredWorker(simulator, this, name, resources);
    workers.add(worker);
    return worker;
  }

  @Override
  public void close() {
    kill();
  }

  public String getHost() {
    return host;
  }

  /** Returns null if the process has no machine. */
  public @Nullable ProcessResources getResources() {
    return resources;
  }

  /** Returns the objects that its threads, timers and connections keep reachable. */
  public List<Object> getHeapRoots() {
    List<Object> roots = new ArrayList<>();
    loops.forEach(loop -> loop.collectHeapRoots(roots));
    workers.forEach(worker -> worker.collectHeapRoots(roots));
    simulator.getNetwork().collectHandlers(this, roots);
    return roots;
  }

  public boolean isAlive() {
    return alive;
  }

  public boolean isPaused() {
    return paused;
  }

  /** Makes the stalls of {@code disk} delay this process's workers, and its crashes kill it. */
  public void attachDisk(SimulatedDisk disk) {
    this.disk = disk;
    disk.setOwner(this);
  }

  /**
   * Makes an exception that escapes a task kill this process and go to {@code handler}. By default
   * it fails the simulation.
   */
  public void setFatalErrorHandler(Consumer<Throwable> handler) {
    fatalErrorHandler = handler;
  }

  /** Acts like SIGKILL: connections are reset, and unsynced writes stay in the page cache. */
  public void kill() {
    if (alive) {
      alive = false;
      simulator.getNetwork().disconnectProcess(this);
      // The caller may be one of those tasks.
      simulator.schedule(0, this::discardSuspendedTasks);
    }
  }

  private void discardSuspendedTasks() {
    simulator.currentProcess = this;
    workers.forEach(SimulatedWorker::discardSuspendedTask);
    simulator.currentProcess = null;
  }

  /** Crashes the attached disk, and silences the host until it starts another process. */
  public void losePower() {
    simulator.getNetwork().setPowered(host, false);
    kill();
    if (disk != null) {
      disk.discardUnsyncedChanges();
    }
  }

  /** Acts like SIGSTOP. */
  public void pause() {
    if (!paused) {
      paused = true;
      pauseStartNanos = getMonotonicNanos();
    }
  }

  public void resume() {
    if (paused) {
      paused = false;
      totalPausedNanos += getMonotonicNanos() - pauseStartNanos;
      actionsAfterResume.forEach(
          action -> simulator.schedule(simulator.drawNanos(0, 100_000), action));
      actionsAfterResume.clear();
    }
  }

  public void pauseFor(Duration duration) {
    pause();
    simulator.schedule(duration, this::resume);
  }

  /** Delays some loop iterations and worker tasks, so that the other threads overtake them. */
  public void setSchedulingJitter(Duration maximum) {
    maxJitterNanos = maximum.toNanos();
  }

  /** Delays every loop iteration and worker task by {@code delay}, like an overloaded CPU. */
  public void setSchedulingDelay(Duration delay) {
    schedulingDelayNanos = delay.toNanos();
  }

  /** Makes a loop iteration take {@code cost} per received message, which limits its rate. */
  public void setMessageCost(Duration cost) {
    messageCostNanos = cost.toNanos();
  }

  /** Stops one event loop for {@code duration}. Unlike in a pause, its active time advances. */
  public void stallLoop(int loopIndex, Duration duration) {
    loops.get(loopIndex).stallFor(duration);
  }

  /** Sets the retransmission rate that the host reports. It delays no message. */
  public void setReportedLoss(int lossPerMille) {
    this.lossPerMille = lossPerMille;
  }

  PacketCounts samplePacketCounts() {
    packetCounts =
        new PacketCounts(
            packetCounts.sentCount() + 1_000 - lossPerMille,
            packetCounts.retransmittedCount() + lossPerMille);
    return packetCounts;
  }

  public List<String> getWorkerNames() {
    return workers.stream().map(worker -> worker.name).toList();
  }

  /**
   * Stops the workers whose names start with {@code namePrefix} until {@code duration} from now.
   */
  public void stallWorkers(String namePrefix, Duration duration) {
    stallEndNanosByWorkerPrefix.put(namePrefix, simulator.getNowNanos() + duration.toNanos());
  }

  /** Moves the wall clock by {@code step}, which may be negative. */
  public void stepWallClock(Duration step) {
    wallClockOffsetNanos += step.toNanos();
  }

  /** Makes both clocks drift: they advance {@code rate} seconds per true second. */
  public void setClockRate(double rate) {
    anchorMonotonicNanos = getMonotonicNanos();
    anchorTrueNanos = simulator.getNowNanos();
    clockRate = rate;
  }

  int getScale() {
    return resources == null ? 1 : resources.scale;
  }

  long getMonotonicNanos() {
    return anchorMonotonicNanos + (long) ((simulator.getNowNanos() - anchorTrueNanos) * clockRate);
  }

  long getActiveNanos() {
    return (paused ? pauseStartNanos : getMonotonicNanos()) - totalPausedNanos;
  }

  long getWallClockMillis() {
    return START_WALL_CLOCK_MILLIS + (getMonotonicNanos() + wallClockOffsetNanos) / 1_000_000;
  }

  long convertToTrueNanos(long durationNanos) {
    return (long) Math.ceil(durationNanos / clockRate);
  }

  long getRemainingStallNanos(String workerName) {
    long remainingNanos = disk == null ? 0 : disk.getRemainingStallNanos();
    for (Map.Entry<String, Long> stall : stallEndNanosByWorkerPrefix.entrySet()) {
      if (workerName.startsWith(stall.getKey())) {
        remainingNanos = Math.max(remainingNanos, stall.getValue() - simulator.getNowNanos());
      }
    }
    return remainingNanos;
  }

  boolean isStalled(DiskOperation operation) {
    return disk != null && disk.isStalled(operation);
  }

  boolean hasStalledOperation() {
    return disk != null && disk.hasStalledOperation();
  }

  public @Nullable NodeIdentity getIdentity() {
    return identity;
  }

  SimulatedLoop getLoop(int loopIndex) {
    return loops.get(loopIndex);
  }

  /** Runs {@code task} as this process's code after a delay and any pause, unless it has died. */
  void scheduleTask(long delayNanos, Worker.Task task) {
    boolean isDelayed = maxJitterNanos > 0 && simulator.getRandom().nextInt(JITTER_ODDS) == 0;
    long jitterNanos = isDelayed ? simulator.drawNanos(0, maxJitterNanos) : 0;
    simulator.schedule(delayNanos + jitterNanos + schedulingDelayNanos, () -> runTask(task));
  }

  /** Returns whether a thread must be delayed even between two consecutive tasks. */
  boolean hasSchedulingFault() {
    return maxJitterNanos > 0 || schedulingDelayNanos > 0;
  }

  void runTask(Worker.Task task) {
    if (!alive) {
      return;
    }
    if (paused) {
      actionsAfterResume.add(() -> runTask(task));
      return;
    }
    simulator.currentProcess = this;
    try {
      task.run();
    } catch (SimulatedCrash crash) {
      kill();
    } catch (IOException | RuntimeException failure) {
      simulator.currentProcess = null;
      kill();
      if (fatalErrorHandler == null) {
        throw new IllegalStateException("Process on " + host + " halted: " + failure, failure);
      }
      fatalErrorHandler.accept(failure);
    } finally {
      simulator.currentProcess = null;
    }
  }
}
