package io.verdict.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.message.BrokerMessage;
import io.verdict.protocol.message.GatewayMessage.Forward;
import io.verdict.protocol.message.GatewayMessage.ProbeGateway;
import io.verdict.protocol.message.GatewayMessage.RetriableWrite;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.ForwardingLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The messages of a producer, which thousands of producers multiply. */
class ProducerCostTest extends SimulatedClientFixture {
  private final List<Message> messages = new ArrayList<>();
  private final LoadedLoop loadedLoop = new LoadedLoop();
  private int keyCount;

  /** Reports the CPU time of a given utilization. */
  private final class LoadedLoop extends ForwardingLoop<EventLoop> {
    double utilization;
    private long cpuNanos;
    private long updateNanos;

    LoadedLoop() {
      super(ProducerCostTest.this.loop);
    }

    @Override
    public long getCpuNanos() {
      cpuNanos += (long) (utilization * (double) (getMonotonicNanos() - updateNanos));
      updateNanos = getMonotonicNanos();
      return cpuNanos;
    }

    @Override
    public boolean isRealTime() {
      return false;
    }

    @Override
    public Connection connect(Address address, int groupId, ConnectionHandler handler) {
      return loop.connect(address, groupId, handler);
    }
  }

  @BeforeEach
  void recordMessages() {
    simulator
        .getNetwork()
        .setInterceptor(
            (source, target, message) -> {
              messages.add(message);
              return 0;
            });
  }

  @Test
  void probesRarelyWhileItsCallsAreSlow() {
    VerdictProducer<String, String> producer = openProducer(Map.of());
    messages.clear();

    for (int count = 0; count < 20; count++) {
      cluster.holdFilter = BrokerMessage.Write.class::isInstance;
      var outcome = producer.commitRecordsAsync("key-" + count, createRecords("value"));
      runForMillis(500);
      cluster.deliverHeldRequests();
      assertThat(awaitResult(outcome)).isInstanceOf(Committed.class);
    }

    assertThat(countMessages(ProbeGateway.class)).isLessThan(40);
  }

  @Test
  void writesThroughTheGatewayWhileItsSharedLoopIsSaturated() {
    List<VerdictProducer<String, String>> producers = openProducers(4);

    commitForSeconds(producers, 3, 1);
    assertThat(countMessages(Forward.class)).isZero();

    loadedLoop.utilization = 0.95;
    commitForSeconds(producers, 4, 1);
    assertThat(countMessages(RetriableWrite.class)).isZero();

    loadedLoop.utilization = 0.5;
    commitForSeconds(producers, 4, 1);
    assertThat(countMessages(Forward.class)).isZero();
  }

  @Test
  void writesDirectlyOnASaturatedLoopIfItsWritesSharePackets() {
    List<VerdictProducer<String, String>> producers = openProducers(2);
    commitForSeconds(producers, 2, 20);

    loadedLoop.utilization = 0.95;
    commitForSeconds(producers, 3, 20);

    assertThat(countMessages(Forward.class)).isZero();
  }

  private List<VerdictProducer<String, String>> openProducers(int producerCount) {
    return Stream.generate(
            () ->
                awaitResult(
                    VerdictProducer.openAsync(
                        Map.of("bootstrap.servers", "server:9092"),
                        new StringSerializer(),
                        new StringSerializer(),
                        loadedLoop)))
        .limit(producerCount)
        .toList();
  }

  /** Makes {@code callCount} calls per producer every 20 ms. Keeps the last second's messages. */
  private void commitForSeconds(
      List<VerdictProducer<String, String>> producers, int secondCount, int callCount) {
    for (int round = 0; round < 50 * secondCount; round++) {
      if (round % 50 == 0) {
        messages.clear();
      }
      for (int index = 0; index < callCount * producers.size(); index++) {
        var unused =
            producers
                .get(index % producers.size())
                .commitRecordsAsync("key-" + keyCount++, List.of(createRecord(1, "value")));
      }
      runForMillis(20);
    }
  }

  private long countMessages(Class<? extends Message> type) {
    return messages.stream().filter(type::isInstance).count();
  }
}
