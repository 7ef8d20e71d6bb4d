package io.verdict.protocol.netty;

import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.ForwardingLoop;
import io.verdict.protocol.security.Credentials;

/** A view of a loop whose connections use one client's credentials, so clients can share loops. */
final class AuthenticatedLoop extends ForwardingLoop<NettyLoop> {
  private final Credentials credentials;

  AuthenticatedLoop(NettyLoop loop, Credentials credentials) {
    super(loop);
    this.credentials = credentials;
  }

  @Override
  public Connection connect(Address address, int groupId, ConnectionHandler handler) {
    return loop.connect(address, groupId, handler, credentials);
  }
}
