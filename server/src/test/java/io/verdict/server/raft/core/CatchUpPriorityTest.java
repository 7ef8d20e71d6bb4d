package io.verdict.server.raft.core;

import static io.verdict.server.raft.core.RaftTestCluster.PARTITION;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Node 2 has lost its disk, and node 0 rebuilds it in many groups. In {@code PARTITION} node 1 lags
 * too, so that group has no quorum until node 0 has read for node 1. Durations are simulated.
 */
class CatchUpPriorityTest {
  private static final List<Integer> GROUP_IDS =
      IntStream.range(PARTITION, PARTITION + 300).boxed().toList();

  private final RaftTestCluster cluster = new RaftTestCluster(1, 3, RaftTestCluster.SMALL_LIMITS);

  @BeforeEach
  void fillLogs() {
    for (int groupId : GROUP_IDS) {
      cluster.foundGroup(groupId, 0, 1, 2);
      cluster.commitCommands(cluster.appointLeader(groupId, 0, 1), 300);
    }
    cluster.getNode(1).kill();
    cluster.commitCommands(cluster.getReplica(0, PARTITION), 300);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "1, false", "1, true"})
  void restoresQuorumAheadOfTheRebuild(int appointeeId, boolean needsSnapshot) {
    if (needsSnapshot) {
      cluster.compactLog(cluster.getReplica(0, PARTITION));
      cluster.commitCommands(cluster.getReplica(0, PARTITION), 300);
    }
    cluster.getNode(2).replaceDisk();
    cluster.getNode(2).start();
    GROUP_IDS.forEach(groupId -> cluster.getNode(2).openReplica(groupId, List.of()));
    cluster.runForMillis(1000);

    cluster.getNode(1).start();
    RaftReplica appointee = cluster.getReplica(appointeeId, PARTITION);
    appointee.acceptAppointment(2);

    // The controller replaces an appointee that has not served after 2 s.
    cluster.simulator.runUntil(
        () -> appointee.isLeader() && appointee.getTerm() == 2, Duration.ofSeconds(2));
    assertThat(cluster.getNode(1).getCommandCount(PARTITION)).isGreaterThan(300);
    assertThat(cluster.getNode(2).getCommandCount(PARTITION + 1)).isLessThan(300);
  }
}
