package io.verdict.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.net.EventLoop;
import io.verdict.server.runtime.BackgroundQueue.Kind;
import io.verdict.testkit.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The order and the rate of background tasks, in simulated time. */
class BackgroundQueueTest {
  private static final int TASK_BYTES = 128 << 10;

  private final Simulator simulator = new Simulator(1);
  private final EventLoop loop = simulator.startProcess("broker", 1).getLoops().get(0);
  private final BackgroundQueue queue =
      new BackgroundQueue(loop, new LoopLoad(loop, () -> 0, () -> 0));
  private final List<String> startedTasks = new ArrayList<>();

  @Test
  void kindsTakeTurnsAndTheLowestRankStartsFirst() {
    startCommits(/* bytesPerMillisecond= */ 1);
    loop.execute(
        () -> {
          submitTask(Kind.COMPACTION, 0, "first");
          submitTask(Kind.REPLAY, 900, "far");
          submitTask(Kind.REPLAY, 5, "near");
          submitTask(Kind.REBUILD, 0, "rebuild");
        });
    simulator.runFor(Duration.ofMillis(100));

    assertThat(startedTasks).containsExactly("first", "near", "rebuild", "far");
  }

  @Test
  void rateStartsLowAndGrowsOnALoopWithSpareCapacity() {
    startCommits(/* bytesPerMillisecond= */ 1);
    submitTasks(Kind.REPLAY, 5_000);

    simulator.runFor(Duration.ofMillis(100));
    assertThat(startedTasks).hasSizeBetween(6, 9);
    simulator.runFor(Duration.ofSeconds(3));
    assertThat(startedTasks).hasSize(5_000);
  }

  @Test
  void leastRateIsThreeTimesThatOfTheCommits() {
    startCommits(/* bytesPerMillisecond= */ TASK_BYTES);
    submitTasks(Kind.REPLAY, 5_000);

    simulator.runFor(Duration.ofMillis(100));

    assertThat(startedTasks).hasSizeBetween(270, 370);
  }

  @Test
  void taskThatWasSmallerThanExpectedLetsTheNextStartEarlier() {
    startCommits(/* bytesPerMillisecond= */ 1);
    Runnable smallRead =
        () -> {
          startedTasks.add("read");
          loop.schedule(100_000, () -> queue.chargeBytes(TASK_BYTES / 16 - TASK_BYTES));
        };
    loop.execute(
        () -> {
          for (int count = 0; count < 500; count++) {
            queue.submitTask(Kind.REPLAY, 0, TASK_BYTES, smallRead);
          }
        });

    simulator.runFor(Duration.ofMillis(100));

    assertThat(startedTasks).hasSizeBetween(90, 130);
  }

  @ParameterizedTest
  @CsvSource({"1, 4", "3, 12", "100, 64"})
  void bulkWritesYieldToABusyDiskDownToARatePerProducer(int producerCount, int tasksPerSecond) {
    queue.setDiskDelaySource(() -> Duration.ofMillis(20).toNanos());
    queue.setBulkProducerCount(producerCount);
    startCommits(/* bytesPerMillisecond= */ TASK_BYTES);
    submitTasks(Kind.BULK_WRITE, 5_000);

    simulator.runFor(Duration.ofSeconds(1));

    assertThat(startedTasks).hasSizeBetween(tasksPerSecond - 1, tasksPerSecond + 2);
  }

  @Test
  void bulkWritesThatWaitForTheDiskDelayNoOtherKind() {
    queue.setDiskDelaySource(() -> Duration.ofMillis(20).toNanos());
    startCommits(/* bytesPerMillisecond= */ TASK_BYTES);
    submitTasks(Kind.BULK_WRITE, 10);
    simulator.runFor(Duration.ofMillis(5));
    startedTasks.clear();

    submitTasks(Kind.REPLAY, 10);
    simulator.runFor(Duration.ofMillis(10));

    assertThat(startedTasks).hasSize(10).containsOnly(Kind.REPLAY.name());
  }

  private void startCommits(int bytesPerMillisecond) {
    loop.execute(
        () ->
            loop.scheduleRepeating(
                1_000_000,
                () -> queue.recordCommitWrite(bytesPerMillisecond, loop.getMonotonicNanos())));
    simulator.runFor(Duration.ofMillis(200));
  }

  private void submitTasks(Kind kind, int taskCount) {
    loop.execute(
        () -> {
          for (int count = 0; count < taskCount; count++) {
            submitTask(kind, 0, kind.name());
          }
        });
  }

  private void submitTask(Kind kind, long rank, String name) {
    queue.submitTask(kind, rank, TASK_BYTES, () -> startedTasks.add(name));
  }
}
