package io.verdict.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.BrokerMessage;
import io.verdict.protocol.message.CoordinatorMessage;
import io.verdict.protocol.message.CoordinatorMessage.AbortTransaction;
import io.verdict.protocol.message.CoordinatorMessage.CommitTransaction;
import io.verdict.protocol.message.MessageCodec;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.Limits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings("FutureReturnValueIgnored")
class TransactionTest extends SimulatedClientFixture {
  private final VerdictProducer<String, String> producer = openProducer(Map.of());

  @Test
  void reportsPositionsInSendOrder() {
    Transaction transaction = producer.beginTransaction();
    producer.sendRecord(transaction, createRecord(2, "a"));
    producer.sendRecord(transaction, createRecord(1, "b"));
    producer.sendRecord(transaction, createRecord(2, "c"));
    awaitResult(producer.flushTransactionAsync(transaction));
    producer.sendRecord(transaction, createRecord(1, "d"));

    Committed committed = (Committed) awaitResult(producer.commitTransactionAsync(transaction));

    assertThat(committed.positions())
        .containsExactly(
            new RecordPosition("orders", 2, 0),
            new RecordPosition("orders", 1, 0),
            new RecordPosition("orders", 2, 1),
            new RecordPosition("orders", 1, 1));
    assertThat(cluster.getCommittedValues(2)).containsExactly("a", "c");
    assertThat(cluster.getRequests(CommitTransaction.class).get(0).participantGroupIds())
        .hasSize(2);
    assertThat(awaitResult(producer.commitTransactionAsync(transaction))).isEqualTo(committed);
  }

  @Test
  void splitsLargeTransactionsIntoBatches() {
    Transaction transaction = producer.beginTransaction();
    List<String> values =
        IntStream.range(0, 12).mapToObj(index -> index + "x".repeat(200_000)).toList();
    values.forEach(value -> producer.sendRecord(transaction, createRecord(0, value)));
    waitUntil(() -> !cluster.getRequests(BrokerMessage.Write.class).isEmpty());

    assertThat(awaitResult(producer.commitTransactionAsync(transaction)))
        .isInstanceOf(Committed.class);
    assertThat(cluster.getCommittedValues(0)).isEqualTo(values);
    assertThat(cluster.getRequests(BrokerMessage.Write.class))
        .allMatch(write -> write.batch().length <= Limits.MAX_BATCH_BYTES / 4);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void keepsFlushOrderThroughErrorsLossAndResets(long seed) {
    Random random = new Random(seed);
    simulator.getNetwork().setDelay(Duration.ZERO, Duration.ofMillis(20));
    cluster.errorInjector =
        message -> random.nextInt(40) == 0 ? ErrorCode.NOT_LEADER : ErrorCode.NONE;
    cluster.holdFilter = message -> message instanceof CommitTransaction && random.nextInt(20) == 0;
    List<String> expected = new ArrayList<>();
    List<CompletableFuture<Outcome>> commits = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      Transaction transaction = beginWithValue(producer, "value-" + index);
      if (random.nextInt(10) == 0) {
        producer.flushTransactionAsync(transaction);
        simulator.schedule(Duration.ofMillis(5), () -> producer.abortTransactionAsync(transaction));
      } else {
        expected.add("value-" + index);
        commits.add(producer.commitTransactionAsync(transaction));
      }
      if (random.nextInt(50) == 0) {
        simulator.getNetwork().resetConnections("client");
      }
      runForMillis(random.nextInt(20));
    }

    waitUntil(() -> cluster.decisions.size() == 300);
    assertThat(commits).allMatch(commit -> awaitResult(commit) instanceof Committed);
    assertThat(cluster.getCommittedValues(0)).isEqualTo(expected);
  }

  @Test
  void abortsWithinTheBoundWhileAWriteIsUnacknowledged() {
    cluster.errorInjector =
        message -> message instanceof BrokerMessage.Write ? ErrorCode.OVERLOADED : ErrorCode.NONE;

    Aborted aborted =
        (Aborted) awaitResult(producer.commitTransactionAsync(beginWithValue(producer, "a")));

    assertThat(aborted.reason()).isEqualTo(AbortReason.TIMED_OUT);
    assertThat(aborted.detail()).contains("OVERLOADED");
    assertThat(cluster.getRequests(CommitTransaction.class)).isEmpty();
  }

  @Test
  void answersUnknownWithinTheBoundOnceTheCommitRequestHasLeft() {
    cluster.holdFilter =
        message -> message instanceof CommitTransaction || message instanceof AbortTransaction;
    Transaction transaction = beginWithValue(producer, "a");
    CompletableFuture<Outcome> commit = producer.commitTransactionAsync(transaction);
    waitUntil(() -> !cluster.getRequests(CommitTransaction.class).isEmpty());
    CompletableFuture<Outcome> lateAbort = producer.abortTransactionAsync(transaction);

    Unknown unknown = (Unknown) awaitResult(commit);

    assertThat(unknown.handle()).isEqualTo(transaction.getHandle());
    assertThat(lateAbort).isCompletedWithValue(unknown);
    cluster.deliverHeldRequests();
    assertThat(awaitResult(openAdmin().resolveOutcomeAsync(unknown.handle())))
        .isInstanceOf(Committed.class);
  }

  @Test
  void expiredSequenceAbortsEveryPendingWriteOfItsPartition() {
    cluster.holdFilter = message -> message instanceof BrokerMessage.Write;
    Transaction first = beginWithValue(producer, "first");
    CompletableFuture<Outcome> firstCommit = producer.commitTransactionAsync(first);
    CompletableFuture<Outcome> secondCommit =
        producer.commitTransactionAsync(beginWithValue(producer, "second"));
    runForMillis(10);

    cluster.holdFilter = message -> false;
    cluster.errorInjector =
        message ->
            message instanceof BrokerMessage.Write write
                    && write.transactionId().equals(first.state.id)
                ? ErrorCode.SEQUENCE_EXPIRED
                : ErrorCode.NONE;
    cluster.deliverHeldRequests();

    assertThat(awaitResult(firstCommit)).isInstanceOf(Aborted.class);
    assertThat(awaitResult(secondCommit)).isInstanceOf(Aborted.class);
    assertThat(awaitResult(producer.commitTransactionAsync(beginWithValue(producer, "third"))))
        .isInstanceOf(Committed.class);
    assertThat(cluster.getCommittedValues(0)).containsExactly("third");
  }

  @Test
  void undelayedTransactionBehindAnExpiredWriteCommits() {
    cluster.holdFilter = message -> message instanceof BrokerMessage.Write;
    CompletableFuture<Outcome> delayedCommit =
        producer.commitTransactionAsync(beginWithValue(producer, "delayed"));
    runForMillis(1_800);
    long minSequence =
        cluster.getRequests(BrokerMessage.Write.class).get(0).writeSequence() + 1_000;
    CompletableFuture<Outcome> freshCommit =
        producer.commitTransactionAsync(beginWithValue(producer, "fresh"));
    runForMillis(10);

    cluster.holdFilter = message -> false;
    cluster.errorInjector =
        message ->
            message instanceof BrokerMessage.Write write && write.writeSequence() < minSequence
                ? ErrorCode.SEQUENCE_EXPIRED
                : ErrorCode.NONE;
    cluster.deliverHeldRequests();

    assertThat(awaitResult(delayedCommit)).isInstanceOf(Committed.class);
    assertThat(awaitResult(freshCommit)).isInstanceOf(Committed.class);
    assertThat(cluster.getCommittedValues(0)).containsExactly("delayed", "fresh");
  }

  @Test
  void neverCommitsAnAbandonedWriteThatIsAcknowledgedLater() {
    Transaction abandoned = beginWithValue(producer, "abandoned");
    cluster.holdFilter =
        message ->
            message instanceof BrokerMessage.Write write
                && write.transactionId().equals(abandoned.state.id);
    producer.flushTransactionAsync(abandoned);
    CompletableFuture<Outcome> abandonedCommit = producer.commitTransactionAsync(abandoned);
    CompletableFuture<Outcome> nextCommit =
        producer.commitTransactionAsync(beginWithValue(producer, "next"));
    runForMillis(500);
    assertThat(nextCommit).isNotDone();

    assertThat(producer.abortTransaction(abandoned)).isInstanceOf(Aborted.class);
    assertThat(awaitResult(nextCommit)).isInstanceOf(Committed.class);
    cluster.holdFilter = message -> message instanceof BrokerMessage.Write;
    CompletableFuture<Outcome> lastCommit =
        producer.commitTransactionAsync(beginWithValue(producer, "last"));
    runForMillis(50);
    // The broker acknowledges the skipped write as a duplicate.
    cluster.deliverHeldRequests();

    assertThat(awaitResult(lastCommit)).isInstanceOf(Committed.class);
    assertThat(abandonedCommit.join()).isInstanceOf(Aborted.class);
    assertThat(cluster.getRequests(CommitTransaction.class))
        .noneMatch(commit -> commit.transactionId().equals(abandoned.state.id));
    assertThat(cluster.getCommittedValues(0)).containsExactly("next", "last");
  }

  @Test
  void asksTheShardToAbortACommitWhoseWritesMayHaveVoted() {
    cluster.holdFilter =
        message -> message instanceof BrokerMessage.Write || message instanceof AbortTransaction;
    Transaction transaction = beginWithValue(producer, "a");
    producer.commitTransactionAsync(transaction);
    runForMillis(10);

    CompletableFuture<Outcome> abort = producer.abortTransactionAsync(transaction);
    runForMillis(10);
    cluster.holdFilter = AbortTransaction.class::isInstance;
    cluster.deliverOldestHeldRequest();

    assertThat(((Committed) awaitResult(abort)).positions())
        .containsExactly(new RecordPosition("orders", 0, 0));
  }

  @Test
  void refusesOneRoundTripBeforeThePromisedLimit() {
    runForMillis(10);
    cluster.hasQuorum = false;
    var unused = producer.commitTransactionAsync(beginWithValue(producer, "last evidence"));
    runForMillis(2_295);
    assertThat(producer.beginTransaction().getHandle()).isNotNull();

    runForMillis(10);

    assertThatThrownBy(producer::beginTransaction).hasMessageContaining("no quorum");
  }

  @Test
  void opensThroughAnotherBootstrapServerIfItsOnlyBrokerShowsNoQuorum() {
    cluster.hasQuorum = false;
    new ScriptedCluster(simulator.startProcess("other", 1), new Address("other", 9092));

    // Each producer starts at a random one of them.
    for (int count = 0; count < 8; count++) {
      var opened = openProducerAsync(Map.of("bootstrap.servers", "server:9092,other:9092"));
      runForMillis(500);
      assertThat(opened).isCompleted();
    }
  }

  @Test
  void doesNotOpenOnEvidenceThatIsAboutToExpire() {
    cluster.quorumAgeMillis = 2_250;
    var opened = openProducerAsync(Map.of());
    runForMillis(500);
    assertThat(opened).isNotDone();

    cluster.quorumAgeMillis = 0;
    runForMillis(200);

    assertThat(opened).isCompleted();
  }

  @Test
  void resendsToANewLeaderBeforeTheResponseTimeout() {
    cluster.holdFilter = message -> message instanceof CommitTransaction;
    CompletableFuture<Outcome> commit =
        producer.commitTransactionAsync(beginWithValue(producer, "a"));
    runForMillis(50);

    cluster.holdFilter = message -> false;
    cluster.term++;
    runForMillis(150);

    assertThat(commit.getNow(null)).isInstanceOf(Committed.class);
  }

  @Test
  void refusesWithoutAQuorumAndTakesNoSequence() {
    cluster.hasQuorum = false;
    runForMillis(2_500);

    RefusedException refusal =
        catchThrowableOfType(RefusedException.class, producer::beginTransaction);

    assertThat(refusal.getReason()).isEqualTo(Unknown.Reason.NO_QUORUM);
    assertThat(refusal.isRetriable()).isTrue();
    cluster.hasQuorum = true;
    runForMillis(250);
    assertThat(producer.beginTransaction().state.id.sequence()).isZero();
  }

  @Test
  void abortsAnExpiredBufferAndFreesItsSlotAndMemory() {
    VerdictProducer<String, String> limited =
        openProducer(
            Map.of(
                "max.in.flight.transactions",
                1,
                "buffer.memory",
                100,
                "transaction.timeout.ms",
                300));
    Transaction expired = beginWithValue(limited, "a");
    assertThatThrownBy(limited::beginTransaction)
        .hasMessageContaining("max.in.flight.transactions=1");

    runForMillis(450);

    assertThat(cluster.decisions.get(expired.state.id))
        .isEqualTo(new Decision.Abort(AbortReason.TIMED_OUT, 1));
    assertThat(cluster.getRequests(BrokerMessage.Write.class)).isEmpty();
    assertThat(limited.commitTransactionAsync(expired).getNow(null)).isInstanceOf(Aborted.class);
    assertThat(awaitResult(limited.commitTransactionAsync(beginWithValue(limited, "b"))))
        .isInstanceOf(Committed.class);
  }

  @Test
  void neverCommitsWithoutARecordThatItRejected() {
    Transaction oversized = beginWithValue(producer, "a");
    assertThatThrownBy(() -> producer.sendRecord(oversized, createRecord(0, "x".repeat(2 << 20))))
        .isInstanceOf(IllegalArgumentException.class);
    VerdictProducer<String, String> limited = openProducer(Map.of("buffer.memory", 100));
    Transaction unbuffered = beginWithValue(limited, "a");
    limited.sendRecord(unbuffered, createRecord(0, "b"));

    assertThat(((Aborted) awaitResult(producer.commitTransactionAsync(oversized))).detail())
        .contains("the limit is 1048576");
    assertThat(((Aborted) awaitResult(limited.commitTransactionAsync(unbuffered))).detail())
        .contains("buffer.memory=100");
  }

  @Test
  void pingsBrokersOnlyWhileATransactionIsOpen() {
    Transaction transaction = beginWithValue(producer, "a");
    awaitResult(producer.flushTransactionAsync(transaction));
    runForMillis(5_000);
    awaitResult(producer.commitTransactionAsync(transaction));
    int pingCount = cluster.getRequests(BrokerMessage.ProducerPing.class).size();
    runForMillis(5_000);

    assertThat(pingCount).isGreaterThanOrEqualTo(10);
    assertThat(cluster.getRequests(BrokerMessage.ProducerPing.class)).hasSize(pingCount);
  }

  @Test
  void waitsForANewTopicWithoutReorderingLaterTransactions() {
    Transaction first = beginWithValue(producer, "first");
    producer.sendRecord(first, new ProducerRecord<>("audit", "entry"));
    producer.commitTransactionAsync(first);
    CompletableFuture<Outcome> second =
        producer.commitTransactionAsync(beginWithValue(producer, "second"));
    runForMillis(200);

    cluster.createTopic("audit");
    awaitResult(second);

    assertThat(cluster.getCommittedValues(0)).containsExactly("first", "second");
  }

  @Test
  void delaysOtherTransactionsOnlyOnceForAMissingTopic() {
    Transaction first = producer.beginTransaction();
    producer.sendRecord(first, new ProducerRecord<>("missing", "a"));
    assertThat(((Aborted) awaitResult(producer.commitTransactionAsync(first))).detail())
        .isEqualTo("Topic 'missing' does not exist");

    Transaction second = producer.beginTransaction();
    producer.sendRecord(second, new ProducerRecord<>("missing", "b"));
    producer.commitTransactionAsync(second);
    CompletableFuture<Outcome> valid =
        producer.commitTransactionAsync(beginWithValue(producer, "c"));
    runForMillis(50);

    assertThat(valid.getNow(null)).isInstanceOf(Committed.class);
  }

  @Test
  void failsPendingWritesOfADeletedTopic() {
    cluster.holdFilter = message -> message instanceof BrokerMessage.Write;
    Transaction transaction = beginWithValue(producer, "a");
    CompletableFuture<Void> flush = producer.flushTransactionAsync(transaction);
    runForMillis(50);

    cluster.deleteTopic("orders");

    assertThatThrownBy(() -> awaitResult(flush))
        .hasCauseInstanceOf(TransactionAbortedException.class)
        .hasMessageContaining("UNKNOWN_TOPIC");
    assertThat(transaction.hasMissingPartition()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abortsAfterTheRecreationOfAFlushedTopic(boolean sendsAnotherRecord) {
    Transaction transaction = beginWithValue(producer, "first");
    awaitResult(producer.flushTransactionAsync(transaction));
    cluster.deleteTopic("orders");
    cluster.createTopic("orders");
    runForMillis(200);
    if (sendsAnotherRecord) {
      producer.sendRecord(transaction, createRecord(0, "second"));
    }

    Aborted aborted = (Aborted) awaitResult(producer.commitTransactionAsync(transaction));

    assertThat(aborted.detail()).contains("was deleted");
    assertThat(transaction.hasMissingPartition()).isTrue();
    assertThat(cluster.getRequests(CommitTransaction.class)).isEmpty();
  }

  @Test
  void failsToOpenAfterTheQuorumTimeoutOnlyWithoutAQuorum() {
    Map<String, Integer> timeout = Map.of("quorum.timeout.ms", 1_000);
    cluster.holdFilter = message -> message instanceof CoordinatorMessage;
    CompletableFuture<?> slowOpen = openProducerAsync(timeout);
    runForMillis(3_000);
    cluster.deliverHeldRequests();
    awaitResult(slowOpen);

    cluster.hasQuorum = false;
    CompletableFuture<?> refusedOpen = openProducerAsync(timeout);
    runForMillis(1_200);

    assertThatThrownBy(() -> refusedOpen.getNow(null))
        .hasMessageContaining("no quorum within quorum.timeout.ms=1000");
  }

  @Test
  void followsOlderMetadataAfterARestore() {
    VerdictAdmin admin = openAdmin();
    cluster.createTopic("lost");
    runForMillis(500);

    cluster.forgetLatestTopic();
    cluster.createTopic("audit");
    simulator.getNetwork().resetConnections("client");
    runForMillis(500);

    assertThat(
            awaitResult(
                producer.commitRecordsAsync(
                    "key", List.of(new ProducerRecord<>("audit", "entry")))))
        .isInstanceOf(Committed.class);
    assertThat(awaitResult(admin.describeTopicAsync("audit")).partitions()).isNotEmpty();
  }

  @Test
  void survivesCallbacksThatThrowAndCancelledFutures() {
    producer
        .commitTransactionAsync(beginWithValue(producer, "a"))
        .thenRun(
            () -> {
              throw new AssertionError("Thrown by the application");
            });
    producer.commitRecordsAsync("key", createRecords("b")).cancel(true);

    awaitResult(producer.commitTransactionAsync(beginWithValue(producer, "c")));

    assertThat(cluster.getCommittedValues(0)).containsExactly("a", "b", "c");
  }

  @Test
  void closeFinishesCommitCallsAndAbortsTheRest() {
    Transaction open = beginWithValue(producer, "open");
    CompletableFuture<Outcome> commit =
        producer.commitTransactionAsync(beginWithValue(producer, "a"));

    awaitResult(producer.closeAsync());

    assertThat(commit.getNow(null)).isInstanceOf(Committed.class);
    assertThat(cluster.decisions.get(open.state.id))
        .isEqualTo(new Decision.Abort(AbortReason.CLIENT_CLOSED, 1));
    assertThat(producer.commitTransactionAsync(open).getNow(null)).isInstanceOf(Aborted.class);
    assertThatThrownBy(producer::beginTransaction).hasMessage("The producer is closed");
    waitUntil(() -> !cluster.getRequests(CoordinatorMessage.CloseProducer.class).isEmpty());
  }

  @Test
  void namesTheCauseOfAFailedOpen() {
    assertThatThrownBy(
            () -> openProducer(Map.of("bootstrap.servers", "server:1", "max.block.ms", 500)))
        .hasMessageContaining("No server of bootstrap.servers=[server:1] answered");
    cluster.hasQuorum = false;
    assertThatThrownBy(() -> openProducer(Map.of("max.block.ms", 500)))
        .hasMessageContaining("no quorum");
  }

  @Test
  void commitsALastWriteAfterAFlushToManyPartitions() {
    List<String> topics = IntStream.range(0, 200).mapToObj(index -> "topic-" + index).toList();
    topics.forEach(cluster::createTopic);
    runForMillis(200);
    Transaction transaction = producer.beginTransaction();
    for (String topic : topics) {
      for (int partition = 0; partition < ScriptedCluster.PARTITION_COUNT; partition++) {
        producer.sendRecord(transaction, new ProducerRecord<>(topic, partition, null, "flushed"));
      }
    }
    awaitResult(producer.flushTransactionAsync(transaction));
    producer.sendRecord(transaction, createRecord(0, "last"));

    assertThat(awaitResult(producer.commitTransactionAsync(transaction)))
        .isInstanceOf(Committed.class);
  }

  @Test
  void restartsTheBufferTimeoutAtEachAcknowledgementAndEndsItWithTheWait() {
    cluster.holdFilter = message -> message instanceof BrokerMessage.Write;
    Transaction transaction = producer.beginTransaction();
    transaction.setBufferTimeout(Duration.ofSeconds(1));
    for (int partition = 0; partition < 3; partition++) {
      producer.sendRecord(transaction, createRecord(partition, "a"));
    }
    CompletableFuture<Void> flushed = producer.flushForBufferMemory(transaction);
    for (int count = 0; count < 2; count++) {
      runForMillis(700);
      cluster.deliverOldestHeldRequest();
    }
    runForMillis(700);
    assertThat(flushed).isNotDone();
    cluster.deliverHeldRequests();
    awaitResult(flushed);
    runForMillis(2_000);

    assertThat(awaitResult(producer.commitTransactionAsync(transaction)))
        .isInstanceOf(Committed.class);
  }

  @Test
  void sendsLargeOffsetsInFramesThatANodeAccepts() {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    for (int partition = 0; partition < 900; partition++) {
      offsets.put(
          new TopicPartition("input", partition), new OffsetAndMetadata(1, "x".repeat(4_000)));
    }
    Transaction transaction = producer.beginTransaction();
    producer.sendOffsetsToTransaction(
        transaction, offsets, new MockConsumer<>("earliest").groupMetadata());
    producer.commitTransactionAsync(transaction);
    runForMillis(2_000);

    List<BrokerMessage.WriteOffsets> requests =
        cluster.getRequests(BrokerMessage.WriteOffsets.class);
    assertThat(requests.stream().map(request -> MessageCodec.INSTANCE.encode(request).length))
        .allMatch(byteCount -> byteCount <= Limits.MAX_BATCH_BYTES);
    assertThat(requests.stream().flatMap(request -> request.offsets().stream()).distinct().count())
        .isEqualTo(offsets.size());
  }

  @Test
  void sendsEachMembersOffsetsWithItsMetadataAndTheLastValue() {
    Transaction transaction = producer.beginTransaction();
    sendOffset(transaction, "first", 0, new OffsetAndMetadata(10));
    sendOffset(transaction, "second", 1, new OffsetAndMetadata(20));
    sendOffset(transaction, "third", 0, new OffsetAndMetadata(30));
    producer.commitTransactionAsync(transaction);
    runForMillis(2_000);

    assertThat(
            cluster.getRequests(BrokerMessage.WriteOffsets.class).stream()
                .flatMap(
                    request ->
                        request.offsets().stream()
                            .map(offset -> request.memberId() + "=" + offset.offset())))
        .containsOnly("first=30", "second=20", "third=30");
  }

  @Test
  void limitsTheOffsetsOfAllMembersOfAGroupTogether() {
    Transaction transaction = producer.beginTransaction();
    OffsetAndMetadata offset = new OffsetAndMetadata(1, "x".repeat(1_000_000));
    for (int partition = 0; partition < 4; partition++) {
      sendOffset(transaction, "member-" + partition, partition, offset);
    }

    assertThatThrownBy(() -> sendOffset(transaction, "last", 4, offset))
        .hasMessageContaining("The offsets of one group");
  }

  @SuppressWarnings("removal") // Only a running consumer offers another way to obtain the metadata.
  private void sendOffset(
      Transaction transaction, String memberId, int partition, OffsetAndMetadata offset) {
    producer.sendOffsetsToTransaction(
        transaction,
        Map.of(new TopicPartition("input", partition), offset),
        new ConsumerGroupMetadata("group", 1, memberId, Optional.empty()));
  }

  @Test
  void pingsBrokersWhileItsWritesFillTheGatewayConnection() {
    VerdictProducer<String, String> uploader = openProducer(Map.of("max.leader.connections", 0));
    Transaction transaction = beginWithValue(uploader, "a");
    awaitResult(uploader.flushTransactionAsync(transaction));
    simulator.getNetwork().setSendDelay("client", Duration.ofSeconds(3));
    for (int index = 0; index < 9; index++) {
      uploader.sendRecord(transaction, createRecord(1 + index % 3, "x".repeat(900_000)));
    }

    runForMillis(2_500);
    simulator.getNetwork().healLinks();
    uploader.abortTransactionAsync(transaction);
    runForMillis(4_000);

    assertThat(cluster.getRequests(BrokerMessage.ProducerPing.class).size()).isGreaterThan(2);
  }

  @Test
  void opensBehindManySilentBootstrapServers() {
    List<String> servers = new ArrayList<>(List.of("server:9092"));
    for (int index = 0; index < 60; index++) {
      simulator.getNetwork().blockLink("client", "silent-" + index);
      servers.add("silent-" + index + ":9092");
    }

    for (int attempt = 0; attempt < 10; attempt++) {
      assertThat(
              openProducer(Map.of("bootstrap.servers", String.join(",", servers))).getClusterId())
          .isEqualTo(ScriptedCluster.CLUSTER_ID);
    }
  }
}
