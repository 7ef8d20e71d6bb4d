package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.verdict.client.Committed;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictProducer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code verdict txn show} must report the offsets and the values that consumers receive. */
class ShowTransactionIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final ObjectMapper JSON = new ObjectMapper();

  private static TestCluster cluster;
  private static VerdictAdmin admin;
  private static VerdictProducer<String, String> producer;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = TestCluster.startCluster(3, 3);
    admin = cluster.openAdmin();
    producer = openProducer();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    producer.close();
    admin.close();
    cluster.close();
  }

  @Test
  void showsACommitAfterItsLeadersWereKilled() throws IOException {
    admin.createTopic("orders", 1, Map.of());
    admin.createTopic("stock", 1, Map.of());
    commitValue(producer, "orders", "earlier");
    Committed committed =
        commitRecords(
            producer,
            "order-1",
            List.of(
                new ProducerRecord<>("stock", "sku-7", "-2"),
                new ProducerRecord<>("orders", "order-1", "paid"),
                new ProducerRecord<>("orders", "order-1", "\u001b[2J")));
    int shard = committed.handle().transactionId().shard();
    Stream.of(
            admin.describeCluster().shardLeaders().get(shard).nodeId(),
            admin.describeTopic("orders").partitions().get(0).leaderId())
        .forEach(nodeId -> cluster.processes().getNode(nodeId).killProcess());

    String output = cluster.runClientCommand("txn", "show", "--key=order-1", "--records").output();

    cluster.processes().startCluster();
    long offset = committed.positions().get(1).offset();
    assertThat(output)
        .contains(
            "outcome: COMMITTED",
            "position: orders partition 0 offset %d to %d".formatted(offset, offset + 1),
            "record: orders partition 0 offset %d key [order-1] value [paid]".formatted(offset),
            "key [sku-7] value [-2]")
        .doesNotContain("earlier", "\u001b", "note:");
  }

  @Test
  void showsTheFinalOffsetsOfADeferredTransactionThatSpansSegments() throws IOException {
    admin.createTopic("long", 1, Map.of("segment.bytes", String.valueOf(1 << 20)));
    Transaction transaction = producer.beginTransaction("long");
    producer.sendRecord(transaction, new ProducerRecord<>("long", "shown", "first"));
    producer.flushTransaction(transaction);
    try (VerdictProducer<String, String> other = openProducer()) {
      for (int index = 0; index < 16; index++) {
        commitRecords(
            other, "filler-" + index, List.of(new ProducerRecord<>("long", "x".repeat(200_000))));
      }
    }
    await().atMost(TIMEOUT).until(() -> consumeRecords("long").size() == 16);
    producer.sendRecord(transaction, new ProducerRecord<>("long", "shown", "second"));
    assertThat(producer.commitTransaction(transaction)).isInstanceOf(Committed.class);

    checkRecords(transaction.getHandle().toString(), "long", 2);
  }

  @Test
  void showsAStockProducersTransaction() throws IOException {
    admin.createTopic("stock-client", 1, Map.of());
    commitValue(producer, "stock-client", "earlier-native");
    try (var stock = new StockClients(cluster).openTransactionalProducer("shown")) {
      stock.beginTransaction();
      for (String value : List.of("first", "second")) {
        var unused = stock.send(new ProducerRecord<>("stock-client", "shown", value));
        stock.flush();
      }
      stock.commitTransaction();
    }

    checkRecords(admin.findLatestTransaction("shown").orElseThrow().toString(), "stock-client", 2);
  }

  @Test
  void importsEveryKeyThroughALeadersKillAndShowsItWithoutRecords(@TempDir Path directory)
      throws Exception {
    int keyCount = 10_000;
    Path file =
        Files.write(
            directory.resolve("keys"),
            IntStream.range(0, keyCount).mapToObj(index -> "old-" + index).toList());
    var result =
        CompletableFuture.supplyAsync(
            () -> cluster.runClientCommand("key", "import", file.toString()));
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(1))
        .until(() -> admin.lookupKey("old-0").winner() != null);
    cluster
        .processes()
        .getNode(admin.describeCluster().shardLeaders().get(0).nodeId())
        .killProcess();

    assertThat(result.get().exitCode()).as(result.get().error()).isZero();
    cluster.processes().startCluster();
    assertThat(cluster.runClientCommand("key", "import", file.toString()).output())
        .contains("Imported 0 keys; %d were already committed".formatted(keyCount));
    assertThat(showCommit("--key=old-0").path("positions")).isEmpty();
  }

  @Test
  void showsNoDeletedRecord() throws Exception {
    admin.createTopic("deleted", 1, Map.of());
    commitValue(producer, "deleted", "erased");
    try (Admin kafka = Admin.create(cluster.createClientProperties())) {
      await().atMost(TIMEOUT).until(() -> consumeRecords("deleted").size() == 1);
      kafka
          .deleteRecords(Map.of(new TopicPartition("deleted", 0), RecordsToDelete.beforeOffset(1)))
          .all()
          .get();
    }

    JsonNode report = showCommit("--key=erased");

    assertThat(report.path("records")).isEmpty();
    assertThat(report.path("notes").toString()).contains("deleted-0");
  }

  private static void checkRecords(String handle, String topic, int recordCount)
      throws IOException {
    JsonNode report = showCommit(handle);
    List<String> expected =
        await()
            .atMost(TIMEOUT)
            .until(
                () ->
                    consumeRecords(topic).stream()
                        .filter(record -> record.path("key").asText().equals("shown"))
                        .map(ShowTransactionIT::formatRecord)
                        .toList(),
                records -> records.size() == recordCount);
    assertThat(report.path("notes")).isEmpty();
    assertThat(report.path("records").valueStream().map(ShowTransactionIT::formatRecord))
        .isEqualTo(expected);
  }

  private static String formatRecord(JsonNode record) {
    return record.path("offset") + " " + record.path("timestamp") + " " + record.path("value");
  }

  private static JsonNode showCommit(String argument) throws IOException {
    var result = cluster.runClientCommand("txn", "show", argument, "--records", "--json");
    assertThat(result.exitCode()).as(result.error()).isZero();
    return JSON.readTree(result.output());
  }

  private static List<JsonNode> consumeRecords(String topic) throws IOException {
    String output =
        cluster
            .runClientCommand("consume", topic, "--from-beginning", "--exit-at-end", "--json")
            .output();
    return JSON.readerFor(JsonNode.class).<JsonNode>readValues(output).readAll();
  }

  private static void commitValue(
      VerdictProducer<String, String> target, String topic, String value) {
    commitRecords(target, value, List.of(new ProducerRecord<>(topic, value)));
  }

  private static Committed commitRecords(
      VerdictProducer<String, String> target,
      String key,
      List<ProducerRecord<String, String>> records) {
    return (Committed)
        await()
            .atMost(TIMEOUT)
            .pollDelay(Duration.ZERO)
            .until(() -> target.commitRecords(key, records), Committed.class::isInstance);
  }

  private static VerdictProducer<String, String> openProducer() {
    return VerdictProducer.open(
        cluster.createClientProperties(), new StringSerializer(), new StringSerializer());
  }
}
