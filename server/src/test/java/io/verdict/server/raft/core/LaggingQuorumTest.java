package io.verdict.server.raft.core;

import static io.verdict.server.raft.core.RaftTestCluster.PARTITION;
import static io.verdict.server.raft.core.RaftTestCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.server.raft.Replica;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower lags behind the leader's cache, and then the quorum needs it. */
class LaggingQuorumTest {
  private RaftTestCluster cluster = new RaftTestCluster(1, 3, RaftTestCluster.SMALL_LIMITS);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fullControllerCatchesUpInItsReserve(boolean needsSnapshot) {
    Replica leader = startShard();
    cluster.getNode(2).disk.full = true;

    replaceFollower(leader, needsSnapshot);

    cluster.commitCommands(leader, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void catchUpStopsAtTheEndOfTheReserve(boolean needsSnapshot) {
    Replica leader = startShard();
    cluster.getNode(2).disk.full = true;
    cluster.getNode(2).disk.reserveBytes = 100;

    replaceFollower(leader, needsSnapshot);
    cluster.runForMillis(5000);

    assertThat(cluster.getNode(2).getCommandCount(SHARD)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void catchUpOfAShardQuorumIgnoresTheRateLimit(boolean needsSnapshot) {
    cluster = new RaftTestCluster(1, 3, RaftTestCluster.SMALL_LIMITS.withCatchUpRate(100));
    Replica leader = startShard();

    replaceFollower(leader, needsSnapshot);

    cluster.commitCommands(leader, 1);
  }

  @Test
  void newPartitionLeaderServesWithAFullFollower() {
    cluster.foundGroup(PARTITION, 0, 1, 2);
    Replica leader = cluster.appointLeader(PARTITION, 0, 1);
    cluster.runForMillis(1000);
    cluster.getNode(2).disk.full = true;
    cluster.commitCommands(leader, 100);
    cluster.runForMillis(1000);
    cluster.getNode(0).kill();

    assertThat(cluster.appointLeader(PARTITION, 1, 2).isLeader()).isTrue();
  }

  private Replica startShard() {
    cluster.foundGroup(SHARD, 0, 1, 2);
    cluster.waitForLeader(SHARD);
    cluster.runForMillis(1000);
    cluster.getNode(2).kill();
    return cluster.waitForLeader(SHARD).getReplica(SHARD);
  }

  /** Commits without node 2, and then starts it in place of the other follower. */
  private void replaceFollower(Replica leader, boolean needsSnapshot) {
    cluster.commitCommands(leader, 1000);
    if (needsSnapshot) {
      cluster.compactLog(leader);
    }
    cluster.getNode(2).start();
    cluster.runForMillis(1000);
    cluster.getNode(1 - leader.getLeaderId()).kill();
  }
}
