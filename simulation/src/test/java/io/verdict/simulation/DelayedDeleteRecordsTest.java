package io.verdict.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.Committed;
import io.verdict.protocol.metadata.AdminOperation;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DelayedDeleteRecordsTest {
  private static final String TOPIC = "purged";
  private final Scenario scenario = Scenario.startCluster(3, 3, 1);
  private final SimulatedProducer producer = scenario.openProducer();

  @Test
  void delayedDeleteRecordsKeepsTheRecordsOfARecreatedTopic() {
    scenario.performOperation(Topics.createOperation(TOPIC, 1));
    commitRecord("old");
    SimulatedNode leader = scenario.cluster.findLeader(getGroupId());
    BlockingKafkaClient client = new BlockingKafkaClient(scenario, /* isJava= */ true);
    client.delayNextRequest(ApiKeys.DELETE_RECORDS, ofSeconds(20));
    var topic =
        new DeleteRecordsTopic()
            .setName(TOPIC)
            .setPartitions(List.of(new DeleteRecordsPartition().setOffset(1)));
    assertThat(client.callNode(leader, new DeleteRecordsRequestData().setTopics(List.of(topic))))
        .isEqualTo(Errors.NETWORK_EXCEPTION);

    recreateTopic(leader);
    assertThat(leader.findPartition(getGroupId()).getLogStartOffset()).isZero();
    scenario.runFor(ofSeconds(20));

    assertThat(leader.findPartition(getGroupId()).getLogStartOffset())
        .as("after the arrival")
        .isZero();

    assertThat(client.callNode(leader, new DeleteRecordsRequestData().setTopics(List.of(topic))))
        .isEqualTo(Errors.NONE);
    assertThat(leader.findPartition(getGroupId()).getLogStartOffset()).isEqualTo(1);
  }

  @Test
  void lateCloseOfANonJavaClientKeepsTheRecordsOfARecreatedTopic() {
    SimulatedNode leader = createTopicWithRecord();
    BlockingKafkaClient client = new BlockingKafkaClient(scenario, /* isJava= */ false);
    client.connections.delaysClose = true;
    client.delayNextRequest(ApiKeys.DELETE_RECORDS, ofSeconds(20));
    assertThat(client.callNode(leader, createDeletion())).isEqualTo(Errors.NETWORK_EXCEPTION);
    recreateTopic(leader);
    scenario.runFor(ofSeconds(20));

    assertThat(leader.findPartition(getGroupId()).getLogStartOffset()).isZero();
  }

  @Test
  void pipelinedRequestKeepsTheRecordsOfARecreatedTopic() {
    SimulatedNode leader = createTopicWithRecord();
    var connection =
        new KafkaClientConnection(
            new BlockingKafkaClient(scenario, /* isJava= */ false).connections,
            leader.config.listener());
    scenario.runFor(ofSeconds(1));
    recreateTopic(leader);
    connection.sendRequest(new MetadataRequestData(), response -> {});
    connection.sendRequest(createDeletion(), response -> {});
    scenario.runFor(Duration.ofMillis(200));
    connection.close();
    scenario.runFor(ofSeconds(5));

    assertThat(leader.findPartition(getGroupId()).getLogStartOffset()).isZero();
  }

  @Test
  void idleNonJavaClientIsRefusedOnlyOnceAndOnlyAfterARecreation() {
    BlockingKafkaClient client = new BlockingKafkaClient(scenario, /* isJava= */ false);
    scenario.cluster.brokers.forEach(broker -> client.callNode(broker, new MetadataRequestData()));
    SimulatedNode leader = createTopicWithRecord();
    scenario.runFor(ofSeconds(5));
    assertThat(client.callNode(leader, createDeletion())).isEqualTo(Errors.NONE);

    recreateTopic(leader);
    for (Errors expected : List.of(Errors.LEADER_NOT_AVAILABLE, Errors.NONE)) {
      scenario.runFor(ofSeconds(5));
      assertThat(client.callNode(leader, createDeletion())).isEqualTo(expected);
    }
  }

  @Test
  void deletesAllRecordsLongAfterAnAbandonedRequest() {
    assertThat(deleteAfterAbandonedRequest(ofSeconds(10))).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 1_000})
  void deletesAllRecordsDirectlyAfterAnAbandonedRequest(int intervalMillis) {
    assertThat(deleteAfterAbandonedRequest(Duration.ofMillis(intervalMillis))).isEqualTo(2);
  }

  /** Returns the resulting log start offset. */
  private long deleteAfterAbandonedRequest(Duration interval) {
    scenario.performOperation(Topics.createOperation(TOPIC, 1));
    commitRecord("first");
    scenario.runFor(ofSeconds(1));
    SimulatedNode leader = scenario.cluster.findLeader(getGroupId());
    BlockingKafkaClient client = new BlockingKafkaClient(scenario, /* isJava= */ true);
    var topic =
        new DeleteRecordsTopic()
            .setName(TOPIC)
            .setPartitions(List.of(new DeleteRecordsPartition().setOffset(-1)));
    var request = new DeleteRecordsRequestData().setTopics(List.of(topic));
    assertThat(client.callNode(leader, request)).isEqualTo(Errors.LEADER_NOT_AVAILABLE);
    commitRecord("second");
    scenario.runFor(interval);

    if (client.callNode(leader, request) != Errors.NONE) {
      assertThat(client.callNode(leader, request)).as("the retry").isEqualTo(Errors.NONE);
    }
    return leader.findPartition(getGroupId()).getLogStartOffset();
  }

  private SimulatedNode createTopicWithRecord() {
    scenario.performOperation(Topics.createOperation(TOPIC, 1));
    commitRecord("old");
    return scenario.cluster.findLeader(getGroupId());
  }

  private void recreateTopic(SimulatedNode leader) {
    do {
      scenario.performOperation(new AdminOperation.DeleteTopic(TOPIC));
      scenario.performOperation(Topics.createOperation(TOPIC, 1));
    } while (!leader.equals(scenario.cluster.findLeader(getGroupId())));
    commitRecord("new");
  }

  private static DeleteRecordsRequestData createDeletion() {
    var topic =
        new DeleteRecordsTopic()
            .setName(TOPIC)
            .setPartitions(List.of(new DeleteRecordsPartition().setOffset(1)));
    return new DeleteRecordsRequestData().setTopics(List.of(topic));
  }

  private int getGroupId() {
    return scenario.cluster.getMetadata().getTopic(TOPIC).groupIds()[0];
  }

  private void commitRecord(String key) {
    var call =
        producer
            .getClient()
            .commitRecordsAsync(key, List.of(new ProducerRecord<>(TOPIC, new byte[1])));
    scenario.waitUntil(ofSeconds(10), call::isDone);
    assertThat(call.join()).isInstanceOf(Committed.class);
  }
}
