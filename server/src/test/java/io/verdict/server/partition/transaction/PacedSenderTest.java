package io.verdict.server.partition.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.message.CoordinatorMessage.PushOutcome;
import io.verdict.protocol.message.GatewayMessage.OutcomeBatch;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.OutcomeRows;
import io.verdict.protocol.message.RaftMessage.Heartbeat;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.partition.RecordingConnection;
import io.verdict.server.runtime.PacedSender;
import io.verdict.testkit.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PacedSenderTest {
  private static final long INTERVAL_NANOS = 10_000_000;

  private final Simulator simulator = new Simulator(1);
  private final EventLoop loop = simulator.startProcess("broker", 1).getLoops().get(0);
  private final RecordingConnection connection = new RecordingConnection(null, Peer.ANONYMOUS);
  private int flushCount;
  private final PacedSender<OutcomeRows> sender =
      new PacedSender<>(
          loop,
          OutcomeRows::new,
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

  @Test
  void boundsABatchAndKeepsTheOrderOfItemsAndMessages() {
    List<Message> expected = new ArrayList<>();
    loop.execute(
        () -> {
          for (int sequence = 0; sequence < 10_000; sequence++) {
            PushOutcome push =
                new PushOutcome(300, new TransactionId(-7, 1, 2, sequence), sequence % 3 == 0);
            sender
                .openBatch(connection)
                .addPush(push.groupId(), push.transactionId(), push.committed());
            expected.add(push);
            if (sequence == 100) {
              sender.sendMessage(connection, new Heartbeat(0));
              expected.add(new Heartbeat(0));
            }
          }
        });
    simulator.runFor(Duration.ofMillis(1));

    List<Message> expanded = new ArrayList<>();
    for (Message message : connection.responses) {
      if (message instanceof OutcomeBatch batch) {
        OutcomeRows.expandBatch(batch, expanded::add);
      } else {
        expanded.add(message);
      }
    }
    assertThat(expanded).isEqualTo(expected);
    assertThat(connection.responses).hasSizeBetween(4, 10);
  }

  private void sendAndRunForMillis(int durationMillis) {
    loop.execute(() -> sender.sendMessage(connection, new Heartbeat(0)));
    simulator.runFor(Duration.ofMillis(durationMillis));
  }
}
