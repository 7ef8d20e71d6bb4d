package io.verdict.testkit.simulator;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.InvariantViolation;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.ControllerMessage.TransferProgress;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.MessageCodec;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.ConnectionHandler.CloseReason;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.net.TransportRules;
import io.verdict.protocol.net.Versions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One end of a connection. Every message passes through the real codec. */
final class SimulatedConnection implements Connection {
  private record Frame(byte[] bytes, long extraDelayNanos) {}

  private final Simulator simulator;
  private final SimulatedLoop loop;
  private final SimulatedStream output;
  private final int connectionId;
  private final List<Frame> unflushedFrames = new ArrayList<>();

  /** Null at the accepting end until it opens. */
  @Nullable ConnectionHandler handler;

  private @Nullable SimulatedConnection remoteEnd;
  private @Nullable Peer peer;
  private EventLoop.@Nullable Timer handshakeTimer;
  private boolean closed;
  private long lastReceiveNanos;
  private long lastProgressNanos = Long.MIN_VALUE;

  /** Bytes that the remote loop has not read. Socket buffers are not modeled. */
  private long unreadBytes;

  private SimulatedConnection(Simulator simulator, SimulatedLoop loop, String remoteHost) {
    this.simulator = simulator;
    this.loop = loop;
    this.output = new SimulatedStream(simulator, loop.process.getHost(), remoteHost);
    this.connectionId = simulator.getNetwork().allocateConnectionId();
    this.lastReceiveNanos = loop.getActiveNanos();
  }

  static Connection connect(
      Simulator simulator,
      SimulatedLoop loop,
      Address address,
      int groupId,
      ConnectionHandler handler) {
    SimulatedConnection connection =
        new SimulatedConnection(simulator, loop, simulator.getNetwork().getHost(address));
    simulator.getNetwork().addConnection(connection);
    connection.handler = handler;
    connection.handshakeTimer =
        loop.schedule(
            TransportRules.HANDSHAKE_TIMEOUT_NANOS,
            () -> connection.closeWithReason(CloseReason.LOST, "Handshake timed out"));
    Peer localPeer = connection.describeLocalEnd();
    connection.output.sendPacket(() -> connection.arriveAtListener(address, groupId, localPeer));
    return connection;
  }

  @Override
  public void send(Message message) {
    if (closed) {
      return;
    }
    simulator
        .getNetwork()
        .interceptMessage(getLocalHost(), getRemoteHost(), message)
        .forEach(sent -> sendFrame(sent.message(), sent.delayNanos()));
  }

  private void sendFrame(Message message, long extraDelayNanos) {
    byte[] bytes = MessageCodec.INSTANCE.encode(message, Versions.LATEST);
    // A real node only closes the connection, which a simulation could take for an injected fault.
    String defect = TransportRules.findSizeDefect(message, bytes.length, Versions.LATEST);
    if (defect != null) {
      throw new InvariantViolation(defect);
    }
    simulator.addToTrace(Arrays.hashCode(bytes));
    simulator.chargeThread(Costs.getMessageNanos(bytes.length), 0);
    if (closed || extraDelayNanos == SimulatedNetwork.Interceptor.DROP) {
      return;
    }
    if (unflushedFrames.isEmpty()) {
      loop.addFlushTask(this::flushFrames);
    }
    unflushedFrames.add(new Frame(bytes, extraDelayNanos));
    unreadBytes += bytes.length;
    if (unreadBytes > TransportRules.MAX_UNSENT_BYTES) {
      closeWithReason(CloseReason.LOST, "Send buffer overflowed");
    }
  }

  @Override
  public boolean isOpen() {
    return peer != null && !closed;
  }

  @Override
  public boolean isWritable() {
    return !closed && unreadBytes * getScale() <= TransportRules.HIGH_WATERMARK_BYTES;
  }

  @Override
  public Peer getPeer() {
    return requireNonNull(peer, "The connection has not opened");
  }

  @Override
  public long getLastReceiveNanos() {
    return lastReceiveNanos;
  }

  @Override
  public long getLastProgressNanos() {
    return lastProgressNanos;
  }

  @Override
  public void close() {
    flushFrames();
    closeWithReason(CloseReason.LOCAL, "Closed locally");
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other;
  }

  @Override
  public int hashCode() {
    return connectionId;
  }

  @Override
  public String toString() {
    return getLocalHost() + "->" + getRemoteHost() + "#" + connectionId;
  }

  String getLocalHost() {
    return output.sourceHost;
  }

  String getRemoteHost() {
    return output.targetHost;
  }

  SimulatedProcess getProcess() {
    return loop.process;
  }

  /** Closes this end now. The remote end receives a prefix of the packets, then the reset. */
  void reset() {
    output.dropRandomSuffix();
    closeWithReason(CloseReason.LOST, "Connection reset");
  }

  /** A scaled run has fewer clients, but as many connections between nodes, with fewer bytes. */
  private long getScale() {
    return remoteEnd == null
        ? 1
        : Math.min(getProcess().getScale(), remoteEnd.getProcess().getScale());
  }

  private Peer describeLocalEnd() {
    return new Peer(
        loop.process.getIdentity(), Peer.ANONYMOUS, loop.loopIndex, loop.process.getLoops().size());
  }

  private void arriveAtListener(Address address, int groupId, Peer localPeer) {
    SimulatedNetwork.Listener listener = simulator.getNetwork().findListener(address);
    if (listener == null) {
      new SimulatedStream(simulator, getRemoteHost(), getLocalHost())
          .sendPacket(() -> receiveClose(CloseReason.REFUSED, "Nothing listens at " + address));
      return;
    }
    SimulatedProcess process = listener.process();
    SimulatedLoop remoteLoop =
        process.getLoop(GroupIds.getLoopIndex(groupId, process.getLoops().size()));
    SimulatedConnection accepted = new SimulatedConnection(simulator, remoteLoop, getLocalHost());
    simulator.getNetwork().addConnection(accepted);
    accepted.remoteEnd = this;
    remoteEnd = accepted;
    remoteLoop.addNetworkEvent(accepted, 0, () -> accepted.acceptHandshake(listener, localPeer));
  }

  private void acceptHandshake(SimulatedNetwork.Listener listener, Peer remotePeer) {
    if (closed) {
      return;
    }
    SimulatedConnection initiator = requireNonNull(remoteEnd);
    Peer localPeer = describeLocalEnd();
    String conflict = TransportRules.findIdentityConflict(localPeer.node(), remotePeer.node());
    if (conflict != null) {
      loop.process.foreignNodeListener.accept(requireNonNull(remotePeer.node()));
      output.sendPacket(() -> initiator.receiveClose(CloseReason.REJECTED, conflict));
      closeWithReason(CloseReason.REJECTED, conflict);
      return;
    }
    output.sendPacket(
        () ->
            initiator.loop.addNetworkEvent(
                initiator, 0, () -> initiator.completeHandshake(localPeer)));
    handler = listener.handlerForLoop().apply(loop.loopIndex);
    completeHandshake(remotePeer);
  }

  private void completeHandshake(Peer remotePeer) {
    if (closed) {
      return;
    }
    cancelHandshakeTimer();
    peer = remotePeer;
    lastReceiveNanos = loop.getActiveNanos();
    loop.addFlushTask(this::flushFrames);
    requireNonNull(handler).onOpen(this);
  }

  private void flushFrames() {
    if (!isOpen() || unflushedFrames.isEmpty()) {
      return;
    }
    SimulatedConnection receiver = requireNonNull(remoteEnd);
    long byteCount = 0;
    for (Frame frame : unflushedFrames) {
      byteCount += frame.bytes.length;
    }
    long delayNanos =
        output.drawDelayNanos()
            + output.chargeWrite(getProcess(), receiver.getProcess(), byteCount);
    SimulatedUplink uplink = simulator.getNetwork().findUplink(getLocalHost());
    for (Frame frame : unflushedFrames) {
      long transferNanos =
          uplink == null
              ? 0
              : uplink.transferMessage(frame.bytes.length, receiver::receivePartialFrame);
      output.sendPacket(
          delayNanos + frame.extraDelayNanos + transferNanos,
          () ->
              receiver.loop.addNetworkEvent(
                  receiver,
                  frame.bytes.length * getScale(),
                  () -> receiver.receiveFrame(frame.bytes)));
    }
    unflushedFrames.clear();
  }

  private void receivePartialFrame() {
    if (!simulator.getNetwork().isBlocked(getRemoteHost(), getLocalHost())) {
      loop.addNetworkEvent(
          this,
          0,
          () -> {
            lastReceiveNanos = loop.getActiveNanos();
            send(new TransferProgress());
          });
    }
  }

  private void receiveFrame(byte[] bytes) {
    requireNonNull(remoteEnd).unreadBytes -= bytes.length;
    if (!isOpen()) {
      return;
    }
    lastReceiveNanos = loop.getActiveNanos();
    loop.chargeReceivedMessage(bytes.length);
    Message message = MessageCodec.INSTANCE.decode(bytes);
    if (message instanceof TransferProgress) {
      lastProgressNanos = lastReceiveNanos;
    } else if (TransportRules.isPermitted(getPeer(), message)) {
      SimulatedThread thread = simulator.currentThread;
      long startCount = thread == null ? 0 : thread.getStepInstructionCount();
      requireNonNull(handler).onMessage(this, message);
      if (thread != null) {
        thread.exemptIdleWork(message.getClass(), thread.getStepInstructionCount() - startCount);
      }
    } else {
      closeWithReason(CloseReason.LOST, "A client sent " + message.getClass().getName());
    }
  }

  private void receiveClose(CloseReason reason, String detail) {
    loop.addNetworkEvent(this, 0, () -> closeWithReason(reason, detail));
  }

  private void closeWithReason(CloseReason reason, String detail) {
    if (closed) {
      return;
    }
    closed = true;
    unflushedFrames.clear();
    cancelHandshakeTimer();
    simulator.getNetwork().removeConnection(this);
    output.sendPacket(
        () -> {
          if (remoteEnd != null) {
            remoteEnd.receiveClose(CloseReason.LOST, "Closed by the remote end");
          }
        });
    ConnectionHandler closeHandler = handler;
    if (closeHandler != null) {
      loop.execute(() -> closeHandler.onClose(this, reason, detail));
    }
  }

  private void cancelHandshakeTimer() {
    if (handshakeTimer != null) {
      handshakeTimer.cancel();
    }
  }
}
