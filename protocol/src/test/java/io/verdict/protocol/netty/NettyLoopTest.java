package io.verdict.protocol.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.net.LoopPacer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A loop that waits about 100 ms between iterations, each of which runs timers before tasks. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NettyLoopTest {
  private final NettyNetwork network = new NettyNetwork("test", 1, Throwable::printStackTrace);
  private final NettyLoop loop = new NettyLoop(network, 0, "paced", createContendedPacer());

  @BeforeEach
  void startLoop() {
    loop.start();
  }

  @AfterEach
  void stopLoop() {
    loop.requestStop();
    loop.waitUntilStopped();
    network.close();
  }

  @Test
  void runsOrdinaryTaskInTheNextIteration() {
    assertThat(raceTaskWithTimer(loop)).isEqualTo("timer");
  }

  /** An attempt can fail if this process pauses for a whole interval. */
  @Test
  void runsUrgentTaskBetweenIterations() {
    assertThat(
            Stream.generate(() -> raceTaskWithTimer(loop::executeUrgently))
                .limit(20)
                .anyMatch("task"::equals))
        .isTrue();
  }

  private String raceTaskWithTimer(Executor executor) {
    CompletableFuture<String> winner = new CompletableFuture<>();
    CompletableFuture.runAsync(() -> loop.schedule(0, () -> winner.complete("timer")), loop).join();
    executor.execute(() -> winner.complete("task"));
    return winner.join();
  }

  /** Its samples lie in the future, so the loop's own never replace them. */
  private static LoopPacer createContendedPacer() {
    LoopPacer pacer = new LoopPacer(100_000_000);
    for (long window = 0; window < 100; window++) {
      pacer.recordWakeUpDelay(8_000_000);
      pacer.recordEvents(1_000, Long.MAX_VALUE / 2 + window * 50_000_000);
    }
    return pacer;
  }
}
