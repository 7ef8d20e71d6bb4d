package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.verdict.client.consumer.AtMostOnceConsumer;
import io.verdict.client.consumer.CutoverRequiredException;
import io.verdict.client.consumer.ReconciliationCause;
import io.verdict.client.consumer.RecordHandler;
import io.verdict.server.node.NodeConfig.Role;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Kafka Streams, Connect and MirrorMaker 2 keep their state in Verdict while nodes are killed. */
@EnabledIfEnvironmentVariable(named = ExternalClientsIT.DIRECTORY_VARIABLE, matches = ".+")
class StatefulFrameworksIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int CUSTOMER_COUNT = 10;

  private static TestCluster cluster;
  private static StockClients clients;
  private static String verdictServers;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = TestCluster.startCluster(3, 3);
    clients = new StockClients(cluster);
    verdictServers = cluster.processes().getBootstrapServers();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  @SuppressWarnings("try")
  void streamsRestoresItsAggregatesFromCompactedChangelogs() throws Exception {
    List.of("purchases", "customers", "totals", "daily")
        .forEach(topic -> clients.createTopic(topic, 3));
    JavaProcess.compileResource(directory, "kafka-streams", "CountingStreamsApplication");
    try (KafkaProducer<String, String> producer = clients.openProducer(Map.of())) {
      for (String customer : listNumbers(0, CUSTOMER_COUNT)) {
        producer
            .send(new ProducerRecord<>("customers", null, 1L, customer, "name" + customer))
            .get();
      }
      try (JavaProcess application = startStreams("first-state")) {
        sendPurchases(producer, 0, 500);
        waitUntil(() -> assertThat(readValues(verdictServers, "totals")).isNotEmpty());
        sendPurchases(producer, 500, 1_000);
        killAndRestartNodes(0);
        for (String store : List.of("totals", "daily")) {
          waitUntil(() -> assertThat(readValues(verdictServers, store)).hasSize(1_000));
          String changelog = "counter-" + store + "-changelog";
          waitUntil(() -> assertThat(readValues(verdictServers, changelog)).hasSizeLessThan(500));
        }
        sendPurchases(producer, 1_000, 1_500);
      }
      try (JavaProcess application = startStreams("second-state")) {
        killAndRestartNodes(1);
        sendPurchases(producer, 1_500, 2_000);
        List<String> counts =
            IntStream.range(0, 2_000)
                .mapToObj(index -> index % CUSTOMER_COUNT + ":" + (index / CUSTOMER_COUNT + 1))
                .sorted()
                .toList();
        waitUntil(
            () -> {
              assertThat(readValues(verdictServers, "daily").stream().sorted()).isEqualTo(counts);
              assertThat(readValues(verdictServers, "totals").stream().sorted())
                  .isEqualTo(counts.stream().map(count -> "name" + count).toList());
            });
      }
    }
    try (KafkaConsumer<String, String> consumer = clients.openConsumer(Map.of())) {
      List<TopicPartition> partitions = listPartitions(consumer, "counter-customer-repartition");
      assertThat(consumer.beginningOffsets(partitions).values()).anyMatch(offset -> offset > 0);
    }
  }

  @Test
  @SuppressWarnings("try")
  void connectResumesItsConnectorsAndWritesEachLineOnce() throws Exception {
    clients.createTopic("lines", 1);
    Path input = Files.write(directory.resolve("input"), listNumbers(0, 1_000));
    Path output = Files.createFile(directory.resolve("output"));
    String listener = "http://127.0.0.1:" + FreePorts.reserveRange(1);
    List<String> arguments =
        List.of(
            "org.apache.kafka.connect.cli.ConnectDistributed",
            writeProperties(
                "src/test/resources/connect-worker.properties",
                "bootstrap.servers=" + verdictServers,
                "listeners=" + listener));

    try (JavaProcess worker = JavaProcess.startProcess(directory, "kafka-connect", arguments)) {
      worker.waitForOutput("Kafka Connect started");
      createConnector(listener, "FileStreamSource", "topic", input);
      createConnector(listener, "FileStreamSink", "topics", output);
      waitUntil(() -> assertThat(Files.readAllLines(output)).isNotEmpty());
      Files.write(input, listNumbers(1_000, 2_000), StandardOpenOption.APPEND);
      killAndRestartNodes(2);
      waitUntil(() -> assertThat(Files.readAllLines(output)).contains("1999"));
    }
    Files.write(input, listNumbers(2_000, 3_000), StandardOpenOption.APPEND);
    try (JavaProcess worker = JavaProcess.startProcess(directory, "kafka-connect", arguments)) {
      killAndRestartNodes(0);
      // The file sink delivers at least once.
      waitUntil(
          () ->
              assertThat(Files.readAllLines(output).stream().distinct())
                  .isEqualTo(listNumbers(0, 3_000)));
    }
    assertThat(readValues(verdictServers, "lines")).isEqualTo(listNumbers(0, 3_000));
  }

  /** Follows docs/migration.md. */
  @Test
  @SuppressWarnings("try")
  void mirrorMakerMovesRecordsAndOffsetsFromKafkaAndBack() throws Exception {
    try (ApacheKafkaNode kafka = ApacheKafkaNode.startNode(directory, 1, "rack", List.of())) {
      kafka.waitUntilReady();
      String kafkaServers = kafka.getAnonymousAddress();
      try (Admin admin = Admin.create(Map.of("bootstrap.servers", kafkaServers))) {
        NewTopic orders =
            new NewTopic("orders", 1, (short) 1).configs(Map.of("cleanup.policy", "compact"));
        admin.createTopics(List.of(orders)).all().get();
      }
      writeOrders(kafkaServers, 0, 1_000);

      try (JavaProcess mirror = startMirrorMaker("migrate", kafkaServers)) {
        waitUntil(() -> assertThat(readValues(verdictServers, "orders")).isNotEmpty());
        writeOrders(kafkaServers, 1_000, 2_000);
        killAndRestartNodes(1);
        waitUntil(() -> assertThat(readValues(verdictServers, "orders")).hasSize(2_000));
        assertThat(consumeValues(kafkaServers, "orders")).isEqualTo(listNumbers(0, 2_000));
        waitForGroupOffset(verdictServers, "orders");
        writeOrders(kafkaServers, 2_000, 2_100);
        waitUntil(
            () ->
                assertThat(readValues(verdictServers, "orders")).isEqualTo(listNumbers(0, 2_100)));
      }
      writeOrders(verdictServers, 2_100, 2_200);
      waitUntil(() -> assertThat(readValues(verdictServers, "orders")).hasSize(2_200));
      assertThat(consumeValues(verdictServers, "orders")).isEqualTo(listNumbers(2_000, 2_200));

      try (JavaProcess mirror = startMirrorMaker("rollback", kafkaServers)) {
        waitUntil(() -> assertThat(readValues(kafkaServers, "verdict.orders")).hasSize(2_200));
        waitForGroupOffset(kafkaServers, "verdict.orders");
        writeOrders(verdictServers, 2_200, 2_300);
        waitUntil(
            () ->
                assertThat(readValues(kafkaServers, "verdict.orders"))
                    .isEqualTo(listNumbers(0, 2_300)));
      }
      assertThat(consumeValues(kafkaServers, "verdict.orders"))
          .isEqualTo(listNumbers(2_200, 2_300));
    }
    checkCutover();
  }

  /** The topic's older records were processed before the migration. */
  private static void checkCutover() throws Exception {
    List<String> charges = new ArrayList<>();
    // Only the mirror's header reveals the records of a topic that is older than all of them.
    try (var consumer = openConsumer(verdictServers, "headers")) {
      consumer.assign(List.of(new TopicPartition("orders", 0)));
      assertThat(consumer.poll(TIMEOUT).iterator().next().headers().lastHeader("verdict.mirrored"))
          .isNotNull();
    }
    String[] cutover = {"cutover", "--group", "charges", "--topic", "orders", "--end-offsets"};
    try (var consumer = openChargeConsumer(charges)) {
      assertThatThrownBy(() -> processRecords(consumer, 1))
          .isInstanceOf(CutoverRequiredException.class);
      assertThat(cluster.runClientCommand(cutover).error()).contains("has members");
    }
    assertThat(cluster.runClientCommand(cutover).exitCode()).isZero();
    try (var producer = clients.openProducer(Map.of())) {
      producer.send(new ProducerRecord<>("orders", "2300", "2300")).get();
    }
    try (var consumer = openChargeConsumer(charges)) {
      processRecords(consumer, 1);
    }
    try (var consumer = openConsumer(verdictServers, "charges")) {
      consumer.commitSync(Map.of(new TopicPartition("orders", 0), new OffsetAndMetadata(0)));
    }
    try (var consumer = openChargeConsumer(charges)) {
      processRecords(consumer, 2_301);
    }
    assertThat(charges).containsExactly("2300");
  }

  private static AtMostOnceConsumer<String, String> openChargeConsumer(List<String> calls) {
    return AtMostOnceConsumer.open(
        Map.of(
            "bootstrap.servers",
            verdictServers,
            "group.id",
            "charges",
            "key.deserializer",
            StringDeserializer.class,
            "value.deserializer",
            StringDeserializer.class),
        List.of("orders"),
        new RecordHandler<String, String>() {
          @Override
          public String getIdempotencyKey(ConsumerRecord<String, String> order) {
            return "charge:" + order.key();
          }

          @Override
          public void processRecord(ConsumerRecord<String, String> order) {
            calls.add(order.key());
          }

          @Override
          public void reconcileRecord(
              ConsumerRecord<String, String> order, ReconciliationCause cause) {
            calls.add(cause.reason() + " " + order.key());
          }
        },
        Runnable::run);
  }

  private static void processRecords(AtMostOnceConsumer<?, ?> consumer, int expectedCount) {
    AtomicInteger recordCount = new AtomicInteger();
    await()
        .pollInSameThread()
        .atMost(TIMEOUT)
        .until(
            () ->
                recordCount.addAndGet(consumer.processRecords(Duration.ofMillis(100)))
                    >= expectedCount);
  }

  private static void killAndRestartNodes(int index) throws IOException {
    cluster.processes().getNodes(Role.BROKER).get(index).killProcess();
    cluster.processes().getNodes(Role.CONTROLLER).get(index).killProcess();
    cluster.processes().startCluster();
  }

  private JavaProcess startStreams(String stateDirectory) throws IOException {
    return JavaProcess.startProcess(
        directory,
        "kafka-streams",
        List.of(
            "CountingStreamsApplication",
            verdictServers,
            directory.resolve(stateDirectory).toString()));
  }

  private static void sendPurchases(KafkaProducer<String, String> producer, int start, int end) {
    for (int index = start; index < end; index++) {
      String customer = String.valueOf(index % CUSTOMER_COUNT);
      var unused =
          producer.send(new ProducerRecord<>("purchases", null, 2L, "purchase" + index, customer));
    }
    producer.flush();
  }

  private static void createConnector(String listener, String type, String topicKey, Path file)
      throws IOException, InterruptedException {
    String configuration =
        "{\"connector.class\": \"%s\", \"%s\": \"lines\", \"file\": \"%s\"}"
            .formatted(type, topicKey, file);
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(listener + "/connectors/" + type + "/config"))
            .header("Content-Type", "application/json")
            .PUT(HttpRequest.BodyPublishers.ofString(configuration))
            .build();
    HttpResponse<String> response =
        HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofString());
    assertThat(response.statusCode()).as(response.body()).isEqualTo(201);
  }

  private JavaProcess startMirrorMaker(String name, String kafkaServers) throws IOException {
    return MirrorMaker.startProcess(directory, name, kafkaServers, verdictServers);
  }

  /** Copies the file {@code source}, appends {@code overrides}, and returns the copy's path. */
  private String writeProperties(String source, String... overrides) throws IOException {
    List<String> lines = new ArrayList<>(Files.readAllLines(Path.of(source)));
    lines.addAll(List.of(overrides));
    return Files.write(directory.resolve(Path.of(source).getFileName()), lines).toString();
  }

  /** An aborted record precedes the orders, so that the clusters' offsets differ. */
  private static void writeOrders(String servers, int start, int end) throws Exception {
    try (KafkaProducer<String, String> producer =
        clients.openProducer(Map.of("bootstrap.servers", servers, "transactional.id", "shop"))) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("orders", "aborted", "aborted")).get();
      producer.abortTransaction();
      producer.beginTransaction();
      for (String order : listNumbers(start, end)) {
        var unused = producer.send(new ProducerRecord<>("orders", order, order));
      }
      producer.commitTransaction();
    }
  }

  /** Waits until the group has a committed offset that no record follows. */
  private static void waitForGroupOffset(String servers, String topic) {
    waitUntil(
        () -> {
          try (KafkaConsumer<String, String> consumer = openConsumer(servers, "billing")) {
            assertThat(pollToEnd(consumer, topic)).isEmpty();
          }
        });
  }

  /** Reads from the group's committed offset to the end, and commits. */
  private static List<String> consumeValues(String servers, String topic) {
    try (KafkaConsumer<String, String> consumer = openConsumer(servers, "billing")) {
      List<String> values = pollToEnd(consumer, topic);
      consumer.commitSync();
      return values;
    }
  }

  private static List<String> readValues(String servers, String topic) {
    try (KafkaConsumer<String, String> consumer = openConsumer(servers, "without-offsets")) {
      return pollToEnd(consumer, topic);
    }
  }

  private static KafkaConsumer<String, String> openConsumer(String servers, String groupId) {
    return clients.openConsumer(
        Map.of(
            "bootstrap.servers", servers,
            "group.id", groupId,
            "enable.auto.commit", "false",
            "auto.offset.reset", "earliest",
            "isolation.level", "read_committed"));
  }

  private static List<String> pollToEnd(KafkaConsumer<String, String> consumer, String topic) {
    List<TopicPartition> partitions = listPartitions(consumer, topic);
    assertThat(partitions).as("partitions of %s", topic).isNotEmpty();
    consumer.assign(partitions);
    return StockClients.getValues(
        StockClients.pollToOffsets(consumer, consumer.endOffsets(partitions)));
  }

  private static List<TopicPartition> listPartitions(
      KafkaConsumer<String, String> consumer, String topic) {
    return consumer.partitionsFor(topic).stream()
        .map(partition -> new TopicPartition(topic, partition.partition()))
        .toList();
  }

  private static List<String> listNumbers(int start, int end) {
    return IntStream.range(start, end).mapToObj(String::valueOf).toList();
  }

  private static void waitUntil(ThrowingRunnable assertion) {
    await()
        .atMost(TIMEOUT)
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(250))
        .untilAsserted(assertion);
  }
}
