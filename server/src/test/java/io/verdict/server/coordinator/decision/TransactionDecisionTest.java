package io.verdict.server.coordinator.decision;

import static io.verdict.server.coordinator.Decisions.assertAborted;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.ClusterClient;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage.CommitTransaction;
import io.verdict.protocol.message.CoordinatorMessage.GetTransactionStatus;
import io.verdict.protocol.message.CoordinatorMessage.InquireOutcome;
import io.verdict.protocol.message.CoordinatorMessage.KeyStatus;
import io.verdict.protocol.message.CoordinatorMessage.LookupKey;
import io.verdict.protocol.message.CoordinatorMessage.PushOutcome;
import io.verdict.protocol.message.CoordinatorMessage.ResolveKey;
import io.verdict.protocol.message.CoordinatorMessage.TransactionStatus;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.CoordinatorConfig;
import io.verdict.server.coordinator.CoordinatorFixture;
import io.verdict.server.coordinator.SimulatedControllers;
import io.verdict.server.coordinator.SimulatedControllers.ClientHost;
import io.verdict.server.coordinator.SimulatedControllers.ControllerHost;
import io.verdict.server.coordinator.format.OutcomePage;
import io.verdict.server.raft.Replica;
import io.verdict.server.wal.StorageConfig;
import io.verdict.testkit.simulator.SimulatedKeyValueStores;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TransactionDecisionTest extends CoordinatorFixture {
  @Test
  void commitIsFinalAndHasItsLogIndex() {
    TransactionId id = createId(0, 0);
    TransactionStatus open = getStatus(id);
    assertThat(open.error()).isEqualTo(ErrorCode.NONE);
    assertThat(open.decision()).isNull();

    Decision decision = commitTransaction(id, null);

    assertThat(decision.isCommitted()).isTrue();
    assertThat(decision.logIndex()).isPositive();
    assertThat(resolveTransaction(id)).isEqualTo(decision);
    cluster.restartAllAfterPowerLoss();
    assertThat(resolveTransaction(id)).isEqualTo(decision);
  }

  @Test
  void raceDelayedCommitLosesToResolution() {
    TransactionId id = createId(0, 0);
    ClientHost owner = cluster.startClient();
    delayCommits(owner, Duration.ofMillis(700));
    cluster.sendMessages(owner, cluster.waitForLeader(0), 0, createCommit(id, null));
    simulator.runFor(Duration.ofMillis(100));

    Decision resolved = resolveTransaction(id);
    assertThat(assertAborted(resolved).reason()).isEqualTo(AbortReason.RESOLVED);
    assertThat(owner.getReceived(TransactionStatus.class)).isEmpty();

    simulator.runFor(Duration.ofSeconds(1));
    assertThat(owner.getReceived(TransactionStatus.class))
        .extracting(TransactionStatus::decision)
        .containsExactly(resolved);
  }

  @Test
  void raceDeposedLeaderReportsNoAbsence() {
    TransactionId id = createId(KEY_SHARD, 0);
    ControllerHost deposed = cluster.waitForLeader(KEY_SHARD);
    ClientHost observer = cluster.startClient();
    cluster.isolateFromControllers(deposed);
    deposed.process.pause();
    assertThat(commitTransaction(id, KEY).isCommitted()).isTrue();
    TransactionId newProducerId = createId(openProducer("checkout-2"), KEY_SHARD, 0);
    assertThat(commitTransaction(newProducerId, null).isCommitted()).isTrue();

    deposed.process.resume();
    cluster.sendMessages(
        observer,
        deposed,
        KEY_SHARD,
        new GetTransactionStatus(id),
        new GetTransactionStatus(newProducerId),
        createAbort(id, AbortReason.RESOLVED),
        new LookupKey(1, KEY),
        new ResolveKey(2, KEY, ResolveKey.NO_HANDLE));
    simulator.runFor(Duration.ofMillis(50));
    assertThat(deposed.getReplica(KEY_SHARD).hasQuorum()).as("it has not noticed yet").isTrue();
    simulator.runFor(Duration.ofSeconds(5));
    simulator.getNetwork().healLinks();
    simulator.runFor(Duration.ofSeconds(5));

    assertThat(observer.getReceived(TransactionStatus.class))
        .allMatch(status -> status.error() == ErrorCode.NOT_LEADER);
    assertThat(observer.getReceived(KeyStatus.class))
        .allMatch(status -> status.error() == ErrorCode.NOT_LEADER);
    assertThat(resolveTransaction(id).isCommitted()).isTrue();
  }

  @Test
  void firstRequestWinsAmongUncommittedOnesAndTheyShareAnEntry() {
    TransactionId first = createId(0, 0);
    TransactionId second = createId(0, 1);

    List<TransactionStatus> responses =
        exchangeMessages(
            0,
            TransactionStatus.class,
            createCommit(first, null),
            createAbort(second, AbortReason.REQUESTED),
            createAbort(first, AbortReason.RESOLVED),
            createCommit(second, null));

    long index = responses.get(0).decision().logIndex();
    assertThat(responses)
        .extracting(TransactionStatus::decision)
        .containsExactly(
            new Decision.Commit(index), new Decision.Abort(AbortReason.REQUESTED, index));
  }

  @Test
  void nothingIsAnsweredBeforeAMajorityHasSynced() {
    ControllerHost leader = cluster.waitForLeader(0);
    cluster.hosts.stream()
        .filter(host -> !host.equals(leader))
        .forEach(host -> host.disk.stallFor(Duration.ofMillis(600)));
    TransactionId id = createId(0, 0);

    cluster.sendMessages(client, leader, 0, createCommit(id, null), new GetTransactionStatus(id));
    simulator.runFor(Duration.ofMillis(550));

    assertThat(client.getReceived(TransactionStatus.class)).isEmpty();
    assertThat(resolveTransaction(id).isCommitted()).isTrue();
  }

  @Test
  void inquirerIsToldTheLaterDecisionAndCanForceAnAbort() {
    ClientHost broker = cluster.startClient(ClusterClient.Role.NODE);
    int groupId = GroupIds.FIRST_PARTITION;
    TransactionId committed = createId(0, 0);
    TransactionId expired = createId(0, 1);
    cluster.sendMessages(
        broker,
        cluster.waitForLeader(0),
        0,
        new InquireOutcome(groupId, committed, null),
        new InquireOutcome(groupId, committed, null),
        new InquireOutcome(groupId, expired, AbortReason.TIMED_OUT));
    simulator.runFor(Duration.ofSeconds(1));

    commitTransaction(committed, null);
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(broker.getReceived(PushOutcome.class))
        .containsExactly(
            new PushOutcome(groupId, expired, false), new PushOutcome(groupId, committed, true));
    assertThat(assertAborted(commitTransaction(expired, null)).reason())
        .isEqualTo(AbortReason.TIMED_OUT);
  }

  @Test
  void invalidRequestsGetErrorsAndDecideNothing() {
    TransactionId id = createId((KEY_SHARD + 1) % SHARD_COUNT, 0);

    assertThat(
            exchangeMessages(
                id.shard(),
                TransactionStatus.class,
                createCommit(id, KEY),
                createCommit(id, ""),
                createCommit(createId(id.shard(), -1), null),
                createCommit(createId(SHARD_COUNT, 0), null),
                createCommit(createId(-1, 0), null),
                new CommitTransaction(id, new int[] {GroupIds.METADATA}, null),
                createAbort(id, AbortReason.KEY_CLOSED),
                createAbort(id, AbortReason.DUPLICATE_KEY)))
        .hasSize(8)
        .allMatch(status -> status.error() == ErrorCode.INVALID_REQUEST);
    assertThat(getStatus(id).decision()).isNull();
  }

  @Test
  void epochThatWasNeverIssuedIsAnErrorAndNotAborted() {
    for (TransactionId id :
        List.of(
            new TransactionId(Long.MIN_VALUE, -1, 0, 0),
            new TransactionId(producer.producerId(), producer.epoch() + 1, 0, 0))) {
      assertThat(cluster.runCall(client, caller -> caller.resolveTransaction(id)).error())
          .isEqualTo(ErrorCode.UNKNOWN_PRODUCER);
    }
  }

  @Test
  void leaderWithoutQuorumRefusesButStillServesDecisions() {
    Decision decision = commitTransaction(createId(0, 0), null);
    ControllerHost leader = cluster.waitForLeader(0);
    cluster.isolateFromControllers(leader);
    simulator.runFor(Duration.ofSeconds(2));
    client.received().clear();

    cluster.sendMessages(
        client, leader, 0, createCommit(createId(0, 0), null), createCommit(createId(0, 1), null));
    simulator.runFor(Duration.ofMillis(50));

    List<TransactionStatus> responses = client.getReceived(TransactionStatus.class);
    assertThat(responses.get(0).decision()).isEqualTo(decision);
    assertThat(responses.get(1).error()).isIn(ErrorCode.NO_QUORUM, ErrorCode.NOT_LEADER);
  }

  @Test
  void overloadRefusesCommitsButNotResolutions() {
    startCluster(
        StorageConfig.TINY,
        new CoordinatorConfig(KEY_RETENTION, RESOLVE_WINDOW, IDLE_TIMEOUT, 10, 2, 1 << 20));

    List<TransactionStatus> responses =
        exchangeMessages(
            0,
            TransactionStatus.class,
            createCommit(createId(0, 0), null),
            createCommit(createId(0, 1), null),
            createCommit(createId(0, 2), null),
            createAbort(createId(0, 2), AbortReason.RESOLVED));

    assertThat(responses)
        .extracting(TransactionStatus::error)
        .containsExactly(ErrorCode.OVERLOADED, ErrorCode.NONE, ErrorCode.NONE, ErrorCode.NONE);
    assertThat(assertAborted(responses.get(3).decision()).reason()).isEqualTo(AbortReason.RESOLVED);
  }

  @Test
  void commitsCountByTheirSizeUntilTheyAreDecided() {
    startCluster(
        StorageConfig.TINY,
        new CoordinatorConfig(KEY_RETENTION, RESOLVE_WINDOW, IDLE_TIMEOUT, 10, 50, 1 << 20));
    int[] groupIds =
        IntStream.range(0, 4_096).map(index -> GroupIds.FIRST_PARTITION + index).toArray();

    // 50 usual commits take 50 KiB, and each of these takes 17 KiB.
    for (int round = 0; round < 2; round++) {
      Message[] commits =
          IntStream.range(10 * round, 10 * round + 10)
              .mapToObj(sequence -> new CommitTransaction(createId(0, sequence), groupIds, null))
              .toArray(Message[]::new);
      assertThat(exchangeMessages(0, TransactionStatus.class, commits))
          .filteredOn(status -> status.error() == ErrorCode.OVERLOADED)
          .hasSize(7);
    }
  }

  @Test
  void fullDiskRefusesCommitsButNotResolutions() {
    for (ControllerHost host : cluster.hosts) {
      long capacityBytes = 1L << 30;
      host.disk.setCapacityBytes(capacityBytes);
      long usedBytes = capacityBytes - host.disk.getUsableBytes();
      host.disk.setCapacityBytes(usedBytes + StorageConfig.TINY.reserveBytes() / 2);
    }
    simulator.runFor(Duration.ofSeconds(2));
    TransactionId id = createId(0, 0);

    assertThat(exchangeMessages(0, TransactionStatus.class, createCommit(id, null)))
        .extracting(TransactionStatus::error)
        .containsExactly(ErrorCode.DISK_FULL);
    assertThat(assertAborted(resolveTransaction(id)).reason()).isEqualTo(AbortReason.RESOLVED);
  }

  @Test
  void newLeaderAnswersAllPendingCommitsOfAHandover() {
    startCluster(StorageConfig.DEFAULT, CONFIG);
    List<TransactionId> ids =
        LongStream.range(0, 120_000).mapToObj(sequence -> createId(0, sequence)).toList();
    ControllerHost leader = cluster.waitForLeader(0);
    long startIndex = leader.getReplica(0).getAppliedIndex();
    simulator.addInvariantCheck(
        () -> {
          if (leader.process.isAlive() && leader.getReplica(0).getAppliedIndex() > startIndex + 1) {
            leader.process.kill();
          }
        });

    List<Decision> decisions =
        runConcurrently(ids, id -> client.client().commitTransaction(id, null));

    assertThat(leader.process.isAlive()).isFalse();
    assertThat(decisions).allMatch(Decision::isCommitted);
  }

  @Test
  void nodeWithEmptyDiskCopiesOutcomesAndKeysAndThenServesThem() {
    ControllerHost wiped = cluster.hosts.get(0);
    wiped.process.kill();
    wiped.eraseData();
    List<TransactionId> ids =
        LongStream.range(0, 6 * OutcomePage.SIZE)
            .mapToObj(sequence -> createId(KEY_SHARD, sequence))
            .toList();
    commitTransaction(ids.get(0), KEY);
    cluster.runCall(client, caller -> caller.resolveKey(KEY, 0));
    for (int start = 0; start < ids.size(); start += 256) {
      runConcurrently(
          ids.subList(start, start + 256),
          id ->
              id.sequence() % 7 == 3
                  ? client.client().resolveTransaction(id)
                  : client.client().commitTransaction(id, null));
    }
    Replica source = cluster.waitForLeader(KEY_SHARD).getReplica(KEY_SHARD);
    simulator.runUntil(
        () -> source.getLogReader().getBaseIndex() > 10, SimulatedControllers.TIMEOUT);

    wiped.startNode();
    simulator.runFor(Duration.ofSeconds(10));
    ControllerHost leader = cluster.waitForLeader(KEY_SHARD);
    EventLoop loop =
        leader
            .process
            .getLoops()
            .get(GroupIds.getLoopIndex(GroupIds.getShardGroupId(KEY_SHARD), 2));
    loop.execute(() -> leader.getReplica(KEY_SHARD).transferLeadership(wiped.controller.nodeId()));
    simulator.runUntil(() -> wiped.isLeader(KEY_SHARD), SimulatedControllers.TIMEOUT);

    List<Decision> decisions = runConcurrently(ids, client.client()::getStatus);
    assertThat(ids)
        .allMatch(
            id -> decisions.get((int) id.sequence()).isCommitted() == (id.sequence() % 7 != 3));
    assertThat(assertAborted(commitTransaction(createId(KEY_SHARD, ids.size()), KEY)).keyWinner())
        .isEqualTo(ids.get(0));
    assertThat(wiped.isLeader(KEY_SHARD)).isTrue();
  }

  @Test
  void nodeWhoseStoreWasDeletedHaltsInsteadOfForgettingKeys() {
    commitTransaction(createId(KEY_SHARD, 0), KEY);
    simulator.runFor(StorageConfig.TINY.checkpointInterval().multipliedBy(2));
    ControllerHost host = cluster.hosts.get(0);
    host.process.kill();
    host.stores = new SimulatedKeyValueStores(simulator.getRandom());
    List<Throwable> failures = new ArrayList<>();

    host.startNode();
    host.process.setFatalErrorHandler(failures::add);
    simulator.runUntil(() -> !failures.isEmpty(), SimulatedControllers.TIMEOUT);

    assertThat(failures.get(0)).hasMessageContaining("before its snapshot");
  }
}
