package io.verdict.cli;

import static io.verdict.cli.StockClients.TIMEOUT;
import static io.verdict.cli.StockClients.beginTransaction;
import static io.verdict.cli.StockClients.getValues;
import static io.verdict.cli.StockClients.pollToOffsets;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.verdict.client.VerdictAdmin;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.server.node.NodeConfig.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.TransactionAbortableException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The stock Java producer and consumer on a healthy cluster. */
class KafkaClientsIT {
  private static TestCluster cluster;
  private static StockClients clients;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = TestCluster.startCluster(1, 3, Map.of("event.loop.count", "2"));
    clients = new StockClients(cluster);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"read_committed, 1", "read_uncommitted, 1", "read_uncommitted, 1048576"})
  void deliversOnlyCommittedRecordsFromEveryOffset(String isolationLevel, int fetchBytes) {
    String outcomes = "aacacccaaacaa";
    TopicPartition partition = clients.createHistory(isolationLevel + fetchBytes, outcomes);
    try (KafkaConsumer<String, String> consumer =
        clients.openConsumer(
            Map.of(
                "isolation.level", isolationLevel,
                "fetch.max.bytes", fetchBytes,
                "max.partition.fetch.bytes", fetchBytes))) {
      consumer.assign(List.of(partition));
      for (int offset = 0; offset < outcomes.length(); offset++) {
        consumer.seek(partition, offset);
        assertThat(getValues(pollToOffsets(consumer, Map.of(partition, (long) outcomes.length()))))
            .isEqualTo(StockClients.getCommittedValues(outcomes, offset));
        assertThat(consumer.currentLag(partition)).hasValue(0);
      }
    }
  }

  @Test
  void waitsAboveTheLastStableOffsetAndRefusesOffsetsAboveTheLogEnd() {
    TopicPartition partition = clients.createTopic("open", 1).get(0);
    try (KafkaProducer<String, String> open = clients.openTransactionalProducer("open-1");
        KafkaProducer<String, String> later = clients.openTransactionalProducer("open-2");
        KafkaConsumer<String, String> consumer = clients.openConsumer(Map.of())) {
      beginTransaction(open, "open", "first");
      beginTransaction(later, "open", "second");
      later.commitTransaction();
      consumer.assign(List.of(partition));
      consumer.seek(partition, 1);

      clients.waitForEndOffset(partition, 0);
      assertThat(consumer.endOffsets(List.of(partition))).containsEntry(partition, 2L);
      assertThat(consumer.poll(Duration.ofSeconds(1))).isEmpty();
      open.commitTransaction();
      assertThat(getValues(pollToOffsets(consumer, Map.of(partition, 2L))))
          .containsExactly("second");
      consumer.seek(partition, 3);
      assertThatThrownBy(() -> consumer.poll(TIMEOUT))
          .isInstanceOf(OffsetOutOfRangeException.class);
    }
  }

  @Test
  void readsABacklogLargerThanTheSessionBufferFromManyPartitions() {
    List<TopicPartition> partitions = clients.createTopic("backlog", 30);
    String padding = "x".repeat(20_000);
    try (KafkaProducer<String, String> producer = clients.openProducer(Map.of());
        KafkaConsumer<String, String> consumer =
            clients.openConsumer(Map.of("fetch.min.bytes", 50_000))) {
      for (int index = 0; index < 3_000; index++) {
        var unused =
            producer.send(new ProducerRecord<>("backlog", index % 30, "" + index / 30, padding));
      }
      producer.flush();
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);

      assertThat(pollToOffsets(consumer, consumer.endOffsets(partitions)))
          .hasSize(3_000)
          .allMatch(record -> record.key().equals("" + record.offset()));
    }
  }

  @ParameterizedTest
  @CsvSource({"none, 0", "gzip, 1", "snappy, all", "lz4, all", "zstd, all"})
  void keepsKeysHeadersAndTimestamps(String codec, String acks) {
    TopicPartition partition = clients.createTopic(codec, 1).get(0);
    List<Header> headers = List.of(new RecordHeader("trace", new byte[] {1, 2}));
    try (KafkaProducer<String, String> producer =
        clients.openProducer(Map.of("compression.type", codec, "acks", acks, "linger.ms", 50))) {
      // Without acknowledgements, a write that precedes the partition's first leader is lost.
      clients.waitForEndOffset(partition, 0);
      for (long index = 0; index < 10; index++) {
        var unused =
            producer.send(
                new ProducerRecord<>(
                    codec, 0, 1_900_000_000_000L + 10 * index, "key", "" + index, headers));
      }
    }

    assertThat(clients.readPartition(partition, 10))
        .hasSize(10)
        .allSatisfy(
            record -> {
              assertThat(record.key()).isEqualTo("key");
              assertThat(record.value()).isEqualTo("" + record.offset());
              assertThat(record.timestamp()).isEqualTo(1_900_000_000_000L + 10 * record.offset());
              assertThat(record.headers()).containsExactlyElementsOf(headers);
            });
    try (KafkaConsumer<String, String> consumer = clients.openConsumer(Map.of())) {
      assertThat(
              consumer
                  .offsetsForTimes(Map.of(partition, 1_900_000_000_035L))
                  .get(partition)
                  .offset())
          .isEqualTo(4);
      assertThat(consumer.offsetsForTimes(Map.of(partition, 1_900_000_000_091L)).get(partition))
          .isNull();
    }
  }

  @Test
  void refusesABatchAboveTheTopicLimit() {
    clients.createTopic("large", 1);
    try (KafkaProducer<String, String> producer =
        clients.openProducer(Map.of("max.request.size", 4 << 20))) {
      assertThatThrownBy(
              () -> producer.send(new ProducerRecord<>("large", "x".repeat(2 << 20))).get())
          .hasCauseInstanceOf(RecordTooLargeException.class)
          .hasMessageContaining("max.message.bytes");
    }
  }

  /** The new partition lacks the producer's sequence state, as after its expiration. */
  @Test
  void keepsTheOrderOfAnIdempotentProducerWhoseTopicWasRecreated() throws Exception {
    clients.createTopic("recreated", 1);
    List<String> expected = IntStream.range(0, 200).mapToObj(Integer::toString).toList();
    try (KafkaProducer<String, String> producer = clients.openProducer(Map.of("batch.size", 100));
        VerdictAdmin admin = cluster.openAdmin()) {
      producer.send(new ProducerRecord<>("recreated", "deleted")).get();
      admin.deleteTopic("recreated");
      TopicPartition partition = clients.createTopic("recreated", 1).get(0);
      clients.waitForEndOffset(partition, 0);
      for (String value : expected) {
        var unused = producer.send(new ProducerRecord<>("recreated", value));
      }

      assertThat(getValues(clients.readPartition(partition, expected.size()))).isEqualTo(expected);
    }
  }

  @Test
  void reportsATimedOutTransactionAsAbortable() {
    TopicPartition partition = clients.createTopic("timeout", 1).get(0);
    try (KafkaProducer<String, String> producer =
        clients.openProducer(
            Map.of("transactional.id", "timeout", "transaction.timeout.ms", 3_000))) {
      producer.initTransactions();
      beginTransaction(producer, "timeout", "expired");
      clients.waitForEndOffset(partition, 1);

      assertThatThrownBy(producer::commitTransaction)
          .isInstanceOf(TransactionAbortableException.class);
      producer.abortTransaction();
      beginTransaction(producer, "timeout", "committed");
      producer.commitTransaction();
    }
    assertThat(getValues(clients.readPartition(partition, 2))).containsExactly("committed");
  }

  @Test
  void reportsATimedOutTransactionToKafkaStreamsAsFencing() {
    TopicPartition partition = clients.createTopic("streams", 1).get(0);
    try (KafkaProducer<String, String> producer =
        clients.openProducer(
            Map.of(
                "transactional.id",
                "streams",
                "transaction.timeout.ms",
                1_000,
                "client.id",
                "application-StreamThread-1-producer"))) {
      producer.initTransactions();
      beginTransaction(producer, "streams", "expired");
      clients.waitForEndOffset(partition, 1);

      assertThatThrownBy(producer::commitTransaction).isInstanceOf(ProducerFencedException.class);
    }
  }

  @Test
  void refusesAnOversizedTransactionWithoutBatchSplitting() {
    try (VerdictAdmin admin = cluster.openAdmin()) {
      admin.performOperation(new AdminOperation.CreateTopic("oversized", 1, 1, Map.of()));
    }
    String value = "x".repeat(1_000_000);
    try (KafkaProducer<String, String> producer = clients.openTransactionalProducer("oversized")) {
      producer.beginTransaction();
      assertThatThrownBy(
              () -> {
                for (int index = 0; index < 300; index++) {
                  producer.send(new ProducerRecord<>("oversized", value)).get();
                }
              })
          .hasCauseInstanceOf(PolicyViolationException.class);
      producer.abortTransaction();
      beginTransaction(producer, "oversized", "committed");
      producer.commitTransaction();
    }
  }

  @Test
  void fencesTheEarlierInstance() {
    TopicPartition partition = clients.createTopic("fenced", 1).get(0);
    try (KafkaProducer<String, String> earlier = clients.openTransactionalProducer("fenced")) {
      beginTransaction(earlier, "fenced", "earlier");
      try (KafkaProducer<String, String> later = clients.openTransactionalProducer("fenced")) {
        assertThatThrownBy(earlier::commitTransaction).isInstanceOf(ProducerFencedException.class);
        beginTransaction(later, "fenced", "later");
        later.commitTransaction();
      }
    }
    assertThat(getValues(clients.readPartition(partition, 2))).containsExactly("later");
  }

  @Test
  void reportsAndResolvesTheLatestTransaction() {
    clients.createTopic("latest", 1);
    String[] latest = {"txn", "latest", "--transactional-id", "latest"};
    assertThat(cluster.runClientCommand(latest).output()).contains("NOT_FOUND");
    try (KafkaProducer<String, String> producer = clients.openTransactionalProducer("latest")) {
      assertThat(cluster.runClientCommand(latest).output()).contains("UNKNOWN");
      beginTransaction(producer, "latest", "committed");
      producer.commitTransaction();
      assertThat(cluster.runClientCommand(latest).output()).contains("COMMITTED", "sequence: 0");
      beginTransaction(producer, "latest", "resolved");
      assertThat(cluster.runClientCommand(latest).output()).contains("OPEN", "sequence: 1");

      assertThat(
              cluster
                  .runClientCommand("txn", "latest", "--transactional-id", "latest", "--resolve")
                  .output())
          .contains("ABORTED", "sequence: 1");
      assertThatThrownBy(producer::commitTransaction)
          .isInstanceOf(TransactionAbortableException.class);
      producer.abortTransaction();
    }
    try (KafkaProducer<String, String> restarted = clients.openTransactionalProducer("latest")) {
      assertThat(cluster.runClientCommand(latest).output())
          .contains("UNKNOWN", "may have committed");
      beginTransaction(restarted, "latest", "restarted");
      assertThat(cluster.runClientCommand(latest).output()).contains("OPEN", "sequence: 1");
    }
  }

  @Test
  void administersTopicsThroughAControllerAddress() throws Exception {
    String controller =
        cluster.processes().getNodes(Role.CONTROLLER).get(0).config().listener().toString();
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, "managed");
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", controller))) {
      NewTopic topic =
          new NewTopic("managed", 2, (short) 2).configs(Map.of("retention.ms", "5000"));
      admin.createTopics(List.of(topic), new CreateTopicsOptions().validateOnly(true)).all().get();
      assertThat(admin.createTopics(List.of(topic)).numPartitions("managed").get()).isEqualTo(2);
      admin.createPartitions(Map.of("managed", NewPartitions.increaseTo(3))).all().get();
      admin
          .incrementalAlterConfigs(
              Map.of(
                  resource,
                  List.of(
                      new AlterConfigOp(
                          new ConfigEntry("retention.ms", null), AlterConfigOp.OpType.DELETE),
                      new AlterConfigOp(
                          new ConfigEntry("segment.ms", "7000"), AlterConfigOp.OpType.SET))))
          .all()
          .get();
      List<Integer> brokerIds =
          admin.describeCluster().nodes().get().stream()
              .map(org.apache.kafka.common.Node::id)
              .toList();
      admin
          .alterPartitionReassignments(
              Map.of(
                  new TopicPartition("managed", 2),
                  Optional.of(new NewPartitionReassignment(brokerIds.subList(0, 1)))))
          .all()
          .get();

      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> {
                Config config = admin.describeConfigs(List.of(resource)).all().get().get(resource);
                assertThat(config.get("retention.ms").isDefault()).isTrue();
                assertThat(config.get("segment.ms").value()).isEqualTo("7000");
                assertThat(
                        admin
                            .describeTopics(List.of("managed"))
                            .allTopicNames()
                            .get()
                            .get("managed")
                            .partitions())
                    .extracting(partition -> partition.replicas().size())
                    .containsExactly(2, 2, 1);
                assertThat(admin.listPartitionReassignments().reassignments().get()).isEmpty();
              });
      assertThatThrownBy(admin.createTopics(List.of(topic)).all()::get)
          .hasCauseInstanceOf(TopicExistsException.class);
      NewTopic archived =
          new NewTopic("archived", 1, (short) 1).configs(Map.of("cleanup.policy", "archive"));
      assertThatThrownBy(admin.createTopics(List.of(archived)).all()::get)
          .hasCauseInstanceOf(InvalidConfigurationException.class)
          .hasMessageContaining("cleanup.policy");
      admin.deleteTopics(List.of("managed")).all().get();
      assertThatThrownBy(admin.deleteTopics(List.of("managed")).all()::get)
          .hasCauseInstanceOf(UnknownTopicOrPartitionException.class);
    }
  }

  @Test
  void describesAndTerminatesAnOpenTransaction() throws Exception {
    TopicPartition partition = clients.createTopic("described", 1).get(0);
    try (Admin admin = Admin.create(cluster.createClientProperties());
        KafkaProducer<String, String> producer = clients.openTransactionalProducer("described")) {
      beginTransaction(producer, "described", "value");

      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(admin.listTransactions().all().get())
                      .filteredOn(listing -> listing.transactionalId().equals("described"))
                      .extracting(TransactionListing::state)
                      .containsExactly(TransactionState.ONGOING));
      long producerId =
          admin
              .describeTransactions(List.of("described"))
              .description("described")
              .get()
              .producerId();
      assertThat(
              admin
                  .describeProducers(List.of(partition))
                  .partitionResult(partition)
                  .get()
                  .activeProducers())
          .extracting(ProducerState::producerId)
          .containsExactly(producerId);
      admin.forceTerminateTransaction("described").result().get();
      assertThat(clients.readPartition(partition, 1)).isEmpty();
      assertThatThrownBy(producer::commitTransaction).isInstanceOf(ProducerFencedException.class);
    }
  }
}
