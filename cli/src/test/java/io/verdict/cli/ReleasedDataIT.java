package io.verdict.cli;

import static io.verdict.cli.ReleasedDataWriter.BROKER_COUNT;
import static io.verdict.cli.ReleasedDataWriter.CONTROLLER_COUNT;
import static io.verdict.cli.ReleasedDataWriter.HANDLES_FILE;
import static io.verdict.cli.ReleasedDataWriter.PHASES;
import static org.assertj.core.api.Assertions.assertThat;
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
import java.util.function.Function;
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
 * Starts a cluster on the data directories of each release. {@code -Dwrite.release=VERSION} first
 * writes this version's archive.
 */
class ReleasedDataIT {
  private static final Path ARCHIVE_DIRECTORY = Path.of("src/test/released-data");

  /** Nodes store their peers' addresses, so these are outside the ports of {@link FreePorts}. */
  private static final int WRITER_BASE_PORT = 9670;

  @BeforeAll
  static void writeArchiveIfRequested() throws IOException {
    String version = System.getProperty("write.release");
    if (version == null) {
      return;
    }
    Path archive = Files.createDirectories(ARCHIVE_DIRECTORY).resolve(version + ".zip");
    Files.deleteIfExists(archive);
    try (TestCluster cluster =
            TestCluster.createCluster(CONTROLLER_COUNT, BROKER_COUNT, WRITER_BASE_PORT, Map.of());
        FileSystem zip = FileSystems.newFileSystem(archive, Map.of("create", true))) {
      cluster.processes().startCluster();
      new ReleasedDataWriter(cluster).writeData();
      copyData(cluster.directory(), zip.getPath("/"));
    }
  }

  static List<Path> listArchives() throws IOException {
    return MoreFiles.listFiles(ARCHIVE_DIRECTORY);
  }

  @ParameterizedTest
  @MethodSource("listArchives")
  void servesEverythingThatTheReleaseStored(Path archive) throws IOException {
    int basePort =
        FreePorts.reserveRange(LocalCluster.Layout.getPortCount(CONTROLLER_COUNT, BROKER_COUNT));
    try (TestCluster cluster =
            TestCluster.createCluster(CONTROLLER_COUNT, BROKER_COUNT, basePort, Map.of());
        FileSystem zip = FileSystems.newFileSystem(archive)) {
      copyData(zip.getPath("/"), cluster.directory());
      Properties handles = new Properties();
      try (Reader reader = Files.newBufferedReader(cluster.directory().resolve(HANDLES_FILE))) {
        handles.load(reader);
      }
      cluster.processes().startCluster();

      new ReleasedVersion2Data(cluster, handles).checkData();
      for (String phase : PHASES) {
        checkRecords(cluster, phase);
        checkOutcomes(
            cluster, phase, name -> Handle.parse(handles.getProperty(phase + "." + name)));
        checkGroupOffset(cluster, phase + "-direct", phase, 1);
        checkGroupOffset(cluster, phase + "-transactional", phase, 3);
        checkNewCommits(cluster, phase);
        assertThat(cluster.runClientCommand("user", "list").output()).contains(phase);
        assertThat(cluster.runClientCommand("acl", "list").output()).contains("User:" + phase);
      }
      assertThat(cluster.runClientCommand("audit").exitCode()).isZero();
      for (LocalNode node : cluster.processes().nodes()) {
        assertThat(node.getLogFile()).content().doesNotContain("ERROR", "rejoins as a new member");
      }
    }
  }

  private static void checkRecords(TestCluster cluster, String phase) {
    assertThat(new StockClients(cluster).readPartition(new TopicPartition(phase, 0), 6))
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
      assertThat(admin.resolveOutcome(admin.findLatestTransaction(phase + "-stock").orElseThrow()))
          .isInstanceOf(Committed.class);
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

  private static void checkNewCommits(TestCluster cluster, String phase) {
    Map<String, Object> properties = cluster.createClientProperties();
    properties.put("transactional.id", phase);
    try (VerdictProducer<String, String> producer =
        VerdictProducer.open(properties, new StringSerializer(), new StringSerializer())) {
      List<ProducerRecord<String, String>> records = List.of(new ProducerRecord<>(phase, "new"));
      assertThat(producer.commitRecords(phase + ".new-key", records))
          .isInstanceOfSatisfying(
              Committed.class,
              committed -> assertThat(committed.positions().get(0).offset()).isEqualTo(6));
      assertThat(producer.commitRecords(phase + ".committed-key", records))
          .isInstanceOfSatisfying(
              Committed.class, committed -> assertThat(committed.duplicate()).isTrue());
      assertThat(producer.commitRecords(phase + ".closed-key", records))
          .isInstanceOf(Aborted.class);
    }
  }

  /** Copies the handles and the data directories, without RocksDB's diagnostic logs. */
  private static void copyData(Path source, Path target) throws IOException {
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        String name = source.relativize(file).toString();
        if (name.equals(HANDLES_FILE) || (name.contains("/data/") && !name.contains("/LOG"))) {
          MoreFiles.createParentDirectories(target.resolve(name));
          Files.copy(file, target.resolve(name));
        }
      }
    }
  }
}
