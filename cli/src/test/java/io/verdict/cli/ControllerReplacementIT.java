package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import io.verdict.cli.TestCluster.CommandResult;
import io.verdict.client.ClusterStatus;
import io.verdict.client.Committed;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.transaction.KeyState;
import java.io.IOException;
import java.io.Reader;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Follows the procedure of docs/operations.md for a controller with another address. */
class ControllerReplacementIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int KEY_COUNT = 30;

  @ParameterizedTest
  @ValueSource(ints = {3, 0})
  void runningClientsFindTheReplacementOfController3(int newNodeId) throws IOException {
    try (FaultFixture fixture = FaultFixture.startCluster(3, Map.of());
        VerdictAdmin admin = fixture.cluster().openAdmin();
        VerdictProducer<String, String> producer = fixture.openProducer()) {
      admin.createTopic("keys", 3, Map.of());
      commitKeys(producer, "before");

      LocalNode replacement = configureReplacement(fixture, newNodeId);
      try {
        replacement.startProcess();
        CommandResult health = fixture.cluster().runClientCommand("health", "--wait", "120");
        assertThat(health.exitCode()).as(health.toString()).isZero();
        // Without controller 1, every majority includes the replacement.
        fixture.getNode(1).killProcess();
        await()
            .atMost(TIMEOUT)
            .until(
                () -> {
                  fixture.injectFault("depose target=2");
                  return admin.describeCluster().shardLeaders().stream()
                      .allMatch(leader -> leader.nodeId() == newNodeId && leader.hasQuorum());
                });

        commitKeys(producer, "after");
        for (int index = 0; index < KEY_COUNT; index++) {
          assertThat(admin.lookupKey("before-" + index).state()).isEqualTo(KeyState.COMMITTED);
        }
      } finally {
        replacement.killProcess();
      }
    }
  }

  @Test
  void healthNamesABrokerWithAnOutdatedControllerList() throws IOException {
    try (FaultFixture fixture = FaultFixture.startCluster(3, Map.of());
        VerdictAdmin admin = fixture.cluster().openAdmin()) {
      LocalNode broker = fixture.getNode(6);
      restartWithControllers(broker, formatControllers(fixture, 9, reserveAddress()));

      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> {
                moveOnlyShardsToController3(fixture, admin.describeCluster());
                CommandResult health = fixture.cluster().runClientCommand("health");
                assertThat(health.output())
                    .contains(
                        "nodes [1, 2, 3, 4, 5] list [1, 2, 3]; nodes [6] list [1, 2, 9]",
                        "Node 6 at " + broker.config().listener() + " does not hear the leaders");
                assertThat(health.exitCode()).isNotZero();
              });
    }
  }

  /** Takes one step. A broker that cannot reach the metadata leader has a different problem. */
  private static void moveOnlyShardsToController3(FaultFixture fixture, ClusterStatus status) {
    List<Integer> leaderIds =
        status.shardLeaders().stream().map(ClusterStatus.Leader::nodeId).toList();
    if (status.metadataLeader().nodeId() == 3) {
      fixture.injectFault("depose target=3");
    } else if (status.hasQuorum() && !leaderIds.contains(3)) {
      fixture.injectFault("depose target=" + leaderIds.get(0));
    }
  }

  private static String reserveAddress() throws IOException {
    return "127.0.0.1:" + FreePorts.reserveRange(1);
  }

  /** Returns the list in which {@code nodeId} at {@code address} replaces controller 3. */
  private static String formatControllers(FaultFixture fixture, int nodeId, String address) {
    return "1@%s,2@%s,%d@%s"
        .formatted(
            fixture.getNode(1).config().listener(),
            fixture.getNode(2).config().listener(),
            nodeId,
            address);
  }

  private static void restartWithControllers(LocalNode node, String controllers)
      throws IOException {
    updateSettings(node, Map.of("controllers", controllers));
    node.findProcess().orElseThrow().destroy();
    node.waitForExit();
    node.startProcess();
    node.waitUntilListening();
  }

  /** Discards controller 3, and restarts each other node with the new list of controllers. */
  private static LocalNode configureReplacement(FaultFixture fixture, int newNodeId)
      throws IOException {
    String address = reserveAddress();
    String controllers = formatControllers(fixture, newNodeId, address);
    LocalNode replaced = fixture.getNode(3);
    replaced.killProcess();
    MoreFiles.deleteRecursively(replaced.getDataDirectory());
    for (int nodeId : List.of(1, 2, 4, 5, 6)) {
      restartWithControllers(fixture.getNode(nodeId), controllers);
    }
    updateSettings(
        replaced,
        Map.of("controllers", controllers, "node.id", "" + newNodeId, "listener", address));
    return LocalNode.readNode(replaced.directory());
  }

  private static void updateSettings(LocalNode node, Map<String, String> changes)
      throws IOException {
    Path file = node.directory().resolve(LocalNode.CONFIG_FILE);
    Properties settings = new Properties();
    try (Reader reader = Files.newBufferedReader(file)) {
      settings.load(reader);
    }
    settings.putAll(changes);
    try (Writer writer = Files.newBufferedWriter(file)) {
      settings.store(writer, null);
    }
  }

  private static void commitKeys(VerdictProducer<String, String> producer, String prefix) {
    for (int index = 0; index < KEY_COUNT; index++) {
      String key = prefix + "-" + index;
      await()
          .atMost(TIMEOUT)
          .pollDelay(Duration.ZERO)
          .until(() -> FaultFixture.commitKey(producer, key), Committed.class::isInstance);
    }
  }
}
