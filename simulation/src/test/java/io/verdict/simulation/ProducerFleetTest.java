package io.verdict.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.VerdictProducer;
import io.verdict.protocol.message.GatewayMessage.AttachProducer;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.ForwardingLoop;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What many idle producers cost. */
class ProducerFleetTest {
  private static final int PRODUCER_COUNT = 60;

  private final Scenario scenario = Scenario.startCluster(3, 3, 1);
  private int timerRunCount;
  private int attachCount;

  private final class CountingLoop extends ForwardingLoop<EventLoop> {
    CountingLoop(EventLoop loop) {
      super(loop);
    }

    @Override
    public Timer scheduleRepeating(long delayNanos, Runnable task) {
      return loop.scheduleRepeating(delayNanos, countRuns(task));
    }

    @Override
    public ResettableTimer createTimer(Runnable task) {
      return loop.createTimer(countRuns(task));
    }

    @Override
    public Connection connect(Address address, int groupId, ConnectionHandler handler) {
      return loop.connect(address, groupId, handler);
    }

    private Runnable countRuns(Runnable task) {
      return () -> {
        timerRunCount++;
        task.run();
      };
    }
  }

  @BeforeEach
  void openProducers() {
    EventLoop loop =
        new CountingLoop(scenario.context.simulator.startProcess("fleet", 1).getLoops().get(0));
    for (int count = 0; count < PRODUCER_COUNT; count++) {
      var producer =
          VerdictProducer.openAsync(
              scenario.cluster.createClientConfig(),
              new StringSerializer(),
              new StringSerializer(),
              loop);
      scenario.waitUntil(ofSeconds(10), producer::isDone);
      assertThat(producer).isCompleted();
    }
    scenario.runFor(ofSeconds(10));
  }

  @Test
  void idleProducerRunsFewTimers() {
    timerRunCount = 0;

    scenario.runFor(ofSeconds(10));

    assertThat(timerRunCount).isLessThan(PRODUCER_COUNT * 10 * 4);
  }

  @Test
  void producersReplaceAKilledGatewayGradually() {
    scenario.network.setInterceptor(
        (source, target, message) -> {
          attachCount += message instanceof AttachProducer ? 1 : 0;
          return 0;
        });

    scenario.cluster.brokers.get(0).killProcess();

    scenario.runFor(ofMillis(300));
    assertThat(attachCount).isLessThan(PRODUCER_COUNT / 4);
    scenario.runFor(ofSeconds(2));
    assertThat(attachCount).isGreaterThan(PRODUCER_COUNT / 2);
  }
}
