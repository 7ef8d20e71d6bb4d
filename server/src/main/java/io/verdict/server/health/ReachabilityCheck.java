package io.verdict.server.health;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.HealthMessage.ConfirmReachability;
import io.verdict.protocol.message.HealthMessage.ReachabilityConfirmed;
import io.verdict.protocol.metadata.ClusterDescription.Controller;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.timing.ReadinessTiming;
import io.verdict.server.runtime.LoopContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Learns whether the controllers reach this node at its advertised address. Heartbeats do not show
 * that, because they use connections that this node opened. It runs on loop 0.
 */
public final class ReachabilityCheck {
  private final LoopContext context;
  private final ReadinessTiming timing;
  private final Map<Integer, Long> confirmationNanosByNodeId = new HashMap<>();

  /** Starts to ask the controllers. */
  public ReachabilityCheck(LoopContext context) {
    this.context = context;
    timing = new ReadinessTiming(context.cluster().getTiming());
    context
        .dispatcher()
        .register(
            ReachabilityConfirmed.class,
            (connection, message) -> recordConfirmation(getNodeId(connection)));
    context.loop().scheduleRepeating(timing.timing().getResponseNanos(), this::sendRequests);
  }

  /** Answers the checks of other nodes. */
  public static void registerResponder(LoopContext context) {
    context
        .dispatcher()
        .register(
            ConfirmReachability.class,
            (connection, request) -> {
              Connection outgoing =
                  context.cluster().getConnection(getNodeId(connection), GroupIds.METADATA);
              if (outgoing != null && outgoing.isOpen() && outgoing.supportsVersion(Versions.V4)) {
                outgoing.send(new ReachabilityConfirmed());
              }
            });
  }

  /**
   * Returns the controllers that do not reach this node, unless a majority does. That suffices,
   * because other nodes can tunnel through it, and one controller's fault must not count against
   * every node.
   */
  public List<Integer> listBlockedControllerIds() {
    List<Integer> unconfirmedIds = listUnconfirmedIds(timing.getConfirmationTimeoutNanos());
    return 2 * unconfirmedIds.size() < getControllers().size() ? List.of() : unconfirmedIds;
  }

  private void sendRequests() {
    for (int nodeId : listUnconfirmedIds(timing.getConfirmationIntervalNanos())) {
      Connection connection = context.cluster().getConnection(nodeId, GroupIds.METADATA);
      if (connection != null && connection.isOpen()) {
        if (connection.supportsVersion(Versions.V4)) {
          connection.send(new ConfirmReachability());
        } else {
          recordConfirmation(nodeId); // A rolling upgrade may wait for readiness.
        }
      }
    }
  }

  private List<Integer> listUnconfirmedIds(long maxAgeNanos) {
    long minNanos = context.loop().getActiveNanos() - maxAgeNanos;
    return getControllers().stream()
        .map(Controller::nodeId)
        .filter(nodeId -> nodeId != context.identity().nodeId())
        .filter(nodeId -> confirmationNanosByNodeId.getOrDefault(nodeId, Long.MIN_VALUE) < minNanos)
        .toList();
  }

  private void recordConfirmation(int nodeId) {
    confirmationNanosByNodeId.put(nodeId, context.loop().getActiveNanos());
  }

  private List<Controller> getControllers() {
    return requireNonNull(context.cluster().getDescription()).controllers();
  }

  private static int getNodeId(Connection connection) {
    return requireNonNull(connection.getPeer().node()).nodeId();
  }
}
