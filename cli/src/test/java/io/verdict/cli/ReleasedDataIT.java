package io.verdict.cli;

import static io.verdict.cli.ReleasedDataWriter.BROKER_COUNT;
import static io.verdict.cli.ReleasedDataWriter.CONTROLLER_COUNT;
import static io.verdict.cli.ReleasedDataWriter.HANDLES_FILE;
import static io.verdict.cli.ReleasedDataWriter.PHASES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.io.MoreFiles;
import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.transaction.Handle;
import io.verdict.protocol.transaction.KeyState;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Starts a cluster on the data directories of each release, and on its restored backups. {@code
 * -Dwrite.release=VERSION} first writes this version's three archives.
 */
class ReleasedDataIT {
  private static final Path ARCHIVE_DIRECTORY = Path.of("src/test/released-data");

  /** Nodes store their peers' addresses, so these are outside the ports of {@link FreePorts}. */
  private static final int WRITER_BASE_PORT = 9670;

  /** Set in the handles of a cluster that 0.3.0 recovered from one controller and one broker. */
  private static final String RECOVERED_PROPERTY = "recovered";

  private static final String ONLINE_SUFFIX = "-online-backup.zip";

  @BeforeAll
  static void writeArchiveIfRequested() throws IOException {
    String version = System.getProperty("write.release");
    if (version == null) {
      return;
    }
    try (TestCluster cluster =
        TestCluster.createCluster(CONTROLLER_COUNT, BROKER_COUNT, WRITER_BASE_PORT, Map.of())) {
      cluster.processes().startCluster();
      ReleasedDataWriter writer = new ReleasedDataWriter(cluster);
      writer.writeData();
      writeArchive(
          cluster,
          version + ".zip",
          name -> name.matches("node-\\d+/data/.*") && !name.contains("/LOG"));
      writer.writeBackup();
      writeArchive(
          cluster,
          version + "-backup.zip",
          name -> name.startsWith(LocalBackup.DIRECTORY_NAME + "/"));
      writer.writeOnlineBackup();
      writeArchive(
          cluster,
          version + ONLINE_SUFFIX,
          name -> name.startsWith(LocalOnlineBackup.DIRECTORY_NAME + "/"));
    }
  }

  private static void writeArchive(
      TestCluster cluster, String fileName, Predicate<String> isIncluded) throws IOException {
    Path archive = ARCHIVE_DIRECTORY.resolve(fileName);
    Files.deleteIfExists(archive);
    try (FileSystem zip = FileSystems.newFileSystem(archive, Map.of("create", true))) {
      copyFiles(cluster.directory(), zip.getPath("/"), isIncluded.or(HANDLES_FILE::equals));
    }
  }

  static List<Path> listArchives() throws IOException {
    return MoreFiles.listFiles(ARCHIVE_DIRECTORY);
  }

  @ParameterizedTest
  @MethodSource("listArchives")
  void servesEverythingThatTheReleaseStored(Path archive) throws IOException {
    checkArchive(archive, LocalOnlineBackup::restoreNodes);
  }

  static Stream<Path> listOnlineBackups() throws IOException {
    return listArchives().stream().filter(archive -> archive.toString().endsWith(ONLINE_SUFFIX));
  }

  @ParameterizedTest
  @MethodSource("listOnlineBackups")
  void promotesAStandbyOfTheReleasesOnlineBackup(Path archive) throws IOException {
    checkArchive(archive, LocalOnlineBackup::promoteNodes);
  }

  private static void checkArchive(Path archive, Consumer<LocalOnlineBackup> restoreOnlineBackup)
      throws IOException {
    int basePort =
        FreePorts.reserveRange(LocalCluster.Layout.getPortCount(CONTROLLER_COUNT, BROKER_COUNT));
    try (TestCluster cluster =
            TestCluster.createCluster(CONTROLLER_COUNT, BROKER_COUNT, basePort, Map.of());
        FileSystem zip = FileSystems.newFileSystem(archive)) {
      copyFiles(zip.getPath("/"), cluster.directory(), name -> true);
      LocalBackup backup = new LocalBackup(cluster);
      boolean isOnlineBackup = archive.toString().endsWith(ONLINE_SUFFIX);
      boolean isBackup = isOnlineBackup || Files.exists(backup.getDirectory());
      if (isOnlineBackup) {
        restoreOnlineBackup.accept(new LocalOnlineBackup(cluster));
      } else if (isBackup) {
        cluster.processes().nodes().forEach(backup::restorePart);
      }
      Properties handles = new Properties();
      try (Reader reader = Files.newBufferedReader(cluster.directory().resolve(HANDLES_FILE))) {
        handles.load(reader);
      }
      cluster.processes().startCluster();
      if (isBackup) {
        cluster.acknowledgeLoss();
      }

      boolean followsLoss = isBackup || handles.containsKey(RECOVERED_PROPERTY);
      new ReleasedVersion2Data(cluster, handles).checkData();
      for (String phase : PHASES) {
        checkRecords(cluster, phase, followsLoss);
        checkOutcomes(
            cluster, phase, name -> Handle.parse(handles.getProperty(phase + "." + name)));
        checkLatestTransaction(cluster, phase + "-stock", followsLoss);
        checkGroupOffset(cluster, phase + "-direct", phase, 1);
        checkGroupOffset(cluster, phase + "-transactional", phase, 3);
        checkNewCommits(cluster, phase, followsLoss);
        assertThat(cluster.runClientCommand("user", "list").output()).contains(phase);
        assertThat(cluster.runClientCommand("acl", "list").output()).contains("User:" + phase);
      }
      var audit = cluster.runClientCommand("audit");
      assertThat(audit.exitCode()).as(audit.output()).isZero();
      for (LocalNode node : cluster.processes().nodes()) {
        assertThat(node.getLogFile()).content().doesNotContain("ERROR", "rejoins as a new member");
      }
    }
  }

  private static void checkRecords(TestCluster cluster, String phase, boolean followsLoss) {
    StockClients clients = new StockClients(cluster);
    TopicPartition partition = new TopicPartition(phase, 0);
    // Only a loss adds a gap to the end offset.
    assertThat(
            followsLoss ? clients.readToOffset(partition, 6) : clients.readPartition(partition, 6))
        .extracting(ConsumerRecord::offset, ConsumerRecord::value)
        .containsExactly(
            tuple(0L, "committed"),
            tuple(2L, "keyed"),
            tuple(3L, "stock-transactional"),
            tuple(4L, "stock-idempotent"));
  }

  private static void checkOutcomes(
      TestCluster cluster, String phase, Function<String, Handle> handles) {
    try (VerdictAdmin admin = cluster.openAdmin()) {
      assertThat(admin.describeTopic(phase).configs()).containsEntry("retention.ms", "-1");
      assertThat(admin.lookupKey(phase + ".closed-key").state()).isEqualTo(KeyState.CLOSED);
      assertThat(admin.lookupKey(phase + ".committed-key").winner())
          .isEqualTo(handles.apply("keyed"));
      for (String name : List.of("committed", "keyed", "committed-key")) {
        assertThat(admin.resolveOutcome(handles.apply(name)))
            .as(name)
            .isInstanceOf(Committed.class);
      }
      for (String name : List.of("aborted", "open", "closed-key")) {
        assertThat(admin.resolveOutcome(handles.apply(name))).as(name).isInstanceOf(Aborted.class);
      }
    }
  }

  private static void checkLatestTransaction(
      TestCluster cluster, String transactionalId, boolean followsLoss) {
    try (VerdictAdmin admin = cluster.openAdmin()) {
      if (followsLoss) {
        assertThatThrownBy(() -> admin.findLatestTransaction(transactionalId))
            .hasMessageContaining("OUTCOME_LOST");
      } else {
        assertThat(admin.resolveOutcome(admin.findLatestTransaction(transactionalId).orElseThrow()))
            .isInstanceOf(Committed.class);
      }
    }
  }

  private static void checkGroupOffset(
      TestCluster cluster, String groupId, String topic, long expectedOffset) {
    TopicPartition partition = new TopicPartition(topic, 0);
    try (KafkaConsumer<String, String> consumer =
        new StockClients(cluster).openConsumer(Map.of("group.id", groupId))) {
      assertThat(consumer.committed(Set.of(partition)).get(partition).offset())
          .isEqualTo(expectedOffset);
    }
  }

  private static void checkNewCommits(TestCluster cluster, String phase, boolean followsLoss) {
    Map<String, Object> properties = cluster.createClientProperties();
    properties.put("transactional.id", phase);
    try (VerdictProducer<String, String> producer =
        VerdictProducer.open(properties, new StringSerializer(), new StringSerializer())) {
      List<ProducerRecord<String, String>> records = List.of(new ProducerRecord<>(phase, "new"));
      assertThat(producer.commitRecords(phase + ".new-key", records))
          .isInstanceOfSatisfying(
              Committed.class,
              committed ->
                  assertThat(committed.positions().get(0).offset())
                      .isBetween(followsLoss ? 7L : 6L, followsLoss ? Long.MAX_VALUE : 6L));
      assertThat(producer.commitRecords(phase + ".committed-key", records))
          .isInstanceOfSatisfying(
              Committed.class, committed -> assertThat(committed.duplicate()).isTrue());
      assertThat(producer.commitRecords(phase + ".closed-key", records))
          .isInstanceOf(Aborted.class);
    }
  }

  private static void copyFiles(Path source, Path target, Predicate<String> isIncluded)
      throws IOException {
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        String name = source.relativize(file).toString();
        if (isIncluded.test(name)) {
          MoreFiles.createParentDirectories(target.resolve(name));
          Files.copy(file, target.resolve(name));
        }
      }
    }
  }
}
