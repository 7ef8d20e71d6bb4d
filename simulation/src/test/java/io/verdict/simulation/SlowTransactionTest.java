package io.verdict.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.Committed;
import io.verdict.client.Outcome;
import io.verdict.client.RecordPosition;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.BrokerMessage.LocateWrite;
import io.verdict.protocol.message.CoordinatorMessage.CommitWithDeadline;
import io.verdict.protocol.message.CoordinatorMessage.PushOutcome;
import io.verdict.protocol.message.DecisionReadMessage;
import io.verdict.protocol.message.DecisionReadMessage.DecisionRead;
import io.verdict.protocol.message.GatewayMessage.ClientRequest;
import io.verdict.protocol.message.GatewayMessage.ClientResponse;
import io.verdict.protocol.message.GatewayMessage.Forward;
import io.verdict.protocol.message.GatewayMessage.VotingWrite;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.MessageCodec;
import io.verdict.server.partition.Partition;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A deferred transaction with the real client and controllers, in simulated time. */
class SlowTransactionTest {
  private final Scenario scenario = Scenario.startCluster(3, 3, 1);
  private final SimulatedProducer slowProducer = scenario.openProducer();
  private final SimulatedProducer otherProducer = scenario.openProducer();
  private final int groupId = scenario.cluster.getMetadata().getTopic("orders").groupIds()[0];
  private final List<Message> messages = new ArrayList<>();

  /** Takes the target host and the message. */
  private BiPredicate<String, Message> dropFilter = (target, message) -> false;

  private Transaction slowTransaction;

  /** Leaves the slow transaction open at offset 2. */
  @BeforeEach
  void flushTransaction() {
    scenario.simulation.setInterceptor(
        (source, target, message) -> {
          messages.add(
              message instanceof Forward forward
                  ? MessageCodec.INSTANCE.decode(forward.message())
                  : message);
          return dropFilter.test(target, message) ? SimulatedNetwork.Interceptor.DROP : 0;
        });
    scenario.runFor(ofSeconds(1));
    commitRecord(slowProducer);
    commitRecord(otherProducer);
    slowTransaction = sendRecord(slowProducer);
    awaitResult(slowProducer.getClient().flushTransactionAsync(slowTransaction));
    messages.clear();
  }

  @Test
  void transactionThatBlocksNobodyCostsNoMessage() {
    scenario.runFor(ofSeconds(2));

    assertThat(commitTransaction(slowProducer, slowTransaction)).isEqualTo(2);
    assertThat(messages)
        .noneMatch(message -> message instanceof LocateWrite || message instanceof DecisionRead);
  }

  @Test
  void raceLaterCommitOfTheSameProducerWaitsAlone() {
    passSlowTransaction();
    CompletableFuture<Outcome> later =
        slowProducer.getClient().commitTransactionAsync(sendRecord(slowProducer));
    scenario.runFor(ofSeconds(4));
    assertThat(commitRecord(otherProducer)).isEqualTo(4);
    scenario.waitUntil(ofMillis(50), () -> getPartition().getLastStableOffset() == 5);
    assertThat(later).isNotDone();

    assertThat(commitTransaction(slowProducer, slowTransaction)).isEqualTo(5);
    assertThat(awaitOffset(later)).isEqualTo(6);
  }

  @Test
  void raceLaterCommitCompletesWhileTheEarlierTransactionStaysOpen() {
    passSlowTransaction();

    assertThat(commitRecord(slowProducer)).isEqualTo(5);
    assertThat(commitTransaction(slowProducer, slowTransaction)).isEqualTo(4);
  }

  @Test
  void raceTransactionsThatWaitForEachOtherInTwoPartitionsBothCommit() {
    passSlowTransaction();
    VerdictProducer<byte[], byte[]> client = slowProducer.getClient();
    var auditRecord =
        new ProducerRecord<byte[], byte[]>("audit", 0, null, Topics.createValue(0, 0, 0));
    Transaction second = client.beginTransaction();
    client.sendRecord(second, auditRecord);
    awaitResult(client.flushTransactionAsync(second));
    awaitResult(otherProducer.getClient().commitRecordsAsync("passing", List.of(auditRecord)));
    scenario.runFor(ofMillis(100));

    client.sendRecord(slowTransaction, auditRecord);
    client.sendRecord(second, new ProducerRecord<>("orders", 0, null, auditRecord.value()));
    CompletableFuture<Outcome> first = client.commitTransactionAsync(slowTransaction);

    assertThat(commitTransaction(slowProducer, second)).isEqualTo(2);
    assertThat(awaitOffset(first)).isEqualTo(4);
  }

  @Test
  void raceLaterFlushOfTheSameProducerCompletes() {
    passSlowTransaction();
    Transaction later = sendRecord(slowProducer);
    awaitResult(slowProducer.getClient().flushTransactionAsync(later));

    assertThat(commitTransaction(slowProducer, later)).isEqualTo(5);
    assertThat(commitTransaction(slowProducer, slowTransaction)).isEqualTo(4);
  }

  @Test
  void raceTransactionWhoseCommitRequestIsLostBlocksNoReaderAndReportsItsNewOffset() {
    dropFilter =
        (target, message) ->
            message instanceof ClientRequest request
                && MessageCodec.INSTANCE.decode(request.message()) instanceof CommitWithDeadline;
    CompletableFuture<Outcome> outcome =
        slowProducer.getClient().commitTransactionAsync(slowTransaction);
    passSlowTransaction();
    dropFilter = (target, message) -> false;

    assertThat(awaitOffset(outcome)).isEqualTo(4);
  }

  @Test
  void raceShardLeaderLearnsOfADeferralFromItsFollowers() {
    passWithoutShardLeader();

    assertThat(commitTransaction(slowProducer, slowTransaction)).isEqualTo(4);
  }

  @Test
  void racePositionIsRightAfterTheFollowersLoseTheirMarks() {
    SimulatedNode leader = scenario.cluster.findLeader(getShardGroupId());
    // The marks are in the suffix that each connection loses when its sender fails.
    dropFilter =
        (target, message) ->
            target.equals(leader.getHost()) && message instanceof DecisionReadMessage;
    passSlowTransaction();
    dropFilter = (target, message) -> false;
    for (SimulatedNode node : scenario.cluster.controllers) {
      if (!node.equals(leader)) {
        node.killProcess();
        node.startProcess();
      }
    }

    assertThat(commitTransaction(slowProducer, slowTransaction)).isEqualTo(4);
  }

  @Test
  void raceCommitDoesNotWaitForAnUnavailablePartition() {
    passSlowTransaction();
    dropFilter = (target, message) -> isForPartition(message);

    assertThat(commitTransaction(slowProducer, slowTransaction))
        .isEqualTo(RecordPosition.UNKNOWN_OFFSET);
  }

  @Test
  @SuppressWarnings("removal")
  void raceOutputOfTheNextOwnerFollowsRecordsThatHadNoOffsetsAtTheRebalance() {
    passSlowTransaction();
    slowProducer
        .getClient()
        .sendOffsetsToTransaction(
            slowTransaction,
            Map.of(new TopicPartition("audit", 0), new OffsetAndMetadata(17)),
            new ConsumerGroupMetadata("copier"));
    dropFilter =
        (target, message) -> message instanceof PushOutcome push && push.groupId() == groupId;
    CompletableFuture<Outcome> outcome =
        slowProducer.getClient().commitTransactionAsync(slowTransaction);
    assertThat(awaitResult(outcome)).isInstanceOf(Committed.class);

    var request =
        new OffsetFetchRequestData()
            .setRequireStable(true)
            .setGroups(
                List.of(
                    new OffsetFetchRequestData.OffsetFetchRequestGroup()
                        .setGroupId("copier")
                        .setTopics(null)));
    var response =
        (OffsetFetchResponseData)
            new BlockingKafkaClient(scenario, /* isJava= */ true)
                .callCoordinator(CoordinatorType.GROUP, "copier", request)
                .data();
    assertThat(response.groups().get(0).topics().get(0).partitions().get(0).committedOffset())
        .isEqualTo(17);
    assertThat(getPartition().getLogEndOffset()).isEqualTo(4);

    assertThat(commitRecord(otherProducer)).isEqualTo(5);
  }

  @Test
  void lateOutcomeOfAnotherTransactionDoesNotDiscardTheVoteOfAnUnansweredCommit() {
    commitTransaction(slowProducer, slowTransaction);
    Transaction unanswered = sendRecord(slowProducer);
    Transaction late = sendRecord(slowProducer);
    // The partition learns the second outcome by its inquiry, 400 ms later.
    dropFilter =
        (target, message) ->
            message instanceof ClientResponse
                || (message instanceof PushOutcome push
                    && push.transactionId().equals(late.getHandle().transactionId()));
    CompletableFuture<Outcome> outcome =
        slowProducer.getClient().commitTransactionAsync(unanswered);
    CompletableFuture<Outcome> lateOutcome = slowProducer.getClient().commitTransactionAsync(late);
    scenario.runFor(ofMillis(100));
    dropFilter = (target, message) -> message instanceof ClientResponse || isForPartition(message);
    scenario.runFor(ofMillis(800));

    dropFilter = (target, message) -> isForPartition(message);
    scenario.deposeLeaders();

    assertThat(awaitOffset(outcome)).isEqualTo(3);
    assertThat(awaitOffset(lateOutcome)).isEqualTo(4);
  }

  @Test
  void resendOfADecidedWriteDoesNotDiscardTheVoteOfAnUnansweredCommit() {
    commitTransaction(slowProducer, slowTransaction);
    dropFilter = (target, message) -> message instanceof ClientResponse;
    Transaction unanswered = sendRecord(slowProducer);
    CompletableFuture<Outcome> outcome =
        slowProducer.getClient().commitTransactionAsync(unanswered);
    CompletableFuture<Outcome> resentOutcome =
        slowProducer.getClient().commitTransactionAsync(sendRecord(slowProducer));
    scenario.runFor(ofMillis(100));
    dropFilter =
        (target, message) -> message instanceof ClientResponse || isWriteOf(unanswered, message);
    scenario.runFor(ofMillis(1_500));

    dropFilter = (target, message) -> isWriteOf(unanswered, message);
    scenario.deposeLeaders();

    scenario.waitUntil(ofSeconds(1), outcome::isDone);
    assertThat(awaitOffset(outcome)).isEqualTo(3);
    assertThat(awaitOffset(resentOutcome)).isEqualTo(4);
  }

  private static boolean isWriteOf(Transaction transaction, Message message) {
    return message instanceof Forward forward
        && MessageCodec.INSTANCE.decode(forward.message()) instanceof VotingWrite voting
        && voting.write().transactionId().equals(transaction.getHandle().transactionId());
  }

  private boolean isForPartition(Message message) {
    return message instanceof Forward forward && forward.groupId() == groupId;
  }

  private void passSlowTransaction() {
    assertThat(commitRecord(otherProducer)).isEqualTo(3);
    scenario.waitUntil(ofMillis(100), () -> getPartition().getLastStableOffset() == 4);
  }

  private void passWithoutShardLeader() {
    String leaderHost = scenario.cluster.findLeader(getShardGroupId()).getHost();
    dropFilter = (target, message) -> target.equals(leaderHost) && message instanceof DecisionRead;
    passSlowTransaction();
  }

  private int getShardGroupId() {
    return GroupIds.getShardGroupId(slowTransaction.getHandle().transactionId().shard());
  }

  private Partition getPartition() {
    return scenario.cluster.findLeader(groupId).findPartition(groupId);
  }

  private static Transaction sendRecord(SimulatedProducer producer) {
    Transaction transaction = producer.getClient().beginTransaction();
    producer
        .getClient()
        .sendRecord(
            transaction, new ProducerRecord<>("orders", 0, null, Topics.createValue(0, 0, 0)));
    return transaction;
  }

  private long commitRecord(SimulatedProducer producer) {
    return commitTransaction(producer, sendRecord(producer));
  }

  private long commitTransaction(SimulatedProducer producer, Transaction transaction) {
    return awaitOffset(producer.getClient().commitTransactionAsync(transaction));
  }

  private long awaitOffset(CompletableFuture<Outcome> outcome) {
    return ((Committed) awaitResult(outcome)).positions().get(0).offset();
  }

  private <T> T awaitResult(CompletableFuture<T> future) {
    scenario.waitUntil(ofSeconds(8), future::isDone);
    return future.join();
  }
}
