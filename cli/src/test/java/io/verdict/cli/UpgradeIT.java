package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.verdict.cli.TestCluster.CommandResult;
import io.verdict.client.VerdictAdmin;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.transaction.KeyState;
import io.verdict.server.node.NodeConfig.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** Follows the upgrade section of docs/operations.md on a loaded cluster of the last release. */
@EnabledIfEnvironmentVariable(named = PreviousRelease.DIRECTORY_VARIABLE, matches = ".+")
class UpgradeIT {
  private enum Release {
    PREVIOUS,
    CURRENT
  }

  private final List<String> committedKeys = new ArrayList<>();
  private PreviousRelease previous;
  private TestCluster cluster;
  private UpgradeLoad load;

  PreviousRelease.Version getVersion() {
    return PreviousRelease.Version.RELEASE_0_4;
  }

  @BeforeEach
  void startPreviousRelease(@TempDir Path logDirectory) throws Exception {
    previous = new PreviousRelease(getVersion(), logDirectory);
    cluster = previous.startCluster();
    load = new UpgradeLoad(cluster, previous);
    runClientCommand("topic", "create", "orders", "--partitions=1");
  }

  @AfterEach
  void stopCluster() throws IOException {
    load.close();
    cluster.close();
  }

  @Test
  void upgradesAndDowngradesNodeByNodeUnderLoad() throws Exception {
    for (LocalNode controller : cluster.processes().getNodes(Role.CONTROLLER)) {
      Files.writeString(
          getConfigFile(controller), getVersion().formatVersionLimit(), StandardOpenOption.APPEND);
    }
    restartNodes(Release.CURRENT, 4, 1, 5, 2, 6, 3);
    assertThat(getClusterVersion()).isEqualTo(getVersion().clusterVersion);

    // Two controllers and two brokers are every group's majority.
    restartNodes(Release.PREVIOUS, 2, 5, 3, 6);

    for (LocalNode controller : cluster.processes().getNodes(Role.CONTROLLER)) {
      Path file = getConfigFile(controller);
      Files.writeString(
          file, Files.readString(file).replace(getVersion().formatVersionLimit(), ""));
    }
    restartNodes(Release.CURRENT, 1, 2, 3, 5);
    assertThat(getClusterVersion()).isEqualTo(getVersion().clusterVersion);
    restartNodes(Release.CURRENT, 6);
    await().atMost(StockClients.TIMEOUT).until(() -> getClusterVersion() == Versions.LATEST);

    // The previous release's clients also pass a failover at the new cluster version.
    restartNodes(Release.CURRENT, 1, 4);
    load.checkHistories();
    checkKeys();
    runClientCommand("audit");
    for (LocalNode node : cluster.processes().nodes()) {
      assertThat(node.getLogFile())
          .content()
          .doesNotContain("ERROR", "Malformed", "malformed", "rejoins as a new member");
    }
    checkRefusedDowngrade(cluster.processes().getNode(4));
  }

  private void restartNodes(Release release, int... nodeIds) throws Exception {
    for (int nodeId : nodeIds) {
      load.ensureLoad();
      LocalNode node = cluster.processes().getNode(nodeId);
      stopNode(node);
      if (release == Release.CURRENT) {
        node.startProcess();
        node.waitUntilListening();
      } else {
        previous.runCommand(
            "cluster", "start-node", String.valueOf(nodeId), "--data-dir=" + cluster.directory());
      }
      runClientCommand("health", "--wait", "120");
      commitKey();
    }
  }

  private static void stopNode(LocalNode node) {
    node.findProcess().orElseThrow().destroy();
    node.waitForExit();
  }

  /** Commits with this release's native client, which the load does not use. */
  private void commitKey() {
    String key = "order-" + committedKeys.size();
    await()
        .atMost(StockClients.TIMEOUT)
        .untilAsserted(
            () -> runClientCommand("txn", "commit", "--key", key, "--record", "orders:key:" + key));
    committedKeys.add(key);
  }

  private void checkKeys() throws Exception {
    try (VerdictAdmin admin = cluster.openAdmin()) {
      assertThat(committedKeys).allMatch(key -> admin.lookupKey(key).state() == KeyState.COMMITTED);
    }
    String records =
        previous.runCommand(
            "consume",
            "orders",
            "--from-beginning",
            "--exit-at-end",
            "--bootstrap-server=" + cluster.processes().getBootstrapServers());
    assertThat(Pattern.compile("order-\\d+").matcher(records).results().map(MatchResult::group))
        .containsExactlyElementsOf(committedKeys);
  }

  /** A node that is downgraded too late does not serve, and keeps its data. */
  private void checkRefusedDowngrade(LocalNode node) throws Exception {
    stopNode(node);
    previous.runCommand(
        "cluster",
        "start-node",
        String.valueOf(node.config().nodeId()),
        "--data-dir=" + cluster.directory());
    await()
        .atMost(StockClients.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(cluster.processes().getNode(1).getLogFile())
                    .content()
                    .contains("upgrade that node"));
    node.killProcess();
    node.startProcess();
    runClientCommand("health", "--wait", "120");
    assertThat(node.getLogFile()).content().doesNotContain("rejoins as a new member");
  }

  private int getClusterVersion() {
    try (VerdictAdmin admin = cluster.openAdmin()) {
      return admin.describeCluster().clusterVersion();
    }
  }

  private void runClientCommand(String... arguments) {
    CommandResult result = cluster.runClientCommand(arguments);
    assertThat(result.exitCode()).as("%s: %s", List.of(arguments), result).isZero();
  }

  private static Path getConfigFile(LocalNode node) {
    return node.directory().resolve(LocalNode.CONFIG_FILE);
  }
}
