package io.verdict.server.node;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.ControllerMessage.Description;
import io.verdict.protocol.message.ControllerMessage.GetDescription;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.net.Connection;
import io.verdict.server.runtime.LoopContext;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the controllers whose setting {@code controllers} names the same nodes as this one's. A
 * leader derives its group's voters from that setting, so one wrong file must not suffice.
 */
final class ControllerAgreement {
  private final LoopContext context;
  private final Set<Integer> controllerIds;

  /**
   * A process never changes its setting, so it is asked once. False while the answer is pending.
   */
  private final Map<Connection, Boolean> agreements = new HashMap<>();

  ControllerAgreement(LoopContext context) {
    this.context = context;
    controllerIds = getControllerIds(requireNonNull(context.cluster().getDescription()));
    context
        .dispatcher()
        .register(
            Description.class,
            (connection, response) ->
                agreements.replace(
                    connection, getControllerIds(response.description()).equals(controllerIds)));
    context.dispatcher().addCloseListener((connection, reason) -> agreements.remove(connection));
  }

  /** Returns false until {@code nodeId} has answered on the current connection. */
  boolean hasSameControllers(int nodeId) {
    if (nodeId == context.identity().nodeId()) {
      return true;
    }
    Connection connection = context.cluster().getConnection(nodeId, GroupIds.METADATA);
    if (connection == null || !connection.isOpen()) {
      return false;
    }
    Boolean agrees = agreements.putIfAbsent(connection, false);
    if (agrees == null) {
      connection.send(new GetDescription());
    }
    return Boolean.TRUE.equals(agrees);
  }

  private static Set<Integer> getControllerIds(ClusterDescription description) {
    return description.controllers().stream()
        .map(ClusterDescription.Controller::nodeId)
        .collect(Collectors.toSet());
  }
}
