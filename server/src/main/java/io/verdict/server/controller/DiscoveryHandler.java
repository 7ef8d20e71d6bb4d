package io.verdict.server.controller;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.ControllerMessage.AccessDescription;
import io.verdict.protocol.message.ControllerMessage.DescribeAccess;
import io.verdict.protocol.message.ControllerMessage.Description;
import io.verdict.protocol.message.ControllerMessage.GetDescription;
import io.verdict.protocol.message.ControllerMessage.Ping;
import io.verdict.protocol.message.ControllerMessage.Pong;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.server.runtime.LoopContext;
import java.util.List;
import java.util.Objects;

/**
 * Answers the requests with which a cluster client bootstraps, tests its connections and lists
 * ACLs.
 */
public final class DiscoveryHandler {
  private DiscoveryHandler() {}

  /** Registers the handlers; every loop of every node needs them. */
  public static void register(LoopContext context) {
    context
        .dispatcher()
        .register(
            DescribeAccess.class,
            (connection, request) ->
                connection.send(describeAccess(context.cluster().getMetadata(), request)));
    context.dispatcher().register(Ping.class, (connection, ping) -> connection.send(new Pong()));
    context
        .dispatcher()
        .register(
            GetDescription.class,
            (connection, request) ->
                connection.send(
                    new Description(Objects.requireNonNull(context.cluster().getDescription()))));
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
