package io.verdict.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.verdict.client.Committed;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.RaftMessage.Append;
import io.verdict.protocol.message.RaftMessage.FetchedEntries;
import io.verdict.protocol.metadata.AdminOperation.CreateTopic;
import io.verdict.protocol.metadata.AdminOperation.ReassignPartition;
import io.verdict.protocol.metadata.ClusterDescription.Controller;
import io.verdict.server.partition.Partition;
import io.verdict.server.partition.read.ReadResult;
import io.verdict.server.wal.OfflineLogReader;
import io.verdict.testkit.simulator.SimulatedNetwork.Interceptor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Runs {@code verdict recover} while a group moves, or a learner copies it. */
@Execution(ExecutionMode.CONCURRENT)
class LearnerRecoveryTest {
  private static final int RECORD_COUNT = 4;

  /** Each record fills an append, and a compacted chunk. */
  private static final int VALUE_BYTES = 140 << 10;

  private Scenario scenario = Scenario.startClusterWithSmallAppends(6, VALUE_BYTES);
  private OutcomeClients clients = new OutcomeClients(scenario);
  private int groupId;
  private int keyCount;

  @Test
  void needsAnAbsentVoterThatALearnerWouldOutvote() throws IOException {
    List<SimulatedNode> hosts = createTopic(5, "delete");
    SimulatedNode laggingVoter = hosts.get(3);
    SimulatedNode completeVoter = hosts.get(4);
    copyFirstRecordToLearner(hosts, laggingVoter);
    completeVoter.killProcess();
    replaceDisks(hosts.subList(0, 3));

    scenario.runFor(Duration.ofSeconds(20));
    assertPlanNeeds(List.of(completeVoter));

    completeRecovery();

    assertThat(countRecords()).isEqualTo(RECORD_COUNT);
  }

  @Test
  void needsAnAbsentLearner() throws IOException {
    SimulatedNode learner = loseMajorityWhileLearnerIsDown();

    assertPlanNeeds(List.of(learner));

    completeRecovery();

    assertThat(countRecords()).isEqualTo(1);
  }

  @Test
  void needsAbsentVotersThatTheSurvivorDoesNotKnow() throws IOException {
    List<SimulatedNode> hosts = createTopic(3, "delete");
    SimulatedNode outdatedVoter = hosts.get(2);
    List<SimulatedNode> newVoters =
        scenario.cluster.brokers.stream().filter(node -> !hosts.contains(node)).limit(2).toList();
    outdatedVoter.killProcess();
    int[] targetIds = {
      newVoters.get(0).getNodeId(), newVoters.get(1).getNodeId(), outdatedVoter.getNodeId()
    };
    scenario.performOperation(new ReassignPartition("table", 0, targetIds));
    for (SimulatedNode formerVoter : hosts.subList(0, 2)) {
      scenario.runFor(Duration.ofSeconds(20));
      formerVoter.killProcess();
    }
    scenario.runFor(Duration.ofSeconds(20));
    commitRecords(RECORD_COUNT);
    newVoters.forEach(SimulatedNode::killProcess);
    replaceDisks(hosts.subList(0, 2));
    outdatedVoter.startProcess();
    scenario.runFor(Duration.ofSeconds(20));

    assertPlanNeeds(newVoters);

    assertThat(new SimulatedRecovery(scenario).createPlan().findings().recoveredGroups())
        .noneMatch(group -> group.groupId() == groupId);
    scenario.cluster.startNodes();
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(countRecords()).isEqualTo(RECORD_COUNT);
  }

  @Test
  void acceptsASubstituteForALostLearner() throws IOException {
    SimulatedNode learner = loseMajorityWhileLearnerIsDown();

    replaceDisks(List.of(learner));
    completeRecovery();
    commitRecords(1);

    assertThat(countRecords()).isEqualTo(1);
  }

  @Test
  void needsAnAbsentLearnerIfTheMetadataLogIsLostToo() throws IOException {
    SimulatedNode learner = loseMajorityWhileLearnerIsDown();
    replaceDisks(scenario.cluster.controllers.subList(0, 2));
    scenario.runFor(Duration.ofSeconds(20));
    assertPlanNeeds(List.of(learner));

    completeRecovery();

    assertThat(countRecords()).isEqualTo(1);
  }

  @Test
  void archivesALearnerThatLacksTheChunksOfALostLeader() throws IOException {
    List<SimulatedNode> hosts = createTopic(3, "compact");
    SimulatedNode survivor = hosts.get(2);
    configureTopic("min.compaction.lag.ms", "100000");
    configureTopic("segment.ms", "1000");
    commitRecords(RECORD_COUNT);
    scenario.runFor(Duration.ofSeconds(70));
    long lastCopiedIndex = getLeaderLastIndex();
    commitRecords(RECORD_COUNT);
    survivor.killProcess();
    // Only the first segment exceeds min.compaction.lag.ms. Its chunks follow the survivor's log.
    scenario.runFor(Duration.ofSeconds(60));
    SimulatedNode learner = startMove(hosts, survivor, lastCopiedIndex + 1);
    assertThat(requireNonNull(learner.findReplica(groupId)).getLogReader().getBaseIndex())
        .isPositive();
    configureTopic("min.compaction.lag.ms", "3600000");
    replaceDisks(hosts.subList(0, 2));
    survivor.startProcess();
    // An appointee's copy of the survivor's log would end the learner's lag.
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            message instanceof FetchedEntries && target.equals(learner.getHost())
                ? Interceptor.DROP
                : 0);

    completeRecovery();
    scenario.simulation.setInterceptor((source, target, message) -> 0);
    scenario.waitUntil(
        Duration.ofMinutes(10), () -> learner.equals(scenario.cluster.findLeader(groupId)));
    scenario.runFor(Duration.ofMinutes(1));

    assertThat(countRecords()).isEqualTo(2 * RECORD_COUNT);
    assertThat(listArchives(learner)).isNotEmpty();
  }

  @Test
  void repeatedRecoveryKeepsThePartialCopyOfAFullSurvivor() throws IOException {
    List<SimulatedNode> hosts = createTopic(3, "compact");
    commitRecords(RECORD_COUNT);
    long lastWriteIndex = getLeaderLastIndex();
    configureTopic("segment.ms", "1000");
    scenario.runFor(Duration.ofSeconds(60));
    hosts.get(2).disk.limitUsableBytes(64 << 20);
    scenario.runFor(Duration.ofSeconds(5));
    List<SimulatedNode> lostNodes = hosts.subList(0, 2);
    replaceDisks(lostNodes);
    // The copy is incomplete when the operator repeats the recovery.
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            message instanceof FetchedEntries fetched
                    && fetched.groupId() == groupId
                    && fetched.previousIndex() > lastWriteIndex + 1
                ? Interceptor.DROP
                : 0);
    scenario.runFor(Duration.ofSeconds(20));

    for (int runCount = 0; runCount < 2; runCount++) {
      recoverCluster();
      scenario.runFor(Duration.ofSeconds(30));
    }
    assertThat(lostNodes).anyMatch(node -> getLastIndex(node) > 0);

    assertThat(lostNodes).flatMap(this::listArchives).isEmpty();
    scenario.simulation.setInterceptor((source, target, message) -> 0);
    scenario.runFor(Duration.ofMinutes(1));
    assertThat(countRecords()).isEqualTo(RECORD_COUNT);
  }

  @Test
  void needsADestinationThatTheSurvivingMetadataLacks() throws IOException {
    List<SimulatedNode> hosts = createTopic(3, "delete");
    // After a checkpoint, the surviving controller knows the brokers at its restart.
    scenario.runFor(Duration.ofSeconds(40));
    scenario.cluster.controllers.get(2).killProcess();
    hosts.get(2).killProcess();
    scenario.runFor(Duration.ofSeconds(10));
    commitRecords(RECORD_COUNT);
    SimulatedNode destination = startMove(hosts, hosts.get(2));
    scenario.runFor(Duration.ofSeconds(20));
    destination.killProcess();
    replaceDisks(
        Stream.concat(scenario.cluster.controllers.stream().limit(2), hosts.stream().limit(2))
            .toList());
    scenario.cluster.controllers.get(2).startProcess();
    hosts.get(2).startProcess();
    scenario.runFor(Duration.ofSeconds(20));

    assertPlanNeeds(List.of(destination));

    completeRecovery();

    assertThat(countRecords()).isEqualTo(RECORD_COUNT);
  }

  @Test
  void keepsAMovedPartitionWhileTheMetadataLogHasNoQuorum() throws IOException {
    List<SimulatedNode> hosts = createTopic(3, "delete");
    List<SimulatedNode> controllers = scenario.cluster.controllers;
    // After a checkpoint, the outdated controller knows the brokers at its restart.
    scenario.runFor(Duration.ofSeconds(40));
    List<SimulatedNode> outdatedNodes = List.of(controllers.get(2), hosts.get(2));
    outdatedNodes.forEach(SimulatedNode::killProcess);
    scenario.runFor(Duration.ofSeconds(10));
    commitRecords(RECORD_COUNT);
    SimulatedNode destination = startMove(hosts, hosts.get(0));
    scenario.runFor(Duration.ofSeconds(20));
    // While a target is down, the move completes only once its source stops.
    hosts.get(0).killProcess();
    scenario.runFor(Duration.ofSeconds(20));
    destination.killProcess();
    controllers.get(1).killProcess();
    // Each group keeps the disks of two of its three current voters.
    replaceDisks(List.of(controllers.get(0), hosts.get(0), hosts.get(1)));
    outdatedNodes.forEach(SimulatedNode::startProcess);
    scenario.runFor(Duration.ofSeconds(20));

    assertPlanNeeds(List.of(controllers.get(1), destination));

    assertThat(new SimulatedRecovery(scenario).createPlan().findings().recoveredGroups())
        .noneMatch(group -> group.groupId() == groupId || group.groupId() == GroupIds.METADATA);
    scenario.cluster.startNodes();
    scenario.runFor(Duration.ofSeconds(30));
    assertThat(countRecords()).isEqualTo(RECORD_COUNT);
  }

  @Test
  void needsAddedControllersThatTheSurvivorDoesNotKnow() throws IOException {
    scenario = Scenario.startCluster(5, 3, 1);
    List<SimulatedNode> controllers = scenario.cluster.controllers;
    List<SimulatedNode> addedNodes = controllers.subList(3, 5);
    List<Controller> addresses = controllers.get(0).config.controllers();
    controllers
        .subList(0, 3)
        .forEach(node -> scenario.restartController(node, addresses.subList(0, 3)));
    addedNodes.forEach(SimulatedNode::eraseDisk);
    waitForMetadataVoters(3);
    SimulatedNode survivor = controllers.get(2);
    survivor.killProcess();
    controllers.subList(0, 2).forEach(node -> scenario.restartController(node, addresses));
    addedNodes.forEach(SimulatedNode::startProcess);
    waitForMetadataVoters(5);
    clients = new OutcomeClients(scenario);
    createTopic(3, "delete");
    commitRecords(RECORD_COUNT);
    addedNodes.forEach(SimulatedNode::killProcess);
    replaceDisks(controllers.subList(0, 2));
    scenario.restartController(survivor, addresses);
    scenario.runFor(Duration.ofSeconds(20));

    assertPlanNeeds(addedNodes);

    assertThat(new SimulatedRecovery(scenario).createPlan().needsRecovery()).isFalse();
    scenario.cluster.startNodes();
    scenario.runFor(Duration.ofSeconds(30));
    scenario.waitUntilReplicated();

    assertThat(countRecords()).isEqualTo(RECORD_COUNT);
  }

  @Test
  void refusesTheOriginalDirectoryOfASubstitutedLearner() throws IOException {
    SimulatedNode learner = loseMajorityWhileLearnerIsDown();
    SimulatedNode.Backup originalDisk = learner.createBackup();
    replaceDisks(List.of(learner));
    completeRecovery();
    commitRecords(1);

    learner.restoreBackup(originalDisk);
    learner.expectHalt("a recovery replaced");
    learner.startProcess();
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(learner.isAlive()).isFalse();
    assertThat(OfflineLogReader.open(learner.disk).getWalPosition())
        .isEqualTo(OfflineLogReader.open(originalDisk.disk()).getWalPosition());
    assertThat(countRecords()).isEqualTo(1);
    replaceDisks(List.of(learner));
    scenario.runFor(Duration.ofSeconds(20));
    scenario.waitUntilReplicated();
  }

  @Test
  void continuesFromASurvivorThatMissedACompletedMove() throws IOException {
    List<SimulatedNode> hosts = createTopic(3, "delete");
    SimulatedNode source = hosts.get(0);
    SimulatedNode survivor = hosts.get(2);
    commitRecords(RECORD_COUNT);
    survivor.killProcess();
    SimulatedNode destination = startMove(hosts, source);
    scenario.runFor(Duration.ofSeconds(20));
    // While a target is down, the move completes only once its source stops.
    source.killProcess();
    scenario.runFor(Duration.ofSeconds(20));
    source.startProcess();
    scenario.waitUntil(
        Duration.ofSeconds(30), () -> source.isServing() && source.findReplica(groupId) == null);
    scenario.runFor(Duration.ofSeconds(10));
    replaceDisks(List.of(hosts.get(1), destination));
    survivor.startProcess();
    scenario.runFor(Duration.ofSeconds(20));

    recoverCluster();
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(scenario.cluster.findLeader(groupId)).as("leader").isNotNull();
    assertThat(countRecords()).isEqualTo(RECORD_COUNT);
  }

  private void waitForMetadataVoters(int expectedCount) {
    scenario.runFor(Duration.ofSeconds(20));
    SimulatedNode leader = requireNonNull(scenario.cluster.findLeader(GroupIds.METADATA));
    assertThat(requireNonNull(leader.findReplica(GroupIds.METADATA)).getVoters())
        .hasSize(expectedCount);
  }

  /** Returns the stopped learner, which has applied one record more than the surviving voter. */
  private SimulatedNode loseMajorityWhileLearnerIsDown() {
    List<SimulatedNode> hosts = createTopic(3, "delete");
    SimulatedNode learner = copyFirstRecordToLearner(hosts, hosts.get(2));
    learner.killProcess();
    replaceDisks(hosts.subList(0, 2));
    hosts.get(2).startProcess();
    scenario.runFor(Duration.ofSeconds(20));
    return learner;
  }

  /** Stops {@code source} before any record, and returns the learner that is to replace it. */
  private SimulatedNode copyFirstRecordToLearner(List<SimulatedNode> hosts, SimulatedNode source) {
    source.killProcess();
    commitRecords(1);
    long lastCopiedIndex = getLeaderLastIndex();
    commitRecords(RECORD_COUNT - 1);
    return startMove(hosts, source, lastCopiedIndex);
  }

  /** Returns the new preferred leader, which gets no entry after {@code lastCopiedIndex}. */
  private SimulatedNode startMove(
      List<SimulatedNode> hosts, SimulatedNode source, long lastCopiedIndex) {
    SimulatedNode learner = findDestination(hosts);
    scenario.simulation.setInterceptor(
        (sourceHost, targetHost, message) ->
            targetHost.equals(learner.getHost())
                    && message instanceof Append append
                    && append.groupId() == groupId
                    && append.previousIndex() + append.entries().size() > lastCopiedIndex
                    && !append.entries().isEmpty()
                ? Interceptor.DROP
                : 0);
    startMove(hosts, source);
    scenario.runFor(Duration.ofSeconds(5));
    assertThat(getLastIndex(learner)).isBetween(1L, lastCopiedIndex);
    return learner;
  }

  /** Returns the broker that is to replace {@code source}. */
  private SimulatedNode startMove(List<SimulatedNode> hosts, SimulatedNode source) {
    SimulatedNode learner = findDestination(hosts);
    int[] targetIds =
        Stream.concat(Stream.of(learner), hosts.stream().filter(host -> !host.equals(source)))
            .mapToInt(SimulatedNode::getNodeId)
            .toArray();
    scenario.performOperation(new ReassignPartition("table", 0, targetIds));
    return learner;
  }

  private SimulatedNode findDestination(List<SimulatedNode> hosts) {
    return scenario.cluster.brokers.stream()
        .filter(broker -> !hosts.contains(broker))
        .findFirst()
        .orElseThrow();
  }

  private void replaceDisks(List<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::eraseDisk);
    scenario.simulation.setInterceptor((source, target, message) -> 0);
    scenario.simulation.monitor.resetHistory();
    nodes.forEach(SimulatedNode::startProcess);
  }

  private void completeRecovery() throws IOException {
    scenario.runFor(Duration.ofSeconds(20));
    recoverCluster();
    scenario.runFor(Duration.ofSeconds(30));
    scenario.waitUntilReplicated();
  }

  private void recoverCluster() throws IOException {
    new SimulatedRecovery(scenario).recoverCluster();
  }

  private void assertPlanNeeds(List<SimulatedNode> absentNodes) {
    assertThatThrownBy(() -> new SimulatedRecovery(scenario).createPlan(absentNodes))
        .hasMessageContaining(
            "Nodes %s were not inspected",
            absentNodes.stream().map(SimulatedNode::getNodeId).sorted().toList());
  }

  private List<SimulatedNode> createTopic(int replicationFactor, String cleanupPolicy) {
    scenario.performOperation(
        new CreateTopic(
            "table",
            1,
            replicationFactor,
            Map.of("cleanup.policy", cleanupPolicy, "min.cleanable.dirty.ratio", "0")));
    groupId = requireNonNull(scenario.cluster.getMetadata().getTopic("table")).groupIds()[0];
    scenario.runFor(Duration.ofSeconds(5));
    return scenario.cluster.getHosts(groupId);
  }

  private void configureTopic(String key, String value) {
    clients.waitFor(clients.admin.configureTopicAsync("table", Map.of(key, value), List.of()));
  }

  private void commitRecords(int recordCount) {
    var producer = clients.openProducer(null);
    for (int index = 0; index < recordCount; index++) {
      String key = "key" + keyCount++;
      var records = List.of(new ProducerRecord<>("table", key, "x".repeat(VALUE_BYTES)));
      assertThat(clients.waitFor(producer.commitRecordsAsync(key, null, records)))
          .isInstanceOf(Committed.class);
    }
    clients.waitFor(producer.closeAsync());
    scenario.runFor(Duration.ofSeconds(1));
  }

  private int countRecords() {
    SimulatedNode leader = requireNonNull(scenario.cluster.findLeader(groupId));
    Partition partition = requireNonNull(leader.findPartition(groupId));
    int recordCount = 0;
    for (long offset = partition.getLogStartOffset(); offset < partition.getLogEndOffset(); ) {
      ReadResult result = clients.readBatches(groupId, offset);
      assertThat(result.nextOffset()).as("%s", result.status()).isGreaterThan(offset);
      for (ByteBuffer batch : result.batches()) {
        recordCount += Iterables.size(MemoryRecords.readableRecords(batch).records());
      }
      offset = result.nextOffset();
    }
    return recordCount;
  }

  private long getLeaderLastIndex() {
    return getLastIndex(requireNonNull(scenario.cluster.findLeader(groupId)));
  }

  private long getLastIndex(SimulatedNode node) {
    var replica = node.findReplica(groupId);
    return replica == null ? 0 : replica.getLastIndex();
  }

  private List<String> listArchives(SimulatedNode node) {
    return node.disk.listDirectory("").stream()
        .filter(name -> name.startsWith("suspect-group-" + groupId))
        .toList();
  }
}
