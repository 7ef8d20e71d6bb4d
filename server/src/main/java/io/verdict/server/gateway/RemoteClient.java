package io.verdict.server.gateway;

import io.verdict.protocol.codec.MalformedDataException;
import io.verdict.protocol.message.BrokerMessage;
import io.verdict.protocol.message.CoordinatorMessage;
import io.verdict.protocol.message.GatewayMessage.ClientIdentity;
import io.verdict.protocol.message.GatewayMessage.ClientResponse;
import io.verdict.protocol.message.GatewayMessage.ProbeLeader;
import io.verdict.protocol.message.GatewayMessage.RetriableWrite;
import io.verdict.protocol.message.GatewayMessage.VotingWrite;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.MessageCodec;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.Peer;
import org.jspecify.annotations.Nullable;

/** A leader's end of the path to one producer, through that producer's gateway. */
public final class RemoteClient implements Connection {
  /** Larger responses are dropped while the shared connection is above its watermark. */
  private static final int MAX_SMALL_RESPONSE_BYTES = 256;

  private final Connection gateway;
  private final ClientIdentity identity;
  private final Peer peer;
  private long lastReceiveNanos;
  private boolean isDisconnected;

  RemoteClient(Connection gateway, ClientIdentity identity) {
    this.gateway = gateway;
    this.identity = identity;
    peer = createPeer(identity.principal(), identity.wireVersion());
  }

  /** A producer must not acquire the permissions of the nodes that carry its request. */
  public static Peer createPeer(String principal, int wireVersion) {
    return new Peer(null, principal, 0, 1, wireVersion);
  }

  /**
   * Returns a producer's nested request, or null if it is malformed or needs its own connection.
   */
  public static @Nullable Message decodeRequest(byte[] encoded) {
    try {
      Message message = MessageCodec.INSTANCE.decode(encoded);
      boolean isForwardable =
          message instanceof VotingWrite
              || message instanceof RetriableWrite
              || message instanceof CoordinatorMessage
              || message instanceof BrokerMessage
              || message instanceof ProbeLeader;
      return isForwardable ? message : null;
    } catch (MalformedDataException exception) {
      return null;
    }
  }

  void markDisconnected() {
    isDisconnected = true;
  }

  void recordRequest() {
    lastReceiveNanos = gateway.getLastReceiveNanos();
  }

  @Override
  public void send(Message message) {
    sendResponse(
        gateway,
        new ClientResponse(
            identity.clientId(), MessageCodec.INSTANCE.encode(message, peer.wireVersion())));
  }

  static void sendResponse(Connection gateway, ClientResponse response) {
    if (response.message().length
        <= (gateway.isWritable() ? Gateway.MAX_NESTED_BYTES : MAX_SMALL_RESPONSE_BYTES)) {
      gateway.send(response);
    }
  }

  /** Stays true when the gateway fails or the producer moves to another one. */
  @Override
  public boolean isOpen() {
    return !isDisconnected;
  }

  @Override
  public boolean isWritable() {
    return gateway.isWritable();
  }

  @Override
  public Peer getPeer() {
    return peer;
  }

  @Override
  public long getLastReceiveNanos() {
    return lastReceiveNanos;
  }

  /** Does nothing, because other producers share the gateway's connection. */
  @Override
  public void close() {}

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(identity.clientId());
  }
}
