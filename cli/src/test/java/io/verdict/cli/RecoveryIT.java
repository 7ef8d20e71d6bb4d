package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import io.verdict.cli.TestCluster.CommandResult;
import io.verdict.client.Aborted;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.transaction.Handle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Both forms of the runbook of {@code verdict recover}, on real processes. */
class RecoveryIT {
  @Test
  void recoversNodesOfSeparateMachinesOnlyOnExplicitRequest(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = TestCluster.startCluster(3, 3)) {
      cluster.runClientCommand("topic", "create", "orders", "--partitions", "3");
      assertThat(commitKey(cluster, "before").exitCode()).isZero();
      waitUntilHealthy(cluster);
      assertThat(runOnNode(cluster, 3, directory, "inspect").error()).contains("in use");
      Handle openHandle;
      try (var producer =
          VerdictProducer.open(
              cluster.createClientProperties(), new StringSerializer(), new StringSerializer())) {
        Transaction transaction = producer.beginTransaction();
        producer.sendRecord(transaction, new ProducerRecord<>("orders", 0, "open-key", "open"));
        producer.flushTransaction(transaction);
        openHandle = transaction.getHandle();
        // The broker that survives must have the write.
        waitUntilHealthy(cluster);
        cluster.processes().killCluster();
      }
      assertThat(recoverLocally(cluster, List.of(1, 2, 3, 4, 5, 6)).output())
          .contains("none needs a recovery");
      deleteDisks(cluster, List.of(1, 2, 4, 5));
      Path planDirectory = directory.resolve("operator");

      inspectNodes(cluster, directory, planDirectory);
      assertThat(planRecovery(planDirectory, "1,2,4").error())
          .contains("Nodes [5] were not inspected");
      assertThat(planRecovery(planDirectory, "1,2,4,5").exitCode()).isEqualTo(ExitCode.UNKNOWN);
      copyToNodes(planDirectory.resolve("search-request"), directory);
      inspectNodes(cluster, directory, planDirectory);
      assertThat(planRecovery(planDirectory, "1,2,4,5").output())
          .contains(
              "Group 0 (the metadata log) lost nodes [1, 2]",
              "OUTCOME_LOST",
              "verdict loss acknowledge")
          .contains(
              "partition 0 of orders, with keys [\"open-key\"], of transaction " + openHandle);
      copyToNodes(planDirectory.resolve("recovery-plan"), directory);
      for (int nodeId : List.of(3, 6)) {
        assertThat(runOnNode(cluster, nodeId, directory, "apply").output())
            .contains("Nothing changed");
        assertThat(runOnNode(cluster, nodeId, directory, "cancel").exitCode())
            .isEqualTo(ExitCode.ERROR);
        assertThat(runOnNode(cluster, nodeId, directory, "apply", "--accept-data-loss").exitCode())
            .isZero();
      }
      cluster.processes().startCluster();
      waitUntilHealthy(cluster);

      assertThat(commitKey(cluster, "before").output()).contains("duplicate: true");
      assertThat(cluster.runClientCommand("txn", "lookup", "--key", "after").output())
          .contains("NOT_FOUND", "lost_intervals: [20");
      assertThat(commitKey(cluster, "after").output()).contains("OUTCOME_LOST");
      cluster.acknowledgeLoss();
      assertThat(commitKey(cluster, "after").output()).contains("duplicate: false");
      assertThat(readRecords(cluster))
          .containsOnlyOnce("before")
          .containsOnlyOnce("after")
          .doesNotContain("open");
    }
  }

  @Test
  void auditReportsACommitWhoseRecordsARecoveryLost() throws Exception {
    try (TestCluster cluster = TestCluster.startCluster(1, 3)) {
      cluster.runClientCommand("topic", "create", "orders", "--partitions", "1");
      assertThat(commitKey(cluster, "kept").exitCode()).isZero();
      waitUntilHealthy(cluster);
      cluster.processes().getNode(4).killProcess();
      await().atMost(Duration.ofMinutes(2)).until(() -> commitKey(cluster, "lost").exitCode() == 0);
      cluster.processes().killCluster();
      deleteDisks(cluster, List.of(2, 3));

      Path keyStores = getDataDirectory(cluster, 1).resolve("state");
      Path movedStores = Files.move(keyStores, cluster.directory().resolve("moved-state"));
      assertThat(recoverLocally(cluster, List.of(1, 4), "--exclude-node", "2,3").error())
          .contains("'state' of node 1 is missing");
      Files.move(movedStores, keyStores);
      assertThat(recoverLocally(cluster, List.of(1, 4), "--exclude-node", "2,3").exitCode())
          .isEqualTo(ExitCode.ERROR);
      CommandResult recovery =
          recoverLocally(
              cluster, List.of(1, 4), "--exclude-node", "2,3", "--accept-data-loss", "--json");
      assertThat(recovery.output())
          .as(recovery.error())
          .contains("\"applied\":true", "\"name\":\"partition 0 of orders\"");
      cluster.processes().startCluster();
      waitUntilHealthy(cluster);

      String duplicate = commitKey(cluster, "lost").output();
      assertThat(duplicate).contains("duplicate: true");
      assertThat(commitKey(cluster, "later").exitCode()).isZero();
      assertThat(readRecords(cluster)).contains("kept").doesNotContain("lost");
      CommandResult audit = cluster.runClientCommand("audit");
      assertThat(audit.output())
          .contains("orders partition 0 is not verified: a recovery continued it");
      assertThat(audit.output().lines().filter(line -> line.contains("lost its records")))
          .singleElement()
          .satisfies(line -> assertThat(duplicate).contains("handle: " + line.split(" ", -1)[3]));
      assertThat(audit.exitCode()).isEqualTo(ExitCode.ERROR);
    }
  }

  @Test
  void importsTheRecordsOfAnExcludedBroker() throws Exception {
    try (TestCluster cluster = TestCluster.startCluster(1, 3)) {
      cluster.runClientCommand("topic", "create", "orders", "--partitions", "1");
      waitUntilHealthy(cluster);
      cluster.processes().getNode(4).killProcess();
      await().atMost(Duration.ofMinutes(2)).until(() -> commitKey(cluster, "lost").exitCode() == 0);
      cluster.processes().killCluster();
      Path excluded =
          Files.move(getDataDirectory(cluster, 2), cluster.directory().resolve("excluded"));
      deleteDisks(cluster, List.of(3));
      recoverLocally(cluster, List.of(1, 4), "--exclude-node", "2,3", "--accept-data-loss");
      cluster.processes().startCluster();
      waitUntilHealthy(cluster);
      assertThat(commitKey(cluster, "later").exitCode()).isZero();
      cluster.processes().killCluster();
      deleteDisks(cluster, List.of(2));
      Files.move(excluded, getDataDirectory(cluster, 2));

      List<Integer> nodeIds = List.of(1, 2, 3, 4);
      assertThat(recoverLocally(cluster, nodeIds).error()).contains("--import-node");
      CommandResult recovery =
          recoverLocally(cluster, nodeIds, "--import-node", "2", "--accept-data-loss");
      assertThat(recovery.output()).as(recovery.error()).contains("Partition 0 of __recovered-1");
      cluster.processes().startCluster();
      waitUntilHealthy(cluster);

      assertThat(readRecords(cluster)).contains("later").doesNotContain("lost");
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () ->
                  assertThat(
                          cluster
                              .runClientCommand(
                                  "consume", "__recovered-1", "--from-beginning", "--exit-at-end")
                              .output())
                      .containsOnlyOnce("lost"));
    }
  }

  @Test
  void auditListsDeliveredCommitsThatTheStateLogLost() throws Exception {
    try (TestCluster cluster = TestCluster.startCluster(3, 1)) {
      cluster.runClientCommand(
          "topic", "create", "orders", "--partitions=1", "--replication-factor=1");
      List<Handle> lostHandles = new ArrayList<>();
      try (var producer =
          VerdictProducer.open(
              cluster.createClientProperties(), new StringSerializer(), new StringSerializer())) {
        commitRecord(producer);
        waitUntilHealthy(cluster);
        cluster.processes().getNode(3).killProcess();
        for (int count = 0; count < 5; count++) {
          lostHandles.add(commitRecord(producer));
        }
        await()
            .atMost(Duration.ofMinutes(1))
            .until(() -> readRecords(cluster).lines().count() == 6);
        await()
            .atMost(Duration.ofMinutes(1))
            .until(() -> cluster.runClientCommand("audit").output().contains("Compared 6 markers"));
        cluster.processes().killCluster();
      }
      deleteDisks(cluster, List.of(1, 2));
      assertThat(
              recoverLocally(cluster, List.of(3, 4), "--exclude-node", "1,2", "--accept-data-loss")
                  .exitCode())
          .isZero();
      cluster.processes().startCluster();
      waitUntilHealthy(cluster);

      CommandResult audit = cluster.runClientCommand("audit");
      for (Handle handle : lostHandles) {
        assertThat(audit.output())
            .contains(handle + " is COMMITTED there, and the state log has lost its outcome");
      }
      assertThat(audit.output()).doesNotContain("ABORTED").contains("Disagreements: 0");
      assertThat(audit.exitCode()).isEqualTo(ExitCode.UNKNOWN);
    }
  }

  private static Handle commitRecord(VerdictProducer<String, String> producer) {
    Transaction transaction = producer.beginTransaction();
    producer.sendRecord(transaction, new ProducerRecord<>("orders", "order"));
    producer.commitTransaction(transaction);
    return transaction.getHandle();
  }

  @Test
  void abortsATransactionThatStaysOpenWhileItsRecordIsLost() throws Exception {
    try (TestCluster cluster = TestCluster.startCluster(1, 3)) {
      cluster.runClientCommand("topic", "create", "orders", "--partitions", "1");
      waitUntilHealthy(cluster);
      cluster.processes().getNode(4).killProcess();
      await().atMost(Duration.ofMinutes(2)).until(() -> commitKey(cluster, "lost").exitCode() == 0);
      Map<String, Object> properties = new HashMap<>(cluster.createClientProperties());
      properties.put("transaction.timeout.ms", "600000");
      try (var producer =
          VerdictProducer.open(properties, new StringSerializer(), new StringSerializer())) {
        Transaction transaction = producer.beginTransaction();
        producer.sendRecord(transaction, new ProducerRecord<>("orders", "open"));
        producer.flushTransaction(transaction);

        cluster.processes().killCluster();
        deleteDisks(cluster, List.of(2, 3));
        recoverLocally(cluster, List.of(1, 4), "--exclude-node", "2,3", "--accept-data-loss");
        cluster.processes().startCluster();
        waitUntilHealthy(cluster);

        assertThat(producer.commitTransaction(transaction)).isInstanceOf(Aborted.class);
      }
    }
  }

  private static void inspectNodes(TestCluster cluster, Path directory, Path planDirectory)
      throws IOException {
    Files.createDirectories(planDirectory);
    for (int nodeId : List.of(3, 6)) {
      assertThat(runOnNode(cluster, nodeId, directory, "inspect").exitCode()).isZero();
      String name = "node-" + nodeId + ".summary";
      Files.copy(
          directory.resolve("machine-" + nodeId).resolve(name),
          planDirectory.resolve(name),
          StandardCopyOption.REPLACE_EXISTING);
    }
  }

  private static void copyToNodes(Path file, Path directory) throws IOException {
    for (int nodeId : List.of(3, 6)) {
      Files.copy(file, directory.resolve("machine-" + nodeId).resolve(file.getFileName()));
    }
  }

  private static CommandResult planRecovery(Path planDirectory, String excludedNodeIds) {
    return TestCluster.runCommand(
        "recover",
        "plan",
        "--work-dir",
        planDirectory.toString(),
        "--exclude-node",
        excludedNodeIds);
  }

  private static CommandResult runOnNode(
      TestCluster cluster, int nodeId, Path directory, String step, String... options) {
    List<String> arguments =
        new ArrayList<>(
            List.of("recover", step, "--data-dir", getDataDirectory(cluster, nodeId).toString()));
    if (!step.equals("cancel")) {
      arguments.addAll(List.of("--work-dir", directory.resolve("machine-" + nodeId).toString()));
    }
    arguments.addAll(List.of(options));
    return TestCluster.runCommand(arguments.toArray(String[]::new));
  }

  private static CommandResult recoverLocally(
      TestCluster cluster, List<Integer> nodeIds, String... options) {
    List<String> arguments = new ArrayList<>(List.of("recover", "--data-dir"));
    nodeIds.forEach(nodeId -> arguments.add(getDataDirectory(cluster, nodeId).toString()));
    arguments.addAll(List.of(options));
    return TestCluster.runCommand(arguments.toArray(String[]::new));
  }

  private static void deleteDisks(TestCluster cluster, List<Integer> nodeIds) throws IOException {
    for (int nodeId : nodeIds) {
      MoreFiles.deleteRecursively(getDataDirectory(cluster, nodeId));
    }
  }

  private static Path getDataDirectory(TestCluster cluster, int nodeId) {
    return cluster.processes().getNode(nodeId).getDataDirectory();
  }

  private static void waitUntilHealthy(TestCluster cluster) {
    CommandResult health = cluster.runClientCommand("health", "--wait", "120");
    assertThat(health.exitCode()).as("%s", health).isZero();
  }

  private static CommandResult commitKey(TestCluster cluster, String key) {
    return cluster.runClientCommand("txn", "commit", "--key", key, "--record", "orders:k:" + key);
  }

  private static String readRecords(TestCluster cluster) {
    CommandResult records =
        cluster.runClientCommand("consume", "orders", "--from-beginning", "--exit-at-end");
    assertThat(records.exitCode()).as(records.error()).isZero();
    return records.output();
  }
}
