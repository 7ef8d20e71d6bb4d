package io.verdict.server.coordinator.epoch;

import static io.verdict.server.coordinator.Decisions.assertAborted;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.ClusterClient;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage.CheckProducer;
import io.verdict.protocol.message.CoordinatorMessage.CloseProducer;
import io.verdict.protocol.message.CoordinatorMessage.InquireOutcome;
import io.verdict.protocol.message.CoordinatorMessage.ListOpenEpochs;
import io.verdict.protocol.message.CoordinatorMessage.LogTime;
import io.verdict.protocol.message.CoordinatorMessage.OpenEpochs;
import io.verdict.protocol.message.CoordinatorMessage.OpenProducer;
import io.verdict.protocol.message.CoordinatorMessage.OpenProducerResponse;
import io.verdict.protocol.message.CoordinatorMessage.PrincipalEpochs;
import io.verdict.protocol.message.CoordinatorMessage.ProducerStatus;
import io.verdict.protocol.message.CoordinatorMessage.PropagateEpochs;
import io.verdict.protocol.message.CoordinatorMessage.RefreshProducer;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.CoordinatorConfig;
import io.verdict.server.coordinator.CoordinatorFixture;
import io.verdict.server.coordinator.SimulatedControllers;
import io.verdict.server.coordinator.SimulatedControllers.ClientHost;
import io.verdict.server.coordinator.SimulatedControllers.ControllerHost;
import io.verdict.server.coordinator.decision.TransactionDecider;
import io.verdict.server.coordinator.format.OutcomePage;
import io.verdict.server.wal.StorageConfig;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class ProducerFencingTest extends CoordinatorFixture {
  @Test
  void newEpochAbortsUndecidedTransactionsOnEveryShardAndKeepsCommittedOnes() {
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      commitTransaction(createId(shard, 1), null);
    }

    OpenProducerResponse successor = openProducer(TRANSACTIONAL_ID);

    assertThat(successor.producerId()).isNotEqualTo(producer.producerId());
    assertThat(successor.epoch()).isEqualTo(producer.epoch() + 1);
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      assertThat(assertAborted(commitTransaction(createId(shard, 0), null)).reason())
          .isEqualTo(AbortReason.FENCED);
      assertThat(resolveTransaction(createId(shard, 1)).isCommitted()).isTrue();
      assertThat(commitTransaction(createId(successor, shard, 0), null).isCommitted()).isTrue();
    }
    assertThat(reopenProducer().error()).isEqualTo(ErrorCode.PRODUCER_FENCED);
  }

  @Test
  void raceConcurrentOpensGetDifferentEpochsAndTheLaterOneWins() {
    Map<Integer, Long> producerIdsByEpoch = new HashMap<>();
    simulator
        .getNetwork()
        .setInterceptor(
            (source, target, message) -> {
              if (message instanceof PropagateEpochs propagation) {
                propagation
                    .changes()
                    .forEach(change -> producerIdsByEpoch.put(change.epoch(), change.producerId()));
              }
              return 0;
            });
    List<OpenProducerResponse> responses =
        exchangeMessages(HOME_SHARD, OpenProducerResponse.class, createOpen(1), createOpen(2));

    assertThat(responses).hasSize(2);
    OpenProducerResponse loser = responses.get(0);
    OpenProducerResponse winner = responses.get(1);
    assertThat(winner.epoch()).isEqualTo(producer.epoch() + 2);
    assertThat(loser.error() == ErrorCode.PRODUCER_FENCED || loser.epoch() == winner.epoch() - 1)
        .isTrue();
    TransactionId loserId =
        new TransactionId(
            producerIdsByEpoch.get(winner.epoch() - 1), winner.epoch() - 1, OTHER_SHARD, 0);
    assertThat(assertAborted(commitTransaction(loserId, null)).reason())
        .isEqualTo(AbortReason.FENCED);
    assertThat(commitTransaction(createId(winner, OTHER_SHARD, 0), null).isCommitted()).isTrue();
  }

  @Test
  void raceEpochReachesEveryShardAlthoughItsOpenerAndItsLeaderDie() {
    ClientHost opener = cluster.startClient();
    ClientHost broker = cluster.startClient(ClusterClient.Role.NODE);
    ControllerHost homeLeader = cluster.waitForLeader(HOME_SHARD);
    List<Message> propagations = new ArrayList<>();
    simulator
        .getNetwork()
        .setInterceptor(
            (source, target, message) -> {
              if (message instanceof PropagateEpochs propagation
                  && propagation.shard() == OTHER_SHARD) {
                propagations.add(message);
                return Duration.ofHours(1).toNanos();
              }
              return 0;
            });
    cluster.sendMessages(opener, homeLeader, HOME_SHARD, createOpen(1));
    simulator.runUntil(() -> !propagations.isEmpty(), SimulatedControllers.TIMEOUT);
    cluster.sendMessages(
        broker,
        homeLeader,
        HOME_SHARD,
        new CheckProducer(1, producer.producerId(), producer.epoch()));
    simulator.runFor(Duration.ofMillis(200));
    assertThat(opener.getReceived(OpenProducerResponse.class)).isEmpty();
    assertThat(broker.getReceived(ProducerStatus.class))
        .extracting(ProducerStatus::error)
        .containsExactly(ErrorCode.NO_QUORUM);

    opener.process().kill();
    homeLeader.process.losePower();
    simulator.getNetwork().setInterceptor((source, target, message) -> 0);

    assertThat(checkProducer(broker).error()).isEqualTo(ErrorCode.PRODUCER_FENCED);
    assertThat(assertAborted(commitTransaction(createId(OTHER_SHARD, 0), null)).reason())
        .isEqualTo(AbortReason.FENCED);
  }

  @Test
  void delayedDuplicateOfAnOpenDoesNotFenceALaterOpener() {
    OpenProducerResponse first =
        cluster.runCall(client, caller -> caller.openProducer(createOpen(1)));
    assertThat(cluster.runCall(client, caller -> caller.openProducer(createOpen(1))).epoch())
        .isEqualTo(first.epoch());
    OpenProducerResponse second = openProducer(TRANSACTIONAL_ID);

    assertThat(cluster.runCall(client, caller -> caller.openProducer(createOpen(1))).error())
        .isEqualTo(ErrorCode.PRODUCER_FENCED);

    assertThat(commitTransaction(createId(second, HOME_SHARD, 0), null).isCommitted()).isTrue();
  }

  @Test
  void idleProducerIsClosedAndReopensOnce() {
    ClientHost broker = cluster.startClient(ClusterClient.Role.NODE);
    commitTransaction(createId(OTHER_SHARD, 0), null);
    assertThat(checkProducer(broker).error()).isEqualTo(ErrorCode.NONE);

    simulator.runFor(IDLE_TIMEOUT.multipliedBy(2).plusSeconds(10));

    assertThat(checkProducer(broker).error()).isEqualTo(ErrorCode.PRODUCER_FENCED);
    assertThat(resolveTransaction(createId(OTHER_SHARD, 0)).isCommitted()).isTrue();
    assertThat(assertAborted(commitTransaction(createId(OTHER_SHARD, 1), null)).reason())
        .isEqualTo(AbortReason.FENCED);
    assertThat(reopenProducer().epoch()).isEqualTo(producer.epoch() + 1);
    assertThat(reopenProducer().error()).isEqualTo(ErrorCode.PRODUCER_FENCED);
  }

  @Test
  void epochThatBecomesIdleBeforeItsOpenReturnsIsNotFenced() {
    simulator
        .getNetwork()
        .setInterceptor(
            (source, target, message) ->
                message instanceof PropagateEpochs ? SimulatedNetwork.Interceptor.DROP : 0);
    ClientHost opener = cluster.startClient();
    cluster.sendMessages(opener, cluster.waitForLeader(HOME_SHARD), HOME_SHARD, createOpen(1));
    simulator.runFor(IDLE_TIMEOUT.multipliedBy(2).plusSeconds(10));

    simulator.getNetwork().setInterceptor((source, target, message) -> 0);
    simulator.runFor(Duration.ofSeconds(10));

    assertThat(opener.getReceived(OpenProducerResponse.class))
        .extracting(OpenProducerResponse::error)
        .containsExactly(ErrorCode.NONE);
  }

  @Test
  void repeatedOpenWithoutTransactionalIdIsNotFenced() {
    OpenProducer request =
        new OpenProducer(77, HOME_SHARD, null, producer.producerId(), producer.epoch());
    OpenProducerResponse lostResponse =
        cluster.runCall(client, caller -> caller.openProducer(request));
    simulator.runFor(IDLE_TIMEOUT.multipliedBy(2).plusSeconds(10));

    OpenProducerResponse response = cluster.runCall(client, caller -> caller.openProducer(request));

    assertThat(response.error()).isEqualTo(ErrorCode.NONE);
    assertThat(response.producerId()).isEqualTo(lostResponse.producerId());
  }

  @Test
  void anOpenTransactionKeepsItsEpochOpen() {
    ClientHost broker = cluster.startClient(ClusterClient.Role.NODE);
    TransactionId id = createId(HOME_SHARD, 0);
    for (int count = 0; count < 6; count++) {
      simulator.runFor(IDLE_TIMEOUT.dividedBy(2));
      cluster.sendMessages(
          broker,
          cluster.waitForLeader(HOME_SHARD),
          HOME_SHARD,
          new InquireOutcome(GroupIds.FIRST_PARTITION, id, null));
    }
    assertThat(commitTransaction(id, null).isCommitted()).isTrue();
  }

  @Test
  void activityOnAnotherShardOrARefreshKeepsAnEpochOpen() {
    for (int sequence = 0; sequence < 3; sequence++) {
      simulator.runFor(IDLE_TIMEOUT.dividedBy(2));
      assertThat(commitTransaction(createId(OTHER_SHARD, sequence), null).isCommitted()).isTrue();
    }
    for (int count = 0; count < 4; count++) {
      simulator.runFor(IDLE_TIMEOUT.dividedBy(2));
      RefreshProducer refresh =
          new RefreshProducer(HOME_SHARD, producer.producerId(), producer.epoch());
      assertThat(exchangeMessages(HOME_SHARD, LogTime.class, refresh)).hasSize(1);
    }
    assertThat(commitTransaction(createId(HOME_SHARD, 0), null).isCommitted()).isTrue();
  }

  @Test
  void sparseSequencesCloseTheirEpochAndKeepTheirOutcomes() {
    List<TransactionId> ids =
        LongStream.rangeClosed(0, TransactionDecider.MAX_PARTIAL_PAGES_PER_EPOCH)
            .mapToObj(number -> createId(OTHER_SHARD, Long.MAX_VALUE - (number << 40)))
            .toList();

    assertThat(runConcurrently(ids, id -> client.client().commitTransaction(id, null)))
        .allMatch(Decision::isCommitted);

    assertThat(assertAborted(commitTransaction(createId(OTHER_SHARD, 0), null)).reason())
        .isEqualTo(AbortReason.FENCED);
    assertThat(runConcurrently(ids, client.client()::resolveTransaction))
        .allMatch(Decision::isCommitted);
    assertThat(commitTransaction(createId(reopenProducer(), OTHER_SHARD, 0), null).isCommitted())
        .isTrue();
  }

  @Test
  void onlyTheOpeningPrincipalCommitsOrCloses() {
    ClientHost broker = cluster.startClient(ClusterClient.Role.NODE);
    producer =
        cluster.runCall(
            broker,
            caller -> caller.openProducer(new OpenProducer(1, 0, null, -1, -1, "User:alice")));
    TransactionId id = createId(1, 0);

    exchangeMessages(0, Message.class, new CloseProducer(producer.producerId(), producer.epoch()));

    assertThat(cluster.runCall(client, caller -> caller.commitTransaction(id, null)).error())
        .isEqualTo(ErrorCode.NOT_AUTHORIZED);
    assertThat(checkProducer(broker).principal()).isEqualTo("User:alice");
    assertThat(
            cluster
                .runCall(
                    broker,
                    caller -> {
                      // A node's commit is deferred until a partition inquires.
                      var status = caller.commitTransaction(id, null);
                      caller
                          .getCluster()
                          .sendToLeader(
                              GroupIds.getShardGroupId(id.shard()),
                              new InquireOutcome(GroupIds.FIRST_PARTITION, id, null));
                      return status;
                    })
                .decision()
                .isCommitted())
        .isTrue();
  }

  @Test
  void producerLimitRefusesNewProducersButNotReplacements() {
    startCluster(
        StorageConfig.TINY,
        new CoordinatorConfig(KEY_RETENTION, RESOLVE_WINDOW, IDLE_TIMEOUT, 1, 100, 1 << 20));
    // The refusal is retriable until eviction has had time to find that the producer is in use.
    for (int second = 0; second < 21; second++) {
      exchangeMessages(
          HOME_SHARD,
          LogTime.class,
          new RefreshProducer(HOME_SHARD, producer.producerId(), producer.epoch()));
      simulator.runFor(Duration.ofSeconds(1));
    }

    assertThat(cluster.runCall(client, caller -> caller.openProducer("checkout-2")).error())
        .isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    assertThat(openProducer(TRANSACTIONAL_ID).epoch()).isEqualTo(producer.epoch() + 1);
  }

  private static OpenProducer createOpen(long requestId) {
    return new OpenProducer(requestId, HOME_SHARD, TRANSACTIONAL_ID, -1, -1);
  }

  @Test
  void largestEpochsCloseWhenOutcomesExceedTheHeapLimit() {
    startCluster(StorageConfig.DEFAULT, CoordinatorConfig.DEFAULT);
    // Each decision has a page of its own. 302 epochs of 700 pages exceed 114 MiB by about a tenth.
    List<OpenProducerResponse> large =
        IntStream.range(0, 302).mapToObj(number -> openProducer("large-" + number)).toList();
    commitScatteredSequences(List.of(producer), 1);
    commitScatteredSequences(large, 700);
    simulator.runFor(Duration.ofSeconds(3));

    List<OpenProducerResponse> closed =
        large.stream()
            .filter(owner -> getStatus(createId(owner, 0, 1)).decision() != null)
            .toList();

    assertThat(closed).hasSizeBetween(10, 60);
    assertThat(commitTransaction(createId(0, 1), null).isCommitted()).isTrue();
    OpenProducerResponse evicted = closed.get(0);
    assertThat(getStatus(createId(evicted, 0, 0)).decision().isCommitted()).isTrue();
    assertThat(assertAborted(commitTransaction(createId(evicted, 0, 1), null)).reason())
        .isEqualTo(AbortReason.FENCED);
    String transactionalId = "large-" + large.indexOf(evicted);
    OpenProducerResponse reopened =
        cluster.runCall(
            client,
            caller ->
                caller.reopenProducer(transactionalId, evicted.producerId(), evicted.epoch()));
    assertThat(commitTransaction(createId(reopened, 0, 0), null).isCommitted()).isTrue();
  }

  private void commitScatteredSequences(List<OpenProducerResponse> owners, int pageCount) {
    for (OpenProducerResponse owner : owners) {
      runConcurrently(
          IntStream.range(0, pageCount)
              .mapToObj(page -> createId(owner, 0, (long) page * OutcomePage.SIZE))
              .toList(),
          id -> client.client().commitTransaction(id, null));
    }
  }

  private OpenProducerResponse reopenProducer() {
    return cluster.runCall(
        client,
        caller -> caller.reopenProducer(TRANSACTIONAL_ID, producer.producerId(), producer.epoch()));
  }

  private ProducerStatus checkProducer(ClientHost broker) {
    return cluster.runCall(
        broker, caller -> caller.checkProducer(producer.producerId(), producer.epoch()));
  }

  @Test
  void listOmitsAnEpochThatIsFencedOrHasNotReachedEveryShard() {
    ClientHost broker = cluster.startClient(ClusterClient.Role.NODE);
    assertThat(listEpochs(broker))
        .containsExactly(Map.entry(producer.producerId(), producer.epoch()));

    simulator
        .getNetwork()
        .setInterceptor(
            (source, target, message) ->
                message instanceof PropagateEpochs propagation && propagation.shard() == OTHER_SHARD
                    ? SimulatedNetwork.Interceptor.DROP
                    : 0);
    cluster.sendMessages(client, cluster.waitForLeader(HOME_SHARD), HOME_SHARD, createOpen(1));
    simulator.runFor(Duration.ofMillis(200));
    assertThat(listEpochs(broker)).isEmpty();

    simulator.getNetwork().setInterceptor((source, target, message) -> 0);
    simulator.runFor(Duration.ofSeconds(5));
    OpenProducerResponse successor = client.getReceived(OpenProducerResponse.class).get(0);
    assertThat(listEpochs(broker))
        .containsExactly(Map.entry(successor.producerId(), successor.epoch()));
  }

  private Map<Long, Integer> listEpochs(ClientHost broker) {
    broker.received().clear();
    cluster.sendMessages(
        broker, cluster.waitForLeader(HOME_SHARD), HOME_SHARD, new ListOpenEpochs(1, HOME_SHARD));
    simulator.runFor(Duration.ofMillis(200));
    Map<Long, Integer> epochs = new HashMap<>();
    for (PrincipalEpochs listed : broker.getReceived(OpenEpochs.class).get(0).principals()) {
      for (int index = 0; index < listed.epochs().length; index++) {
        epochs.put(listed.producerIds()[index], listed.epochs()[index]);
      }
    }
    return epochs;
  }
}
