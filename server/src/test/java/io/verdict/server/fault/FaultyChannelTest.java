package io.verdict.server.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.verdict.protocol.fault.Fault;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FaultyChannelTest {
  private static final int RECEIVE_BUFFER_BYTES = 32 << 10;
  private static final Fault CLIENT_PARTITION = new Fault.Partition(List.of(), true, true, true);

  private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
  private final Queue<Runnable> timers = new ArrayDeque<>();
  private final RandomGenerator random = new SplittableRandom(1);
  private ActiveFaults faults = ActiveFaults.NONE;
  private long nowNanos;
  private final EventLoop loop =
      Reflection.newProxy(
          EventLoop.class, (proxy, method, arguments) -> callLoop(method.getName(), arguments));
  private final ReleaseQueue releaseQueue = new ReleaseQueue(loop);

  @Test
  void boundsMemoryOfHeldInputAndDeliversItAfterwards() {
    faults = new ActiveFaults(List.of(CLIENT_PARTITION));
    List<EmbeddedChannel> channels =
        Stream.generate(() -> createChannel(NodeIdentity.NO_NODE)).limit(20).toList();
    int sentCount = 0;
    while (channels.stream().allMatch(channel -> channel.config().isAutoRead())) {
      for (EmbeddedChannel channel : channels) {
        channel.writeInbound(createMessage(sentCount));
      }
      sentCount++;
      assertThat(allocator.metric().usedDirectMemory())
          .isLessThan(FaultyChannel.MAX_HELD_INBOUND_BYTES);
    }

    faults = ActiveFaults.NONE;
    advanceTime(30);

    for (EmbeddedChannel channel : channels) {
      assertThat(channel.config().isAutoRead()).isTrue();
      assertThat(takeMessages(channel.inboundMessages()))
          .isEqualTo(IntStream.range(0, sentCount).boxed().toList());
    }
    assertThat(releaseQueue.heldInboundBytes).isZero();
  }

  @Test
  void countsHeldOutputAsUnsentAndReleasesItOnClose() {
    faults = new ActiveFaults(List.of(CLIENT_PARTITION));
    EmbeddedChannel channel = createChannel(NodeIdentity.NO_NODE);
    while (channel.isWritable()) {
      var unused = channel.writeAndFlush(createMessage(0));
      assertThat(allocator.metric().usedDirectMemory())
          .isLessThan(channel.config().getWriteBufferHighWaterMark());
    }

    assertThat(channel.finish()).isFalse();
    assertThat(allocator.metric().usedDirectMemory()).isZero();
  }

  @Test
  void delaysOnlyTheNamedLinks() {
    faults = new ActiveFaults(List.of(new Fault.LinkDelay(List.of(2), false, 10)));
    EmbeddedChannel local = createChannel(1);
    EmbeddedChannel remote = createChannel(2);
    List.of(local, remote).forEach(channel -> channel.writeAndFlush(createMessage(7)).isDone());

    assertThat(takeMessages(local.outboundMessages())).containsExactly(7);
    advanceTime(8);
    assertThat(remote.outboundMessages()).isEmpty();
    advanceTime(2);
    assertThat(takeMessages(remote.outboundMessages())).containsExactly(7);
  }

  @Test
  void retransmitsAtTheTimeoutUnlessALaterPacketArrives() {
    Retransmission retransmission = new Retransmission();
    // A draw of 0 loses a packet, and a draw of -1 delivers it.
    Iterator<Long> draws = List.of(0L, 0L, -1L, -1L, -1L).iterator();

    retransmission.sendPacket(0, 0.05, draws::next);
    assertThat(retransmission.getDueNanos()).isEqualTo(3 * Retransmission.TIMEOUT_NANOS);
    retransmission.sendPacket(5, 0.05, draws::next);
    assertThat(retransmission.getDueNanos()).isEqualTo(5 + Retransmission.ROUND_TRIP_NANOS);
  }

  private EmbeddedChannel createChannel(int remoteNodeId) {
    return new EmbeddedChannel(new FaultyChannel(() -> faults, remoteNodeId, loop, releaseQueue));
  }

  private ByteBuf createMessage(int sequence) {
    return allocator.directBuffer(RECEIVE_BUFFER_BYTES).writeInt(sequence).writeZero(300);
  }

  private static List<Integer> takeMessages(Queue<Object> messages) {
    List<Integer> sequences = new ArrayList<>();
    while (messages.poll() instanceof ByteBuf message) {
      sequences.add(message.readInt());
      message.release();
    }
    return sequences;
  }

  private void advanceTime(long millis) {
    nowNanos += MILLISECONDS.toNanos(millis);
    timers.remove().run();
  }

  private Object callLoop(String methodName, Object[] arguments) {
    return switch (methodName) {
      case "getMonotonicNanos" -> nowNanos;
      case "getRandom" -> random;
      case "schedule" -> {
        timers.add((Runnable) arguments[1]);
        yield (EventLoop.Timer) () -> {};
      }
      default -> throw new UnsupportedOperationException(methodName);
    };
  }
}
