package io.verdict.simulation;

import static io.verdict.simulation.BlockingKafkaClient.createFirstProduce;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.verdict.protocol.metadata.AdminOperation;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A stock transaction's timeout runs while its partition and its shard have quorums. */
class StockTransactionTimeoutTest {
  private static final String TRANSACTIONAL_ID = "checkpoint";
  private static final String TOPIC = Topics.PERMANENT.get(0);
  private static final Duration TIMEOUT = ofSeconds(60);
  private static final Duration OUTAGE_DURATION = ofSeconds(90);

  private Scenario scenario = Scenario.startCluster(ClusterPlan.createDefault(3, 3, 1));
  private BlockingKafkaClient client = new BlockingKafkaClient(scenario, /* isJava= */ true);
  private InitProducerIdResponseData producer =
      client.initializeProducer(TRANSACTIONAL_ID, TIMEOUT);

  @BeforeEach
  void beginTransaction() {
    assertThat(sendBatch(TOPIC)).isEqualTo(Errors.NONE);
  }

  @Test
  void excludesAControllerOutageOnEveryReplica() {
    stopMajority(scenario.cluster.controllers);
    findLeader().killProcess();
    scenario.runFor(ofSeconds(10));

    assertThat(commitTransaction()).isEqualTo(Errors.NONE);
  }

  @Test
  void excludesAControllerOutageWithoutAPartition() {
    scenario.performOperation(new AdminOperation.DeleteTopic(TOPIC));
    List<SimulatedNode> controllers = scenario.cluster.controllers;
    // Pauses keep every replica's measurement, whichever of them leads afterwards.
    for (SimulatedNode survivor : controllers) {
      for (SimulatedNode controller : controllers) {
        if (controller != survivor) {
          controller.getProcess().pauseFor(OUTAGE_DURATION);
        }
      }
      scenario.runFor(OUTAGE_DURATION.plusSeconds(5));
    }

    assertThat(sendBatch(Topics.PERMANENT.get(1))).isEqualTo(Errors.NONE);
  }

  @Test
  void excludesAPartitionOutageOnTheSurvivingReplica() {
    stopMajority(scenario.cluster.brokers);

    assertThat(commitTransaction()).isEqualTo(Errors.NONE);
  }

  @Test
  void excludesAPauseOfAllBrokers() {
    scenario.cluster.brokers.forEach(broker -> broker.getProcess().pauseFor(OUTAGE_DURATION));
    scenario.runFor(OUTAGE_DURATION.plusSeconds(10));

    assertThat(commitTransaction()).isEqualTo(Errors.NONE);
  }

  @Test
  void continuesWithTheRemainingTimeAfterAnOutage() {
    scenario.runFor(TIMEOUT.minusSeconds(20));
    scenario.cluster.controllers.forEach(SimulatedNode::killProcess);
    scenario.runFor(OUTAGE_DURATION);
    scenario.cluster.controllers.forEach(SimulatedNode::startProcess);
    scenario.runFor(ofSeconds(25));

    assertThat(commitTransaction()).isEqualTo(Errors.TRANSACTION_ABORTABLE);
  }

  /** No leader runs long enough to log the remaining timeout. */
  @Test
  void expiresDespiteFrequentBrokerRestarts() {
    for (int round = 0; round < 30; round++) {
      scenario.cluster.brokers.forEach(SimulatedNode::killProcess);
      scenario.cluster.brokers.forEach(SimulatedNode::startProcess);
      scenario.runFor(ofSeconds(4));
    }

    assertThat(commitTransaction()).isEqualTo(Errors.TRANSACTION_ABORTABLE);
  }

  @Test
  void includesPausesOfOneControllerAndOneBrokerAtATime() {
    producer = client.initializeProducer(TRANSACTIONAL_ID, Duration.ofMinutes(2));
    beginTransaction();
    for (int round = 0; round < 30; round++) {
      scenario.cluster.controllers.get(round % 3).getProcess().pauseFor(Duration.ofMillis(4_200));
      scenario.cluster.brokers.get(round % 3).getProcess().pauseFor(Duration.ofMillis(4_200));
      scenario.runFor(Duration.ofMillis(4_300));
    }
    scenario.runFor(ofSeconds(5));

    assertThat(commitTransaction()).isEqualTo(Errors.TRANSACTION_ABORTABLE);
  }

  /** The retries keep the transaction open, but not beyond its timeout. */
  @Test
  void releasesReadersWhileAnotherPartitionsWriteIsRetried() {
    TopicPartition offline = new TopicPartition(Topics.PERMANENT.get(1), 0);
    SimulatedNode leader = findLeader();
    SimulatedNode stopped =
        scenario.cluster.brokers.stream().filter(node -> node != leader).findFirst().orElseThrow();
    scenario.performOperation(
        new AdminOperation.ReassignPartition(
            offline.topic(), 0, new int[] {leader.getNodeId(), stopped.getNodeId()}));
    scenario.runFor(ofSeconds(10));
    stopped.killProcess();
    scenario.runFor(ofSeconds(10));

    for (int second = 20; second < TIMEOUT.toSeconds() - 5; second++) {
      assertThat(client.callNode(leader, createProduce(offline)))
          .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
      scenario.runFor(ofSeconds(1));
    }
    assertThat(findLeader().findPartition(getGroupId()).getLastStableOffset()).isZero();
    for (int second = 0; second < 5 + 15; second++) {
      client.callNode(leader, createProduce(offline));
      scenario.runFor(ofSeconds(1));
    }

    assertThat(findLeader().findPartition(getGroupId()).getLastStableOffset()).isEqualTo(1);
  }

  /** The metadata counts the added replica, but it is no voter. */
  @Test
  void expiresWhileAnAddedReplicaIsDown() {
    SimulatedNode leader = findLeader();
    SimulatedNode added =
        scenario.cluster.brokers.stream().filter(node -> node != leader).findFirst().orElseThrow();
    scenario.performOperation(
        new AdminOperation.ReassignPartition(TOPIC, 0, new int[] {leader.getNodeId()}));
    scenario.runFor(ofSeconds(10));
    added.killProcess();
    scenario.performOperation(
        new AdminOperation.ReassignPartition(
            TOPIC, 0, new int[] {leader.getNodeId(), added.getNodeId()}));
    scenario.runFor(TIMEOUT);

    assertThat(leader.findPartition(getGroupId()).getLastStableOffset()).isEqualTo(1);
  }

  @Test
  void includesPausesOfOneBrokerAtATime() {
    for (int round = 0; round < 12; round++) {
      scenario.cluster.brokers.get(round % 3).getProcess().pauseFor(Duration.ofMillis(4_200));
      scenario.runFor(Duration.ofMillis(4_800));
    }
    scenario.runFor(ofSeconds(7));

    assertThat(commitTransaction()).isEqualTo(Errors.TRANSACTION_ABORTABLE);
  }

  @Test
  void includesPausesOfHealthyBrokers() {
    for (int round = 0; round < 375; round++) {
      scenario.cluster.brokers.forEach(
          broker -> broker.getProcess().pauseFor(Duration.ofMillis(100)));
      scenario.runFor(Duration.ofMillis(200));
    }

    assertThat(commitTransaction()).isEqualTo(Errors.TRANSACTION_ABORTABLE);
  }

  /** The shard enforces the timeout too, so only the deadline shows a wrong extension. */
  @Test
  void shortPausesKeepThePartitionsDeadline() {
    SimulatedNode leader = findLeader();
    long deadlineNanos = getDeadlineNanos(leader);

    for (int round = 0; round < 50; round++) {
      scenario.cluster.brokers.forEach(
          broker -> broker.getProcess().pauseFor(Duration.ofMillis(100)));
      scenario.runFor(Duration.ofMillis(200));
    }

    assertThat(getDeadlineNanos(leader)).isEqualTo(deadlineNanos);
  }

  @Test
  void longPauseExtendsThePartitionsDeadline() {
    SimulatedNode leader = findLeader();
    long deadlineNanos = getDeadlineNanos(leader);

    scenario.cluster.brokers.forEach(broker -> broker.getProcess().pauseFor(ofSeconds(20)));
    scenario.runFor(ofSeconds(21));

    assertThat(Duration.ofNanos(getDeadlineNanos(leader) - deadlineNanos))
        .isBetween(ofSeconds(19), ofSeconds(22));
  }

  private long getDeadlineNanos(SimulatedNode broker) {
    return Iterables.getOnlyElement(
            broker.findPartition(getGroupId()).getState().getUndecidedTransactions())
        .deadlineNanos;
  }

  /** Stops all of {@code nodes} but the first, and restarts them after the outage. */
  private void stopMajority(List<SimulatedNode> nodes) {
    List<SimulatedNode> majority = nodes.subList(1, nodes.size());
    majority.forEach(SimulatedNode::killProcess);
    scenario.runFor(OUTAGE_DURATION);
    majority.forEach(SimulatedNode::startProcess);
    scenario.runFor(ofSeconds(10));
  }

  private SimulatedNode findLeader() {
    return scenario.cluster.findLeader(getGroupId());
  }

  private int getGroupId() {
    return scenario.cluster.getMetadata().getTopic(TOPIC).groupIds()[0];
  }

  private Errors commitTransaction() {
    return client.endTransaction(TRANSACTIONAL_ID, producer, /* isCommit= */ true);
  }

  private Errors sendBatch(String topic) {
    TopicPartition partition = new TopicPartition(topic, 0);
    return client.callLeader(partition, createProduce(partition));
  }

  private ProduceRequestData createProduce(TopicPartition partition) {
    return createFirstProduce(
        TRANSACTIONAL_ID, producer, partition, new SimpleRecord(Topics.createValue(0, 0, 0)));
  }
}
