package io.verdict.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.message.GatewayMessage.ClientClosed;
import io.verdict.protocol.message.GatewayMessage.ProbeLeader;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.Peer;
import io.verdict.server.partition.RecordingConnection;
import io.verdict.server.runtime.MemoryBudget;
import io.verdict.testkit.simulator.Simulator;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A receiver must learn of every producer's close, or it keeps that producer's state forever. */
class ForwardingQueuesTest {
  private final Simulator simulator = new Simulator(1);
  private final EventLoop loop = simulator.startProcess("gateway", 1).getLoops().get(0);
  private final MemoryBudget budget = new MemoryBudget(10_000, null);
  private final ForwardingQueues queues = new ForwardingQueues(loop, budget);
  private boolean isPaused = true;
  private final RecordingConnection leader =
      new RecordingConnection(null, Peer.ANONYMOUS) {
        @Override
        public boolean isWritable() {
          return !isPaused;
        }
      };

  @Test
  void deliversClosesBehindAFullQueue() {
    closeProducersBehindAFullQueue(1_000);
    isPaused = false;
    simulator.runFor(Duration.ofMillis(10));

    assertThat(leader.responses).filteredOn(ClientClosed.class::isInstance).hasSize(1_000);
    assertThat(leader.isOpen()).isTrue();
    assertThat(budget.getUsedBytes()).isZero();
  }

  @Test
  void closesTheConnectionInsteadOfDroppingAClose() {
    closeProducersBehindAFullQueue(ForwardingQueues.MAX_QUEUED_CLOSE_COUNT + 1);

    assertThat(leader.isOpen()).isFalse();
  }

  private void closeProducersBehindAFullQueue(int producerCount) {
    loop.execute(
        () -> {
          queues.sendMessage(leader, new ProbeLeader(1, 0), 10_000);
          for (int clientId = 0; clientId < producerCount; clientId++) {
            queues.sendToAll(new ClientClosed(clientId, false));
          }
        });
    simulator.runFor(Duration.ofMillis(10));
  }
}
