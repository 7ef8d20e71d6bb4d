package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.verdict.cli.TestCluster.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The third-party clients and tools that .ci/install-kafka-clients installs. */
@EnabledIfEnvironmentVariable(named = ExternalClientsIT.DIRECTORY_VARIABLE, matches = ".+")
class ExternalClientsIT {
  static final String DIRECTORY_VARIABLE = "VERDICT_KAFKA_CLIENTS";

  private static final String OUTCOMES = "aacacccaaacaa";
  private static final String CURRENT_KAFKA = "4.4.0";
  private static final String OLD_KAFKA = "3.9.1";

  private static TestCluster cluster;
  private static StockClients clients;
  private static String servers;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = TestCluster.startCluster(1, 3);
    clients = new StockClients(cluster);
    servers = cluster.processes().getBootstrapServers();
    clients.createHistory("history", OUTCOMES);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({
    "read_committed, 0, 1048576",
    "read_committed, 7, 1",
    "read_uncommitted, 0, 1",
    "read_uncommitted, 3, 200",
    "read_uncommitted, 11, 1048576"
  })
  void readsOnlyCommittedRecordsToTheEnd(String isolationLevel, int offset, int fetchBytes)
      throws Exception {
    List<String> expected = StockClients.getCommittedValues(OUTCOMES, offset);
    String kcat =
        "-C -e -q -t history -o %d -X isolation.level=%s -X fetch.message.max.bytes=%d -X check.crcs=true";
    String console =
        "--topic history --partition 0 --offset %d --isolation-level %s --consumer-property max.partition.fetch.bytes=%d --timeout-ms 5000";

    assertThat(getLines(runKcat("", kcat.formatted(offset, isolationLevel, fetchBytes))))
        .isEqualTo(expected);
    assertThat(
            getLines(runPython("consume", "history", isolationLevel, "" + offset, "" + fetchBytes)))
        .isEqualTo(expected);
    assertThat(
            getLines(
                runTool(
                    OLD_KAFKA,
                    "consumer.ConsoleConsumer",
                    "",
                    console.formatted(offset, isolationLevel, fetchBytes))))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "kcat, read_committed, 0, 1048576",
    "kcat, read_uncommitted, 3, 1",
    "confluent-classic, read_committed, 7, 1",
    "confluent-classic, read_uncommitted, 11, 1048576",
    "confluent-consumer, read_committed, 0, 200",
    "confluent-consumer, read_uncommitted, 3, 1",
    "kafkajs, read_committed, 0, 1048576",
    "kafkajs, read_committed, 11, 200",
    "kafkajs, read_uncommitted, 3, 1",
    "spring, read_committed, 0, 1",
    "spring, read_uncommitted, 7, 1048576",
    "java-3, read_committed, 11, 1",
    "java-3, read_uncommitted, 0, 200"
  })
  void reachesZeroLagInGroup(String client, String isolationLevel, int offset, String fetchBytes)
      throws Exception {
    String groupId = client + "-" + isolationLevel + "-" + offset;
    TopicPartition partition = new TopicPartition("history", 0);
    try (Admin admin = Admin.create(cluster.createClientProperties())) {
      admin
          .alterConsumerGroupOffsets(groupId, Map.of(partition, new OffsetAndMetadata(offset)))
          .all()
          .get();

      assertThat(getLines(consumeInGroup(client, groupId, isolationLevel, fetchBytes)))
          .isEqualTo(StockClients.getCommittedValues(OUTCOMES, offset));

      assertThat(
              admin
                  .listConsumerGroupOffsets(groupId)
                  .partitionsToOffsetAndMetadata()
                  .get()
                  .get(partition)
                  .offset())
          .isEqualTo(OUTCOMES.length());
    }
  }

  /** These clients do not ask for stable offsets. The delay exceeds the coordinator's wait. */
  @ParameterizedTest
  @ValueSource(strings = {"kcat", "confluent-classic", "kafkajs"})
  @SuppressWarnings("removal") // The offsets come from outside the group.
  void startsAfterTheOffsetOfAPendingTransaction(String client) throws Exception {
    String groupId = client + "-pending";
    TopicPartition partition = new TopicPartition("history", 0);
    ConsumerGroupMetadata group = new ConsumerGroupMetadata(groupId);
    try (KafkaProducer<String, String> producer = clients.openTransactionalProducer(groupId)) {
      producer.beginTransaction();
      producer.sendOffsetsToTransaction(Map.of(partition, new OffsetAndMetadata(0)), group);
      producer.commitTransaction();
      producer.beginTransaction();
      producer.sendOffsetsToTransaction(Map.of(partition, new OffsetAndMetadata(7)), group);
      CompletableFuture<Void> commit =
          CompletableFuture.runAsync(
              producer::commitTransaction, CompletableFuture.delayedExecutor(12, TimeUnit.SECONDS));

      assertThat(getLines(consumeInGroup(client, groupId, "read_uncommitted", "1048576")))
          .isEqualTo(StockClients.getCommittedValues(OUTCOMES, 7));
      commit.join();
    }
  }

  @Test
  void throttlesAndListsAHeavyClient() throws Exception {
    runTool("ConfigCommand", "--alter --client bulk --add-config producer_byte_rate=20000");
    assertThat(runTool("ConfigCommand", "--describe --client bulk"))
        .anyMatch(line -> line.contains("producer_byte_rate=20000"));
    clients.createTopic("throttled", 1);

    try (KafkaProducer<String, String> producer =
        clients.openProducer(Map.of("client.id", "bulk"))) {
      // A request of three seconds' bytes exceeds the burst at any speed.
      producer.send(new ProducerRecord<>("throttled", "x".repeat(60_000))).get();

      cluster.runClientCommand("txn", "commit", "--record", "throttled:k:v");

      assertThat(cluster.runClientCommand("clients").output())
          .contains("(native producers)")
          .containsPattern("[1-9]\\d+ +0 +User:ANONYMOUS +bulk");
      assertThat(producer.metrics())
          .anySatisfy(
              (name, metric) -> {
                assertThat(name.name()).isEqualTo("produce-throttle-time-max");
                assertThat((Double) metric.metricValue()).isPositive();
              });
    }
  }

  @Test
  void managesGroupWithKafkaTools() throws Exception {
    String tool = "consumer.group.ConsumerGroupCommand";
    assertThat(
            runTool(
                "consumer.ConsoleConsumer",
                "--topic history --from-beginning --group tools --max-messages 2 --command-property group.protocol=consumer"))
        .containsExactly("2", "4");
    assertThat(runTool(tool, "--list")).contains("tools");
    assertThat(runTool(tool, "--describe --group tools"))
        .anyMatch(line -> line.matches("tools +history +0 +5 +13 +8 .*"));

    runTool(tool, "--reset-offsets --group tools --topic history --to-latest --execute");
    assertThat(runTool(tool, "--describe --group tools"))
        .anyMatch(line -> line.matches("tools +history +0 +13 +13 +0 .*"));

    runTool(tool, "--delete --group tools");
    assertThat(runTool(tool, "--list")).doesNotContain("tools");
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void acceptsEachCodecFromLibrdkafka(String codec) throws Exception {
    TopicPartition partition = clients.createTopic(codec, 1).get(0);
    String value = "compressible".repeat(100);
    getLines(runKcat(value, "-P -t %s -z %s".formatted(codec, codec)));
    getLines(runPython("produce", codec, codec, value));

    assertThat(StockClients.getValues(clients.readPartition(partition, 2)))
        .containsExactly(value, value);
  }

  /** To continue, librdkafka starts an epoch in which it would repeat unacknowledged records. */
  @ParameterizedTest
  @CsvSource({"false, continued", "true, _GAPLESS_GUARANTEE"})
  void librdkafkaStopsAfterARefusedRecordOnlyWithItsGaplessGuarantee(
      String isGapless, String expected) throws Exception {
    String topic = clients.createTopic("gapless-" + isGapless, 1).get(0).topic();

    assertThat(getLines(runPython("refusal", topic, isGapless))).containsExactly(expected);
  }

  @Test
  void acceptsTheIdempotentProducerOfJava3() throws Exception {
    TopicPartition partition = clients.createTopic("java3", 1).get(0);
    getLines(
        runCommand(
            "",
            createToolCommand(
                OLD_KAFKA,
                "ProducerPerformance",
                "--topic java3 --num-records 100 --record-size 10 --throughput -1 --producer-props"
                    + " enable.idempotence=true bootstrap.servers="
                    + servers)));

    assertThat(clients.readPartition(partition, 100)).hasSize(100);
  }

  @Test
  void acceptsKafkajsProducersOutsideTransactions() throws Exception {
    TopicPartition partition = clients.createTopic("kafkajs", 1).get(0);

    assertThat(getLines(runScript(List.of("node"), "/kafkajs_producer.js", servers + " kafkajs")))
        .containsExactly("Failed to find group coordinator");
    assertThat(StockClients.getValues(clients.readPartition(partition, 2)))
        .containsExactly("plain", "idempotent");
  }

  @ParameterizedTest
  @CsvSource({"plain, 2", "idempotent, 4"})
  void kafkajsDropsNothingWhenALeaderChangesDuringItsCall(String mode, int partitionCount)
      throws Exception {
    String arguments = servers + " " + mode + " " + partitionCount;
    String expected = "resolved, " + partitionCount + " stored";

    assertThat(getLines(runScript(List.of("node"), "/kafkajs_leader_change.js", arguments)))
        .containsExactly(expected, expected);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/kafka-clients/kafkajs-send-batch-loses-first-topic.md",
      withExceptions = MultipleFailuresError.class)
  void kafkajsDropsNoTopicOfACallWhenItsProxyChanges() throws Exception {
    List<String> topics = List.of("kafkajs-first", "kafkajs-second", "kafkajs-other");
    for (String topic : topics) {
      clients.createTopic(topic, 1);
    }

    List<String> recordCounts =
        getLines(
            runScript(
                List.of("node"),
                "/kafkajs_proxy_change.js",
                servers + " " + String.join(" ", topics)));

    assertThat(recordCounts).hasSize(2);
    assertAll(() -> assertThat(recordCounts).doesNotContain("0"));
  }

  @Test
  void kafkajsSendsACallAboveTheRequestLimit() throws Exception {
    List<TopicPartition> partitions = clients.createTopic("kafkajs-large", 30);
    // The call counts as one request, so it does not wait for its own debt.
    try (Admin admin = Admin.create(cluster.createClientProperties())) {
      var entity = new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, "kafkajs-large"));
      var rate = new ClientQuotaAlteration.Op("producer_byte_rate", 100_000.0);
      admin
          .alterClientQuotas(List.of(new ClientQuotaAlteration(entity, List.of(rate))))
          .all()
          .get();
    }

    assertThat(
            getLines(
                runScript(List.of("node"), "/kafkajs_large_call.js", servers + " kafkajs-large")))
        .containsExactly("30");
    assertThat(StockClients.getValues(clients.readPartition(partitions.get(29), 1)))
        .containsExactly("a".repeat(800_000));
  }

  @Test
  void commitsAndAbortsWithSpring() throws Exception {
    TopicPartition partition = clients.createTopic("spring", 1).get(0);

    assertThat(getLines(runSpring("/SpringProducer.java", servers + " spring")))
        .containsExactly("rolled back");
    assertThat(StockClients.getValues(clients.readPartition(partition, 2)))
        .containsExactly("committed");
  }

  @Test
  void runsTransactionsOfLibrdkafka() throws Exception {
    TopicPartition partition = clients.createTopic("librdkafka", 1).get(0);

    assertThat(getLines(runPython("recover", "librdkafka")))
        .containsExactly(
            "UNKNOWN_PRODUCER_ID abortable=True fatal=False",
            "UNKNOWN_PRODUCER_ID abortable=True fatal=False",
            "_FENCED abortable=False fatal=True");
    getLines(runKcat("kcat", "-P -t librdkafka -X transactional.id=kcat"));

    assertThat(StockClients.getValues(clients.readPartition(partition, 5)))
        .containsExactly("recovered", "replacement", "kcat");
  }

  @Test
  void refusesTransactionsOfJava3() throws Exception {
    CommandResult java =
        runCommand(
            "",
            createToolCommand(
                OLD_KAFKA,
                "ProducerPerformance",
                "--topic history --num-records 1 --record-size 1 --throughput -1 --transactional-id v1"
                    + " --transaction-duration-ms 1000 --producer-props bootstrap.servers="
                    + servers));
    assertThat(java.error()).contains("UnsupportedVersionException");
  }

  @Test
  void runsKafkaTools() throws Exception {
    runTool("TopicCommand", "--create --topic tools --partitions 1 --config retention.ms=600000");
    getLines(runTool(CURRENT_KAFKA, "ConsoleProducer", "first\nsecond\n", "--topic tools"));
    assertThat(
            runTool(
                "consumer.ConsoleConsumer",
                "--topic tools --partition 0 --offset earliest --max-messages 2"))
        .containsExactly("first", "second");
    assertThat(runTool("GetOffsetShell", "--topic tools")).containsExactly("tools:0:2");
    runTool("TopicCommand", "--alter --topic tools --partitions 3");
    runTool("ConfigCommand", "--alter --topic tools --add-config segment.ms=7000");
    assertThat(runTool("ConfigCommand", "--describe --topic tools"))
        .anyMatch(line -> line.contains("segment.ms=7000"));
    assertThat(runTool("TopicCommand", "--describe --topic tools").get(0))
        .contains("PartitionCount: 3", "retention.ms=600000");
    assertThat(runTool("TransactionsCommand", "list"))
        .anyMatch(line -> line.matches("history\\s.*CompleteAbort\\s*"));
    assertThat(runTool("TransactionsCommand", "describe --transactional-id history").get(1))
        .contains("CompleteAbort");
    assertThat(runTool("TransactionsCommand", "find-hanging --topic history")).hasSize(1);
    runTool("TopicCommand", "--delete --topic tools");
    assertThat(runTool("TopicCommand", "--list")).contains("history").doesNotContain("tools");
  }

  private static CommandResult consumeInGroup(
      String client, String groupId, String isolationLevel, String fetchBytes) throws Exception {
    String arguments = String.join(" ", servers, "history", groupId, isolationLevel, fetchBytes);
    return switch (client) {
      case "kcat" ->
          runKcat(
              "",
              "-e -q -X isolation.level=%s -X fetch.message.max.bytes=%s -G %s history"
                  .formatted(isolationLevel, fetchBytes, groupId));
      case "confluent-classic", "confluent-consumer" ->
          runPython(
              "group", "history", groupId, isolationLevel, fetchBytes, client.split("-", -1)[1]);
      case "kafkajs" -> runScript(List.of("node"), "/kafkajs_consumer.js", arguments);
      case "spring" -> runSpring("/SpringConsumer.java", arguments);
      case "java-3" ->
          runTool(
              OLD_KAFKA,
              "consumer.ConsoleConsumer",
              "",
              "--topic history --group %s --isolation-level %s --consumer-property max.partition.fetch.bytes=%s --timeout-ms 10000"
                  .formatted(groupId, isolationLevel, fetchBytes));
      default -> throw new IllegalArgumentException("Unknown client " + client);
    };
  }

  private static CommandResult runScript(
      List<String> interpreter, String resource, String arguments) throws Exception {
    List<String> words = new ArrayList<>(interpreter);
    words.add(Path.of(ExternalClientsIT.class.getResource(resource).toURI()).toString());
    words.addAll(List.of(arguments.split(" ")));
    return runCommand("", words);
  }

  private static CommandResult runSpring(String resource, String arguments) throws Exception {
    return runScript(
        List.of(
            Path.of(System.getProperty("java.home"), "bin/java").toString(),
            "-cp",
            System.getenv(DIRECTORY_VARIABLE) + "/spring/*"),
        resource,
        arguments);
  }

  private static CommandResult runKcat(String input, String arguments) throws Exception {
    return runCommand(input, List.of(("kcat -b " + servers + " " + arguments).split(" ")));
  }

  private static CommandResult runPython(String command, String... arguments) throws Exception {
    List<String> words =
        new ArrayList<>(
            List.of(
                Path.of(System.getenv(DIRECTORY_VARIABLE), "python/bin/python").toString(),
                Path.of(ExternalClientsIT.class.getResource("/confluent_client.py").toURI())
                    .toString(),
                command,
                servers));
    words.addAll(List.of(arguments));
    return runCommand("", words);
  }

  private static List<String> runTool(String className, String arguments) throws Exception {
    return getLines(runTool(CURRENT_KAFKA, className, "", arguments));
  }

  private static CommandResult runTool(
      String version, String className, String input, String arguments) throws Exception {
    return runCommand(
        input,
        createToolCommand(version, className, "--bootstrap-server " + servers + " " + arguments));
  }

  private static List<String> createToolCommand(
      String version, String className, String arguments) {
    List<String> words =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getenv(DIRECTORY_VARIABLE) + "/kafka-" + version + "/*",
                "org.apache.kafka.tools." + className));
    words.addAll(List.of(arguments.split(" ")));
    return words;
  }

  private static CommandResult runCommand(String input, List<String> command) throws Exception {
    Path inputFile = Files.writeString(cluster.directory().resolve("client.in"), input);
    Path outputFile = cluster.directory().resolve("client.out");
    Path errorFile = cluster.directory().resolve("client.err");
    Process process =
        new ProcessBuilder(command)
            .redirectInput(inputFile.toFile())
            .redirectOutput(outputFile.toFile())
            .redirectError(errorFile.toFile())
            .start();
    boolean hasExited = process.waitFor(StockClients.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    process.destroyForcibly();
    assertThat(hasExited).as("%s exits: %s", command, Files.readString(errorFile)).isTrue();
    return new CommandResult(
        process.exitValue(), Files.readString(outputFile), Files.readString(errorFile));
  }

  /** Checks that a command succeeded, and returns its output. */
  private static List<String> getLines(CommandResult result) {
    assertThat(result.exitCode()).as("exit code of %s", result).isZero();
    return result.output().lines().toList();
  }
}
