package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.verdict.bench.fault.FaultSchedule;
import io.verdict.cli.HttpProbe.Reply;
import io.verdict.protocol.transaction.KeyHandle;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code POST /v1/commit} on real processes. Node 1 is the controller. */
class HttpCommitIT {
  private static final String ORDER = "'topic': 'orders', 'value': 'paid'";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private static FaultFixture fixture;
  private static TestCluster cluster;
  private static HttpProbe broker;

  @BeforeAll
  static void startCluster() throws IOException {
    fixture = FaultFixture.startCluster(1, Map.of());
    cluster = fixture.cluster();
    broker =
        new HttpProbe(
            HttpClient.newHttpClient(), cluster.processes().getNode(2).readHttpUrl(), List.of());
    assertThat(cluster.runClientCommand("topic", "create", "orders", "--partitions=2").exitCode())
        .isZero();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    fixture.close();
  }

  @BeforeEach
  void waitUntilCommitsSucceed() throws IOException {
    cluster.processes().startCluster();
    await()
        .atMost(TIMEOUT)
        .until(() -> broker.commitRecord(UUID.randomUUID().toString(), ORDER).statusCode() == 200);
  }

  @Test
  void storesBinaryRecordsOnceAtTheReportedPosition() throws Exception {
    byte[] value = new byte[900_000];
    new Random(1).nextBytes(value);
    String record =
        "'topic': 'orders', 'partition': 1, 'timestamp': 7, 'key_base64': '/wA=', 'headers': [{'key': 'é', 'value_base64': 'gA=='}], 'value_base64': '%s'"
            .formatted(Base64.getEncoder().encodeToString(value));
    Reply first = broker.commitRecord("binary", record);
    Reply second = broker.commitRecord("binary", record);
    assertThat(first.statusCode()).isEqualTo(200);
    assertThat(second.getField("duplicate")).isEqualTo("true");
    assertThat(second.getField("handle")).isEqualTo(first.getField("handle"));

    TopicPartition partition = new TopicPartition("orders", 1);
    try (var consumer =
        new KafkaConsumer<>(
            cluster.createClientProperties(),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer())) {
      consumer.assign(List.of(partition));
      consumer.seek(
          partition,
          new ObjectMapper().readTree(first.body()).requiredAt("/positions/0/offset").asLong());
      ConsumerRecord<byte[], byte[]> stored = consumer.poll(TIMEOUT).iterator().next();
      assertThat(stored.key()).containsExactly(0xFF, 0);
      assertThat(stored.value()).isEqualTo(value);
      assertThat(stored.timestamp()).isEqualTo(7);
      assertThat(stored.headers().lastHeader("é").value()).containsExactly(0x80);
    }
  }

  @Test
  void refusesAndListsARequesterAboveItsQuota() throws Exception {
    try (Admin admin = Admin.create(cluster.createClientProperties())) {
      setQuota(admin, 100.0);
      try {
        String record = "'topic': 'orders', 'value': '%s'".formatted("v".repeat(10_000));
        Reply refused =
            await()
                .atMost(TIMEOUT)
                .until(
                    () -> broker.commitRecord(UUID.randomUUID().toString(), record),
                    reply -> reply.body().contains("producer_byte_rate"));
        assertUnknown(refused, "OVERLOADED");
      } finally {
        setQuota(admin, null);
      }
    }
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> {
              broker.commitRecord(UUID.randomUUID().toString(), ORDER);
              assertThat(cluster.runClientCommand("clients").output())
                  .containsPattern("User:ANONYMOUS +http");
            });
  }

  private static void setQuota(Admin admin, @Nullable Double bytesPerSecond) throws Exception {
    var entity = new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, "http"));
    var change = new ClientQuotaAlteration.Op("producer_byte_rate", bytesPerSecond);
    admin
        .alterClientQuotas(List.of(new ClientQuotaAlteration(entity, List.of(change))))
        .all()
        .get();
  }

  @Test
  void givesAnErrorStatusOnlyIfNoCopyCanHaveCommitted() throws Exception {
    broker.resolveOutcome("key", "cancelled");
    Reply aborted = broker.commitRecord("cancelled", ORDER);
    assertThat(aborted.statusCode()).isEqualTo(409);
    assertThat(aborted.getField("outcome")).isEqualTo("ABORTED");
    for (String target : List.of("'topic': 'absent'", "'topic': 'orders', 'partition': 2")) {
      Reply rejected = broker.commitRecord("no-partition", target + ", 'value': null");
      assertUnknown(rejected, "REJECTED");
      assertThat(rejected.getField("detail"))
          .as("a refusal before the shared producer")
          .contains("or lacks the record's partition");
      assertThat(KeyHandle.parse(rejected.getField("handle")).logTimeMillis()).isPositive();
    }

    cluster.processes().getNode(1).killProcess();
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> assertUnknown(broker.commitRecord("no-quorum", ORDER), "NO_QUORUM"));
  }

  @Test
  void givesAResolvableHandleIfNoProducerOpens() throws Exception {
    assertThat(broker.commitRecord("before-outage", ORDER).statusCode()).isEqualTo(200);
    LocalNode restarted = cluster.processes().getNode(3);
    restarted.killProcess();
    cluster.processes().startCluster();
    HttpProbe probe = new HttpProbe(HttpClient.newHttpClient(), restarted.readHttpUrl(), List.of());
    cluster.processes().getNode(1).killProcess();

    Reply committed = probe.commitRecord("before-outage", ORDER);
    Reply uncommitted = probe.commitRecord("during-outage", ORDER);
    String output =
        cluster
            .runClientCommand("txn", "commit", "--key=during-outage", "--record=orders:k:v")
            .output();

    // Only a handle with a creation time is compared with a key cutover.
    String creationTime = "2020-01-31T09:30:00Z";
    Reply dated =
        probe.postCommit(
            "{'key': 'dated', 'key_created_at': '%s', 'records': [{%s}]}"
                .formatted(creationTime, ORDER)
                .replace('\'', '"'));
    assertThat(KeyHandle.parse(dated.getField("handle")).hasCreationTime()).isTrue();
    assertThat(
            cluster
                .runClientCommand(
                    "txn",
                    "commit",
                    "--key=dated",
                    "--key-created-at=" + creationTime,
                    "--record=orders:k:v")
                .output())
        .contains("handle: " + dated.getField("handle"));

    assertUnknown(uncommitted, "UNAVAILABLE");
    await("a refusal that does not wait for the producer")
        .atMost(TIMEOUT)
        .until(
            () ->
                probe
                    .commitRecord("during-outage", ORDER)
                    .body()
                    .contains("No shard has a quorum"));
    assertThat(output).contains("UNKNOWN", "handle: " + uncommitted.getField("handle"));
    waitUntilCommitsSucceed();
    assertThat(broker.resolveOutcome("handle", committed.getField("handle")).getField("outcome"))
        .isEqualTo("COMMITTED");
    assertThat(broker.resolveOutcome("handle", uncommitted.getField("handle")).getField("outcome"))
        .isEqualTo("ABORTED");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "'topic': 'orders'|'value' or 'value_base64' is required",
        "'topic': 'orders', 'value': 1.10|'value' must be a string",
        "'topic': 'orders', 'value': 'a', 'value_base64': 'YQ=='|exclude each other",
        "'topic': 'orders', 'value_base64': 'a b'|not standard Base64",
        "'topic': 'orders', 'value': '\\ud800'|surrogate",
        "'topic': 'orders', 'value': '', 'partition': 4294967296|'partition' must be an integer",
        "'topic': 'orders', 'value': '', 'headers': {'a': 'b'}|'headers' must be an array",
        "'topic': 'orders', 'value': '', 'Key': 'a'|Unknown field 'Key'"
      })
  void rejectsAMalformedRecordWithoutUsingItsKey(String record, String expectedCause)
      throws Exception {
    Reply reply = broker.commitRecord("malformed", record);
    assertThat(reply.statusCode()).isEqualTo(400);
    assertThat(reply.getField("message")).contains("records[0]", expectedCause);
    assertThat(broker.lookupKey("malformed").getField("outcome")).isEqualTo("NOT_FOUND");
  }

  @Test
  void passesTheHistoryCheckWhileAServingBrokerIsPaused() throws Exception {
    String servers =
        cluster.processes().getNode(3).readHttpListener()
            + ","
            + cluster.processes().getNode(4).readHttpListener();
    Map<String, String> overrides =
        Map.of(
            "producer.http.servers",
            servers,
            "duration",
            "8s",
            "fault.pause",
            "pause target=3 at=1s for=3s");
    fixture.runWorkload("checkout", overrides, FaultSchedule.NONE);
  }

  /** Each example is first given a server that drops its connection. */
  @ParameterizedTest
  @CsvSource({"python3,commit.py", "node,commit.mjs"})
  @EnabledIfEnvironmentVariable(named = "VERDICT_KAFKA_CLIENTS", matches = ".+")
  void runsTheExample(String interpreter, String script) throws Exception {
    try (ServerSocket dropping = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      dropping.setSoTimeout((int) TIMEOUT.toMillis());
      Process example =
          new ProcessBuilder(
                  interpreter,
                  "../examples/http/" + script,
                  script,
                  "http://127.0.0.1:" + dropping.getLocalPort(),
                  broker.url())
              .redirectErrorStream(true)
              .start();
      dropping.accept().close();
      assertThat(example.getInputStream()).asString(StandardCharsets.UTF_8).contains("COMMITTED");
    }
    assertThat(broker.lookupKey(script).getField("outcome")).isEqualTo("COMMITTED");
  }

  private static void assertUnknown(Reply reply, String expectedReason) throws IOException {
    assertThat(reply.statusCode()).isEqualTo(202);
    assertThat(reply.getField("outcome")).isEqualTo("UNKNOWN");
    assertThat(reply.getField("reason")).isEqualTo(expectedReason);
  }
}
