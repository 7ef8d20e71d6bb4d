package io.verdict.server.recovery.rollback;

import io.verdict.protocol.ThrottledLog;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.LossMessage.ConfirmRuns;
import io.verdict.protocol.message.LossMessage.Generation;
import io.verdict.protocol.message.LossMessage.ObservedRun;
import io.verdict.protocol.message.LossMessage.ReportRollback;
import io.verdict.protocol.message.LossMessage.RollbackHandled;
import io.verdict.protocol.message.LossMessage.RunsConfirmed;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.runtime.Worker;
import io.verdict.server.identity.DataDirectory;
import io.verdict.server.runtime.LoopContext;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * One event loop's part in detecting a rollback of all nodes, of which only clients are witnesses.
 * It refuses such a client until every shard has declared a loss. The client's reconnections repeat
 * the reports. It also refuses a client that has seen a recovery which excluded this node.
 */
public final class RollbackReporter {
  private static final ThrottledLog REPORTS = new ThrottledLog(RollbackReporter.class);

  private final ClusterView cluster;
  private final DataDirectory directory;
  private final Worker worker;
  private final int shardCount;
  private final Set<RollbackHandled> responses = new HashSet<>();

  /** One request per connection limits the guesses at a signature. */
  private final Set<Connection> checkedConnections = new LinkedHashSet<>();

  /**
   * By node id. A producer may use a controller as its gateway, but the metadata has only brokers.
   */
  private final Map<Integer, NodeIdentity> controllerRuns = new TreeMap<>();

  /** Starts on the calling loop; {@code worker} is the one that writes the identity file. */
  public RollbackReporter(
      LoopContext context, DataDirectory directory, Worker worker, int shardCount) {
    this.worker = worker;
    this.cluster = context.cluster();
    this.directory = directory;
    this.shardCount = shardCount;
    context.dispatcher().register(ConfirmRuns.class, this::confirmRuns);
    context.dispatcher().addOpenListener(this::recordControllerRun);
    context
        .dispatcher()
        .register(RollbackHandled.class, (connection, response) -> responses.add(response));
    context
        .dispatcher()
        .addCloseListener((connection, reason) -> checkedConnections.remove(connection));
  }

  private void confirmRuns(Connection connection, ConfirmRuns request) {
    if (request.runs().size() <= ConfirmRuns.MAX_RUN_COUNT
        && checkedConnections.add(connection)
        && !isSuperseded(request)
        && request.runs().stream()
            .filter(run -> directory.hasLostRun(run.incarnationId()))
            .allMatch(this::reportLostRun)) {
      connection.send(createConfirmation());
    } else {
      connection.close();
    }
  }

  /** A client cannot prove its generation, so this node only refuses it, and does not halt. */
  private boolean isSuperseded(ConfirmRuns request) {
    Generation generation = request.generation();
    if (generation == null || !directory.isSupersededBy(generation)) {
      return false;
    }
    REPORTS.logEvent(
        () ->
            "Refusing a client that has seen generation %x, with which a recovery replaced this data directory. Stop this node"
                .formatted(generation.id()));
    return true;
  }

  private void recordControllerRun(Connection connection) {
    NodeIdentity node = connection.getPeer().node();
    if (node != null
        && ControllerConflicts.isConfiguredController(cluster, connection)
        && !node.equals(controllerRuns.put(node.nodeId(), node))) {
      RunsConfirmed confirmation = createConfirmation();
      checkedConnections.forEach(client -> client.send(confirmation));
    }
  }

  private RunsConfirmed createConfirmation() {
    Map<Long, Long> incarnationIds = new TreeMap<>();
    controllerRuns
        .values()
        .forEach(node -> incarnationIds.put(node.directoryId(), node.incarnationId()));
    Generation generation = directory.getGeneration();
    return new RunsConfirmed(
        incarnationIds, Generation.INITIAL.equals(generation) ? null : generation);
  }

  /** Reports to the shards that have not answered, and returns whether there is none. */
  private boolean reportLostRun(ObservedRun run) {
    boolean isHandled = true;
    for (int shard = 0; shard < shardCount; shard++) {
      if (responses.contains(new RollbackHandled(shard, run.incarnationId()))) {
        continue;
      }
      int groupId = GroupIds.getShardGroupId(shard);
      Connection leader = cluster.getConnection(cluster.getLeaderId(groupId), groupId);
      isHandled = false;
      if (leader != null && leader.isOpen()) {
        REPORTS.logEvent(() -> "The data directory was rolled back: a client has seen " + run);
        leader.send(new ReportRollback(shard, run));
      }
    }
    if (isHandled) {
      worker.submit(() -> directory.recordLostRun(run.incarnationId()));
    }
    return isHandled;
  }
}
