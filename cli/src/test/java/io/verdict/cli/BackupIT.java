package io.verdict.cli;

import static io.verdict.cli.TestCluster.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import io.verdict.cli.TestCluster.CommandResult;
import io.verdict.protocol.codec.Codec;
import io.verdict.protocol.net.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Backup and restore of real processes, and the answers of the command line and HTTP afterwards.
 */
class BackupIT {
  private static final Duration RETENTION = Duration.ofDays(1);
  private static final String OLD_TIME = "2020-01-01T00:00:00Z";

  @TempDir Path backup;
  private TestCluster cluster;
  private HttpProbe http;

  @BeforeEach
  void startCluster() throws IOException {
    cluster =
        TestCluster.startCluster(
            1, 1, Map.of("key.retention.ms", String.valueOf(RETENTION.toMillis())));
    cluster.runClientCommand(
        "topic create orders --partitions 1 --replication-factor 1".split(" "));
    http =
        new HttpProbe(
            HttpClient.newHttpClient(), cluster.processes().getNode(1).readHttpUrl(), List.of());
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void restoredClusterKeepsTheBackupAndReportsTheLoss() throws Exception {
    checkHorizon();
    String kept = getField(commitKey("kept"), "handle");
    cluster.processes().stopCluster();
    for (int nodeId : List.of(1, 2)) {
      assertThat(createBackup(nodeId).exitCode()).isZero();
    }
    assertThat(verifyBackup().exitCode()).isZero();
    cluster.processes().startCluster();
    Instant lostTime = Instant.now();
    String lost = getField(commitKey("lost"), "handle");
    String lostStock = commitWithStockProducer();
    String lostKeyHandle =
        getField(
            cluster.runClientCommand(
                "txn", "commit", "--key=lost", "--record=missing::lost", "--json"),
            "handle");

    cluster.processes().killCluster();
    assertThat(restoreNode(1).error()).contains("is not empty");
    for (int nodeId : List.of(1, 2)) {
      MoreFiles.deleteRecursively(getDataDirectory(nodeId));
      assertThat(restoreNode(nodeId).exitCode()).isZero();
    }
    cluster.processes().startCluster();

    assertThat(getField(commitKey("lost"), "reason")).isEqualTo("OUTCOME_LOST");
    assertThat(cluster.runClientCommand("health", "--wait=60").output())
        .contains("Healthy", "verdict loss acknowledge");
    assertThat(cluster.runClientCommand("loss", "acknowledge", "1").exitCode())
        .isEqualTo(ExitCode.USAGE);
    assertThat(cluster.acknowledgeLoss().output()).startsWith("Acknowledged the loss ");
    assertThat(cluster.runClientCommand("loss", "show").output()).startsWith("No loss needs");
    assertThat(getField(commitKey("later"), "handle")).startsWith("txn").isNotEqualTo(lost);
    assertThat(commitWithStockProducer()).isNotEqualTo(lostStock);
    assertThat(cluster.runClientCommand("txn", "resolve", kept).exitCode()).isZero();
    for (String handle : List.of(lost, lostStock)) {
      assertThat(cluster.runClientCommand("txn", "resolve", handle).error())
          .contains("OUTCOME_LOST");
      assertWithheld(http.resolveOutcome("handle", handle), "OUTCOME_LOST");
    }
    assertThat(getField(commitKey("lost", "--key-created-at=" + lostTime), "reason"))
        .isEqualTo("OUTCOME_LOST");
    assertThat(lostKeyHandle).startsWith("key");
    assertThat(cluster.runClientCommand("txn", "status", lostKeyHandle).error())
        .contains("OUTCOME_LOST");
    assertWithheld(http.getStatus(lostKeyHandle), "OUTCOME_LOST");
    String lookup = cluster.runClientCommand("txn", "lookup", "--key", "lost", "--json").output();
    String interval = new ObjectMapper().readTree(lookup).path("lost_intervals").path(0).asText();
    List<String> bounds = Splitter.on('/').splitToList(interval);
    assertThat(lostTime).isBetween(Instant.parse(bounds.get(0)), Instant.parse(bounds.get(1)));
    assertThat(http.lookupKey("lost").body()).contains("NOT_FOUND", interval);
    assertThat(cluster.runClientCommand("txn", "lookup", "--key", "lost").output())
        .contains("\nretention_ms: ", "\nnote: retention_ms is not the setting key.retention.ms");
    assertThat(
            cluster
                .runClientCommand("consume", "orders", "--from-beginning", "--exit-at-end")
                .output())
        .contains("kept", "later")
        .doesNotContain("lost");
    assertThat(cluster.runClientCommand("audit").exitCode()).isZero();
  }

  @Test
  void requiresABrokerExactlyWhileItIsRegistered() throws Exception {
    cluster.runClientCommand("topic", "delete", "orders");
    cluster.processes().stopCluster();
    for (int nodeId : List.of(1, 2)) {
      assertThat(createBackup(nodeId).exitCode()).isZero();
    }
    // A restore discards the addresses of the nodes that the controller has met.
    MoreFiles.deleteRecursively(getDataDirectory(1));
    assertThat(restoreNode(1).exitCode()).isZero();
    assertThat(verifyControllerAloneAfter("broker", "list").output()).contains("Nodes [2] are not");
    assertThat(verifyControllerAloneAfter("broker", "unregister", "2").exitCode()).isZero();
  }

  @Test
  void doesNotRequireAnUnregisteredBrokerThatAnotherNodeHasMet() throws Exception {
    cluster.close();
    cluster = TestCluster.startCluster(3, 1, Map.of());
    awaitStoredAddress(3, 4);
    cluster.processes().stopCluster();
    cluster.processes().getNode(2).startProcess();
    runControllerUntilSuccess("broker", "unregister", "4");
    for (int nodeId : List.of(1, 2, 3)) {
      assertThat(createBackup(nodeId).exitCode()).isZero();
    }
    assertThat(verifyBackup().exitCode()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void refusesThePartOfAReplacedDirectory(int replacedNodeId) throws Exception {
    cluster.close();
    cluster = TestCluster.startCluster(3, 1, Map.of());
    Path part = backup.resolve("node-" + replacedNodeId);
    stopAndBackUpHealthyCluster();
    Path formerPart = Files.move(part, backup.resolve("former-part"));
    for (int nodeId = 1; nodeId <= 4; nodeId++) {
      if (nodeId != replacedNodeId) {
        MoreFiles.deleteRecursively(backup.resolve("node-" + nodeId));
      }
    }
    MoreFiles.deleteRecursively(getDataDirectory(replacedNodeId));
    cluster.processes().startCluster();
    stopAndBackUpHealthyCluster();

    MoreFiles.deleteRecursively(part);
    Files.move(formerPart, part);

    CommandResult result = verifyBackup();
    assertThat(result.exitCode()).as("%s", result).isEqualTo(ExitCode.ERROR);
    assertThat(result.output()).contains("The parts of nodes [%d]".formatted(replacedNodeId));
  }

  private void stopAndBackUpHealthyCluster() throws IOException {
    assertThat(cluster.runClientCommand("health", "--wait=120").exitCode()).isZero();
    cluster.processes().stopCluster();
    for (int nodeId = 1; nodeId <= 4; nodeId++) {
      assertThat(createBackup(nodeId).exitCode()).isZero();
    }
    assertThat(verifyBackup().exitCode()).isZero();
  }

  private CommandResult verifyControllerAloneAfter(String... command) throws IOException {
    runControllerUntilSuccess(command);
    MoreFiles.deleteDirectoryContents(backup);
    assertThat(createBackup(1).exitCode()).isZero();
    return verifyBackup();
  }

  private void runControllerUntilSuccess(String... command) throws IOException {
    cluster.processes().getNode(1).startProcess();
    await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> cluster.runClientCommand(command).exitCode() == 0);
    cluster.processes().stopCluster();
  }

  @Test
  void httpServiceDoesNotContactTheBrokersOfTheBackup() throws Exception {
    cluster.processes().stopCluster();
    for (int nodeId : List.of(1, 2)) {
      assertThat(createBackup(nodeId).exitCode()).isZero();
    }
    MoreFiles.deleteRecursively(getDataDirectory(1));
    assertThat(restoreNode(1).exitCode()).isZero();
    Address brokerAddress = cluster.processes().getNode(2).config().advertisedListener();

    try (ServerSocket originalBroker =
        new ServerSocket(brokerAddress.port(), 0, InetAddress.getByName(brokerAddress.host()))) {
      cluster.processes().getNode(1).startProcess();
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptions()
          .until(() -> http.getPath("/v1/cluster").statusCode() == 200);
      http.commitRecord("trial", "'topic': 'orders', 'value': 'order'");

      originalBroker.setSoTimeout(1_000);
      assertThatThrownBy(originalBroker::accept).isInstanceOf(SocketTimeoutException.class);
    }
  }

  @Test
  void refusesRunningIncompleteDamagedAndInconsistentBackups() throws Exception {
    assertThat(createBackup(1).error()).contains("in use");
    Path witnesses = getDataDirectory(2).resolve("witnesses");
    await().until(() -> Files.exists(witnesses));
    awaitStoredAddress(1, 2);
    cluster.processes().stopCluster();
    assertThat(createBackup(1).exitCode()).isZero();
    assertThat(createBackup(1).error()).contains("is not empty");
    assertThat(verifyBackup().exitCode()).isEqualTo(ExitCode.UNKNOWN);

    Files.write(
        backup.resolve("node-1/data/checkpoint/current"), new byte[1], StandardOpenOption.APPEND);
    assertThat(verifyBackup().error()).contains("checkpoint/current does not match its checksum");
    Path target = backup.resolve("target");
    assertThat(
            runCommand(
                    "backup",
                    "restore",
                    "--backup-dir=" + backup,
                    "--node-id=1",
                    "--data-dir=" + target)
                .error())
        .contains("checksum");
    assertThat(target.resolve("identity")).doesNotExist();

    cluster.processes().startCluster();
    commitKey("between");
    // The second save follows the commit.
    for (int saveCount = 0; saveCount < 2; saveCount++) {
      byte[] earlier = Files.readAllBytes(witnesses);
      await().until(() -> !Arrays.equals(Files.readAllBytes(witnesses), earlier));
    }
    cluster.processes().killCluster();
    assertThat(createBackup(2).exitCode()).isZero();
    assertThat(verifyBackup().error()).contains("Node 1 ran again");
    assertThat(restoreNode(2).error()).contains("Node 1 ran again");
  }

  @Test
  void refusesCopiesWithoutARecordedStop() throws Exception {
    // The marker of this stop must not count for the next run.
    cluster.processes().stopCluster();
    cluster.processes().startCluster();
    cluster.processes().killCluster();

    for (int nodeId : List.of(1, 2)) {
      assertThat(createBackup(nodeId).exitCode()).isZero();
    }
    CommandResult result = verifyBackup();
    assertThat(result.exitCode()).isEqualTo(ExitCode.ERROR);
    assertThat(result.output()).contains("Nodes [1, 2] recorded no stop");
  }

  @Test
  void refusesDirectoriesWithUnreadableFiles() throws Exception {
    cluster.processes().stopCluster();
    Path stateDirectory = getDataDirectory(1).resolve("state");
    Files.createSymbolicLink(stateDirectory.resolve("moved"), backup.resolve("absent"));
    assertThat(createBackup(1).error()).contains("state/moved");

    MoreFiles.deleteDirectoryContents(stateDirectory);
    assertThat(createBackup(1).error()).contains("state is missing or empty");
  }

  private void checkHorizon() throws Exception {
    CommandResult commit = commitKey("old", "--key-created-at=" + OLD_TIME);
    assertThat(commit.exitCode()).isEqualTo(ExitCode.UNKNOWN);
    assertThat(getField(commit, "reason")).isEqualTo("EXPIRED");
    assertThat(commitKey("old", "--key-created-at=2020-01-01").error()).contains("UTC offset");
    assertWithheld(http.getPath("/v1/lookup?key=old&key_created_at=" + OLD_TIME), "EXPIRED");
    assertWithheld(
        http.postResolve(
            "application/json",
            new ObjectMapper()
                .writeValueAsString(Map.of("key", "old", "key_created_at", OLD_TIME))),
        "EXPIRED");
    CommandResult lookup = cluster.runClientCommand("txn", "lookup", "--key", "old", "--json");
    assertThat(getField(lookup, "outcome")).isEqualTo("NOT_FOUND");
    for (String horizon :
        List.of(getField(lookup, "horizon"), http.lookupKey("old").getField("horizon"))) {
      assertThat(Instant.parse(horizon))
          .isCloseTo(Instant.now().minus(RETENTION), within(10, ChronoUnit.MINUTES));
    }
  }

  private String commitWithStockProducer() throws IOException {
    Map<String, Object> properties = cluster.createClientProperties();
    properties.put("transactional.id", "stock");
    try (var producer =
        new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer())) {
      producer.initTransactions();
      producer.beginTransaction();
      var unused = producer.send(new ProducerRecord<>("orders", "stock"));
      producer.commitTransaction();
    }
    return getField(
        cluster.runClientCommand("txn", "latest", "--transactional-id=stock", "--json"), "handle");
  }

  private static void assertWithheld(HttpProbe.Reply reply, String expectedError)
      throws IOException {
    assertThat(reply.getField("error")).isEqualTo(expectedError);
    assertThat(reply.statusCode()).isEqualTo(410);
  }

  private CommandResult commitKey(String key, String... options) {
    return cluster.runClientCommand(
        Stream.concat(
                Stream.of("txn", "commit", "--json", "--key=" + key, "--record=orders:k:" + key),
                Stream.of(options))
            .toArray(String[]::new));
  }

  /** A node stores a new peer's address up to 1 s after they connect. */
  private void awaitStoredAddress(int nodeId, int peerId) {
    byte[] address =
        Codec.of(Address.class)
            .encode(cluster.processes().getNode(peerId).config().advertisedListener());
    Path file = getDataDirectory(nodeId).resolve("witnesses");
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> Files.exists(file) && Bytes.indexOf(Files.readAllBytes(file), address) >= 0);
  }

  private CommandResult createBackup(int nodeId) {
    return runCommand(
        "backup", "create", "--backup-dir=" + backup, "--data-dir=" + getDataDirectory(nodeId));
  }

  private CommandResult verifyBackup() {
    return runCommand("backup", "verify", "--backup-dir=" + backup);
  }

  private CommandResult restoreNode(int nodeId) {
    return runCommand(
        "backup",
        "restore",
        "--backup-dir=" + backup,
        "--node-id=" + nodeId,
        "--data-dir=" + getDataDirectory(nodeId));
  }

  private Path getDataDirectory(int nodeId) {
    return cluster.processes().getNode(nodeId).getDataDirectory();
  }

  private static String getField(CommandResult result, String name) throws IOException {
    return new ObjectMapper().readTree(result.output()).path(name).asText();
  }
}
