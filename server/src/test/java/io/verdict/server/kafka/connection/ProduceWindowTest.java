package io.verdict.server.kafka.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.net.EventLoop;
import io.verdict.testkit.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No request is answered, as on a stalled partition. All times are simulated. */
class ProduceWindowTest {
  private static final int WINDOW_BYTES = 1 << 20;

  private final Simulator simulator = new Simulator(1);
  private final EventLoop loop = simulator.startProcess("broker", 1).getLoops().get(0);
  private final ProduceWindow window =
      new ProduceWindow(loop, WINDOW_BYTES, WINDOW_BYTES, () -> false);
  private final List<ProduceWindow.Ticket> tickets = new ArrayList<>();

  @Test
  void startsAWaitingRequestAtTheMinimumRateWithAThrottleTime() {
    submitRequest(WINDOW_BYTES);
    submitRequest(128 << 10);

    simulator.runFor(Duration.ofMillis(100));
    assertThat(tickets.get(1).isStarted()).isFalse();
    simulator.runFor(Duration.ofMillis(50));
    assertThat(tickets.get(1).isStarted()).isTrue();
    assertThat(tickets.get(1).getThrottleMillis()).isEqualTo(125);
  }

  @Test
  void stopsCountingARequestAfterASecond() {
    submitRequest(WINDOW_BYTES);
    simulator.runFor(Duration.ofSeconds(1));
    submitRequest(WINDOW_BYTES);

    assertThat(tickets.get(1).isStarted()).isTrue();
  }

  private void submitRequest(int sizeBytes) {
    loop.execute(
        () -> {
          ProduceWindow.Ticket ticket = window.createTicket(sizeBytes, 0, /* mayWait= */ true);
          tickets.add(ticket);
          if (!ticket.isStarted()) {
            ticket.awaitStart(sizeBytes, () -> {});
          }
        });
    simulator.runFor(Duration.ofMillis(5));
  }
}
