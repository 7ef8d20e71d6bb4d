package io.verdict.simulation;

import static io.verdict.simulation.BlockingKafkaClient.createFirstProduce;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.Transaction;
import io.verdict.protocol.metadata.AdminOperation.CreateTopic;
import io.verdict.protocol.metadata.OffsetsTopic;
import io.verdict.protocol.transaction.Handle;
import io.verdict.server.coordinator.CoordinatorConfig;
import io.verdict.server.node.ComponentConfigs;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** What a fenced primary still does, and what becomes of the work that was open at its fence. */
class FencedPrimaryTest extends BackupFixture {
  private static final String GROUP_ID = "readers";
  private static final String TRANSACTIONAL_ID = "checkpoint";
  private static final TopicPartition STOCK_PARTITION =
      new TopicPartition(Topics.PERMANENT.get(0), 0);

  private SimulatedStandby standby;
  private BlockingKafkaClient kafka;

  @BeforeEach
  void startStandby() {
    commitKey(TOPIC, "kept");
    var unused = archiver.startRun(Duration.ofSeconds(1), null);
    scenario.runFor(Duration.ofSeconds(2));
    standby = new SimulatedStandby(scenario.context, cluster, store, "standby");
    standby.startNodes();
    scenario.runFor(Duration.ofSeconds(3));
    kafka = new BlockingKafkaClient(scenario, /* isJava= */ true);
  }

  /** Flink commits a checkpoint's transaction from another process, and cannot write it again. */
  @Test
  void stockTransactionCommitsAfterAPlannedPromotion() {
    InitProducerIdResponseData stockProducer = writeStockTransaction();
    standby.promoteStandby(/* isPlanned= */ true);
    scenario.runFor(Duration.ofSeconds(20));
    assertThat(getLeader(scenario, STOCK_PARTITION.topic()).getLastStableOffset())
        .as("no reader of the primary passes records that the standby may deliver")
        .isZero();

    Scenario promoted = standby.startCluster();

    assertThat(commitStockTransaction(promoted, stockProducer)).isEqualTo(Errors.NONE);
    assertThat(readRecords(promoted, STOCK_PARTITION.topic())).containsOnlyKeys(0L);
  }

  /** It has no restore marker, so a restored controller must start each shard's generation. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void controllerThatStartsEmptyKeepsAStockTransaction(int nodeId) {
    InitProducerIdResponseData stockProducer = writeStockTransaction();
    standby.promoteStandby(/* isPlanned= */ true);
    standby.waitForPromotion();
    Scenario promoted = RestoredBackup.createStoppedScenario(scenario.context, cluster.plan);
    SimulatedNode emptyNode = promoted.cluster.nodes.get(nodeId);
    emptyNode.eraseDisk();
    standby.followers.remove(nodeId);

    standby.replaceCluster(promoted);
    promoted.waitUntil(
        Duration.ofSeconds(30),
        () ->
            IntStream.rangeClosed(1, cluster.plan.shardCount())
                .anyMatch(groupId -> emptyNode.equals(promoted.cluster.findLeader(groupId))));

    assertThat(commitStockTransaction(promoted, stockProducer)).isEqualTo(Errors.NONE);
    assertThat(readRecords(promoted, STOCK_PARTITION.topic())).containsOnlyKeys(0L);
  }

  @Test
  void stockTransactionNeverCommitsAfterAnUnplannedPromotion() {
    InitProducerIdResponseData stockProducer = writeStockTransaction();
    scenario.runFor(Duration.ofSeconds(3));
    standby.promoteStandby(/* isPlanned= */ false);

    Scenario promoted = standby.startCluster();

    assertThat(commitStockTransaction(promoted, stockProducer)).isNotEqualTo(Errors.NONE);
    assertThat(readRecords(promoted, STOCK_PARTITION.topic())).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "fenced-primary-applies-fence-inconsistently: a fence does not name its promotion",
      withExceptions = BlockedReadersError.class)
  void readersPassAStockTransactionThatAnUnplannedPromotionAborted() {
    writeStockTransaction();
    standby.promoteStandby(/* isPlanned= */ false);
    scenario.waitUntil(Duration.ofSeconds(30), () -> cluster.getMetadata().isFenced());

    scenario.runFor(Duration.ofMinutes(11));

    if (getLeader(scenario, STOCK_PARTITION.topic()).getLastStableOffset() == 0) {
      throw new BlockedReadersError();
    }
  }

  private static final class BlockedReadersError extends AssertionError {
    private static final long serialVersionUID = 1;
  }

  @Test
  void readersPassANativeTransactionThatWasOpenAtTheFence() {
    Transaction open = clients.flushTransaction(clients.openProducer(null));
    standby.promoteStandby(/* isPlanned= */ true);
    scenario.runFor(Duration.ofSeconds(20));

    assertThat(getLeader(scenario, TOPIC).listOpenTransactions(1)).isEmpty();
    assertThat(readRecords(scenario, TOPIC).values()).containsExactly("kept");
    assertThat(new OutcomeClients(standby.startCluster()).resolveHandle(open.getHandle()))
        .isInstanceOf(Aborted.class);
  }

  @Test
  void refusesADeletionOfRecords() {
    standby.promoteStandby(/* isPlanned= */ true);
    DeleteRecordsTopic topic =
        new DeleteRecordsTopic()
            .setName(TOPIC)
            .setPartitions(List.of(new DeleteRecordsPartition().setOffset(1)));

    Errors error =
        kafka.callNode(
            cluster.findLeader(getGroupId(scenario, TOPIC)),
            new DeleteRecordsRequestData().setTopics(List.of(topic)));

    assertThat(error).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(getLeader(scenario, TOPIC).getLogStartOffset()).isZero();
  }

  @Test
  void retentionDeletesNothing() {
    scenario.performOperation(new CreateTopic("expiring", 1, 3, Map.of("retention.ms", "60000")));
    commitKey("expiring", "last");
    standby.promoteStandby(/* isPlanned= */ true);

    scenario.runFor(Duration.ofMinutes(3));

    assertThat(readRecords(scenario, "expiring").values()).containsExactly("last");
  }

  @Test
  void answersTheKeyHandlesThatItHasDecided() {
    Handle committed = clients.createKeyHandle("kept");
    Handle closed = clients.createKeyHandle("cancelled");
    Handle undecided = clients.createKeyHandle("unused");
    assertThat(clients.resolveHandle(closed)).isInstanceOf(Aborted.class);

    standby.promoteStandby(/* isPlanned= */ true);

    assertThat(clients.resolveHandle(committed)).isInstanceOf(Committed.class);
    assertThat(clients.resolveHandle(closed)).isInstanceOf(Aborted.class);
    var resolution = clients.admin.resolveOutcomeAsync(undecided);
    scenario.runFor(Duration.ofMinutes(2));
    assertThat(resolution).isCompletedExceptionally();
  }

  @Test
  @ExpectedToFail(
      value = "fenced-primary-answers-key-handle-without-retaining: only the standby's keys expire",
      withExceptions = MultipleFailuresError.class)
  void answerToAKeyHandleOutlastsAKeyRetentionOfTheStandby() {
    Handle handle = clients.createKeyHandle("kept");
    standby.promoteStandby(/* isPlanned= */ true);
    assertThat(clients.resolveHandle(handle)).isInstanceOf(Committed.class);
    standby.waitForPromotion();
    Scenario promoted = RestoredBackup.createStoppedScenario(scenario.context, cluster.plan);
    ComponentConfigs base = cluster.plan.components();
    CoordinatorConfig coordinator =
        new CoordinatorConfig(
            /* keyRetention= */ Duration.ofMinutes(1),
            /* resolveWindow= */ Duration.ofMinutes(1),
            base.coordinator().producerIdleTimeout(),
            base.coordinator().maxOpenProducers(),
            base.coordinator().maxPendingRequests(),
            base.coordinator().logRetentionBytes());
    ComponentConfigs expiring =
        new ComponentConfigs(
            base.storage(), base.raft(), base.controller(), coordinator, base.broker());
    promoted.cluster.nodes.forEach(node -> node.setComponents(expiring));
    standby.replaceCluster(promoted);
    promoted.runFor(Duration.ofMinutes(6));

    OutcomeClients promotedClients = new OutcomeClients(promoted);
    var resolution = promotedClients.admin.resolveOutcomeAsync(handle);
    promoted.waitUntil(Duration.ofSeconds(30), resolution::isDone);

    assertAll(
        () -> assertThat(resolution).isCompletedWithValueMatching(Committed.class::isInstance));
  }

  @Test
  void formsGroupsButCommitsNoOffset() {
    assertThat(KafkaRequests.getError(callGroup(KafkaRequests.createOffsetCommit(GROUP_ID, 1))))
        .isEqualTo(Errors.NONE);
    standby.promoteStandby(/* isPlanned= */ true);
    SimulatedNode coordinator =
        cluster.findLeader(OffsetsTopic.findPartition(cluster.getMetadata(), GROUP_ID));

    assertThat(kafka.callNode(coordinator, KafkaRequests.createOffsetCommit(GROUP_ID, 2)))
        .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(
            kafka.callNode(
                coordinator,
                new ConsumerGroupHeartbeatRequestData()
                    .setGroupId(GROUP_ID)
                    .setRebalanceTimeoutMs(10_000)
                    .setSubscribedTopicNames(List.of(TOPIC))
                    .setTopicPartitions(List.of())))
        .isEqualTo(Errors.NONE);
    assertThat(
            KafkaRequests.getCommittedOffset(callGroup(KafkaRequests.createOffsetFetch(GROUP_ID))))
        .isEqualTo(1);
  }

  @Test
  void namesACoordinatorForTheClustersFirstGroup() {
    assertThat(cluster.getMetadata().getTopic(OffsetsTopic.NAME)).isNull();
    standby.promoteStandby(/* isPlanned= */ true);
    SimulatedNode broker = cluster.brokers.get(0);
    var request =
        new FindCoordinatorRequestData()
            .setKeyType(CoordinatorType.GROUP.id())
            .setCoordinatorKeys(List.of(GROUP_ID));
    // The first request starts the creation of the offsets topic.
    var unused = kafka.callNode(broker, request);
    scenario.runFor(Duration.ofSeconds(10));

    Errors error = kafka.callNode(broker, request);

    assertThat(error).isEqualTo(Errors.NONE);
  }

  private AbstractResponse callGroup(ApiMessage request) {
    return kafka.callCoordinator(CoordinatorType.GROUP, GROUP_ID, request);
  }

  private InitProducerIdResponseData writeStockTransaction() {
    InitProducerIdResponseData stockProducer = kafka.initializeProducer(TRANSACTIONAL_ID);
    SimpleRecord record = new SimpleRecord(Topics.createValue(0, 0, 0));
    assertThat(
            kafka.callLeader(
                STOCK_PARTITION,
                createFirstProduce(TRANSACTIONAL_ID, stockProducer, STOCK_PARTITION, record)))
        .isEqualTo(Errors.NONE);
    return stockProducer;
  }

  private static Errors commitStockTransaction(
      Scenario promoted, InitProducerIdResponseData stockProducer) {
    return new BlockingKafkaClient(promoted, /* isJava= */ true)
        .endTransaction(TRANSACTIONAL_ID, stockProducer, /* isCommit= */ true);
  }
}
