package io.verdict.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.verdict.client.Committed;
import io.verdict.protocol.message.RaftMessage.Append;
import io.verdict.protocol.message.RaftMessage.FetchedEntries;
import io.verdict.protocol.metadata.AdminOperation.CreateTopic;
import io.verdict.protocol.metadata.AdminOperation.ReassignPartition;
import io.verdict.server.broker.Partition;
import io.verdict.server.broker.ReadResult;
import io.verdict.server.health.RecoveryProcedure;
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
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs {@code verdict recover} while a partition moves, or a learner copies it. */
class LearnerRecoveryTest {
  private static final int RECORD_COUNT = 4;

  /** Each record fills an append, and a compacted chunk. */
  private static final int VALUE_BYTES = 140 << 10;

  private final Scenario scenario = Scenario.startClusterWithSmallAppends(6, VALUE_BYTES);
  private final OutcomeClients clients = new OutcomeClients(scenario);
  private int groupId;
  private int keyCount;

  @Test
  void waitsForAnUnreachableVoterThatALearnerWouldOutvote() throws IOException {
    List<SimulatedNode> hosts = createTopic(5, "delete");
    SimulatedNode laggingVoter = hosts.get(3);
    SimulatedNode completeVoter = hosts.get(4);
    copyFirstRecordToLearner(hosts, laggingVoter);
    completeVoter.killProcess();
    replaceDisks(hosts.subList(0, 3));

    scenario.runFor(Duration.ofSeconds(20));
    assertThatThrownBy(this::recoverCluster).hasMessageContaining("Start every surviving node");
    laggingVoter.startProcess();
    scenario.runFor(Duration.ofMinutes(2));
    assertThat(scenario.cluster.findLeader(groupId)).isNull();
    completeVoter.startProcess();
    completeRecovery();

    assertThat(countRecords()).isEqualTo(RECORD_COUNT);
  }

  @Test
  void waitsForAnUnreachableLearner() throws IOException {
    SimulatedNode learner = loseMajorityWhileLearnerIsDown();

    assertThatThrownBy(this::recoverCluster)
        .hasMessageContaining("Groups [%d] wait for nodes [%d]", groupId, learner.getNodeId());
    learner.startProcess();
    completeRecovery();

    assertThat(countRecords()).isEqualTo(1);
  }

  @Test
  void waitsForUnreachableVotersThatTheSurvivorDoesNotKnow() {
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

    assertThatThrownBy(this::recoverCluster)
        .hasMessageContaining("wait for nodes [%d, %d]", targetIds[0], targetIds[1]);
    newVoters.forEach(SimulatedNode::startProcess);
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
  void waitsForAnUnreachableLearnerIfTheMetadataLogIsLostToo() throws IOException {
    SimulatedNode learner = loseMajorityWhileLearnerIsDown();
    replaceDisks(scenario.cluster.controllers.subList(0, 2));
    scenario.runFor(Duration.ofSeconds(20));
    assertThatThrownBy(this::recoverCluster).hasMessageContaining("[%d]", learner.getNodeId());

    learner.startProcess();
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
  @ExpectedToFail(
      value = "repeated-recover-restarts-compacted-copy: a partial copy counts as superseded",
      withExceptions = AssertionError.class)
  void repeatedRecoveryKeepsThePartialCopyOfAFullSurvivor() {
    List<SimulatedNode> hosts = createTopic(3, "compact");
    commitRecords(RECORD_COUNT);
    long lastWriteIndex = getLeaderLastIndex();
    configureTopic("segment.ms", "1000");
    scenario.runFor(Duration.ofSeconds(60));
    hosts.get(2).disk.limitUsableBytes(64 << 20);
    scenario.runFor(Duration.ofSeconds(5));
    List<SimulatedNode> lostNodes = hosts.subList(0, 2);
    replaceDisks(lostNodes);
    // The copy takes longer than the command's timeout.
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            message instanceof FetchedEntries fetched
                    && fetched.groupId() == groupId
                    && fetched.previousIndex() > lastWriteIndex + 1
                ? Interceptor.DROP
                : 0);
    scenario.runFor(Duration.ofSeconds(20));

    for (int runCount = 0; runCount < 2; runCount++) {
      assertThatThrownBy(this::recoverCluster).hasMessageContaining("no leader");
    }

    assertThat(lostNodes).flatMap(this::listArchives).isEmpty();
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
    SimulatedNode learner =
        scenario.cluster.brokers.stream()
            .filter(broker -> !hosts.contains(broker))
            .findFirst()
            .orElseThrow();
    scenario.simulation.setInterceptor(
        (sourceHost, targetHost, message) ->
            targetHost.equals(learner.getHost())
                    && message instanceof Append append
                    && append.groupId() == groupId
                    && append.previousIndex() + append.entries().size() > lastCopiedIndex
                    && !append.entries().isEmpty()
                ? Interceptor.DROP
                : 0);
    int[] targetIds =
        Stream.concat(Stream.of(learner), hosts.stream().filter(host -> !host.equals(source)))
            .mapToInt(SimulatedNode::getNodeId)
            .toArray();
    scenario.performOperation(new ReassignPartition("table", 0, targetIds));
    scenario.runFor(Duration.ofSeconds(5));
    assertThat(getLastIndex(learner)).isBetween(1L, lastCopiedIndex);
    return learner;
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
    new RecoveryProcedure(clients.admin, new SimulatedWaiter(scenario)).recoverCluster();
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
