package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.VerdictAdmin;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.ControllerMessage;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.transaction.KeyState;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.server.node.NodeLoop;
import io.verdict.server.partition.Partition;
import io.verdict.server.raft.LogReader;
import io.verdict.server.wal.StorageConfig;
import io.verdict.testkit.history.Event;
import io.verdict.testkit.history.Event.Api;
import io.verdict.testkit.history.Event.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The failures that the product exists for, on whole clusters. All times are simulated. */
class FailureScenarioTest {
  @Test
  void diskStallsAndJitterCauseNoElection() {
    Scenario scenario = Scenario.startCluster(5, 3, 1);
    long electionCount = scenario.getElectionCount();

    runStorm(scenario);

    assertThat(scenario.getElectionCount()).isEqualTo(electionCount);
    scenario.checkPromises();
  }

  @Test
  void electionStormCausesNoUnknownOutcome() {
    Scenario scenario = Scenario.startCluster(5, 3, 1);
    scenario.context.scheduleRepeating(Duration.ofSeconds(3), scenario::deposeLeaders);

    runStorm(scenario);

    assertThat(scenario.getElectionCount()).isGreaterThan(60);
    scenario.checkPromises();
  }

  @Test
  void electionStormIsNotMistakenForOverload() {
    Scenario scenario = Scenario.startCluster(5, 3, 1);
    scenario.context.scheduleRepeating(Duration.ofSeconds(3), scenario::deposeLeaders);

    runStorm(scenario, 5);
  }

  private static void runStorm(Scenario scenario) {
    runStorm(scenario, 1);
  }

  /** Commits for a minute with 300 ms stalls on every disk and 50 ms of jitter on every link. */
  private static void runStorm(Scenario scenario, int checkoutsPerStep) {
    SimulatedProducer producer = scenario.openProducer();
    scenario.network.setDelay(Duration.ZERO, Duration.ofMillis(50));
    List<CheckoutAttempt> attempts = new ArrayList<>();
    for (int step = 0; step < 1_200; step++) {
      for (SimulatedNode node : scenario.cluster.nodes) {
        if (scenario.context.drawEvent(0.01)) {
          node.disk.stallFor(Duration.ofMillis(300));
        }
      }
      for (int count = 0; count < checkoutsPerStep; count++) {
        attempts.add(scenario.startCheckout(producer, Api.COMMIT_RECORDS, Event.Intent.COMMIT));
      }
      scenario.runFor(Duration.ofMillis(50));
    }
    scenario.runFor(Duration.ofSeconds(3));
    assertThat(attempts)
        .extracting(CheckoutAttempt::getProducerResult)
        .containsOnly(Result.COMMITTED);
  }

  @Test
  void answers120000PendingCommitsAfterAThreeSecondHandover() {
    Scenario scenario = Scenario.startCluster(5, 3, 1);
    List<SimulatedProducer> producers = Stream.generate(scenario::openProducer).limit(120).toList();
    producers.forEach(scenario::commitTransaction);
    CheckoutAttempt.Script script =
        new CheckoutAttempt.Script(
            Api.COMMIT_RECORDS,
            Event.Intent.COMMIT,
            List.of(new CheckoutAttempt.Target(Topics.PERMANENT.get(0), 0)),
            0,
            Duration.ZERO);
    scenario.cluster.controllers.forEach(node -> node.getProcess().pauseFor(Duration.ofSeconds(3)));
    scenario.deposeLeaders();
    List<CheckoutAttempt> attempts = new ArrayList<>();
    for (SimulatedProducer producer : producers) {
      for (int count = 0; count < 1_000; count++) {
        attempts.add(scenario.startCheckout(producer, script));
      }
      scenario.runFor(Duration.ofMillis(10));
    }
    scenario.runFor(Duration.ofMillis(1_790));
    assertThat(attempts).hasSize(120_000).allMatch(CheckoutAttempt::isPending);

    scenario.waitUntil(
        Duration.ofSeconds(1), () -> attempts.stream().noneMatch(CheckoutAttempt::isPending));

    assertThat(attempts.stream().map(CheckoutAttempt::getProducerResult).distinct())
        .containsExactly(Result.COMMITTED);
    scenario.checkPromises();
  }

  /** What a producer does after flushing, and how long readers may then be held back. */
  enum Hang {
    KILLED(1_000),
    PAUSED(3_000),
    ALIVE(Scenario.TRANSACTION_TIMEOUT_MILLIS + 1_000);

    final Duration releaseTimeout;

    Hang(int releaseTimeoutMillis) {
      releaseTimeout = Duration.ofMillis(releaseTimeoutMillis);
    }
  }

  @ParameterizedTest
  @EnumSource(Hang.class)
  void releasesReadersOfATransactionHangingOn28Partitions(Hang hang) {
    Scenario scenario = Scenario.startCluster(3, 4, 14);
    SimulatedProducer hangingProducer = scenario.openProducer();
    SimulatedProducer otherProducer = scenario.openProducer();
    scenario.startCheckout(hangingProducer, Api.TRANSACTION, Event.Intent.ABANDON);
    scenario.waitUntil(Duration.ofSeconds(1), () -> countBlockedPartitions(scenario) == 28);

    switch (hang) {
      case KILLED -> hangingProducer.process.kill();
      case PAUSED -> hangingProducer.pauseProcess(Duration.ofSeconds(20));
      case ALIVE -> {}
    }

    scenario.commitTransaction(otherProducer);
    scenario.waitUntil(Duration.ofMillis(100), () -> countBlockedPartitions(scenario) == 0);
    scenario.waitUntil(
        hang.releaseTimeout,
        () ->
            streamLeaders(scenario)
                .allMatch(partition -> partition.listOpenTransactions(1).isEmpty()));
    scenario.checkPromises();
  }

  private static long countBlockedPartitions(Scenario scenario) {
    return streamLeaders(scenario)
        .filter(partition -> partition.getLastStableOffset() < partition.getLogEndOffset())
        .count();
  }

  private static Stream<Partition> streamLeaders(Scenario scenario) {
    return scenario.cluster.getGroupIds().stream()
        .filter(GroupIds::isPartition)
        .map(groupId -> scenario.cluster.findLeader(groupId).findPartition(groupId));
  }

  @Test
  void refusesWithoutAControllerMajorityAndResolvesWhenItReturns() {
    Scenario scenario = Scenario.startCluster(5, 3, 1);
    SimulatedProducer producer = scenario.openProducer();
    scenario.commitTransaction(producer);

    scenario.cluster.controllers.subList(0, 3).forEach(SimulatedNode::losePower);
    CheckoutAttempt inFlight =
        scenario.startCheckout(producer, Api.TRANSACTION, Event.Intent.COMMIT);
    scenario.runFor(Duration.ofMillis(2_500));
    CheckoutAttempt refused =
        scenario.startCheckout(producer, Api.TRANSACTION, Event.Intent.COMMIT);
    scenario.runFor(Duration.ofMillis(1));
    assertThat(refused.getProducerResult()).isEqualTo(Result.REFUSED);
    scenario.runFor(Duration.ofMillis(7_499));
    assertThat(inFlight.getProducerResult()).isEqualTo(Result.UNKNOWN);

    Resolver resolver = scenario.simulation.workload.resolvers.get(0);
    CheckoutWorkload.resolveAttempt(resolver, inFlight);
    scenario.runFor(Duration.ofSeconds(5));
    assertThat(resolver.isIdle()).isFalse();
    scenario.cluster.controllers.get(0).startProcess();
    scenario.waitUntil(Duration.ofSeconds(4), resolver::isIdle);
    scenario.checkPromises();
  }

  @Test
  void resolvesAndReleasesReadersThroughAMajorityThatExcludesTheLeader() {
    Scenario scenario = Scenario.startCluster(3, 3, 1);
    SimulatedProducer producer = scenario.openProducer();
    CheckoutAttempt committed = scenario.commitTransaction(producer);
    CheckoutAttempt open = scenario.startCheckout(producer, Api.TRANSACTION, Event.Intent.ABANDON);
    scenario.runFor(Duration.ofMillis(100));
    int shard = ((TransactionHandle) open.getHandle()).transactionId().shard();
    SimulatedNode leader = scenario.cluster.findLeader(GroupIds.getShardGroupId(shard));

    scenario.network.partitionHosts(
        List.of(leader.getHost()), List.of("resolver", "node3", "node4", "node5"));
    producer.killProcess();
    scenario.waitUntil(Duration.ofSeconds(10), () -> countBlockedPartitions(scenario) == 0);
    var committedOutcome = scenario.resolveHandle(committed);
    VerdictAdmin admin = new Resolver(scenario.context, scenario.cluster, "resolver").admin;
    var keyStatuses =
        IntStream.range(0, 20).mapToObj(key -> admin.resolveKeyAsync("key" + key)).toList();

    scenario.waitUntil(
        Duration.ofSeconds(3),
        () ->
            committedOutcome.isDone() && keyStatuses.stream().allMatch(CompletableFuture::isDone));
    assertThat(committedOutcome.join()).isInstanceOf(Committed.class);
    assertThat(keyStatuses).allMatch(status -> status.join().state() == KeyState.CLOSED);
    assertThat(scenario.cluster.findLeader(GroupIds.getShardGroupId(shard))).isEqualTo(leader);
    scenario.checkPromises();
  }

  @Test
  void servesOnlyCommittedRecordsFromSegmentsWithCorruptHeads() {
    Scenario scenario = Scenario.startClusterWithTinyStorage();
    SimulatedProducer producer = scenario.openProducer();
    for (int count = 0; count < 300; count++) {
      scenario.startCheckout(producer, Api.TRANSACTION, Event.Intent.ABORT);
      scenario.commitTransaction(producer);
      scenario.runFor(Duration.ofMillis(50));
    }
    scenario.runFor(Duration.ofSeconds(10));

    for (SimulatedNode node : scenario.cluster.nodes) {
      List<String> paths =
          node.disk.listFiles().stream()
              .filter(path -> path.startsWith("segments/" + GroupIds.FIRST_PARTITION + "-"))
              .toList();
      assertThat(paths).hasSizeGreaterThan(5);
      paths.forEach(path -> node.disk.corruptByte(path, 20));
    }

    scenario.checkPromises();
  }

  @Test
  void controllersThatStopTogetherHandOverToTheOthers() {
    Scenario scenario = Scenario.startCluster(5, 3, 1);
    scenario.runFor(Duration.ofSeconds(1));
    List<SimulatedNode> stoppingNodes = scenario.cluster.controllers.subList(0, 2);
    long electionCount = scenario.getElectionCount();

    for (SimulatedNode node : stoppingNodes) {
      for (NodeLoop nodeLoop : node.getLoops()) {
        EventLoop loop = nodeLoop.context().loop();
        loop.execute(() -> loop.scheduleRepeating(50_000_000, nodeLoop.raft()::prepareShutdown));
      }
    }
    scenario.runFor(Duration.ofMillis(500));

    for (int groupId = 0; groupId <= scenario.cluster.plan.shardCount(); groupId++) {
      assertThat(scenario.cluster.findLeader(groupId)).isNotNull().isNotIn(stoppingNodes);
    }
    // The stopping nodes are the preferred leaders of three groups.
    assertThat(scenario.getElectionCount() - electionCount).isLessThanOrEqualTo(3);
  }

  @Test
  void shardLeaderWithACorruptOldestHeadRebuildsAWipedReplica() {
    Scenario scenario = Scenario.startClusterWithTinyStorage();
    SimulatedProducer producer = scenario.openProducer();
    int groupId = GroupIds.getShardGroupId(0);
    SimulatedNode leader = scenario.cluster.findLeader(groupId);
    LogReader log = leader.findReplica(groupId).getLogReader();
    while (log.getSegments().size() < 2) {
      scenario.commitTransaction(producer);
    }
    leader
        .findLoop(groupId)
        .context()
        .loop()
        .execute(() -> log.deleteSegmentsThrough(Long.MAX_VALUE));
    scenario.runFor(Duration.ofSeconds(10));
    long baseIndex = log.getBaseIndex();
    new DiskDamage(scenario.context, scenario.cluster).corruptOldestHeads(leader);

    scenario.cluster.nodes.get((leader.getNodeId() + 1) % 3).eraseDisk();
    scenario.cluster.startNodes();

    scenario.waitUntilReplicated();
    assertThat(log.getBaseIndex()).isGreaterThan(baseIndex);
    scenario.checkPromises();
  }

  @Test
  void startingNodeDoesNotCheckpointEntriesThatItHasYetToApply() {
    Scenario scenario = Scenario.startCluster(3, 3, 1);
    scenario.commitTransaction(scenario.openProducer());
    SimulatedNode broker = scenario.cluster.brokers.get(0);
    scenario.cluster.nodes.forEach(SimulatedNode::killProcess);

    broker.startProcess();
    scenario.runFor(Duration.ofSeconds(5));
    long syncCount = broker.disk.getSyncCount();
    scenario.runFor(StorageConfig.DEFAULT.checkpointInterval().multipliedBy(2));

    assertThat(broker.isServing()).isFalse();
    assertThat(broker.disk.getSyncCount()).isEqualTo(syncCount);
    scenario.checkPromises();
  }

  @Test
  void oldMetadataDoesNotDeleteReplicasThatHaveBecomeVotersAgain() {
    Scenario scenario = Scenario.startCluster(3, 5, 1);
    scenario.commitTransaction(scenario.openProducer());
    moveFirstPartition(scenario, 5, 3, 4);
    scenario.runFor(Duration.ofSeconds(1));
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            message instanceof ControllerMessage.MetadataUpdate && target.matches("node[34]")
                ? Duration.ofMillis(2_500).toNanos()
                : 0);

    moveFirstPartition(scenario, 5, 6, 7);
    moveFirstPartition(scenario, 5, 3, 4);

    scenario.runFor(Duration.ofSeconds(5));
    scenario.checkPromises();
  }

  private static void moveFirstPartition(Scenario scenario, int... nodeIds) {
    String topic = Topics.PERMANENT.get(0);
    var operation = new AdminOperation.ReassignPartition(topic, 0, nodeIds);
    scenario.simulation.workload.resolvers.get(0).performOperation(operation, ErrorCode.NONE);
    int groupId = scenario.cluster.getMetadata().getTopic(topic).groupIds()[0];
    scenario.waitUntil(
        Duration.ofSeconds(5),
        () ->
            Arrays.equals(
                scenario.cluster.getMetadata().getPartition(groupId).replicaNodeIds(), nodeIds));
  }

  @Test
  void resolvesWithThreeOfFiveControllersAndNoBroker() {
    Scenario scenario = Scenario.startCluster(5, 3, 1);
    SimulatedProducer producer = scenario.openProducer();
    CheckoutAttempt committed = scenario.commitTransaction(producer);
    CheckoutAttempt open = scenario.startCheckout(producer, Api.TRANSACTION, Event.Intent.ABANDON);
    scenario.runFor(Duration.ofMillis(100));

    producer.killProcess();
    scenario.cluster.nodes.forEach(SimulatedNode::losePower);
    scenario.cluster.controllers.subList(2, 5).forEach(SimulatedNode::startProcess);
    var committedOutcome = scenario.resolveHandle(committed);
    var openOutcome = scenario.resolveHandle(open);

    scenario.waitUntil(
        Duration.ofSeconds(4), () -> committedOutcome.isDone() && openOutcome.isDone());
    assertThat(committedOutcome.join()).isInstanceOf(Committed.class);
    assertThat(openOutcome.join()).isInstanceOf(Aborted.class);
    scenario.checkPromises();
  }
}
