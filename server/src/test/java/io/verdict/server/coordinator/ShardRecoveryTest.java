package io.verdict.server.coordinator;

import static io.verdict.server.coordinator.Decisions.assertAborted;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.ClusterClient;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage.InquireOutcome;
import io.verdict.protocol.message.CoordinatorMessage.OpenProducerResponse;
import io.verdict.protocol.message.CoordinatorMessage.PushOutcome;
import io.verdict.protocol.message.CoordinatorMessage.TransactionStatus;
import io.verdict.protocol.message.LossMessage;
import io.verdict.protocol.message.RaftMessage;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Shards;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.SimulatedControllers.ClientHost;
import io.verdict.server.coordinator.SimulatedControllers.ControllerHost;
import io.verdict.server.recovery.StoppedDisks;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** {@code verdict recover} from a survivor that lags in one shard, but not in the others. */
class ShardRecoveryTest extends CoordinatorFixture {
  /** The only shard on its event loop, so its messages delay no other shard's. */
  private static final int LAGGING_SHARD = 1;

  @Test
  void homeShardThatLostEpochsIssuesNoneOfThemAgain() {
    String replacedId = findTransactionalId("replaced", LAGGING_SHARD);
    openProducer(replacedId);
    delayLaggingShard();
    List<OpenProducerResponse> lost =
        List.of(openProducer(replacedId), openProducer(findTransactionalId("lost", LAGGING_SHARD)));
    recoverFromFirstHost();

    List<OpenProducerResponse> opened =
        List.of(openProducer(findTransactionalId("new", LAGGING_SHARD)), openProducer(replacedId));

    assertThat(opened.stream().map(owner -> createId(owner, 0, 0)))
        .doesNotContainAnyElementsOf(lost.stream().map(owner -> createId(owner, 0, 0)).toList());
    opened.forEach(this::assertCommitsOnEveryShard);
    for (OpenProducerResponse zombie : lost) {
      assertLost(createId(zombie, 0, 0));
    }
    cluster.restartAllAfterPowerLoss();
    OpenProducerResponse successor = openProducer(replacedId);
    assertCommitsOnEveryShard(successor);
    assertThat(assertAborted(commitTransaction(createId(opened.get(1), 0, 1), null)).reason())
        .isEqualTo(AbortReason.FENCED);
  }

  @Test
  void shardThatLostImportedEpochsImportsLaterOnesAndKeepsTheFence() {
    String transactionalId = findTransactionalId("checkout", 0);
    OpenProducerResponse zombie = openProducer(transactionalId);
    delayLaggingShard();
    openProducer(transactionalId);
    recoverFromFirstHost();

    assertLost(createId(zombie, LAGGING_SHARD, 0));
    assertCommitsOnEveryShard(openProducer(transactionalId));
  }

  @Test
  void lostCommitIsNotReportedAsAborted() {
    commitTransaction(createId(LAGGING_SHARD, 0), null);
    delayLaggingShard();
    assertThat(commitTransaction(createId(LAGGING_SHARD, 1), null).isCommitted()).isTrue();
    recoverFromFirstHost();

    assertThat(resolveTransaction(createId(LAGGING_SHARD, 0)).isCommitted()).isTrue();
    assertThat(resolveTransaction(createId(LAGGING_SHARD, 1))).isNull();
    assertLost(createId(LAGGING_SHARD, 1));
  }

  @Test
  void transactionOfALostEpochReleasesItsReaders() {
    delayLaggingShard();
    TransactionId id = createId(openProducer(findTransactionalId("lost", 0)), LAGGING_SHARD, 0);
    recoverFromFirstHost();

    ClientHost broker = cluster.startClient(ClusterClient.Role.NODE);
    cluster.sendMessages(
        broker,
        cluster.waitForLeader(LAGGING_SHARD),
        LAGGING_SHARD,
        new LossMessage.GenerationNotice(null, true),
        new InquireOutcome(GroupIds.FIRST_PARTITION, id, AbortReason.TIMED_OUT));
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(getStatus(id).error()).isEqualTo(ErrorCode.UNKNOWN_PRODUCER);
    assertThat(broker.getReceived(PushOutcome.class))
        .containsExactly(new PushOutcome(GroupIds.FIRST_PARTITION, id, false));
  }

  @Test
  void powerLossRightAfterTheActivationKeepsTheFence() {
    String transactionalId = findTransactionalId("checkout", LAGGING_SHARD);
    OpenProducerResponse zombie = openProducer(transactionalId);
    delayLaggingShard();
    openProducer(transactionalId);
    requestRecoveryFromFirstHost();

    simulator.runUntil(
        () -> cluster.hosts.get(0).getReplica(LAGGING_SHARD) != null, Duration.ofSeconds(10));
    cluster.restartAllAfterPowerLoss();
    simulator.runFor(Duration.ofSeconds(10));

    assertLost(createId(zombie, LAGGING_SHARD, 0));
  }

  /** The transaction cannot commit any more, but lost entries may have committed it. */
  private void assertLost(TransactionId id) {
    TransactionStatus status =
        cluster.runCall(client, caller -> caller.commitTransaction(id, null));
    assertThat(status.error()).isEqualTo(ErrorCode.UNKNOWN_PRODUCER);
    assertThat(status.decision()).isNull();
  }

  private void assertCommitsOnEveryShard(OpenProducerResponse owner) {
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      assertThat(commitTransaction(createId(owner, shard, 0), null))
          .matches(decision -> decision != null && decision.isCommitted());
    }
  }

  private void delayLaggingShard() {
    simulator.runFor(Duration.ofSeconds(1));
    String survivor = cluster.hosts.get(0).getName();
    simulator
        .getNetwork()
        .setInterceptor(
            (source, target, message) ->
                target.equals(survivor)
                        && message instanceof RaftMessage.Append append
                        && append.groupId() == GroupIds.getShardGroupId(LAGGING_SHARD)
                    ? Duration.ofHours(1).toNanos()
                    : 0);
  }

  private void recoverFromFirstHost() {
    requestRecoveryFromFirstHost();
    simulator.runFor(Duration.ofSeconds(10));
  }

  private void requestRecoveryFromFirstHost() {
    simulator.runFor(Duration.ofMillis(500));
    cluster.hosts.forEach(host -> host.process.losePower());
    simulator.getNetwork().setInterceptor((source, target, message) -> 0);
    cluster.hosts.subList(1, cluster.hosts.size()).forEach(ControllerHost::eraseData);
    StoppedDisks.recoverCluster(simulator, List.of(cluster.hosts.get(0).disk), Set.of(1, 2));
    cluster.hosts.forEach(ControllerHost::startNode);
  }

  private static String findTransactionalId(String prefix, int homeShard) {
    return IntStream.range(0, 100)
        .mapToObj(number -> prefix + "-" + number)
        .filter(id -> Shards.getHomeShard(id, SHARD_COUNT) == homeShard)
        .findFirst()
        .orElseThrow();
  }
}
