package io.verdict.server.controller;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.ThrottledLog;
import io.verdict.protocol.message.ControllerMessage.AccessDescription;
import io.verdict.protocol.message.ControllerMessage.DescribeAccess;
import io.verdict.protocol.message.ControllerMessage.Description;
import io.verdict.protocol.message.ControllerMessage.GetDescription;
import io.verdict.protocol.message.ControllerMessage.Ping;
import io.verdict.protocol.message.ControllerMessage.Pong;
import io.verdict.protocol.message.ControllerMessage.ProtocolError;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.Peer;
import io.verdict.server.runtime.LoopContext;
import java.util.List;
import java.util.Objects;

/**
 * Answers the requests with which a cluster client bootstraps, tests its connections and lists
 * ACLs.
 */
public final class DiscoveryHandler {
  private static final ThrottledLog REFUSALS = new ThrottledLog(DiscoveryHandler.class);

  private DiscoveryHandler() {}

  /** Registers the handlers; every loop of every node needs them. */
  public static void register(LoopContext context) {
    context
        .dispatcher()
        .register(
            DescribeAccess.class,
            (connection, request) ->
                connection.send(describeAccess(context.cluster().getMetadata(), request)));
    context.dispatcher().addOpenListener(connection -> refuseOutdatedNode(context, connection));
    context.dispatcher().register(Ping.class, (connection, ping) -> connection.send(new Pong()));
    context
        .dispatcher()
        .register(
            GetDescription.class,
            (connection, request) ->
                connection.send(
                    new Description(Objects.requireNonNull(context.cluster().getDescription()))));
  }

  /** A node below the cluster version could not decode the entries that it would replicate. */
  private static void refuseOutdatedNode(LoopContext context, Connection connection) {
    Peer peer = connection.getPeer();
    int clusterVersion = context.cluster().getMetadata().getClusterVersion();
    if (peer.node() != null && peer.wireVersion() < clusterVersion) {
      String detail =
          "Node %d supports version %d, but the cluster version is %d; upgrade that node"
              .formatted(peer.node().nodeId(), peer.wireVersion(), clusterVersion);
      REFUSALS.logEvent(() -> detail);
      connection.send(new ProtocolError(detail));
      connection.close();
    }
  }

  private static AccessDescription describeAccess(
      ClusterMetadata metadata, DescribeAccess request) {
    if (metadata.getVersion() < request.minMetadataVersion()) {
      return new AccessDescription(request.requestId(), ErrorCode.NOT_LEADER, List.of(), List.of());
    }
    return new AccessDescription(
        request.requestId(),
        ErrorCode.NONE,
        List.copyOf(metadata.getAccess().getAcls()),
        List.copyOf(metadata.getAccess().getVerifiers().keySet()));
  }
}
