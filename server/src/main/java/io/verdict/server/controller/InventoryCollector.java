package io.verdict.server.controller;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.message.NodeMessage.ListReplicas;
import io.verdict.protocol.message.NodeMessage.StoredReplica;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.net.Versions;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Asks each run of a broker once for its replicas, on behalf of the metadata leader. */
final class InventoryCollector {
  private record Answer(NodeIdentity broker, List<StoredReplica> replicas) {}

  private final BrokerLiveness liveness;
  private final Map<Integer, Connection> askedConnections = new TreeMap<>();
  private final Map<Integer, Answer> answers = new TreeMap<>();

  InventoryCollector(BrokerLiveness liveness) {
    this.liveness = liveness;
  }

  void recordReplicas(NodeIdentity broker, List<StoredReplica> replicas) {
    answers.put(broker.nodeId(), new Answer(broker, replicas));
  }

  /** Makes {@link #collectInventory} ask every broker again. */
  void discardAnswers() {
    answers.clear();
    askedConnections.clear();
  }

  /** Returns the run of a broker that has answered. */
  long getIncarnationId(int nodeId) {
    return requireNonNull(answers.get(nodeId)).broker.incarnationId();
  }

  /** Returns what the running brokers have answered, and asks the others. */
  ReplicaInventory collectInventory() {
    ReplicaInventory inventory = new ReplicaInventory();
    for (BrokerSession session : liveness.listUpSessions()) {
      int nodeId = session.identity.nodeId();
      Answer answer = answers.get(nodeId);
      Connection connection = session.connection;
      if (answer != null && answer.broker.equals(session.identity)) {
        inventory.addNode(nodeId, answer.replicas);
      } else if (connection != null
          && connection.supportsVersion(Versions.V3)
          && !connection.equals(askedConnections.put(nodeId, connection))) {
        connection.send(new ListReplicas(0));
      }
    }
    return inventory;
  }
}
