package io.verdict.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.verdict.client.ClusterLoss;
import io.verdict.protocol.codec.Codec;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.protocol.transaction.KeyState;
import io.verdict.server.controller.MetadataRecord;
import io.verdict.server.identity.GenerationFile;
import io.verdict.server.identity.StagedRecovery;
import io.verdict.server.recovery.LocalRecovery;
import io.verdict.server.recovery.apply.PlanApplier;
import io.verdict.server.recovery.plan.Findings;
import io.verdict.server.recovery.plan.RecoveryPlan;
import io.verdict.server.wal.LogEdit;
import io.verdict.server.wal.OfflineLogEditor;
import io.verdict.server.wal.OfflineLogReader;
import io.verdict.testkit.simulator.SimulatedDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Interruptions of {@code verdict recover}, and mistakes of its operator. */
class RecoveryProcedureTest {
  private static final int LARGE_RECORD_COUNT = 150;

  private final Scenario scenario = Scenario.startCluster(3, 3, 1);
  private final SimulatedCluster cluster = scenario.cluster;
  private OutcomeClients clients = new OutcomeClients(scenario);
  private final SimulatedRecovery recovery = new SimulatedRecovery(scenario);
  private final SimulatedNode survivor = cluster.controllers.get(2);
  private final List<SimulatedNode> lostControllers = cluster.controllers.subList(0, 2);
  private int groupId;

  @BeforeEach
  void commitOneKey() {
    clients.createTopic();
    groupId = requireNonNull(cluster.getMetadata().getTopic("outcomes")).groupIds()[0];
    commitKey("kept");
    // A checkpoint stores the commit index.
    scenario.runFor(Duration.ofSeconds(40));
  }

  @Test
  void intactClusterNeedsNoPlan() throws IOException {
    cluster.controllers.get(0).eraseDisk();
    cluster.brokers.get(0).eraseDisk();

    assertThat(recovery.createPlan().needsRecovery()).isFalse();
  }

  @Test
  void lossOfAPartitionLosesNoOutcome() throws IOException {
    cluster.brokers.subList(0, 2).forEach(SimulatedNode::eraseDisk);

    assertThat(recovery.recoverCluster().recoveredGroups())
        .allMatch(group -> GroupIds.isPartition(group.groupId()));

    assertThat(clients.getLoss()).isEqualTo(ClusterLoss.NONE);
    assertRecovered();
  }

  @Test
  void equalInputsGiveEqualPlans() throws IOException {
    loseMajorities();
    cluster.nodes.forEach(SimulatedNode::killProcess);
    var procedure =
        new LocalRecovery(List.of(survivor.disk, cluster.brokers.get(2).disk), Set.of(0, 1, 3, 4));
    Codec<RecoveryPlan> codec = RecoveryPlan.FILE.codec();

    assertThat(codec.encode(procedure.createPlan(1, new SplittableRandom(1))))
        .isEqualTo(codec.encode(procedure.createPlan(1, new SplittableRandom(1))));
  }

  @Test
  void survivesAPowerLossAtEachDiskOperationOfTheFirstStart() throws IOException {
    loseMajorities();
    recovery.applyPlan(List.of());
    ClusterCopy stagedDisks = ClusterCopy.copyNodes(scenario);
    boolean wasActivationInterrupted = false;
    scenario.simulation.workload.resolvers.forEach(resolver -> resolver.process.kill());

    for (int operationCount = 0; ; operationCount++) {
      // No client may see this rollback of all nodes.
      clients.killProcess();
      stagedDisks.replaceDisks(cluster.nodes);
      clients = new OutcomeClients(scenario);
      survivor.disk.failAfterOperations(operationCount, survivor::losePower);
      cluster.startNodes();
      scenario.waitUntil(Duration.ofSeconds(10), () -> !survivor.isAlive());
      boolean isStaged = survivor.disk.exists(StagedRecovery.FILE.path());
      wasActivationInterrupted |= isStaged && survivor.disk.exists(GenerationFile.FILE.path());
      survivor.startProcess();
      scenario.runFor(Duration.ofSeconds(5));
      assertRecovered();
      if (!isStaged) {
        break;
      }
    }

    assertThat(wasActivationInterrupted).isTrue();
  }

  @Test
  void nodeThatMissedThePlanIsRefusedUntilItHasIt() throws IOException {
    lostControllers.forEach(SimulatedNode::eraseDisk);
    RecoveryPlan plan = recovery.applyPlan(List.of());
    SimulatedNode lateNode = cluster.brokers.get(0);
    PlanApplier.cancelPlan(lateNode.disk);
    lateNode.expectHalt("a recovery replaced");

    startNodes();
    assertThat(lateNode.isAlive()).isFalse();

    PlanApplier.applyPlan(lateNode.disk, plan);
    startNodes();
    assertRecovered();
    assertThat(lateNode.disk.listFiles()).noneMatch(path -> path.startsWith("suspect-"));
  }

  @Test
  void secondPlanReplacesOneThatIsNotActive() throws IOException {
    loseMajorities();
    RecoveryPlan firstPlan = recovery.createPlan();
    RecoveryPlan secondPlan = recovery.applyPlan(List.of());
    SimulatedNode broker = cluster.brokers.get(2);
    PlanApplier.applyPlan(broker.disk, firstPlan);

    startNodes();
    assertThat(broker.isAlive()).isTrue();
    assertThat(broker.isServing()).isFalse();

    cluster.nodes.forEach(SimulatedNode::killProcess);
    assertThatThrownBy(() -> PlanApplier.applyPlan(survivor.disk, firstPlan))
        .hasMessageContaining("obsolete");
    assertThatThrownBy(recovery::createPlan).hasMessageContaining("different generations");
    PlanApplier.applyPlan(broker.disk, secondPlan);
    startNodes();
    assertRecovered();
  }

  @Test
  void refusesAPlanAfterTheNodesRanAgain() throws IOException {
    cluster.brokers.subList(0, 2).forEach(SimulatedNode::eraseDisk);
    RecoveryPlan plan = recovery.createPlan();
    startNodes();
    cluster.nodes.forEach(SimulatedNode::killProcess);

    assertThatThrownBy(() -> PlanApplier.applyPlan(survivor.disk, plan))
        .hasMessageContaining("changed since it was inspected");
  }

  @Test
  void refusesASummaryThatPrecedesAnother() throws IOException {
    SimulatedNode.Backup oldCopy = survivor.createBackup();
    commitKey("later");
    survivor.restoreBackup(oldCopy);
    lostControllers.forEach(SimulatedNode::eraseDisk);

    assertThatThrownBy(recovery::createPlan).hasMessageContaining("a later state of node 2");
  }

  @Test
  void planOnOneNodeHaltsNoOtherAndCanBeCancelled() throws IOException {
    cluster.nodes.forEach(SimulatedNode::killProcess);
    var procedure =
        new LocalRecovery(cluster.nodes.stream().map(node -> node.disk).toList(), Set.of(0, 1));
    PlanApplier.applyPlan(
        survivor.disk,
        procedure.createPlan(clients.getNow().toEpochMilli(), new SplittableRandom(1)));

    startNodes();
    assertThat(survivor.isServing()).isFalse();
    commitKey("later");

    survivor.killProcess();
    assertThat(PlanApplier.cancelPlan(survivor.disk)).isTrue();
    startNodes();
    assertThat(cluster.nodes).allMatch(SimulatedNode::isServing);
    assertThat(clients.getLoss()).isEqualTo(ClusterLoss.NONE);
  }

  @Test
  void excludedControllersHaltWithoutErasingAnything() throws IOException {
    List<SimulatedNode> survivors = cluster.nodes.subList(2, 6);
    ClusterCopy volumes = ClusterCopy.copyNodes(scenario);
    lostControllers.forEach(SimulatedNode::eraseDisk);
    recovery.recoverCluster();
    ClusterCopy recovered = ClusterCopy.copyNodes(scenario);
    volumes.replaceDisks(lostControllers);
    lostControllers.forEach(node -> node.expectHalt("a recovery replaced"));
    lostControllers.forEach(SimulatedNode::startProcess);
    scenario.runFor(Duration.ofSeconds(5));

    survivors.forEach(SimulatedNode::startProcess);
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(lostControllers).noneMatch(SimulatedNode::isAlive);
    assertThat(cluster.nodes)
        .flatMap(node -> node.disk.listFiles())
        .noneMatch(path -> path.startsWith("suspect-"));
    recovered.replaceDisks(lostControllers);
    startNodes();
    assertRecovered();
  }

  @Test
  void recoversTwiceAndRestoresABackupOfEachGeneration() throws IOException {
    List<ClusterCopy> backups = new ArrayList<>();
    for (int count = 0; count < 2; count++) {
      backups.add(ClusterCopy.createBackup(scenario, clients.getNow()));
      loseMajorities();
      recovery.recoverCluster();
      assertRecovered();
    }

    for (ClusterCopy backup : backups) {
      SimulatedNode lateNode = cluster.brokers.get(0);
      lateNode.killProcess();
      backup.replaceDisks(cluster.nodes.stream().filter(node -> !node.equals(lateNode)).toList());
      lateNode.expectHalt("a recovery replaced");
      startNodes();
      assertThat(cluster.nodes).filteredOn(node -> !node.isServing()).containsExactly(lateNode);
      lateNode.eraseDisk();
      startNodes();
      assertRecovered();
    }
  }

  @Test
  void completesARecoveryThatRelease03HasStarted() throws IOException {
    cluster.nodes.forEach(SimulatedNode::killProcess);
    var start =
        new MetadataRecord.Entry(new UUID(0x5245434F56455259L, 1), new MetadataDelta(List.of()));
    for (SimulatedNode controller : cluster.controllers) {
      OfflineLogReader.LogSummary log = OfflineLogReader.open(controller.disk).getLogs().get(0);
      var entry =
          new LogEntry(log.lastTerm(), LogEntry.Type.COMMAND, MetadataRecord.CODEC.encode(start));
      OfflineLogEditor.applyEdits(
          controller.disk,
          List.of(new LogEdit.Continue(GroupIds.METADATA, log.lastIndex(), List.of(entry))));
    }
    startNodes();
    assertThat(cluster.findLeader(groupId)).as("a leader by outdated metadata").isNull();

    assertThat(recovery.recoverCluster().recoveredGroups())
        .extracting(Findings.RecoveredGroup::groupId)
        .containsExactly(GroupIds.METADATA);

    assertRecovered();
  }

  @Test
  void inspectionReadsNoEarlierRecordsWithoutOpenTransactions() throws IOException {
    commitLargeRecords();

    assertThat(countReadsOfInspection()).isLessThan(LARGE_RECORD_COUNT);
  }

  @Test
  @ExpectedToFail(
      value = "the search for the outcomes of open transactions reads every retained entry",
      withExceptions = MultipleFailuresError.class)
  void inspectionReadsNoRecordsThatPrecedeAnOpenTransaction() throws IOException {
    commitLargeRecords();
    clients.flushTransaction(clients.openProducer(null));
    scenario.runFor(Duration.ofSeconds(1));

    long readCount = countReadsOfInspection();

    assertAll(() -> assertThat(readCount).isLessThan(LARGE_RECORD_COUNT));
  }

  /** Each record takes a read of its own. */
  private void commitLargeRecords() {
    var producer = clients.openProducer(null);
    var records = List.of(new ProducerRecord<String, String>("outcomes", "x".repeat(150_000)));
    for (int index = 0; index < LARGE_RECORD_COUNT; index++) {
      clients.waitFor(producer.commitRecordsAsync("large-" + index, records));
    }
    // A checkpoint moves them from the write-ahead log to the segments.
    scenario.runFor(Duration.ofSeconds(40));
  }

  /** Returns the disk reads of one broker while the loss of the controllers is planned. */
  private long countReadsOfInspection() throws IOException {
    cluster.nodes.forEach(SimulatedNode::killProcess);
    lostControllers.forEach(SimulatedNode::eraseDisk);
    SimulatedDisk disk = cluster.brokers.get(0).disk;
    long previousCount = disk.getReadCount();
    recovery.createPlan();
    return disk.getReadCount() - previousCount;
  }

  private void loseMajorities() {
    lostControllers.forEach(SimulatedNode::eraseDisk);
    cluster.brokers.subList(0, 2).forEach(SimulatedNode::eraseDisk);
  }

  /** The scenario's own check needs metadata versions that never fall. */
  private boolean hasThreeVoters(int id) {
    SimulatedNode leader = cluster.findLeader(id);
    return leader != null
        && requireNonNull(leader.findReplica(id)).getVoters().stream()
                .filter(
                    voter ->
                        voter.directoryId() == cluster.nodes.get(voter.nodeId()).getDirectoryId())
                .count()
            == 3;
  }

  private void assertRecovered() {
    scenario.waitUntil(
        Duration.ofSeconds(20),
        () ->
            IntStream.of(GroupIds.METADATA, GroupIds.getShardGroupId(0), groupId)
                .allMatch(this::hasThreeVoters));
    assertThat(clients.waitFor(clients.admin.lookupKeyAsync("kept")).state())
        .isEqualTo(KeyState.COMMITTED);
    assertThat(clients.countRecords(groupId)).isEqualTo(1);
  }

  private void commitKey(String key) {
    var producer = clients.openProducer(null);
    clients.commitNewKey(producer, key);
    clients.waitFor(producer.closeAsync());
    scenario.runFor(Duration.ofSeconds(2));
  }

  private void startNodes() {
    cluster.startNodes();
    scenario.runFor(Duration.ofSeconds(10));
  }
}
