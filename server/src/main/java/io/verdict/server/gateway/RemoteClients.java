package io.verdict.server.gateway;

import io.verdict.protocol.message.ControllerMessage.ProtocolError;
import io.verdict.protocol.message.GatewayMessage.ClientClosed;
import io.verdict.protocol.message.GatewayMessage.ClientRequest;
import io.verdict.protocol.message.GatewayMessage.ProbeLeader;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler.CloseReason;
import io.verdict.server.runtime.MessageDispatcher;
import java.util.HashMap;
import java.util.Map;
import org.agrona.collections.Long2ObjectHashMap;

/** Presents the requests that gateways forward to one event loop as those of its own clients. */
final class RemoteClients {
  private final MessageDispatcher dispatcher;
  private final RequestRouter router;
  private final Map<Connection, Long2ObjectHashMap<RemoteClient>> clientsByGateway =
      new HashMap<>();

  RemoteClients(MessageDispatcher dispatcher, RequestRouter router) {
    this.router = router;
    this.dispatcher = dispatcher;
  }

  void registerHandlers() {
    dispatcher.register(ClientRequest.class, this::dispatchRequest);
    dispatcher.register(ClientClosed.class, this::removeClient);
    dispatcher.register(ProbeLeader.class, Connection::send);
    dispatcher.addCloseListener((connection, reason) -> removeGateway(connection));
  }

  private void dispatchRequest(Connection gateway, ClientRequest request) {
    if (!gateway.isOpen()) {
      return;
    }
    RemoteClient client =
        clientsByGateway
            .computeIfAbsent(gateway, unused -> new Long2ObjectHashMap<>())
            .computeIfAbsent(
                request.client().clientId(),
                (long unused) -> new RemoteClient(gateway, request.client()));
    client.recordRequest();
    router.recordRequest(gateway);
    Message message = RemoteClient.decodeRequest(request.message());
    if (message == null) {
      client.send(new ProtocolError("The message is malformed, or cannot be forwarded"));
    } else {
      dispatcher.onMessage(client, message);
    }
  }

  private void removeClient(Connection gateway, ClientClosed closed) {
    router.relayClose(gateway, closed);
    Long2ObjectHashMap<RemoteClient> clients = clientsByGateway.get(gateway);
    RemoteClient client = clients == null ? null : clients.remove(closed.clientId());
    if (client != null) {
      if (!closed.hasMoved()) {
        client.markDisconnected();
      }

      dispatcher.onClose(client, CloseReason.LOST, "The producer has left its gateway");
    }
  }

  private void removeGateway(Connection gateway) {
    Long2ObjectHashMap<RemoteClient> clients = clientsByGateway.remove(gateway);
    if (clients != null) {
      for (RemoteClient client : clients.values()) {
        dispatcher.onClose(client, CloseReason.LOST, "The gateway's connection has closed");
      }
    }
  }
}
