package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Maps;
import com.google.common.collect.ObjectArrays;
import com.google.common.io.MoreFiles;
import io.verdict.cli.TestCluster.CommandResult;
import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.Outcome;
import io.verdict.client.RecordPosition;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictProducer;
import io.verdict.server.backup.archive.Archive;
import io.verdict.server.backup.archive.Catalog;
import io.verdict.server.backup.archive.DirectoryStore;
import io.verdict.server.backup.archive.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The runbook of docs/backup.md, on real processes. */
class OnlineBackupIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final String STANDBY_OPTION = "--standby=west";
  private static final List<String> TOPICS = List.of("orders", "stock");
  private static final TopicPartition PARTITION = new TopicPartition("orders", 0);

  @TempDir Path directory;
  private final List<Process> startedProcesses = new ArrayList<>();

  @AfterEach
  void killProcesses() {
    startedProcesses.forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void restoresAPointOfADirectoryByTimeAndThenPromotesAStandbyWithoutALoss() throws Exception {
    Path archive = directory.resolve("archive");
    String url = "--from=" + archive;
    try (TestCluster cluster = TestCluster.startCluster(1, 1)) {
      cluster.runClientCommand(
          "topic create orders --partitions 1 --replication-factor 1 --config retention.ms=123456789"
              .split(" "));
      cluster.runClientCommand(
          "acl", "add", "--principal=User:reader", "--operation=read", "--topic=orders");
      assertThat(runBackup("verify", url).error()).contains("no restore point");
      String keptHandle = readField(commitKey(cluster, "kept"), "handle");
      commitOffset(cluster, 1);
      CommandResult first =
          cluster.runClientCommand("backup", "create", "--to=" + archive, "--json");
      String time = "--time=" + Instant.now();
      String lostHandle = readField(commitKey(cluster, "lost"), "handle");
      commitOffset(cluster, 2);
      CommandResult second =
          cluster.runClientCommand("backup", "create", "--to=" + archive.toUri(), "--json");

      assertThat(cluster.runClientCommand("health").output())
          .contains("The newest restore point is");
      assertThat(cluster.runClientCommand("backup", "forget").exitCode()).isZero();
      assertThat(cluster.runClientCommand("health").output()).doesNotContain("restore point");
      assertThat(runBackup("list", url).output())
          .contains(
              "Chain 1 has 2 restore points", readField(first, "time"), readField(second, "time"));
      assertThat(readField(runBackup("list", url, time, "--json"), "point"))
          .isEqualTo(readField(first, "point"));
      assertThat(runBackup("list", url, "--time=2020-01-01T00:00:00Z").error())
          .contains("The first restore point is from");
      assertThat(runBackup("verify", url).output())
          .contains("is intact", "controllers [1] and the brokers [2]");
      checkRefusedRestores(cluster, archive, "--point=" + readField(second, "point"));

      restoreCluster(cluster, List.of(url, time));

      assertThat(
              readField(
                  cluster.runClientCommand("txn", "resolve", keptHandle, "--json"), "outcome"))
          .isEqualTo("COMMITTED");
      assertThat(cluster.runClientCommand("txn", "resolve", lostHandle).error())
          .contains("OUTCOME_LOST");
      assertThat(commitKey(cluster, "lost").output()).contains("OUTCOME_LOST");
      assertThat(readField(commitKey(cluster, "kept"), "handle")).isEqualTo(keptHandle);
      assertThat(cluster.runClientCommand("topic", "describe", "orders").output())
          .contains("123456789");
      assertThat(cluster.runClientCommand("acl", "list").output()).contains("User:reader");
      try (Admin admin = Admin.create(cluster.createClientProperties())) {
        assertThat(
                admin
                    .listConsumerGroupOffsets("group")
                    .partitionsToOffsetAndMetadata()
                    .get()
                    .get(PARTITION)
                    .offset())
            .isEqualTo(1);
      }
      cluster.acknowledgeLoss();
      assertThat(readField(commitKey(cluster, "later"), "outcome")).isEqualTo("COMMITTED");
      assertThat(readPositions(cluster, List.of("orders")).keySet())
          .containsExactlyInAnyOrder("orders/kept", "orders/later");
      assertThat(cluster.runClientCommand("audit").exitCode()).isZero();
      assertThat(cluster.runClientCommand("backup", "create", "--to=" + archive).error())
          .contains("restored or recovered", "another URL");

      checkPlannedPromotion(cluster);
    }
  }

  private void checkRefusedRestores(TestCluster cluster, Path archive, String point)
      throws IOException {
    String url = "--from=" + archive;
    Path target = directory.resolve("target");
    assertThat(runBackup("restore", url, "--node-id=2", "--data-dir=" + target).error())
        .contains("--point or --time");
    assertThat(runBackup("restore", url, point, "--node-id=7", "--data-dir=" + target).error())
        .contains("no node 7");
    assertThat(
            runBackup(
                    "restore",
                    url,
                    point,
                    "--node-id=2",
                    "--data-dir=" + cluster.processes().getNode(2).getDataDirectory())
                .error())
        .contains("in use");

    List<Path> files;
    try (Stream<Path> paths = Files.walk(archive.resolve("chains"))) {
      files = paths.filter(Files::isRegularFile).toList();
    }
    for (Path file : files) {
      byte[] contents = Files.readAllBytes(file);
      Files.write(file, Arrays.copyOf(contents, contents.length - 1));
      assertThat(runBackup("verify", url, point).error())
          .contains("damaged", file.getFileName().toString());
      Files.delete(file);
      assertThat(runBackup("verify", url, point).error())
          .contains("missing", file.getFileName().toString());
      Files.write(file, contents);
    }

    // The restore has written the first restore point's entries when it reads the second one's.
    Path moved = Files.createDirectory(directory.resolve("moved"));
    List<Path> lastObjects =
        files.stream()
            .filter(
                file ->
                    file.getFileName()
                        .toString()
                        .matches("0*" + point.replaceAll(".*-", "") + "-.*"))
            .toList();
    for (Path file : lastObjects) {
      Files.move(file, moved.resolve(file.getFileName()));
    }
    Path lostAndFound = Files.createDirectories(target.resolve("lost+found"));
    assertThat(runBackup("restore", url, point, "--node-id=2", "--data-dir=" + target).error())
        .contains("missing");
    assertThat(MoreFiles.listFiles(target))
        .containsExactlyInAnyOrder(target.resolve("lock"), lostAndFound);
    for (Path file : lastObjects) {
      Files.move(moved.resolve(file.getFileName()), file);
    }
  }

  private void checkPlannedPromotion(TestCluster cluster) throws Exception {
    String url = "--to=" + directory.resolve("next");
    assertThat(cluster.runClientCommand("backup", "create", url).exitCode()).isZero();
    List<Process> followers = startFollowers(cluster, List.of(url));
    assertThat(cluster.runClientCommand("backup", "promote", url, "--standby=east").error())
        .contains("no majority");
    waitForFollowers(followers);
    String handle = readField(commitKey(cluster, "last"), "handle");

    assertThat(cluster.runClientCommand("backup", "promote", url, STANDBY_OPTION).output())
        .contains("The primary is fenced", "Nothing is lost");

    assertThat(cluster.runClientCommand("health").output()).contains("Outage", "fenced");
    destroyCluster(cluster);
    startStandby(cluster, followers);
    assertThat(readField(commitKey(cluster, "last"), "handle")).isEqualTo(handle);
    assertThat(readField(commitKey(cluster, "promoted"), "outcome")).isEqualTo("COMMITTED");
    assertThat(readPositions(cluster, List.of("orders")).keySet())
        .containsExactlyInAnyOrder("orders/kept", "orders/later", "orders/last", "orders/promoted");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "list | Give the backup's URL",
        "list --from=gs://bucket | neither a directory nor",
        "list --from=s3:// | neither a directory nor",
        "list --from=archive --s3-region=eu | need a URL of the form s3",
        "list --from=archive --point=first | not the id of a restore point",
        "verify --from=archive --backup-dir=other | Give either",
        "verify --backup-dir=other --point=1-1 | no restore points",
        "create --to=archive --data-dir=data | not with --to",
        "promote --from=archive --standby=west | --confirm-primary-stopped if it is gone",
        "run --to=archive --interval=0 | --interval must be",
        "run --to=archive --backlog-rate=0 | --backlog-rate must be",
        "run --to=archive --retention-days=-1 | --retention-days must be"
      })
  void namesTheCauseOfAnInvalidCommand(String arguments, String cause) {
    CommandResult result = runBackup(arguments.split(" "));

    assertThat(result.exitCode()).isEqualTo(ExitCode.USAGE);
    assertThat(result.error()).contains(cause);
  }

  @Test
  @EnabledIfEnvironmentVariable(named = MinioServer.DIRECTORY_VARIABLE, matches = ".+")
  void promotesAStandbyAndRestoresFromS3AfterTheLossOfALoadedCluster() throws Exception {
    try (MinioServer minio = MinioServer.startServer(directory);
        TestCluster cluster = TestCluster.startCluster(1, 3)) {
      checkStore(minio.openStore("contract/"));
      checkStore(new DirectoryStore(directory.resolve("contract")));
      TOPICS.forEach(topic -> cluster.runClientCommand("topic", "create", topic, "--partitions=4"));
      List<String> location = new ArrayList<>(minio.getOptions());
      location.add("--to=s3://" + MinioServer.BUCKET + "/primary");
      Catalog catalog = new Catalog(new Archive(minio.openStore("primary/")));
      Map<String, Outcome> answers = new ConcurrentHashMap<>();
      Set<String> requiredKeys;
      List<Process> followers;

      try (var producer =
          VerdictProducer.open(
              cluster.createClientProperties(), new StringSerializer(), new StringSerializer())) {
        ScheduledExecutorService load = Executors.newSingleThreadScheduledExecutor();
        AtomicInteger keyCount = new AtomicInteger();
        var unusedSchedule =
            load.scheduleWithFixedDelay(
                () -> {
                  String key = "order-" + keyCount.incrementAndGet();
                  var unused =
                      producer
                          .commitRecordsAsync(
                              key,
                              TOPICS.stream()
                                  .map(topic -> new ProducerRecord<>(topic, key, key))
                                  .toList())
                          .thenAccept(outcome -> answers.put(key, outcome));
                },
                0,
                20,
                TimeUnit.MILLISECONDS);
        Process archiver = startArchiver(cluster, location);
        try {
          waitForPoints(catalog, archiver);
          followers = startFollowers(cluster, location);
          archiver.destroyForcibly().waitFor();
          cluster.processes().getNode(4).killProcess();
          cluster.processes().getNode(1).killProcess();
          cluster.processes().getNode(1).startProcess();
          archiver = startArchiver(cluster, location);
          waitForFollowers(followers);
          followers.get(0).destroyForcibly().waitFor();
          followers.set(0, startFollower(location, 1));
          waitForPoints(catalog, archiver);

          minio.sendSignal("STOP");
          waitForCommits(answers);
          minio.sendSignal("CONT");
          requiredKeys = listCommittedKeys(answers);
          waitForPoints(catalog, archiver);

          archiver.destroyForcibly().waitFor();
          waitForCommits(answers);
          destroyCluster(cluster);
        } finally {
          load.shutdownNow();
        }
        producer.close(Duration.ZERO);
      }
      checkSuccess(startCommand(location, "promote", STANDBY_OPTION, "--confirm-primary-stopped"));
      startStandby(cluster, followers);

      assertThat(cluster.runClientCommand("health", "--wait=60").output())
          .contains("Healthy", "verdict loss acknowledge");
      compareAnswers(cluster, answers, requiredKeys);
      assertThat(
              cluster
                  .runClientCommand(
                      "txn",
                      "commit",
                      "--key=new",
                      "--key-created-at=" + Instant.now(),
                      "--record=orders:new:value")
                  .output())
          .contains("COMMITTED");

      location.add("--time=" + Instant.now());
      restoreCluster(cluster, location);
      compareAnswers(cluster, answers, requiredKeys);
    }
  }

  private static Set<String> listCommittedKeys(Map<String, Outcome> answers) {
    return Set.copyOf(Maps.filterValues(answers, Committed.class::isInstance).keySet());
  }

  private static void waitForCommits(Map<String, Outcome> answers) {
    int commitCount = listCommittedKeys(answers).size();
    await().atMost(TIMEOUT).until(() -> listCommittedKeys(answers).size() > commitCount + 50);
  }

  private List<Process> startFollowers(TestCluster cluster, List<String> location)
      throws IOException {
    List<Process> followers = new ArrayList<>();
    for (LocalNode node : cluster.processes().nodes()) {
      followers.add(startFollower(location, node.config().nodeId()));
    }
    return followers;
  }

  private Process startFollower(List<String> location, int nodeId) throws IOException {
    return startCommand(
        location,
        "follow",
        STANDBY_OPTION,
        "--node-id=" + nodeId,
        "--data-dir=" + getStandbyDirectory(nodeId));
  }

  private Path getStandbyDirectory(int nodeId) {
    return directory.resolve("standby" + nodeId);
  }

  /** A node registers before it marks its directory. */
  private void waitForFollowers(List<Process> followers) {
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                IntStream.rangeClosed(1, followers.size())
                    .allMatch(
                        nodeId -> Files.exists(getStandbyDirectory(nodeId).resolve("restoring"))));
  }

  private static void destroyCluster(TestCluster cluster) throws IOException {
    cluster.processes().killCluster();
    for (LocalNode node : cluster.processes().nodes()) {
      MoreFiles.deleteRecursively(node.getDataDirectory());
    }
  }

  /** The standby takes the addresses of the destroyed {@code cluster}. */
  private void startStandby(TestCluster cluster, List<Process> followers) throws Exception {
    for (LocalNode node : cluster.processes().nodes()) {
      int nodeId = node.config().nodeId();
      checkSuccess(followers.get(nodeId - 1));
      Files.move(getStandbyDirectory(nodeId), node.getDataDirectory());
    }
    cluster.processes().startCluster();
  }

  private void checkSuccess(Process process) throws Exception {
    process.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    assertThat(process.isAlive() ? -1 : process.exitValue())
        .as(Files.readString(directory.resolve("commands.log")))
        .isZero();
  }

  private static void checkStore(ObjectStore store) throws IOException {
    store.putIfAbsent("a/b/first", new byte[] {1});
    store.putIfAbsent("a/b/first", new byte[] {2});
    store.putIfAbsent("a/second", new byte[0]);
    assertThat(store.getObject("a/b/first")).containsExactly(1);
    store.putIfAbsent("a/b/range", new byte[] {1, 2, 3, 4});
    assertThat(store.getRange("a/b/range", 1, 2)).containsExactly(2, 3);
    assertThat(store.getRange("a/b/range", 3, 2)).containsExactly(4);
    assertThat(store.getRange("a/b/range", 4, 2)).isEmpty();
    assertThat(store.getRange("a/b/absent", 0, 2)).isNull();
    assertThat(store.listDirectory("a")).containsExactly("b", "second");
    store.deleteDirectory("a/b");
    assertThat(store.getObject("a/b/first")).isNull();
    assertThat(store.listDirectory("a")).containsExactly("second");
  }

  private static void compareAnswers(
      TestCluster cluster, Map<String, Outcome> answers, Set<String> requiredKeys) {
    Map<String, RecordPosition> positions = readPositions(cluster, TOPICS);
    assertThat(requiredKeys).isNotEmpty().allMatch(key -> positions.containsKey("orders/" + key));
    assertThat(positions.keySet())
        .allMatch(
            name ->
                TOPICS.stream()
                    .allMatch(topic -> positions.containsKey(name.replaceFirst("\\w+", topic))));
    assertThat(listCommittedKeys(answers)).anyMatch(key -> !positions.containsKey("orders/" + key));
    try (VerdictAdmin admin = cluster.openAdmin();
        var producer =
            VerdictProducer.open(
                cluster.createClientProperties(), new StringSerializer(), new StringSerializer())) {
      answers.forEach(
          (key, answer) -> {
            if (answer instanceof Committed committed && positions.containsKey("orders/" + key)) {
              assertThat(admin.resolveOutcome(committed.handle())).isInstanceOf(Committed.class);
              assertThat(admin.lookupKey(key).winner()).isEqualTo(committed.handle());
              assertThat(committed.positions())
                  .filteredOn(position -> position.offset() != RecordPosition.UNKNOWN_OFFSET)
                  .isSubsetOf(positions.get("orders/" + key), positions.get("stock/" + key));
            } else if (answer instanceof Committed committed) {
              assertThatThrownBy(() -> admin.resolveOutcome(committed.handle()))
                  .hasMessageContaining("OUTCOME_LOST");
              assertThatThrownBy(() -> admin.resolveKey(key)).hasMessageContaining("OUTCOME_LOST");
              assertThat(
                      producer
                          .commitRecords(key, List.of(new ProducerRecord<>("orders", key, key)))
                          .toString())
                  .contains("OUTCOME_LOST");
            } else if (answer instanceof Aborted) {
              assertThat(positions).doesNotContainKey("orders/" + key);
            }
          });
    }
  }

  /** Returns the records by topic and key. */
  private static Map<String, RecordPosition> readPositions(
      TestCluster cluster, List<String> topics) {
    Map<String, RecordPosition> positions = new HashMap<>();
    try (var consumer =
        new KafkaConsumer<>(
            cluster.createClientProperties(), new StringDeserializer(), new StringDeserializer())) {
      List<TopicPartition> partitions =
          topics.stream()
              .flatMap(topic -> consumer.partitionsFor(topic).stream())
              .map(info -> new TopicPartition(info.topic(), info.partition()))
              .toList();
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
      await()
          .atMost(TIMEOUT)
          .pollInSameThread()
          .until(
              () -> {
                consumer
                    .poll(Duration.ofMillis(100))
                    .forEach(
                        record ->
                            assertThat(
                                    positions.put(
                                        record.topic() + "/" + record.key(),
                                        new RecordPosition(
                                            record.topic(), record.partition(), record.offset())))
                                .isNull());
                return partitions.stream()
                    .allMatch(
                        partition -> consumer.position(partition) >= endOffsets.get(partition));
              });
    }
    return positions;
  }

  /** Waits for two new restore points, so that one cut starts after this call. */
  private void waitForPoints(Catalog catalog, Process archiver) throws Exception {
    Callable<Long> countPoints =
        () ->
            catalog.listChains((number, damage) -> Assertions.fail(damage)).stream()
                .mapToLong(chain -> chain.last().totals().pointCount())
                .sum();
    long pointCount = countPoints.call();
    await()
        .atMost(TIMEOUT)
        .until(() -> !archiver.isAlive() || countPoints.call() >= pointCount + 2);
    assertThat(archiver.isAlive()).as(Files.readString(directory.resolve("commands.log"))).isTrue();
  }

  private Process startArchiver(TestCluster cluster, List<String> location) throws IOException {
    return startCommand(
        location,
        "run",
        "--interval=0.3",
        "--bootstrap-server=" + cluster.processes().getBootstrapServers());
  }

  private void restoreCluster(TestCluster cluster, List<String> options) throws Exception {
    destroyCluster(cluster);
    List<Process> restores = new ArrayList<>();
    for (LocalNode node : cluster.processes().nodes()) {
      restores.add(
          startCommand(
              options,
              "restore",
              "--node-id=" + node.config().nodeId(),
              "--data-dir=" + node.getDataDirectory()));
    }
    for (Process restore : restores) {
      checkSuccess(restore);
    }
    cluster.processes().startCluster();
    assertThat(cluster.runClientCommand("health", "--wait=60").output())
        .contains("Healthy", "verdict loss acknowledge");
  }

  /** Only a process of its own can have the store's credentials in its environment. */
  private Process startCommand(List<String> options, String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                Verdict.class.getName(),
                "backup"));
    command.addAll(List.of(arguments));
    command.addAll(options);
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(directory.resolve("commands.log").toFile()));
    builder.environment().keySet().removeIf(name -> name.startsWith("AWS_"));
    builder.environment().putAll(MinioServer.CLIENT_ENVIRONMENT);
    Process process = builder.start();
    startedProcesses.add(process);
    return process;
  }

  private static CommandResult runBackup(String... arguments) {
    return TestCluster.runCommand(ObjectArrays.concat("backup", arguments));
  }

  private static CommandResult commitKey(TestCluster cluster, String key) {
    return cluster.runClientCommand(
        "txn", "commit", "--key=" + key, "--record=orders:" + key + ":value", "--json");
  }

  private static void commitOffset(TestCluster cluster, long offset) throws Exception {
    try (Admin admin = Admin.create(cluster.createClientProperties())) {
      admin
          .alterConsumerGroupOffsets("group", Map.of(PARTITION, new OffsetAndMetadata(offset)))
          .all()
          .get();
    }
  }

  private static String readField(CommandResult result, String name) throws IOException {
    assertThat(result.output()).as(result.error()).contains(name);
    return new ObjectMapper().readTree(result.output()).path(name).asText();
  }
}
