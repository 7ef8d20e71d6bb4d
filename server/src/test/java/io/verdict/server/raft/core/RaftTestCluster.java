package io.verdict.server.raft.core;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.ReplicaId;
import io.verdict.protocol.message.Message;
import io.verdict.server.raft.Member;
import io.verdict.server.raft.RaftConfig;
import io.verdict.server.raft.Replica;
import io.verdict.testkit.simulator.Simulator;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/** Simulated nodes with ids from 0, whose replicas are checked for safety throughout. */
final class RaftTestCluster {
  static final int SHARD = GroupIds.getShardGroupId(0);
  static final int PARTITION = GroupIds.FIRST_PARTITION;
  static final MessageFilter DROP_NOTHING = (sourceId, targetId, message) -> false;

  /** The default timeouts, with limits so small that a few entries reach them. */
  static final RaftConfig SMALL_LIMITS =
      new RaftConfig(RaftConfig.DEFAULT.rebalanceDelayNanos(), 400, 1200, 2400, 8000, 200_000);

  final Simulator simulator;
  final RaftConfig config;
  final SafetyChecker checker = new SafetyChecker();
  final List<RaftTestNode> nodes = new ArrayList<>();
  MessageFilter filter = DROP_NOTHING;
  private long nextCommand;

  /** Sees each message when it arrives, and in place of a batch its parts. */
  @FunctionalInterface
  interface MessageFilter {
    boolean dropsMessage(int sourceId, int targetId, Message message);
  }

  RaftTestCluster(long seed, int nodeCount, RaftConfig config) {
    this.simulator = new Simulator(seed);
    this.config = config;
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      nodes.add(new RaftTestNode(this, nodeId));
      nodes.get(nodeId).start();
    }
  }

  RaftTestNode getNode(int nodeId) {
    return nodes.get(nodeId);
  }

  RaftReplica getReplica(int nodeId, int groupId) {
    return getNode(nodeId).getReplica(groupId);
  }

  List<ReplicaId> getReplicaIds(int... nodeIds) {
    return Arrays.stream(nodeIds).mapToObj(id -> getNode(id).getReplicaId()).toList();
  }

  /** Returns whether the committed voters are exactly the durable replicas on {@code nodeIds}. */
  boolean hasVoters(RaftReplica leader, int... nodeIds) {
    int groupId = leader.getGroupId();
    List<Member> members =
        Arrays.stream(nodeIds)
            .mapToObj(this::getNode)
            .filter(node -> node.disk.durableLogs.containsKey(groupId))
            .map(node -> node.getReplica(groupId))
            .filter(Objects::nonNull)
            .map(RaftReplica::getMember)
            .toList();
    return members.size() == nodeIds.length
        && leader.getReplicaLog().isMembershipCommitted()
        && leader.getReplicaLog().getMembership().voters().equals(members);
  }

  void foundGroup(int groupId, int... nodeIds) {
    for (int nodeId : nodeIds) {
      getNode(nodeId).openReplica(groupId, getReplicaIds(nodeIds));
    }
  }

  /** Appoints a node and waits until it leads. */
  RaftReplica appointLeader(int groupId, int nodeId, long term) {
    RaftReplica replica = getReplica(nodeId, groupId);
    replica.acceptAppointment(term);
    waitUntil(() -> replica.isLeader() && replica.getTerm() == term);
    return replica;
  }

  /** Returns the running node that leads the highest term, or null. */
  RaftTestNode findLeader(int groupId) {
    return nodes.stream()
        .filter(node -> node.isRunning() && node.getReplica(groupId) != null)
        .filter(node -> node.getReplica(groupId).isLeader())
        .max(Comparator.comparingLong(node -> node.getReplica(groupId).getTerm()))
        .orElse(null);
  }

  RaftTestNode waitForLeader(int groupId) {
    waitUntil(() -> findLeader(groupId) != null);
    return findLeader(groupId);
  }

  byte[] createCommand() {
    return ByteBuffer.allocate(Long.BYTES).putLong(++nextCommand).array();
  }

  /** Appends commands and waits until the leader has applied them. */
  void commitCommands(Replica leader, int commandCount) {
    for (int i = 0; i < commandCount; i++) {
      leader.appendEntry(createCommand());
    }
    long lastIndex = leader.getLastIndex();
    waitUntil(() -> leader.getAppliedIndex() >= lastIndex);
  }

  /** Deletes all applied entries of a replica. */
  void compactLog(Replica replica) {
    replica.getLogReader().rollSegment();
    runForMillis(10);
    replica.getLogReader().deleteSegmentsThrough(replica.getAppliedIndex());
  }

  /** Drops the messages between {@code nodeId} and all other nodes. */
  void isolateNode(int nodeId) {
    filter = (sourceId, targetId, message) -> sourceId == nodeId || targetId == nodeId;
  }

  long getElectionCount() {
    return nodes.stream().mapToLong(node -> node.host.getElectionCount()).sum();
  }

  void runForMillis(long durationMillis) {
    simulator.runFor(Duration.ofMillis(durationMillis));
  }

  void waitUntil(BooleanSupplier condition) {
    simulator.runUntil(condition, Duration.ofSeconds(10));
  }
}
