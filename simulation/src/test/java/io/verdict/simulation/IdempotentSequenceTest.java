package io.verdict.simulation;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.server.node.ComponentConfigs;
import io.verdict.server.partition.BrokerConfig;
import io.verdict.server.partition.Partition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ProduceResponse;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No answer makes idempotent librdkafka lose a batch, or write it again under a new epoch. */
@Execution(ExecutionMode.CONCURRENT)
class IdempotentSequenceTest {
  private static final TopicPartition PARTITION = new TopicPartition("payments", 0);

  private Scenario scenario = Scenario.startCluster(createPlan());
  private BlockingKafkaClient client = new BlockingKafkaClient(scenario, /* isJava= */ false);
  private int groupId;
  private long producerId = 5;
  private SimpleRecord record = new SimpleRecord(1, new byte[2_000]);

  @BeforeEach
  void createTopic() {
    scenario.performOperation(Topics.createOperation(PARTITION.topic(), 1));
    groupId = scenario.cluster.getMetadata().getTopic(PARTITION.topic()).groupIds()[0];
  }

  @Test
  void gapBehindARefusedBatchIsRetriable() {
    SimulatedNode leader = refuseBatchAndChangeLeader(0);

    assertThat(sendBatch(leader, 1)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(sendBatch(leader, 2)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(sendBatch(leader, 1))
        .as("a gap before the oldest batch")
        .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  /** librdkafka can send a batch to a new leader before it has requeued the preceding one. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void gapInTheFirstBatchOnAConnectionIsRetriable(int missingSequence) {
    SimulatedNode previous = getLeader();
    if (missingSequence > 0) {
      assertThat(sendBatch(previous, 0)).isEqualTo(Errors.NONE);
    }
    previous.killProcess();
    SimulatedNode leader = awaitSuccessor(previous);

    assertThat(sendBatch(leader, missingSequence + 1)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(sendBatch(leader, missingSequence)).isEqualTo(Errors.NONE);
    assertThat(sendBatch(leader, missingSequence + 1)).isEqualTo(Errors.NONE);
    assertThat(getLeader().findPartition(groupId).getLogEndOffset()).isEqualTo(missingSequence + 2);
  }

  @Test
  void gapIsReportedOnlyIfTheClientResendsFromTheSameBatch() {
    assertThat(sendBatch(getLeader(), 3)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(sendBatch(getLeader(), 2)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(sendBatch(getLeader(), 3)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(sendBatch(getLeader(), 2)).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  @Test
  void javaClientGetsAGapAtOnce() {
    client = new BlockingKafkaClient(scenario, /* isJava= */ true, "java");

    assertThat(sendBatch(getLeader(), 1)).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  @ParameterizedTest
  @CsvSource({"5, 1", "6, 0"})
  void unknownProducerDoesNotOvertakeItsRefusedBatch(long unknownId, int sequence) {
    assertThat(sendBatch(getLeader(), 0)).isEqualTo(Errors.NONE);
    addOtherProducers();
    scenario.runFor(ofSeconds(150));
    producerId = unknownId;
    SimulatedNode leader = refuseBatchAndChangeLeader(sequence);

    checkBatchesAreStoredInOrder(leader, sequence);
  }

  /** librdkafka takes a batch's success as the acknowledgement of all lower sequences. */
  @ParameterizedTest
  @CsvSource({"5, 1", "6, 0"})
  void unknownProducerDoesNotOvertakeItsBatchToThePreviousLeader(long unknownId, int sequence) {
    writeBatchAndExpireProducer();
    producerId = unknownId;
    SimulatedNode previous = getLeader();
    previous.killProcess();

    checkBatchesAreStoredInOrder(awaitSuccessor(previous), sequence);
  }

  @Test
  void unknownProducerDoesNotOvertakeAgainAfterTheLeaderReturns() {
    writeBatchAndExpireProducer();
    producerId = 6;
    SimulatedNode leader = getLeader();
    assertThat(sendBatch(leader, 1)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);

    leader.getProcess().pauseFor(ofSeconds(10));
    awaitSuccessor(leader);
    scenario.runFor(ofSeconds(10));
    scenario.waitUntil(ofSeconds(150), () -> leader.equals(getLeader()));
    scenario.runFor(ofSeconds(1));

    checkBatchesAreStoredInOrder(leader, 0);
  }

  /** Sends {@code sequence + 1} before {@code sequence}, for a producer that the leader lacks. */
  private void checkBatchesAreStoredInOrder(SimulatedNode leader, int sequence) {
    assertThat(sendBatch(leader, sequence + 1)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    if (sequence > 0) {
      assertThat(sendBatch(leader, sequence)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
      assertThat(sendBatch(leader, sequence + 1)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    }
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(sendBatch(leader, sequence)).isEqualTo(Errors.NONE);
      assertThat(sendBatch(leader, sequence + 1)).isEqualTo(Errors.NONE);
      assertThat(leader.findPartition(groupId).getLogEndOffset()).isEqualTo(23);
    }
  }

  @Test
  void retryOfAForgottenProducerIsWrittenOnce() {
    checkRetryAfterExpirationTime();
  }

  @Test
  void retryOfAForgottenProducerAmongManyIsWrittenOnce() {
    addOtherProducers();
    checkRetryAfterExpirationTime();
  }

  @Test
  void retryOfAForgottenProducerIsWrittenOnceAfterAFutureTimestamp() {
    producerId = 6;
    for (int sequence = 0; sequence < 25; sequence++) {
      record = new SimpleRecord(sequence == 0 ? 1_000 : sequence, new byte[900_000]);
      assertThat(sendBatch(getLeader(), sequence)).isEqualTo(Errors.NONE);
    }
    producerId = 5;
    record = new SimpleRecord(30, new byte[1]);
    addOtherProducers();
    checkRetryAfterExpirationTime();
  }

  @Test
  void retryOfAForgottenProducerIsWrittenOnceAfterALargeBatchWithAFutureTimestamp() {
    producerId = 6;
    for (int sequence = 0; sequence < 69; sequence++) {
      boolean isOutlier = sequence >= 44 && sequence <= 46;
      record = new SimpleRecord(isOutlier ? 1_000 : 1, new byte[sequence < 44 ? 1 : 900_000]);
      assertThat(sendBatch(getLeader(), sequence)).isEqualTo(Errors.NONE);
    }
    producerId = 5;
    record = new SimpleRecord(30, new byte[1]);
    addOtherProducers();
    checkRetryAfterExpirationTime();
  }

  @Test
  void retryOfAForgottenProducerWithAFutureTimestampIsWrittenOnce() {
    addOtherProducers();
    record = new SimpleRecord(Long.MAX_VALUE, new byte[1]);
    checkRetryAfterExpirationTime();
  }

  @Test
  void retryOfAForgottenProducerIsWrittenOnceAfterLaterExpirationsAndARestart() {
    configureTopic(Map.of("segment.bytes", "1024"));
    writeBatchAndExpireProducer();
    for (producerId = 200; producerId < 220; producerId++) {
      assertThat(sendBatch(getLeader(), 0)).isEqualTo(Errors.NONE);
    }
    scenario.runFor(ofSeconds(150));
    scenario.cluster.brokers.forEach(SimulatedNode::killProcess);
    scenario.cluster.brokers.forEach(SimulatedNode::startProcess);
    scenario.runFor(ofSeconds(10));

    for (long retryingId : List.of(5L, 219L)) {
      producerId = retryingId;
      assertThat(sendBatch(getLeader(), 0)).isEqualTo(Errors.NONE);
    }
    assertThat(getLeader().findPartition(groupId).getLogEndOffset()).isEqualTo(41);
  }

  @ParameterizedTest
  @CsvSource({
    "max.message.bytes, 1024, MESSAGE_TOO_LARGE",
    "cleanup.policy, compact, INVALID_RECORD"
  })
  void retryOfAForgottenProducerIsExemptFromAChangedSetting(
      String name, String value, Errors expected) {
    writeBatchAndExpireProducer();
    configureTopic(Map.of(name, value));

    assertThat(sendBatch(getLeader(), 0)).isEqualTo(Errors.NONE);
    assertThat(sendBatch(getLeader(), 1)).isEqualTo(expected);
    assertThat(getLeader().findPartition(groupId).getLogEndOffset()).isEqualTo(21);
  }

  /** The partition has no trace of the producer, unless the client gives up before it expires. */
  @ParameterizedTest
  @CsvSource({"5, 22", "150, 23"})
  void retryIsWrittenTwiceOnlyAfterItsProducersExpirationEntryWasDeleted(
      int idleSeconds, long expectedEndOffset) {
    configureTopic(Map.of("retention.ms", "1000", "segment.bytes", "1024"));
    addOtherProducers();
    assertThat(sendBatch(getLeader(), 0)).isEqualTo(Errors.NONE);
    scenario.runFor(ofSeconds(idleSeconds));
    producerId = 6;
    sendBatch(getLeader(), 0);
    scenario.runFor(ofSeconds(50));
    producerId = 5;

    assertThat(sendBatch(getLeader(), 0)).isEqualTo(Errors.NONE);
    assertThat(getLeader().findPartition(groupId).getLogEndOffset()).isEqualTo(expectedEndOffset);
  }

  /** Such a batch is not searched for, since every new producer would wait for that search. */
  @Test
  void retryOfAForgottenProducerWithACurrentTimestampIsWrittenTwice() {
    record =
        new SimpleRecord(client.connections.getLoop().getWallClockMillis() + 150_000, new byte[1]);
    writeBatchAndExpireProducer();

    assertThat(sendBatch(getLeader(), 0)).isEqualTo(Errors.NONE);
    assertThat(getLeader().findPartition(groupId).getLogEndOffset()).isEqualTo(22);
  }

  @Test
  void retryOfAForgottenProducersDeletedBatchIsWrittenOnce() {
    configureTopic(Map.of("retention.ms", "1000", "segment.bytes", "1024"));
    addOtherProducers();
    checkRetryAfterExpirationTime();
  }

  @ParameterizedTest
  @ValueSource(strings = {"1000", "-1"})
  void newBatchOfAForgottenProducerIsWritten(String retentionMillis) {
    configureTopic(Map.of("retention.ms", retentionMillis, "segment.bytes", "1024"));
    writeBatchAndExpireProducer();

    assertThat(sendBatch(getLeader(), 1)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(sendBatch(getLeader(), 1)).isEqualTo(Errors.NONE);
    assertThat(getLeader().findPartition(groupId).getLogEndOffset()).isEqualTo(22);
  }

  /** The retry leaves its producer unknown, and librdkafka takes a sequence error as fatal. */
  @ParameterizedTest
  @ValueSource(longs = {1, Long.MAX_VALUE})
  void newBatchBehindAForgottenProducersRetryIsRetriable(long timestamp) {
    writeBatchAndExpireProducer();
    List<Errors> errors = new ArrayList<>();
    // Two batches of one request are in flight together, as pipelined ones are.
    ProduceRequestData request = createProduce(0);
    record = new SimpleRecord(timestamp, new byte[1]);
    request
        .topicData()
        .iterator()
        .next()
        .setPartitionData(List.of(getPartitionData(request), getPartitionData(createProduce(1))));
    client.connections.sendToNode(
        getLeader().getNodeId(),
        request,
        (error, response) ->
            ((ProduceResponse) requireNonNull(response))
                .data()
                .responses()
                .iterator()
                .next()
                .partitionResponses()
                .forEach(partition -> errors.add(Errors.forCode(partition.errorCode()))));
    scenario.waitUntil(ofSeconds(5), () -> !errors.isEmpty());

    assertThat(errors).containsExactly(Errors.NONE, Errors.NOT_ENOUGH_REPLICAS);
    // The first refusal was due to the concurrent search, so this attempt is the first with a gap.
    assertThat(sendBatch(getLeader(), 1)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(sendBatch(getLeader(), 1)).isEqualTo(Errors.NONE);
    assertThat(getLeader().findPartition(groupId).getLogEndOffset()).isEqualTo(22);
  }

  private void writeBatchAndExpireProducer() {
    addOtherProducers();
    assertThat(sendBatch(getLeader(), 0)).isEqualTo(Errors.NONE);
    scenario.runFor(ofSeconds(150));
  }

  private void addOtherProducers() {
    long ownId = producerId;
    for (producerId = 100; producerId < 120; producerId++) {
      assertThat(sendBatch(getLeader(), 0)).isEqualTo(Errors.NONE);
    }
    producerId = ownId;
  }

  private void checkRetryAfterExpirationTime() {
    long startOffset = getLeader().findPartition(groupId).getLogEndOffset();
    sendBatch(getLeader(), 0);
    scenario.runFor(ofSeconds(150));
    sendBatch(getLeader(), 0);

    assertThat(getLeader().findPartition(groupId).getLogEndOffset()).isEqualTo(startOffset + 1);
  }

  /** librdkafka's retry after another record has failed is identical to a new, equal record. */
  @Test
  void equalRecordUnderANewEpochIsWrittenAgain() {
    assertThat(sendBatch(getLeader(), 0)).isEqualTo(Errors.NONE);
    MemoryRecords resent =
        MemoryRecords.withIdempotentRecords(Compression.NONE, producerId, (short) 1, 0, record);

    assertThat(client.callNode(getLeader(), KafkaRequests.createProduce(null, PARTITION, resent)))
        .isEqualTo(Errors.NONE);
    assertThat(getLeader().findPartition(groupId).getLogEndOffset()).isEqualTo(2);
  }

  @Test
  void deposedLeaderReportsNoGap() {
    SimulatedNode deposed = getLeader();
    assertThat(sendBatch(deposed, 0)).isEqualTo(Errors.NONE);
    scenario.network.partitionHosts(
        List.of(deposed.getHost()),
        scenario.cluster.nodes.stream()
            .filter(node -> !node.equals(deposed))
            .map(SimulatedNode::getHost)
            .toList());
    assertThat(sendBatch(awaitSuccessor(deposed), 1)).isEqualTo(Errors.NONE);

    assertThat(sendBatch(deposed, 2)).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void retryOfADeletedBatchSucceeds() {
    writeAndDeleteTwoBatches();

    assertThat(sendBatch(getLeader(), 0)).isEqualTo(Errors.DUPLICATE_SEQUENCE_NUMBER);
    assertThat(sendBatch(getLeader(), 1)).isEqualTo(Errors.NONE);
    assertThat(getLeader().findPartition(groupId).getLogEndOffset()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({
    "max.message.bytes, 1024, MESSAGE_TOO_LARGE",
    "cleanup.policy, compact, INVALID_RECORD"
  })
  void retryIsExemptFromAChangedSetting(String name, String value, Errors expected) {
    assertThat(sendBatch(getLeader(), 0)).isEqualTo(Errors.NONE);
    configureTopic(Map.of(name, value));

    assertThat(sendBatch(getLeader(), 0)).isEqualTo(Errors.NONE);
    assertThat(sendBatch(getLeader(), 1)).isEqualTo(expected);
  }

  @Test
  void refusesNullRecords() {
    var request = KafkaRequests.createProduce(null, PARTITION, MemoryRecords.EMPTY);
    getPartitionData(request).setRecords(null);

    assertThat(client.callNode(getLeader(), request)).isEqualTo(Errors.INVALID_RECORD);
    assertThat(sendBatch(getLeader(), 0)).isEqualTo(Errors.NONE);
  }

  private void writeAndDeleteTwoBatches() {
    configureTopic(Map.of("retention.ms", "1000", "segment.bytes", "1024"));
    assertThat(sendBatch(getLeader(), 0)).isEqualTo(Errors.NONE);
    assertThat(sendBatch(getLeader(), 1)).isEqualTo(Errors.NONE);
    Partition partition = getLeader().findPartition(groupId);
    scenario.waitUntil(ofSeconds(50), () -> partition.getLogStartOffset() == 2);
  }

  private void configureTopic(Map<String, String> settings) {
    scenario.performOperation(
        new AdminOperation.ConfigureTopic(PARTITION.topic(), settings, List.of()));
  }

  /** Returns a new leader that refused the batch with {@code sequence} as a follower. */
  private SimulatedNode refuseBatchAndChangeLeader(int sequence) {
    SimulatedNode previous = getLeader();
    for (SimulatedNode broker : scenario.cluster.brokers) {
      if (!broker.equals(previous)) {
        assertThat(sendBatch(broker, sequence)).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
      }
    }
    previous.killProcess();
    return awaitSuccessor(previous);
  }

  private SimulatedNode awaitSuccessor(SimulatedNode previous) {
    scenario.waitUntil(ofSeconds(10), () -> getLeader() != null && !getLeader().equals(previous));
    return getLeader();
  }

  private SimulatedNode getLeader() {
    return scenario.cluster.findLeader(groupId);
  }

  private Errors sendBatch(SimulatedNode node, int sequence) {
    return client.callNode(node, createProduce(sequence));
  }

  private static PartitionProduceData getPartitionData(ProduceRequestData request) {
    return request.topicData().iterator().next().partitionData().get(0);
  }

  private ProduceRequestData createProduce(int sequence) {
    MemoryRecords records =
        MemoryRecords.withIdempotentRecords(
            Compression.NONE, producerId, (short) 0, sequence, record);
    return KafkaRequests.createProduce(null, PARTITION, records);
  }

  /**
   * Returns a cluster whose partitions with over 10 producers forget one after 1 to 2 idle minutes.
   */
  private static ClusterPlan createPlan() {
    ClusterPlan plan = ClusterPlan.createDefault(3, 3, 1);
    ComponentConfigs defaults = plan.components();
    BrokerConfig broker = defaults.broker();
    BrokerConfig expiring =
        new BrokerConfig(
            broker.deferralDelayPercent(),
            broker.blockingTimeout(),
            /* producerRecheckInterval= */ ofSeconds(5),
            /* idempotentProducerExpiration= */ ofSeconds(60),
            broker.retentionCheckInterval(),
            broker.chunkBytes(),
            /* maxProducers= */ 2_000,
            broker.maxOpenTransactions(),
            broker.minRelayBrokerCount());
    return plan.withComponents(defaults.withBroker(expiring));
  }
}
