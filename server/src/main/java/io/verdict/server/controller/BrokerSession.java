package io.verdict.server.controller;

import io.verdict.protocol.message.ControllerMessage.BrokerHeartbeat;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.NodeIdentity;
import org.jspecify.annotations.Nullable;

/** What one controller has heard from the latest run of one broker. */
final class BrokerSession {
  final NodeIdentity identity;
  BrokerHeartbeat heartbeat;
  long lastHeartbeatNanos;

  /** The connection of the latest heartbeat, until it closes. */
  @Nullable Connection connection;

  /** Whether a probe has shown that this run has ended. */
  boolean exited;

  BrokerLiveness.Status status = BrokerLiveness.Status.UNKNOWN;

  /** When the broker last came up, or was last seen unfit to lead. */
  long healthySinceNanos;

  BrokerSession(NodeIdentity identity, BrokerHeartbeat heartbeat) {
    this.identity = identity;
    this.heartbeat = heartbeat;
  }

  boolean isUp() {
    return status == BrokerLiveness.Status.UP;
  }

  boolean isHealthy() {
    return isUp() && !heartbeat.diskImpaired() && !heartbeat.shuttingDown();
  }
}
