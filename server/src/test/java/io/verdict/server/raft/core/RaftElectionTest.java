package io.verdict.server.raft.core;

import static io.verdict.server.raft.core.RaftTestCluster.DROP_NOTHING;
import static io.verdict.server.raft.core.RaftTestCluster.SHARD;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.RaftMessage.Append;
import io.verdict.protocol.message.RaftMessage.Resign;
import io.verdict.protocol.message.RaftMessage.Suspicion;
import io.verdict.server.raft.RaftConfig;
import io.verdict.server.raft.Replica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Elected leadership on five nodes. All durations are in simulated time. */
@Execution(ExecutionMode.CONCURRENT)
class RaftElectionTest {
  private static final List<Integer> GROUP_IDS = List.of(0, 1, 2, 3, 4, 5);

  private RaftTestCluster cluster;

  static LongStream getSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("raft.seedCount", 5));
  }

  /** Starts the groups, and appends a command to each about every 60 ms. */
  private void startCluster(long seed) {
    cluster = new RaftTestCluster(seed, 5, RaftConfig.DEFAULT);
    GROUP_IDS.forEach(groupId -> cluster.foundGroup(groupId, 0, 1, 2, 3, 4));
    GROUP_IDS.forEach(cluster::waitForLeader);
    repeatRandomly(
        10,
        () -> {
          int groupId = cluster.simulator.getRandom().nextInt(GROUP_IDS.size());
          RaftTestNode leader = cluster.findLeader(groupId);
          if (leader != null) {
            leader.getReplica(groupId).appendEntry(cluster.createCommand());
          }
        });
    cluster.runForMillis(1000 + cluster.simulator.getRandom().nextInt(100));
  }

  private void repeatRandomly(double meanDelayMillis, Runnable action) {
    cluster.simulator.schedule(
        (long) (cluster.simulator.getRandom().nextExponential() * meanDelayMillis * 1e6),
        () -> {
          action.run();
          repeatRandomly(meanDelayMillis, action);
        });
  }

  private void startStorm() {
    cluster.simulator.getNetwork().setDelay(Duration.ZERO, Duration.ofMillis(50));
    cluster.nodes.forEach(
        node -> repeatRandomly(5000, () -> node.stallDisk(Duration.ofMillis(300))));
  }

  /** Returns the milliseconds from a fault of the shard's leader until another node leads. */
  private long measureFailoverMillis(Consumer<RaftTestNode> fault) {
    RaftTestNode oldLeader = cluster.waitForLeader(SHARD);
    long startNanos = cluster.simulator.getNowNanos();
    fault.accept(oldLeader);
    cluster.waitUntil(
        () -> cluster.findLeader(SHARD) != null && cluster.findLeader(SHARD) != oldLeader);
    return NANOSECONDS.toMillis(cluster.simulator.getNowNanos() - startNanos);
  }

  private List<Integer> getLeaderIds() {
    return GROUP_IDS.stream().map(groupId -> cluster.waitForLeader(groupId).nodeId).toList();
  }

  @Test
  void spreadsTheFirstLeadersOverTheNodes() {
    startCluster(1);

    assertThat(getLeaderIds()).containsExactly(0, 1, 2, 3, 4, 0);
    assertThat(cluster.getElectionCount()).isEqualTo(GROUP_IDS.size());
  }

  @Test
  void holdsNoElectionDuringFiveMinutesOfStorm() {
    startCluster(1);
    startStorm();

    for (int step = 0; step < 3000; step++) {
      cluster.runForMillis(100);
      for (int groupId : GROUP_IDS) {
        assertThat(cluster.getReplica(groupId % 5, groupId).hasQuorum()).isTrue();
      }
    }
    assertThat(cluster.getElectionCount()).isEqualTo(GROUP_IDS.size());
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void replacesAKilledLeaderWithoutWaitingForTheTimeout(long seed) {
    startCluster(seed);

    assertThat(measureFailoverMillis(RaftTestNode::kill)).isLessThan(200);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void replacesAPausedLeaderWhichThenFollows(long seed) {
    startCluster(seed);

    assertThat(measureFailoverMillis(node -> node.process.pauseFor(Duration.ofSeconds(5))))
        .isLessThan(260);
    cluster.runForMillis(10_000);
    assertThat(cluster.getReplica(1, SHARD).getTerm()).isEqualTo(2);
    assertThat(cluster.getReplica(1, SHARD).isLeader()).isFalse();
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void replacesEachDeposedLeaderDuringAStorm(long seed) {
    startCluster(seed);
    startStorm();

    for (int round = 0; round < 10; round++) {
      assertThat(measureFailoverMillis(node -> node.host.deposeLeaders())).isLessThan(1500);
      cluster.runForMillis(2500);
    }
  }

  @Test
  void replacesAResignedLeaderWithoutAPreVote() {
    startCluster(1);
    cluster.simulator.getNetwork().setDelay(Duration.ofMillis(40), Duration.ofMillis(41));

    // The resignation, a vote and the first entry.
    assertThat(measureFailoverMillis(node -> node.host.deposeLeaders())).isBetween(200L, 240L);
  }

  @Test
  void replacesAKilledLeaderWithoutAPreVote() {
    startCluster(1);
    cluster.simulator.getNetwork().setDelay(Duration.ofMillis(40), Duration.ofMillis(41));

    // The close, the suspicions, a vote and the first entry.
    assertThat(measureFailoverMillis(RaftTestNode::kill)).isBetween(240L, 260L);
  }

  @Test
  void replacesABusyLeaderSoonerThanAnIdleOne() {
    startCluster(1);
    Replica leader = cluster.waitForLeader(SHARD).getReplica(SHARD);
    cluster.commitCommands(leader, 1);
    for (int millis = 0; millis < 1_200; millis += 2) {
      leader.appendEntry(cluster.createCommand());
      cluster.runForMillis(2);
    }

    assertThat(measureFailoverMillis(node -> node.process.pause())).isBetween(125L, 140L);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void idleLeaderOutlastsTheLongestHealthyPauseDuringAStorm(long seed) {
    startCluster(seed);
    startStorm();
    cluster.runForMillis(1_000);
    for (int count = 0; count < 30; count++) {
      cluster.getNode(1).process.pauseFor(Duration.ofMillis(100));
      cluster.runForMillis(1_007);
    }

    assertThat(cluster.getElectionCount()).isEqualTo(GROUP_IDS.size());
  }

  @Test
  void firstSuccessorGetsTheEntriesThatItLacksWithTheVotes() {
    startCluster(1);
    RaftTestNode oldLeader = cluster.waitForLeader(SHARD);
    Replica leader = oldLeader.getReplica(SHARD);
    // Node 2 is the first successor. The others do not learn that the entry is committed.
    long index = leader.getLastIndex() + 1;
    cluster.filter =
        (sourceId, targetId, message) ->
            message instanceof Append append
                && append.groupId() == SHARD
                && append.term() == 1
                && (targetId == 2 || append.commitIndex() >= index);
    cluster.commitCommands(leader, 1);

    assertThat(measureFailoverMillis(RaftTestNode::kill)).isLessThan(10);
    assertThat(cluster.findLeader(SHARD).nodeId).isEqualTo(2);
    assertThat(cluster.getReplica(2, SHARD).getMaxEntryTerm(index)).isEqualTo(1);
  }

  @Test
  void successorThatLacksCommittedEntriesIsSkipped() {
    startCluster(1);
    cluster.filter =
        (sourceId, targetId, message) ->
            message instanceof Append && sourceId == 1 && targetId == 2;
    cluster.commitCommands(cluster.getReplica(1, SHARD), 1);
    cluster.runForMillis(60);

    assertThat(measureFailoverMillis(RaftTestNode::kill)).isLessThan(10);
    assertThat(cluster.findLeader(SHARD).nodeId).isEqualTo(0);
    assertThat(cluster.getReplica(0, SHARD).getTerm()).isEqualTo(2);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void deposalAtTheEndOfACommonStallSplitsNoVote(long seed) {
    startCluster(seed);
    for (int round = 0; round < 4; round++) {
      cluster.nodes.forEach(node -> node.stallDisk(Duration.ofSeconds(3)));
      cluster.runForMillis(3_000);

      // An election is repeated 200 ms after a split vote.
      assertThat(measureFailoverMillis(node -> node.host.deposeLeaders())).isLessThan(200);
      cluster.runForMillis(3_000);
    }
  }

  @Test
  void repeatsASplitVoteWithoutWaitingForThePausedLeadersVote() {
    int splitVoteCount = 0;
    for (long seed = 1; seed <= 10; seed++) {
      startCluster(seed);
      cluster.simulator.getNetwork().setDelay(Duration.ofMillis(10), Duration.ofMillis(15));

      long failoverMillis =
          measureFailoverMillis(
              node -> {
                // Two successors campaign at once, and the other two voters may disagree.
                node.host.sendToNode(2, SHARD, new Resign(SHARD, 1, 2));
                node.host.sendToNode(3, SHARD, new Resign(SHARD, 1, 3));
                cluster.runForMillis(2);
                node.process.pause();
              });

      assertThat(failoverMillis).as("seed %d", seed).isLessThan(500);
      splitVoteCount += cluster.findLeader(SHARD).getReplica(SHARD).getTerm() > 2 ? 1 : 0;
    }
    assertThat(splitVoteCount).isPositive();
  }

  @Test
  void electsALeaderIfNoPeerSendsSuspicions() {
    startCluster(1);
    cluster.filter = (sourceId, targetId, message) -> message instanceof Suspicion;

    assertThat(measureFailoverMillis(node -> node.process.pause())).isLessThan(260);
  }

  @Test
  void leaderWithAStalledDiskKeepsCommittingAndThenHandsOver() {
    startCluster(1);

    long failoverMillis =
        measureFailoverMillis(
            node -> {
              node.stallDisk(Duration.ofMinutes(1));
              cluster.commitCommands(node.getReplica(SHARD), 10);
            });
    assertThat(failoverMillis).isBetween(1100L, 1500L);
  }

  @Test
  void transfersLeadershipToTheRequestedNode() {
    startCluster(1);

    assertThat(measureFailoverMillis(node -> node.getReplica(SHARD).transferLeadership(4)))
        .isLessThan(50);
    assertThat(cluster.findLeader(SHARD).nodeId).isEqualTo(4);
  }

  @Test
  void leaderThatCannotReceiveResigns() {
    startCluster(1);

    long failoverMillis =
        measureFailoverMillis(
            node -> cluster.filter = (sourceId, targetId, message) -> targetId == node.nodeId);
    assertThat(failoverMillis).isLessThan(1500);
  }

  @Test
  void isolatedOrDisconnectedFollowerDoesNotDisturbTheLeader() {
    startCluster(1);

    cluster.isolateNode(3);
    cluster.runForMillis(10_000);
    cluster.filter = DROP_NOTHING;
    cluster.simulator.getNetwork().resetConnections("node2");
    cluster.runForMillis(5000);

    assertThat(cluster.nodes).allMatch(node -> node.getReplica(SHARD).getTerm() == 1);
    assertThat(cluster.getReplica(1, SHARD).hasQuorum()).isTrue();
  }

  @Test
  void pauseOfAllNodesCausesNoElection() {
    startCluster(1);

    cluster.nodes.forEach(node -> node.process.pauseFor(Duration.ofSeconds(10)));
    cluster.runForMillis(15_000);

    assertThat(cluster.getElectionCount()).isEqualTo(GROUP_IDS.size());
  }

  @Test
  void returnsLeadershipOnlyToANodeThatStaysHealthy() {
    startCluster(1);

    for (int restartCount = 0; restartCount < 3; restartCount++) {
      cluster.getNode(1).kill();
      cluster.runForMillis(1000);
      cluster.getNode(1).start();
      cluster.runForMillis(20_000);
      assertThat(cluster.findLeader(SHARD).nodeId).isNotEqualTo(1);
    }
    cluster.runForMillis(15_000);

    assertThat(getLeaderIds()).containsExactly(0, 1, 2, 3, 4, 0);
  }

  @Test
  void singleVoterLeadsAndConfirmsAlone() {
    cluster = new RaftTestCluster(1, 1, RaftConfig.DEFAULT);
    cluster.foundGroup(SHARD, 0);
    Replica leader = cluster.waitForLeader(SHARD).getReplica(SHARD);
    List<Boolean> results = new ArrayList<>();

    leader.confirmLeadership(results::add);
    cluster.commitCommands(leader, 3);

    assertThat(results).containsExactly(true);
    assertThat(leader.getAppendError()).isEqualTo(ErrorCode.NONE);
  }
}
