package io.verdict.server.raft.core;

import static io.verdict.protocol.net.NodeIdentity.NO_NODE;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.InvariantViolation;
import io.verdict.protocol.log.ReplicaId;
import io.verdict.server.raft.Replica;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs elected and appointed groups under random faults. Safety is checked at every event, and
 * liveness after the faults end. Choose seeds with -Draft.firstSeed and -Draft.seedCount.
 */
@Execution(ExecutionMode.CONCURRENT)
class RaftRandomizedTest {
  static LongStream getSeeds() {
    long firstSeed = Long.getLong("raft.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("raft.seedCount", 40));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void staysSafeUnderFaultsAndConvergesAfterThem(long seed) {
    new Run(seed).execute();
  }

  @Test
  void replaysASeedExactly() {
    assertThat(new Run(7).execute()).isEqualTo(new Run(7).execute());
  }

  private static final class Run {
    private static final int STEP_MILLIS = 20;
    private static final int FAULT_STEP_COUNT = 60_000 / STEP_MILLIS;
    private static final int RECOVERY_STEP_COUNT = 30_000 / STEP_MILLIS;
    private static final List<Integer> ELECTED_GROUP_IDS = List.of(0, 1);

    private final RaftTestCluster cluster;
    private final RandomGenerator random;
    private final SimulatedNetwork network;
    private final int[] controllerIds;
    private final Map<Integer, AppointingController> partitions = new TreeMap<>();
    private final List<Integer> groupIds = new ArrayList<>(ELECTED_GROUP_IDS);
    private final List<ReplicaId> founders;
    private long stepCount;

    Run(long seed) {
      cluster = new RaftTestCluster(seed, 5, RaftTestCluster.SMALL_LIMITS);
      random = cluster.simulator.getRandom();
      network = cluster.simulator.getNetwork();
      controllerIds = IntStream.range(0, random.nextBoolean() ? 3 : 5).toArray();
      founders = cluster.getReplicaIds(controllerIds);
      ELECTED_GROUP_IDS.forEach(groupId -> cluster.foundGroup(groupId, controllerIds));
      for (int i = 0; i < 3; i++) {
        int groupId = RaftTestCluster.PARTITION + i;
        partitions.put(groupId, new AppointingController(cluster, groupId));
        groupIds.add(groupId);
      }
    }

    /** Returns the trace hash. */
    long execute() {
      network.setDelay(Duration.ZERO, Duration.ofMillis(1L << random.nextInt(7)));
      double dropRate = random.nextBoolean() ? 0 : random.nextDouble(0.1);
      cluster.filter = (sourceId, targetId, message) -> random.nextDouble() < dropRate;
      int meanFaultIntervalSteps = 3 << random.nextInt(5);
      for (int step = 0; step < FAULT_STEP_COUNT; step++) {
        if (random.nextInt(meanFaultIntervalSteps) == 0) {
          injectFault(cluster.getNode(random.nextInt(cluster.nodes.size())));
        }
        cluster.nodes.stream().filter(RaftTestNode::isRunning).forEach(this::useReplicas);
        runStep();
      }
      endFaults();
      waitForConvergence();
      for (int groupId : groupIds) {
        cluster.commitCommands(cluster.waitForLeader(groupId).getReplica(groupId), 1);
      }
      waitForConvergence();
      return cluster.simulator.getTraceHash();
    }

    private void runStep() {
      if (stepCount++ % 5 == 0) {
        partitions.values().forEach(AppointingController::poll);
      }
      cluster.runForMillis(STEP_MILLIS);
    }

    private void useReplicas(RaftTestNode node) {
      for (int groupId : node.stateMachines.keySet()) {
        Replica replica = node.getReplica(groupId);
        int action = random.nextInt(200);
        if (action == 0) {
          replica.getLogReader().rollSegment();
        } else if (action == 1 && random.nextInt(4) == 0) {
          replica.getLogReader().deleteSegmentsThrough(replica.getAppliedIndex());
        } else if (action < 10) {
          long commitIndex = cluster.checker.getCommitIndex(groupId);
          replica.confirmLeadership(
              confirmed ->
                  InvariantViolation.check(
                      !confirmed || replica.getAppliedIndex() >= commitIndex,
                      "A stale leader was confirmed"));
        } else if (action < 20 && replica.isLeader()) {
          replica.appendEntryLazily(cluster.createCommand());
        } else if (action < 70 && replica.getAppendError() == ErrorCode.NONE) {
          for (int count = action == 20 ? 40 : 1; count > 0; count--) {
            replica.appendEntry(cluster.createCommand());
          }
        }
      }
    }

    private void injectFault(RaftTestNode node) {
      Duration duration = Duration.ofMillis(random.nextLong(50L << random.nextInt(8)));
      String otherHost = cluster.getNode(random.nextInt(cluster.nodes.size())).hostName;
      AppointingController partition =
          partitions.get(RaftTestCluster.PARTITION + random.nextInt(partitions.size()));
      MemoryDisk disk = node.disk;
      switch (random.nextInt(16)) {
        case 0, 1 -> crashNode(node, duration);
        case 2 -> node.process.pauseFor(duration);
        case 3, 4 -> node.stallDisk(duration);
        case 5 -> network.blockLink(node.hostName, otherHost);
        case 6 -> network.isolateHost(node.hostName);
        case 7, 8 -> network.healLinks();
        case 9 -> network.resetConnections(node.hostName, otherHost);
        case 10 -> partition.appointLeader();
        case 11 -> partition.startReassignment();
        case 12 -> replaceDisk(node);
        case 13 -> changeElectedLeader(node);
        case 14 -> {
          disk.full = random.nextBoolean();
          disk.backlogged = !disk.full;
          cluster.simulator.schedule(duration, () -> disk.full = disk.backlogged = false);
        }
        default -> {
          if (random.nextInt(4) == 0) {
            cluster.nodes.forEach(each -> crashNode(each, duration));
          }
        }
      }
    }

    private void crashNode(RaftTestNode node, Duration downtime) {
      if (random.nextBoolean()) {
        node.process.losePower();
      } else {
        node.process.kill();
      }
      node.disk.crash(random.nextBoolean() ? 0 : random.nextInt(20));
      cluster.simulator.schedule(downtime, () -> startNode(node));
    }

    private void startNode(RaftTestNode node) {
      if (!node.process.isAlive()) {
        node.start();
        if (node.nodeId < controllerIds.length) {
          boolean isFounder = founders.contains(node.getReplicaId());
          ELECTED_GROUP_IDS.forEach(id -> node.openReplica(id, isFounder ? founders : List.of()));
        }
      }
    }

    /** Loses a disk only while every group has all its voters, so that a majority survives. */
    private void replaceDisk(RaftTestNode node) {
      if (groupIds.stream().allMatch(this::hasTargetVoters)) {
        node.replaceDisk();
        startNode(node);
      }
    }

    private void changeElectedLeader(RaftTestNode node) {
      if (node.isRunning() && node.nodeId < controllerIds.length) {
        if (random.nextBoolean()) {
          node.host.deposeLeaders();
        } else {
          int successorId = random.nextInt(NO_NODE, controllerIds.length);
          ELECTED_GROUP_IDS.forEach(id -> node.getReplica(id).transferLeadership(successorId));
        }
      }
    }

    private void endFaults() {
      cluster.filter = RaftTestCluster.DROP_NOTHING;
      network.healLinks();
      for (RaftTestNode node : cluster.nodes) {
        node.stallDisk(Duration.ZERO);
        node.disk.full = false;
        node.disk.backlogged = false;
        node.process.resume();
        startNode(node);
      }
    }

    private boolean hasTargetVoters(int groupId) {
      if (partitions.containsKey(groupId)) {
        return partitions.get(groupId).isSettled();
      }
      RaftTestNode node = cluster.findLeader(groupId);
      RaftReplica leader = node == null ? null : node.getReplica(groupId);
      return leader != null && leader.hasQuorum() && cluster.hasVoters(leader, controllerIds);
    }

    private boolean hasConverged(int groupId) {
      if (!hasTargetVoters(groupId)) {
        return false;
      }
      long lastIndex = cluster.findLeader(groupId).getReplica(groupId).getLastIndex();
      int[] nodeIds =
          partitions.containsKey(groupId) ? partitions.get(groupId).getTargetIds() : controllerIds;
      return lastIndex == cluster.checker.getCommitIndex(groupId)
          && Arrays.stream(nodeIds)
              .mapToObj(nodeId -> cluster.getReplica(nodeId, groupId))
              .allMatch(replica -> replica != null && replica.getAppliedIndex() == lastIndex);
    }

    /** Requires one second of convergence, which outlasts the delayed appointments. */
    private void waitForConvergence() {
      int convergedStepCount = 0;
      for (int step = 0; convergedStepCount < 1000 / STEP_MILLIS; step++) {
        if (step == RECOVERY_STEP_COUNT) {
          throw new AssertionError(describeUnconvergedGroups());
        }
        runStep();
        convergedStepCount =
            groupIds.stream().allMatch(this::hasConverged) ? convergedStepCount + 1 : 0;
      }
    }

    private String describeUnconvergedGroups() {
      StringBuilder text = new StringBuilder("No convergence, seed=" + cluster.simulator.getSeed());
      for (int groupId : groupIds) {
        for (RaftTestNode node : cluster.nodes) {
          RaftReplica replica = node.getReplica(groupId);
          if (replica != null && !hasConverged(groupId)) {
            text.append(
                "%ngroupId=%d %s term=%d leaderId=%d base=%d applied=%d last=%d target=%s %s"
                    .formatted(
                        groupId,
                        replica.getMember(),
                        replica.getTerm(),
                        replica.getLeaderId(),
                        replica.getLogReader().getBaseIndex(),
                        replica.getAppliedIndex(),
                        replica.getLastIndex(),
                        Arrays.toString(replica.getTargetIds()),
                        replica.getReplicaLog().getMembership()));
          }
        }
      }
      return text.toString();
    }
  }
}
