package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import io.verdict.client.Committed;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictProducer;
import io.verdict.client.kafka.CommitInDoubtException;
import io.verdict.client.kafka.VerdictKafkaProducer;
import io.verdict.server.node.NodeConfig.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TransactionAbortableException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings("FutureReturnValueIgnored")
class VerdictKafkaProducerIT {
  private static TestCluster cluster;
  private static StockClients clients;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = TestCluster.startCluster(1, 3);
    clients = new StockClients(cluster);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  /** The fast transaction is delivered first, so the flushed record moves to a later offset. */
  @Test
  void reportsOnlyFinalOffsets() throws Exception {
    TopicPartition partition = clients.createTopic("offsets", 1).get(0);
    Map<String, Future<RecordMetadata>> sends = new HashMap<>();
    try (var slow = openProducer("slow", 60_000);
        var fast = openProducer("fast", 60_000);
        var consumer = clients.openConsumer(Map.of())) {
      consumer.assign(List.of(partition));
      consumer.seek(partition, 0);
      slow.beginTransaction();
      Future<RecordMetadata> flushed = slow.send(new ProducerRecord<>("offsets", "flushed", ""));
      slow.flush();
      assertThat(flushed).isDone();
      assertThat(flushed.get().hasOffset()).isFalse();
      sends.put("buffered", slow.send(new ProducerRecord<>("offsets", "buffered", "")));
      fast.beginTransaction();
      sends.put("fast", fast.send(new ProducerRecord<>("offsets", "fast", "")));
      fast.commitTransaction();
      Map<String, Long> offsets = new HashMap<>();
      pollOffsets(consumer, offsets, 1);
      slow.commitTransaction();
      pollOffsets(consumer, offsets, 3);

      for (var send : sends.entrySet()) {
        assertThat(send.getValue().get().offset())
            .as(send.getKey())
            .isEqualTo(offsets.get(send.getKey()));
      }
      assertThat(slow.partitionsFor("offsets").get(0).replicas())
          .containsExactlyInAnyOrderElementsOf(listConfiguredBrokers());
    }
  }

  /** A Kafka client's metadata would lack the address of a broker that counts as failed or slow. */
  private static List<Node> listConfiguredBrokers() {
    return cluster.processes().getNodes(Role.BROKER).stream()
        .map(LocalNode::config)
        .map(
            config ->
                new Node(
                    config.nodeId(),
                    config.advertisedListener().host(),
                    config.advertisedListener().port(),
                    config.rack()))
        .toList();
  }

  @Test
  void throwsKafkasExceptionsForAnAbort() {
    clients.createTopic("aborts", 1);
    try (var producer = openProducer("aborts", 60_000)) {
      producer.beginTransaction();
      assertThatThrownBy(producer.send(new ProducerRecord<>("aborts", "x".repeat(2 << 20)))::get)
          .hasCauseInstanceOf(RecordTooLargeException.class);
      assertThatThrownBy(producer::commitTransaction)
          .isInstanceOf(TransactionAbortableException.class);
      producer.abortTransaction();

      producer.beginTransaction();
      producer.send(new ProducerRecord<>("aborts", "fenced"));
      openProducer("aborts", 60_000).close();
      assertThatThrownBy(producer::commitTransaction).isInstanceOf(ProducerFencedException.class);
    }
  }

  /**
   * Otherwise Spring would redeliver a record forever after a short {@code send().get(timeout)}.
   */
  @Test
  void reportsAMissingPartitionAlsoAfterAnAbort() {
    try (var producer =
        VerdictProducer.open(
            cluster.createClientProperties(), new StringSerializer(), new StringSerializer())) {
      Transaction transaction = producer.beginTransaction();
      producer.sendRecord(transaction, new ProducerRecord<>("absent", "value"));
      var flush = producer.flushTransactionAsync(transaction);
      await().atMost(StockClients.TIMEOUT).until(transaction::hasMissingPartition);
      producer.abortTransaction(transaction);
      assertThat(flush).failsWithin(StockClients.TIMEOUT);
      assertThat(transaction.hasMissingPartition()).isTrue();
    }
  }

  /** With the short timeout, the commit ends before the client has rejected the record. */
  @ParameterizedTest
  @ValueSource(ints = {3_000, 60_000})
  void namesAMissingTopicAsTheCauseOfAnAbort(int maxBlockMillis) {
    try (var producer = openProducer("missing-topic", maxBlockMillis)) {
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("absent", "value"));
      assertThatThrownBy(producer::commitTransaction)
          .isInstanceOf(TransactionAbortableException.class)
          .cause()
          .isInstanceOf(UnknownTopicOrPartitionException.class)
          .hasMessageContaining("absent");
    }
  }

  @Test
  void throwsTheHandleWithoutAQuorum() throws IOException {
    clients.createTopic("in-doubt", 1);
    try (var producer = openProducer("in-doubt", 5_000);
        VerdictAdmin admin = cluster.openAdmin()) {
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("in-doubt", "value"));
      producer.flush();
      LocalNode controller = cluster.processes().getNodes(Role.CONTROLLER).get(0);
      controller.killProcess();
      controller.waitForExit();

      CommitInDoubtException inDoubt =
          catchThrowableOfType(CommitInDoubtException.class, producer::commitTransaction);

      cluster.processes().startCluster();
      if (admin.resolveOutcome(inDoubt.getHandle()) instanceof Committed) {
        producer.commitTransaction();
      } else {
        assertThatThrownBy(producer::commitTransaction)
            .isInstanceOf(TransactionAbortableException.class);
      }
    }
  }

  @Test
  void countsTheTimeoutFromTheFirstRecord() throws InterruptedException {
    clients.createTopic("slow-start", 1);
    Map<String, Object> properties = cluster.createClientProperties();
    properties.putAll(Map.of("transactional.id", "slow-start", "transaction.timeout.ms", 5_000));
    try (var producer =
        new VerdictKafkaProducer<>(properties, new StringSerializer(), new StringSerializer())) {
      producer.initTransactions();
      producer.beginTransaction();
      Thread.sleep(5_500);
      Future<RecordMetadata> send = producer.send(new ProducerRecord<>("slow-start", "value"));

      producer.commitTransaction();

      assertThat(send).succeedsWithin(Duration.ZERO);
    }
  }

  @Test
  void opensItsAdminClientAfterItsBootstrapServerHasStopped() throws IOException {
    clients.createTopic("bootstrap", 1);
    LocalNode broker = cluster.processes().getNodes(Role.BROKER).get(0);
    Map<String, Object> properties =
        Map.of(
            "bootstrap.servers",
            broker.config().advertisedListener().toString(),
            "transactional.id",
            "bootstrap",
            "max.block.ms",
            20_000);
    try (var producer =
        new VerdictKafkaProducer<>(properties, new StringSerializer(), new StringSerializer())) {
      producer.initTransactions();
      broker.killProcess();
      broker.waitForExit();

      assertThat(producer.partitionsFor("bootstrap")).hasSize(1);
    } finally {
      cluster.processes().startCluster();
    }
  }

  private static void pollOffsets(
      Consumer<String, String> consumer, Map<String, Long> offsets, int expectedCount) {
    await()
        .pollInSameThread()
        .atMost(StockClients.TIMEOUT)
        .until(
            () -> {
              consumer
                  .poll(Duration.ofMillis(100))
                  .forEach(record -> offsets.put(record.key(), record.offset()));
              return offsets.size() == expectedCount;
            });
  }

  private static Producer<String, String> openProducer(String transactionalId, int maxBlockMillis) {
    Map<String, Object> properties = cluster.createClientProperties();
    properties.putAll(
        Map.of(
            "transactional.id",
            transactionalId,
            "max.block.ms",
            maxBlockMillis,
            "linger.ms",
            60_000,
            "key.serializer",
            StringSerializer.class,
            "value.serializer",
            StringSerializer.class.getName()));
    Producer<String, String> producer = new VerdictKafkaProducer<>(properties);
    producer.initTransactions();
    return producer;
  }
}
