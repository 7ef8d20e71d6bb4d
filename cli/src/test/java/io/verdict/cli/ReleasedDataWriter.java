package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.Outcome;
import io.verdict.client.Transaction;
import io.verdict.client.Unknown;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.transaction.Handle;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;

/** Writes the data that {@link ReleasedDataIT} expects, in two phases with the same contents. */
final class ReleasedDataWriter {
  /** The first phase ends up in checkpoints, segments and stores, and the second in the WAL. */
  static final List<String> PHASES = List.of("checkpointed", "logged");

  static final String HANDLES_FILE = "handles.properties";
  static final int CONTROLLER_COUNT = 3;
  static final int BROKER_COUNT = 3;

  private final TestCluster cluster;
  private final StockClients stockClients;
  private final Properties handles = new Properties();

  ReleasedDataWriter(TestCluster cluster) {
    this.cluster = cluster;
    stockClients = new StockClients(cluster);
  }

  /** Writes both phases, and kills the cluster while a transaction is open. */
  void writeData() throws IOException {
    ReleasedVersion2Data version2Data = new ReleasedVersion2Data(cluster, handles);
    version2Data.writeTopics();
    version2Data.declareLoss();
    writeDeletedTopic();
    for (String phase : PHASES) {
      try (VerdictAdmin admin = cluster.openAdmin();
          VerdictProducer<String, String> producer = openProducer(phase)) {
        admin.createTopic(phase, 1, Map.of("retention.ms", "-1"));
        writeTransactions(phase, producer);
        writeKeys(phase, producer, admin);
        writeWithStockClients(phase, producer);
        writeAccessRules(phase);
        Transaction open = writeRecord(producer, phase, "open");
        if (phase.equals(PHASES.get(0))) {
          assertThat(producer.abortTransaction(open)).isInstanceOf(Aborted.class);
        } else {
          cluster.processes().killCluster();
          producer.close(Duration.ZERO);
        }
      }
      if (phase.equals(PHASES.get(0))) {
        waitForCheckpoints();
      }
    }
    try (Writer writer = Files.newBufferedWriter(cluster.directory().resolve(HANDLES_FILE))) {
      handles.store(writer, null);
    }
  }

  /** Starts the cluster again, decides the open transaction, and backs the cluster up. */
  void writeBackup() throws IOException {
    cluster.processes().startCluster();
    try (VerdictAdmin admin = cluster.openAdmin()) {
      assertThat(admin.resolveOutcome(Handle.parse(handles.getProperty("logged.open"))))
          .isInstanceOf(Aborted.class);
    }
    cluster.processes().stopCluster();
    cluster.processes().nodes().forEach(new LocalBackup(cluster)::createPart);
  }

  /** Starts the cluster again, and adds two restore points, so that a standby applies one. */
  void writeOnlineBackup() throws IOException {
    cluster.processes().startCluster();
    new LocalOnlineBackup(cluster).createPoint();
    new LocalOnlineBackup(cluster).createPoint();
  }

  private void writeDeletedTopic() {
    try (VerdictAdmin admin = cluster.openAdmin();
        VerdictProducer<String, String> producer = openProducer("deleted")) {
      admin.createTopic("deleted", 1, Map.of());
      assertThat(producer.commitTransaction(writeRecord(producer, "deleted", "committed")))
          .isInstanceOf(Committed.class);
      admin.deleteTopic("deleted");
    }
  }

  private void writeTransactions(String phase, VerdictProducer<String, String> producer) {
    assertThat(producer.commitTransaction(writeRecord(producer, phase, "committed")))
        .isInstanceOf(Committed.class);
    assertThat(producer.abortTransaction(writeRecord(producer, phase, "aborted")))
        .isInstanceOf(Aborted.class);
  }

  private void writeKeys(
      String phase, VerdictProducer<String, String> producer, VerdictAdmin admin) {
    // A call that names a missing topic is Unknown, and so returns a key handle.
    for (String name : List.of("committed-key", "closed-key")) {
      Outcome outcome =
          producer.commitRecords(phase + "." + name, List.of(new ProducerRecord<>("missing", "")));
      assertThat(outcome).isInstanceOf(Unknown.class);
      handles.setProperty(phase + "." + name, ((Unknown) outcome).handle().toString());
    }
    Outcome outcome =
        producer.commitRecords(
            phase + ".committed-key", List.of(new ProducerRecord<>(phase, "keyed")));
    handles.setProperty(phase + ".keyed", ((Committed) outcome).handle().toString());
    assertThat(admin.resolveOutcome(Handle.parse(handles.getProperty(phase + ".closed-key"))))
        .isInstanceOf(Aborted.class);
  }

  private void writeWithStockClients(String phase, VerdictProducer<String, String> producer) {
    try (KafkaProducer<String, String> stockProducer =
        stockClients.openTransactionalProducer(phase + "-stock")) {
      StockClients.beginTransaction(stockProducer, phase, "stock-transactional");
      stockProducer.commitTransaction();
    }
    try (KafkaProducer<String, String> stockProducer = stockClients.openProducer(Map.of())) {
      assertThat(stockProducer.send(new ProducerRecord<>(phase, "stock-idempotent")))
          .succeedsWithin(StockClients.TIMEOUT);
    }
    TopicPartition partition = new TopicPartition(phase, 0);
    try (KafkaConsumer<String, String> consumer =
        stockClients.openConsumer(
            Map.of(
                "group.id",
                phase + "-direct",
                "group.protocol",
                "consumer",
                "auto.offset.reset",
                "earliest",
                "enable.auto.commit",
                false))) {
      consumer.subscribe(List.of(phase));
      await()
          .atMost(StockClients.TIMEOUT)
          .pollInSameThread()
          .until(() -> !consumer.poll(Duration.ofMillis(100)).isEmpty());
      consumer.commitSync(Map.of(partition, new OffsetAndMetadata(1)));
    }
    try (KafkaConsumer<String, String> consumer =
        stockClients.openConsumer(Map.of("group.id", phase + "-transactional"))) {
      Transaction transaction = producer.beginTransaction();
      producer.sendOffsetsToTransaction(
          transaction, Map.of(partition, new OffsetAndMetadata(3)), consumer.groupMetadata());
      assertThat(producer.commitTransaction(transaction)).isInstanceOf(Committed.class);
    }
  }

  private void writeAccessRules(String phase) throws IOException {
    Path passwordFile = Files.writeString(cluster.directory().resolve("password"), "password");
    for (String command :
        List.of(
            "user set %s --password-file %s".formatted(phase, passwordFile),
            "acl add --principal User:%s --operation write --topic %s".formatted(phase, phase))) {
      TestCluster.CommandResult result = cluster.runClientCommand(command.split(" "));
      assertThat(result.exitCode()).as(result.error()).isZero();
    }
  }

  private Transaction writeRecord(
      VerdictProducer<String, String> producer, String phase, String value) {
    Transaction transaction = producer.beginTransaction();
    producer.sendRecord(transaction, new ProducerRecord<>(phase, value));
    producer.flushTransaction(transaction);
    handles.setProperty(phase + "." + value, transaction.getHandle().toString());
    return transaction;
  }

  private VerdictProducer<String, String> openProducer(String transactionalId) {
    Map<String, Object> properties = cluster.createClientProperties();
    properties.put("transactional.id", transactionalId);
    return VerdictProducer.open(properties, new StringSerializer(), new StringSerializer());
  }

  private void waitForCheckpoints() {
    Instant start = Instant.now();
    for (LocalNode node : cluster.processes().nodes()) {
      Path checkpoint = node.getDataDirectory().resolve("checkpoint/current");
      await()
          .atMost(StockClients.TIMEOUT)
          .until(() -> Files.getLastModifiedTime(checkpoint).toInstant().isAfter(start));
    }
  }
}
