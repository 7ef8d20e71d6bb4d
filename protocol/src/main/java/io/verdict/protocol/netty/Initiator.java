package io.verdict.protocol.netty;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.ConnectionHandler.CloseReason;
import io.verdict.protocol.security.Authenticator;
import io.verdict.protocol.security.Credentials;
import io.verdict.protocol.security.ScramLogin;
import java.security.NoSuchAlgorithmException;
import java.util.function.BiConsumer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.security.sasl.SaslClient;
import javax.security.sasl.SaslException;
import org.jspecify.annotations.Nullable;

/** The connecting end of a handshake: TLS if it has credentials, SCRAM if it has a login, Hello. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes the channel.
final class Initiator {
  private final NettyLoop loop;
  private final Address address;
  private final @Nullable Credentials credentials;
  private final Handshake.Hello hello;
  private final BiConsumer<CloseReason, String> onFailure;

  /** Used by one background task at a time, because the peer answers only the last one's token. */
  private volatile @Nullable SaslClient saslClient;

  private boolean helloSent;

  Initiator(
      NettyLoop loop,
      Address address,
      @Nullable Credentials credentials,
      Handshake.Hello hello,
      BiConsumer<CloseReason, String> onFailure) {
    this.loop = loop;
    this.address = address;
    this.credentials = credentials;
    this.hello = hello;
    this.onFailure = onFailure;
  }

  /** Called once {@code channel} is connected. */
  void startHandshake(Channel channel) {
    if (credentials == null) {
      sendHello(channel);
      return;
    }
    ScramLogin login = credentials.login();
    SSLEngine engine = credentials.tls().createClientEngine(address);
    if (hello.endpoint().node() != null) {
      SSLParameters parameters = engine.getSSLParameters();
      parameters.setApplicationProtocols(new String[] {TlsAcceptor.NODE_PROTOCOL_NAME});
      engine.setSSLParameters(parameters);
    }
    SslHandler tls = new SslHandler(engine, loop.network.outgoingHandshakes.bindChannel(channel));
    channel.pipeline().addFirst(tls);
    tls.handshakeFuture()
        .addListener(
            result -> {
              if (result.cause() instanceof SSLException failure) {
                onFailure.accept(
                    CloseReason.REJECTED, "TLS handshake failed: " + failure.getMessage());
              } else if (!result.isSuccess()) {
                onFailure.accept(
                    CloseReason.LOST,
                    "Closed during the TLS handshake; the node's security.protocol may be PLAINTEXT, or it is overloaded");
              } else if (login == null) {
                sendHello(channel);
              } else {
                receiveChallenge(channel, new byte[0]);
              }
            });
  }

  /** Answers off the loop, because deriving the key from the password takes milliseconds. */
  void receiveChallenge(Channel channel, byte[] challenge) {
    ScramLogin login = credentials == null ? null : credentials.login();
    if (login == null || helloSent) {
      onFailure.accept(CloseReason.LOST, "Unexpected SCRAM challenge");
    } else {
      loop.network
          .outgoingHandshakes
          .bindChannel(channel)
          .execute(() -> answerChallenge(channel, login, challenge));
    }
  }

  /** Returns why the acceptor must not be trusted as a node, or null. */
  @Nullable String findAcceptorDefect(Channel channel) {
    if (!helloSent) {
      return "The remote end accepted the connection before the authentication completed";
    }
    Authenticator authenticator = loop.getAuthenticator();
    if (authenticator == null) {
      return null;
    }
    String principal = loop.findCertificatePrincipal(channel);
    return principal != null && authenticator.isNodePrincipal(principal)
        ? null
        : "The remote end's principal " + principal + " is not in node.principals";
  }

  private void answerChallenge(Channel channel, ScramLogin login, byte[] challenge) {
    try {
      if (saslClient == null) {
        saslClient = login.createSaslClient();
      }
      SaslClient client = requireNonNull(saslClient);
      byte[] token = client.evaluateChallenge(challenge);
      if (client.isComplete()) {
        loop.execute(() -> sendHello(channel));
      } else {
        channel.writeAndFlush(
            new Handshake.ScramToken(login.user().mechanism(), token).encodeFrame());
      }
    } catch (SaslException | NoSuchAlgorithmException | RuntimeException failure) {
      loop.execute(
          () -> onFailure.accept(CloseReason.REJECTED, "The node's SCRAM challenge is invalid"));
    }
  }

  private void sendHello(Channel channel) {
    helloSent = true;
    channel.writeAndFlush(hello.encodeFrame());
  }
}
