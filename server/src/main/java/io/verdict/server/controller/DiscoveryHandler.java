package io.verdict.server.controller;

import io.verdict.protocol.message.ControllerMessage.Description;
import io.verdict.protocol.message.ControllerMessage.GetDescription;
import io.verdict.protocol.message.ControllerMessage.Ping;
import io.verdict.protocol.message.ControllerMessage.Pong;
import io.verdict.server.runtime.LoopContext;
import java.util.Objects;

/** Answers the requests with which a cluster client bootstraps and tests its connections. */
public final class DiscoveryHandler {
  private DiscoveryHandler() {}

  /** Registers the handlers; every loop of every node needs them. */
  public static void register(LoopContext context) {
    context.dispatcher().register(Ping.class, (connection, ping) -> connection.send(new Pong()));
    context
        .dispatcher()
        .register(
            GetDescription.class,
            (connection, request) ->
                connection.send(
                    new Description(Objects.requireNonNull(context.cluster().getDescription()))));
  }
}
