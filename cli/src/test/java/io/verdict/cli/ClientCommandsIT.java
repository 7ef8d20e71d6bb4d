package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.verdict.cli.TestCluster.CommandResult;
import io.verdict.client.Aborted;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictProducer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClientCommandsIT {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = TestCluster.startCluster(1, 3);
    runJson(ExitCode.SUCCESS, "topic create orders --partitions 3");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void managesTopics() throws IOException {
    runJson(ExitCode.SUCCESS, "topic create stock --partitions 2 --config retention.ms=60000");
    assertThat(runError(ExitCode.ERROR, "topic create stock --partitions 2"))
        .contains("already exists");

    JsonNode topic = runJson(ExitCode.SUCCESS, "topic alter stock --partitions 5");
    assertThat(topic.get("partitions")).hasSize(5);
    assertThat(topic.get("configs").get("retention.ms").asText()).isEqualTo("60000");
    topic = runJson(ExitCode.SUCCESS, "topic alter stock --config retention.ms=5");
    assertThat(topic.get("configs").get("retention.ms").asText()).isEqualTo("5");

    runJson(ExitCode.SUCCESS, "topic delete stock");
    assertThat(runJson(ExitCode.SUCCESS, "topic list").toString())
        .contains("orders")
        .doesNotContain("stock");
    assertThat(runError(ExitCode.ERROR, "topic describe stock")).contains("does not exist");
  }

  @Test
  void commitsAKeyOnce() throws IOException {
    runJson(ExitCode.UNKNOWN, "txn lookup --key once");

    JsonNode first = runJson(ExitCode.SUCCESS, "txn commit --key once --record orders:k:v");
    JsonNode second = runJson(ExitCode.SUCCESS, "txn commit --key once --record orders:k:v");

    assertThat(first.get("records")).hasSize(1);
    assertThat(second.get("duplicate").asBoolean()).isTrue();
    assertThat(second.get("handle")).isEqualTo(first.get("handle"));
    assertThat(runJson(ExitCode.SUCCESS, "txn resolve --key once").get("handle"))
        .isEqualTo(first.get("handle"));
    JsonNode status = runJson(ExitCode.SUCCESS, "txn status " + first.get("handle").asText());
    assertThat(status.get("log_index").asLong()).isPositive();
  }

  @Test
  void refusesARuleThatCanMatchNothing() {
    String command = "acl add --deny --principal User:a --operation read --topic ";

    assertThat(runError(ExitCode.USAGE, command + "orders,audit")).contains("repeat --topic");
    assertThat(runError(ExitCode.USAGE, command + "orders*")).contains("--prefix");
    assertThat(runError(ExitCode.USAGE, command + "* --prefix")).contains("omit --prefix");
  }

  @Test
  void importsKeysOnlyFromAValidFile(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("keys"), "old-1\nold-2 \n");
    assertThat(runError(ExitCode.USAGE, "key import " + file)).contains("Line 2", "--exact");
    runJson(ExitCode.UNKNOWN, "txn lookup --key old-1");

    runJson(ExitCode.ABORTED, "txn resolve --key old-closed");
    Files.writeString(file, "\uFEFFold-1\r\n\r\nold-closed\r\nold-1\r\nold-2");
    JsonNode report = runJson(ExitCode.ABORTED, "key import " + file);

    assertThat(report.toString())
        .isEqualTo(
            "{\"imported_count\":2,\"existing_count\":1,\"closed_count\":1,\"closed_keys\":[\"old-closed\"]}");
    for (String key : List.of("old-1", "old-2")) {
      assertThat(
              runJson(ExitCode.SUCCESS, "txn commit --record orders:k:v --key " + key)
                  .get("duplicate")
                  .asBoolean())
          .isTrue();
    }
  }

  @Test
  void refusesToCommitAHandleAsAKey() throws IOException {
    String handle =
        runJson(ExitCode.SUCCESS, "txn commit --key pasted --record orders:k:v")
            .get("handle")
            .asText();

    for (String key : new String[] {handle, handle.substring(1)}) {
      assertThat(runError(ExitCode.USAGE, "txn commit --record orders:k:v --key " + key))
          .contains("resembles a handle");
    }
  }

  /** A limit: a handle needs the cluster id, which only a node can supply. */
  @Test
  void resolvesTheKeyOfACommitThatReachedNoNodeAndHasNoHandle() throws IOException {
    CommandResult result =
        TestCluster.runCommand(
            "txn",
            "commit",
            "--key=early",
            "--record=orders:k:v",
            "--bootstrap-server=127.0.0.1:" + FreePorts.reserveRange(1));
    assertThat(result.exitCode()).isEqualTo(ExitCode.UNKNOWN);
    assertThat(result.output()).contains("UNKNOWN").doesNotContain("key1-");

    runJson(ExitCode.ABORTED, "txn resolve --key early");

    JsonNode late = runJson(ExitCode.ABORTED, "txn commit --key early --record orders:k:v");
    assertThat(late.get("reason").asText()).isEqualTo("KEY_CLOSED");
  }

  @Test
  void reportsAFailedKeyAsUnknownUntilItIsResolved() throws IOException {
    JsonNode unknown = runJson(ExitCode.UNKNOWN, "txn commit --key failed --record missing:k:v");
    assertThat(unknown.get("detail").asText()).contains("'missing' does not exist");

    runJson(ExitCode.ABORTED, "txn resolve " + unknown.get("handle").asText());

    JsonNode late = runJson(ExitCode.ABORTED, "txn commit --key failed --record orders:k:v");
    assertThat(late.get("reason").asText()).isEqualTo("KEY_CLOSED");
  }

  @Test
  void listsAndResolvesAnOpenTransaction() throws IOException {
    try (VerdictProducer<String, String> producer =
        VerdictProducer.open(
            cluster.createClientProperties(), new StringSerializer(), new StringSerializer())) {
      Transaction transaction = producer.beginTransaction();
      producer.sendRecord(transaction, new ProducerRecord<>("orders", 1, "k", "v"));
      producer.flushTransaction(transaction);
      String handle = transaction.getHandle().toString();

      assertThat(runCommand("txn list").output()).contains(handle, "orders partition 1");
      assertThat(runJson(ExitCode.UNKNOWN, "txn status " + handle).get("outcome").asText())
          .isEqualTo("OPEN");
      runJson(ExitCode.ABORTED, "txn resolve " + handle);

      assertThat(producer.commitTransaction(transaction)).isInstanceOf(Aborted.class);
      await().until(() -> !runCommand("txn list").output().contains(handle));
    }
  }

  @Test
  void consumesCommittedRecordsOnly() throws IOException {
    runJson(ExitCode.SUCCESS, "topic create audit --partitions 2");
    assertThat(runCommand("consume audit --from-beginning --exit-at-end"))
        .isEqualTo(new CommandResult(ExitCode.SUCCESS, "", ""));
    runJson(ExitCode.SUCCESS, "txn commit --key audit --record audit:k:a:b --record audit:k:c");
    runJson(ExitCode.SUCCESS, "txn commit --key audit --record audit:k:duplicate");

    await()
        .untilAsserted(
            () ->
                assertThat(
                        runCommand("consume audit --from-beginning --exit-at-end --print-key")
                            .output()
                            .lines())
                    .containsExactly("k\ta:b", "k\tc"));
    JsonNode first = runJson(ExitCode.SUCCESS, "consume audit --from-beginning --max-messages 1");
    assertThat(first.get("value").asText()).isEqualTo("a:b");
    assertThat(runError(ExitCode.ERROR, "consume missing")).contains("does not exist");
  }

  @Test
  void consumeFailsIfItsOutputIsIncomplete() throws IOException {
    runJson(ExitCode.SUCCESS, "txn commit --record orders::unwritten");
    PrintWriter closedOutput = new PrintWriter(new StringWriter());
    closedOutput.close();
    StringWriter error = new StringWriter();

    int exitCode =
        Verdict.createCommandLine()
            .setOut(closedOutput)
            .setErr(new PrintWriter(error))
            .execute(
                "consume",
                "orders",
                "--from-beginning",
                "--max-messages=1",
                "--bootstrap-server=" + cluster.processes().getBootstrapServers());

    assertThat(exitCode).isEqualTo(ExitCode.ERROR);
    assertThat(error.toString()).contains("the output is incomplete");
  }

  @Test
  void rejectsInvalidInput(@TempDir Path directory) throws IOException {
    String handle =
        runJson(ExitCode.SUCCESS, "txn commit --record orders::v").get("handle").asText();
    Path configFile = Files.writeString(directory.resolve("client.properties"), "linger.ms=5\r\n");

    assertThat(runError(ExitCode.USAGE, "txn resolve " + handle.substring(0, handle.length() - 4)))
        .contains("checksum");
    assertThat(runError(ExitCode.USAGE, "txn commit --record orders")).contains("TOPIC:KEY:VALUE");
    assertThat(runError(ExitCode.USAGE, "txn lookup --key " + "k".repeat(256))).contains("255");
    assertThat(runError(ExitCode.USAGE, "topic list --command-config " + configFile))
        .contains("linger.ms");
  }

  private static JsonNode runJson(int expectedExitCode, String command) throws IOException {
    CommandResult result = runCommand(command + " --json");
    assertThat(result.exitCode()).as("%s", result).isEqualTo(expectedExitCode);
    return new ObjectMapper().readTree(result.output());
  }

  private static String runError(int expectedExitCode, String command) {
    CommandResult result = runCommand(command);
    assertThat(result.exitCode()).as("%s", result).isEqualTo(expectedExitCode);
    return result.error();
  }

  private static CommandResult runCommand(String command) {
    return cluster.runClientCommand(command.split(" "));
  }
}
