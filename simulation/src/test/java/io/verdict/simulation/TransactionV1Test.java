package io.verdict.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.server.partition.Partition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No delayed request of librdkafka joins or ends a later transaction, and no answer is wrong. */
class TransactionV1Test {
  private static final String TRANSACTIONAL_ID = "checkout";
  private static final String GROUP_ID = "billing";
  private static final TopicPartition PARTITION = new TopicPartition("payments", 0);
  private static final Duration DELAY = ofSeconds(30);

  private final Scenario scenario = Scenario.startCluster(3, 3, 1);
  private final BlockingKafkaClient client = new BlockingKafkaClient(scenario, /* isJava= */ false);
  private ProtocolV1Epoch epoch;
  private int nextSequence;

  @BeforeEach
  void commitFirstTransaction() {
    client.connections.usesProtocolV1 = true;
    scenario.performOperation(Topics.createOperation(PARTITION.topic(), 1));
    epoch = new ProtocolV1Epoch(TRANSACTIONAL_ID, client.initializeProducer(TRANSACTIONAL_ID));
    writeOffset(1);
    assertThat(commitTransaction()).isEqualTo(Errors.NONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayedCommitLeavesALaterTransactionOpen(boolean usesNewConnection) {
    writeRecord();
    if (usesNewConnection) {
      client.connections.closeConnections();
    }
    client.delayNextRequest(ApiKeys.END_TXN, DELAY);
    assertThat(commitTransaction()).isEqualTo(Errors.NONE);
    writeRecord();
    scenario.runFor(DELAY);

    assertThat(getPartition().getLastStableOffset()).isEqualTo(1);
    assertThat(abortTransaction()).isEqualTo(Errors.UNKNOWN_PRODUCER_ID);
  }

  @Test
  void repeatedCommitSucceedsAfterALostResponse() {
    writeRecord();
    commitTransaction();
    client.connections.closeConnections();

    assertThat(commitTransaction()).isEqualTo(Errors.NONE);
    writeRecord();
    assertThat(commitTransaction()).isEqualTo(Errors.NONE);
    scenario.waitUntil(ofSeconds(5), () -> getPartition().getLastStableOffset() == 2);
  }

  @Test
  void repeatedCommitDoesNotCountAsATransaction() {
    commitWithDelayedBatch();
    scenario.runFor(DELAY);
    client.connections.closeConnections();

    assertThat(commitTransaction()).isEqualTo(Errors.NONE);

    var latest =
        scenario
            .simulation
            .workload
            .resolvers
            .get(0)
            .admin
            .findLatestTransactionAsync(TRANSACTIONAL_ID);
    scenario.waitUntil(ofSeconds(10), latest::isDone);
    assertThat(latest.join().orElseThrow().transactionId().sequence()).isEqualTo(1);
  }

  @Test
  void delayedCommitWithoutItsOffsetsLeavesALaterTransactionOpen() {
    assertThat(callCoordinator(epoch.createAddOffsets(GROUP_ID))).isEqualTo(Errors.NONE);
    client.delayNextRequest(ApiKeys.END_TXN, DELAY);
    assertThat(commitTransaction()).isEqualTo(Errors.NONE);

    writeRecord();
    scenario.runFor(DELAY);

    assertThat(getPartition().getLastStableOffset()).isZero();
  }

  @Test
  void newInstanceFencesOneThatAbortsBetweenItsAttempts() {
    SimulatedNode broker = getLeader();
    var request =
        new InitProducerIdRequestData()
            .setTransactionalId(TRANSACTIONAL_ID)
            .setTransactionTimeoutMs(600_000);
    assertThat(client.callNode(broker, request)).isEqualTo(Errors.CONCURRENT_TRANSACTIONS);
    for (int abortCount = 0; abortCount < 3; abortCount++) {
      var bump =
          request.duplicate().setProducerId(epoch.producerId()).setProducerEpoch(epoch.epoch());
      var response =
          (InitProducerIdResponse)
              client.callCoordinator(CoordinatorType.TRANSACTION, TRANSACTIONAL_ID, bump);
      assertThat(response.error()).isEqualTo(Errors.NONE);
      epoch = new ProtocolV1Epoch(TRANSACTIONAL_ID, response.data());
    }

    assertThat(client.callNode(broker, request)).isEqualTo(Errors.NONE);
    assertThat(commitTransaction()).isEqualTo(Errors.PRODUCER_FENCED);
  }

  @Test
  void commitIsAbortedAfterATopicDeletion() {
    writeRecord();
    scenario.performOperation(new AdminOperation.DeleteTopic(PARTITION.topic()));

    assertThat(commitTransaction()).isEqualTo(Errors.UNKNOWN_PRODUCER_ID);
  }

  @Test
  void abortFailsAfterACommitWithALostResponse() {
    writeRecord();
    commitTransaction();
    client.connections.closeConnections();

    assertThat(abortTransaction()).isEqualTo(Errors.INVALID_TXN_STATE);
  }

  @Test
  void abortOfAnUnwrittenTransactionSucceedsOnANewConnection() {
    callCoordinator(epoch.createAddPartition(PARTITION));
    client.connections.closeConnections();

    assertThat(abortTransaction()).isEqualTo(Errors.UNKNOWN_PRODUCER_ID);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abortOfAnUnwrittenTransactionSucceedsAfterAnAddOnANewConnection(boolean addsOffsets) {
    client.connections.closeConnections();
    ApiMessage request =
        addsOffsets ? epoch.createAddOffsets(GROUP_ID) : epoch.createAddPartition(PARTITION);
    assertThat(callCoordinator(request)).isEqualTo(Errors.NONE);
    client.connections.closeConnections();

    assertThat(abortTransaction()).isEqualTo(Errors.UNKNOWN_PRODUCER_ID);
  }

  @Test
  void abortOfAnUnwrittenTransactionSucceedsOnANewConnectionWithFullControllers() {
    scenario.cluster.controllers.forEach(node -> node.disk.limitUsableBytes(64 << 20));
    scenario.runFor(ofSeconds(3));
    assertThat(callCoordinator(epoch.createAddPartition(PARTITION))).isEqualTo(Errors.NONE);
    assertThat(sendBatch(nextSequence)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    client.connections.closeConnections();

    assertThat(abortTransaction()).isEqualTo(Errors.UNKNOWN_PRODUCER_ID);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abortSucceedsAfterAnAddRequestWithoutAQuorum(boolean addsOffsets) {
    callWithoutQuorum(
        addsOffsets ? epoch.createAddOffsets(GROUP_ID) : epoch.createAddPartition(PARTITION));

    assertThat(abortTransaction()).isEqualTo(Errors.UNKNOWN_PRODUCER_ID);
  }

  @Test
  void abortFailsAfterAnAddRequestWithoutAQuorumAndACommitWithALostResponse() {
    callWithoutQuorum(epoch.createAddPartition(PARTITION));
    writeRecord();
    assertThat(commitTransaction()).isEqualTo(Errors.NONE);
    client.connections.closeConnections();

    assertThat(abortTransaction()).isEqualTo(Errors.INVALID_TXN_STATE);
  }

  @Test
  void abortFailsAfterADelayedRepetitionOfAnAddAndACommitWithALostResponse() {
    client.connections.closeConnections();
    AtomicInteger addCount = new AtomicInteger();
    client.connections.requestDelay =
        apiKey ->
            apiKey == ApiKeys.ADD_PARTITIONS_TO_TXN && addCount.incrementAndGet() == 2
                ? DELAY
                : Duration.ZERO;
    writeRecord();
    commitTransaction();
    client.connections.closeConnections();
    scenario.runFor(DELAY);

    assertThat(abortTransaction()).isEqualTo(Errors.INVALID_TXN_STATE);
  }

  /** Both may have been in flight together, before a commit whose response was lost. */
  @Test
  void abortFailsAfterOneAddRequestOfEachKindOnANewConnection() {
    client.connections.closeConnections();
    client.callNode(getLeader(), epoch.createAddPartition(PARTITION));
    client.callNode(getLeader(), epoch.createAddOffsets(GROUP_ID));

    assertThat(abortTransaction()).isEqualTo(Errors.INVALID_TXN_STATE);
  }

  @Test
  void abortFailsAfterADelayedAddAndACommitWithALostResponse() {
    client.delayNextRequest(ApiKeys.ADD_PARTITIONS_TO_TXN, DELAY);
    writeRecord();
    commitTransaction();
    client.connections.closeConnections();
    scenario.runFor(DELAY);

    assertThat(abortTransaction()).isEqualTo(Errors.INVALID_TXN_STATE);
  }

  /** The cluster has received the same requests as after a commit whose response was lost. */
  @Test
  void abortAfterALostAddRequestIsFatalAndANewProducerContinues() {
    client.connections.closeConnections();
    assertThat(abortTransaction()).isEqualTo(Errors.INVALID_TXN_STATE);

    OutcomeClients clients = new OutcomeClients(scenario);
    assertThat(clients.waitFor(clients.admin.findLatestTransactionAsync(TRANSACTIONAL_ID)))
        .as("the previous transaction, so the one in doubt wrote nothing")
        .hasValueSatisfying(handle -> assertThat(handle.transactionId().sequence()).isZero());
    epoch = new ProtocolV1Epoch(TRANSACTIONAL_ID, client.initializeProducer(TRANSACTIONAL_ID));
    writeRecord();
    assertThat(commitTransaction()).isEqualTo(Errors.NONE);
  }

  @Test
  void abortOfAWrittenTransactionSucceedsOnEveryConnection() {
    writeRecord();
    client.connections.closeConnections();
    assertThat(abortTransaction()).isEqualTo(Errors.UNKNOWN_PRODUCER_ID);
    client.connections.closeConnections();
    assertThat(abortTransaction()).isEqualTo(Errors.UNKNOWN_PRODUCER_ID);
  }

  @Test
  void repeatedCommitIsNotAbortableAfterFencing() {
    writeRecord();
    commitTransaction();
    client.connections.closeConnections();
    client.initializeProducer(TRANSACTIONAL_ID);

    assertThat(commitTransaction()).isEqualTo(Errors.PRODUCER_FENCED);
    assertThat(abortTransaction()).isEqualTo(Errors.PRODUCER_FENCED);
  }

  @Test
  void delayedBatchOfAnAbortedTransactionIsNotWritten() {
    writeRecord();
    client.delayNextRequest(ApiKeys.PRODUCE, DELAY);
    assertThat(sendBatch(nextSequence)).isEqualTo(Errors.NETWORK_EXCEPTION);
    assertThat(abortTransaction()).isEqualTo(Errors.UNKNOWN_PRODUCER_ID);
    scenario.runFor(DELAY);

    assertThat(getPartition().getLogEndOffset()).isEqualTo(1);
    client.connections.closeConnections();
    assertThat(commitTransaction()).isEqualTo(Errors.UNKNOWN_PRODUCER_ID);
  }

  @Test
  void delayedBatchOfACommittedTransactionIsADuplicate() {
    commitWithDelayedBatch();
    writeRecord();
    scenario.runFor(DELAY);

    assertThat(getPartition().getLogEndOffset()).isEqualTo(2);
  }

  @Test
  void delayedBatchDoesNotReachARecreatedTopic() {
    SimulatedNode leader = getLeader();
    commitWithDelayedBatch();
    do {
      scenario.performOperation(new AdminOperation.DeleteTopic(PARTITION.topic()));
      scenario.performOperation(Topics.createOperation(PARTITION.topic(), 1));
    } while (!leader.equals(getLeader()));
    scenario.runFor(DELAY);

    assertThat(getPartition().getLogEndOffset()).isZero();
    client.connections.closeConnections();
    assertThat(sendBatch(nextSequence))
        .as("the gap is abortable")
        .isEqualTo(Errors.UNKNOWN_PRODUCER_ID);
  }

  @Test
  void delayedOffsetDoesNotJoinALaterTransaction() {
    client.delayNextRequest(ApiKeys.TXN_OFFSET_COMMIT, DELAY);
    writeOffset(2);
    commitTransaction();
    writeOffset(3);
    scenario.runFor(DELAY);
    assertThat(commitTransaction()).isEqualTo(Errors.NONE);

    assertThat(
            KafkaRequests.getCommittedOffset(
                client.callCoordinator(
                    CoordinatorType.GROUP, GROUP_ID, KafkaRequests.createOffsetFetch(GROUP_ID))))
        .isEqualTo(3);
  }

  /** The count exceeds a page of outcomes, whose last decision is read from the store. */
  @Test
  void needsNoRepetitionWhileItsConnectionsLast() {
    Supplier<Map<String, Long>> errorCounts =
        () ->
            Map.copyOf(
                Maps.filterKeys(
                    scenario.context.getCounters(),
                    name -> name.startsWith("kafka ") && !name.endsWith(" NONE")));
    Map<String, Long> expected = errorCounts.get();
    for (int offset = 2; offset < 1_100; offset++) {
      writeOffset(offset);
      assertThat(commitTransaction()).isEqualTo(Errors.NONE);
    }

    assertThat(errorCounts.get()).isEqualTo(expected);
  }

  @Test
  void listsAFailedBrokerOnlyWithTopics() {
    SimulatedNode failed = scenario.cluster.brokers.get(0);
    failed.killProcess();
    scenario.runFor(ofSeconds(5));
    assertThat(scenario.cluster.getMetadata().getBroker(failed.getNodeId()).alive()).isFalse();

    assertThat(listBrokerIds(List.of(PARTITION.topic()))).contains(failed.getNodeId());
    assertThat(listBrokerIds(List.of())).doesNotContain(failed.getNodeId());
  }

  private Set<Integer> listBrokerIds(List<String> topics) {
    var request =
        new MetadataRequestData().setTopics(MetadataRequest.convertToMetadataRequestTopic(topics));
    return ((MetadataResponse) client.callCoordinator(CoordinatorType.GROUP, GROUP_ID, request))
        .brokersById()
        .keySet();
  }

  /** Sends {@code request} while all controllers are down, and then reconnects. */
  private void callWithoutQuorum(ApiMessage request) {
    scenario.cluster.controllers.forEach(SimulatedNode::killProcess);
    List<Errors> errors = new ArrayList<>();
    client.connections.sendToCoordinator(
        CoordinatorType.TRANSACTION,
        TRANSACTIONAL_ID,
        request,
        (error, response) -> errors.add(error));
    scenario.runFor(DELAY);
    assertThat(errors).hasSize(1).doesNotContain(Errors.NONE);
    client.connections.closeConnections();
    scenario.cluster.controllers.forEach(SimulatedNode::startProcess);
  }

  private void commitWithDelayedBatch() {
    client.connections.closeConnections();
    client.delayNextRequest(ApiKeys.PRODUCE, DELAY);
    assertThat(sendBatch(nextSequence)).isEqualTo(Errors.NETWORK_EXCEPTION);
    writeRecord();
    assertThat(commitTransaction()).isEqualTo(Errors.NONE);
  }

  private void writeRecord() {
    assertThat(callCoordinator(epoch.createAddPartition(PARTITION))).isEqualTo(Errors.NONE);
    assertThat(sendBatch(nextSequence++)).isEqualTo(Errors.NONE);
  }

  private Errors sendBatch(int sequence) {
    return client.callNode(
        getLeader(),
        epoch.createProduce(PARTITION, sequence, new SimpleRecord(new byte[1], new byte[1])));
  }

  private void writeOffset(long offset) {
    assertThat(callCoordinator(epoch.createAddOffsets(GROUP_ID))).isEqualTo(Errors.NONE);
    assertThat(
            KafkaRequests.getError(
                client.callCoordinator(
                    CoordinatorType.GROUP, GROUP_ID, epoch.createOffsetCommit(GROUP_ID, offset))))
        .isEqualTo(Errors.NONE);
  }

  private Errors commitTransaction() {
    return callCoordinator(epoch.createEndTxn(/* isCommit= */ true));
  }

  private Errors abortTransaction() {
    return callCoordinator(epoch.createEndTxn(/* isCommit= */ false));
  }

  private Errors callCoordinator(ApiMessage request) {
    return KafkaRequests.getError(
        client.callCoordinator(CoordinatorType.TRANSACTION, TRANSACTIONAL_ID, request));
  }

  private int getGroupId() {
    return scenario.cluster.getMetadata().getTopic(PARTITION.topic()).groupIds()[0];
  }

  private SimulatedNode getLeader() {
    return scenario.cluster.findLeader(getGroupId());
  }

  private Partition getPartition() {
    return getLeader().findPartition(getGroupId());
  }
}
