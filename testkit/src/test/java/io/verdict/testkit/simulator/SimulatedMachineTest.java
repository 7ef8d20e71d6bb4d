package io.verdict.testkit.simulator;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.EventLoop;
import io.verdict.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class SimulatedMachineTest {
  private static final long MILLISECOND = 1_000_000;

  private final Simulator simulator = new Simulator(1);
  private final List<Long> endTimesNanos = new ArrayList<>();

  /** Returns the instructions that a loop over a batch of the given size executes. */
  public static final class BatchLoop implements IntToLongFunction {
    @Override
    public long applyAsLong(int itemCount) {
      long startCount = InstructionCounter.count;
      long[] items = new long[itemCount];
      for (int index = 1; index < itemCount; index++) {
        items[index] = items[index - 1] + index;
      }
      return InstructionCounter.count - startCount;
    }
  }

  @Test
  void sharesItsCoresAmongProcesses() {
    SimulatedMachine machine = createMachine(2, 1_000);
    for (int index = 0; index < 4; index++) {
      submitWork(simulator.startProcess("node" + index, 1, machine), 100 * MILLISECOND);
    }
    simulator.runFor(ofSeconds(1));

    assertThat(endTimesNanos)
        .hasSize(4)
        .allSatisfy(nanos -> assertThat(nanos).isCloseTo(200 * MILLISECOND, withinPercentage(3)));
  }

  @Test
  void freesTheCoreOfAPausedOrKilledProcess() {
    SimulatedMachine machine = createMachine(1, 1_000);
    SimulatedProcess paused = simulator.startProcess("paused", 1, machine);
    SimulatedProcess killed = simulator.startProcess("killed", 1, machine);
    submitWork(paused, 10 * MILLISECOND);
    submitWork(killed, 1_000 * MILLISECOND);
    simulator.runFor(ofMillis(5));
    paused.pause();
    killed.kill();
    submitWork(simulator.startProcess("running", 1, machine), 10 * MILLISECOND);

    simulator.runFor(ofMillis(50));
    assertThat(endTimesNanos).hasSize(1);

    paused.resume();
    simulator.runFor(ofMillis(5));
    assertThat(endTimesNanos).hasSize(2);
  }

  @Test
  void scalesOnlyTheWorkBeyondThatOfTheIdlePeriod() {
    SimulatedProcess process = simulator.startProcess("node", 1, createMachine(1, 1_000));
    ProcessResources resources = requireNonNull(process.getResources());
    resources.startIdlePeriod();
    submitWork(process, 8 * MILLISECOND);
    simulator.runFor(ofSeconds(1));
    resources.setScale(20, ofSeconds(1));

    // With its margin, the allowance is 10 ms.
    submitWork(process, 15 * MILLISECOND);
    simulator.runFor(ofSeconds(1));

    assertThat(resources.getUsage().cpuNanos())
        .isCloseTo((8 + 10 + 5 * 20) * MILLISECOND, withinPercentage(1));
  }

  @Test
  void keepsTheRealCostOfAnIdleTimerBesideOtherWork() {
    SimulatedProcess process = simulator.startProcess("node", 1, createMachine(1, 1_000));
    ProcessResources resources = requireNonNull(process.getResources());
    long instructionCount = (long) (MILLISECOND / Costs.INSTRUCTION_NANOS);
    EventLoop loop = process.getLoops().get(0);
    loop.scheduleRepeating(100 * MILLISECOND, () -> InstructionCounter.count += instructionCount);
    resources.startIdlePeriod();
    simulator.runFor(ofSeconds(1));
    resources.setScale(100, ofSeconds(1));
    // Load would use up an allowance that it shared with the timer.
    submitWork(process, MILLISECOND);
    long startNanos = resources.getUsage().cpuNanos();

    simulator.runFor(ofSeconds(1));

    assertThat(resources.getUsage().cpuNanos() - startNanos)
        .isCloseTo((100 + 9) * MILLISECOND, withinPercentage(3));
  }

  @Test
  void reportsAnFsyncOnlyAfterItsBytesAndItsLatency() throws IOException {
    SimulatedProcess process = simulator.startProcess("node", 1, createMachine(1, 1_000));
    Disk.File file = new SimulatedDisk(simulator).openFile("log");
    int byteCount = 1_000_000;
    process
        .createWorker("writer")
        .submit(
            () -> {
              file.write(ByteBuffer.allocate(byteCount), 0);
              file.sync();
              process.getLoops().get(0).execute(this::recordEndTime);
            });
    simulator.runFor(ofSeconds(1));

    double byteNanos = byteCount * (Costs.FILE_BYTE_NANOS + Costs.DISK_BYTE_NANOS);
    assertThat(endTimesNanos)
        .singleElement()
        .satisfies(
            nanos ->
                assertThat(nanos - (long) byteNanos)
                    .isBetween(Costs.SYNC_LATENCY_NANOS, MILLISECOND));
  }

  @Test
  void limitsThePacketsFromOtherMachines() throws IOException {
    Address address = new Address("server", 1);
    SimulatedProcess server = simulator.startProcess("server", 1, createMachine(1, 100));
    server.listen(
        address,
        loopIndex -> {
          throw new AssertionError("Only sockets connect");
        });
    SimulatedSocket.Handler handler =
        new SimulatedSocket.Handler() {
          @Override
          public void onFrame(ByteBuffer frame) {
            recordEndTime();
          }

          @Override
          public void onClose() {}
        };
    simulator.getNetwork().setSocketAcceptor(address, (loopIndex, socket) -> handler);
    SimulatedProcess client = simulator.startProcess("client", 1);
    List<SimulatedSocket> sockets = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      sockets.add(SimulatedSocket.openSocket(simulator, client, address, handler));
    }
    simulator.runFor(ofSeconds(1));

    sockets.forEach(socket -> socket.sendFrame(ByteBuffer.allocate(1)));

    simulator.runFor(ofMillis(505));
    assertThat(endTimesNanos).hasSize(50);
    simulator.runFor(ofMillis(500));
    assertThat(endTimesNanos).hasSize(100);
  }

  @Test
  void countsTheInstructionsOfEachItemOfABatch() throws ReflectiveOperationException {
    String className = BatchLoop.class.getName();
    ClassLoader loader =
        new InstrumentingClassLoader(name -> name.startsWith("io.verdict."), className::equals);
    IntToLongFunction loop =
        loader
            .loadClass(className)
            .asSubclass(IntToLongFunction.class)
            .getConstructor()
            .newInstance();

    long hundredItemCount = loop.applyAsLong(200) - loop.applyAsLong(100);

    assertThat(hundredItemCount).isGreaterThanOrEqualTo(100);
    assertThat(loop.applyAsLong(1_100) - loop.applyAsLong(100)).isEqualTo(10 * hundredItemCount);
    assertThat(new BatchLoop().applyAsLong(100)).as("the count without the loader").isZero();
  }

  private SimulatedMachine createMachine(int coreCount, int packetsPerSecond) {
    return new SimulatedMachine(
        simulator,
        new SimulatedMachine.Specification(
            coreCount, packetsPerSecond, Duration.ZERO, Duration.ZERO));
  }

  private void submitWork(SimulatedProcess process, long nanos) {
    EventLoop loop = process.getLoops().get(0);
    loop.execute(
        () -> {
          simulator.chargeThread((double) nanos, 0);
          loop.runBeforeFlush(this::recordEndTime);
        });
  }

  private void recordEndTime() {
    endTimesNanos.add(simulator.getNowNanos());
  }
}
