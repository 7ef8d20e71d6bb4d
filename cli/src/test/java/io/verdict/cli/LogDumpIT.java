package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.cli.TestCluster.CommandResult;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LogDumpIT {
  @Test
  void printsWriteAndDecisionOfStoppedNodesOnly() throws IOException {
    try (TestCluster cluster = TestCluster.startCluster(1, 1, Map.of("state.shard.count", "1"))) {
      cluster.runClientCommand(
          "topic", "create", "orders", "--partitions", "1", "--replication-factor", "1");
      assertThat(
              cluster
                  .runClientCommand("txn", "commit", "--key", "order-7", "--record", "orders:a:b")
                  .exitCode())
          .isZero();
      assertThat(dumpLog(cluster, 1, 1).exitCode()).isEqualTo(ExitCode.ERROR);

      cluster.processes().killCluster();

      assertThat(dumpLog(cluster, 1, 1).output())
          .contains("\"kind\":\"Commit\"", "\"idempotency_key\":\"order-7\"");
      assertThat(dumpLog(cluster, 2, 256).output())
          .contains("\"kind\":\"Write\"", "\"base_offset\":0");
      assertThat(dumpLog(cluster, 2, 257).error()).contains("no log for group 257");
    }
  }

  private static CommandResult dumpLog(TestCluster cluster, int nodeId, int groupId) {
    String directory = cluster.processes().getNode(nodeId).getDataDirectory().toString();
    return TestCluster.runCommand(
        "log", "dump", "--json", "--data-dir", directory, "--group-id", "" + groupId);
  }
}
