package io.verdict.server.raft.core;

import static io.verdict.server.raft.core.RaftTestCluster.PARTITION;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.message.RaftMessage;
import io.verdict.server.raft.RaftConfig;
import org.junit.jupiter.api.Test;

class ReplicaLagTest {
  private static final int LAGGING_NODE_ID = 2;

  private final RaftTestCluster cluster = new RaftTestCluster(1, 3, RaftConfig.DEFAULT);

  @Test
  void followerMayLackOnlyRecentEntries() {
    cluster.foundGroup(PARTITION, 0, 1, LAGGING_NODE_ID);
    RaftReplica leader = cluster.appointLeader(PARTITION, 0, 1);
    cluster.runForMillis(5_000);
    cluster.filter =
        (sourceId, targetId, message) ->
            targetId == LAGGING_NODE_ID && message instanceof RaftMessage.Append;
    cluster.commitCommands(leader, 3);

    cluster.runForMillis(500);
    assertThat(countUnderReplicatedGroups()).isZero();
    cluster.runForMillis(2_000);
    assertThat(countUnderReplicatedGroups()).isOne();
    cluster.filter = RaftTestCluster.DROP_NOTHING;
    cluster.waitUntil(() -> countUnderReplicatedGroups() == 0);
  }

  private int countUnderReplicatedGroups() {
    return cluster.getNode(0).host.countLeaders().underReplicatedCount();
  }
}
