package io.verdict.server.identity;

import io.verdict.protocol.message.NodeMessage.Evidence;
import io.verdict.protocol.message.NodeMessage.PositionChallenge;
import io.verdict.protocol.message.NodeMessage.PositionConfirmation;
import io.verdict.protocol.message.NodeMessage.PositionReport;
import io.verdict.protocol.message.NodeMessage.StartupAnswer;
import io.verdict.protocol.message.NodeMessage.StartupQuery;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.runtime.Worker;
import io.verdict.server.raft.PositionWitness;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.MessageDispatcher;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * One event loop's part in detecting disks that were restored from an old copy. It exchanges WAL
 * positions with every connected node, and stops this node if another has seen a position that its
 * disk lacks.
 */
public final class Witness implements PositionWitness {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final DataDirectory directory;
  private final WitnessStore store;
  private final Worker worker;
  private final Address address;
  private final Map<Connection, Long> reportedPositions = new LinkedHashMap<>();
  private List<BrokerMetadata> previousBrokers = List.of();
  private volatile boolean saving;

  /** Starts on the calling loop; {@code worker} is the one that writes the identity file. */
  public Witness(
      LoopContext context,
      DataDirectory directory,
      WitnessStore store,
      Worker worker,
      Address address) {
    this.directory = directory;
    this.store = store;
    this.worker = worker;
    this.address = address;
    MessageDispatcher dispatcher = context.dispatcher();
    dispatcher.register(
        StartupQuery.class, (connection, query) -> answerQuery(connection, directory, store));
    dispatcher.register(PositionReport.class, this::handleReport);
    dispatcher.register(PositionChallenge.class, this::handleChallenge);
    dispatcher.register(
        PositionConfirmation.class,
        (connection, message) -> store.recordConfirmation(getNode(connection), message.evidence()));
    dispatcher.addOpenListener(this::addConnection);
    dispatcher.addCloseListener((connection, reason) -> reportedPositions.remove(connection));
    context.loop().scheduleRepeating(INTERVAL_NANOS, this::reportPosition);
    if (context.loopIndex() == 0) {
      context.loop().scheduleRepeating(INTERVAL_NANOS, this::saveStore);
      context
          .loop()
          .scheduleRepeating(
              INTERVAL_NANOS, () -> removeUnregisteredBrokers(context.cluster().getMetadata()));
    }
  }

  static void answerQuery(Connection connection, DataDirectory directory, WitnessStore store) {
    connection.send(
        new StartupAnswer(directory.getFounding(), store.getEvidence(getNode(connection))));
  }

  @Override
  public void recordPosition(Connection connection, long position) {
    Evidence earlierEvidence = store.recordPosition(getNode(connection), position);
    if (earlierEvidence != null) {
      connection.send(new PositionChallenge(earlierEvidence));
    }
  }

  private void addConnection(Connection connection) {
    NodeIdentity node = connection.getPeer().node();
    if (node != null) {
      reportedPositions.put(connection, -1L);
      // The challenge precedes any request or response that a rolled-back peer could act on.
      Evidence evidence = store.getEvidence(node);
      if (evidence != null && evidence.incarnationId() != node.incarnationId()) {
        connection.send(new PositionChallenge(evidence));
      }
    }
  }

  private void handleReport(Connection connection, PositionReport report) {
    store.recordAddress(getNode(connection).nodeId(), report.address());
    recordPosition(connection, report.position());
  }

  private void handleChallenge(Connection connection, PositionChallenge challenge) {
    if (directory.containsPosition(challenge.evidence())) {
      connection.send(new PositionConfirmation(challenge.evidence()));
      return;
    }
    int witnessId = getNode(connection).nodeId();
    connection.close();
    worker.submit(
        () -> {
          directory.markSuspect();
          throw new IOException(
              "The data directory is an old copy: node %d has seen %s. Restart this node to rejoin"
                      .formatted(witnessId, challenge.evidence())
                  + " as a new member");
        });
  }

  private void reportPosition() {
    long position = directory.getStorage().getSyncedWalPosition();
    for (Map.Entry<Connection, Long> entry : reportedPositions.entrySet()) {
      if (entry.setValue(position) != position) {
        entry.getKey().send(new PositionReport(address, position));
      }
    }
  }

  /** Acts only on an observed removal, because stale metadata also lacks new brokers. */
  private void removeUnregisteredBrokers(ClusterMetadata metadata) {
    for (BrokerMetadata broker : previousBrokers) {
      if (metadata.getBroker(broker.nodeId()) == null) {
        store.removeAddress(broker.nodeId());
      }
    }
    previousBrokers = List.copyOf(metadata.getBrokers());
  }

  private void saveStore() {
    if (!saving) {
      saving = true;
      worker.submit(
          () -> {
            store.saveChanges();
            saving = false;
          });
    }
  }

  private static NodeIdentity getNode(Connection connection) {
    return Objects.requireNonNull(connection.getPeer().node());
  }
}
