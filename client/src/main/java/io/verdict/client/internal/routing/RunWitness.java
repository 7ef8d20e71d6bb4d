package io.verdict.client.internal.routing;

import io.verdict.protocol.message.ControllerMessage.MetadataUpdate;
import io.verdict.protocol.message.LossMessage.ConfirmRuns;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A client's event loop, whose connections begin by naming the node's earlier runs that this client
 * knows. After a rollback of every node, only a client can know them. Confined to the event loop.
 */
public final class RunWitness extends ForwardingLoop<EventLoop> {
  private final Supplier<ClusterMetadata> metadata;
  private final Map<Long, Observation> observationsByDirectoryId = new HashMap<>();
  private long metadataUpdateNanos;

  private record Observation(long incarnationId, long monotonicNanos) {}

  public RunWitness(EventLoop loop, Supplier<ClusterMetadata> metadata) {
    super(loop);
    this.metadata = metadata;
    metadataUpdateNanos = loop.getMonotonicNanos();
  }

  /** Requests must be sent only once the connection is open, so that they follow the runs. */
  @Override
  public Connection connect(Address address, int groupId, ConnectionHandler handler) {
    return loop.connect(
        address,
        groupId,
        new ConnectionHandler() {
          @Override
          public void onOpen(Connection connection) {
            reportRuns(connection);
            handler.onOpen(connection);
          }

          @Override
          public void onMessage(Connection connection, Message message) {
            if (message instanceof RunsConfirmed confirmation) {
              NodeIdentity node = Objects.requireNonNull(connection.getPeer().node());
              recordRun(node.directoryId(), node.incarnationId());
              confirmation.incarnationIdsByDirectoryId().forEach(RunWitness.this::recordRun);
              return;
            }
            if (message instanceof MetadataUpdate) {
              metadataUpdateNanos = getMonotonicNanos();
            }
            handler.onMessage(connection, message);
          }

          @Override
          public void onClose(Connection connection, CloseReason reason, String detail) {
            handler.onClose(connection, reason, detail);
          }
        });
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
    connection.send(new ConfirmRuns(runs));
  }

  private void recordRun(long directoryId, long incarnationId) {
    observationsByDirectoryId.put(directoryId, new Observation(incarnationId, getMonotonicNanos()));
  }
}
