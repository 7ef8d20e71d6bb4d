package io.verdict.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.verdict.client.Committed;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.server.partition.Partition;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Kafka's clients ignore a leader whose epoch is below one that they have seen. */
class RestoredMetadataTest {
  private final Scenario scenario = Scenario.startCluster(3, 3, 1);

  @Test
  void eachRestorePassesTheLostEpochsAndGroupIdsOnce() throws IOException {
    ClusterCopy backup = ClusterCopy.createBackup(scenario, new OutcomeClients(scenario).getNow());
    for (int count = 0; count < 3; count++) {
      restartNodes();
    }

    for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
      int lostEpoch = getLeaderEpoch();
      int lostNextGroupId = getMetadata().getNextGroupId();
      scenario.runFor(Duration.ofSeconds(10));
      backup.replaceDisks(scenario.cluster.nodes);
      restartNodes();
      int restoredEpoch = getLeaderEpoch();
      assertThat(restoredEpoch).isGreaterThan(lostEpoch);
      assertThat(getMetadata().getNextGroupId()).isGreaterThan(lostNextGroupId);

      restartNodes();
      assertThat(getLeaderEpoch()).isBetween(restoredEpoch, restoredEpoch + 10);
    }
  }

  @Test
  void restoreOfANewerBackupExceedsTheEpochsAndGroupIdsOfAnEarlierRestore() throws IOException {
    assertSecondRestoreRaisesEpochsAndGroupIds();
  }

  @Test
  @ExpectedToFail(
      value = "second-restore-lowers-leader-epochs: both backups are ahead of the clock",
      withExceptions = MultipleFailuresError.class)
  void secondRestoreRaisesEpochsIfBothBackupsCloselyFollowARestore() throws IOException {
    ClusterCopy.createBackup(scenario, new OutcomeClients(scenario).getNow())
        .replaceDisks(scenario.cluster.nodes);
    restartNodes();

    assertSecondRestoreRaisesEpochsAndGroupIds();
  }

  @Test
  @ExpectedToFail(
      value = "restore-after-recover-lowers-leader-epochs: a recovery ends ahead of the clock",
      withExceptions = MultipleFailuresError.class)
  void secondRestoreRaisesEpochsAfterARecovery() throws IOException {
    OutcomeClients clients = new OutcomeClients(scenario);
    ClusterCopy backup = ClusterCopy.createBackup(scenario, clients.getNow());
    backup.replaceDisks(scenario.cluster.nodes);
    restartNodes();
    scenario.cluster.controllers.subList(1, 3).forEach(SimulatedNode::eraseDisk);
    scenario.simulation.monitor.resetHistory();
    scenario.cluster.startNodes();
    scenario.runFor(Duration.ofSeconds(20));
    new SimulatedRecovery(scenario).recoverCluster();
    scenario.runFor(Duration.ofSeconds(10));
    int lostEpoch = getLeaderEpoch();

    backup.replaceDisks(scenario.cluster.nodes);
    restartNodes();

    var actual = getLeaderEpoch();
    assertAll(() -> assertThat(actual).isGreaterThan(lostEpoch));
  }

  private void assertSecondRestoreRaisesEpochsAndGroupIds() throws IOException {
    OutcomeClients clients = new OutcomeClients(scenario);
    ClusterCopy olderBackup = ClusterCopy.createBackup(scenario, clients.getNow());
    restartNodes();
    scenario.runFor(Duration.ofMinutes(1));
    ClusterCopy newerBackup = ClusterCopy.createBackup(scenario, clients.getNow());
    olderBackup.replaceDisks(scenario.cluster.nodes);
    restartNodes();
    int lostEpoch = getLeaderEpoch();
    int lostNextGroupId = getMetadata().getNextGroupId();

    newerBackup.replaceDisks(scenario.cluster.nodes);
    restartNodes();

    var actual = getLeaderEpoch();
    assertAll(() -> assertThat(actual).isGreaterThan(lostEpoch));
    assertThat(getMetadata().getNextGroupId()).isGreaterThan(lostNextGroupId);
  }

  /** Kafka Streams moves a task only if this lag is within {@code acceptable.recovery.lag}. */
  @Test
  @ExpectedToFail(
      value = "restored-changelog-blocks-streams-scale-out: the end offset follows the gap",
      withExceptions = MultipleFailuresError.class)
  void readerOfAnIdleRestoredPartitionHasAnAcceptableLag() throws IOException {
    OutcomeClients clients = new OutcomeClients(scenario);
    int groupId = getMetadata().getNextGroupId();
    clients.createTopic();
    long lastOffset = commitRecord(clients, "stored");

    ClusterCopy.createBackup(scenario, clients.getNow()).replaceDisks(scenario.cluster.nodes);
    restartNodes();

    SimulatedNode leader = requireNonNull(scenario.cluster.findLeader(groupId));
    var actual = requireNonNull(leader.findPartition(groupId)).getLogEndOffset() - lastOffset;
    assertAll(() -> assertThat(actual).isLessThanOrEqualTo(10_000));
  }

  /** A reader's checkpoint outside the cluster is not rolled back by a restore. */
  @Test
  void noRestoreReusesTheOffsetOfALostRecord() throws IOException {
    OutcomeClients clients = new OutcomeClients(scenario);
    clients.createTopic();
    commitRecord(clients, "stored");
    ClusterCopy backup = ClusterCopy.createBackup(scenario, clients.getNow());
    restartNodes();
    long lostOffset = commitRecord(clients, "lost");

    for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
      backup.replaceDisks(scenario.cluster.nodes);
      restartNodes();
      long offset = commitRecord(clients, "restored" + restoreCount);
      assertThat(offset).isGreaterThan(lostOffset);
      restartNodes();
      lostOffset = commitRecord(clients, "restarted" + restoreCount);
      assertThat(lostOffset).isEqualTo(offset + 1);
    }
  }

  @Test
  void restoreThatARecoveryCompletesReusesNoOffset() throws IOException {
    OutcomeClients clients = new OutcomeClients(scenario);
    clients.createTopic();
    commitRecord(clients, "stored");
    ClusterCopy backup = ClusterCopy.createBackup(scenario, clients.getNow());
    restartNodes();
    long lostOffset = commitRecord(clients, "lost");

    backup.replaceDisks(scenario.cluster.nodes);
    scenario.cluster.controllers.subList(0, 2).forEach(SimulatedNode::eraseDisk);
    restartNodes();
    new SimulatedRecovery(scenario).recoverCluster();
    restartNodes();

    assertThat(commitRecord(clients, "restored")).isGreaterThan(lostOffset);
  }

  @Test
  void repeatedGrowthReusesNoOffsetOrEpochOfALostPartition() throws IOException {
    OutcomeClients clients = new OutcomeClients(scenario);
    scenario.performOperation(new AdminOperation.CreateTopic("grown", 1, 3, Map.of()));
    ClusterCopy backup = ClusterCopy.createBackup(scenario, clients.getNow());
    restartNodes();
    Partition lost = addPartition("grown");
    assertThat(lost.getLogEndOffset()).isZero();

    for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
      backup.replaceDisks(scenario.cluster.nodes);
      restartNodes();
      Partition added = addPartition("grown");
      assertThat(added.getLogEndOffset()).isGreaterThan(lost.getLogEndOffset() + 1_000_000);
      assertThat(added.getLeaderEpoch()).isGreaterThan(lost.getLeaderEpoch());
      lost = added;
    }
  }

  @Test
  @ExpectedToFail(
      value = "repeated-growth-reuses-offsets: nothing that survives names a lost topic",
      withExceptions = MultipleFailuresError.class)
  void recreatedTopicReusesNoOffsetOfALostRecord() throws IOException {
    OutcomeClients clients = new OutcomeClients(scenario);
    ClusterCopy backup = ClusterCopy.createBackup(scenario, clients.getNow());
    restartNodes();
    clients.createTopic();
    long lostOffset = commitRecord(clients, "lost");

    backup.replaceDisks(scenario.cluster.nodes);
    restartNodes();
    clients.createTopic();

    var actual = commitRecord(clients, "restored");
    assertAll(() -> assertThat(actual).isGreaterThan(lostOffset));
  }

  /** Returns the leader of the new second partition of {@code topic}. */
  private Partition addPartition(String topic) {
    scenario.performOperation(new AdminOperation.GrowTopic(topic, 2));
    scenario.runFor(Duration.ofSeconds(2));
    int groupId = requireNonNull(getMetadata().getTopic(topic)).groupIds()[1];
    return requireNonNull(
        requireNonNull(scenario.cluster.findLeader(groupId)).findPartition(groupId));
  }

  /** Returns the record's offset. */
  private static long commitRecord(OutcomeClients clients, String key) {
    var producer = clients.openProducer(null);
    var committed = (Committed) clients.commitKey(producer, key, clients.getNow());
    clients.waitFor(producer.closeAsync());
    return committed.positions().get(0).offset();
  }

  private void restartNodes() {
    scenario.cluster.nodes.forEach(SimulatedNode::killProcess);
    scenario.cluster.startNodes();
    scenario.runFor(Duration.ofSeconds(10));
  }

  private int getLeaderEpoch() {
    return requireNonNull(getMetadata().getPartition(GroupIds.FIRST_PARTITION)).leaderEpoch();
  }

  private ClusterMetadata getMetadata() {
    return scenario.cluster.controllers.get(0).getLoops().get(0).context().cluster().getMetadata();
  }
}
