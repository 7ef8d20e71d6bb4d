package io.verdict.server.kafka.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.ForwardingLoop;
import io.verdict.testkit.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TaskQueueTest {
  private final Simulator simulator = new Simulator(1);
  private final List<String> events = new ArrayList<>();
  private long taskNanos;

  @Test
  void runsOtherWorkBetweenLongTasks() {
    EventLoop loop =
        new ForwardingLoop<EventLoop>(simulator.startProcess("node", 1).getLoops().get(0)) {
          @Override
          public long getMonotonicNanos() {
            return super.getMonotonicNanos() + taskNanos;
          }

          @Override
          public Connection connect(Address address, int groupId, ConnectionHandler handler) {
            throw new UnsupportedOperationException();
          }
        };
    TaskQueue queue = new TaskQueue(loop);

    loop.execute(
        () -> {
          queue.addTask(() -> runLongTask("first"));
          queue.addTask(() -> runLongTask("second"));
          queue.runTasks();
          events.add("other work");
          queue.addTask(() -> runLongTask("third"));
          queue.runTasks();
        });
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(events).containsExactly("first", "other work", "second", "third");
  }

  private void runLongTask(String name) {
    events.add(name);
    taskNanos += TaskQueue.TIME_SLICE_NANOS;
  }
}
