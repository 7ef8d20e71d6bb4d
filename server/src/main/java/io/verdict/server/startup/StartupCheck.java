package io.verdict.server.startup;

import io.verdict.protocol.log.ReplicaId;
import io.verdict.protocol.message.LossMessage.DirectoryReplaced;
import io.verdict.protocol.message.LossMessage.ExcludeRuns;
import io.verdict.protocol.message.LossMessage.Generation;
import io.verdict.protocol.message.LossMessage.GenerationNotice;
import io.verdict.protocol.message.LossMessage.RestoreNotice;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.NodeMessage.Evidence;
import io.verdict.protocol.message.NodeMessage.Founding;
import io.verdict.protocol.message.NodeMessage.PositionChallenge;
import io.verdict.protocol.message.NodeMessage.StartupAnswer;
import io.verdict.protocol.message.NodeMessage.StartupQuery;
import io.verdict.protocol.metadata.ClusterDescription.Controller;
import io.verdict.protocol.metadata.TimestampedIds;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.ConnectionHandler.CloseReason;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.timing.NodeTiming;
import io.verdict.runtime.Worker;
import io.verdict.server.identity.DataDirectory;
import io.verdict.server.identity.ForeignNodes;
import io.verdict.server.recovery.fence.GenerationFence;
import io.verdict.server.recovery.rollback.PositionStore;
import io.verdict.server.recovery.rollback.RollbackDetector;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node does before it serves: it founds or joins the cluster, and asks its witnesses whether
 * its disk is an old copy.
 *
 * <p>Only the controller with the lowest id founds a cluster, and only after every other controller
 * has answered that it belongs to none. So a wiped majority cannot found a second cluster. Nor can
 * all controllers while a node of the first one runs, because the founder waits for their
 * connections. No node serves, and no broker joins, until a controller majority has stored the
 * founding. So a founder that loses its disk earlier can found again without leaving nodes or
 * clients in another cluster.
 *
 * <p>The answer "no cluster" is therefore a promise to store no founding of an earlier founder. A
 * controller that gives it discards the answers in flight to it, one of which may carry such a
 * founding, and does not give it while it is storing one.
 *
 * <p>Nodes that a restore separates do not count each other's answers. So a node serves only with a
 * controller majority of its own history, and only a controller majority of the other history makes
 * it discard its logs.
 */
public final class StartupCheck {
  private static final Logger LOG = LoggerFactory.getLogger(StartupCheck.class);
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final String OTHER_RESTORE_ERROR = "it is not from the same restore";

  private final EventLoop loop;
  private final NodeTiming timing;
  private final long foundingDelayNanos;
  private final ForeignNodes foreignNodes;
  private final DataDirectory directory;
  private final PositionStore positions;
  private final Worker worker;
  private final GenerationFence fence;
  private final List<Controller> controllers;
  private final int shardCount;
  private final int nodeId;
  private final int founderId;
  private final boolean hasJoinedEarlier;
  private final Map<Integer, Query> queries = new LinkedHashMap<>();
  private Consumer<Founding> onComplete = unused -> {};
  private long startNanos;
  private long lastLogNanos;
  private @Nullable ClusterHistory history;

  /** The run of the founder that was last told that this node belongs to no cluster. */
  private @Nullable NodeIdentity promisedFounder;

  /** The controllers that a restore separates from this node. */
  private final Set<Integer> conflictingControllerIds = new TreeSet<>();

  /**
   * The controllers that know only another directory of this node, although this one has not just
   * joined. They may be old copies themselves, so only a majority counts.
   */
  private final Set<Integer> replacedControllerIds = new TreeSet<>();

  /** The directories that have answered, or that an answer named. */
  private final Set<Long> knownDirectoryIds = new TreeSet<>();

  private boolean oldCopy;
  private boolean isReplaced;
  private boolean isWitnessed;
  private boolean complete;

  /** What nodes must share to count each other's answers. */
  private record ClusterHistory(Founding founding, Generation generation) {
    static @Nullable ClusterHistory createIfJoined(
        @Nullable Founding founding, @Nullable Generation generation) {
      return founding == null || generation == null
          ? null
          : new ClusterHistory(founding, generation);
    }
  }

  /** Prepares a check; {@code shardCount} is used only if this node founds the cluster. */
  public StartupCheck(
      EventLoop loop,
      DataDirectory directory,
      PositionStore positions,
      Worker worker,
      List<Controller> controllers,
      int shardCount,
      NodeTiming timing,
      boolean usesTls) {
    foundingDelayNanos = timing.getFoundingDelayNanos(usesTls);
    this.timing = timing;
    foreignNodes = new ForeignNodes(loop, timing);
    fence = new GenerationFence(directory, worker);
    this.loop = fence.wrapLoop(loop);
    this.directory = directory;
    this.positions = positions;
    this.worker = worker;
    this.controllers = controllers;
    this.shardCount = shardCount;
    nodeId = directory.getNodeIdentity().nodeId();
    founderId = controllers.stream().mapToInt(Controller::nodeId).min().orElseThrow();
    history = ClusterHistory.createIfJoined(directory.getFounding(), directory.getGeneration());
    hasJoinedEarlier = history != null;
    Map<Integer, Address> addresses = positions.getAddresses();
    controllers.forEach(controller -> addresses.put(controller.nodeId(), controller.address()));
    addresses.remove(nodeId);
    addresses.forEach((id, address) -> queries.put(id, new Query(id, address)));
  }

  /** Starts on the loop, and calls {@code callback} there once the identity is final. */
  public void start(Consumer<Founding> callback) {
    onComplete = callback;
    startNanos = loop.getActiveNanos();
    lastLogNanos = startNanos;
    pollWitnesses();
  }

  /** Returns the handler of connections that a loop accepts before the check completes. */
  public ConnectionHandler createHandler(int loopIndex) {
    return fence.wrapHandler(
        new ConnectionHandler() {
          @Override
          public void onOpen(Connection connection) {
            NodeIdentity node = connection.getPeer().node();
            if (node != null && !node.clusterId().equals(NodeIdentity.UNKNOWN_CLUSTER_ID)) {
              foreignNodes.recordContact(node);
            }
          }

          @Override
          public void onMessage(Connection connection, Message message) {
            if (message instanceof RestoreNotice || message instanceof GenerationNotice) {
              return; // A challenge follows, and the answer to this node's query repeats the
              // notice.
            }
            NodeIdentity sender = connection.getPeer().node();
            // Queries are addressed to loop 0, which runs the check.
            if (loopIndex == 0
                && message instanceof PositionChallenge challenge
                && sender != null) {
              if (!examineEvidence(sender.nodeId(), challenge.evidence())) {
                RollbackDetector.refuseOtherHistory(connection);
              }
              // A starting node's query is in the same write. A serving node must reconnect.
              loop.schedule(RETRY_NANOS / 10, connection::close);
              return;
            }
            if (loopIndex == 0 && message instanceof StartupQuery && sender != null) {
              answerQuery(connection, sender);
            }
            connection.close();
          }
        });
  }

  /** Notes an old copy. Returns false if a restore separates the witness from this node. */
  private boolean examineEvidence(int witnessId, @Nullable Evidence evidence) {
    if (evidence == null || directory.containsPosition(evidence)) {
      return true;
    }
    if (directory.isOfOtherHistory(evidence)) {
      return false;
    }
    LOG.error("The data directory is an old copy: node {} has seen {}", witnessId, evidence);
    oldCopy = true;
    return true;
  }

  private void examineReplacement(NodeIdentity witness, DirectoryReplaced notice) {
    knownDirectoryIds.addAll(notice.knownDirectoryIds());
    if (directory.hasJoinedAfter(witness)) {
      return; // It has missed this directory, and may know only the one that this one replaced.
    }
    isReplaced |= notice.isFromCurrentRun();
    if (isController(witness.nodeId())
        && (isFoundingDirectory() || positions.isReplaced(witness))) {
      replacedControllerIds.add(witness.nodeId());
    }
  }

  private void answerQuery(Connection connection, NodeIdentity sender) {
    if (history != null && directory.getFounding() == null) {
      return; // The founding is not durable yet, and the sender asks again.
    }
    if (history == null && sender.nodeId() == founderId && !sender.equals(promisedFounder)) {
      promisedFounder = sender;
      queries.values().forEach(Query::close);
    }
    // This node may have joined since the connection opened.
    fence.announceGeneration(connection);
    RollbackDetector.answerQuery(connection, directory, positions);
  }

  private void pollWitnesses() {
    if (complete) {
      return;
    }
    queries.values().forEach(Query::sendIfNeeded);
    loop.schedule(RETRY_NANOS, this::pollWitnesses);
    checkCompletion();
    if (!complete && loop.getActiveNanos() - lastLogNanos > LOG_INTERVAL_NANOS) {
      lastLogNanos = loop.getActiveNanos();
      if (history == null && !foreignNodes.listNodeIds().isEmpty()) {
        LOG.error(
            "Founding no cluster, because nodes {} belong to one. Check this node's data.dir and its volume,"
                + " or restore a backup. For a new cluster, stop those nodes",
            foreignNodes.listNodeIds());
        return;
      }
      String awaitedControllers =
          isReplacementUndecided()
              ? "another controller, because controllers %s know only another data directory of this node"
                  .formatted(replacedControllerIds)
              : "a controller majority";
      LOG.warn(
          "Waiting for {}; no answer from {}",
          history == null ? "all controllers to found the cluster" : awaitedControllers,
          queries.values().stream().filter(query -> query.answeredBy == null).toList());
    }
  }

  private void checkCompletion() {
    List<ReplicaId> members = getAnsweredControllers();
    int answerCount = members.size();
    if (history == null
        && nodeId == founderId
        && answerCount == controllers.size()
        && loop.getActiveNanos() - startNanos >= foundingDelayNanos
        && foreignNodes.listNodeIds().isEmpty()) {
      UUID clusterId = TimestampedIds.createId(loop.getWallClockMillis(), loop.getRandom());
      LOG.info("Founding cluster {}", clusterId);
      storeHistory(
          new ClusterHistory(new Founding(clusterId, shardCount, members), Generation.INITIAL));
    }
    boolean witnessesHeard =
        loop.getActiveNanos() - startNanos >= timing.getWitnessTimeoutNanos()
            || queries.values().stream().allMatch(query -> query.answeredBy != null || query.down);
    ClusterHistory majorityHistory = findMajorityHistory();
    if (!complete && majorityHistory != null && witnessesHeard && !isReplacementUndecided()) {
      completeCheck(majorityHistory);
    }
  }

  /** Stores a founding on this controller, which then reports it to the other nodes. */
  private void storeHistory(ClusterHistory newHistory) {
    history = newHistory;
    worker.submit(() -> directory.joinCluster(newHistory.founding(), newHistory.generation()));
  }

  /** Returns the history that most controllers have, unless this node belongs to another. */
  private @Nullable ClusterHistory findMajorityHistory() {
    List<ClusterHistory> histories = new ArrayList<>();
    for (Controller controller : controllers) {
      Query query = queries.get(controller.nodeId());
      ClusterHistory reported = query == null ? history : query.reportedHistory;
      if (reported != null && (history == null || history.equals(reported))) {
        histories.add(reported);
      }
    }
    return histories.stream()
        .filter(candidate -> Collections.frequency(histories, candidate) > controllers.size() / 2)
        .findFirst()
        .orElse(null);
  }

  /** Any other directory with the node id of a founding one is its replacement. */
  private boolean isFoundingDirectory() {
    return history != null
        && history
            .founding()
            .controllers()
            .contains(new ReplicaId(nodeId, directory.getNodeIdentity().directoryId()));
  }

  private boolean isController(int id) {
    return controllers.stream().anyMatch(controller -> controller.nodeId() == id);
  }

  /** Returns the controllers that have answered, this node included. */
  private List<ReplicaId> getAnsweredControllers() {
    List<ReplicaId> members = new ArrayList<>();
    for (Controller controller : controllers) {
      Query query = queries.get(controller.nodeId());
      NodeIdentity node = query == null ? directory.getNodeIdentity() : query.answeredBy;
      if (node != null) {
        members.add(new ReplicaId(node.nodeId(), node.directoryId()));
      }
    }
    return members;
  }

  /** A recovery plan names this directory, and has removed the votes that it must not keep. */
  private boolean mayBeReplaced() {
    return hasJoinedEarlier && !directory.hasStagedRecovery() && !isWitnessed;
  }

  private boolean isReplacementProven() {
    return isReplaced || replacedControllerIds.size() > controllers.size() / 2;
  }

  /**
   * Returns whether this node's majority needs controllers that know only another directory of it.
   * Either they or this node run on an old copy, so they could form no quorum together. Only a
   * further controller can tell which, and the answer is lost once this node has served.
   */
  private boolean isReplacementUndecided() {
    int answerCount = getAnsweredControllers().size();
    return !oldCopy
        && mayBeReplaced()
        && !isReplacementProven()
        && !replacedControllerIds.isEmpty()
        && answerCount < controllers.size()
        && answerCount - replacedControllerIds.size() <= controllers.size() / 2;
  }

  private void completeCheck(ClusterHistory finalHistory) {
    complete = true;
    queries.values().forEach(Query::close);
    boolean isOldCopy = oldCopy;
    boolean needsNewId = mayBeReplaced() && isReplacementProven();
    boolean isNewMember = isOldCopy || !isWitnessed;
    knownDirectoryIds.addAll(positions.listDirectoryIds());
    List<Long> earlierDirectoryIds = List.copyOf(knownDirectoryIds);
    worker.submit(
        () -> {
          if (isOldCopy) {
            directory.becomeNewMember();
          } else if (needsNewId) {
            LOG.warn("No witness knows this replaced data directory; it rejoins as a new member");
            // Its evidence would vouch for other copies of the same age.
            positions.clearEvidence();
            directory.renewDirectoryId();
          }
          // Only after a renewal: under its former id, an old copy would ignore these witnesses.
          if (isNewMember) {
            directory.storeEarlierDirectories(earlierDirectoryIds);
          }
          if (directory.getFounding() == null) {
            directory.joinCluster(finalHistory.founding(), finalHistory.generation());
          }
          directory.activateStagedRecovery();
          loop.execute(() -> onComplete.accept(finalHistory.founding()));
        });
  }

  /** The query to one witness, repeated until the answer names a founding. */
  private final class Query implements ConnectionHandler {
    private final int witnessId;
    private final Address address;
    private @Nullable Connection connection;
    private long sendNanos;
    private @Nullable NodeIdentity answeredBy;
    private @Nullable Generation peerGeneration;
    private @Nullable ClusterHistory reportedHistory;
    private boolean down;
    private String lastError = "no response";

    Query(int witnessId, Address address) {
      this.witnessId = witnessId;
      this.address = address;
    }

    void sendIfNeeded() {
      if (connection != null) {
        if (loop.getActiveNanos() - sendNanos > timing.getStartupConnectionTimeoutNanos()) {
          lastError = "no response within the timeout";
          close();
        }
      } else if (answeredBy == null || reportedHistory == null) {
        sendNanos = loop.getActiveNanos();
        connection = loop.connect(address, 0, this);
      }
    }

    void close() {
      if (connection != null) {
        connection.close();
      }
    }

    @Override
    public void onOpen(Connection opened) {
      peerGeneration = Generation.INITIAL;
      NodeIdentity node = opened.getPeer().node();
      Evidence evidence = node == null ? null : positions.getEvidence(node);

      if (evidence != null) {
        opened.send(new PositionChallenge(evidence));
      }
      opened.send(new StartupQuery());
    }

    @Override
    public void onMessage(Connection source, Message message) {
      NodeIdentity node = source.getPeer().node();
      if (node != null
          && message instanceof RestoreNotice notice
          && RollbackDetector.hasMissedRestore(directory, controllers, node, notice)) {
        lastError = OTHER_RESTORE_ERROR;
        RollbackDetector.refuseOtherHistory(source);
        return;
      }
      if (message instanceof GenerationNotice notice) {
        peerGeneration = notice.generation();
      }
      if (node != null && message instanceof DirectoryReplaced replaced) {
        examineReplacement(node, replaced);
      }
      if (message instanceof ExcludeRuns runs) {
        runs.incarnationIds().forEach(directory::excludeRun);
        if (runs.isClusterRestored()) {
          directory.markClusterRestored();
        }
      }
      if (complete || node == null || !(message instanceof StartupAnswer answer)) {
        return;
      }
      source.close();
      if (node.nodeId() != witnessId) {
        lastError = "that address belongs to node " + node.nodeId();
        return;
      }
      if (!examineEvidence(witnessId, answer.evidence())) {
        if (isController(witnessId)) {
          conflictingControllerIds.add(witnessId);
        }
        if (conflictingControllerIds.size() <= controllers.size() / 2) {
          lastError = OTHER_RESTORE_ERROR;
          return;
        }
        LOG.error(
            "The data directory is an old copy: controllers {} are not from the same restore",
            conflictingControllerIds);
        oldCopy = true;
      }
      answeredBy = node;
      positions.recordStartedRun(node);
      knownDirectoryIds.add(node.directoryId());
      isWitnessed |= answer.evidence() != null;
      reportedHistory = ClusterHistory.createIfJoined(answer.founding(), peerGeneration);
      if (history == null
          && reportedHistory != null
          && isController(nodeId)
          && isController(witnessId)) {
        storeHistory(reportedHistory);
      }

      checkCompletion();
    }

    @Override
    public void onClose(Connection source, CloseReason reason, String detail) {
      connection = null;
      down = reason == CloseReason.REFUSED;
      if (reason != CloseReason.LOCAL) {
        lastError = detail;
      }
    }

    @Override
    public String toString() {
      return "node " + witnessId + " at " + address + " (" + lastError + ")";
    }
  }
}
