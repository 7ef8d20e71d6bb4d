package io.verdict.protocol.netty;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.DuplexChannel;
import io.netty.channel.unix.Socket;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.verdict.protocol.ThrottledLog;
import io.verdict.protocol.codec.MalformedDataException;
import io.verdict.protocol.message.ControllerMessage;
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
import io.verdict.protocol.security.Credentials;
import io.verdict.protocol.trace.Tracer;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** A connection of the native protocol. It holds no buffer while it is idle. */
@SuppressWarnings("FutureReturnValueIgnored") // I/O failures arrive at exceptionCaught.
final class NettyConnection extends ByteToMessageDecoder
    implements Connection, DirectReadHandler.SocketReader {
  private static final long CLOSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** One sender must not starve the others. */
  private static final int MAX_READS_PER_ITERATION = (1 << 20) / SocketBuffer.CAPACITY;

  private static final ThrottledLog REFUSALS = new ThrottledLog(NettyConnection.class);

  private static final ThrottledLog OVERSIZED_MESSAGES = new ThrottledLog(NettyConnection.class);
  private static final WriteBufferWaterMark SEND_LIMIT =
      new WriteBufferWaterMark(TransportRules.MAX_UNSENT_BYTES, TransportRules.MAX_UNSENT_BYTES);

  private final NettyLoop loop;
  private final ConnectionHandler handler;
  private final Runnable flushTask = this::flushSendBuffer;
  private @Nullable Channel channel;

  /** Not null if reads and writes may bypass the pipeline, because it has no other handler. */
  private @Nullable Socket socket;

  /** False only if the channel's outbound buffer is known to be empty. */
  private boolean mayHaveQueuedBytes = true;

  private @Nullable Peer peer;
  private @Nullable Initiator initiator;

  /** Null from the first message on, because a starting node completes handshakes too. */
  private @Nullable HostAddresses hostAddresses;

  private @Nullable InetAddress connectedAddress;

  /** Not null if the peer is a client of this node. */
  private @Nullable ClientLimits clientLimits;

  private long chargedBytes;
  private EventLoop.@Nullable Timer handshakeTimer;

  /** Unsent frames that precede those in the loop's arena, or that wait for the handshake. */
  private @Nullable ByteBuf sendBuffer;

  // This connection's frames in the loop's arena.
  private int firstFrameOffset = FrameArena.NO_FRAME;
  private int lastFrameOffset;
  private int arenaBytes;

  /** False only if the decoder's cumulation is known to be empty. */
  private boolean mayHavePartialFrame = true;

  private long lastReceiveNanos;
  private long lastProgressNanos = Long.MIN_VALUE;

  /** When to report a client's partial frame, or the maximum if the input ends with a whole one. */
  private long progressDueNanos = Long.MAX_VALUE;

  private boolean closed;

  /**
   * True while the initiator's handler examines the peer. If it closes the connection then, another
   * node has the address, and must not get the messages that waited for the handshake.
   */
  private boolean isPeerUnderReview;

  private NettyConnection(NettyLoop loop, ConnectionHandler handler) {
    this.loop = loop;
    this.handler = handler;
    this.lastReceiveNanos = loop.getActiveNanos();
  }

  static Connection connect(
      NettyLoop loop,
      Address address,
      int groupId,
      ConnectionHandler handler,
      @Nullable Credentials credentials) {
    NettyConnection connection = new NettyConnection(loop, handler);
    connection.handshakeTimer =
        loop.schedule(
            TransportRules.HANDSHAKE_TIMEOUT_NANOS,
            () -> connection.abort(CloseReason.LOST, "Handshake with " + address + " timed out"));
    Handshake.Hello hello =
        new Handshake.Hello(
            Handshake.MIN_WIRE_VERSION,
            Handshake.MAX_WIRE_VERSION,
            loop.network.describeEndpoint(loop),
            groupId);
    Initiator initiator = new Initiator(loop, address, credentials, hello, connection::abort);
    connection.initiator = initiator;
    connection.hostAddresses = loop.network.getHostAddresses(address);
    loop.network.resolveAddress(
        address,
        resolved ->
            loop.execute(
                () ->
                    connection.connectChannel(
                        address, resolved, /* wasRefused= */ false, initiator)));
    return connection;
  }

  /** Takes over an accepted channel whose handshake has succeeded. */
  static void accept(NettyLoop loop, Channel channel, Peer peer, ConnectionHandler handler) {
    NettyConnection connection = new NettyConnection(loop, handler);
    if (peer.node() == null) {
      connection.clientLimits = loop.network.getClientLimits();
    }
    connection.attachChannel(channel);
    connection.completeHandshake(peer);
  }

  @Override
  public void send(Message message) {
    loop.checkThread();
    if (closed) {
      return;
    }
    Tracer.recordSend(message);
    FrameArena frames = loop.frames;
    int wireVersion = peer == null ? Versions.LATEST : peer.wireVersion();
    int offset = frames.encodeFrame(message, wireVersion);
    int frameBytes = frames.getFrameBytes(offset);
    String defect = TransportRules.findSizeDefect(message, frameBytes - Integer.BYTES, wireVersion);
    if (defect != null) {
      OVERSIZED_MESSAGES.logEvent(() -> "Cannot send a message on " + this + ": " + defect);
      closeWithError(defect);
      return;
    }
    if (getUnsentBytes() + frameBytes > TransportRules.MAX_UNSENT_BYTES) {
      abort(CloseReason.LOST, "Send buffer exceeds " + TransportRules.MAX_UNSENT_BYTES + " bytes");
      return;
    }
    if (firstFrameOffset == FrameArena.NO_FRAME) {
      firstFrameOffset = offset;
      frames.addOwner(this);
      loop.addFlushTask(flushTask);
    } else {
      frames.linkFrames(lastFrameOffset, offset);
    }
    lastFrameOffset = offset;
    arenaBytes += frameBytes;
  }

  @Override
  public boolean isOpen() {
    return peer != null && !closed;
  }

  @Override
  public boolean hasScarceClientSlots() {
    return clientLimits != null && clientLimits.hasScarceSlots();
  }

  @Override
  public boolean isWritable() {
    return !closed && getUnsentBytes() <= TransportRules.HIGH_WATERMARK_BYTES;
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
    loop.checkThread();
    Channel openChannel = isOpen() && !isPeerUnderReview ? channel : null;
    if (openChannel == null) {
      abort(CloseReason.LOCAL, "Closed locally");
      return;
    }
    flushSendBuffer();
    markClosed(CloseReason.LOCAL, "Closed locally");
    EventLoop.Timer closeTimer = loop.schedule(CLOSE_TIMEOUT_NANOS, openChannel::close);
    openChannel.closeFuture().addListener(unused -> closeTimer.cancel());
    // Input for a closed socket resets it, which discards its unsent bytes. So the remote end
    // closes
    // first, unless it is a client, which must not keep a descriptor of this node.
    openChannel
        .writeAndFlush(Unpooled.EMPTY_BUFFER)
        .addListener(
            clientLimits == null
                ? unused -> ((DuplexChannel) openChannel).shutdownOutput()
                : ChannelFutureListener.CLOSE);
  }

  @Override
  public String toString() {
    return channel == null ? "unconnected" : channel.toString();
  }

  @Override
  public boolean tryReadSocket() {
    Socket plainSocket = socket;
    if (plainSocket == null || closed || mayHavePartialFrame || !plainSocket.isOpen()) {
      return false;
    }
    SocketBuffer buffer = loop.getSocketBuffer();
    try {
      for (int count = 0; count < MAX_READS_PER_ITERATION; count++) {
        int byteCount = buffer.receiveBytes(plainSocket);
        if (byteCount < 0) {
          abort(CloseReason.LOST, "Closed by the remote end");
        } else if (byteCount > 0) {
          receiveInput(buffer.input, byteCount);
        }
        if (byteCount < SocketBuffer.CAPACITY || closed || !plainSocket.isOpen()) {
          break;
        } else if (mayHavePartialFrame) {
          return false;
        }
      }
    } catch (IOException failure) {
      abort(CloseReason.LOST, failure.toString());
    }
    return true;
  }

  /** Delivers the complete frames of {@code input}, and passes the remainder to the decoder. */
  private void receiveInput(byte[] input, int byteCount) {
    lastReceiveNanos = loop.recordSocketRead();
    ByteBuffer lengths = ByteBuffer.wrap(input);
    int offset = 0;
    try {
      while (byteCount - offset >= Integer.BYTES && !closed && !loop.isStopped()) {
        int frameBytes = lengths.getInt(offset);
        if (!checkFrameLength(frameBytes) || frameBytes > byteCount - offset - Integer.BYTES) {
          break;
        }
        receiveFrame(input, offset + Integer.BYTES, frameBytes);
        offset += Integer.BYTES + frameBytes;
      }
    } catch (Throwable failure) {
      loop.reportFatalError(failure);
    }
    if (offset < byteCount && !closed && !loop.isStopped()) {
      ByteBuf remainder = PooledByteBufAllocator.DEFAULT.directBuffer(byteCount - offset);
      requireNonNull(channel)
          .pipeline()
          .fireChannelRead(remainder.writeBytes(input, offset, byteCount - offset))
          .fireChannelReadComplete();
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    lastReceiveNanos = loop.recordSocketRead();
    try {
      boolean received = true;
      while (received && !closed && !loop.isStopped()) {
        received = receiveFrame(input);
      }
    } catch (Throwable failure) {
      loop.reportFatalError(failure);
    }
    if (closed) {
      input.skipBytes(input.readableBytes());
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    super.channelReadComplete(context);
    mayHavePartialFrame = internalBuffer().isReadable();
    chargeBuffers();
    if (clientLimits != null) {
      reportProgress();
    }
  }

  /** A client cannot tell a slow uplink from a dead node, since its probes wait behind its data. */
  private void reportProgress() {
    if (!mayHavePartialFrame) {
      progressDueNanos = Long.MAX_VALUE;
      return;
    }
    long nextDueNanos = lastReceiveNanos + TransportRules.PROGRESS_INTERVAL_NANOS;
    if (lastReceiveNanos >= progressDueNanos && supportsVersion(Versions.V5)) {
      send(new ControllerMessage.TransferProgress());
      progressDueNanos = nextDueNanos;
    }
    progressDueNanos = Math.min(progressDueNanos, nextDueNanos);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    abort(CloseReason.LOST, "Closed by the remote end");
    super.channelInactive(context);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // In TLS 1.3 the acceptor's refusal of a certificate arrives after the initiator's handshake.
    if (peer == null && cause.getCause() instanceof SSLException failure) {
      abort(CloseReason.REJECTED, "TLS handshake failed: " + failure.getMessage());
    } else {
      abort(CloseReason.LOST, cause.toString());
    }
  }

  /** Tries {@code candidates} in order; {@code wasRefused} describes the earlier ones. */
  private void connectChannel(
      Address address, List<InetAddress> candidates, boolean wasRefused, Initiator handshake) {
    if (closed) {
      return;
    }
    if (candidates.isEmpty()) {
      abort(CloseReason.LOST, "Cannot resolve host " + address.host());
      return;
    }
    Channel newChannel;
    try {
      newChannel = SocketTransport.createClientChannel();
    } catch (ChannelException failure) {
      abort(CloseReason.LOST, "Cannot create a socket: " + failure.getMessage());
      return;
    }
    channel = newChannel;
    // Registration is synchronous on the loop's own thread. If it fails, so does the connect.
    loop.ioLoop.register(newChannel);
    newChannel
        .connect(new InetSocketAddress(candidates.get(0), address.port()))
        .addListener(
            result -> {
              if (result.isSuccess()) {
                connectedAddress = candidates.get(0);
                attachChannel(newChannel);
                handshake.startHandshake(newChannel);
                return;
              }
              boolean isRefused = wasRefused || isRefusal(result.cause());
              if (candidates.size() > 1 && newChannel.isRegistered()) {
                newChannel.close();
                connectChannel(
                    address, candidates.subList(1, candidates.size()), isRefused, handshake);
              } else {
                abort(
                    isRefused ? CloseReason.REFUSED : CloseReason.LOST,
                    String.valueOf(result.cause().getMessage()));
              }
            });
  }

  /** Timeouts are ConnectExceptions too, and only the message tells them from a refusal. */
  private static boolean isRefusal(Throwable cause) {
    return cause instanceof ConnectException
        && String.valueOf(cause.getMessage()).contains("refused");
  }

  private void attachChannel(Channel newChannel) {
    channel = newChannel;
    newChannel.config().setWriteBufferWaterMark(SEND_LIMIT);
    newChannel.pipeline().addLast(this);
  }

  /** Delivers the next frame of {@code input}; returns false if it is incomplete or too long. */
  private boolean receiveFrame(ByteBuf input) {
    if (input.readableBytes() < Integer.BYTES) {
      return false;
    }
    int frameBytes = input.getInt(input.readerIndex());
    if (!checkFrameLength(frameBytes) || input.readableBytes() < Integer.BYTES + frameBytes) {
      return false;
    }
    byte[] frame = loop.getDecodeBuffer(frameBytes);
    input.skipBytes(Integer.BYTES).readBytes(frame, 0, frameBytes);
    receiveFrame(frame, 0, frameBytes);
    return true;
  }

  /** Returns false, and closes this connection, if {@code frameBytes} is invalid. */
  private boolean checkFrameLength(int frameBytes) {
    int maxFrameBytes =
        peer == null
            ? Handshake.MAX_FRAME_BYTES
            : clientLimits == null
                ? TransportRules.getMaxMessageBytes(peer.wireVersion())
                : clientLimits.maxFrameBytes;
    if (frameBytes < 0 || frameBytes > maxFrameBytes) {
      refuseInput(
          "Frame length " + frameBytes + " is outside the range from 0 to " + maxFrameBytes);
      return false;
    }
    return true;
  }

  private void receiveFrame(byte[] input, int offset, int frameBytes) {
    Object value;
    try {
      value =
          (peer == null ? Handshake.CODEC : MessageCodec.INSTANCE)
              .decode(input, offset, frameBytes);
    } catch (MalformedDataException failure) {
      refuseInput("Malformed frame: " + failure.getMessage());
      return;
    }
    if (value instanceof ControllerMessage.ProtocolError error) {
      abort(CloseReason.LOST, "The remote end refused its input: " + error.detail());
    } else if (value instanceof ControllerMessage.TransferProgress) {
      lastProgressNanos = lastReceiveNanos;
    } else if (value instanceof Message message && TransportRules.isPermitted(getPeer(), message)) {
      if (hostAddresses != null) {
        hostAddresses.recordResult(connectedAddress);
        hostAddresses = null;
      }
      loop.countReceivedMessage();
      handler.onMessage(this, message);
    } else if (value instanceof Handshake.Acceptance acceptance) {
      loop.network.interceptChannel(requireNonNull(channel), acceptance.endpoint().node(), loop);
      receiveAcceptance(acceptance);
    } else if (value instanceof Handshake.ScramChallenge challenge) {
      requireNonNull(initiator).receiveChallenge(requireNonNull(channel), challenge.token());
    } else if (value instanceof Handshake.Rejection rejection) {
      abort(CloseReason.REJECTED, rejection.reason());
    } else {
      refuseInput("The remote end may not send " + value.getClass().getName());
    }
  }

  private void refuseInput(String detail) {
    if (clientLimits != null) {
      REFUSALS.logEvent(() -> "Closing " + this + ": " + detail);
    }
    closeWithError(detail);
  }

  /** Tells a client the cause, if the socket takes it at once, and closes. */
  private void closeWithError(String detail) {
    if (clientLimits != null) {
      send(new ControllerMessage.ProtocolError(detail));
      flushSendBuffer();
    }
    abort(CloseReason.LOST, detail);
  }

  private void receiveAcceptance(Handshake.Acceptance acceptance) {
    Channel openChannel = requireNonNull(channel);
    String defect = requireNonNull(initiator).findAcceptorDefect(openChannel);
    initiator = null;
    if (defect != null) {
      abort(CloseReason.REJECTED, defect);
    } else {
      isPeerUnderReview = true;
      completeHandshake(
          acceptance
              .endpoint()
              .createPeer(loop.findCertificatePrincipal(openChannel), acceptance.wireVersion()));
      isPeerUnderReview = false;
    }
  }

  /** Charges the buffers to the node's limit, and closes the connection if they grow beyond it. */
  private void chargeBuffers() {
    if (peer == null) {
      return;
    }
    long bufferedBytes = closed ? 0 : getBufferedBytes();
    if (bufferedBytes == chargedBytes) {
      return;
    }
    long smallBytes = clientLimits == null ? 0 : ClientLimits.SMALL_BUFFER_BYTES;
    long smallDelta = Math.min(bufferedBytes, smallBytes) - Math.min(chargedBytes, smallBytes);
    long largeDelta = bufferedBytes - chargedBytes - smallDelta;
    chargedBytes = bufferedBytes;
    boolean isWithinLimit;
    if (clientLimits == null) {
      isWithinLimit = loop.network.getClientLimits().chargeNodeBytes(largeDelta);
    } else {
      isWithinLimit = clientLimits.chargeSmallBuffers(smallDelta);
      isWithinLimit &= clientLimits.chargeBytes(largeDelta);
    }
    if (!isWithinLimit) {
      String peerKind = clientLimits == null ? "nodes" : "clients";
      REFUSALS.logEvent(() -> "Closing " + this + ": the buffers for " + peerKind + " are full");
      abort(CloseReason.LOST, "The node's buffers for " + peerKind + " are full");
    }
  }

  private long getBufferedBytes() {
    return clientLimits == null
        ? Math.max(0, getUnsentBytes() - ClientLimits.UNCHARGED_NODE_BYTES)
        : RetainedBuffers.getChargedBytes(internalBuffer()) + getUnsentBytes();
  }

  private void completeHandshake(Peer remotePeer) {
    cancelHandshakeTimer();
    peer = remotePeer;
    if (remotePeer.wireVersion() < Versions.LATEST) {
      reencodeQueuedMessages();
    }
    socket = SocketTransport.findPlainSocket(requireNonNull(channel), this);
    if (socket != null) {
      loop.setSocketReader(socket, this);
    }
    loop.addFlushTask(flushTask);
    handler.onOpen(this);
  }

  /** Messages that were sent before the handshake may have fields that the peer cannot decode. */
  private void reencodeQueuedMessages() {
    moveFramesToSendBuffer();
    ByteBuf queued = sendBuffer;
    if (queued != null) {
      sendBuffer = null;
      while (queued.isReadable()) {
        send(MessageCodec.INSTANCE.decode(queued.readSlice(queued.readInt())));
      }
      queued.release();
    }
  }

  private long getUnsentBytes() {
    return getQueuedBytes() + arenaBytes + (sendBuffer == null ? 0 : sendBuffer.readableBytes());
  }

  private long getQueuedBytes() {
    if (!mayHaveQueuedBytes || channel == null || !channel.isActive()) {
      return 0;
    }
    // bytesBeforeUnwritable counts to one byte above the high watermark.
    return SEND_LIMIT.high() + 1L - channel.bytesBeforeUnwritable();
  }

  /** Appends this connection's frames in the loop's arena to {@link #sendBuffer}. */
  void moveFramesToSendBuffer() {
    if (firstFrameOffset == FrameArena.NO_FRAME) {
      return;
    }
    if (sendBuffer == null) {
      sendBuffer = PooledByteBufAllocator.DEFAULT.directBuffer(arenaBytes);
    }
    int startIndex = sendBuffer.ensureWritable(arenaBytes).writerIndex();
    sendBuffer.writerIndex(startIndex + arenaBytes);
    takeFrames(sendBuffer.internalNioBuffer(startIndex, arenaBytes));
  }

  private void takeFrames(ByteBuffer target) {
    loop.frames.copyFrames(firstFrameOffset, target);
    firstFrameOffset = FrameArena.NO_FRAME;
    arenaBytes = 0;
  }

  private void flushSendBuffer() {
    if (channel == null || !isOpen()) {
      return;
    }
    writeToSocket();
    moveFramesToSendBuffer();
    ByteBuf frames = sendBuffer;
    if (frames == null) {
      if (chargedBytes > 0) {
        chargeBuffers();
      }
      return;
    }
    sendBuffer = null;
    mayHaveQueuedBytes = true;
    channel.writeAndFlush(RetainedBuffers.trimCapacity(frames), channel.voidPromise());
    chargeBuffers();
    if (chargedBytes > 0 && getUnsentBytes() > 0) {
      channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(unused -> chargeBuffers());
    }
  }

  /**
   * Writes the frames in the loop's arena, unless earlier bytes are unsent. What the socket does
   * not take at once moves to {@link #sendBuffer}.
   */
  private void writeToSocket() {
    // The descriptor of a closed socket may already belong to another file.
    if (arenaBytes == 0
        || arenaBytes > SocketBuffer.CAPACITY
        || sendBuffer != null
        || socket == null
        || !socket.isOpen()
        || getQueuedBytes() > 0) {
      return;
    }
    mayHaveQueuedBytes = false;
    SocketBuffer buffer = loop.getSocketBuffer();
    ByteBuffer output = buffer.startOutput();
    takeFrames(output);
    try {
      buffer.sendBytes(socket);
    } catch (IOException failure) {
      // The channel repeats the write, and handles its failure after reading the remaining input.
      socket = null;
    }
    if (output.hasRemaining()) {
      sendBuffer =
          PooledByteBufAllocator.DEFAULT.directBuffer(output.remaining()).writeBytes(output);
    }
  }

  /** Closes the socket without writing what is buffered. */
  private void abort(CloseReason reason, String detail) {
    if (hostAddresses != null && !closed) {
      hostAddresses.recordResult(null);
    }
    markClosed(reason, detail);
    if (channel != null && channel.isRegistered()) {
      channel.close();
    }
  }

  private void markClosed(CloseReason reason, String detail) {
    if (closed) {
      return;
    }
    closed = true;
    cancelHandshakeTimer();
    chargeBuffers();
    firstFrameOffset = FrameArena.NO_FRAME;
    arenaBytes = 0;
    if (sendBuffer != null) {
      sendBuffer.release();
      sendBuffer = null;
    }
    loop.execute(() -> handler.onClose(this, reason, detail));
  }

  private void cancelHandshakeTimer() {
    if (handshakeTimer != null) {
      handshakeTimer.cancel();
      handshakeTimer = null;
    }
  }
}
