package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.verdict.bench.report.BenchmarkReport;
import io.verdict.cli.TestCluster.CommandResult;
import io.verdict.client.TopicDescription;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.message.CoordinatorMessage.PushOutcome;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.transaction.TransactionId;
import java.io.IOException;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** {@code verdict audit} on real processes. Nodes 1 to 3 are controllers, and 4 to 6 brokers. */
class AuditIT {
  private static final int REPLICA_COUNT =
      3 * FaultFixture.TOPICS.size() * FaultFixture.PARTITIONS_PER_TOPIC;

  @Test
  void findsNoDisagreementUnderLoadOrAfterARestart() throws Exception {
    try (FaultFixture fixture = FaultFixture.startCluster(3, Map.of())) {
      BenchmarkReport load =
          fixture.runWorkload(
              "checkout",
              Map.of("duration", "10s"),
              (runClock, history) -> {
                for (int count = 0; count < 3; count++) {
                  Thread.sleep(2_000);
                  assertThat(runAudit(fixture, ExitCode.SUCCESS).get("replica_count").asInt())
                      .isGreaterThanOrEqualTo(REPLICA_COUNT);
                }
              });
      fixture.restartNodes("all", "keep");
      // Each delivered record has a marker on three replicas, and so has each aborted one.
      fixture.waitUntil(
          "the audit covers every delivered record",
          () ->
              runAudit(fixture, ExitCode.SUCCESS).get("marker_count").asLong()
                  >= 3 * load.check().deliveryCount());

      fixture.getNode(6).killProcess();
      JsonNode report = runAudit(fixture, ExitCode.UNKNOWN, "--topic", "bench-orders");
      assertThat(report.get("replica_count").asInt())
          .isEqualTo(2 * FaultFixture.PARTITIONS_PER_TOPIC);
      assertThat(report.get("unread_replicas"))
          .hasSize(FaultFixture.PARTITIONS_PER_TOPIC)
          .allMatch(unread -> unread.at("/replica/node_id").asInt() == 6);
    }
  }

  @Test
  void reportsMarkersThatContradictTheStateLog() throws Exception {
    try (FaultFixture fixture = FaultFixture.startCluster(3, Map.of());
        VerdictAdmin admin = fixture.cluster().openAdmin();
        VerdictProducer<String, String> producer = fixture.openProducer()) {
      admin.createTopic("keys", 1, Map.of());
      FaultFixture.commitKey(producer, "correct");
      Transaction aborted = plantMarker(fixture, admin, producer, /* committed= */ true);
      Transaction committed = plantMarker(fixture, admin, producer, /* committed= */ false);
      Transaction undecided = plantMarker(fixture, admin, producer, /* committed= */ true);
      admin.resolveOutcome(aborted.getHandle());
      producer.commitTransaction(committed);
      fixture.waitUntil(
          "all replicas have the markers",
          () -> runAudit(fixture, ExitCode.ERROR).get("marker_count").asInt() == 12);

      JsonNode report = runAudit(fixture, ExitCode.ERROR);
      assertThat(report.get("disagreements"))
          .hasSize(9)
          .map(
              found ->
                  String.join(
                      " ",
                      found.get("handle").asText(),
                      found.get("marker").asText(),
                      found.get("decision").asText()))
          .containsOnly(
              aborted.getHandle() + " COMMITTED ABORTED",
              committed.getHandle() + " ABORTED COMMITTED",
              undecided.getHandle() + " COMMITTED OPEN");
      assertThat(fixture.cluster().runClientCommand("audit").output())
          .contains("keys partition 0 on node 5", "is ABORTED there, but COMMITTED in the state");
    }
  }

  @Test
  void reportsADecisionWithoutAMarker() throws Exception {
    try (FaultFixture fixture = FaultFixture.startCluster(3, Map.of());
        VerdictAdmin admin = fixture.cluster().openAdmin();
        VerdictProducer<String, String> producer = fixture.openProducer()) {
      admin.createTopic("keys", 1, Map.of());
      Transaction transaction = flushRecord(producer);
      assertThat(runAudit(fixture, ExitCode.SUCCESS).get("marker_count").asInt()).isZero();

      fixture.injectFault("partition target=brokers from=controllers");
      admin.resolveOutcome(transaction.getHandle());

      JsonNode found = runAudit(fixture, ExitCode.ERROR).get("disagreements");
      assertThat(found).hasSize(1);
      assertThat(found.at("/0/marker").asText()).isEqualTo("OPEN");
      assertThat(found.at("/0/decision").asText()).isEqualTo("ABORTED");
    }
  }

  private static Transaction flushRecord(VerdictProducer<String, String> producer) {
    Transaction transaction = producer.beginTransaction();
    producer.sendRecord(transaction, new ProducerRecord<>("keys", "value"));
    producer.flushTransaction(transaction);
    return transaction;
  }

  /**
   * Flushes a record, and pushes an outcome that no shard has decided, as a defective one would.
   */
  private static Transaction plantMarker(
      FaultFixture fixture,
      VerdictAdmin admin,
      VerdictProducer<String, String> producer,
      boolean committed)
      throws IOException, InterruptedException {
    Transaction transaction = flushRecord(producer);
    TransactionId id = transaction.getHandle().transactionId();
    TopicDescription.Partition partition = admin.describeTopic("keys").partitions().get(0);
    try (RawNativeClient shard =
        new RawNativeClient(
            fixture.getNode(partition.leaderId()).config().listener(),
            partition.groupId(),
            Map.of(),
            new NodeIdentity(transaction.getHandle().clusterId(), 99, 1, 1))) {
      shard.sendMessage(new PushOutcome(partition.groupId(), id, committed));
      fixture.waitUntil("the leader has the outcome", () -> admin.listOpenTransactions().isEmpty());
    }
    return transaction;
  }

  private static JsonNode runAudit(FaultFixture fixture, int expectedExitCode, String... options)
      throws IOException {
    String[] arguments = ("audit --json " + String.join(" ", options)).trim().split(" ");
    CommandResult result = fixture.cluster().runClientCommand(arguments);
    assertThat(result.exitCode()).as(result.output() + result.error()).isEqualTo(expectedExitCode);
    return new ObjectMapper().readTree(result.output());
  }
}
