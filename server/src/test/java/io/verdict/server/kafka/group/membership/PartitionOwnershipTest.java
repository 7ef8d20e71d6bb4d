package io.verdict.server.kafka.group.membership;

import static io.verdict.server.kafka.group.GroupFixture.GROUP;
import static io.verdict.server.kafka.group.GroupFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.server.kafka.group.GroupFixture;
import io.verdict.server.kafka.group.GroupFixture.KafkaTransaction;
import io.verdict.server.kafka.group.GroupFixture.Member;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionOwnershipTest {
  private final GroupFixture fixture = new GroupFixture();
  private KafkaTransaction transaction = fixture.openKafkaProducer("id", 600_000);

  @Test
  void refusesOffsetOfUnownedPartition() {
    Member owner = joinGroup("owner");
    Member other = joinGroup("other");

    assertThat(commitOffset(other, 10)).isEqualTo(Errors.ILLEGAL_GENERATION);
    assertThat(commitOffset(owner, 10)).isEqualTo(Errors.NONE);
    assertThat(commitOffset(other, 10)).isEqualTo(Errors.ILLEGAL_GENERATION);
  }

  @Test
  void acceptsRepeatedRewoundAnonymousAndRevokingCommits() {
    Member owner = joinGroup("owner");
    for (long offset : new long[] {10, 10, 5}) {
      assertThat(commitOffset(owner, offset)).isEqualTo(Errors.NONE);
    }
    assertThat(commitOffset(Member.NONE, 6)).isEqualTo(Errors.NONE);

    var revocation = sendHeartbeat(createHeartbeat(owner).setSubscribedTopicNames(List.of()));

    assertThat(revocation.assignment().topicPartitions()).isEmpty();
    assertThat(commitOffset(owner, 7)).isEqualTo(Errors.NONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesOneTransactionOfFencedMemberWithoutFetch(boolean failOver) {
    Member member = rejoinAfterSessionTimeout();
    if (failOver) {
      fixture.failOverCoordinator();
    }

    assertThat(fixture.sendOffset(transaction, member, 20)).isEqualTo(Errors.ILLEGAL_GENERATION);
    assertThat(commitOffset(member, 20)).isEqualTo(Errors.ILLEGAL_GENERATION);
    assertThat(commitOffset(member, 20)).isEqualTo(Errors.NONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesOneTransactionOfFencedMemberPerPartition(boolean fetchesPositions) {
    Member member = rejoinAfterSessionTimeout();
    assertThat(commitOffset(Member.NONE, 1, 10)).isEqualTo(Errors.NONE);
    if (fetchesPositions) {
      fixture.fetchOffsetsAsMember(member);
    }

    for (Errors expected : List.of(Errors.ILLEGAL_GENERATION, Errors.NONE)) {
      assertThat(commitOffset(member, 0, 10)).isEqualTo(expected);
      assertThat(commitOffset(member, 1, 10)).isEqualTo(expected);
    }
  }

  @Test
  void acceptsEveryPartitionOfRefusedMemberThatResubscribes() {
    fixture.clientSoftwareName = "apache-kafka-java";
    Member member = rejoinAfterSessionTimeout();
    assertThat(commitOffset(member, 0, 10)).isEqualTo(Errors.ILLEGAL_GENERATION);

    sendHeartbeat(createHeartbeat(member).setMemberEpoch(-1));
    member = joinGroup(member.memberId());

    assertThat(commitOffset(member, 1, 10)).isEqualTo(Errors.NONE);
    assertThat(commitOffset(member, 0, 10)).isEqualTo(Errors.NONE);
  }

  @Test
  void refusesFencedMemberThatCommitsFetchedPosition() {
    Member member = rejoinAfterSessionTimeout();
    fixture.fetchOffsetsAsMember(member);

    assertThat(commitOffset(member, 10)).isEqualTo(Errors.ILLEGAL_GENERATION);
  }

  @Test
  void acceptsFencedMemberThatResumesFromFetchedOffset() {
    Member member = rejoinAfterSessionTimeout();
    fixture.fetchOffsetsAsMember(member);

    assertThat(commitOffset(member, 20)).isEqualTo(Errors.NONE);
    assertThat(commitOffset(member, 5)).isEqualTo(Errors.NONE);
    sendHeartbeat(createHeartbeat(member));
    fixture.failOverCoordinator();
    assertThat(commitOffset(member, 30)).isEqualTo(Errors.NONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesDepartedMemberWithoutAFetchAsTheOwner(boolean fetchesEarly) {
    fixture.clientSoftwareName = "apache-kafka-java";
    sendHeartbeat(createHeartbeat(joinGroup("slow")).setMemberEpoch(-1));
    Member owner = joinGroup("owner");
    Member slow = joinGroup("slow");
    if (fetchesEarly) {
      fixture.fetchOffsetsAsMember(slow);
    }
    assertThat(commitOffset(owner, 10)).isEqualTo(Errors.NONE);
    sendHeartbeat(createHeartbeat(owner).setMemberEpoch(-1));
    slow = new Member("slow", sendHeartbeat(createHeartbeat(slow)).memberEpoch());

    assertThat(commitOffset(slow, 6)).isEqualTo(Errors.ILLEGAL_GENERATION);
  }

  /** A limit: with the new epoch, these are also the requests of a resubscription and a seek. */
  @Test
  void refusesPrefetchedInputAfterASecondPollTimeoutOnlyWithThePollsGroupMetadata() {
    fixture.clientSoftwareName = "apache-kafka-java";
    sendHeartbeat(createHeartbeat(joinGroup("slow")).setMemberEpoch(-1));
    Member atPoll = joinGroup("slow");
    assertThat(commitOffset(atPoll, 6)).isEqualTo(Errors.ILLEGAL_GENERATION);
    sendHeartbeat(createHeartbeat(atPoll).setMemberEpoch(-1));
    assertThat(commitOffset(Member.NONE, 20)).isEqualTo(Errors.NONE);

    Member atCommit = joinGroup("slow");

    assertThat(commitOffset(atPoll, 7)).isEqualTo(Errors.ILLEGAL_GENERATION);
    assertThat(commitOffset(atCommit, 7)).isEqualTo(Errors.NONE);
  }

  @Test
  void acceptsDepartedMemberThatResumesFromFetchedOffset() {
    fixture.clientSoftwareName = "apache-kafka-java";
    sendHeartbeat(createHeartbeat(joinGroup("resubscribing")).setMemberEpoch(-1));
    Member member = joinGroup("resubscribing");
    fixture.fetchOffsetsAsMember(member);

    assertThat(commitOffset(member, 10)).isEqualTo(Errors.NONE);
  }

  @Test
  void refusesFencedMemberThatRejoinsAtNextCoordinator() {
    fencePausedMember();
    fixture.failOverCoordinator();

    assertThat(commitOffset(joinGroup("paused"), 10)).isEqualTo(Errors.ILLEGAL_GENERATION);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsInputOfRejoinedClassicMemberOnce(boolean failOver) {
    Member rejoined = replaceExpiredClassicMember(/* isSameClient= */ true);
    if (failOver) {
      fixture.failOverCoordinator();
    }
    fixture.waitForStableOffset();

    Errors staleInputError = commitOffset(rejoined, 3);
    Errors redeliveredInputError = commitOffset(rejoined, 4);

    assertThat(List.of(staleInputError, redeliveredInputError)).containsOnlyOnce(Errors.NONE);
  }

  /** Metadata that is read later names the new generation, as that of a correct client does. */
  @ParameterizedTest
  @CsvSource({"true, ILLEGAL_GENERATION", "false, NONE"})
  void refusesInputFromBeforeAClassicRebalanceOnlyWithTheMetadataOfItsPoll(
      boolean readsMetadataAtPoll, Errors expected) {
    fixture.clientSoftwareName = "librdkafka";
    Member polling = fixture.joinGroup();
    Member rebalanced = fixture.joinGroup(10_000, polling.memberId());
    fixture.waitForStableOffset();

    assertThat(commitOffset(readsMetadataAtPoll ? polling : rebalanced, 3)).isEqualTo(expected);
    assertThat(commitOffset(rebalanced, 4)).isEqualTo(Errors.NONE);
  }

  @Test
  void acceptsRepeatedJoinOfAStaticMemberAndKeepsItsInstanceId() {
    sendHeartbeat(createJoin("first").setInstanceId("instance"));
    joinGroup("second");
    fixture.failOverCoordinator();

    var repeated = sendHeartbeat(createJoin("first").setInstanceId("instance"));

    assertThat(Errors.forCode(repeated.errorCode())).isEqualTo(Errors.NONE);
    assertThat(repeated.assignment()).isNotNull();
    for (String otherId : List.of("second", "third")) {
      assertThat(sendHeartbeat(createJoin(otherId).setInstanceId("instance")).errorCode())
          .isEqualTo(Errors.UNRELEASED_INSTANCE_ID.code());
    }
  }

  @Test
  void fencesLibrdkafkaMemberThatSendsAHeartbeatAfterItsLeave() {
    fixture.clientSoftwareName = "librdkafka";
    sendHeartbeat(createHeartbeat(joinGroup("slow")).setMemberEpoch(-1));

    var response = sendHeartbeat(createHeartbeat(new Member("slow", 0)));

    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.FENCED_MEMBER_EPOCH);
    assertThat(commitOffset(joinGroup("slow"), 10)).isEqualTo(Errors.ILLEGAL_GENERATION);
  }

  @Test
  void refusesStalePartitionAtNextCoordinator() {
    Member member = rejoinAfterSessionTimeout();
    fixture.fetchOffsetsAsMember(member);
    commitOffset(member, 1, 10);
    sendHeartbeat(createHeartbeat(member));
    fixture.failOverCoordinator();

    assertThat(commitOffset(member, 0, 10)).isEqualTo(Errors.ILLEGAL_GENERATION);
  }

  @Test
  void refusesRetryOfRefusedTransactionAtNextCoordinator() {
    Member member = rejoinAfterSessionTimeout();
    assertThat(fixture.sendOffset(transaction, member, 20)).isEqualTo(Errors.ILLEGAL_GENERATION);
    sendHeartbeat(createHeartbeat(member));
    fixture.failOverCoordinator();

    assertThat(commitOffset(member, 20)).isEqualTo(Errors.ILLEGAL_GENERATION);
    assertThat(commitOffset(member, 20)).isEqualTo(Errors.NONE);
  }

  @Test
  void refusesDepartedMemberThatFetchesEarlyAtNextCoordinator() {
    fixture.clientSoftwareName = "apache-kafka-java";
    sendHeartbeat(createHeartbeat(joinGroup("slow")).setMemberEpoch(-1));
    fixture.failOverCoordinator();
    Member owner = joinGroup("owner");
    Member slow = joinGroup("slow");
    fixture.fetchOffsetsAsMember(slow);
    sendHeartbeat(createHeartbeat(owner).setMemberEpoch(-1));
    slow = new Member("slow", sendHeartbeat(createHeartbeat(slow)).memberEpoch());

    assertThat(commitOffset(slow, 10)).isEqualTo(Errors.ILLEGAL_GENERATION);
  }

  @Test
  void acceptsFetchedPartitionAtNextCoordinator() {
    Member member = rejoinAfterSessionTimeout();
    fixture.fetchOffsetsAsMember(member);
    sendHeartbeat(createHeartbeat(member));
    fixture.failOverCoordinator();

    assertThat(commitOffset(member, 20)).isEqualTo(Errors.NONE);
  }

  @Test
  void acceptsRestartedClassicMember() {
    Member restarted = replaceExpiredClassicMember(/* isSameClient= */ false);

    assertThat(commitOffset(restarted, 3)).isEqualTo(Errors.NONE);
  }

  /** Only the correlation id distinguishes a librdkafka client that reconnects from a new one. */
  private Member replaceExpiredClassicMember(boolean isSameClient) {
    fixture.clientSoftwareName = "librdkafka";
    fixture.joinGroup();
    fixture.simulator.runFor(Duration.ofSeconds(50));
    fixture.correlationId = isSameClient ? 7 : 2;
    return fixture.joinGroup();
  }

  private Member rejoinAfterSessionTimeout() {
    fencePausedMember();
    return joinGroup("paused");
  }

  private void fencePausedMember() {
    Member expired = joinGroup("paused");
    fixture.simulator.runFor(Duration.ofSeconds(50));
    fixture.commitOffset(10);
    assertThat(sendHeartbeat(createHeartbeat(expired)).errorCode())
        .isEqualTo(Errors.UNKNOWN_MEMBER_ID.code());
  }

  private static ConsumerGroupHeartbeatRequestData createJoin(String memberId) {
    return createHeartbeat(new Member(memberId, 0))
        .setRebalanceTimeoutMs(60_000)
        .setSubscribedTopicNames(List.of(TOPIC))
        .setTopicPartitions(List.of());
  }

  private Member joinGroup(String memberId) {
    var response = sendHeartbeat(createJoin(memberId));
    assertThat(response.errorCode()).isZero();
    return new Member(memberId, response.memberEpoch());
  }

  private static ConsumerGroupHeartbeatRequestData createHeartbeat(Member member) {
    return new ConsumerGroupHeartbeatRequestData()
        .setGroupId(GROUP)
        .setMemberId(member.memberId())
        .setMemberEpoch(member.generationId());
  }

  private ConsumerGroupHeartbeatResponseData sendHeartbeat(
      ConsumerGroupHeartbeatRequestData request) {
    return fixture.callCoordinator(request, 1, ConsumerGroupHeartbeatResponseData::errorCode);
  }

  private Errors commitOffset(Member member, long offset) {
    return commitOffset(member, 0, offset);
  }

  /** Ends the current transaction, with an abort if {@code offset} is refused. */
  private Errors commitOffset(Member member, int partitionIndex, long offset) {
    var request = GroupFixture.createCommit(transaction, member, offset);
    request.topics().get(0).partitions().get(0).setPartitionIndex(partitionIndex);
    var response = fixture.callCoordinator(request, 5, GroupFixture::getTransactionalErrorCode);
    Errors error = Errors.forCode(GroupFixture.getTransactionalErrorCode(response));
    transaction = fixture.endTransaction(transaction, error == Errors.NONE);
    return error;
  }
}
