package io.verdict.simulation;

import io.verdict.protocol.codec.MalformedDataException;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.log.ReplicaId;
import io.verdict.protocol.message.CoordinatorMessage;
import io.verdict.protocol.message.DecisionReadMessage.DecisionRead;
import io.verdict.protocol.message.GatewayMessage.ClientResponse;
import io.verdict.protocol.message.GatewayMessage.OutcomeBatch;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.MessageCodec;
import io.verdict.protocol.message.TunnelMessage.TunnelData;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.raft.Replica;
import io.verdict.testkit.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Checks, while the run goes on, what clients might notice only later or never. */
final class SafetyMonitor {
  private static final Duration INSPECTION_INTERVAL = Duration.ofMillis(25);

  private final RunContext context;
  private final SimulatedCluster cluster;
  private final Map<TransactionId, Boolean> outcomes = new HashMap<>();
  private final Map<Integer, GroupHistory> groups = new TreeMap<>();
  private final Set<Integer> excludedNodeIds = new TreeSet<>();

  /** What any replica of one group has been seen to do. */
  private static final class GroupHistory {
    final Map<Long, LogEntry> entriesByIndex = new HashMap<>();
    final Map<Long, Integer> leaderIdsByTerm = new HashMap<>();
    final Map<Integer, Cursor> cursorsByNodeId = new HashMap<>();
  }

  /** How far one run of one replica has been compared. */
  private record Cursor(SimulatedProcess process, Replica replica, long appliedIndex) {}

  SafetyMonitor(RunContext context, SimulatedCluster cluster) {
    this(context, cluster, INSPECTION_INTERVAL);
  }

  SafetyMonitor(RunContext context, SimulatedCluster cluster, Duration inspectionInterval) {
    this.context = context;
    this.cluster = cluster;
    context.scheduleRepeating(inspectionInterval, this::inspectReplicas);
  }

  /** Checks that no message contradicts an outcome that an earlier message stated. */
  void inspectMessage(Message message) {
    if (message instanceof ClientResponse response) {
      inspectMessage(MessageCodec.INSTANCE.decode(response.message()));
    } else if (message instanceof OutcomeBatch batch) {
      batch.listMessages().forEach(this::inspectMessage);
    } else if (message instanceof TunnelData data) {
      try {
        inspectMessage(MessageCodec.INSTANCE.decode(data.message()));
      } catch (MalformedDataException ignored) {
        // A client may put any bytes in a tunnel, and those state no outcome.
      }
    } else if (message instanceof CoordinatorMessage.PushOutcome push) {
      checkOutcome(push.transactionId(), push.committed());
    } else if (message instanceof CoordinatorMessage.TransactionStatus status
        && status.decision() != null) {
      checkOutcome(status.transactionId(), status.decision().isCommitted());
    } else if (message instanceof CoordinatorMessage.StableCommit commit) {
      checkOutcome(commit.transactionId(), /* committed= */ true);
    } else if (message instanceof DecisionRead) {
      context.incrementCounter("evidence reads");
    } else if (message instanceof CoordinatorMessage.KeyStatus status && status.winner() != null) {
      checkOutcome(status.winner(), /* committed= */ true);
    }
  }

  /** Discards what it has seen, because the test rolls every node back. */
  void resetHistory() {
    outcomes.clear();
    groups.clear();
  }

  /** Stops inspecting the replicas of a node that keeps running through a restore. */
  void excludeNode(SimulatedNode node) {
    excludedNodeIds.add(node.getNodeId());
  }

  private void checkOutcome(TransactionId transactionId, boolean committed) {
    Boolean previous = outcomes.putIfAbsent(transactionId, committed);
    if (previous != null && previous != committed) {
      throw new AssertionError(
          "Outcome changed: %s, committed=%b at first".formatted(transactionId, previous));
    }
  }

  private void inspectReplicas() {
    for (int groupId : cluster.getGroupIds()) {
      GroupHistory group = groups.computeIfAbsent(groupId, unused -> new GroupHistory());
      for (SimulatedNode node : cluster.nodes) {
        if (excludedNodeIds.contains(node.getNodeId())) {
          continue;
        }
        Replica replica = node.findReplica(groupId);
        if (replica == null || replica.getLastIndex() == 0) {
          checkDeletion(group, node, groupId);
        }
        if (replica != null) {
          checkLeader(group, node, replica);
          checkAppliedEntries(group, node, replica);
        }
      }
    }
  }

  /** Checks that a running node has not deleted a replica that the current leader counts on. */
  private void checkDeletion(GroupHistory group, SimulatedNode node, int groupId) {
    Cursor cursor = group.cursorsByNodeId.remove(node.getNodeId());
    if (cursor == null || cursor.appliedIndex() == 0 || !cursor.process().isAlive()) {
      return;
    }
    SimulatedNode leader = cluster.findLeader(groupId);
    Replica replica = leader == null ? null : leader.findReplica(groupId);
    PartitionMetadata partition = cluster.getMetadata().getPartition(groupId);
    if (replica != null
        && partition != null
        && replica.getTerm() >= partition.leaderEpoch()
        && replica.getVoters().contains(new ReplicaId(node.getNodeId(), node.getDirectoryId()))) {
      throw new AssertionError("A voter was deleted: groupId=%d on %s".formatted(groupId, node));
    }
  }

  private void checkLeader(GroupHistory group, SimulatedNode node, Replica replica) {
    if (!replica.isLeader()) {
      return;
    }
    Integer previousId = group.leaderIdsByTerm.putIfAbsent(replica.getTerm(), node.getNodeId());
    if (previousId == null) {
      int groupId = replica.getGroupId();
      context.writeTrace("%s leads group %d in term %d", node, groupId, replica.getTerm());
      context.incrementCounter(GroupIds.isPartition(groupId) ? "appointments" : "elections");
    } else if (previousId != node.getNodeId()) {
      throw new AssertionError(
          "Two leaders: groupId=%d, term=%d, nodes %d and %d"
              .formatted(replica.getGroupId(), replica.getTerm(), previousId, node.getNodeId()));
    }
  }

  private void checkAppliedEntries(GroupHistory group, SimulatedNode node, Replica replica) {
    Cursor cursor = group.cursorsByNodeId.get(node.getNodeId());
    long checkedIndex =
        cursor != null && cursor.replica().equals(replica) ? cursor.appliedIndex() : 0;
    for (long index = replica.getAppliedIndex(); index > checkedIndex; index--) {
      LogEntry entry = replica.getLogReader().getCachedEntry(index);
      if (entry == null) {
        break;
      }
      LogEntry expected = group.entriesByIndex.putIfAbsent(index, entry);
      if (expected != null
          && (expected.term() != entry.term()
              || !Arrays.equals(expected.payload(), entry.payload()))) {
        throw new AssertionError(
            "Replicas diverged: groupId=%d, index=%d, term=%d on %s, term=%d elsewhere"
                .formatted(replica.getGroupId(), index, entry.term(), node, expected.term()));
      }
    }
    group.cursorsByNodeId.put(
        node.getNodeId(), new Cursor(node.getProcess(), replica, replica.getAppliedIndex()));
  }
}
