package io.verdict.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.verdict.client.Committed;
import io.verdict.protocol.log.ReplicaId;
import io.verdict.protocol.message.RaftMessage;
import io.verdict.protocol.metadata.AdminOperation.CreateTopic;
import io.verdict.server.partition.Partition;
import io.verdict.server.partition.read.ReadResult;
import io.verdict.server.recovery.plan.Findings;
import io.verdict.server.recovery.plan.Findings.RecoveredGroup;
import io.verdict.server.recovery.plan.RecoveryPlan;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Runs {@code verdict recover} while a survivor has a snapshot, but not all compacted records. */
@Execution(ExecutionMode.CONCURRENT)
class CompactedRecoveryTest {
  private static final int KEY_COUNT = 4;

  /** Each record fills a chunk. */
  private static final int VALUE_BYTES = 140 << 10;

  private final Scenario scenario = Scenario.startClusterWithSmallAppends(5, VALUE_BYTES);
  private final OutcomeClients clients = new OutcomeClients(scenario);
  private int groupId;
  private boolean dropsFirstChunk;

  @ParameterizedTest
  @CsvSource({"0, 3, 4", "0, 4, 3", "1, 3, 4", "1, 4, 3"})
  void continuesFromTheSurvivorThatHasTheCompactedRecords(
      int earlierPassCount, int completeIndex, int incompleteIndex) throws IOException {
    List<SimulatedNode> hosts = createTopic(5, earlierPassCount);
    SimulatedNode complete = hosts.get(completeIndex);
    SimulatedNode incomplete = hosts.get(incompleteIndex);
    complete.killProcess();
    interruptCopyAfterFirstChunk(incomplete);
    // The recovery discards entries that only this survivor has committed.
    scenario.simulation.monitor.excludeNode(incomplete);

    Findings findings = recoverWithout(hosts.subList(0, 3));

    assertThat(readKeys()).contains("key0", "key1", "key2", "key3");
    assertThat(findRecoveredGroup(findings).archivedNodeIds())
        .contains(incomplete.getNodeId())
        .doesNotContain(complete.getNodeId());
    assertThat(incomplete.disk.listDirectory(""))
        .anyMatch(name -> name.startsWith("suspect-group-" + groupId));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void listsAndServesAnIncompleteOnlySurvivor(int earlierPassCount) throws IOException {
    List<SimulatedNode> hosts = createTopic(3, earlierPassCount);
    interruptCopyAfterFirstChunk(hosts.get(2));

    Findings findings = recoverWithout(hosts.subList(0, 2));
    commitRecord("new", "value");

    assertThat(readKeys()).contains("key0", "new");
    assertThat(findRecoveredGroup(findings).incomplete()).isTrue();
  }

  @Test
  void keepsTheKeysThatTheOnlySurvivorHadBeforeItsCatchUp() throws IOException {
    List<SimulatedNode> hosts = createTopic(3, 1);
    scenario.waitUntilReplicated();
    interruptCopyAfterFirstChunk(hosts.get(2));

    recoverWithout(hosts.subList(0, 2));

    assertThat(readKeys()).contains("key0", "key1", "key2", "key3");
    assertThat(listFormerLogs(hosts.get(2))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void keepsTheKeysOfASurvivorWithoutAnyChunk(int earlierPassCount) throws IOException {
    List<SimulatedNode> hosts = createTopic(3, earlierPassCount);
    dropsFirstChunk = true;
    interruptCopyAfterFirstChunk(hosts.get(2));

    runRecoveryWithout(hosts.subList(0, 2));

    assertThat(clients.readBatches(groupId, 0).status())
        .isNotEqualTo(ReadResult.Status.OFFSET_OUT_OF_RANGE);
    // Another replica must not take over before the records are back in the log.
    hosts.get(2).killProcess();
    scenario.runFor(Duration.ofSeconds(3));
    hosts.get(2).startProcess();
    scenario.runFor(Duration.ofSeconds(40));
    scenario.waitUntilReplicated();
    assertThat(readKeys()).contains("key0", "key1", "key2", "key3");
  }

  @Test
  void keepsTheKeysFromBeforeTwoSnapshots() throws IOException {
    List<SimulatedNode> hosts = createTopic(3, 1);
    interruptCopyAfterFirstChunk(hosts.get(2));
    hosts.get(2).killProcess();
    commitRecord("latest", "value");
    compactTopic();
    resumeCopyUntilFirstChunk(hosts.get(2));
    assertThat(listFormerLogs(hosts.get(2))).hasSize(2);

    recoverWithout(hosts.subList(0, 2));

    assertThat(readKeys()).contains("key0", "key1", "key2", "key3");
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 1", "1, 2"})
  void keepsTheOldValuesOfKeysWhoseUpdatesAreLost(int earlierPassCount, int snapshotCount)
      throws IOException {
    List<SimulatedNode> hosts = createTopic(3, earlierPassCount);
    SimulatedNode follower = hosts.get(2);
    follower.killProcess();
    commitRecord("tombstone", "key3", null);
    for (int index = 0; index < 3; index++) {
      commitRecord("update" + index, "key" + index, "new" + " ".repeat(VALUE_BYTES));
    }
    compactTopic();
    resumeCopyUntilFirstChunk(follower);
    if (snapshotCount == 2) {
      interruptCopyAfterFirstChunk(follower);
    }
    assertThat(listFormerLogs(follower)).hasSize(snapshotCount);

    runRecoveryWithout(hosts.subList(0, 2));

    // A reader of the received chunk would skip the old values.
    assertThat(clients.readBatches(groupId, 0).batches()).isEmpty();
    scenario.runFor(Duration.ofSeconds(30));
    scenario.waitUntilReplicated();
    Map<String, String> values = readLatestValues();
    assertThat(values.keySet()).contains("key1", "key2");
    assertThat(values.get("key0")).isEqualTo("new");
    assertThat(values.get("key3")).isNull();
    configureTopic("delete.retention.ms", "1000");
    commitRecord("new", "value");
    compactTopic();
    assertThat(readKeys()).containsExactly("key0", "key1", "key2", "new");
  }

  @Test
  void keepsTheKeysOfASurvivorWithoutAnyChunkAfterAPolicyChange() throws IOException {
    List<SimulatedNode> hosts = createTopic(3, 0);
    dropsFirstChunk = true;
    interruptCopyAfterFirstChunk(hosts.get(2));
    configureTopic("cleanup.policy", "delete");

    recoverWithout(hosts.subList(0, 2));

    assertThat(readKeys()).contains("key0", "key1", "key2", "key3");
  }

  @Test
  void importsTheKeysOfAFormerLog() throws IOException {
    List<SimulatedNode> hosts = createTopic(3, 1);
    SimulatedNode follower = hosts.get(2);
    interruptCopyAfterFirstChunk(follower);
    follower.killProcess();
    scenario.simulation.setInterceptor((source, target, message) -> 0);
    hosts.subList(0, 2).forEach(SimulatedNode::eraseDisk);
    scenario.simulation.monitor.resetHistory();
    new SimulatedRecovery(scenario).recoverCluster(List.of(follower));

    Findings findings = new SimulatedRecovery(scenario).importBroker(follower);
    scenario.runFor(Duration.ofSeconds(30));

    int index =
        findings.unknownPartitions().stream()
            .filter(partition -> partition.groupId() == groupId)
            .findFirst()
            .orElseThrow()
            .partition();
    groupId =
        requireNonNull(scenario.cluster.getMetadata().getTopic("__recovered-1")).groupIds()[index];
    assertThat(readKeys()).contains("key0", "key1", "key2", "key3");
    assertThat(listFormerLogs(follower)).isEmpty();
  }

  @Test
  void revivesNoDeletedOrAbortedRecordOfAFormerLog() throws IOException {
    List<SimulatedNode> hosts = createTopic(3, 0);
    commitRecord("deleted", "value");
    commitRecord("tombstone", "deleted", null);
    var producer = clients.openProducer(null);
    var transaction = producer.beginTransaction();
    producer.sendRecord(transaction, new ProducerRecord<>("table", "aborted", "value"));
    clients.waitFor(producer.flushTransactionAsync(transaction));
    clients.waitFor(producer.abortTransactionAsync(transaction));
    scenario.runFor(Duration.ofSeconds(1));
    interruptCopyAfterFirstChunk(hosts.get(2));
    recoverWithout(hosts.subList(0, 2));
    assertThat(readLatestValues()).containsEntry("deleted", null).doesNotContainKey("aborted");

    configureTopic("delete.retention.ms", "1000");
    commitRecord("new", "value");
    compactTopic();

    assertThat(readKeys()).containsExactly("key0", "key1", "key2", "key3", "new");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesTheFormerLogAfterTheCatchUpOrForItsSpace(boolean isDiskFull) {
    SimulatedNode follower = createTopic(3, 1).get(2);
    interruptCopyAfterFirstChunk(follower);
    scenario.runFor(Duration.ofSeconds(15));
    assertThat(listFormerLogs(follower)).hasSize(1);

    if (isDiskFull) {
      fillDisk(follower);
    } else {
      scenario.simulation.setInterceptor((source, target, message) -> 0);
    }
    scenario.runFor(Duration.ofSeconds(15));

    assertThat(listFormerLogs(follower)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "catch-up-recovery-serves-overwritten-values: a full follower deletes its former log",
      withExceptions = MultipleFailuresError.class)
  void keepsTheKeysOfASurvivorWhoseDiskFilledDuringItsCatchUp() throws IOException {
    List<SimulatedNode> hosts = createTopic(3, 1);
    SimulatedNode follower = hosts.get(2);
    interruptCopyAfterFirstChunk(follower);
    assertThat(listFormerLogs(follower)).hasSize(1);
    fillDisk(follower);
    scenario.runFor(Duration.ofSeconds(15));
    follower.disk.clearFaults();

    Findings findings = recoverWithout(hosts.subList(0, 2));

    assertThat(findRecoveredGroup(findings).incomplete()).isTrue();
    Set<String> keys = readKeys();
    assertThat(keys).contains("key0");
    assertAll(() -> assertThat(keys).contains("key1", "key2", "key3"));
  }

  private static List<String> listFormerLogs(SimulatedNode node) {
    return node.disk.listFiles().stream()
        .filter(path -> path.matches("former-group-[^/]+/checkpoint/current"))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void servesTheChunksOfAPartialCopyDirectlyAfterTheRecovery(int earlierPassCount)
      throws IOException {
    List<SimulatedNode> hosts = createTopic(3, earlierPassCount);
    interruptCopyAfterFirstChunk(hosts.get(2));

    runRecoveryWithout(hosts.subList(0, 2));

    assertThat(getLeaderPartition().getLogStartOffset()).isZero();
    assertThat(clients.readBatches(groupId, 0).batches()).hasSize(1);
    ReadResult lostRange = clients.readBatches(groupId, KEY_COUNT);
    assertThat(lostRange.status()).isNotEqualTo(ReadResult.Status.OFFSET_OUT_OF_RANGE);
    assertThat(lostRange.batches()).isEmpty();
    scenario.runFor(Duration.ofSeconds(30));
    commitRecord("new", "value");
    assertThat(readKeys()).contains("key0", "new");
  }

  @Test
  void keepsTheChunksOfAPartialCopyIfNoWriteFollowedAnEarlierRecovery() throws IOException {
    List<SimulatedNode> hosts = createTopic(3, 0);
    recoverWithout(hosts.subList(0, 2));
    // The follower needs a snapshot only if it misses an entry. An election appends one without a
    // write, whichever replica was the leader.
    hosts.forEach(SimulatedNode::killProcess);
    hosts.subList(0, 2).forEach(SimulatedNode::startProcess);
    scenario.waitUntil(Duration.ofSeconds(20), () -> scenario.cluster.findLeader(groupId) != null);
    compactTopic();
    resumeCopyUntilFirstChunk(hosts.get(2));

    recoverWithout(hosts.subList(0, 2));

    assertThat(readKeys()).contains("key0");
  }

  @Test
  void prefersACompleteSurvivorToOneWithoutAnyChunk() throws IOException {
    List<SimulatedNode> hosts = createTopic(5, 0);
    hosts.get(3).killProcess();
    dropsFirstChunk = true;
    interruptCopyAfterFirstChunk(hosts.get(4));
    scenario.simulation.monitor.excludeNode(hosts.get(4));

    recoverWithout(hosts.subList(0, 3));

    assertThat(readKeys()).contains("key0", "key1", "key2", "key3");
  }

  @ParameterizedTest
  @CsvSource({"0, compact", "1, compact", "0, delete"})
  void prefersACompleteSurvivorToARestartedOneWithoutAnyChunk(
      int earlierPassCount, String cleanupPolicy) throws IOException {
    List<SimulatedNode> hosts = createTopic(5, earlierPassCount);
    hosts.get(3).killProcess();
    dropsFirstChunk = true;
    interruptCopyAfterFirstChunk(hosts.get(4));
    configureTopic("cleanup.policy", cleanupPolicy);
    hosts.get(4).killProcess();
    scenario.simulation.monitor.excludeNode(hosts.get(4));

    recoverWithout(hosts.subList(0, 3));

    assertThat(readKeys()).contains("key0", "key1", "key2", "key3");
  }

  @ParameterizedTest
  @CsvSource({"2, 1", "5, 4"})
  void recoversFromFullSurvivors(int replicationFactor, int lostCount) throws IOException {
    List<SimulatedNode> hosts = createTopic(replicationFactor, 1);
    hosts.subList(lostCount, replicationFactor).forEach(this::fillDisk);

    recoverWithout(hosts.subList(0, lostCount));

    assertThat(readKeys()).contains("key0", "key1", "key2", "key3");
  }

  /** Whether the second survivor votes while it is full depends on when it reports its disk. */
  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void recoversFromTwoFullSurvivorsAndRestoresAllVotersOnceTheyHaveSpace(int replicationFactor)
      throws IOException {
    List<SimulatedNode> hosts = createTopic(replicationFactor, 1);
    List<SimulatedNode> lostNodes = hosts.subList(0, replicationFactor - 2);
    List<SimulatedNode> survivors = hosts.subList(replicationFactor - 2, replicationFactor);
    survivors.forEach(this::fillDisk);

    runRecoveryWithout(lostNodes);
    scenario.runFor(Duration.ofSeconds(30));

    SimulatedNode leader = requireNonNull(scenario.cluster.findLeader(groupId));
    assertThat(requireNonNull(leader.findReplica(groupId)).getVoters())
        .hasSizeGreaterThanOrEqualTo(replicationFactor - 1)
        .containsAll(
            lostNodes.stream()
                .map(node -> new ReplicaId(node.getNodeId(), node.getDirectoryId()))
                .toList());
    assertThat(readKeys()).contains("key0", "key1", "key2", "key3");

    survivors.forEach(survivor -> survivor.disk.clearFaults());

    scenario.waitUntilReplicated();
    // Nodes measure their free space periodically.
    scenario.runFor(Duration.ofSeconds(5));
    commitRecord("later", "value");
  }

  @Test
  @ExpectedToFail(
      value = "recover-fails-with-full-survivor: a learner's promotion needs disk space",
      withExceptions = MultipleFailuresError.class)
  void restoresTheVoteOfASecondFullSurvivor() throws IOException {
    List<SimulatedNode> hosts = createTopic(5, 1);
    List<SimulatedNode> survivors = hosts.subList(3, 5);
    survivors.forEach(this::fillDisk);
    SimulatedNode second = survivors.get(1);
    // Otherwise it is promoted if it answers an append before it has reported its full disk.
    Findings findings =
        runRecoveryWithout(
            hosts.subList(0, 3),
            (source, target, message) ->
                message instanceof RaftMessage.AppendResponse && source.equals(second.getHost())
                    ? SimulatedNetwork.Interceptor.DROP
                    : 0);
    assertThat(findRecoveredGroup(findings).nodeId()).isNotEqualTo(second.getNodeId());
    second.killProcess();
    scenario.simulation.setInterceptor((source, target, message) -> 0);
    scenario.runFor(Duration.ofSeconds(30));
    commitRecord("later", "value");
    scenario.cluster.startNodes();

    // Only this assertion throws the expected exception type, so a failed setup fails the test.
    assertAll(scenario::waitUntilReplicated);
  }

  @Test
  void needsAnAbsentSurvivorBesideAFullOne() throws IOException {
    List<SimulatedNode> hosts = createTopic(5, 0);
    fillDisk(hosts.get(4));
    commitRecord("latest", "value");
    hosts.get(3).killProcess();
    List<SimulatedNode> lostNodes = hosts.subList(0, 3);
    lostNodes.forEach(SimulatedNode::eraseDisk);
    scenario.simulation.monitor.resetHistory();
    lostNodes.forEach(SimulatedNode::startProcess);
    scenario.runFor(Duration.ofMinutes(2));

    assertThatThrownBy(() -> new SimulatedRecovery(scenario).createPlan(List.of(hosts.get(3))))
        .hasMessageContaining("Nodes [%d] were not inspected", hosts.get(3).getNodeId());
    runRecoveryWithout(List.of());
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(readKeys()).contains("key0", "latest");
  }

  @Test
  void recoversFromAFullSurvivorThatLacksChunks() throws IOException {
    List<SimulatedNode> hosts = createTopic(3, 0);
    interruptCopyAfterFirstChunk(hosts.get(2));
    fillDisk(hosts.get(2));

    recoverWithout(hosts.subList(0, 2));

    assertThat(readKeys()).contains("key0");
  }

  @Test
  void recoversFromASurvivorWhoseDiskIsStillFull() throws IOException {
    List<SimulatedNode> hosts = createTopic(3, 1);
    fillDisk(hosts.get(2));

    recoverWithout(hosts.subList(0, 2));

    assertThat(readKeys()).contains("key0", "key1", "key2", "key3");
  }

  @Test
  void keepsTheLatestSurvivorWhoseOldRecordsExpiredBeforeTheTopicWasCompacted() throws IOException {
    scenario.performOperation(new CreateTopic("table", 1, 5, Map.of()));
    groupId = requireNonNull(scenario.cluster.getMetadata().getTopic("table")).groupIds()[0];
    List<SimulatedNode> hosts = scenario.cluster.getHosts(groupId);
    commitRecord("expired", "value");
    scenario.runFor(Duration.ofSeconds(40));
    hosts.get(4).killProcess();
    configureTopic("retention.ms", "1000");
    scenario.runFor(Duration.ofSeconds(60));
    configureTopic("retention.ms", "-1");
    commitRecord("latest", "value");
    scenario.runFor(Duration.ofSeconds(40));
    assertThat(requireNonNull(hosts.get(3).findPartition(groupId)).getLogStartOffset())
        .isPositive();
    hosts.get(3).killProcess();
    configureTopic("cleanup.policy", "compact");

    recoverWithout(hosts.subList(0, 3));

    assertThat(readKeys()).containsExactly("latest");
  }

  @Test
  void servesNoOverwrittenValueFromAFollowerThatInstalledASnapshot() throws IOException {
    assertRecoveryDuringCatchUpServesNoOverwrittenValue(/* isDiskFull= */ false);
  }

  @Test
  void servesNoOverwrittenValueFromAFullFollowerDuringItsCatchUp() throws IOException {
    assertRecoveryDuringCatchUpServesNoOverwrittenValue(/* isDiskFull= */ true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesNoDeletedChunkDirectlyAfterTheRecovery(boolean isDiskFull) throws IOException {
    List<SimulatedNode> hosts = overwriteAndDeleteKeyWithLaggingFollower(isDiskFull);
    dropAppendsAfterFirstChunk(hosts.get(2));
    resumeFollower(hosts.get(2));

    runRecoveryWithout(hosts.subList(0, 2));

    assertThat(clients.readBatches(groupId, 0).batches()).isEmpty();
    scenario.runFor(Duration.ofSeconds(10));
    assertThat(clients.readBatches(groupId, 0).status())
        .isEqualTo(ReadResult.Status.OFFSET_OUT_OF_RANGE);
  }

  @Test
  void servesNoOverwrittenValueFromTheChunkOfAnEarlierPass() throws IOException {
    List<SimulatedNode> hosts = overwriteKeyWithLaggingFollower(/* isDiskFull= */ false);
    configureTopic("min.compaction.lag.ms", "0");
    scenario.runFor(Duration.ofSeconds(20));

    assertRecoveryAfterFirstChunkServesNoOverwrittenValue(hosts);
  }

  @Test
  void servesNoChunkOfAnEarlierPassDirectlyAfterTheRecovery() throws IOException {
    List<SimulatedNode> hosts = copyChunkOfAnEarlierPass(/* erasesFollower= */ false);

    runRecoveryWithout(hosts.subList(0, 2));

    assertThat(clients.readBatches(groupId, 0).batches()).isEmpty();
  }

  @Test
  void keepsTheChunkOfAnEarlierPassIfTheSurvivorDiscardedNoLaterRecord() throws IOException {
    List<SimulatedNode> hosts = copyChunkOfAnEarlierPass(/* erasesFollower= */ true);

    recoverWithout(hosts.subList(0, 2));

    assertThat(readKeys()).contains("overwritten");
  }

  private List<SimulatedNode> copyChunkOfAnEarlierPass(boolean erasesFollower) {
    List<SimulatedNode> hosts = overwriteKeyWithLaggingFollower(/* isDiskFull= */ false);
    configureTopic("min.compaction.lag.ms", "0");
    scenario.runFor(Duration.ofSeconds(20));
    if (erasesFollower) {
      hosts.get(2).eraseDisk();
    }
    dropAppendsAfterFirstChunk(hosts.get(2));
    resumeFollower(hosts.get(2));
    return hosts;
  }

  private void assertRecoveryDuringCatchUpServesNoOverwrittenValue(boolean isDiskFull)
      throws IOException {
    assertRecoveryAfterFirstChunkServesNoOverwrittenValue(
        overwriteAndDeleteKeyWithLaggingFollower(isDiskFull));
  }

  private void assertRecoveryAfterFirstChunkServesNoOverwrittenValue(List<SimulatedNode> hosts)
      throws IOException {
    dropAppendsAfterFirstChunk(hosts.get(2));
    resumeFollower(hosts.get(2));

    recoverWithout(hosts.subList(0, 2));

    // The follower had stored the overwrite, so the key must have that value or none.
    assertThat(readLatestValues().get("overwritten")).isIn("new", null);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesNoOverwrittenValueFromAFollowerAfterItsCatchUp(boolean isDiskFull) throws IOException {
    List<SimulatedNode> hosts = overwriteAndDeleteKeyWithLaggingFollower(isDiskFull);
    resumeFollower(hosts.get(2));

    recoverWithout(hosts.subList(0, 2));

    assertThat(readKeys()).containsExactly("latest");
  }

  @Test
  void servesNoOverwrittenValueFromAChunkThatAFullFollowerHasKept() throws IOException {
    List<SimulatedNode> hosts = createEmptyTopic(3);
    configureTopic("min.compaction.lag.ms", "40000");
    configureTopic("segment.ms", "1000");
    commitRecord("overwritten", "old");
    scenario.runFor(Duration.ofSeconds(25));
    commitRecord("overwrite", "overwritten", "new");
    // Only the old value exceeds min.compaction.lag.ms.
    scenario.runFor(Duration.ofSeconds(30));
    configureTopic("min.compaction.lag.ms", "3600000");
    commitRecord("latest", "value");
    fillDisk(hosts.get(2));
    deleteRecords(2);
    scenario.runFor(Duration.ofSeconds(20));
    Partition follower = requireNonNull(hosts.get(2).findPartition(groupId));
    assertThat(follower.getFirstWriteOffset()).isEqualTo(2);
    assertThat(follower.getState().compactedLog.containsOffset(0)).isTrue();
    hosts.get(2).losePower();
    hosts.get(2).disk.clearFaults();

    runRecoveryWithout(hosts.subList(0, 2));

    assertThat(clients.readBatches(groupId, 0).batches()).isEmpty();
    scenario.runFor(Duration.ofSeconds(30));
    assertThat(readKeys()).containsExactly("latest");
  }

  @Test
  void listsAFullFollowerAsComplete() throws IOException {
    assertThat(recoverFromFullFollower(3, /* restarts= */ false).incomplete()).isFalse();
  }

  @Test
  void listsARestartedFullFollowerAsComplete() throws IOException {
    assertThat(recoverFromFullFollower(3, /* restarts= */ true).incomplete()).isFalse();
  }

  @Test
  void prefersAFullFollowerToAnOlderSurvivor() throws IOException {
    recoverFromFullFollower(5, /* restarts= */ false);

    assertThat(readKeys()).contains("latest");
  }

  @Test
  void prefersARestartedFullFollowerToAnOlderSurvivor() throws IOException {
    recoverFromFullFollower(5, /* restarts= */ true);

    assertThat(readKeys()).contains("latest");
  }

  /**
   * Returns three hosts. The last lacks a chunk with a key's old value, and the subsequent deletion
   * of both values. It has a full disk if {@code isDiskFull}, and is stopped otherwise.
   */
  private List<SimulatedNode> overwriteAndDeleteKeyWithLaggingFollower(boolean isDiskFull) {
    List<SimulatedNode> hosts = overwriteKeyWithLaggingFollower(isDiskFull);
    configureTopic("min.compaction.lag.ms", "3600000");
    long startOffset = getLeaderPartition().getLogEndOffset();
    commitRecord("latest", "value");
    deleteRecords(startOffset);
    return hosts;
  }

  private List<SimulatedNode> overwriteKeyWithLaggingFollower(boolean isDiskFull) {
    List<SimulatedNode> hosts = createEmptyTopic(3);
    configureTopic("min.compaction.lag.ms", "100000");
    configureTopic("segment.ms", "1000");
    commitRecord("overwritten", "old" + " ".repeat(VALUE_BYTES));
    scenario.runFor(Duration.ofSeconds(70));
    commitRecord("overwrite", "overwritten", "new");
    scenario.runFor(Duration.ofSeconds(15));
    if (isDiskFull) {
      fillDisk(hosts.get(2));
    } else {
      hosts.get(2).killProcess();
      // The leader deletes this entry, so the follower needs a snapshot.
      commitRecord("missed", "value");
    }
    // Only the old value exceeds min.compaction.lag.ms.
    scenario.runFor(Duration.ofSeconds(60));
    return hosts;
  }

  /**
   * Returns what a recovery lists for a full follower that has freed its leader's deleted chunks.
   * With a {@code replicationFactor} of 5, a replica without the key "latest" survives too.
   */
  private RecoveredGroup recoverFromFullFollower(int replicationFactor, boolean restarts)
      throws IOException {
    List<SimulatedNode> hosts = createTopic(replicationFactor, 1);
    List<SimulatedNode> majority = hosts.subList(0, replicationFactor / 2 + 1);
    SimulatedNode follower = hosts.get(majority.size());
    hosts.subList(majority.size() + 1, hosts.size()).forEach(SimulatedNode::killProcess);
    configureTopic("min.compaction.lag.ms", "3600000");
    // The chunks' segment rolls only after a write.
    commitRecord("deleted", "value");
    scenario.runFor(Duration.ofSeconds(15));
    long startOffset = getLeaderPartition().getLogEndOffset();
    commitRecord("latest", "value");
    fillDisk(follower);
    deleteRecords(startOffset);
    assertThat(requireNonNull(follower.findPartition(groupId)).getLocalStartOffset())
        .isEqualTo(startOffset);
    majority.forEach(SimulatedNode::killProcess);
    follower.disk.clearFaults();
    if (restarts) {
      follower.killProcess();
    }
    RecoveredGroup group = findRecoveredGroup(recoverWithout(majority));
    assertThat(group.nodeId()).isEqualTo(follower.getNodeId());
    return group;
  }

  private RecoveredGroup findRecoveredGroup(Findings findings) {
    return findings.recoveredGroups().stream()
        .filter(group -> group.groupId() == groupId)
        .findFirst()
        .orElseThrow();
  }

  private void fillDisk(SimulatedNode node) {
    node.disk.limitUsableBytes(64 << 20);
    scenario.runFor(Duration.ofSeconds(5));
  }

  private void resumeFollower(SimulatedNode follower) {
    follower.disk.clearFaults();
    scenario.cluster.startNodes();
    scenario.runFor(Duration.ofSeconds(15));
  }

  private void deleteRecords(long endOffset) {
    configureTopic("cleanup.policy", "compact,delete");
    scenario.runFor(Duration.ofSeconds(1));
    var topic =
        new DeleteRecordsTopic()
            .setName("table")
            .setPartitions(List.of(new DeleteRecordsPartition().setOffset(endOffset)));
    var request = new DeleteRecordsRequestData().setTopics(List.of(topic));
    var client = new BlockingKafkaClient(scenario, /* isJava= */ true);
    assertThat(client.callNode(requireNonNull(scenario.cluster.findLeader(groupId)), request))
        .isEqualTo(Errors.NONE);
    scenario.runFor(Duration.ofSeconds(20));
  }

  private Partition getLeaderPartition() {
    SimulatedNode leader = requireNonNull(scenario.cluster.findLeader(groupId));
    return requireNonNull(leader.findPartition(groupId));
  }

  private void configureTopic(String key, String value) {
    clients.waitFor(clients.admin.configureTopicAsync("table", Map.of(key, value), List.of()));
  }

  private List<SimulatedNode> createEmptyTopic(int replicationFactor) {
    scenario.performOperation(
        new CreateTopic(
            "table",
            1,
            replicationFactor,
            Map.of("cleanup.policy", "compact", "min.cleanable.dirty.ratio", "0")));
    groupId = requireNonNull(scenario.cluster.getMetadata().getTopic("table")).groupIds()[0];
    return scenario.cluster.getHosts(groupId);
  }

  private List<SimulatedNode> createTopic(int replicationFactor, int passCount) {
    createEmptyTopic(replicationFactor);
    for (int index = 0; index < KEY_COUNT; index++) {
      commitRecord("key" + index, "x".repeat(VALUE_BYTES));
    }
    if (passCount > 0) {
      compactTopic();
    }
    return scenario.cluster.getHosts(groupId);
  }

  private void compactTopic() {
    configureTopic("segment.ms", "1000");
    scenario.runFor(Duration.ofSeconds(60));
  }

  private void interruptCopyAfterFirstChunk(SimulatedNode follower) {
    follower.killProcess();
    commitRecord("later", "value");
    compactTopic();
    resumeCopyUntilFirstChunk(follower);
  }

  private void resumeCopyUntilFirstChunk(SimulatedNode follower) {
    dropAppendsAfterFirstChunk(follower);
    follower.startProcess();
    scenario.runFor(Duration.ofSeconds(5));
    assertThat(requireNonNull(follower.findReplica(groupId)).getLogReader().getBaseIndex())
        .isPositive();
  }

  private void dropAppendsAfterFirstChunk(SimulatedNode follower) {
    AtomicLong firstChunkIndex = new AtomicLong(Long.MAX_VALUE);
    scenario.simulation.setInterceptor(
        (source, target, message) -> {
          if (!target.equals(follower.getHost())
              || !(message instanceof RaftMessage.Append append)
              || append.groupId() != groupId) {
            return 0;
          }
          if (append.entries().stream().anyMatch(entry -> entry.payload().length > VALUE_BYTES)) {
            firstChunkIndex.accumulateAndGet(append.previousIndex(), Math::min);
          }
          return append.previousIndex() > firstChunkIndex.get() - (dropsFirstChunk ? 1 : 0)
              ? SimulatedNetwork.Interceptor.DROP
              : 0;
        });
  }

  private Findings recoverWithout(List<SimulatedNode> lostNodes) throws IOException {
    Findings findings = runRecoveryWithout(lostNodes);
    scenario.runFor(Duration.ofSeconds(30));
    scenario.waitUntilReplicated();
    return findings;
  }

  private Findings runRecoveryWithout(List<SimulatedNode> lostNodes) throws IOException {
    return runRecoveryWithout(lostNodes, (source, target, message) -> 0);
  }

  private Findings runRecoveryWithout(
      List<SimulatedNode> lostNodes, SimulatedNetwork.Interceptor interceptor) throws IOException {
    lostNodes.forEach(SimulatedNode::eraseDisk);
    scenario.simulation.setInterceptor(interceptor);
    scenario.simulation.monitor.resetHistory();
    scenario.cluster.startNodes();
    // Every replica is appointed once, and tries to adopt the best log.
    scenario.runFor(Duration.ofMinutes(2));
    RecoveryPlan plan = new SimulatedRecovery(scenario).applyPlan(List.of());
    scenario.cluster.startNodes();
    scenario.waitUntil(Duration.ofMinutes(1), () -> scenario.cluster.findLeader(groupId) != null);
    return plan.findings();
  }

  private void commitRecord(String key, String value) {
    commitRecord(key, key, value);
  }

  private void commitRecord(String idempotencyKey, String key, @Nullable String value) {
    var producer = clients.openProducer(null);
    var records = List.of(new ProducerRecord<>("table", key, value));
    assertThat(clients.waitFor(producer.commitRecordsAsync(idempotencyKey, null, records)))
        .isInstanceOf(Committed.class);
    clients.waitFor(producer.closeAsync());
    scenario.runFor(Duration.ofSeconds(1));
  }

  private Set<String> readKeys() {
    return readLatestValues().keySet();
  }

  /** Returns each key's last value, without its padding. */
  private Map<String, String> readLatestValues() {
    Partition partition = getLeaderPartition();
    Map<String, String> values = new TreeMap<>();
    for (long offset = partition.getLogStartOffset(); offset < partition.getLogEndOffset(); ) {
      ReadResult result = clients.readBatches(groupId, offset);
      assertThat(result.nextOffset()).as("%s", result.status()).isGreaterThan(offset);
      result
          .batches()
          .forEach(
              batch ->
                  MemoryRecords.readableRecords(batch)
                      .records()
                      .forEach(
                          record ->
                              values.put(
                                  Utils.utf8(record.key()),
                                  record.hasValue() ? Utils.utf8(record.value()).strip() : null)));
      offset = result.nextOffset();
    }
    return values;
  }
}
