package io.verdict.protocol.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.NotSslRecordException;
import io.verdict.protocol.ThrottledLog;
import io.verdict.protocol.codec.MalformedDataException;
import io.verdict.protocol.message.FaultMessage;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.security.Authenticator;
import io.verdict.protocol.security.ScramExchange;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import javax.security.sasl.SaslException;
import org.jspecify.annotations.Nullable;

/** Reads the first bytes of an accepted channel, and replaces itself with the right protocol. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes the channel.
final class ProtocolDetector extends ByteToMessageDecoder {
  private static final ThrottledLog REJECTIONS = new ThrottledLog(ProtocolDetector.class);

  /** Long, because a Kafka consumer sends its first request only when the application polls. */
  private static final long DETECTION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private static final int PREFIX_BYTES = 2 * Integer.BYTES;

  private final NettyLoop loop;
  private final IntFunction<ConnectionHandler> handlerForLoop;
  private final AcceptedSocket socket;
  private EventLoop.@Nullable Timer detectionTimer;
  private @Nullable ScramExchange scram;
  private boolean rejected;

  ProtocolDetector(
      NettyLoop loop, IntFunction<ConnectionHandler> handlerForLoop, AcceptedSocket socket) {
    this.loop = loop;
    this.handlerForLoop = handlerForLoop;
    this.socket = socket;
  }

  /** Tells the initiator why its handshake failed, and closes the channel. */
  static void rejectChannel(Channel channel, String reason) {
    logRejection(channel, reason);
    channel
        .writeAndFlush(new Handshake.Rejection(reason).encodeFrame())
        .addListener(ChannelFutureListener.CLOSE);
  }

  private static void logRejection(Channel channel, String reason) {
    REJECTIONS.logEvent(
        () -> "Rejected a connection from " + channel.remoteAddress() + ": " + reason);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    detectionTimer = loop.schedule(DETECTION_TIMEOUT_NANOS, context::close);
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    if (detectionTimer != null) {
      detectionTimer.cancel();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    if (actualReadableBytes() > 0) {
      socket.beginHandshake(/* claimsToBeNode= */ false);
    }
    super.channelReadComplete(context);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // The message of this exception dumps the bytes received, which may include a password.
    if (cause.getCause() instanceof NotSslRecordException) {
      logRejection(context.channel(), "The node requires TLS");
    } else if (!(cause instanceof IOException)) {
      logRejection(context.channel(), String.valueOf(cause.getMessage()));
    }
    context.close();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    if (rejected || !context.channel().isActive()) {
      input.skipBytes(input.readableBytes());
      return;
    }
    if (input.readableBytes() < Integer.BYTES) {
      return;
    }
    if (input.getInt(input.readerIndex()) != Handshake.MAGIC) {
      if (!socket.admitClient()) {
        rejected = true;
        logRejection(context.channel(), describeClientLimit());
        context.close();
        return;
      }
      loop.runGuarded(() -> loop.network.acceptKafkaChannel(context.channel(), loop));
      // Removal passes the buffered bytes to the handlers that were just added.
      context.pipeline().remove(this);
      return;
    }
    if (input.readableBytes() < PREFIX_BYTES) {
      return;
    }
    int frameBytes = input.getInt(input.readerIndex() + Integer.BYTES);
    if (frameBytes < 0 || frameBytes > Handshake.MAX_FRAME_BYTES) {
      throw new MalformedDataException("Invalid handshake length " + frameBytes);
    }
    if (input.readableBytes() < PREFIX_BYTES + frameBytes) {
      return;
    }
    Handshake handshake =
        Handshake.CODEC.decode(input.skipBytes(PREFIX_BYTES).readSlice(frameBytes));
    if (input.isReadable()) {
      throw new MalformedDataException("Expected nothing after a handshake frame");
    }
    try {
      if (handshake instanceof Handshake.ScramToken token) {
        context.writeAndFlush(answerToken(token).encodeFrame());
      } else if (handshake instanceof Handshake.Hello hello) {
        acceptHello(context, hello, authenticatePeer(context.channel(), hello));
      } else {
        throw new MalformedDataException("Expected a ScramToken or Hello frame");
      }
    } catch (SaslException failure) {
      rejected = true;
      rejectChannel(context.channel(), String.valueOf(failure.getMessage()));
    }
  }

  private Handshake answerToken(Handshake.ScramToken token) throws SaslException {
    Authenticator authenticator = loop.getAuthenticator();
    if (authenticator == null) {
      throw new SaslException("The node's security.protocol is PLAINTEXT");
    }
    if (!authenticator.isReady(loop.loopIndex)) {
      throw new SaslException(
          "The node has not received the SCRAM users yet. Without a controller quorum, use a"
              + " certificate");
    }
    if (scram == null) {
      scram = authenticator.startExchange(loop.loopIndex, token.mechanism());
    }
    return new Handshake.ScramChallenge(scram.evaluateToken(token.token()));
  }

  private Peer authenticatePeer(Channel channel, Handshake.Hello hello) throws SaslException {
    Authenticator authenticator = loop.getAuthenticator();
    if (authenticator == null) {
      return hello.endpoint().createPeer(null, hello.getCommonWireVersion());
    }
    String principal =
        scram != null ? scram.getPrincipal() : loop.findCertificatePrincipal(channel);
    if (principal == null) {
      throw new SaslException(
          "Authentication failed: neither a SCRAM login nor a trusted certificate that maps to a principal");
    }
    if (hello.endpoint().node() != null
        && (scram != null || !authenticator.isNodePrincipal(principal))) {
      throw new SaslException(
          principal + " claims to be a node, but has no certificate in node.principals");
    }
    return hello.endpoint().createPeer(principal, hello.getCommonWireVersion());
  }

  private void acceptHello(ChannelHandlerContext context, Handshake.Hello hello, Peer peer) {
    if (peer.node() != null) {
      socket.admitNode();
    } else if (!socket.admitClient()) {
      rejected = true;
      rejectChannel(context.channel(), describeClientLimit());
      return;
    }
    if (scram != null) {
      EventLoop.Timer userTimer = scram.watchUser(loop, context.channel()::close);
      context.channel().closeFuture().addListener(closed -> userTimer.cancel());
    }
    context.channel().config().setAutoRead(false);
    context.pipeline().remove(this);
    moveChannel(context.channel(), hello, peer);
  }

  private String describeClientLimit() {
    return loop.network.getClientLimits().describeRefusal();
  }

  private void moveChannel(Channel channel, Handshake.Hello hello, Peer peer) {
    NettyLoop targetLoop = loop.network.getLoopOfGroup(hello.groupId());
    Runnable answer = () -> targetLoop.execute(() -> answerHello(targetLoop, channel, hello, peer));
    if (targetLoop == loop) {
      answer.run();
    } else {
      channel
          .deregister()
          .addListener(
              deregistration ->
                  targetLoop.ioLoop.register(channel).addListener(registration -> answer.run()));
    }
  }

  private void answerHello(
      NettyLoop targetLoop, Channel channel, Handshake.Hello hello, Peer peer) {
    Handshake.Endpoint endpoint = targetLoop.network.describeEndpoint(targetLoop);
    int wireVersion = peer.wireVersion();
    String conflict =
        wireVersion < Math.max(hello.minWireVersion(), Handshake.MIN_WIRE_VERSION)
            ? ("No common wire version: the initiator supports %d to %d, the acceptor %d to %d."
                    + " Upgrade the client or node with the lower version; release 0.3 has version 3")
                .formatted(
                    hello.minWireVersion(),
                    hello.maxWireVersion(),
                    Handshake.MIN_WIRE_VERSION,
                    Handshake.MAX_WIRE_VERSION)
            : targetLoop.network.checkInitiator(hello.endpoint().node());
    if (conflict != null) {
      rejectChannel(channel, conflict);
      return;
    }
    channel.writeAndFlush(new Handshake.Acceptance(wireVersion, endpoint).encodeFrame());
    if (channel.isActive()) {
      if (hello.groupId() != FaultMessage.CONTROL_GROUP_ID) {
        targetLoop.network.interceptChannel(channel, peer.node(), targetLoop);
      }
      NettyConnection.accept(targetLoop, channel, peer, handlerForLoop.apply(targetLoop.loopIndex));
      channel.config().setAutoRead(true);
    }
  }
}
