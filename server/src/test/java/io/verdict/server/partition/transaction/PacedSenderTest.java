package io.verdict.server.partition.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.message.RaftMessage.Heartbeat;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.Peer;
import io.verdict.server.partition.RecordingConnection;
import io.verdict.server.runtime.PacedSender;
import io.verdict.testkit.simulator.Simulator;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PacedSenderTest {
  private static final long INTERVAL_NANOS = 10_000_000;

  private final Simulator simulator = new Simulator(1);
  private final EventLoop loop = simulator.startProcess("broker", 1).getLoops().get(0);
  private final RecordingConnection connection = new RecordingConnection(null, Peer.ANONYMOUS);
  private int flushCount;
  private final PacedSender sender =
      new PacedSender(
          loop,
          connectionCount -> {
            flushCount++;
            return INTERVAL_NANOS;
          });

  @Test
  void flushesOncePerInterval() {
    for (int index = 0; index < 1_000; index++) {
      sendAndRunForMillis(1);
    }
    simulator.runFor(Duration.ofNanos(INTERVAL_NANOS));

    assertThat(connection.responses).hasSize(1_000);
    assertThat(flushCount).isBetween(100, 101);
  }

  @Test
  void delaysNoMessageWhoseMeanGapIsAboveTheInterval() {
    for (int index = 0; index < 10; index++) {
      sendAndRunForMillis(1);
      assertThat(connection.responses).hasSize(index + 1);
      simulator.runFor(Duration.ofMillis(index % 2 == 0 ? 14 : 5));
    }
  }

  private void sendAndRunForMillis(int durationMillis) {
    loop.execute(() -> sender.sendMessage(connection, new Heartbeat(0)));
    simulator.runFor(Duration.ofMillis(durationMillis));
  }
}
