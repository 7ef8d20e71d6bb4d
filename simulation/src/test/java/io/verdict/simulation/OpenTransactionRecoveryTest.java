package io.verdict.simulation;

import static io.verdict.simulation.BlockingKafkaClient.createFirstProduce;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.Transaction;
import io.verdict.protocol.metadata.AdminOperation.CreateTopic;
import io.verdict.server.recovery.plan.Findings;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A producer keeps a transaction open while a recovery continues its partition from a replica that
 * lacks an acknowledged write. Every shard keeps its majority.
 */
class OpenTransactionRecoveryTest {
  private static final String TRANSACTIONAL_ID = "checkout";
  private static final String NATIVE_TOPIC = "payments";
  private static final TopicPartition PARTITION = new TopicPartition(Topics.PERMANENT.get(0), 0);

  private final Scenario scenario = Scenario.startCluster(3, 3, 1);
  private final SimulatedCluster cluster = scenario.cluster;
  private final OutcomeClients clients = new OutcomeClients(scenario);

  @BeforeEach
  void stopSurvivor() {
    scenario.performOperation(new CreateTopic(NATIVE_TOPIC, 1, 3, Map.of()));
    scenario.waitUntilReplicated();
    cluster.brokers.get(2).killProcess();
    scenario.runFor(ofSeconds(3));
  }

  @Test
  void abortsANativeTransaction() throws IOException {
    var producer = clients.openProducer(TRANSACTIONAL_ID);
    Transaction transaction = producer.beginTransaction();
    producer.sendRecord(transaction, new ProducerRecord<>(NATIVE_TOPIC, "lost"));
    clients.waitFor(producer.flushTransactionAsync(transaction));

    recoverFromSurvivor();

    assertThat(clients.waitFor(producer.commitTransactionAsync(transaction)))
        .isInstanceOf(Aborted.class);
    assertThat(clients.resolveHandle(transaction.getHandle())).isInstanceOf(Aborted.class);
    assertThat(
            clients.waitFor(
                producer.commitRecordsAsync(
                    "order", List.of(new ProducerRecord<>(NATIVE_TOPIC, "retried")))))
        .isInstanceOf(Committed.class);
    scenario.runFor(ofSeconds(1));
    assertThat(clients.readValues(getGroupId(NATIVE_TOPIC))).containsExactly("retried");
  }

  @Test
  void abortsAStockTransaction() throws IOException {
    var client = new BlockingKafkaClient(scenario, /* isJava= */ true);
    InitProducerIdResponseData producer = client.initializeProducer(TRANSACTIONAL_ID);
    assertThat(sendBatch(client, producer)).isEqualTo(Errors.NONE);

    recoverFromSurvivor();

    assertThat(client.endTransaction(TRANSACTIONAL_ID, producer, /* isCommit= */ true))
        .isEqualTo(Errors.TRANSACTION_ABORTABLE);
  }

  @Test
  void laterTransactionCommitsAfterARestartOfTheControllers() throws IOException {
    recoverFromSurvivor();
    var client = new BlockingKafkaClient(scenario, /* isJava= */ true);
    InitProducerIdResponseData producer = client.initializeProducer(TRANSACTIONAL_ID);
    assertThat(sendBatch(client, producer)).isEqualTo(Errors.NONE);

    cluster.controllers.forEach(SimulatedNode::killProcess);
    cluster.controllers.forEach(SimulatedNode::startProcess);
    scenario.runFor(ofSeconds(5));

    assertThat(client.endTransaction(TRANSACTIONAL_ID, producer, /* isCommit= */ true))
        .isEqualTo(Errors.NONE);
  }

  @Test
  void readersPassAStockTransactionOfALostEpochAtItsTimeout() throws IOException {
    cluster.brokers.get(2).startProcess();
    scenario.runFor(ofSeconds(5));
    cluster.controllers.get(2).killProcess();
    scenario.runFor(ofSeconds(3));
    var client = new BlockingKafkaClient(scenario, /* isJava= */ true);
    InitProducerIdResponseData producer =
        client.initializeProducer(TRANSACTIONAL_ID, ofSeconds(20));
    assertThat(sendBatch(client, producer)).isEqualTo(Errors.NONE);

    cluster.controllers.subList(0, 2).forEach(SimulatedNode::eraseDisk);
    new SimulatedRecovery(scenario).recoverCluster();
    scenario.runFor(ofSeconds(20));

    int groupId = getGroupId(PARTITION.topic());
    var partition = requireNonNull(cluster.findLeader(groupId).findPartition(groupId));
    assertThat(partition.getLastStableOffset()).isPositive().isEqualTo(partition.getLogEndOffset());
    assertThat(clients.readValues(groupId)).isEmpty();
  }

  private void recoverFromSurvivor() throws IOException {
    cluster.brokers.subList(0, 2).forEach(SimulatedNode::eraseDisk);
    assertThat(new SimulatedRecovery(scenario).recoverCluster().recoveredGroups())
        .map(Findings.RecoveredGroup::groupId)
        .contains(getGroupId(NATIVE_TOPIC), getGroupId(PARTITION.topic()));
  }

  private int getGroupId(String topic) {
    return requireNonNull(cluster.getMetadata().getTopic(topic)).groupIds()[0];
  }

  private static Errors sendBatch(BlockingKafkaClient client, InitProducerIdResponseData producer) {
    return client.callLeader(
        PARTITION,
        createFirstProduce(
            TRANSACTIONAL_ID, producer, PARTITION, new SimpleRecord(Topics.createValue(0, 0, 0))));
  }
}
