package io.verdict.client.internal.routing;

import io.verdict.protocol.message.ControllerMessage.MetadataUpdate;
import io.verdict.protocol.message.LossMessage.ConfirmRuns;
import io.verdict.protocol.message.LossMessage.Generation;
import io.verdict.protocol.message.LossMessage.ObservedRun;
import io.verdict.protocol.message.LossMessage.RunsConfirmed;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.ConnectionHandler.CloseReason;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.ForwardingLoop;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.net.Versions;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A client's event loop, whose connections begin by naming the node's earlier runs that this client
 * knows. After a rollback of every node, only a client can know them.
 *
 * <p>They also name the last confirmed generation, so that the nodes which a recovery excluded
 * refuse this client. Confined to the event loop.
 */
public final class RunWitness extends ForwardingLoop<EventLoop> {
  private final Supplier<ClusterMetadata> metadata;
  private final Map<Long, Observation> observationsByDirectoryId = new HashMap<>();
  private long metadataUpdateNanos;

  /** Null for the initial generation. */
  private @Nullable Generation generation;

  /** Those to nodes of {@link #generation}. */
  private final Set<Connection> confirmedConnections = new LinkedHashSet<>();

  private record Observation(long incarnationId, long monotonicNanos) {}

  public RunWitness(EventLoop loop, Supplier<ClusterMetadata> metadata) {
    super(loop);
    this.metadata = metadata;
    metadataUpdateNanos = loop.getMonotonicNanos();
  }

  /** Requests must be sent only once the connection is open, so that they follow the runs. */
  @Override
  public Connection connect(Address address, int groupId, ConnectionHandler handler) {
    return loop.connect(address, groupId, new WitnessedConnection(handler));
  }

  private final class WitnessedConnection implements ConnectionHandler {
    private final ConnectionHandler handler;

    /** The generation that this connection named to the node. */
    private @Nullable Generation checkedGeneration;

    WitnessedConnection(ConnectionHandler handler) {
      this.handler = handler;
    }

    @Override
    public void onOpen(Connection connection) {
      // A recovered cluster has no node of an older release, which would ignore the generation.
      if (generation != null && !connection.supportsVersion(Versions.V4)) {
        connection.close();
        return;
      }
      checkedGeneration = generation;
      reportRuns(connection);
      handler.onOpen(connection);
    }

    @Override
    public void onMessage(Connection connection, Message message) {
      if (message instanceof RunsConfirmed confirmation) {
        handleConfirmation(connection, confirmation);
        return;
      }
      if (message instanceof MetadataUpdate) {
        metadataUpdateNanos = getMonotonicNanos();
      }
      handler.onMessage(connection, message);
    }

    private void handleConfirmation(Connection connection, RunsConfirmed confirmation) {
      if (!Objects.equals(generation, confirmation.generation())) {
        if (!Objects.equals(generation, checkedGeneration)) {
          connection.close(); // The node has compared itself with an outdated generation.
          return;
        }
        generation = confirmation.generation();
        List.copyOf(confirmedConnections).forEach(Connection::close);
      }
      confirmedConnections.add(connection);
      NodeIdentity node = Objects.requireNonNull(connection.getPeer().node());
      recordRun(node.directoryId(), node.incarnationId());
      confirmation.incarnationIdsByDirectoryId().forEach(RunWitness.this::recordRun);
    }

    @Override
    public void onClose(Connection connection, CloseReason reason, String detail) {
      confirmedConnections.remove(connection);
      handler.onClose(connection, reason, detail);
    }
  }

  private void reportRuns(Connection connection) {
    NodeIdentity node = connection.getPeer().node();
    if (node == null) {
      return;
    }
    BrokerMetadata broker = metadata.get().getBroker(node.nodeId());
    Observation registration =
        broker != null && broker.directoryId() == node.directoryId()
            ? new Observation(broker.incarnationId(), metadataUpdateNanos)
            : null;
    List<ObservedRun> runs =
        Stream.concat(
                Stream.ofNullable(observationsByDirectoryId.get(node.directoryId())),
                Stream.ofNullable(registration))
            .filter(run -> run.incarnationId() != node.incarnationId())
            .map(
                run ->
                    new ObservedRun(
                        run.incarnationId(),
                        TimeUnit.NANOSECONDS.toMillis(getMonotonicNanos() - run.monotonicNanos())))
            .toList();
    connection.send(new ConfirmRuns(runs, generation));
  }

  private void recordRun(long directoryId, long incarnationId) {
    observationsByDirectoryId.put(directoryId, new Observation(incarnationId, getMonotonicNanos()));
  }
}
