package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.verdict.client.VerdictAdmin;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The quorum that {@code topic describe} shows, against real processes. */
class TopicQuorumIT {
  @Test
  void showsNoQuorumAfterTheLeaderOfTwoReplicasLostItsDisk() throws IOException {
    try (TestCluster cluster = TestCluster.startCluster(1, 2)) {
      runCommand(cluster, "topic create orders --partitions 1 --replication-factor 2");
      assertThat(runCommand(cluster, "health --wait 120")).contains("Healthy");
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () -> runCommand(cluster, "txn commit --record orders:1:paid").contains("COMMITTED"));
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> runCommand(cluster, "topic describe orders").contains(" yes "));

      LocalNode broker;
      try (VerdictAdmin admin = cluster.openAdmin()) {
        broker =
            cluster
                .processes()
                .getNode(admin.describeTopic("orders").partitions().get(0).leaderId());
      }
      broker.killProcess();
      broker.waitForExit();
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> runCommand(cluster, "broker list").contains("down"));
      MoreFiles.deleteRecursively(broker.getDataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
      broker.startProcess();
      await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> runCommand(cluster, "broker list").matches("(?s).* up .* up .*"));
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> runCommand(cluster, "health").contains("1 of 1 partitions have no leader"));

      assertThat(runCommand(cluster, "topic describe orders"))
          .contains(" no ")
          .doesNotContain(" yes ");
    }
  }

  private static String runCommand(TestCluster cluster, String command) {
    return cluster.runClientCommand(command.split(" ", -1)).output();
  }
}
