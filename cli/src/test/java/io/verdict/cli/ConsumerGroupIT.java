package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.SubscriptionPattern;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.GroupType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupNotEmptyException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Kafka's Java consumer and admin client, with both group protocols. */
class ConsumerGroupIT {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(20);

  private static TestCluster cluster;
  private static StockClients clients;
  private static Admin admin;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = TestCluster.startCluster(1, 3);
    clients = new StockClients(cluster);
    admin = Admin.create(cluster.createClientProperties());
  }

  @AfterAll
  static void stopCluster() throws IOException {
    admin.close();
    cluster.close();
  }

  @Test
  void neverOmitsACommittedOffsetWhileAnotherIsPending() throws Exception {
    TopicPartition partition = clients.createTopic("pending", 1).get(0);
    Map<TopicPartition, OffsetAndMetadata> committed = Map.of(partition, new OffsetAndMetadata(40));
    // As on Kafka, the coordinator may learn of a new topic after its creator.
    await()
        .ignoreExceptionsMatching(e -> e.getCause() instanceof UnknownTopicOrPartitionException)
        .untilAsserted(() -> admin.alterConsumerGroupOffsets("pending", committed).all().get());
    try (var producer = clients.openTransactionalProducer("pending");
        var consumer = openConsumer("pending", "classic", Map.of())) {
      producer.beginTransaction();
      producer.sendOffsetsToTransaction(
          Map.of(partition, new OffsetAndMetadata(50)), consumer.groupMetadata());

      var listed = admin.listConsumerGroupOffsets("pending").partitionsToOffsetAndMetadata();

      // The coordinator stops waiting for the outcome after 2 s.
      assertThatThrownBy(() -> listed.get(4, TimeUnit.SECONDS))
          .isInstanceOf(TimeoutException.class);
      producer.abortTransaction();
      assertThat(listed.get()).isEqualTo(committed);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "classic, read_committed, 0, 1048576",
    "classic, read_uncommitted, 3, 1",
    "consumer, read_committed, 11, 1",
    "consumer, read_uncommitted, 1, 200"
  })
  void reachesZeroLagWhenLogEndsWithAbortedRecords(
      String protocol, String isolationLevel, int offset, int fetchBytes) throws Exception {
    String outcomes = "aacacccaaacaa";
    String name = protocol + "-" + isolationLevel;
    TopicPartition partition = clients.createHistory(name, outcomes);
    admin
        .alterConsumerGroupOffsets(name, Map.of(partition, new OffsetAndMetadata(offset)))
        .all()
        .get();
    List<String> values = new ArrayList<>();

    try (KafkaConsumer<String, String> consumer =
        openConsumer(
            name,
            protocol,
            Map.of(
                "isolation.level",
                isolationLevel,
                "max.partition.fetch.bytes",
                fetchBytes,
                "auto.commit.interval.ms",
                100))) {
      consumer.subscribe(List.of(name));
      pollUntil(
          List.of(consumer),
          values,
          () -> getCommittedOffsets(name).get(partition).offset() == outcomes.length());
    }

    assertThat(values).isEqualTo(StockClients.getCommittedValues(outcomes, offset));
  }

  @ParameterizedTest
  @ValueSource(strings = {"classic", "consumer"})
  void rebalancesAndKeepsOffsetsThroughCoordinatorKill(String protocol) throws Exception {
    String name = "rebalance-" + protocol;
    List<TopicPartition> partitions = clients.createTopic(name, 4);
    List<String> values = new ArrayList<>();
    Map<String, Object> settings =
        Map.of("auto.offset.reset", "earliest", "enable.auto.commit", false);
    try (KafkaConsumer<String, String> first = openConsumer(name, protocol, settings)) {
      first.subscribe(List.of(name));
      sendValues(partitions, "before");
      pollUntil(List.of(first), values, () -> values.size() == 4);
      first.commitSync();

      LocalNode coordinator = cluster.processes().getNode(describeGroup(name).coordinator().id());
      coordinator.killProcess();
      try (KafkaConsumer<String, String> second = openConsumer(name, protocol, settings)) {
        second.subscribe(List.of(name));
        pollUntil(
            List.of(first, second),
            values,
            () -> first.assignment().size() == 2 && second.assignment().size() == 2);
        sendValues(partitions, "after");
        pollUntil(List.of(first, second), values, () -> values.size() >= 8);
        second.commitSync();
        assertThat(describeGroup(name).members()).hasSize(2);
        assertThat(admin.deleteConsumerGroups(List.of(name)).all())
            .failsWithin(StockClients.TIMEOUT)
            .withThrowableThat()
            .withCauseInstanceOf(GroupNotEmptyException.class);
      } finally {
        cluster.processes().startCluster();
      }
      first.commitSync();
      pollUntil(List.of(first), values, () -> first.assignment().size() == 4);
    }

    assertThat(values).hasSize(8).doesNotHaveDuplicates();
    assertThat(getCommittedOffsets(name).values())
        .extracting(OffsetAndMetadata::offset)
        .containsExactly(2L, 2L, 2L, 2L);
    assertThat(describeGroup(name).type()).isEqualTo(GroupType.parse(protocol));
    assertThat(listGroups()).contains(name);
    admin.deleteConsumerGroupOffsets(name, Set.of(partitions.get(0))).all().get();
    assertThat(getCommittedOffsets(name)).hasSize(3);
    admin.deleteConsumerGroups(List.of(name)).all().get();
    assertThat(listGroups()).doesNotContain(name);
    assertThat(getCommittedOffsets(name)).isEmpty();
  }

  @Test
  void assignsNewPartitionsOfTopicsThatMatchPattern() throws Exception {
    clients.createTopic("pattern-1", 1);
    clients.createTopic("other", 1);
    try (KafkaConsumer<String, String> consumer =
        openConsumer("pattern", "consumer", Map.of("auto.offset.reset", "earliest"))) {
      consumer.subscribe(new SubscriptionPattern("pattern-.*"));
      pollUntil(List.of(consumer), new ArrayList<>(), () -> !consumer.assignment().isEmpty());

      admin.createPartitions(Map.of("pattern-1", NewPartitions.increaseTo(2))).all().get();

      pollUntil(List.of(consumer), new ArrayList<>(), () -> consumer.assignment().size() == 2);
      assertThat(consumer.assignment()).extracting(TopicPartition::topic).containsOnly("pattern-1");
    }
  }

  private static KafkaConsumer<String, String> openConsumer(
      String groupId, String protocol, Map<String, Object> settings) {
    Map<String, Object> properties = new HashMap<>(settings);
    properties.put("group.id", groupId);
    properties.put("group.protocol", protocol);
    return clients.openConsumer(properties);
  }

  private static void sendValues(List<TopicPartition> partitions, String prefix) {
    try (KafkaProducer<String, String> producer = clients.openProducer(Map.of())) {
      for (TopicPartition partition : partitions) {
        assertThat(
                producer.send(
                    new ProducerRecord<>(
                        partition.topic(), partition.partition(), null, prefix + partition)))
            .succeedsWithin(StockClients.TIMEOUT);
      }
    }
  }

  private static void pollUntil(
      List<KafkaConsumer<String, String>> consumers,
      List<String> values,
      Callable<Boolean> condition) {
    await()
        .atMost(StockClients.TIMEOUT)
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(1))
        .until(
            () -> {
              for (KafkaConsumer<String, String> consumer : consumers) {
                for (ConsumerRecord<String, String> record : consumer.poll(POLL_TIMEOUT)) {
                  values.add(record.value());
                }
              }
              return condition.call();
            });
  }

  private static Map<TopicPartition, OffsetAndMetadata> getCommittedOffsets(String groupId)
      throws Exception {
    return admin.listConsumerGroupOffsets(groupId).partitionsToOffsetAndMetadata().get();
  }

  private static ConsumerGroupDescription describeGroup(String groupId) throws Exception {
    return admin.describeConsumerGroups(List.of(groupId)).all().get().get(groupId);
  }

  private static List<String> listGroups() throws Exception {
    return admin.listGroups().all().get().stream().map(GroupListing::groupId).toList();
  }
}
