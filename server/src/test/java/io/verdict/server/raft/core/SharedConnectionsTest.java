package io.verdict.server.raft.core;

import static io.verdict.server.raft.core.RaftTestCluster.PARTITION;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.net.Connection;
import io.verdict.server.raft.RaftConfig;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 1 leads a partition of two replicas, so each commit needs its connection with node 0. */
class SharedConnectionsTest {
  private final RaftTestCluster cluster = new RaftTestCluster(1, 2, RaftConfig.DEFAULT);
  private RaftReplica leader;

  @BeforeEach
  void appointLeader() {
    cluster.foundGroup(PARTITION, 0, 1);
    leader = cluster.appointLeader(PARTITION, 1, 1);
  }

  @Test
  void movesToTheConnectionOfTheLowerNodeWithoutLosingItsQuorum() {
    assertThat(getAppendConnection()).isSameAs(getOwnConnection(1, 0));

    for (int millis = 0; millis < 1_000; millis++) {
      if (millis % 30 == 0) {
        leader.appendEntry(cluster.createCommand());
      }
      cluster.runForMillis(1);
      assertThat(leader.hasQuorum()).isTrue();
    }

    Connection shared = getAppendConnection();
    getOwnConnection(0, 1).close();
    cluster.runForMillis(10);
    assertThat(shared.isOpen()).isFalse();
    assertThat(getOwnConnection(1, 0).isOpen()).isTrue();
  }

  @Test
  void commitsAndSharesAgainAfterThePeerRestarts() {
    cluster.runForMillis(1_000);
    cluster.getNode(0).restart();

    cluster.commitCommands(leader, 1);
    cluster.runForMillis(1_000);

    assertThat(cluster.getNode(0).getCommandCount(PARTITION)).isEqualTo(1);
    assertThat(getAppendConnection()).isNotSameAs(getOwnConnection(1, 0));
  }

  private Connection getAppendConnection() {
    return leader.getLeader().findReplicator(0).getLink().getConnection();
  }

  private Connection getOwnConnection(int nodeId, int peerId) {
    return cluster.getNode(nodeId).host.getOpenConnection(peerId, PARTITION);
  }
}
