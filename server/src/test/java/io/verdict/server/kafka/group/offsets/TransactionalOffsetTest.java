package io.verdict.server.kafka.group.offsets;

import static io.verdict.server.kafka.group.GroupFixture.GROUP;
import static io.verdict.server.kafka.group.GroupFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.Outcome;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.message.BrokerMessage.WriteOffsetsResponse;
import io.verdict.protocol.message.GatewayMessage.LeaderResponse;
import io.verdict.server.kafka.group.GroupFixture;
import io.verdict.server.kafka.group.GroupFixture.KafkaTransaction;
import io.verdict.server.kafka.group.GroupFixture.Member;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionalOffsetTest {
  private static final short UNSTABLE = Errors.UNSTABLE_OFFSET_COMMIT.code();
  private static final Duration STATIC_POLL_INTERVAL = Duration.ofSeconds(3);

  private final GroupFixture fixture = new GroupFixture();
  private int staticMemberEpoch;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsPendingOffsetUnstableThroughFailoverUntilItsOutcome(boolean commit) {
    fixture.commitOffset(5);
    KafkaTransaction transaction = writeOffset(openProducer(), 10);
    assertThat(fixture.fetchOffset(true).errorCode()).isEqualTo(UNSTABLE);
    assertThat(fixture.fetchOffset(false).errorCode()).isEqualTo(UNSTABLE);

    fixture.failOverCoordinator();
    assertThat(fixture.fetchOffset(true).errorCode()).isEqualTo(UNSTABLE);
    fixture.endTransaction(transaction, commit);

    assertThat(fixture.waitForStableOffset()).isEqualTo(commit ? 10 : 5);
    fixture.failOverCoordinator();
    assertThat(fixture.waitForStableOffset()).isEqualTo(commit ? 10 : 5);
  }

  @Test
  void refusesOffsetsRetriablyOnFullDisks() {
    KafkaTransaction transaction = writeOffset(openProducer(), 10);

    fixture.fillDisks();

    TxnOffsetCommitResponseData response =
        fixture.exchangeRequest(
            fixture.findCoordinator(), GroupFixture.createCommit(transaction, Member.NONE, 11), 5);
    assertThat(Errors.forCode(GroupFixture.getTransactionalErrorCode(response)))
        .isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
  }

  @Test
  void listsACommittedFirstOffsetWhoseMarkerLagsAsUnstable() {
    KafkaTransaction transaction = writeOffset(openProducer(), 10);
    fixture.withholdOutcomes(true);
    fixture.endTransaction(transaction, /* commit= */ true);

    CompletableFuture<OffsetFetchResponseData> response =
        fixture.sendRequest(
            fixture.findCoordinator(), GroupFixture.createFetch(true).setTopics(null), 7);

    assertThat(fixture.awaitResult(response).topics())
        .flatExtracting(topic -> topic.partitions())
        .extracting(partition -> partition.errorCode())
        .containsExactly(UNSTABLE);
  }

  @Test
  void namesFullDisksInTheAbortOfNativeOffsets() {
    fixture.commitOffset(5);
    VerdictProducer<String, String> producer = openNativeProducer();
    Transaction transaction = beginWithOffset(producer);
    fixture
        .simulator
        .getNetwork()
        .setInterceptor(
            (source, target, message) ->
                source.equals("client") ? SimulatedNetwork.Interceptor.DROP : 0);
    CompletableFuture<Outcome> outcome = producer.commitTransactionAsync(transaction);

    fixture.fillDisks();
    fixture.simulator.getNetwork().setInterceptor((source, target, message) -> 0);

    assertThat(fixture.awaitResult(outcome)).asString().contains("refused the offsets: DISK_FULL");
  }

  @Test
  void keepsTheOffsetsOfANativeProducerWhoseCommitIsDelayed() {
    fixture.commitOffset(5);
    VerdictProducer<String, String> producer = openNativeProducer();
    SimulatedNetwork network = fixture.simulator.getNetwork();
    network.setInterceptor(
        (source, target, message) ->
            isOffsetsResponse(message) ? SimulatedNetwork.Interceptor.DROP : 0);
    CompletableFuture<Outcome> outcome = producer.commitTransactionAsync(beginWithOffset(producer));
    fixture.simulator.runFor(Duration.ofSeconds(5));
    assertThat(outcome).isNotDone();

    network.setInterceptor((source, target, message) -> 0);

    assertThat(fixture.waitForStableOffset()).isEqualTo(10);
  }

  private static boolean isOffsetsResponse(Object message) {
    return message instanceof WriteOffsetsResponse || message instanceof LeaderResponse;
  }

  private Transaction beginWithOffset(VerdictProducer<String, String> producer) {
    Transaction transaction = producer.beginTransaction();
    producer.sendOffsetsToTransaction(
        transaction,
        Map.of(new TopicPartition(TOPIC, 0), new OffsetAndMetadata(10)),
        createMetadata(Member.NONE));
    return transaction;
  }

  @Test
  void abortsTheOffsetsOfASilentNativeProducer() {
    fixture.commitOffset(5);
    VerdictProducer<String, String> producer = openNativeProducer();
    Transaction transaction = producer.beginTransaction();
    producer.sendOffsetsToTransaction(
        transaction,
        Map.of(new TopicPartition(TOPIC, 0), new OffsetAndMetadata(10)),
        createMetadata(Member.NONE));
    SimulatedNetwork network = fixture.simulator.getNetwork();
    network.setInterceptor(
        (source, target, message) ->
            target.equals("client") ? SimulatedNetwork.Interceptor.DROP : 0);
    CompletableFuture<Outcome> outcome = producer.commitTransactionAsync(transaction);
    fixture.simulator.runFor(Duration.ofMillis(200));
    network.isolateHost("client");
    assertThat(outcome).isNotDone();
    assertThat(fixture.fetchOffset(true).errorCode()).isEqualTo(UNSTABLE);

    fixture.simulator.runFor(Duration.ofSeconds(5));

    assertThat(fixture.fetchOffset(true).committedOffset()).isEqualTo(5);
  }

  /** The new member must not resume from the offset before the committed transaction. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withholdsOffsetWhenMarkerLagsAndGroupRebalances(boolean failOver) {
    fixture.commitOffset(5);
    Member first = fixture.joinGroup();
    KafkaTransaction transaction = openProducer();
    assertThat(fixture.sendOffset(transaction, first, 10)).isEqualTo(Errors.NONE);
    fixture.withholdOutcomes(true);
    KafkaTransaction next = fixture.endTransaction(transaction, /* commit= */ true);
    if (failOver) {
      fixture.failOverCoordinator();
    }

    Member second = fixture.joinGroup();

    assertThat(second.generationId()).isGreaterThan(first.generationId());
    assertThat(fixture.fetchOffset(true).errorCode()).isEqualTo(UNSTABLE);
    fixture.withholdOutcomes(false);
    assertThat(fixture.waitForStableOffset()).isEqualTo(10);
    assertThat(fixture.sendOffset(next, first, 20)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    assertThat(fixture.sendOffset(next, new Member(second.memberId(), first.generationId()), 20))
        .isEqualTo(Errors.ILLEGAL_GENERATION);
  }

  /** kafkajs, and librdkafka with read_uncommitted, do not set requireStable. */
  @Test
  void awaitsEarlierTransactionsEvenIfStableOffsetsAreNotRequested() {
    fixture.commitOffset(5);
    KafkaTransaction first = writeOffset(openProducer(), 10);
    CompletableFuture<OffsetFetchResponseData> response =
        fixture.sendRequest(fixture.findCoordinator(), GroupFixture.createFetch(false), 4);
    fixture.simulator.runFor(Duration.ofMillis(200));
    // A later transaction must not delay the response, or a busy group could never be described.
    writeOffset(fixture.openKafkaProducer("later", 60_000), 20);
    fixture.endTransaction(first, /* commit= */ true);

    assertThat(fixture.awaitResult(response).topics().get(0).partitions().get(0).committedOffset())
        .isEqualTo(10);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false"})
  void refusesDelayedRequestOfEndedTransaction(boolean commit, boolean failOver) {
    KafkaTransaction first = writeOffset(openProducer(), 10);
    fixture.endTransaction(writeOffset(fixture.endTransaction(first, commit), 20), true);
    assertThat(fixture.waitForStableOffset()).isEqualTo(20);
    if (failOver) {
      fixture.simulator.runFor(Duration.ofSeconds(1));
      fixture.failOverCoordinator();
    }

    assertThat(fixture.sendOffset(first, Member.NONE, 10)).isEqualTo(Errors.TRANSACTION_ABORTABLE);

    assertThat(fixture.waitForStableOffset()).isEqualTo(20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ignoresRepeatedRequestOfCommittedTransactionWhoseMarkerLags(boolean failOver) {
    KafkaTransaction first = writeOffset(openProducer(), 10);
    fixture.withholdOutcomes(true);
    fixture.endTransaction(writeOffset(fixture.endTransaction(first, true), 20), true);
    if (failOver) {
      fixture.failOverCoordinator();
    }

    assertThat(fixture.sendOffset(first, Member.NONE, 10)).isEqualTo(Errors.NONE);

    fixture.withholdOutcomes(false);
    assertThat(fixture.waitForStableOffset()).isEqualTo(20);
  }

  @Test
  void refusesDelayedRequestThatItsTransactionHasReplaced() {
    KafkaTransaction transaction = writeOffset(writeOffset(openProducer(), 10), 20);

    assertThat(fixture.sendOffset(transaction, Member.NONE, 10))
        .isEqualTo(Errors.TRANSACTION_ABORTABLE);

    fixture.endTransaction(transaction, true);
    assertThat(fixture.waitForStableOffset()).isEqualTo(20);
  }

  @Test
  void abortsOffsetsAfterTimeoutAndAfterFencing() {
    fixture.commitOffset(5);
    writeOffset(fixture.openKafkaProducer("slow", 2_000), 10);
    assertThat(fixture.waitForStableOffset()).isEqualTo(5);

    KafkaTransaction fenced = writeOffset(openProducer(), 20);
    openProducer();
    assertThat(fixture.waitForStableOffset()).isEqualTo(5);
    assertThat(fixture.sendOffset(fenced, Member.NONE, 30)).isEqualTo(Errors.TRANSACTION_ABORTABLE);
    assertThat(fixture.sendOffset(new KafkaTransaction("id", 1L << 50, (short) 0), Member.NONE, 40))
        .isEqualTo(Errors.INVALID_PRODUCER_ID_MAPPING);
  }

  @Test
  void commitsNativeOffsetsBeforeTheOffsetsTopicExistsAndThroughFailover() {
    VerdictProducer<String, String> producer = openNativeProducer();
    assertThat(fixture.awaitResult(commitNatively(producer, TOPIC, Member.NONE, 10)))
        .isInstanceOf(Committed.class);
    assertThat(fixture.waitForStableOffset()).isEqualTo(10);

    fixture.getProcess(fixture.findCoordinator()).kill();

    assertThat(fixture.awaitResult(commitNatively(producer, TOPIC, Member.NONE, 20)))
        .isInstanceOf(Committed.class);
    assertThat(fixture.waitForStableOffset()).isEqualTo(20);
  }

  @Test
  void abortsNativeTransactionWhoseOffsetsAreRefused() {
    VerdictProducer<String, String> producer = openNativeProducer();
    Member first = fixture.joinGroup();
    Member second = fixture.joinGroup();

    assertAborted(commitNatively(producer, TOPIC, first, 10), "UNKNOWN_MEMBER_ID");
    assertAborted(commitNatively(producer, "missing", second, 10), "UNKNOWN_TOPIC_OR_PARTITION");
    CompletableFuture<Outcome> undecided = commitNatively(producer, TOPIC, second, 20);
    assertAborted(commitNatively(producer, TOPIC, second, 30), "no outcome yet");

    assertThat(fixture.awaitResult(undecided)).isInstanceOf(Committed.class);
    assertThat(fixture.waitForStableOffset()).isEqualTo(20);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void abortsNativeTransactionWithTheOffsetsOfASecondStaleMember(int secondPartition) {
    VerdictProducer<String, String> producer = openNativeProducer();
    Member stale = fixture.joinGroup();
    Member current = fixture.joinGroup();

    assertAborted(commitTwoOffsets(producer, current, stale, secondPartition), "UNKNOWN_MEMBER_ID");
    assertAborted(commitTwoOffsets(producer, stale, current, secondPartition), "UNKNOWN_MEMBER_ID");
  }

  @Test
  void checksTheLowestGenerationOfANativeTransactionsMember() {
    VerdictProducer<String, String> producer = openNativeProducer();
    fixture.joinGroup();
    Member current = fixture.joinGroup();
    Member stale = new Member(current.memberId(), current.generationId() - 1);

    assertAborted(commitTwoOffsets(producer, current, stale, 1), "ILLEGAL_GENERATION");
    assertAborted(commitTwoOffsets(producer, stale, current, 1), "ILLEGAL_GENERATION");
  }

  /** Generations restart in a recreated classic group, so a stale one can be the higher one. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void abortsNativeTransactionWithAStaleGenerationAboveTheCurrentOne(int secondPartition) {
    VerdictProducer<String, String> producer = openNativeProducer();
    Member current = fixture.joinGroup();
    Member stale = new Member(current.memberId(), current.generationId() + 2);

    assertAborted(
        commitTwoOffsets(producer, stale, current, secondPartition), "ILLEGAL_GENERATION");
    assertAborted(
        commitTwoOffsets(producer, current, stale, secondPartition), "ILLEGAL_GENERATION");
  }

  @Test
  void commitsTheLastOffsetOfAPartitionThatTwoMembershipsSent() {
    VerdictProducer<String, String> producer = openNativeProducer();
    Member member = fixture.joinGroup();

    assertThat(fixture.awaitResult(commitTwoOffsets(producer, Member.NONE, member, 0)))
        .isInstanceOf(Committed.class);

    assertThat(fixture.waitForStableOffset()).isEqualTo(20);
  }

  @Test
  void commitsInputOnceIfAStaticMemberRejoinsDuringANativeTransaction() {
    VerdictProducer<String, String> producer = openProducerOfStaticMember();

    assertRefused(commitAcrossARejoin(producer));

    assertThat(fixture.waitForStableOffset()).isEqualTo(5);
    assertThat(commitAfterOnePoll(producer, 0)).isInstanceOf(Committed.class);
    assertThat(fixture.waitForStableOffset()).isEqualTo(10);
  }

  @Test
  void refusesTheRetryIfTheStaticMemberExceedsItsPollIntervalAgain() {
    VerdictProducer<String, String> producer = openProducerOfStaticMember();
    assertRefused(commitAcrossARejoin(producer));

    assertRefused(commitAcrossARejoin(producer));
  }

  @Test
  void admitsAStaticMemberThatResubscribesAfterItsRefusal() {
    VerdictProducer<String, String> producer = openProducerOfStaticMember();
    assertRefused(commitAcrossARejoin(producer));

    rejoinStaticMember();

    assertThat(commitAfterOnePoll(producer, 0)).isInstanceOf(Committed.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesATransactionAcrossAPromptRejoinOfAStaticMember(boolean isLeaveLost) {
    VerdictProducer<String, String> producer = openProducerOfStaticMember();
    Transaction transaction = producer.beginTransaction();
    sendStaticOffset(producer, transaction, 0, 10);
    fixture.simulator.runFor(Duration.ofMillis(500));

    if (!isLeaveLost) {
      sendStaticHeartbeat(-2);
    }
    sendStaticHeartbeat(0);

    assertRefused(fixture.awaitResult(producer.commitTransactionAsync(transaction)));
  }

  @Test
  void commitsTransactionsThatBeginAfterARejoin() {
    VerdictProducer<String, String> producer = openProducerOfStaticMember();

    rejoinStaticMember();
    fixture.fetchOffsetsAsMember(new Member("static", staticMemberEpoch));

    assertThat(commitAfterOnePoll(producer, 1)).isInstanceOf(Committed.class);
    assertThat(commitAfterOnePoll(producer, 0)).isInstanceOf(Committed.class);
  }

  @Test
  void refusesATransactionAcrossAStaticMembersSecondResubscription() {
    VerdictProducer<String, String> producer = openProducerOfStaticMember();
    assertRefused(commitAcrossARejoin(producer));
    rejoinStaticMember();

    assertRefused(commitAcrossAResubscription(producer));
  }

  @Test
  void refusesATransactionAcrossAStaticMembersResubscriptionAfterARefusal() {
    VerdictProducer<String, String> producer = openProducerOfStaticMember();
    assertRefused(commitAcrossARejoin(producer));

    assertRefused(commitAcrossAResubscription(producer));
  }

  @Test
  void refusesATransactionAcrossARejoinIfTheMemberExpiredDuringAnEarlierRewind() {
    VerdictProducer<String, String> producer = openProducerOfStaticMember();
    assertRefused(commitAcrossARejoin(producer));
    sendStaticHeartbeat(-2);
    fixture.simulator.runFor(Duration.ofSeconds(50));
    staticMemberEpoch = sendStaticHeartbeat(0);

    assertRefused(commitAcrossARejoin(producer));
  }

  @Test
  void refusesATransactionAcrossARejoinAndAFailover() {
    VerdictProducer<String, String> producer = openProducerOfStaticMember();
    Transaction transaction = producer.beginTransaction();
    sendStaticOffset(producer, transaction, 0, 10);
    staticMemberEpoch = sendStaticHeartbeat(0);
    fixture.failOverCoordinator();
    sendStaticOffset(producer, transaction, 0, 11);

    assertRefused(fixture.awaitResult(producer.commitTransactionAsync(transaction)));
    assertThat(commitAfterOnePoll(producer, 0)).isInstanceOf(Committed.class);
  }

  @Test
  void refusesATransactionAcrossAReplacementOfItsStaticMember() {
    VerdictProducer<String, String> producer = openProducerOfStaticMember();
    Transaction transaction = producer.beginTransaction();
    sendStaticOffset(producer, transaction, 0, 10);
    sendStaticHeartbeat(-2);
    sendStaticHeartbeat("replacement", 0);
    sendStaticHeartbeat("replacement", -2);
    staticMemberEpoch = sendStaticHeartbeat(0);
    sendStaticOffset(producer, transaction, 0, 11);

    assertRefused(fixture.awaitResult(producer.commitTransactionAsync(transaction)));
  }

  private Outcome commitAcrossAResubscription(VerdictProducer<String, String> producer) {
    Transaction transaction = producer.beginTransaction();
    sendStaticOffset(producer, transaction, 0, 10);
    rejoinStaticMember();
    sendStaticOffset(producer, transaction, 0, 11);
    return fixture.awaitResult(producer.commitTransactionAsync(transaction));
  }

  private static void assertRefused(Outcome outcome) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            Aborted.class, aborted -> assertThat(aborted.detail()).contains("STALE_MEMBER_EPOCH"));
  }

  private VerdictProducer<String, String> openProducerOfStaticMember() {
    fixture.clientSoftwareName = "apache-kafka-java";
    fixture.commitOffset(5);
    staticMemberEpoch = sendStaticHeartbeat(0);
    return openNativeProducer();
  }

  /** Both polls of the transaction start at the group's offset, so their input overlaps. */
  private Outcome commitAcrossARejoin(VerdictProducer<String, String> producer) {
    Transaction transaction = producer.beginTransaction();
    sendStaticOffset(producer, transaction, 0, 10);
    fixture.simulator.runFor(STATIC_POLL_INTERVAL);
    rejoinStaticMember();
    assertThat(fixture.fetchOffset(true).committedOffset()).isEqualTo(5);
    sendStaticOffset(producer, transaction, 0, 11);
    return fixture.awaitResult(producer.commitTransactionAsync(transaction));
  }

  private Outcome commitAfterOnePoll(VerdictProducer<String, String> producer, int partition) {
    Transaction transaction = producer.beginTransaction();
    sendStaticOffset(producer, transaction, partition, 10);
    return fixture.awaitResult(producer.commitTransactionAsync(transaction));
  }

  @SuppressWarnings("removal") // Only a running consumer offers another way to obtain the metadata.
  private void sendStaticOffset(
      VerdictProducer<String, String> producer,
      Transaction transaction,
      int partition,
      long offset) {
    producer.sendOffsetsToTransaction(
        transaction,
        Map.of(new TopicPartition(TOPIC, partition), new OffsetAndMetadata(offset)),
        new ConsumerGroupMetadata(GROUP, staticMemberEpoch, "static", Optional.of("instance")));
  }

  private void rejoinStaticMember() {
    sendStaticHeartbeat(-2);
    staticMemberEpoch = sendStaticHeartbeat(0);
  }

  /** Joins with epoch 0, or leaves with epoch -2. Returns the member's new epoch. */
  private int sendStaticHeartbeat(int memberEpoch) {
    return sendStaticHeartbeat("static", memberEpoch);
  }

  private int sendStaticHeartbeat(String memberId, int memberEpoch) {
    var request =
        new ConsumerGroupHeartbeatRequestData()
            .setGroupId(GROUP)
            .setMemberId(memberId)
            .setInstanceId("instance")
            .setMemberEpoch(memberEpoch)
            .setRebalanceTimeoutMs((int) STATIC_POLL_INTERVAL.toMillis())
            .setSubscribedTopicNames(List.of(TOPIC))
            .setTopicPartitions(List.of());
    ConsumerGroupHeartbeatResponseData response =
        fixture.callCoordinator(request, 1, ConsumerGroupHeartbeatResponseData::errorCode);
    Errors.forCode(response.errorCode()).maybeThrow();
    return response.memberEpoch();
  }

  /** Sends offset 10 of partition 0 as {@code first}, and then offset 20 as {@code second}. */
  private static CompletableFuture<Outcome> commitTwoOffsets(
      VerdictProducer<String, String> producer, Member first, Member second, int secondPartition) {
    Transaction transaction = producer.beginTransaction();
    producer.sendOffsetsToTransaction(
        transaction,
        Map.of(new TopicPartition(TOPIC, 0), new OffsetAndMetadata(10)),
        createMetadata(first));
    producer.sendOffsetsToTransaction(
        transaction,
        Map.of(new TopicPartition(TOPIC, secondPartition), new OffsetAndMetadata(20)),
        createMetadata(second));
    return producer.commitTransactionAsync(transaction);
  }

  @Test
  void abortsNativeTransactionAfterInvalidOffsets() {
    VerdictProducer<String, String> producer = openNativeProducer();
    Transaction transaction = producer.beginTransaction();
    var offsets =
        Map.of(new TopicPartition(TOPIC, 0), new OffsetAndMetadata(1, "x".repeat(5 << 20)));

    assertThatThrownBy(
            () ->
                producer.sendOffsetsToTransaction(
                    transaction, offsets, createMetadata(Member.NONE)))
        .isInstanceOf(IllegalArgumentException.class);

    assertAborted(producer.commitTransactionAsync(transaction), "the limit is");
  }

  private KafkaTransaction openProducer() {
    return fixture.openKafkaProducer("id", 600_000);
  }

  private KafkaTransaction writeOffset(KafkaTransaction transaction, long offset) {
    assertThat(fixture.sendOffset(transaction, Member.NONE, offset)).isEqualTo(Errors.NONE);
    return transaction;
  }

  private VerdictProducer<String, String> openNativeProducer() {
    return fixture.awaitResult(
        VerdictProducer.openAsync(
            fixture.createClientProperties(),
            new StringSerializer(),
            new StringSerializer(),
            fixture.clientLoop));
  }

  private static CompletableFuture<Outcome> commitNatively(
      VerdictProducer<String, String> producer, String topic, Member member, long offset) {
    Transaction transaction = producer.beginTransaction();
    producer.sendRecord(transaction, new ProducerRecord<>(TOPIC, 1, null, "output"));
    producer.sendOffsetsToTransaction(
        transaction,
        Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(offset)),
        createMetadata(member));
    return producer.commitTransactionAsync(transaction);
  }

  @SuppressWarnings("removal") // Only a running consumer offers another way to obtain it.
  private static ConsumerGroupMetadata createMetadata(Member member) {
    return new ConsumerGroupMetadata(
        GROUP, member.generationId(), member.memberId(), Optional.empty());
  }

  private void assertAborted(CompletableFuture<Outcome> outcome, String expectedDetail) {
    assertThat(fixture.awaitResult(outcome))
        .isInstanceOfSatisfying(
            Aborted.class, aborted -> assertThat(aborted.detail()).contains(expectedDetail));
  }
}
