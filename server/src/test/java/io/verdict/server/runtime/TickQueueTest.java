package io.verdict.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.message.BrokerMessage.ProducerPing;
import io.verdict.protocol.message.BrokerMessage.Write;
import io.verdict.protocol.message.GatewayMessage.CommitPart;
import io.verdict.protocol.message.GatewayMessage.RetriableWrite;
import io.verdict.protocol.message.GatewayMessage.ReturnAddress;
import io.verdict.protocol.message.GatewayMessage.VotingWrite;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.ForwardingLoop;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.partition.RecordingConnection;
import io.verdict.testkit.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TickQueueTest {
  private static final Duration TICK_DELAY = Duration.ofMillis(50);

  private final Simulator simulator = new Simulator(1);
  private final MessageDispatcher dispatcher = new MessageDispatcher();
  private final Connection producer = new RecordingConnection(null, "User:producer");
  private final List<Long> handledSequences = new ArrayList<>();
  private long tickDelayNanos = TICK_DELAY.toNanos();
  private int arrivalCount;

  private final EventLoop loop =
      new ForwardingLoop<>(simulator.startProcess("node", 1).getLoops().get(0)) {
        @Override
        public void recordArrival() {
          arrivalCount++;
        }

        @Override
        public long getTickDelayNanos() {
          return tickDelayNanos;
        }

        @Override
        public Connection connect(Address address, int groupId, ConnectionHandler handler) {
          throw new UnsupportedOperationException("The dispatcher opens no connection");
        }
      };

  TickQueueTest() {
    dispatcher.enableTicks(loop);
    dispatcher.register(
        Write.class, (source, write) -> handledSequences.add(write.writeSequence()));
    dispatcher.register(
        VotingWrite.class, (source, voting) -> dispatcher.onMessage(source, voting.write()));
    dispatcher.register(
        RetriableWrite.class,
        (source, retriable) ->
            dispatcher.onMessage(
                new RecordingConnection(null, "User:wrapper"), retriable.voting().write()));
    dispatcher.register(ProducerPing.class, (source, ping) -> handledSequences.add(-1L));
  }

  @Test
  void holdsOnlyWritesAndOnlyUntilTheTick() {
    dispatchMessages(producer, createVotingWrite(1), createWrite(2, 10), new ProducerPing(1, 1));
    assertThat(handledSequences).containsExactly(-1L);

    simulator.runFor(TICK_DELAY);
    assertThat(handledSequences).containsExactly(-1L, 1L, 2L);
  }

  @Test
  void passesTheFlushOfAnotherProducerAtOnce() {
    dispatchMessages(producer, createVotingWrite(1));
    dispatchMessages(new RecordingConnection(null, "User:producer"), createWrite(2, 10));

    assertThat(handledSequences).containsExactly(2L);
  }

  @Test
  void keepsTheOrderWhenTicksEnd() {
    dispatchMessages(producer, createVotingWrite(1));
    tickDelayNanos = 0;
    dispatchMessages(producer, createWrite(2, 10));
    simulator.runFor(TICK_DELAY);
    dispatchMessages(producer, createVotingWrite(3));

    assertThat(handledSequences).containsExactly(1L, 2L, 3L);
  }

  @Test
  void releasesWritesAboveItsByteLimit() {
    dispatchMessages(producer, createVotingWrite(1), createWrite(2, TickQueue.MAX_HELD_BYTES));

    assertThat(handledSequences).containsExactly(1L, 2L);
  }

  @Test
  void countsConsecutiveWritesOfOneProducerAsOneArrival() {
    tickDelayNanos = 0;
    dispatchMessages(
        producer,
        createVotingWrite(1),
        new RetriableWrite(createVotingWrite(2), 1),
        createWrite(3, 10));
    assertThat(arrivalCount).isEqualTo(1);

    dispatchMessages(new RecordingConnection(null, "User:producer"), createVotingWrite(1));
    assertThat(arrivalCount).isEqualTo(2);
  }

  @Test
  void countsNoLargeWrite() {
    dispatchMessages(producer, createVotingWrite(1, TickQueue.MAX_COUNTED_BYTES + 1));

    assertThat(arrivalCount).isZero();
  }

  private void dispatchMessages(Connection source, Message... messages) {
    loop.execute(() -> List.of(messages).forEach(message -> dispatcher.onMessage(source, message)));
    simulator.runFor(Duration.ofMillis(5));
  }

  private static Write createWrite(long sequence, int batchBytes) {
    return new Write(0, new TransactionId(1, 1, 0, 0), sequence, 0, 1000, new byte[batchBytes]);
  }

  private static VotingWrite createVotingWrite(long sequence) {
    return createVotingWrite(sequence, 10);
  }

  private static VotingWrite createVotingWrite(long sequence, int batchBytes) {
    return new VotingWrite(
        createWrite(sequence, batchBytes),
        new CommitPart(0, 1, new byte[1]),
        new ReturnAddress(1, 0, 1));
  }
}
