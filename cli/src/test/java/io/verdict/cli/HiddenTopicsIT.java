package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.verdict.cli.TestCluster.CommandResult;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictProducer;
import io.verdict.server.node.NodeConfig.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands' answers to a user who may not describe the topic {@code payroll}. */
class HiddenTopicsIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private static SecureCluster secure;
  private static Map<String, Object> operator;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    secure = SecureCluster.startCluster(directory, 1, 1);
    secure.runAdminCommand(
        "topic create payroll --partitions 3 --replication-factor 1 --config retention.ms=1234567");
    operator =
        secure.createUser(
            "operator", "--operation read --cluster", "--operation describe --transactional-id *");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    secure.checkNodesAndClose();
  }

  @Test
  void brokerListCountsHiddenReplicas() throws IOException {
    JsonNode broker =
        new ObjectMapper()
            .readTree(secure.runCommand(operator, "broker list --json").output())
            .at("/brokers/0");

    assertThat(broker.get("replica_count").asInt()).isEqualTo(3);
    assertThat(broker.get("leader_count").asInt()).isEqualTo(3);
  }

  @Test
  void transactionListAndHealthIncludeATransactionInAHiddenTopic() throws IOException {
    Map<String, Object> properties = secure.createCertificateProperties("admin");
    properties.put("transaction.timeout.ms", "300000");
    try (VerdictProducer<String, String> producer =
        VerdictProducer.open(properties, new StringSerializer(), new StringSerializer())) {
      Transaction transaction = producer.beginTransaction();
      producer.sendRecord(transaction, new ProducerRecord<>("payroll", "value"));
      producer.flushTransaction(transaction);
      String handle = transaction.getHandle().toString();

      assertThat(secure.runCommand(operator, "txn list").output())
          .contains(handle, "1 partitions of topics that you may not describe")
          .doesNotContain("payroll");
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> assertThat(secure.runCommand(operator, "health").output()).contains(handle));
    }
  }

  @Test
  void auditReportsHiddenPartitionsAsUnread() throws IOException {
    CommandResult result = secure.runCommand(operator, "audit");

    assertThat(result.exitCode()).isEqualTo(ExitCode.UNKNOWN);
    assertThat(result.output()).contains("3 partitions were not read").doesNotContain("payroll");
    assertThat(secure.runAdminCommand("audit")).doesNotContain("not read");
  }

  @Test
  void topicDescriptionShowsNoDefaultsForHiddenSettings() throws IOException {
    Map<String, Object> viewer =
        secure.createUser("viewer", "--operation describe --topic payroll");

    assertThat(secure.runCommand(viewer, "topic describe payroll").output())
        .contains("describe_configs")
        .doesNotContain("retention.ms");
    assertThat(secure.runAdminCommand("topic describe payroll")).contains("retention.ms: 1234567");
  }

  @Test
  void latestTransactionAndListFailWhileAHiddenPartitionHasNoLeader() throws IOException {
    String command = "txn latest --transactional-id checkout";
    assertThat(secure.runCommand(operator, command).output()).contains("NOT_FOUND");
    LocalNode broker = secure.cluster().processes().getNodes(Role.BROKER).get(0);
    broker.killProcess();
    broker.waitForExit();
    try {
      await().atMost(TIMEOUT).until(() -> secure.runAdminCommand("broker list").contains("down"));

      assertThat(secure.runCommand(operator, command).error()).contains("no leader or quorum");
      CommandResult listing =
          secure.runCommand(secure.createCertificateProperties("admin"), "txn list");
      assertThat(listing.exitCode()).isEqualTo(ExitCode.ERROR);
      assertThat(listing.output()).doesNotContain("No open transactions.");
    } finally {
      broker.startProcess();
      secure.runAdminCommand("health --wait 120");
    }
  }

  @Test
  void writerWithoutDescribeConfigsSplitsBatchesByTheTopicLimit() throws IOException {
    secure.runAdminCommand(
        "topic create small --partitions 1 --replication-factor 1 --config max.message.bytes=2000");
    try {
      Map<String, Object> writer = secure.createUser("writer", "--operation write --topic small");

      CommandResult result =
          secure.runCommand(
              writer, "txn commit" + (" --record small::" + "x".repeat(900)).repeat(4));

      assertThat(result.output()).contains("COMMITTED");
      assertThat(secure.runCommand(writer, "topic describe small").output())
          .contains("describe_configs");
    } finally {
      secure.runAdminCommand("topic delete small");
    }
  }
}
