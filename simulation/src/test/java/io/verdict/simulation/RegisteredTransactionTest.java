package io.verdict.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.ControllerMessage.MetadataUpdate;
import io.verdict.protocol.message.CoordinatorMessage.EpochsPropagated;
import io.verdict.protocol.message.CoordinatorMessage.InquireOutcome;
import io.verdict.protocol.message.CoordinatorMessage.MarkDeletions;
import io.verdict.protocol.message.CoordinatorMessage.RegistrationResult;
import io.verdict.protocol.message.RaftMessage;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.server.coordinator.CoordinatorConfig;
import io.verdict.server.kafka.transaction.KafkaProducerId;
import io.verdict.server.node.ComponentConfigs;
import io.verdict.server.wal.StorageConfig;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/**
 * A shard knows a stock producer's transaction from its log, not from the partitions' inquiries.
 */
@Execution(ExecutionMode.CONCURRENT)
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
  void timesOutIfNoPartitionEnforcesItsTimeout() {
    forgetInquiries();

    scenario.runFor(Duration.ofMinutes(10).plusSeconds(10));

    assertThat(sendBatch(UNWRITTEN, 0)).isEqualTo(Errors.TRANSACTION_ABORTABLE);
  }

  @Test
  void timesOutAfterItsOnlyTopicIsDeleted() {
    scenario.runFor(Duration.ofMinutes(5));
    scenario.performOperation(new AdminOperation.DeleteTopic(WRITTEN.topic()));
    scenario.runFor(Duration.ofMinutes(5).plusSeconds(10));

    assertThat(sendBatch(UNWRITTEN, 0)).isEqualTo(Errors.TRANSACTION_ABORTABLE);
  }

  @Test
  void staysOpenUntilItsTimeoutAfterItsOnlyTopicIsDeleted() {
    scenario.performOperation(new AdminOperation.DeleteTopic(WRITTEN.topic()));
    scenario.runFor(Duration.ofMinutes(9));

    assertThat(sendBatch(UNWRITTEN, 0)).isEqualTo(Errors.NONE);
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
  void batchAfterItsCommitIsNotAbortableAfterFencing() {
    assertThat(commitTransaction()).isEqualTo(Errors.NONE);
    InitProducerIdResponseData fenced = producer;
    producer = client.initializeProducer(TRANSACTIONAL_ID);
    assertThat(sendBatch(WRITTEN, 0)).isEqualTo(Errors.NONE);
    producer = fenced;

    assertThat(sendBatch(WRITTEN, 1)).isEqualTo(Errors.INVALID_PRODUCER_ID_MAPPING);
    assertThat(commitTransaction()).isEqualTo(Errors.NONE);
    assertThat(getLogEndOffset(WRITTEN)).isEqualTo(2);
  }

  @Test
  void batchAfterItsCommitIsNotAbortableWithoutAQuorum() {
    assertThat(commitTransaction()).isEqualTo(Errors.NONE);

    assertThat(sendBatchWithoutQuorum()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  /** The partition sees an open transaction, so only a successful abort proves an abort. */
  @Test
  void abortFailsAfterAnAbortableBatchBehindACommitThatItsPartitionMissed() {
    forgetInquiries();
    assertThat(commitTransaction()).isEqualTo(Errors.NONE);
    assertThat(sendBatchWithoutQuorum()).isEqualTo(Errors.TRANSACTION_ABORTABLE);

    scenario.cluster.controllers.forEach(SimulatedNode::startProcess);

    assertThat(client.endTransaction(TRANSACTIONAL_ID, producer, /* isCommit= */ false))
        .isEqualTo(Errors.INVALID_TXN_STATE);
  }

  @Test
  void batchOfAnOpenTransactionIsAbortableWithoutAQuorum() {
    assertThat(sendBatchWithoutQuorum()).isEqualTo(Errors.TRANSACTION_ABORTABLE);
  }

  @Test
  void batchOfAnAbortedTransactionIsAbortableWithoutAQuorum() {
    assertThat(client.endTransaction(TRANSACTIONAL_ID, producer, /* isCommit= */ false))
        .isEqualTo(Errors.NONE);
    scenario.runFor(ofSeconds(5));

    assertThat(sendBatchWithoutQuorum()).isEqualTo(Errors.TRANSACTION_ABORTABLE);
  }

  @ParameterizedTest
  @CsvSource({
    "max.message.bytes, 1024, MESSAGE_TOO_LARGE",
    "cleanup.policy, compact, INVALID_RECORD"
  })
  void invalidBatchIsAbortableOnlyBeforeItsCommit(String name, String value, Errors expected) {
    scenario.performOperation(
        new AdminOperation.ConfigureTopic(WRITTEN.topic(), Map.of(name, value), List.of()));

    assertThat(client.callLeader(WRITTEN, createProduce(WRITTEN, 1, new byte[2_000])))
        .isEqualTo(expected);
    assertThat(commitTransaction()).isEqualTo(Errors.NONE);
    assertThat(client.callLeader(WRITTEN, createProduce(WRITTEN, 1, new byte[2_000])))
        .isEqualTo(Errors.INVALID_PRODUCER_ID_MAPPING);
  }

  @ParameterizedTest
  @CsvSource({"max.message.bytes, 1024", "cleanup.policy, compact"})
  void retryIsExemptFromAChangedSetting(String name, String value) {
    assertThat(client.callLeader(WRITTEN, createProduce(WRITTEN, 1, new byte[2_000])))
        .isEqualTo(Errors.NONE);
    scenario.performOperation(
        new AdminOperation.ConfigureTopic(WRITTEN.topic(), Map.of(name, value), List.of()));

    assertThat(client.callLeader(WRITTEN, createProduce(WRITTEN, 1, new byte[2_000])))
        .isEqualTo(Errors.NONE);
    assertThat(getLogEndOffset(WRITTEN)).isEqualTo(2);
  }

  /** The client has abandoned the copy, so it has not seen the error and still commits. */
  @Test
  void commitsAfterADelayedCopyOfABatchWasRefused() {
    assertThat(sendBatch(WRITTEN, 1)).isEqualTo(Errors.NONE);
    SimulatedNode leader = scenario.cluster.findLeader(getGroupId(WRITTEN));
    SimulatedNode follower =
        scenario.cluster.brokers.stream().filter(node -> node != leader).findFirst().orElseThrow();
    List<SimulatedNode> stoppedBrokers =
        scenario.cluster.brokers.stream().filter(node -> node != follower).toList();
    stoppedBrokers.forEach(SimulatedNode::killProcess);
    scenario.runFor(ofSeconds(10));

    assertThat(client.callNode(follower, createProduce(WRITTEN, 1)))
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    stoppedBrokers.forEach(SimulatedNode::startProcess);

    assertThat(commitTransaction()).isEqualTo(Errors.NONE);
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

  @Test
  @ExpectedToFail(
      value = "flink-taskmanager-exits-on-refusal: no request identifies Flink's writer",
      withExceptions = MultipleFailuresError.class)
  void flinkWriterRetriesWithoutAQuorum() {
    client = new BlockingKafkaClient(scenario, /* isJava= */ true, "producer-sink-0-1");

    var actual = sendBatchWithoutQuorum();
    assertAll(() -> assertThat(actual).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER));
  }

  @Test
  void offsetsWithoutRecordsOutlastAnOutage() {
    assertThat(commitTransaction()).isEqualTo(Errors.NONE);
    producer = client.initializeProducer(TRANSACTIONAL_ID);
    var topic =
        new TxnOffsetCommitRequestTopic()
            .setName(WRITTEN.topic())
            .setPartitions(List.of(new TxnOffsetCommitRequestPartition().setCommittedOffset(1)));
    var request =
        new TxnOffsetCommitRequestData()
            .setTransactionalId(TRANSACTIONAL_ID)
            .setProducerId(producer.producerId())
            .setProducerEpoch(producer.producerEpoch())
            .setGroupId("filter")
            .setTopics(List.of(topic));
    assertThat(
            KafkaRequests.getError(
                client.callCoordinator(CoordinatorType.GROUP, "filter", request)))
        .isEqualTo(Errors.NONE);

    scenario.cluster.brokers.forEach(SimulatedNode::killProcess);
    scenario.runFor(IDLE_TIMEOUT.multipliedBy(4));
    scenario.cluster.brokers.forEach(SimulatedNode::startProcess);

    assertThat(commitTransaction()).as("the commit after the outage").isEqualTo(Errors.NONE);
  }

  @Test
  void batchThatIsAppendedAfterItsAbortIsInvisibleAndBlocksNoReader() {
    scenario.simulation.setInterceptor(
        (source, target, message) -> {
          if (message instanceof RegistrationResult) {
            scenario.simulation.setInterceptor((from, to, later) -> 0);
            return Duration.ofMillis(200).toNanos();
          }
          return 0;
        });
    client.connections.sendToNode(
        scenario.cluster.findLeader(getGroupId(UNWRITTEN)).getNodeId(),
        createProduce(UNWRITTEN, 0),
        (error, response) -> {});
    scenario.runFor(Duration.ofMillis(50));
    OutcomeClients clients = new OutcomeClients(scenario);
    // The new epoch aborts the transaction. The open returns later, once its gateway has leases.
    List<Long> endOffsetsAfterAbort = new ArrayList<>();
    scenario.simulation.setInterceptor(
        (source, target, message) -> {
          if (message instanceof EpochsPropagated) {
            endOffsetsAfterAbort.add(getLogEndOffset(UNWRITTEN));
          }
          return 0;
        });
    clients.openProducer(TRANSACTIONAL_ID);
    assertThat(endOffsetsAfterAbort).as("at the abort").containsOnly(0L);
    scenario.runFor(ofSeconds(5));

    int groupId = getGroupId(UNWRITTEN);
    assertThat(scenario.cluster.findLeader(groupId).findPartition(groupId).getLastStableOffset())
        .isEqualTo(1);
    assertThat(clients.countRecords(groupId)).isZero();
  }

  @Test
  void abortsAfterATopicDeletionThatItsShardHasNotApplied() {
    assertThat(sendBatch(UNWRITTEN, 0)).isEqualTo(Errors.NONE);
    int shard = KafkaProducerId.decodeId(producer.producerId()).toTransactionId(0, 3).shard();
    String shardHost = scenario.cluster.findLeader(GroupIds.getShardGroupId(shard)).getHost();
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            message instanceof InquireOutcome
                    || (target.equals(shardHost)
                        && (message instanceof MetadataUpdate
                            || (message instanceof RaftMessage.Append append
                                && append.groupId() == GroupIds.METADATA)))
                ? SimulatedNetwork.Interceptor.DROP
                : 0);
    scenario.performOperation(new AdminOperation.DeleteTopic(UNWRITTEN.topic()));

    assertThat(commitTransaction()).isEqualTo(Errors.TRANSACTION_ABORTABLE);
  }

  @Test
  void abortsAfterAWriteToATopicWhoseDeletionNoNodeHasApplied() {
    List<String> nodeHosts = scenario.cluster.nodes.stream().map(SimulatedNode::getHost).toList();
    SimulatedNode leader = scenario.cluster.findLeader(getGroupId(UNWRITTEN));
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            message instanceof MetadataUpdate && nodeHosts.contains(target)
                ? SimulatedNetwork.Interceptor.DROP
                : 0);
    scenario.performOperation(new AdminOperation.DeleteTopic(UNWRITTEN.topic()));

    assertThat(List.of(client.callNode(leader, createProduce(UNWRITTEN, 0)), commitTransaction()))
        .isNotEqualTo(List.of(Errors.NONE, Errors.NONE));
  }

  @Test
  void acknowledgesATopicDeletionAfterItsShardElectsAnotherLeader() {
    int shard = KafkaProducerId.decodeId(producer.producerId()).toTransactionId(0, 3).shard();
    SimulatedNode shardLeader = scenario.cluster.findLeader(GroupIds.getShardGroupId(shard));
    scenario.simulation.setInterceptor(
        (source, target, message) -> {
          if (message instanceof MarkDeletions && shardLeader.isAlive()) {
            shardLeader.killProcess();
          }
          return 0;
        });

    scenario.performOperation(new AdminOperation.DeleteTopic(WRITTEN.topic()));

    assertThat(shardLeader.isAlive()).isFalse();
    assertThat(commitTransaction()).isEqualTo(Errors.TRANSACTION_ABORTABLE);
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
    return client.callLeader(partition, createProduce(partition, sequence));
  }

  private Errors sendBatchWithoutQuorum() {
    SimulatedNode leader = scenario.cluster.findLeader(getGroupId(WRITTEN));
    scenario.cluster.controllers.forEach(SimulatedNode::killProcess);
    scenario.runFor(ofSeconds(5));
    return client.callNode(leader, createProduce(WRITTEN, 1));
  }

  private ProduceRequestData createProduce(TopicPartition partition, int sequence) {
    return createProduce(partition, sequence, Topics.createValue(0, 0, sequence));
  }

  private ProduceRequestData createProduce(TopicPartition partition, int sequence, byte[] value) {
    MemoryRecords records =
        MemoryRecords.withTransactionalRecords(
            Compression.NONE,
            producer.producerId(),
            producer.producerEpoch(),
            sequence,
            new SimpleRecord(value));
    return KafkaRequests.createProduce(TRANSACTIONAL_ID, partition, records);
  }

  private int getGroupId(TopicPartition partition) {
    return scenario.cluster.getMetadata().getTopic(partition.topic()).groupIds()[0];
  }

  private long getLogEndOffset(TopicPartition partition) {
    int groupId = getGroupId(partition);
    return scenario.cluster.findLeader(groupId).findPartition(groupId).getLogEndOffset();
  }

  private static ClusterPlan createPlan() {
    ClusterPlan plan = ClusterPlan.createDefault(3, 3, 1);
    ComponentConfigs defaults = plan.components();
    CoordinatorConfig coordinator = defaults.coordinator();
    CoordinatorConfig limited =
        new CoordinatorConfig(
            coordinator.keyRetention(),
            coordinator.resolveWindow(),
            IDLE_TIMEOUT,
            MAX_OPEN_PRODUCERS,
            coordinator.maxPendingRequests(),
            coordinator.logRetentionBytes());
    return plan.withComponents(defaults.withStorage(StorageConfig.TINY).withCoordinator(limited));
  }
}
