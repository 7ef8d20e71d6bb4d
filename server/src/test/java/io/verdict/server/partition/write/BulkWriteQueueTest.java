package io.verdict.server.partition.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.net.EventLoop;
import io.verdict.server.partition.BrokerFixture;
import io.verdict.server.runtime.BackgroundQueue;
import io.verdict.server.runtime.LoopLoad;
import io.verdict.testkit.simulator.Simulator;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class BulkWriteQueueTest {
  private final Simulator simulator = new Simulator(1);
  private final EventLoop loop = simulator.startProcess("broker", 1).getLoops().get(0);
  private final BackgroundQueue background =
      new BackgroundQueue(loop, new LoopLoad(loop, () -> 0, () -> 0));
  private final BulkWriteQueue queue = new BulkWriteQueue(background);
  private int writtenCount;

  /** Producers without an id that write to one partition cannot be told apart. */
  @Test
  void fullQueueDrainsBeforeTheDefaultRequestTimeoutOnABusyDisk() {
    background.setDiskDelaySource(() -> Duration.ofMillis(20).toNanos());
    loop.execute(
        () ->
            loop.scheduleRepeating(
                1_000_000, () -> background.recordCommitWrite(1, loop.getMonotonicNanos())));
    simulator.runFor(Duration.ofSeconds(1));
    byte[] batch = BrokerFixture.createBatch("a".repeat(128 << 10));
    int batchCount = 127;
    loop.execute(
        () -> {
          for (int count = 0; count < batchCount; count++) {
            queue.submitWrite(GroupIds.FIRST_PARTITION, batch, () -> writtenCount++);
          }
        });

    simulator.runFor(Duration.ofSeconds(10));
    assertThat(writtenCount).isLessThan(batchCount);
    simulator.runFor(Duration.ofSeconds(15));
    assertThat(writtenCount).isEqualTo(batchCount);
  }
}
