package io.verdict.testkit.simulator;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.net.Address;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One end of a stream of opaque frames, for a protocol other than the native one. */
public final class SimulatedSocket {
  /** Receives a socket's events on its event loop. */
  public interface Handler {
    void onFrame(ByteBuffer frame);

    void onClose();
  }

  /** Accepts the sockets of one process. */
  @FunctionalInterface
  public interface Acceptor {
    /** Returns null to close {@code socket}. */
    @Nullable Handler acceptSocket(int loopIndex, SimulatedSocket socket);
  }

  final SimulatedLoop loop;
  private final Simulator simulator;
  private final SimulatedStream output;
  @Nullable Handler handler;
  private @Nullable SimulatedSocket remoteEnd;
  private boolean isClosed;

  private SimulatedSocket(Simulator simulator, SimulatedLoop loop, String remoteHost) {
    this.simulator = simulator;
    this.loop = loop;
    output = new SimulatedStream(simulator, loop.process.getHost(), remoteHost);
    simulator.getNetwork().sockets.add(this);
  }

  /** Connects the first loop of {@code process}. As with TCP, a paused listener still accepts. */
  public static SimulatedSocket openSocket(
      Simulator simulator, SimulatedProcess process, Address address, Handler handler) {
    SimulatedSocket socket =
        new SimulatedSocket(simulator, process.getLoop(0), simulator.getNetwork().getHost(address));
    socket.handler = handler;
    socket.output.sendPacket(() -> socket.arriveAtListener(address));
    return socket;
  }

  public String getRemoteHost() {
    return output.targetHost;
  }

  public void sendFrame(ByteBuffer frame) {
    if (!isClosed) {
      simulator.addToTrace(frame.remaining());
      simulator.chargeThread(Costs.getMessageNanos(frame.remaining()), 0);
      sendEvent(frame.remaining(), remote -> remote.receiveFrame(frame));
    }
  }

  /** Holds back whatever is sent next, including a close, for {@code delay}. */
  public void delayOutput(Duration delay) {
    output.sendPacket(delay.toNanos(), () -> {});
  }

  public void close() {
    if (!isClosed) {
      isClosed = true;
      simulator.getNetwork().sockets.remove(this);
      sendEvent(0, SimulatedSocket::close);
      if (handler != null) {
        loop.execute(handler::onClose);
      }
    }
  }

  void reset() {
    output.dropRandomSuffix();
    close();
  }

  private void arriveAtListener(Address address) {
    SimulatedNetwork.Listener listener = simulator.getNetwork().findListener(address);
    Acceptor acceptor = simulator.getNetwork().socketAcceptors.get(address);
    if (listener == null || acceptor == null) {
      new SimulatedStream(
              simulator, /* sourceHost= */ output.targetHost, /* targetHost= */ output.sourceHost)
          .sendPacket(() -> loop.addNetworkEvent(this, 0, this::close));
      return;
    }
    int loopIndex = simulator.getRandom().nextInt(listener.process().getLoops().size());
    SimulatedSocket accepted =
        new SimulatedSocket(simulator, listener.process().getLoop(loopIndex), output.sourceHost);
    accepted.remoteEnd = this;
    remoteEnd = accepted;
    accepted.loop.addNetworkEvent(
        accepted,
        0,
        () -> {
          accepted.handler = accepted.isClosed ? null : acceptor.acceptSocket(loopIndex, accepted);
          if (accepted.handler == null) {
            accepted.close();
          }
        });
  }

  private void sendEvent(int byteCount, Consumer<SimulatedSocket> event) {
    long queueNanos =
        remoteEnd == null ? 0 : output.chargeWrite(loop.process, remoteEnd.loop.process, byteCount);
    output.sendPacket(
        output.drawDelayNanos() + queueNanos,
        () -> {
          SimulatedSocket remote = remoteEnd;
          if (remote != null) {
            remote.loop.addNetworkEvent(remote, byteCount, () -> event.accept(remote));
          }
        });
  }

  private void receiveFrame(ByteBuffer frame) {
    if (!isClosed) {
      loop.chargeReceivedMessage(frame.remaining());
      requireNonNull(handler).onFrame(frame);
    }
  }
}
