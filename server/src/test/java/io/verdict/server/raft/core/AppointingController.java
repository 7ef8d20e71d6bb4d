package io.verdict.server.raft.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.verdict.protocol.log.ReplicaId;
import io.verdict.server.raft.Replica;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/** Stands in for the metadata log of one partition. Nodes learn its decisions late, or never. */
final class AppointingController {
  private static final long REPLACEMENT_DELAY_NANOS = SECONDS.toNanos(2);

  private final RaftTestCluster cluster;
  private final RandomGenerator random;
  private final int groupId;
  private final Map<Integer, Long> deliveredVersions = new TreeMap<>();
  private List<ReplicaId> initialVoters;
  private Set<Integer> replicaIds;
  private int[] targetIds;
  private int leaderId;
  private long leaderDirectoryId;
  private long epoch;
  private long version;
  private long healthyNanos;

  AppointingController(RaftTestCluster cluster, int groupId) {
    this.cluster = cluster;
    this.groupId = groupId;
    random = cluster.simulator.getRandom();
    targetIds = chooseNodeIds();
    replicaIds = new TreeSet<>(Arrays.stream(targetIds).boxed().toList());
    initialVoters = cluster.getReplicaIds(targetIds);
    appointLeader();
  }

  int[] getTargetIds() {
    return targetIds;
  }

  private int[] chooseNodeIds() {
    return random.ints(0, cluster.nodes.size()).distinct().limit(3).sorted().toArray();
  }

  /** Appoints any replica, even a learner or one on a node that is down. */
  void appointLeader() {
    appointLeader(List.copyOf(replicaIds).get(random.nextInt(replicaIds.size())));
  }

  private void appointLeader(int nodeId) {
    proposeAppointment(random.nextBoolean() ? nodeId : random.nextInt(cluster.nodes.size()));
    leaderId = nodeId;
    leaderDirectoryId = cluster.getNode(nodeId).disk.directoryId;
    epoch++;
    version++;
    healthyNanos = cluster.simulator.getNowNanos();
  }

  /** The proposal may name another node than the appointment, and arrive before or after it. */
  private void proposeAppointment(int nodeId) {
    RaftTestNode node = cluster.getNode(nodeId);
    long proposedEpoch = epoch + 1;
    if (node.isRunning()) {
      node.getLoop()
          .schedule(
              MILLISECONDS.toNanos(random.nextInt(200)),
              () -> {
                Replica replica = node.getReplica(groupId);
                if (replica != null) {
                  replica.prepareAppointment(proposedEpoch);
                }
              });
    }
  }

  void startReassignment() {
    if (replicaIds.size() == targetIds.length && isSettled()) {
      initialVoters = List.of();
      targetIds = chooseNodeIds();
      replicaIds = new TreeSet<>(replicaIds);
      Arrays.stream(targetIds).forEach(replicaIds::add);
      version++;
    }
  }

  private RaftReplica findCurrentLeader() {
    RaftTestNode node = cluster.getNode(leaderId);
    RaftReplica replica = node.isRunning() ? node.getReplica(groupId) : null;
    return replica != null && replica.getTerm() == epoch && replica.hasQuorum() ? replica : null;
  }

  /** Returns whether the voters are the current replicas of the target nodes. */
  boolean isSettled() {
    RaftReplica leader = findCurrentLeader();
    return leader != null
        && Arrays.equals(leader.getTargetIds(), targetIds)
        && cluster.hasVoters(leader, targetIds);
  }

  void poll() {
    long nowNanos = cluster.simulator.getNowNanos();
    if (findCurrentLeader() != null) {
      healthyNanos = nowNanos;
    } else if (nowNanos - healthyNanos > REPLACEMENT_DELAY_NANOS) {
      appointLeader();
    }
    if (replicaIds.size() > targetIds.length && isSettled()) {
      replicaIds = new TreeSet<>(Arrays.stream(targetIds).boxed().toList());
      version++;
      if (!replicaIds.contains(leaderId)) {
        appointLeader();
      }
    }
    for (RaftTestNode node : cluster.nodes) {
      if (random.nextInt(3) == 0) {
        sendState(node);
      }
    }
  }

  /** A restarted appointee is told its old appointment again, which it must not use twice. */
  private void sendState(RaftTestNode node) {
    long sentVersion = version;
    long sentEpoch = epoch;
    int[] sentTargetIds = targetIds;
    List<ReplicaId> sentInitialVoters = initialVoters;
    boolean hosted = replicaIds.contains(node.nodeId);
    boolean appointed = leaderId == node.nodeId && leaderDirectoryId == node.disk.directoryId;
    boolean observes = random.nextBoolean();
    node.getLoop()
        .schedule(
            MILLISECONDS.toNanos(random.nextInt(400)),
            () -> {
              if (deliveredVersions.merge(node.nodeId, sentVersion, Math::max) > sentVersion) {
                return;
              }
              if (!hosted) {
                node.deleteReplica(groupId);
                return;
              }
              node.openReplica(groupId, sentInitialVoters);
              Replica replica = node.getReplica(groupId);
              replica.setTargetVoters(sentTargetIds);
              if (appointed) {
                replica.acceptAppointment(sentEpoch);
              } else if (observes) {
                replica.observeAppointment(sentEpoch);
              }
            });
  }
}
