package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.verdict.cli.RawNativeClient.Closure;
import io.verdict.client.VerdictAdmin;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node that restarts without a quorum cannot know which of its users and ACLs were revoked. */
class RevokedAccessIT {
  @Test
  void restartedNodeWithoutAQuorumTrustsOnlyItsConfiguration(@TempDir Path directory)
      throws Exception {
    try (SecureCluster secure = SecureCluster.startCluster(directory, 3, 1)) {
      Map<String, Object> user = secure.createUser("operator", "--operation all --cluster");
      secure.runAdminCommand("topic create orders --partitions 1 --replication-factor 1");
      secure.runAdminCommand("acl add --principal User:reader --operation read --topic orders");
      // A restarted controller applies only the entries that a later one shows to be committed.
      secure.createUser("later");
      for (LocalNode node : secure.cluster().processes().nodes()) {
        node.killProcess();
        node.waitForExit();
      }
      for (int nodeId : new int[] {2, 3}) {
        LocalNode lost = secure.cluster().processes().getNode(nodeId);
        MoreFiles.deleteRecursively(lost.getDataDirectory());
        lost.startProcess();
      }
      LocalNode controller = secure.cluster().processes().getNode(1);
      controller.startProcess();
      controller.waitUntilListening();

      Awaitility.await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> countPartitions(secure, "admin") == 1);
      assertThat(countPartitions(secure, "reader")).isZero();
      Awaitility.await()
          .during(Duration.ofSeconds(11))
          .atMost(Duration.ofSeconds(30))
          .untilAsserted(
              () -> {
                try (var client =
                    new RawNativeClient(controller.config().listener(), 0, user, null)) {
                  assertThat(client.receiveEvent(Closure.class).detail()).contains("certificate");
                }
              });
    }
  }

  private static int countPartitions(SecureCluster secure, String certificateName) {
    try (var admin = VerdictAdmin.open(secure.createCertificateProperties(certificateName))) {
      return admin.describeClusterAsync().join().partitionCount();
    }
  }
}
