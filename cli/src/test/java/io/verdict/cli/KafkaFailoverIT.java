package io.verdict.cli;

import static io.verdict.cli.KafkaProtocolIT.createFetch;
import static io.verdict.cli.KafkaProtocolIT.createIncrementalFetch;
import static io.verdict.cli.KafkaProtocolIT.getPartitions;
import static io.verdict.cli.StockClients.TIMEOUT;
import static io.verdict.cli.StockClients.beginTransaction;
import static io.verdict.cli.StockClients.getValues;
import static io.verdict.cli.StockClients.pollToOffsets;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Throwables;
import io.verdict.client.TopicDescription;
import io.verdict.client.VerdictAdmin;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.server.node.NodeConfig.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TransactionAbortableException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The stock Java producer and consumer while nodes fail. */
class KafkaFailoverIT {
  /** Exceeds the default {@code reconnect.backoff.max.ms} with its jitter. */
  private static final Duration RECONNECTION_TIME = Duration.ofSeconds(2);

  private TestCluster cluster;
  private StockClients clients;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = TestCluster.startCluster(3, 3);
    clients = new StockClients(cluster);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void deliversEachCommittedTransactionOnceThroughKillsAndARestart() throws IOException {
    List<TopicPartition> partitions = clients.createTopic("orders", 3);
    List<String> committedValues = new ArrayList<>();
    List<ConsumerRecord<String, String>> records = new ArrayList<>();
    try (KafkaProducer<String, String> producer = clients.openTransactionalProducer("checkout");
        KafkaConsumer<String, String> consumer = clients.openConsumer(Map.of())) {
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      for (int index = 0; index < 120; index++) {
        producer.beginTransaction();
        for (TopicPartition partition : partitions) {
          var unused =
              producer.send(
                  new ProducerRecord<>("orders", partition.partition(), null, "" + index));
        }
        if (index == 40 || index == 80) {
          cluster
              .processes()
              .getNodes(index == 40 ? Role.BROKER : Role.CONTROLLER)
              .get(0)
              .killProcess();
        }
        if (endTransaction(producer, index % 7 != 0)) {
          committedValues.add("" + index);
        }
        consumer.poll(Duration.ZERO).forEach(records::add);
      }
      assertThat(committedValues).contains("1", "118");
      await()
          .atMost(TIMEOUT)
          .pollInSameThread()
          .until(
              () -> {
                records.addAll(pollToOffsets(consumer, consumer.endOffsets(partitions)));
                return records.size() >= partitions.size() * committedValues.size();
              });
      checkRecords(records, partitions, committedValues);

      cluster.processes().killCluster();
      cluster.processes().startCluster();
      consumer.seekToBeginning(partitions);
      checkRecords(
          pollToOffsets(consumer, consumer.endOffsets(partitions)), partitions, committedValues);
    }
  }

  /**
   * A consumer that has lost every node forgets its topic ids. It fetches by name from the former
   * leaders, and changes to ids within those sessions once its bootstrap server has returned.
   */
  @Test
  void resumesEveryPartitionAfterAnOutageThatMovedTheLeaders() throws IOException {
    List<TopicPartition> partitions =
        List.of(new TopicPartition("orders", 0), new TopicPartition("orders", 1));
    LocalNode bootstrapNode = cluster.processes().getNodes(Role.CONTROLLER).get(0);
    try (VerdictAdmin admin = cluster.openAdmin();
        KafkaConsumer<String, String> consumer =
            clients.openConsumer(
                Map.of("bootstrap.servers", bootstrapNode.config().listener().toString()))) {
      admin.performOperation(new AdminOperation.CreateTopic("orders", 2, 1, Map.of()));
      consumer.assign(partitions);
      partitions.forEach(partition -> consumer.seek(partition, 0));
      writeAndReadOneRecordEach(consumer, partitions);
      List<Integer> leaderIds = getLeaderIds(admin);
      assertThat(leaderIds).doesNotHaveDuplicates();

      cluster.processes().killCluster();
      assertThat(consumer.poll(RECONNECTION_TIME)).isEmpty();
      for (LocalNode node : cluster.processes().nodes()) {
        if (!node.equals(bootstrapNode)) {
          node.startProcess();
        }
      }
      List<Integer> swappedIds = List.of(leaderIds.get(1), leaderIds.get(0));
      await()
          .atMost(TIMEOUT)
          .ignoreExceptions()
          .untilAsserted(
              () -> {
                for (int index = 0; index < swappedIds.size(); index++) {
                  admin.performOperation(
                      new AdminOperation.ReassignPartition(
                          "orders", index, new int[] {swappedIds.get(index)}));
                }
              });
      await().atMost(TIMEOUT).until(() -> getLeaderIds(admin).equals(swappedIds));
      assertThat(consumer.poll(RECONNECTION_TIME)).isEmpty();
      bootstrapNode.startProcess();
      consumer.endOffsets(partitions);
      assertThat(consumer.poll(RECONNECTION_TIME)).isEmpty();

      writeAndReadOneRecordEach(consumer, partitions);
    }
  }

  @Test
  void writesEachIdempotentRecordOnceThroughALeaderKill() {
    TopicPartition partition = clients.createTopic("events", 1).get(0);
    List<String> values = IntStream.range(0, 5_000).mapToObj(String::valueOf).toList();
    try (KafkaProducer<String, String> producer = clients.openProducer(Map.of("batch.size", 200))) {
      int leaderId = producer.partitionsFor("events").get(0).leader().id();
      List<Future<RecordMetadata>> results =
          values.stream()
              .map(value -> producer.send(new ProducerRecord<>("events", value)))
              .toList();
      assertThat(results.get(100)).succeedsWithin(TIMEOUT);
      cluster.processes().getNode(leaderId).killProcess();
      assertThat(results).allSatisfy(result -> assertThat(result).succeedsWithin(TIMEOUT));
    }
    assertThat(getValues(clients.readPartition(partition, values.size()))).isEqualTo(values);
  }

  @Test
  void refusesATransactionWithoutAQuorumAndRecovers() throws Exception {
    TopicPartition partition = clients.createTopic("orders", 1).get(0);
    try (KafkaProducer<String, String> producer = clients.openTransactionalProducer("checkout")) {
      beginTransaction(producer, "orders", "aborted");
      cluster.processes().getNodes(Role.CONTROLLER).forEach(LocalNode::killProcess);

      // The client's own delivery timeout is longer than this test's.
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThatThrownBy(
                          () -> producer.send(new ProducerRecord<>("orders", "aborted")).get())
                      .hasCauseInstanceOf(TransactionAbortableException.class)
                      .hasMessageContaining("no quorum"));
      cluster.processes().startCluster();
      producer.abortTransaction();
      beginTransaction(producer, "orders", "committed");
      long offset = producer.send(new ProducerRecord<>("orders", "last")).get().offset();
      producer.commitTransaction();
      assertThat(getValues(clients.readPartition(partition, offset + 1)))
          .containsExactly("committed", "last");
    }
  }

  /** The later batches are retriable until the client has renumbered them after the first one. */
  @Test
  void refusesANewTransactionWithPipelinedBatchesWithoutAQuorum() throws IOException {
    clients.createTopic("orders", 1);
    try (KafkaProducer<String, String> producer = clients.openTransactionalProducer("checkout")) {
      beginTransaction(producer, "orders", "committed");
      producer.commitTransaction();
      cluster.processes().getNodes(Role.CONTROLLER).forEach(LocalNode::killProcess);

      producer.beginTransaction();
      for (int count = 0; count < 5; count++) {
        var unused = producer.send(new ProducerRecord<>("orders", "x".repeat(20_000)));
      }
      assertThat(Throwables.getCausalChain(catchThrowable(producer::commitTransaction)))
          .hasAtLeastOneElementOfType(TransactionAbortableException.class);
      cluster.processes().startCluster();
      producer.abortTransaction();
    }
  }

  @Test
  void interruptsAParkedFetchOnceWhenAnotherBrokerFails() throws IOException {
    clients.waitForEndOffset(clients.createTopic("orders", 1).get(0), 0);
    LocalNode leader;
    try (VerdictAdmin admin = cluster.openAdmin()) {
      leader =
          cluster.processes().getNode(admin.describeTopic("orders").partitions().get(0).leaderId());
    }
    try (RawKafkaClient client = new RawKafkaClient(leader.config().listener())) {
      FetchResponseData full =
          client.exchangeRequest(
              createFetch("orders", 0, IntStream.of(0)), 12, FetchResponseData.class);
      client.sendRequest(createIncrementalFetch(full, 1), 12);
      cluster.processes().getNodes(Role.BROKER).stream()
          .filter(node -> !node.equals(leader))
          .findFirst()
          .orElseThrow()
          .killProcess();

      assertThat(getPartitions(client.receiveResponse(FetchResponseData.class)))
          .extracting(partition -> Errors.forCode(partition.errorCode()))
          .containsExactly(Errors.NOT_LEADER_OR_FOLLOWER);
      client.sendRequest(createIncrementalFetch(full, 2).setMaxWaitMs(100), 12);
      assertThat(getPartitions(client.receiveResponse(FetchResponseData.class)))
          .extracting(partition -> Errors.forCode(partition.errorCode()))
          .containsExactly(Errors.NONE);
    }
  }

  private void writeAndReadOneRecordEach(
      KafkaConsumer<String, String> consumer, List<TopicPartition> partitions) {
    try (KafkaProducer<String, String> producer = clients.openProducer(Map.of())) {
      for (TopicPartition partition : partitions) {
        assertThat(
                producer.send(
                    new ProducerRecord<>(partition.topic(), partition.partition(), null, "value")))
            .succeedsWithin(TIMEOUT);
      }
    }
    assertThat(pollToOffsets(consumer, consumer.endOffsets(partitions))).hasSameSizeAs(partitions);
  }

  private static List<Integer> getLeaderIds(VerdictAdmin admin) {
    return admin.describeTopic("orders").partitions().stream()
        .map(TopicDescription.Partition::leaderId)
        .toList();
  }

  /** Returns whether the transaction committed. */
  private static boolean endTransaction(KafkaProducer<String, String> producer, boolean commit) {
    producer.flush();
    try {
      if (commit) {
        producer.commitTransaction();
        return true;
      }
    } catch (KafkaException e) {
      assertThat(Throwables.getCausalChain(e))
          .hasAtLeastOneElementOfType(TransactionAbortableException.class);
    }
    producer.abortTransaction();
    return false;
  }

  private static void checkRecords(
      List<ConsumerRecord<String, String>> records,
      List<TopicPartition> partitions,
      List<String> expected) {
    for (TopicPartition partition : partitions) {
      assertThat(records)
          .filteredOn(record -> record.partition() == partition.partition())
          .extracting(ConsumerRecord::value)
          .isEqualTo(expected);
    }
  }
}
