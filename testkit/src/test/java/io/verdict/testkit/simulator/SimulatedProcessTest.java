package io.verdict.testkit.simulator;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.verdict.protocol.net.EventLoop;
import io.verdict.runtime.Disk;
import io.verdict.runtime.Worker;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulatedProcessTest {
  private final Simulator simulator = new Simulator(42);
  private final SimulatedProcess process = simulator.startProcess("node", 1);
  private final EventLoop loop = process.getLoops().get(0);
  private final Worker worker = process.createWorker("disk");
  private final SimulatedDisk disk = new SimulatedDisk(simulator);
  private final List<String> events = new ArrayList<>();

  @Test
  void runsNothingAndStopsActiveClockWhilePaused() {
    long startActiveNanos = loop.getActiveNanos();
    loop.schedule(1000, () -> events.add("timer"));
    worker.submit(() -> events.add("worker"));
    process.pauseFor(ofSeconds(5));
    simulator.runFor(ofSeconds(4));
    assertThat(events).isEmpty();

    simulator.runFor(ofSeconds(2));
    assertThat(events).containsExactlyInAnyOrder("timer", "worker");
    assertThat(loop.getActiveNanos() - startActiveNanos).isEqualTo(ofSeconds(1).toNanos());
  }

  @Test
  void blocksTaskInsideStalledOperation() {
    process.attachDisk(disk);
    disk.stallOperation(DiskOperation.SYNC, ofSeconds(5));
    worker.submit(
        () -> {
          Disk.File file = disk.openFile("file");
          events.add("opened");
          file.sync();
          events.add("synced");
        });
    worker.submit(() -> events.add("next task"));
    process.createWorker("other").submit(() -> events.add("other worker"));
    simulator.runFor(ofSeconds(4));
    assertThat(events).containsExactlyInAnyOrder("opened", "other worker");

    simulator.runFor(ofSeconds(2));
    assertThat(events).endsWith("synced", "next task");
  }

  @Test
  void unwindsBlockedTaskOfKilledProcess() {
    process.attachDisk(disk);
    disk.stallOperation(DiskOperation.DIRECTORY_CHANGE, ofSeconds(5));
    worker.submit(
        () -> {
          try {
            disk.openFile("file");
          } finally {
            events.add("unwound");
          }
        });
    simulator.runFor(ofSeconds(1));
    process.kill();
    simulator.runFor(ofSeconds(10));
    assertThat(events).containsExactly("unwound");
    assertThat(disk.exists("file")).isFalse();
  }

  @Test
  void stallsWorkersByNamePrefix() {
    process.stallWorkers("di", ofSeconds(5));
    worker.submit(() -> events.add("disk"));
    process.createWorker("other").submit(() -> events.add("other"));
    simulator.runFor(ofSeconds(4));
    assertThat(events).containsExactly("other");

    simulator.runFor(ofSeconds(2));
    assertThat(events).containsExactly("other", "disk");
  }

  @Test
  void runsTimersByDriftingMonotonicClock() {
    EventLoop.Timer timer =
        loop.scheduleRepeating(ofSeconds(1).toNanos(), () -> events.add("timer"));
    long startMillis = loop.getWallClockMillis();
    process.setClockRate(0.5);
    process.stepWallClock(ofSeconds(-30));
    simulator.runFor(ofSeconds(7));
    assertThat(loop.getWallClockMillis() - startMillis).isEqualTo(3_500 - 30_000);
    timer.cancel();
    simulator.runFor(ofSeconds(7));
    assertThat(events).hasSize(3);
  }

  @Test
  void delaysOnlyWorkersDuringDiskStall() {
    process.attachDisk(disk);
    worker.submit(() -> events.add("first"));
    worker.submit(() -> events.add("second"));
    loop.execute(() -> events.add("loop"));
    disk.stallFor(ofMillis(300));
    simulator.runFor(ofMillis(299));
    assertThat(events).containsExactly("loop");
    simulator.runFor(ofMillis(10));
    assertThat(events).containsExactly("loop", "first", "second");
  }

  @Test
  void crashesInTheMiddleOfWorkerTask() {
    process.attachDisk(disk);
    disk.crashAfterOperations(2);
    worker.submit(
        () -> {
          disk.openFile("first").close();
          disk.syncDirectory("");
          loop.execute(() -> events.add("completion"));
          try {
            disk.openFile("second").close();
          } finally {
            disk.delete("first");
          }
        });
    simulator.runFor(ofSeconds(1));
    assertThat(process.isAlive()).isFalse();
    assertThat(events).isEmpty();
    assertThat(disk.listFiles()).containsExactly("first");
  }

  @Test
  void failsSimulationWithSeedOnUnhandledException() {
    worker.submit(
        () -> {
          throw new IOException("Expected failure");
        });
    assertThatThrownBy(() -> simulator.runFor(ofSeconds(1)))
        .hasMessageContainingAll("seed=42", "Expected failure");
  }

  @Test
  void killsProcessOnHandledFatalError() {
    process.setFatalErrorHandler(failure -> events.add(failure.getMessage()));
    loop.execute(
        () -> {
          throw new IllegalStateException("Expected failure");
        });
    loop.execute(() -> events.add("later task"));
    simulator.runFor(ofSeconds(1));
    assertThat(events).containsExactly("Expected failure");
    assertThat(process.isAlive()).isFalse();
  }
}
