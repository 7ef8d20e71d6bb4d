package io.verdict.server.kafka.group;

import static io.verdict.server.kafka.group.GroupFixture.GROUP;
import static io.verdict.server.kafka.group.GroupFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.verdict.client.ToolRequests;
import io.verdict.protocol.metadata.OffsetsTopic;
import io.verdict.server.kafka.group.GroupFixture.Member;
import io.verdict.server.recovery.StoppedDisks;
import io.verdict.server.runtime.MemoryUse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GroupCoordinatorTest {
  private final GroupFixture fixture = new GroupFixture();

  @Test
  void createsOffsetsTopicOnFirstUseAndProtectsIt() {
    assertThat(fixture.awaitResult(fixture.admin.listTopicsAsync())).containsExactly(TOPIC);

    fixture.commitOffset(1);

    assertThatThrownBy(() -> fixture.awaitResult(fixture.admin.deleteTopicAsync(OffsetsTopic.NAME)))
        .hasMessageContaining("cannot be deleted or grown");
    assertThatThrownBy(
            () -> fixture.awaitResult(fixture.admin.growTopicAsync(OffsetsTopic.NAME, 99)))
        .hasMessageContaining("cannot be deleted or grown");
  }

  @Test
  void keepsMembersThroughFailoverAndThenExpiresThem() {
    Member member = fixture.joinGroup();
    HeartbeatRequestData heartbeat =
        new HeartbeatRequestData()
            .setGroupId(GROUP)
            .setMemberId(member.memberId())
            .setGenerationId(member.generationId());
    OffsetCommitRequestData commit =
        GroupFixture.createCommit(TOPIC, 7, "")
            .setMemberId(member.memberId())
            .setGenerationIdOrMemberEpoch(member.generationId());

    fixture.failOverCoordinator();
    assertThat(fixture.commitOffset(commit)).isEqualTo(Errors.NONE);

    // No request reaches the next coordinator before the session ends.
    fixture.failOverCoordinator();
    fixture.simulator.runFor(Duration.ofSeconds(12));
    assertThat(fixture.callCoordinator(heartbeat, 4, HeartbeatResponseData::errorCode).errorCode())
        .isEqualTo(Errors.UNKNOWN_MEMBER_ID.code());
    assertThat(fixture.waitForStableOffset()).isEqualTo(7);
  }

  @Test
  void answersNothingFromUncommittedOrStaleStateWhenIsolated() {
    fixture.commitOffset(1);
    int isolated = fixture.findCoordinator();
    fixture.simulator.getNetwork().isolateHost(GroupFixture.getHost(isolated));

    CompletableFuture<OffsetFetchResponseData> staleFetch =
        fixture.sendRequest(isolated, GroupFixture.createFetch(false), 7);
    fixture.simulator.runFor(Duration.ofMillis(1));
    CompletableFuture<OffsetCommitResponseData> commit =
        fixture.sendRequest(isolated, GroupFixture.createCommit(TOPIC, 2, ""), 9);
    fixture.simulator.runFor(Duration.ofMillis(1));
    CompletableFuture<DescribeGroupsResponseData> description =
        fixture.sendRequest(isolated, new DescribeGroupsRequestData().setGroups(List.of(GROUP)), 5);
    fixture.waitForOtherCoordinator(isolated);
    assertThat(fixture.waitForStableOffset()).isEqualTo(1);

    short expected = Errors.NOT_COORDINATOR.code();
    assertThat(fixture.awaitResult(staleFetch).errorCode()).isEqualTo(expected);
    assertThat(GroupFixture.getErrorCode(fixture.awaitResult(commit))).isEqualTo(expected);
    assertThat(fixture.awaitResult(description).groups().get(0).errorCode()).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiresDeadMemberAlthoughCoordinatorsChangeFasterThanItsSession(boolean isClassic) {
    if (isClassic) {
      fixture.joinGroup(45_000);
    } else {
      ConsumerGroupHeartbeatRequestData join =
          new ConsumerGroupHeartbeatRequestData()
              .setGroupId(GROUP)
              .setMemberId("dead")
              .setRebalanceTimeoutMs(1_000)
              .setSubscribedTopicNames(List.of(TOPIC))
              .setTopicPartitions(List.of());
      assertThat(
              fixture
                  .callCoordinator(join, 1, ConsumerGroupHeartbeatResponseData::errorCode)
                  .errorCode())
          .isZero();
    }
    // Only an empty group accepts offsets from outside.
    OffsetCommitRequestData commit = GroupFixture.createCommit(TOPIC, 1, "");

    for (int round = 1; round <= 5; round++) {
      fixture.simulator.runFor(Duration.ofSeconds(11));
      if (round <= 3) {
        assertThat(fixture.commitOffset(commit)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
      }
      fixture.failOverCoordinator();
    }

    assertThat(fixture.commitOffset(commit)).isEqualTo(Errors.NONE);
  }

  @Test
  void deletesOffsetsOfDeletedTopic() {
    fixture.commitOffset(1);
    fixture.awaitResult(fixture.admin.deleteTopicAsync(TOPIC));

    fixture.repeatUntil(fixture::waitForStableOffset, offset -> offset == -1);

    assertThat(fixture.commitOffset(GroupFixture.createCommit(TOPIC, 2, "")))
        .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
  }

  @Test
  void deletesOffsetsOfTopicThatWasDeletedDuringFailover() {
    fixture.commitOffset(1);
    fixture.getProcess(fixture.findCoordinator()).pause();
    fixture.awaitResult(fixture.admin.deleteTopicAsync(TOPIC));
    fixture.simulator.runFor(Duration.ofSeconds(5));

    assertThat(fixture.waitForStableOffset()).isEqualTo(-1);
  }

  @Test
  void rewindsOnlyOffsetsThatPrecedeTheRecreationOfTheirPartition() {
    fixture.commitOffset(9);
    int groupId =
        Objects.requireNonNull(
                fixture.awaitResult(new ToolRequests(fixture.admin).copyMetadata()).getTopic(TOPIC))
            .groupIds()[0];
    fixture.runOffline(disks -> StoppedDisks.recreatePartition(fixture.simulator, disks, groupId));

    assertThat(fixture.waitForStableOffset()).isZero();
    fixture.commitOffset(4);
    fixture.failOverCoordinator();
    assertThat(fixture.waitForStableOffset()).isEqualTo(4);
  }

  @Test
  void expiresNoOffsetsByARetentionThatWasWithdrawn() {
    fixture.findCoordinator();
    configureOffsetsTopic(Map.of("retention.ms", "10000"));
    fixture.commitOffset(1);
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      fixture
          .simulator
          .getNetwork()
          .blockLink(GroupFixture.getHost(0), GroupFixture.getHost(brokerId));
    }

    configureOffsetsTopic(Map.of("retention.ms", "-1"));
    fixture.simulator.runFor(Duration.ofSeconds(30));
    fixture.simulator.getNetwork().healLinks();
    fixture.simulator.runFor(Duration.ofSeconds(10));

    assertThat(fixture.waitForStableOffset()).isEqualTo(1);
  }

  @Test
  void expiresOffsetsAfterRetentionButNotAfterClockStep() {
    fixture.findCoordinator();
    configureOffsetsTopic(Map.of("retention.ms", "10000"));
    fixture.commitOffset(1);

    fixture.getProcess(fixture.findCoordinator()).stepWallClock(Duration.ofDays(30));
    fixture.simulator.runFor(Duration.ofSeconds(9));
    fixture.commitOffset(2);
    fixture.simulator.runFor(Duration.ofSeconds(9));
    assertThat(fixture.waitForStableOffset()).isEqualTo(2);

    fixture.simulator.runFor(Duration.ofSeconds(12));
    assertThat(fixture.waitForStableOffset()).isEqualTo(-1);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void keepsIdleOffsetsForTheRetentionAfterTheirSubscriberLeft(
      boolean failOver, boolean hasOtherMember) {
    fixture.findCoordinator();
    configureOffsetsTopic(Map.of("retention.ms", "20000"));
    fixture.commitOffset(1);
    sendHeartbeat(createJoin("subscriber").setSubscribedTopicNames(List.of(TOPIC)));
    // The expiry scans run every 20 s.
    fixture.simulator.runFor(Duration.ofSeconds(35));
    if (hasOtherMember) {
      sendHeartbeat(createJoin("other").setSubscribedTopicNames(List.of("other")));
    }
    sendHeartbeat(createJoin("subscriber").setMemberEpoch(-1));
    fixture.simulator.runFor(Duration.ofSeconds(10));
    if (failOver) {
      fixture.failOverCoordinator();
    }
    assertThat(fixture.waitForStableOffset()).isEqualTo(1);

    // Each change of the coordinator, also the one back, resumes the clock at the last commit.
    // The leadership returns after 40 s, and the third scan after that expires the offset.
    fixture.simulator.runFor(Duration.ofSeconds(failOver ? 110 : 30));
    assertThat(fixture.waitForStableOffset()).isEqualTo(-1);
  }

  @Test
  void keepsReadingBehindACommit() {
    fixture.commitOffset(1);
    fixture.pipelinedCopyCount = 500;
    fixture.commitOffset(2);

    assertThat(fixture.hasSuspendedReading).isFalse();
  }

  /** A proxy may have held both the connection and its first request for any time. */
  @Test
  void refusesAFirstRequestThatMayPrecedeALaterJoin() {
    sendHeartbeat(createJoin("member").setSubscribedTopicNames(List.of(TOPIC)));
    fixture.simulator.runFor(Duration.ofSeconds(1));

    CompletableFuture<ConsumerGroupHeartbeatResponseData> leave =
        fixture.sendRequest(
            fixture.findCoordinator(),
            createJoin("member").setMemberEpoch(-1),
            1,
            /* followsApiVersions= */ false);

    assertThat(fixture.awaitResult(leave).errorCode())
        .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
  }

  @Test
  void matchesPatternWithNewTopicAfterFailoverOfIdlePartition() {
    fixture.commitOffset(1);
    fixture.simulator.runFor(Duration.ofMinutes(5));
    ConsumerGroupHeartbeatRequestData join = createJoin("member").setSubscribedTopicRegex("in.*");
    IntConsumer waitForTopics =
        topicCount ->
            fixture.repeatUntil(
                () -> sendHeartbeat(join).assignment().topicPartitions().size(),
                assignedCount -> assignedCount == topicCount);
    waitForTopics.accept(1);

    fixture.failOverCoordinator();
    fixture.awaitResult(fixture.admin.createTopicAsync("invoices", 1, Map.of()));

    waitForTopics.accept(2);
  }

  @Test
  void keepsOffsetsWhenTheNextCoordinatorsClockIsAhead() {
    fixture.commitOffset(1);
    int first = fixture.findCoordinator();
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      fixture.getProcess(nodeId).stepWallClock(Duration.ofDays(30));
    }
    fixture.getProcess(first).losePower();
    fixture.waitForOtherCoordinator(first);
    // Expired offsets are deleted every 10 minutes.
    fixture.simulator.runFor(Duration.ofMinutes(11));

    assertThat(fixture.waitForStableOffset()).isEqualTo(1);
  }

  @Test
  void keepsOffsetWhoseSegmentWasDeleted() {
    fixture.commitOffset(42);
    configureOffsetsTopic(Map.of("segment.bytes", "20000", "retention.bytes", "20000"));
    OffsetCommitRequestData other = GroupFixture.createCommit(TOPIC, 1, "x".repeat(4_000));
    other.topics().get(0).partitions().get(0).setPartitionIndex(1);

    for (int count = 0; count < 100; count++) {
      assertThat(fixture.commitOffset(other)).isEqualTo(Errors.NONE);
      fixture.simulator.runFor(Duration.ofMillis(500));
    }
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      assertThat(fixture.getOffsetsPartition(nodeId).getLogStartOffset()).isGreaterThan(50);
      fixture.getProcess(nodeId).losePower();
      fixture.startNode(nodeId);
      fixture.simulator.runFor(Duration.ofSeconds(3));
    }

    assertThat(fixture.waitForStableOffset()).isEqualTo(42);
  }

  /** Each join without a member id leaves a pending member behind, for its session timeout. */
  @Test
  void limitsTheMemoryOfMembersThatNeverFinishJoining() {
    fixture.commitOffset(0);
    JoinGroupRequestData join =
        new JoinGroupRequestData()
            .setGroupId(GROUP)
            .setProtocolType("test")
            .setSessionTimeoutMs(10_000);
    join.protocols()
        .add(new JoinGroupRequestProtocol().setName("range").setMetadata(new byte[3 << 20]));
    int coordinator = fixture.findCoordinator();
    // The limit of 32 MiB applies once the partition's share of this budget is twice as large.
    fixture
        .getResources(coordinator)
        .memory
        .getBudget(MemoryUse.CONSUMER_OFFSETS)
        .setLimitBytes(2L << 30);
    Supplier<Errors> sendJoin =
        () ->
            Errors.forCode(
                fixture.<JoinGroupResponseData>exchangeRequest(coordinator, join, 5).errorCode());

    assertThat(Stream.generate(sendJoin).limit(10)).containsOnly(Errors.MEMBER_ID_REQUIRED);
    assertThat(sendJoin.get()).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
    fixture.simulator.runFor(Duration.ofSeconds(12));
    assertThat(sendJoin.get()).isEqualTo(Errors.MEMBER_ID_REQUIRED);
  }

  @Test
  void refusesOversizedInputAndKeepsServing() {
    fixture.commitOffset(1);
    JoinGroupRequestData join = new JoinGroupRequestData().setGroupId(GROUP).setSessionTimeoutMs(1);

    assertThat(fixture.commitOffset(GroupFixture.createCommit(TOPIC, 2, "x".repeat(4_097))))
        .isEqualTo(Errors.OFFSET_METADATA_TOO_LARGE);
    assertThat(
            fixture.commitOffset(
                GroupFixture.createCommit(TOPIC, 2, "").setGroupId("g".repeat(1_025))))
        .isEqualTo(Errors.INVALID_GROUP_ID);
    assertThat(fixture.callCoordinator(join, 5, JoinGroupResponseData::errorCode).errorCode())
        .isEqualTo(Errors.INVALID_SESSION_TIMEOUT.code());
    assertThat(
            fixture
                .callCoordinator(
                    new ConsumerGroupHeartbeatRequestData().setGroupId(GROUP),
                    1,
                    ConsumerGroupHeartbeatResponseData::errorCode)
                .errorMessage())
        .contains("memberId");

    assertThat(fixture.waitForStableOffset()).isEqualTo(1);
  }

  private void configureOffsetsTopic(Map<String, String> configs) {
    fixture.awaitResult(fixture.admin.configureTopicAsync(OffsetsTopic.NAME, configs, List.of()));
    fixture.simulator.runFor(Duration.ofMillis(100));
  }

  private static ConsumerGroupHeartbeatRequestData createJoin(String memberId) {
    return new ConsumerGroupHeartbeatRequestData()
        .setGroupId(GROUP)
        .setMemberId(memberId)
        .setRebalanceTimeoutMs(1_000)
        .setTopicPartitions(List.of());
  }

  private ConsumerGroupHeartbeatResponseData sendHeartbeat(
      ConsumerGroupHeartbeatRequestData request) {
    ConsumerGroupHeartbeatResponseData response =
        fixture.callCoordinator(request, 1, ConsumerGroupHeartbeatResponseData::errorCode);
    assertThat(response.errorCode()).isZero();
    return response;
  }
}
