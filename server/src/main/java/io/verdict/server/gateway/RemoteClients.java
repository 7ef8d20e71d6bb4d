package io.verdict.server.gateway;

import io.verdict.protocol.message.ControllerMessage.ProtocolError;
import io.verdict.protocol.message.GatewayMessage.ClientClosed;
import io.verdict.protocol.message.GatewayMessage.ClientRequest;
import io.verdict.protocol.message.GatewayMessage.ProbeLeader;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler.CloseReason;
import io.verdict.server.runtime.MemoryBudget;
import io.verdict.server.runtime.MessageDispatcher;
import java.util.HashMap;
import java.util.Map;
import org.agrona.collections.Long2ObjectHashMap;

/** Presents the requests that gateways forward to one event loop as those of its own clients. */
final class RemoteClients {
  /** A client with its identity, principal and map entry. */
  private static final int CLIENT_BYTES = 160;

  private final MemoryBudget budget;
  private final MessageDispatcher dispatcher;
  private final RequestRouter router;
  private final Map<Connection, Long2ObjectHashMap<RemoteClient>> clientsByGateway =
      new HashMap<>();

  RemoteClients(MessageDispatcher dispatcher, RequestRouter router, MemoryBudget budget) {
    this.budget = budget;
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
    Long2ObjectHashMap<RemoteClient> clients =
        clientsByGateway.computeIfAbsent(gateway, unused -> new Long2ObjectHashMap<>());
    RemoteClient client = clients.get(request.client().clientId());
    if (client == null) {
      if (!budget.tryReserveBytes(CLIENT_BYTES)) {
        return; // The producer resends its request.
      }
      client = new RemoteClient(gateway, request.client());
      clients.put(request.client().clientId(), client);
    }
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
      budget.releaseBytes(CLIENT_BYTES);
      if (!closed.hasMoved()) {
        client.markDisconnected();
      }

      dispatcher.onClose(client, CloseReason.LOST, "The producer has left its gateway");
    }
  }

  private void removeGateway(Connection gateway) {
    Long2ObjectHashMap<RemoteClient> clients = clientsByGateway.remove(gateway);
    if (clients != null) {
      budget.releaseBytes((long) CLIENT_BYTES * clients.size());
      for (RemoteClient client : clients.values()) {
        dispatcher.onClose(client, CloseReason.LOST, "The gateway's connection has closed");
      }
    }
  }
}
