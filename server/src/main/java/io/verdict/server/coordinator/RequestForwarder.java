package io.verdict.server.coordinator;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage.ForwardedRequest;
import io.verdict.protocol.message.CoordinatorMessage.ForwardedResponse;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.MessageCodec;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.Peer;
import io.verdict.server.coordinator.decision.RelayedConnection;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.MessageDispatcher;

/**
 * Relays resolutions and inquiries between a shard's leader and requesters that reach only other
 * controllers, since a reachable majority need not include the leader. Requests are idempotent and
 * resent by their senders, so nothing is stored per request.
 */
final class RequestForwarder {

  private final LoopContext context;
  private final BiMap<Connection, Long> requesterIds = HashBiMap.create();
  private long nextRequesterId;

  RequestForwarder(LoopContext context) {
    this.context = context;
    MessageDispatcher dispatcher = context.dispatcher();
    dispatcher.register(
        ForwardedRequest.class,
        (connection, request) ->
            dispatcher.onMessage(
                new RelayedConnection(connection, request.clientPrincipal(), request.requesterId()),
                MessageCodec.INSTANCE.decode(request.message())));
    dispatcher.register(ForwardedResponse.class, (connection, response) -> relayResponse(response));
    dispatcher.addCloseListener((connection, reason) -> requesterIds.remove(connection));
  }

  /** Passes {@code request} on if another node leads {@code shard} and is reachable. */
  void forwardRequest(Connection requester, int shard, Message request) {
    ClusterView cluster = context.cluster();
    int groupId = GroupIds.getShardGroupId(shard);
    int leaderId = cluster.getLeaderId(groupId);
    if (leaderId == context.identity().nodeId()
        || !cluster.hasQuorum(groupId)
        || !requester.isOpen()
        || requester instanceof RelayedConnection) {
      return;
    }
    Connection leader = cluster.getConnection(leaderId, groupId);
    if (leader != null && leader.isWritable()) {
      long requesterId = requesterIds.computeIfAbsent(requester, unused -> nextRequesterId++);
      Peer peer = requester.getPeer();
      leader.send(
          new ForwardedRequest(
              requesterId,
              peer.node() == null ? peer.principal() : null,
              MessageCodec.INSTANCE.encode(request, cluster.getMetadata().getClusterVersion())));
    }
  }

  private void relayResponse(ForwardedResponse response) {
    Connection requester = requesterIds.inverse().get(response.requesterId());
    if (requester != null) {
      requester.send(MessageCodec.INSTANCE.decode(response.message()));
    }
  }
}
