package io.verdict.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.verdict.client.Committed;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.message.ControllerMessage.MetadataUpdate;
import io.verdict.protocol.message.RaftMessage;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.metadata.AdminOperation.CreateTopic;
import io.verdict.protocol.metadata.AdminOperation.DeleteTopic;
import io.verdict.protocol.metadata.AdminOperation.DrainBroker;
import io.verdict.protocol.metadata.AdminOperation.ReassignPartition;
import io.verdict.protocol.metadata.AdminOperation.UnregisterBroker;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.net.EventLoop;
import io.verdict.server.partition.Partition;
import io.verdict.server.partition.log.PartitionEntries;
import io.verdict.server.recovery.plan.Findings;
import io.verdict.server.recovery.plan.Findings.AffectedPartition;
import io.verdict.server.recovery.plan.Findings.RecoveredGroup;
import io.verdict.server.wal.OfflineLogReader;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code verdict recover} where the survivors are older than the brokers' disks. */
@Execution(ExecutionMode.CONCURRENT)
class MetadataRecoveryTest {
  private static final int RECORD_COUNT = 5;

  private Scenario scenario = Scenario.startCluster(3, 6, 1);
  private int clientCount;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsPartitionThatMovedInTheLostInterval(boolean restartsNodesFirst) throws IOException {
    int groupId = createTopicWithRecords("moved", 3);
    int[] targetIds = movePartitionInLostInterval("moved", groupId);
    loseControllerMajority();
    if (restartsNodesFirst) {
      startNodes();
      restartNodes(scenario.cluster.brokers);
    }

    assertThat(recoverCluster().movedPartitions())
        .extracting(AffectedPartition::groupId)
        .containsExactly(groupId);

    assertThat(getPlacement(groupId).replicaNodeIds()).containsExactlyInAnyOrder(targetIds);
    assertThat(getLeader(groupId).getLogEndOffset()).isGreaterThanOrEqualTo(RECORD_COUNT);
  }

  @Test
  void refusesAPlanWithoutEveryBroker() throws IOException {
    int groupId = createTopicWithRecords("moved", 3);
    int[] targetIds = movePartitionInLostInterval("moved", groupId);
    loseControllerMajority();
    List<SimulatedNode> targets =
        Arrays.stream(targetIds).mapToObj(scenario.cluster.nodes::get).toList();

    assertThatThrownBy(() -> new SimulatedRecovery(scenario).createPlan(targets))
        .hasMessageContaining("Nodes %s were not inspected", Arrays.toString(targetIds));

    recoverCluster();
    // After a checkpoint, the recovery is in the snapshots.
    scenario.runFor(Duration.ofSeconds(40));
    restartNodes(scenario.cluster.nodes);
    assertThat(getLeader(groupId).getLogEndOffset()).isGreaterThanOrEqualTo(RECORD_COUNT);
  }

  @Test
  void keepsLostTopicApartFromNewTopics() throws IOException {
    getSurvivor().killProcess();
    int lostGroupId = createTopicWithRecords("refunds", 3);
    loseControllerMajority();

    assertThat(recoverCluster().unknownPartitions())
        .extracting(AffectedPartition::groupId)
        .containsExactly(lostGroupId);

    assertThat(getLeader(createTopic("charges", 3)).getLogEndOffset()).isZero();
    assertThat(getGroupId("__recovered-1")).isEqualTo(lostGroupId);
    assertThat(getLeader(lostGroupId).getLogEndOffset()).isGreaterThanOrEqualTo(RECORD_COUNT);
  }

  @Test
  void appointsSingleReplicaAboveItsTerm() throws IOException {
    int groupId = createTopicWithRecords("single", 1);
    SimulatedNode broker = requireNonNull(scenario.cluster.findLeader(groupId));
    getSurvivor().killProcess();
    for (int count = 0; count < 4; count++) {
      restartNodes(List.of(broker));
    }
    loseControllerMajority();

    recoverCluster();

    commitRecords("single");
  }

  @Test
  void runningClientReplacesItsLostMetadata() throws IOException {
    VerdictAdmin admin = openAdmin();
    getSurvivor().killProcess();
    for (int count = 0; count < 30; count++) {
      createTopic("lost" + count, 1);
    }
    assertThat(waitFor(admin.listTopicsAsync())).contains("lost0");
    loseControllerMajority();

    recoverCluster();

    assertThat(waitFor(admin.listTopicsAsync())).doesNotContain("lost0");
  }

  @Test
  void recreatesOnlyPartitionsWithoutSurvivor() throws IOException {
    waitFor(openAdmin().performOperationAsync(new CreateTopic("wide", 2, 3, Map.of())));
    commitRecords("wide");
    int[] groupIds = requireNonNull(getMetadata().getTopic("wide")).groupIds();
    int[] lostNodeIds = getPlacement(groupIds[1]).replicaNodeIds();
    assertThat(getPlacement(groupIds[0]).replicaNodeIds()).doesNotContain(lostNodeIds);
    Arrays.stream(lostNodeIds)
        .mapToObj(scenario.cluster.nodes::get)
        .forEach(SimulatedNode::eraseDisk);

    assertThat(recoverCluster().lostPartitions())
        .extracting(AffectedPartition::groupId)
        .contains(groupIds[1])
        .doesNotContain(groupIds[0]);

    scenario.waitUntilReplicated();
    assertThat(getLeader(groupIds[0]).getLogEndOffset()).isGreaterThanOrEqualTo(RECORD_COUNT);
    Partition recreated = getLeader(requireNonNull(getMetadata().getTopic("wide")).groupIds()[1]);
    var result = recreated.getReader().readCachedBatches(0, 1);
    assertThat(result.batches()).isEmpty();
    assertThat(result.nextOffset()).isEqualTo(recreated.getLogEndOffset());
  }

  @Test
  void ignoresSurvivorThatMissedTheReplacementOfItsVoters() throws IOException {
    scenario = Scenario.startCluster(5, 3, 1);
    String laggingHost = scenario.cluster.controllers.get(4).getHost();
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            target.equals(laggingHost) && message instanceof RaftMessage.Append
                ? SimulatedNetwork.Interceptor.DROP
                : 0);
    scenario.cluster.controllers.get(4).killProcess();
    for (SimulatedNode controller : scenario.cluster.controllers.subList(0, 4)) {
      controller.eraseDisk();
      controller.startProcess();
      scenario.runFor(Duration.ofSeconds(10));
    }
    startNodes();

    assertThat(new SimulatedRecovery(scenario).createPlan().needsRecovery()).isFalse();
  }

  @Test
  void continuesFromLearnerIfNoVoterSurvives() throws IOException {
    int groupId = createTopicWithRecords("single", 1);
    SimulatedNode voter = requireNonNull(scenario.cluster.findLeader(groupId));
    SimulatedNode learner =
        scenario.cluster.brokers.stream()
            .filter(broker -> !broker.equals(voter))
            .findFirst()
            .orElseThrow();
    // The leader never learns that the learner has caught up, so it does not promote it.
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            message instanceof RaftMessage.AppendResponse response
                    && response.groupId() == groupId
                    && response.matchIndex() > 0
                ? SimulatedNetwork.Interceptor.DROP
                : 0);
    waitFor(
        openAdmin()
            .performOperationAsync(
                new ReassignPartition(
                    "single", 0, new int[] {voter.getNodeId(), learner.getNodeId()})));
    scenario.runFor(Duration.ofSeconds(3));
    voter.eraseDisk();
    scenario.simulation.setInterceptor((source, target, message) -> 0);
    startNodes();

    assertThat(recoverCluster().lostPartitions()).isEmpty();

    assertThat(getLeader(groupId).getLogEndOffset()).isGreaterThanOrEqualTo(RECORD_COUNT);
  }

  @ParameterizedTest
  @CsvSource({
    "retention.ms, 1000, -1",
    "retention.bytes, 0, -1",
    "cleanup.policy, compact, delete"
  })
  void deletesNothingByASettingThatWasReplaced(String key, String earlierValue, String lostValue)
      throws IOException {
    int groupId = createTopicWithLostSetting(key, earlierValue, lostValue);
    loseControllerMajority();

    assertThat(recoverCluster().suspendedSettings()).containsKey("kept");
    scenario.runFor(Duration.ofSeconds(90));

    assertThat(new OutcomeClients(scenario).countRecords(groupId)).isEqualTo(RECORD_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsReplicasOfABrokerThatTheSurvivingMetadataLacks(boolean isTopicKnown)
      throws IOException {
    if (isTopicKnown) {
      createTopicWithRecords("single", 1);
    }
    SimulatedNode broker = registerBrokerInLostInterval();
    int groupId = isTopicKnown ? getGroupId("single") : createTopicWithRecords("single", 1);
    waitFor(
        openAdmin()
            .performOperationAsync(
                new ReassignPartition("single", 0, new int[] {broker.getNodeId()})));
    scenario.runFor(Duration.ofSeconds(10));
    loseControllerMajority();

    assertThat(recoverCluster().lostPartitions()).isEmpty();

    String topic = isTopicKnown ? "single" : "__recovered-1";
    assertThat(getGroupId(topic)).isEqualTo(groupId);
    assertThat(new OutcomeClients(scenario).countRecords(groupId)).isEqualTo(RECORD_COUNT);
    waitFor(openAdmin().deleteTopicAsync(topic));
    scenario.runFor(Duration.ofSeconds(5));
    assertThat(broker.findReplica(groupId)).isNull();
  }

  @Test
  void continuesPartitionWhoseBrokerReturnsAfterAnEmptySubstitute() throws IOException {
    int groupId = createTopicWithRecords("single", 1);
    SimulatedNode broker = requireNonNull(scenario.cluster.findLeader(groupId));
    loseControllerMajority();
    broker.killProcess();
    SimulatedNode.Backup originalDisk = broker.createBackup();
    broker.eraseDisk();
    startNodes();
    scenario.runFor(Duration.ofSeconds(10));
    broker.restoreBackup(originalDisk);

    recoverCluster();

    assertThat(new OutcomeClients(scenario).countRecords(groupId)).isEqualTo(RECORD_COUNT);
  }

  @Test
  void keepsLostTopicApartFromAnOverwrittenCreation() throws IOException {
    List<SimulatedNode> lostNodes = logOnlyOnLeader(new CreateTopic("refunds", 1, 3, Map.of()));
    waitFor(openAdmin().performOperationAsync(new CreateTopic("payments", 1, 3, Map.of())));
    commitRecords("payments");
    lostNodes.forEach(SimulatedNode::eraseDisk);
    startNodes();

    assertThat(recoverCluster().unknownPartitions()).hasSize(1);
    assertThat(new OutcomeClients(scenario).countRecords(getGroupId("__recovered-1")))
        .isEqualTo(RECORD_COUNT);
  }

  @Test
  void keepsTopicDespiteAnOverwrittenDeletion() throws IOException {
    int groupId = createTopic("payments", 3);
    List<SimulatedNode> lostNodes = logOnlyOnLeader(new DeleteTopic("payments"));
    commitRecords("payments");
    lostNodes.forEach(SimulatedNode::eraseDisk);
    startNodes();

    recoverCluster();

    assertThat(getMetadata().getTopic("payments")).isNotNull();
    assertThat(new OutcomeClients(scenario).countRecords(groupId)).isEqualTo(RECORD_COUNT);
    commitRecords("payments");
  }

  /** The new controllers receive the deletion and its reversal in separate appends. */
  @Test
  void noFollowerPublishesAnOverwrittenDeletion() throws IOException {
    scenario = Scenario.startClusterWithSmallAppends(32);
    createTopic("payments", 3);
    logOnlyOnLeader(new DeleteTopic("payments")).forEach(SimulatedNode::eraseDisk);
    startNodes();
    List<MetadataDelta.Change> publishedChanges = new ArrayList<>();
    scenario.simulation.setInterceptor(
        (source, target, message) -> {
          if (message instanceof MetadataUpdate update) {
            publishedChanges.addAll(MetadataDelta.CODEC.decode(update.delta()).changes());
          }
          return message instanceof RaftMessage.Append append
                  && append.entries().stream().anyMatch(entry -> entry.payload().length > 0)
              ? Duration.ofMillis(20).toNanos()
              : 0;
        });

    recoverCluster();

    assertThat(publishedChanges).noneMatch(MetadataDelta.RemoveTopic.class::isInstance);
  }

  @Test
  void keepsCommittedDeletionAtTheEndOfTheSurvivingLog() throws IOException {
    createTopicWithRecords("payments", 3);
    waitFor(openAdmin().deleteTopicAsync("payments"));
    scenario.runFor(Duration.ofMillis(100));
    getSurvivor().killProcess();
    loseControllerMajority();

    recoverCluster();

    assertThat(getMetadata().getTopic("payments")).isNull();
  }

  /** Kills the metadata leader, and returns the other controllers, which continue without it. */
  private List<SimulatedNode> logOnlyOnLeader(AdminOperation operation) {
    SimulatedNode survivor = requireNonNull(scenario.cluster.findLeader(GroupIds.METADATA));
    List<SimulatedNode> lostNodes =
        scenario.cluster.controllers.stream().filter(node -> !node.equals(survivor)).toList();
    VerdictAdmin admin = openAdmin();
    waitFor(admin.describeClusterAsync());
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            message instanceof RaftMessage.Append append && append.groupId() == GroupIds.METADATA
                ? SimulatedNetwork.Interceptor.DROP
                : 0);
    var response = admin.performOperationAsync(operation);
    scenario.runFor(Duration.ofMillis(100));
    scenario.cluster.controllers.forEach(SimulatedNode::killProcess);
    scenario.waitUntil(Duration.ofMinutes(5), response::isCompletedExceptionally);
    scenario.simulation.setInterceptor((source, target, message) -> 0);
    restartNodes(lostNodes);
    return lostNodes;
  }

  @Test
  void keepsUnknownBrokersReplicaDespiteAnOutdatedSurvivor() throws IOException {
    int groupId = createTopicWithRecords("moved", 3);
    SimulatedNode broker = movePastOutdatedReplica(groupId);
    loseControllerMajority();
    // Only the other brokers know it, as a witness.
    assertThatThrownBy(() -> new SimulatedRecovery(scenario).createPlan(List.of(broker)))
        .hasMessageContaining("Nodes [%d] were not inspected", broker.getNodeId());

    recoverCluster();

    assertThat(getGroupId("moved")).isEqualTo(groupId);
    assertThat(new OutcomeClients(scenario).countRecords(groupId)).isEqualTo(2 * RECORD_COUNT);
  }

  @Test
  void keepsUnknownBrokersReplicaOfALostTopicDespiteAnOutdatedSurvivor() throws IOException {
    SimulatedNode broker = registerBrokerInLostInterval();
    broker.killProcess();
    scenario.runFor(Duration.ofSeconds(10));
    int groupId = createTopicWithRecords("moved", 3);
    restartNodes(List.of(broker));
    movePastOutdatedReplica(groupId, broker);
    loseControllerMajority();

    recoverCluster();
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(broker.findReplica(groupId)).as("the only complete replica").isNotNull();
    assertThat(getGroupId("__recovered-1")).isEqualTo(groupId);
    assertThat(new OutcomeClients(scenario).countRecords(groupId)).isEqualTo(2 * RECORD_COUNT);
  }

  @Test
  void continuesFromTheOutdatedSurvivorIfTheUnknownBrokerIsExcluded() throws IOException {
    int groupId = createTopicWithRecords("moved", 3);
    SimulatedNode broker = movePastOutdatedReplica(groupId);
    loseControllerMajority();
    broker.killProcess();

    assertThat(new SimulatedRecovery(scenario).recoverCluster(List.of(broker)).recoveredGroups())
        .extracting(RecoveredGroup::groupId)
        .contains(groupId);

    assertThat(new OutcomeClients(scenario).countRecords(groupId)).isEqualTo(RECORD_COUNT);
  }

  @Test
  void keepsUnknownBrokersReplicaAfterTheOutdatedSurvivorContinued() throws IOException {
    int groupId = createTopicWithRecords("moved", 3);

    SimulatedNode broker = returnExcludedBroker(groupId);

    assertThat(broker.isAlive()).isFalse();
    assertThat(new OutcomeClients(scenario).countRecords(groupId)).isEqualTo(RECORD_COUNT);
    assertThat(countStoredRecords(broker, groupId))
        .as("the only complete replica")
        .isEqualTo(2 * RECORD_COUNT);
  }

  @ParameterizedTest(name = "wasRebuilt={0}")
  @ValueSource(booleans = {false, true})
  void servesUnknownBrokersReplicaAfterTheOutdatedSurvivorContinued(boolean wasRebuilt)
      throws IOException {
    int groupId = createTopicWithRecords("moved", 3);
    SimulatedNode broker = returnExcludedBroker(groupId);
    if (wasRebuilt) {
      SimulatedNode.Backup excludedDisk = broker.createBackup();
      broker.eraseDisk();
      broker.startProcess();
      scenario.runFor(Duration.ofSeconds(30));
      broker.restoreBackup(excludedDisk);
    }

    Findings findings = new SimulatedRecovery(scenario).importBroker(broker);
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(findings.unknownPartitions())
        .containsExactly(
            new AffectedPartition(groupId, "__recovered-1", 0, List.of(broker.getNodeId())));
    int importedGroupId = requireNonNull(getMetadata().getTopic("__recovered-1")).groupIds()[0];
    OutcomeClients clients = new OutcomeClients(scenario);
    assertThat(clients.countRecords(importedGroupId)).isEqualTo(2 * RECORD_COUNT);
    assertThat(clients.countRecords(groupId)).isEqualTo(RECORD_COUNT);
    assertThat(getMetadata().getNextGroupId()).isGreaterThan(importedGroupId);
  }

  /** The broker is still a voter of a partition that has kept its majority. */
  @Test
  void importedBrokerRejoinsItsPartitionsAndKeepsItsRecordsAfterAPowerLoss() throws IOException {
    int groupId = createTopicWithRecords("shared", 3);
    SimulatedNode broker = scenario.cluster.getHosts(groupId).get(0);
    // A checkpoint moves the records into segments.
    scenario.runFor(Duration.ofMinutes(2));
    loseControllerMajority();
    broker.killProcess();
    new SimulatedRecovery(scenario).recoverCluster(List.of(broker));
    commitRecords("shared");

    new SimulatedRecovery(scenario).importBroker(broker);
    scenario.runFor(Duration.ofSeconds(30));
    broker.losePower();
    broker.startProcess();
    scenario.runFor(Duration.ofSeconds(30));

    scenario.waitUntilReplicated();
    int importedGroupId = requireNonNull(getMetadata().getTopic("__recovered-1")).groupIds()[0];
    assertThat(broker.disk.listDirectory("segments"))
        .anyMatch(name -> name.startsWith(importedGroupId + "-"));
    assertThat(new OutcomeClients(scenario).countRecords(importedGroupId)).isEqualTo(RECORD_COUNT);
    assertThat(countStoredRecords(broker, groupId)).isEqualTo(2 * RECORD_COUNT);
  }

  @Test
  void listsTheRecordsOfAnImportedBrokerWhoseCommitWasLost() throws IOException {
    int groupId = createTopicWithRecords("single", 1);
    SimulatedNode broker = scenario.cluster.getHosts(groupId).get(0);
    getSurvivor().killProcess();
    scenario.runFor(Duration.ofSeconds(5));
    VerdictProducer<String, String> producer = openProducer();
    Transaction transaction = producer.beginTransaction();
    producer.sendRecord(transaction, new ProducerRecord<>("single", 0, "lost-order", "order"));
    assertThat(waitFor(producer.commitTransactionAsync(transaction))).isInstanceOf(Committed.class);
    broker.losePower();
    loseControllerMajority();
    new SimulatedRecovery(scenario).recoverCluster(List.of(broker));

    Findings findings = new SimulatedRecovery(scenario).importBroker(broker);
    scenario.runFor(Duration.ofSeconds(30));

    int importedGroupId = requireNonNull(getMetadata().getTopic("__recovered-1")).groupIds()[0];
    assertThat(new OutcomeClients(scenario).countRecords(importedGroupId)).isEqualTo(RECORD_COUNT);
    assertThat(findings.undeliveredBatches())
        .containsExactly(
            new Findings.UndeliveredBatch(
                transaction.getHandle().toString(),
                null,
                importedGroupId,
                "__recovered-1",
                0,
                RECORD_COUNT,
                1,
                List.of("lost-order")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversTheRecordsOfAnImportedBrokerWhoseCommitMarkerIsInAnotherPartition(boolean isDeferred)
      throws IOException {
    Findings findings = importBrokerWithoutMarker(/* marksOtherPartition= */ true, isDeferred);

    assertThat(countTopicRecords("other")).isEqualTo(2 * RECORD_COUNT + 1);
    assertThat(countTopicRecords("__recovered-1"))
        .isEqualTo((isDeferred ? 2 : 1) * RECORD_COUNT + 1);
    assertThat(findings.undeliveredBatches()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsTheRecordsOfAnImportedBrokerWhoseCommitTheEarlierRecoveryAborted(boolean isDeferred)
      throws IOException {
    Findings findings = importBrokerWithoutMarker(/* marksOtherPartition= */ false, isDeferred);

    assertThat(countTopicRecords("other")).isEqualTo(2 * RECORD_COUNT);
    assertThat(countTopicRecords("__recovered-1")).isEqualTo((isDeferred ? 2 : 1) * RECORD_COUNT);
    assertThat(findings.undeliveredBatches())
        .flatExtracting(Findings.UndeliveredBatch::recordKeys)
        .containsExactly("lost-order");
  }

  /** A recovery loses a commit to two brokers, and excludes one, which lacks the marker. */
  private Findings importBrokerWithoutMarker(boolean marksOtherPartition, boolean isDeferred)
      throws IOException {
    SimulatedNode broker = scenario.cluster.getHosts(createTopicWithRecords("single", 1)).get(0);
    SimulatedNode otherBroker =
        scenario.cluster.getHosts(createTopicWithRecords("other", 1)).get(0);
    assertThat(otherBroker).isNotEqualTo(broker);
    getSurvivor().killProcess();
    scenario.runFor(Duration.ofSeconds(5));
    VerdictProducer<String, String> producer = openProducer();
    Transaction transaction = producer.beginTransaction();
    producer.sendRecord(transaction, new ProducerRecord<>("single", 0, "lost-order", "order"));
    producer.sendRecord(transaction, new ProducerRecord<>("other", 0, "lost-other", "order"));
    if (isDeferred) {
      waitFor(producer.flushTransactionAsync(transaction));
      commitRecords("single");
      scenario.runFor(Duration.ofSeconds(1));
      assertThat(countTopicRecords("single")).isEqualTo(2 * RECORD_COUNT);
      // The commit waits for the offsets of a deferred batch, so markers would precede its answer.
      broker.losePower();
      if (!marksOtherPartition) {
        otherBroker.losePower();
      }
    }
    assertThat(waitFor(producer.commitTransactionAsync(transaction))).isInstanceOf(Committed.class);
    broker.losePower();
    if (marksOtherPartition) {
      scenario.runFor(Duration.ofSeconds(5));
      commitRecords("other");
    } else {
      otherBroker.losePower();
    }
    loseControllerMajority();
    new SimulatedRecovery(scenario).recoverCluster(List.of(broker));
    if (!marksOtherPartition) {
      scenario.runFor(Duration.ofSeconds(30));
      commitRecords("other");
    }

    Findings findings = new SimulatedRecovery(scenario).importBroker(broker);
    scenario.runFor(Duration.ofSeconds(30));
    return findings;
  }

  private int countTopicRecords(String topic) {
    return new OutcomeClients(scenario).countRecords(getGroupId(topic));
  }

  @Test
  void refusesToImportABrokerOfTheCurrentGeneration() {
    createTopicWithRecords("current", 3);

    assertThatThrownBy(
            () -> new SimulatedRecovery(scenario).importBroker(scenario.cluster.brokers.get(0)))
        .hasMessageContaining("does not precede a recovery");
  }

  private SimulatedNode returnExcludedBroker(int groupId) throws IOException {
    SimulatedNode broker = movePastOutdatedReplica(groupId);
    loseControllerMajority();
    broker.killProcess();
    new SimulatedRecovery(scenario).recoverCluster(List.of(broker));
    broker.expectHalt("a recovery replaced");
    restartNodes(List.of(broker));
    return broker;
  }

  private static int countStoredRecords(SimulatedNode broker, int groupId) throws IOException {
    List<Object> items = new ArrayList<>();
    OfflineLogReader.open(broker.disk)
        .readEntries(
            groupId,
            0,
            (index, entry) -> {
              if (entry.type() == LogEntry.Type.COMMAND) {
                items.addAll(PartitionEntries.decodeCommand(entry.payload()));
              }
              return true;
            });
    return items.stream()
        .mapToInt(item -> item instanceof PartitionEntries.Write write ? write.recordCount() : 0)
        .sum();
  }

  @Test
  void keepsReplicaOfAnIsolatedLeaderThatRunsThroughTheRecovery() throws IOException {
    int groupId = createTopicWithRecords("moved", 3);
    SimulatedNode broker = registerBrokerInLostInterval();
    List<SimulatedNode> hosts = scenario.cluster.getHosts(groupId);
    hosts.get(0).killProcess();
    int[] targetIds = {broker.getNodeId(), hosts.get(1).getNodeId(), hosts.get(2).getNodeId()};
    waitFor(openAdmin().performOperationAsync(new ReassignPartition("moved", 0, targetIds)));
    scenario.waitUntil(
        Duration.ofMinutes(2), () -> broker.equals(scenario.cluster.findLeader(groupId)));
    commitRecords("moved");
    scenario.network.isolateHost(broker.getHost());
    hosts.subList(1, 3).forEach(SimulatedNode::eraseDisk);
    loseControllerMajority();
    // The operator cannot reach this broker, so it runs through the recovery.
    scenario.simulation.monitor.excludeNode(broker);
    broker.expectHalt("a recovery replaced");
    new SimulatedRecovery(scenario).recoverCluster(List.of(broker));
    assertThat(broker.isServing()).isTrue();

    scenario.network.healLinks();
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(broker.isAlive()).isFalse();
    assertThat(countStoredRecords(broker, groupId)).isEqualTo(2 * RECORD_COUNT);
    assertThat(new OutcomeClients(scenario).countRecords(groupId)).isEqualTo(RECORD_COUNT);
  }

  /** Returns the broker that joins in the lost interval, and gets the partition's only replica. */
  private SimulatedNode movePastOutdatedReplica(int groupId) {
    SimulatedNode broker = registerBrokerInLostInterval();
    movePastOutdatedReplica(groupId, broker);
    return broker;
  }

  private void movePastOutdatedReplica(int groupId, SimulatedNode broker) {
    SimulatedNode outdatedBroker = scenario.cluster.getHosts(groupId).get(0);
    outdatedBroker.killProcess();
    scenario.runFor(Duration.ofSeconds(10));
    waitFor(
        openAdmin()
            .performOperationAsync(
                new ReassignPartition("moved", 0, new int[] {broker.getNodeId()})));
    scenario.runFor(Duration.ofSeconds(10));
    commitRecords("moved");
  }

  private SimulatedNode registerBrokerInLostInterval() {
    SimulatedNode broker = scenario.cluster.brokers.get(5);
    waitFor(openAdmin().performOperationAsync(new DrainBroker(broker.getNodeId(), true)));
    scenario.runFor(Duration.ofSeconds(30));
    broker.killProcess();
    scenario.runFor(Duration.ofSeconds(10));
    waitFor(openAdmin().performOperationAsync(new UnregisterBroker(broker.getNodeId())));
    scenario.runFor(Duration.ofSeconds(40));
    getSurvivor().killProcess();
    broker.startProcess();
    scenario.runFor(Duration.ofSeconds(10));
    return broker;
  }

  private int createTopicWithLostSetting(String key, String earlierValue, String lostValue) {
    int groupId = createTopic("kept", 3);
    waitFor(
        openAdmin()
            .configureTopicAsync(
                "kept", Map.of(key, earlierValue, "segment.ms", "1000"), List.of()));
    scenario.runFor(Duration.ofSeconds(1));
    getSurvivor().killProcess();
    waitFor(openAdmin().configureTopicAsync("kept", Map.of(key, lostValue), List.of()));
    commitRecords("kept");
    return groupId;
  }

  private int[] movePartitionInLostInterval(String topic, int groupId) {
    List<SimulatedNode> sources = scenario.cluster.getHosts(groupId);
    int[] targetIds =
        scenario.cluster.brokers.stream()
            .filter(broker -> !sources.contains(broker))
            .mapToInt(SimulatedNode::getNodeId)
            .toArray();
    getSurvivor().killProcess();
    waitFor(openAdmin().performOperationAsync(new ReassignPartition(topic, 0, targetIds)));
    scenario.waitUntil(
        Duration.ofSeconds(30),
        () -> sources.stream().allMatch(source -> source.findReplica(groupId) == null));
    scenario.runFor(Duration.ofSeconds(2));
    return targetIds;
  }

  private SimulatedNode getSurvivor() {
    return scenario.cluster.controllers.get(2);
  }

  private void loseControllerMajority() {
    scenario.cluster.controllers.subList(0, 2).forEach(SimulatedNode::eraseDisk);
  }

  private void startNodes() {
    scenario.simulation.monitor.resetHistory();
    scenario.cluster.startNodes();
    scenario.runFor(Duration.ofSeconds(5));
  }

  private void restartNodes(List<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::killProcess);
    nodes.forEach(SimulatedNode::startProcess);
    scenario.runFor(Duration.ofSeconds(10));
  }

  private Findings recoverCluster() throws IOException {
    return new SimulatedRecovery(scenario).recoverCluster();
  }

  private int createTopic(String name, int replicationFactor) {
    waitFor(
        openAdmin().performOperationAsync(new CreateTopic(name, 1, replicationFactor, Map.of())));
    scenario.runFor(Duration.ofMillis(500));
    return getGroupId(name);
  }

  private int createTopicWithRecords(String name, int replicationFactor) {
    int groupId = createTopic(name, replicationFactor);
    commitRecords(name);
    return groupId;
  }

  private VerdictProducer<String, String> openProducer() {
    return waitFor(
        VerdictProducer.openAsync(
            scenario.cluster.createClientConfig(),
            new StringSerializer(),
            new StringSerializer(),
            startClientLoop()));
  }

  private void commitRecords(String topic) {
    VerdictProducer<String, String> producer = openProducer();
    Transaction transaction = producer.beginTransaction();
    for (int count = 0; count < RECORD_COUNT; count++) {
      producer.sendRecord(transaction, new ProducerRecord<>(topic, 0, "key", "order"));
    }
    assertThat(waitFor(producer.commitTransactionAsync(transaction))).isInstanceOf(Committed.class);
    waitFor(producer.closeAsync());
    scenario.runFor(Duration.ofSeconds(1));
  }

  private ClusterMetadata getMetadata() {
    return scenario.cluster.controllers.get(0).getLoops().get(0).context().cluster().getMetadata();
  }

  private int getGroupId(String topic) {
    return requireNonNull(getMetadata().getTopic(topic)).groupIds()[0];
  }

  private PartitionMetadata getPlacement(int groupId) {
    return requireNonNull(getMetadata().getPartition(groupId));
  }

  private Partition getLeader(int groupId) {
    Partition partition =
        requireNonNull(
            scenario.cluster.nodes.get(getPlacement(groupId).leaderId()).findPartition(groupId));
    assertThat(partition.isLeader()).isTrue();
    return partition;
  }

  private VerdictAdmin openAdmin() {
    return VerdictAdmin.open(scenario.cluster.createClientConfig(), startClientLoop());
  }

  private EventLoop startClientLoop() {
    return scenario.context.simulator.startProcess("operator" + clientCount++, 1).getLoops().get(0);
  }

  private <T> T waitFor(CompletableFuture<T> future) {
    scenario.waitUntil(Duration.ofSeconds(30), future::isDone);
    return future.join();
  }
}
