package io.verdict.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.message.CoordinatorMessage.InquireOutcome;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.server.coordinator.CoordinatorConfig;
import io.verdict.server.node.ComponentConfigs;
import io.verdict.server.wal.StorageConfig;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.time.Duration;
import java.util.function.IntPredicate;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A shard knows a stock producer's transaction from its log, not from the partitions' inquiries.
 */
class RegisteredTransactionTest {
  private static final String TRANSACTIONAL_ID = "checkpoint";
  private static final TopicPartition WRITTEN = new TopicPartition(Topics.PERMANENT.get(0), 0);
  private static final TopicPartition UNWRITTEN = new TopicPartition(Topics.PERMANENT.get(1), 0);
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);
  private static final int MAX_OPEN_PRODUCERS = 20;

  private final Scenario scenario = Scenario.startCluster(createPlan());
  private BlockingKafkaClient client = new BlockingKafkaClient(scenario, /* isJava= */ true);
  private InitProducerIdResponseData producer = client.initializeProducer(TRANSACTIONAL_ID);

  @BeforeEach
  void beginTransaction() {
    assertThat(sendBatch(WRITTEN, 0)).isEqualTo(Errors.NONE);
  }

  @Test
  void commitsAfterAnElectionWithoutAnyInquiry() {
    forgetInquiries();

    assertThat(commitTransaction()).isEqualTo(Errors.NONE);
  }

  @Test
  void outlastsTheIdleTimeoutWithoutAnyInquiry() {
    forgetInquiries();
    scenario.runFor(IDLE_TIMEOUT.multipliedBy(2));
    allowInquiries();

    assertThat(commitTransaction()).isEqualTo(Errors.NONE);
  }

  @Test
  void outlastsAnOutageBeyondItsOwnTimeout() {
    scenario.cluster.brokers.forEach(SimulatedNode::killProcess);
    scenario.runFor(Duration.ofMinutes(13));
    scenario.cluster.brokers.forEach(SimulatedNode::startProcess);

    assertThat(commitTransaction()).isEqualTo(Errors.NONE);
  }

  @Test
  void outlastsTheProducerLimitWithoutAnyInquiry() {
    forgetInquiries();
    for (int number = 0; number < 3 * MAX_OPEN_PRODUCERS; number++) {
      client.initializeProducer("single-use-" + number);
    }
    allowInquiries();

    assertThat(commitTransaction()).isEqualTo(Errors.NONE);
  }

  @Test
  void abortsAfterATopicDeletionThatNoPartitionReports() {
    assertThat(sendBatch(UNWRITTEN, 0)).isEqualTo(Errors.NONE);
    int deletedGroupId = getGroupId(UNWRITTEN);
    forgetInquiries();
    scenario.performOperation(new AdminOperation.DeleteTopic(UNWRITTEN.topic()));
    dropInquiries(groupId -> groupId == deletedGroupId);

    assertThat(commitTransaction()).isEqualTo(Errors.TRANSACTION_ABORTABLE);
  }

  @Test
  void refusesNewBatchesAfterItsCommit() {
    assertThat(commitTransaction()).isEqualTo(Errors.NONE);

    assertThat(sendBatch(WRITTEN, 0)).as("a duplicate").isEqualTo(Errors.NONE);
    checkRefusals(Errors.INVALID_PRODUCER_ID_MAPPING);
    client.initializeProducer(TRANSACTIONAL_ID);
    checkRefusals(Errors.INVALID_PRODUCER_ID_MAPPING);
  }

  @Test
  void refusesNewBatchesAfterFencing() {
    client.initializeProducer(TRANSACTIONAL_ID);

    checkRefusals(Errors.TRANSACTION_ABORTABLE);
  }

  @Test
  void connectSourceKeepsItsIdleEpoch() {
    openConnectProducer();
    scenario.runFor(IDLE_TIMEOUT.multipliedBy(3));

    assertThat(sendBatch(WRITTEN, 0)).isEqualTo(Errors.NONE);
    assertThat(commitTransaction()).isEqualTo(Errors.NONE);
  }

  @Test
  void connectSourceRetriesWithoutAQuorum() {
    openConnectProducer();
    assertThat(sendBatch(WRITTEN, 0)).isEqualTo(Errors.NONE);
    scenario.cluster.controllers.forEach(SimulatedNode::killProcess);
    scenario.runFor(ofSeconds(5));
    scenario.cluster.controllers.forEach(SimulatedNode::startProcess);

    assertThat(sendBatch(WRITTEN, 1)).isEqualTo(Errors.NONE);
    assertThat(commitTransaction()).isEqualTo(Errors.NONE);
  }

  private void openConnectProducer() {
    client = new BlockingKafkaClient(scenario, /* isJava= */ true, "connector-producer-source-0");
    producer = client.initializeProducer(TRANSACTIONAL_ID);
  }

  private void checkRefusals(Errors expected) {
    assertThat(sendBatch(WRITTEN, 1)).isEqualTo(expected);
    assertThat(sendBatch(UNWRITTEN, 0)).isEqualTo(expected);
    assertThat(getLogEndOffset(WRITTEN)).isEqualTo(1);
    assertThat(getLogEndOffset(UNWRITTEN)).isZero();
  }

  /** Restarts the controllers, for which the partitions are then offline. */
  private void forgetInquiries() {
    dropInquiries(groupId -> true);
    scenario.cluster.controllers.forEach(SimulatedNode::killProcess);
    scenario.cluster.controllers.forEach(SimulatedNode::startProcess);
    scenario.runFor(ofSeconds(5));
  }

  private void allowInquiries() {
    dropInquiries(groupId -> false);
  }

  private void dropInquiries(IntPredicate isDropped) {
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            message instanceof InquireOutcome inquiry && isDropped.test(inquiry.groupId())
                ? SimulatedNetwork.Interceptor.DROP
                : 0);
  }

  private Errors commitTransaction() {
    return client.endTransaction(TRANSACTIONAL_ID, producer, /* isCommit= */ true);
  }

  private Errors sendBatch(TopicPartition partition, int sequence) {
    MemoryRecords records =
        MemoryRecords.withTransactionalRecords(
            Compression.NONE,
            producer.producerId(),
            producer.producerEpoch(),
            sequence,
            new SimpleRecord(Topics.createValue(0, 0, sequence)));
    return client.callLeader(
        partition, KafkaRequests.createProduce(TRANSACTIONAL_ID, partition, records));
  }

  private int getGroupId(TopicPartition partition) {
    return scenario.cluster.getMetadata().getTopic(partition.topic()).groupIds()[0];
  }

  private long getLogEndOffset(TopicPartition partition) {
    int groupId = getGroupId(partition);
    return scenario.cluster.findLeader(groupId).findPartition(groupId).getLogEndOffset();
  }

  private static ClusterPlan createPlan() {
    ComponentConfigs defaults = ClusterPlan.createDefault(3, 3, 1).components();
    CoordinatorConfig coordinator = defaults.coordinator();
    CoordinatorConfig limited =
        new CoordinatorConfig(
            coordinator.keyRetention(),
            coordinator.resolveWindow(),
            IDLE_TIMEOUT,
            MAX_OPEN_PRODUCERS,
            coordinator.maxPendingRequests(),
            coordinator.logRetentionBytes());
    return new ClusterPlan(
        3,
        3,
        0,
        3,
        1,
        new ComponentConfigs(
            StorageConfig.TINY,
            defaults.raft(),
            defaults.controller(),
            limited,
            defaults.broker()));
  }
}
