package io.verdict.server.recovery.rollback;

import io.verdict.protocol.ThrottledLog;
import io.verdict.protocol.message.ControllerMessage.ProtocolError;
import io.verdict.protocol.message.LossMessage.DirectoryReplaced;
import io.verdict.protocol.message.LossMessage.ExcludeRuns;
import io.verdict.protocol.message.LossMessage.HistoryConflict;
import io.verdict.protocol.message.LossMessage.RestoreNotice;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.NodeMessage.Evidence;
import io.verdict.protocol.message.NodeMessage.PositionChallenge;
import io.verdict.protocol.message.NodeMessage.PositionConfirmation;
import io.verdict.protocol.message.NodeMessage.PositionReport;
import io.verdict.protocol.message.NodeMessage.StartupAnswer;
import io.verdict.protocol.message.NodeMessage.StartupQuery;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterDescription.Controller;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Clock;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.runtime.Worker;
import io.verdict.server.identity.DataDirectory;
import io.verdict.server.raft.PositionRecorder;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.MessageDispatcher;
import io.verdict.server.runtime.PeerClocks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's part in detecting disks that were restored from an old copy. It exchanges WAL
 * positions with every connected node, and stops this node if another has seen a position that its
 * disk lacks.
 */
public final class RollbackDetector implements PositionRecorder {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** It is below the interval, so that a late timer does not cost its loop the next report. */
  private static final long MIN_REPORT_GAP_NANOS = INTERVAL_NANOS * 9 / 10;

  private static final long NOT_REPORTED = -1;
  private static final BinaryOperator<Connection> LAST_USED =
      BinaryOperator.maxBy(Comparator.comparingLong(Connection::getLastReceiveNanos));
  private static final int MAX_HELD_MESSAGE_COUNT = 100_000;

  private static final ThrottledLog REFUSALS = new ThrottledLog(RollbackDetector.class);

  private final Clock clock;
  private final PeerClocks peerClocks;
  private final DataDirectory directory;
  private final MessageDispatcher dispatcher;
  private final PositionStore store;
  private final Worker worker;
  private final Address address;
  private final ControllerConflicts conflicts;
  private final Map<Connection, Long> reportedPositions = new LinkedHashMap<>();

  /**
   * On a restored node, the messages of each connection whose challenge is unanswered. A node of
   * the abandoned history identifies itself by its own challenge, which precedes that answer.
   */
  private final Map<Connection, List<Message>> heldMessages = new LinkedHashMap<>();

  private List<BrokerMetadata> previousBrokers = List.of();
  private volatile boolean saving;

  /** Starts on the calling loop; {@code worker} is the one that writes the identity file. */
  public RollbackDetector(
      LoopContext context,
      DataDirectory directory,
      PositionStore store,
      Worker worker,
      Address address) {
    clock = context.loop();
    peerClocks = context.peerClocks();
    this.directory = directory;
    this.store = store;
    this.worker = worker;
    this.address = address;
    conflicts = new ControllerConflicts(context.loop(), context.cluster(), worker);
    dispatcher = context.dispatcher();
    dispatcher.register(
        StartupQuery.class, (connection, query) -> answerQuery(connection, directory, store));
    dispatcher.register(PositionReport.class, this::handleReport);
    dispatcher.register(PositionChallenge.class, this::handleChallenge);
    dispatcher.register(PositionConfirmation.class, this::handleConfirmation);
    dispatcher.register(
        HistoryConflict.class, (connection, message) -> conflicts.recordConflict(connection));
    dispatcher.register(
        RestoreNotice.class,
        (connection, notice) -> {
          List<Controller> controllers =
              Objects.requireNonNull(context.cluster().getDescription()).controllers();
          if (hasMissedRestore(directory, controllers, getNode(connection), notice)) {
            handleConflict(connection);
          }
        });
    context.cluster().addListener(new ExitDetector(context, store));
    dispatcher.addOpenListener(this::addConnection);
    dispatcher.addCloseListener(
        (connection, reason) -> {
          reportedPositions.remove(connection);
          heldMessages.remove(connection);
        });
    if (directory.getRestoreMarker() != null) {
      dispatcher.setNodeGuard(this::admitMessage);
    }
    context.loop().scheduleRepeating(INTERVAL_NANOS, this::reportPosition);
    if (context.loopIndex() == 0) {
      context.loop().scheduleRepeating(INTERVAL_NANOS, this::saveStore);
      context
          .loop()
          .scheduleRepeating(
              INTERVAL_NANOS, () -> removeUnregisteredBrokers(context.cluster().getMetadata()));
    }
  }

  public static void answerQuery(
      Connection connection, DataDirectory directory, PositionStore store) {
    store.recordStartedRun(getNode(connection));
    sendRestoreNotice(connection, directory, store);
    List<Long> excludedIds = new ArrayList<>(directory.listExcludedRuns());
    excludedIds.addAll(store.listFormerRuns());
    if (!excludedIds.isEmpty()) {
      connection.send(new ExcludeRuns(excludedIds, directory.isClusterRestored()));
    }
    if (store.isReplaced(getNode(connection))) {
      connection.send(
          new DirectoryReplaced(
              store.hasReportedInCurrentRun(getNode(connection).nodeId()),
              store.listDirectoryIds()));
    }
    connection.send(
        new StartupAnswer(directory.getFounding(), store.getEvidence(getNode(connection))));
  }

  private static void sendRestoreNotice(
      Connection connection, DataDirectory directory, PositionStore store) {
    Evidence evidence = store.getEvidence(getNode(connection));
    if (directory.getRestoreMarker() != null
        && evidence != null
        && directory.isBackupRun(evidence.incarnationId())) {
      connection.send(new RestoreNotice(evidence.incarnationId()));
    }
  }

  /**
   * Returns whether this is a controller that was not restored together with the controller {@code
   * sender}. If it has been down since the backup, no evidence conflicts, but as a leader it would
   * not declare the loss.
   */
  public static boolean hasMissedRestore(
      DataDirectory directory,
      List<Controller> controllers,
      NodeIdentity sender,
      RestoreNotice notice) {
    return !directory.isBackupRun(notice.incarnationId())
        && controllers.stream()
            .map(Controller::nodeId)
            .toList()
            .containsAll(List.of(sender.nodeId(), directory.getNodeIdentity().nodeId()));
  }

  /** Closes the connection of a node that a restore separates from this one. */
  public static void refuseOtherHistory(Connection connection) {
    String detail =
        "Node %d and its peer are not from the same restore. Start the one that differs from the controller majority with an empty data directory"
            .formatted(getNode(connection).nodeId());
    REFUSALS.logEvent(() -> "Closing a connection: " + detail);
    connection.send(new ProtocolError(detail));
    connection.close();
  }

  /** Counts a connection that the generation fence refuses. */
  public void recordConflict(Connection connection) {
    conflicts.recordConflict(connection);
  }

  private void handleConflict(Connection connection) {
    conflicts.recordConflict(connection);
    connection.send(new HistoryConflict());
    refuseOtherHistory(connection);
  }

  @Override
  public void recordPosition(Connection connection, long position) {
    Evidence earlierEvidence = store.recordPosition(getNode(connection), position);
    if (earlierEvidence != null) {
      connection.send(new PositionChallenge(earlierEvidence));
    }
  }

  @Override
  public @Nullable NodeIdentity findStartedRun(int nodeId) {
    return store.findStartedRun(nodeId);
  }

  private void addConnection(Connection connection) {
    NodeIdentity node = connection.getPeer().node();
    if (node != null) {
      reportedPositions.put(connection, NOT_REPORTED);
      sendRestoreNotice(connection, directory, store);
      // The challenge precedes any request or response that a rolled-back peer could act on.
      Evidence evidence = store.getEvidence(node);
      if (evidence != null && evidence.incarnationId() != node.incarnationId()) {
        connection.send(new PositionChallenge(evidence));
        if (directory.getRestoreMarker() != null) {
          heldMessages.put(connection, new ArrayList<>());
        }
      }
    }
  }

  private boolean admitMessage(Connection connection, Message message) {
    List<Message> messages = heldMessages.get(connection);
    if (messages == null
        || message instanceof PositionChallenge
        || message instanceof PositionConfirmation
        || message instanceof HistoryConflict
        || message instanceof StartupQuery) {
      return true;
    }
    if (messages.size() < MAX_HELD_MESSAGE_COUNT) {
      messages.add(message);
    } else {
      connection.close();
    }
    return false;
  }

  private void handleConfirmation(Connection connection, PositionConfirmation confirmation) {
    store.recordConfirmation(getNode(connection), confirmation.evidence());
    List<Message> messages = heldMessages.remove(connection);
    if (messages != null) {
      messages.stream()
          .takeWhile(message -> connection.isOpen())
          .forEach(message -> dispatcher.onMessage(connection, message));
    }
  }

  private void handleReport(Connection connection, PositionReport report) {
    conflicts.clearConflict(connection);
    directory.admitRun(getNode(connection).incarnationId());
    store.recordAddress(getNode(connection), report.address());
    recordPosition(connection, report.position());
    if (report.wallClockMillis() != 0) {
      peerClocks.recordClock(getNode(connection).nodeId(), report.wallClockMillis(), clock);
    }
  }

  private void handleChallenge(Connection connection, PositionChallenge challenge) {
    if (directory.containsPosition(challenge.evidence())) {
      connection.send(new PositionConfirmation(challenge.evidence()));
      return;
    }
    if (directory.isOfOtherHistory(challenge.evidence())) {
      handleConflict(connection);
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

  /**
   * Every connection gets one report. After that a node gets one per interval, on the connection
   * that it has used last, however many event loops it and this node have.
   */
  private void reportPosition() {
    PositionReport report =
        new PositionReport(
            address, directory.getStorage().getSyncedWalPosition(), clock.getWallClockMillis());
    Map<NodeIdentity, Connection> connectionsByNode = new LinkedHashMap<>();
    for (Map.Entry<Connection, Long> entry : reportedPositions.entrySet()) {
      Connection connection = entry.getKey();
      if (entry.getValue() == NOT_REPORTED) {
        sendReport(connection, report);
      } else if (entry.getValue() != report.position()) {
        connectionsByNode.merge(getNode(connection), connection, LAST_USED);
      }
    }
    long nowNanos = clock.getMonotonicNanos();
    connectionsByNode.forEach(
        (node, connection) -> {
          if (store.tryStartReport(node.nodeId(), nowNanos, MIN_REPORT_GAP_NANOS)) {
            sendReport(connection, report);
          }
        });
  }

  private void sendReport(Connection connection, PositionReport report) {
    reportedPositions.replace(connection, report.position());
    connection.send(report);
  }

  /** Acts only on an observed removal, because stale metadata also lacks new brokers. */
  private void removeUnregisteredBrokers(ClusterMetadata metadata) {
    for (BrokerMetadata broker : previousBrokers) {
      if (metadata.getBroker(broker.nodeId()) == null) {
        store.removeAddress(broker.nodeId());
        peerClocks.removeNode(broker.nodeId());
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

  static NodeIdentity getNode(Connection connection) {
    return Objects.requireNonNull(connection.getPeer().node());
  }
}
