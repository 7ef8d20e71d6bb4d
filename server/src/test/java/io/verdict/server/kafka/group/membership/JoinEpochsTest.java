package io.verdict.server.kafka.group.membership;

import static io.verdict.server.kafka.group.GroupFixture.GROUP;
import static io.verdict.server.kafka.group.GroupFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.Outcome;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictProducer;
import io.verdict.server.kafka.group.GroupFixture;
import io.verdict.server.kafka.group.GroupFixture.Member;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A KIP-848 member keeps its id when it rejoins. TransactionalOffsetTest has static members. */
class JoinEpochsTest {
  private static final String MEMBER_ID = "dynamic";

  private final GroupFixture fixture = new GroupFixture();
  private final VerdictProducer<String, String> producer;

  JoinEpochsTest() {
    fixture.clientSoftwareName = "apache-kafka-java";
    producer =
        fixture.awaitResult(
            VerdictProducer.openAsync(
                fixture.createClientProperties(),
                new StringSerializer(),
                new StringSerializer(),
                fixture.clientLoop));
  }

  @Test
  void abortsATransactionAcrossARejoinWithALostLeave() {
    assertAbortAcross(this::joinGroup);
  }

  @Test
  void abortsATransactionAcrossTheGroupsReplacementByAClassicGroup() {
    assertAbortAcross(
        () -> {
          sendHeartbeat(createJoin().setMemberEpoch(-1));
          String classicId = fixture.joinGroup().memberId();
          var leave = new LeaveGroupRequestData().setGroupId(GROUP).setMemberId(classicId);
          fixture.callCoordinator(leave, 0, LeaveGroupResponseData::errorCode);
          return joinGroup();
        });
  }

  /** No periodic checkpoint follows the deletion, and no replica keeps its tombstone. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abortsATransactionAcrossTheGroupsDeletionAndAFailover(boolean restartsAllBrokers) {
    assertAbortAcross(
        () -> {
          sendHeartbeat(createJoin().setMemberEpoch(-1));
          DeleteGroupsResponseData deletion =
              fixture.callCoordinator(
                  new DeleteGroupsRequestData().setGroupsNames(List.of(GROUP)),
                  2,
                  response -> response.results().find(GROUP).errorCode());
          assertThat(deletion.results().find(GROUP).errorCode()).isZero();
          fixture.failOverCoordinator();
          if (restartsAllBrokers) {
            fixture.simulator.runFor(Duration.ofSeconds(15));
            IntStream.rangeClosed(1, 3).forEach(nodeId -> fixture.getProcess(nodeId).losePower());
            IntStream.rangeClosed(1, 3).forEach(fixture::startNode);
            fixture.simulator.runFor(Duration.ofSeconds(5));
          }
          return joinGroup();
        });
  }

  @Test
  void assignsPartitionsToAFirstMemberWithOnlyAPattern() {
    var join = createJoin().setSubscribedTopicNames(null).setSubscribedTopicRegex("in.*");
    int firstEpoch = sendHeartbeat(join).memberEpoch();
    int secondEpoch = sendHeartbeat(join).memberEpoch();
    assertThat(secondEpoch).isGreaterThan(firstEpoch);
    fixture.simulator.runFor(Duration.ofSeconds(15));

    var response = sendHeartbeat(join.setMemberEpoch(secondEpoch));

    assertThat(response.assignment().topicPartitions()).hasSize(1);
  }

  @Test
  void acceptsAMembersCommitsWhileAnotherMemberRejoins() {
    int epoch = joinGroup();
    var otherJoin = createJoin().setMemberId("other").setSubscribedTopicNames(List.of("absent"));
    sendHeartbeat(otherJoin);
    sendHeartbeat(otherJoin);
    assertThat(commitOffset(new Member(MEMBER_ID, epoch))).isEqualTo(Errors.NONE);

    var heartbeat = new ConsumerGroupHeartbeatRequestData().setGroupId(GROUP);
    assertThat(sendHeartbeat(heartbeat.setMemberId(MEMBER_ID).setMemberEpoch(epoch)).memberEpoch())
        .isGreaterThan(epoch);

    assertThat(commitOffset(new Member(MEMBER_ID, epoch))).isEqualTo(Errors.NONE);
    assertThat(commitWithEpochs(epoch)).isInstanceOf(Committed.class);
  }

  @Test
  void keepsTheClassicMemberOfAConvertedGroup() {
    Member classic = joinAsClassicConsumer();

    int firstEpoch = joinGroup();
    fixture.failOverCoordinator();

    assertThat(firstEpoch).isGreaterThan(classic.generationId());
    assertThat(joinGroup()).isGreaterThan(firstEpoch);
    assertThat(commitOffset(classic)).isEqualTo(Errors.NONE);
  }

  private void assertAbortAcross(IntSupplier rejoin) {
    int firstEpoch = joinGroup();
    int secondEpoch = rejoin.getAsInt();

    assertThat(commitWithEpochs(firstEpoch, secondEpoch))
        .isInstanceOfSatisfying(
            Aborted.class, aborted -> assertThat(aborted.detail()).contains("STALE_MEMBER_EPOCH"));
    assertThat(commitWithEpochs(secondEpoch)).isInstanceOf(Committed.class);
  }

  /** The native client buffers the offsets, so only the time of the commit matters. */
  @SuppressWarnings("removal") // Only a running consumer offers another way to obtain the metadata.
  private Outcome commitWithEpochs(int... memberEpochs) {
    Transaction transaction = producer.beginTransaction();
    for (int memberEpoch : memberEpochs) {
      producer.sendOffsetsToTransaction(
          transaction,
          Map.of(new TopicPartition(TOPIC, 0), new OffsetAndMetadata(10)),
          new ConsumerGroupMetadata(GROUP, memberEpoch, MEMBER_ID, Optional.empty()));
    }
    return fixture.awaitResult(producer.commitTransactionAsync(transaction));
  }

  private Errors commitOffset(Member member) {
    return fixture.commitOffset(
        GroupFixture.createCommit(TOPIC, 1, "")
            .setMemberId(member.memberId())
            .setGenerationIdOrMemberEpoch(member.generationId()));
  }

  private Member joinAsClassicConsumer() {
    var join =
        new JoinGroupRequestData()
            .setGroupId(GROUP)
            .setProtocolType(ConsumerProtocol.PROTOCOL_TYPE)
            .setSessionTimeoutMs(60_000)
            .setRebalanceTimeoutMs(60_000);
    byte[] subscription =
        Utils.toArray(ConsumerProtocol.serializeSubscription(new Subscription(List.of(TOPIC))));
    join.protocols().add(new JoinGroupRequestProtocol().setName("range").setMetadata(subscription));
    JoinGroupResponseData joined =
        fixture.callCoordinator(join, 3, JoinGroupResponseData::errorCode);
    byte[] assignment =
        Utils.toArray(
            ConsumerProtocol.serializeAssignment(
                new Assignment(List.of(new TopicPartition(TOPIC, 0)))));
    var sync =
        new SyncGroupRequestData()
            .setGroupId(GROUP)
            .setMemberId(joined.memberId())
            .setGenerationId(joined.generationId())
            .setAssignments(
                List.of(
                    new SyncGroupRequestAssignment()
                        .setMemberId(joined.memberId())
                        .setAssignment(assignment)));
    assertThat(fixture.callCoordinator(sync, 3, SyncGroupResponseData::errorCode).errorCode())
        .isZero();
    return new Member(joined.memberId(), joined.generationId());
  }

  /** Returns the member's new epoch. */
  private int joinGroup() {
    return sendHeartbeat(createJoin()).memberEpoch();
  }

  private static ConsumerGroupHeartbeatRequestData createJoin() {
    return new ConsumerGroupHeartbeatRequestData()
        .setGroupId(GROUP)
        .setMemberId(MEMBER_ID)
        .setRebalanceTimeoutMs(3_000)
        .setSubscribedTopicNames(List.of(TOPIC))
        .setTopicPartitions(List.of());
  }

  private ConsumerGroupHeartbeatResponseData sendHeartbeat(
      ConsumerGroupHeartbeatRequestData request) {
    ConsumerGroupHeartbeatResponseData response =
        fixture.callCoordinator(request, 1, ConsumerGroupHeartbeatResponseData::errorCode);
    Errors.forCode(response.errorCode()).maybeThrow();
    return response;
  }
}
