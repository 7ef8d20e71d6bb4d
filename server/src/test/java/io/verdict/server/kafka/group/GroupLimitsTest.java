package io.verdict.server.kafka.group;

import static io.verdict.server.kafka.group.GroupFixture.GROUP;
import static io.verdict.server.kafka.group.GroupFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.OffsetsTopic;
import io.verdict.server.kafka.group.GroupFixture.KafkaTransaction;
import io.verdict.server.kafka.group.GroupFixture.Member;
import io.verdict.server.kafka.group.membership.JoinBudget;
import io.verdict.server.kafka.group.offsets.HeapShare;
import io.verdict.server.kafka.group.offsets.OffsetsBudget;
import io.verdict.server.partition.log.KeyedRecords;
import io.verdict.server.partition.write.KeyedLog;
import io.verdict.server.runtime.MemoryBudget;
import io.verdict.server.runtime.MemoryConfig;
import io.verdict.server.runtime.MemoryUse;
import io.verdict.server.runtime.NodeMemory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.CoordinatorNotAvailableException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersRequestData.TopicRequest;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupLimitsTest {
  private final GroupFixture fixture = new GroupFixture();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropsSupersededCommitsBehindOpenTransaction(boolean commit) {
    KafkaTransaction open = fixture.openKafkaProducer("open", 900_000);
    assertThat(fixture.sendOffset(open, Member.NONE, 1)).isEqualTo(Errors.NONE);
    KafkaTransaction other = fixture.openKafkaProducer("other", 900_000);
    for (int offset = 10; offset <= 300; offset += 10) {
      fixture.commitOffset(offset);
      assertThat(fixture.sendOffset(other, Member.NONE, offset + 1)).isEqualTo(Errors.NONE);
      other = fixture.endTransaction(other, /* commit= */ true);
      assertThat(fixture.sendOffset(other, Member.NONE, offset + 2)).isEqualTo(Errors.NONE);
      other = fixture.endTransaction(other, /* commit= */ false);
    }
    fixture.simulator.runFor(Duration.ofSeconds(5));

    assertThat(getKeyedLog().listUnstableBatches().size()).isEqualTo(2);
    fixture.failOverCoordinator();
    fixture.endTransaction(open, commit);
    assertThat(fixture.waitForStableOffset()).isEqualTo(301);
    fixture.failOverCoordinator();
    assertThat(fixture.waitForStableOffset()).isEqualTo(301);
  }

  @Test
  void loadsAStaticMembersRestartBehindAnOpenTransaction() {
    fixture.awaitResult(fixture.admin.createTopicAsync("shared", 6, Map.of()));
    fixture.commitOffset(1);
    fixture.simulator.runFor(Duration.ofSeconds(2));
    List<ConsumerGroupHeartbeatRequestData> members = new ArrayList<>();
    joinStaticMember(members, "a", "a-1");
    KafkaTransaction open = fixture.openKafkaProducer("open", 900_000);
    assertThat(fixture.sendOffset(open, Member.NONE, 2)).isEqualTo(Errors.NONE);
    joinStaticMember(members, "b", "b-1");
    sendHeartbeat(members.remove(1).setMemberEpoch(-2));
    joinStaticMember(members, "b", "b-2");
    joinStaticMember(members, "c", "c-1");

    fixture.failOverCoordinator();

    members.forEach(this::sendHeartbeat);
  }

  private void joinStaticMember(
      List<ConsumerGroupHeartbeatRequestData> members, String instanceId, String memberId) {
    members.add(
        new ConsumerGroupHeartbeatRequestData()
            .setGroupId(GROUP)
            .setMemberId(memberId)
            .setInstanceId(instanceId)
            .setRebalanceTimeoutMs(60_000)
            .setSubscribedTopicNames(List.of("shared"))
            .setTopicPartitions(List.of()));
    for (int round = 0; round < 5; round++) {
      members.forEach(this::sendHeartbeat);
      fixture.simulator.runFor(Duration.ofSeconds(1));
    }
  }

  /** Updates {@code member}, so that its next heartbeat acknowledges the response. */
  private void sendHeartbeat(ConsumerGroupHeartbeatRequestData member) {
    ConsumerGroupHeartbeatResponseData response =
        fixture.callCoordinator(member, 1, ConsumerGroupHeartbeatResponseData::errorCode);
    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.NONE);
    member.setMemberEpoch(response.memberEpoch());
    if (response.assignment() != null) {
      member.setTopicPartitions(
          response.assignment().topicPartitions().stream()
              .map(
                  topic ->
                      new ConsumerGroupHeartbeatRequestData.TopicPartitions()
                          .setTopicId(topic.topicId())
                          .setPartitions(topic.partitions()))
              .toList());
    }
  }

  /** A measured offset takes about 450 bytes of heap, and three brokers have all 16 partitions. */
  @Test
  void derivesTheLimitFromTheHeapAndTheReplicasOfABroker() {
    fixture.commitOffset(1);

    createBudget(2L << 30).admitRecords(encodeOffsets(50_000));
    assertThatThrownBy(() -> createBudget(2L << 30).admitRecords(encodeOffsets(100_000)))
        .isInstanceOf(PolicyViolationException.class);
    assertThatThrownBy(() -> createBudget(384 << 20).admitRecords(encodeOffsets(20_000)))
        .hasMessageContaining("8388608 bytes, its share of the heap");
  }

  @Test
  void refusesRetriablyWhileUncommittedOffsetsFillTheLimit() {
    fixture.commitOffset(1);
    OffsetsBudget budget = createBudget(384 << 20);
    KeyedRecords.Size uncommitted = new KeyedRecords.Size(1_000, 4 << 20);

    budget.reserveBatch(uncommitted);
    assertThatThrownBy(() -> budget.admitRecords(encodeOffsets(1)))
        .isInstanceOf(CoordinatorNotAvailableException.class);
    budget.releaseBatch(uncommitted);
    budget.admitRecords(encodeOffsets(1));
  }

  @Test
  void chargesAJoinForTheHeapOfItsUnknownTopics() {
    List<String> topics = IntStream.range(0, 10_000).mapToObj(Integer::toString).toList();
    byte[] subscription =
        Utils.toArray(ConsumerProtocol.serializeSubscription(new Subscription(topics)));
    JoinGroupRequestData join = new JoinGroupRequestData();
    join.protocols().add(new JoinGroupRequestProtocol().setMetadata(subscription));
    JoinBudget budget =
        new JoinBudget(fixture.clientLoop, () -> 1 << 20, new MemoryBudget(1 << 20, null));

    assertThat(budget.reserveMemory(join, subscription.length, Set.of())).isFalse();
    assertThat(budget.reserveMemory(join, subscription.length, Set.copyOf(topics))).isTrue();
  }

  @Test
  void refusesLargeJoinsRetriablyWhileOtherBudgetsFillTheNode() {
    fixture.commitOffset(1);
    int nodeId = fixture.findCoordinator();
    NodeMemory memory = fixture.getResources(nodeId).memory;
    MemoryBudget connections = memory.getBudget(MemoryUse.CONNECTIONS);
    connections.reserveBytes(memory.getHeapBytes());
    int joinCount = 30;

    List<Errors> errors = new ArrayList<>();
    for (int index = 0; index < joinCount; index++) {
      errors.add(sendLargeJoin(nodeId));
    }

    assertThat(errors)
        .startsWith(Errors.MEMBER_ID_REQUIRED)
        .endsWith(Errors.COORDINATOR_NOT_AVAILABLE);
    connections.releaseBytes(memory.getHeapBytes());
    assertThat(sendLargeJoin(nodeId)).isEqualTo(Errors.MEMBER_ID_REQUIRED);
    MemoryBudget joins = memory.getBudget(MemoryUse.JOINING_MEMBERS);
    assertThat(joins.getUsedBytes()).isPositive();
    fixture.simulator.runFor(Duration.ofSeconds(62));
    assertThat(joins.getUsedBytes()).isZero();
  }

  private Errors sendLargeJoin(int nodeId) {
    JoinGroupRequestData join =
        new JoinGroupRequestData()
            .setGroupId(GROUP)
            .setProtocolType("test")
            .setSessionTimeoutMs(60_000)
            .setRebalanceTimeoutMs(60_000);
    join.protocols()
        .add(new JoinGroupRequestProtocol().setName("range").setMetadata(new byte[500_000]));
    JoinGroupResponseData response = fixture.exchangeRequest(nodeId, join, 5);
    return Errors.forCode(response.errorCode());
  }

  @Test
  void refusesGrowthOfExistingOffsets() {
    fixture.awaitResult(fixture.admin.createTopicAsync("wide", 50, Map.of()));
    fixture.simulator.runFor(Duration.ofSeconds(2));
    fixture.commitOffset(1);
    List<String> groupIds =
        IntStream.range(0, 100_000)
            .mapToObj(number -> "group-" + number)
            .filter(id -> Math.floorMod(id.hashCode() - GROUP.hashCode(), 16) == 0)
            .limit(70)
            .toList();
    assertThat(groupIds.stream().map(id -> commitOffsets(id, ""))).containsOnly(Errors.NONE);

    assertThat(groupIds.stream().map(id -> commitOffsets(id, "€".repeat(4_096))))
        .containsOnly(Errors.NONE, Errors.POLICY_VIOLATION);

    assertThat(getKeyedLog().getStableSize().sizeBytes()).isLessThan(32 << 20);
    String refusedId = "\0" + GROUP; // It has the same hash code, and so the same partition.
    assertThat(commitOffsets(refusedId, "€".repeat(4_096))).isEqualTo(Errors.POLICY_VIOLATION);
    assertThat(
            fixture
                .callCoordinator(new ListGroupsRequestData(), 5, ListGroupsResponseData::errorCode)
                .groups())
        .extracting(group -> group.groupId())
        .contains(GROUP)
        .doesNotContain(refusedId);
    assertThat(fixture.commitOffset(GroupFixture.createCommit(TOPIC, 2, "short")))
        .isEqualTo(Errors.NONE);
    assertThatATransactionCanAbortAndContinue();
  }

  private void assertThatATransactionCanAbortAndContinue() {
    KafkaTransaction transaction = fixture.openKafkaProducer("id", 60_000);
    var commit = GroupFixture.createCommit(transaction, Member.NONE, 3);
    var partition =
        commit.topics().get(0).partitions().get(0).setCommittedMetadata("€".repeat(4_096));
    commit
        .topics()
        .get(0)
        .setName("wide")
        .setPartitions(
            IntStream.range(0, 50)
                .mapToObj(index -> partition.duplicate().setPartitionIndex(index))
                .toList());

    var response = fixture.callCoordinator(commit, 5, GroupFixture::getTransactionalErrorCode);

    assertThat(Errors.forCode(GroupFixture.getTransactionalErrorCode(response)))
        .isEqualTo(Errors.TRANSACTION_ABORTABLE);
    KafkaTransaction next = fixture.endTransaction(transaction, /* commit= */ false);
    assertThat(fixture.sendOffset(next, Member.NONE, 3)).isEqualTo(Errors.NONE);
    fixture.endTransaction(next, /* commit= */ true);
    assertThat(fixture.waitForStableOffset()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"((.?){1000}){100}", "((a{1000}){1000}){1000}", "(?i)\\x{1c80}"})
  void refusesCostlySubscriptionPattern(String pattern) {
    assertThat(subscribeToPattern("first", pattern)).isEqualTo(Errors.INVALID_REGULAR_EXPRESSION);
    assertThat(subscribeToPattern("second", "[a-z._-]{1,249}")).isEqualTo(Errors.NONE);
  }

  @Test
  void answersRepeatedElementsOnce() {
    fixture.commitOffset(1);
    OffsetFetchRequestData fetch = GroupFixture.createFetch(false);
    fetch.setTopics(
        Collections.nCopies(2, fetch.topics().get(0).setPartitionIndexes(List.of(0, 1, 0))));
    assertThat(fixture.callCoordinator(fetch, 7, OffsetFetchResponseData::errorCode).topics())
        .flatMap(topic -> topic.partitions())
        .hasSize(2);

    TopicRequest topic = new TopicRequest().setName(TOPIC).setPartitionIndexes(List.of(0));
    DescribeProducersResponseData producers =
        fixture.exchangeRequest(
            1,
            new DescribeProducersRequestData()
                .setTopics(
                    new DescribeProducersRequestData.TopicRequestCollection(
                        List.of(topic, topic.duplicate()))),
            0);
    assertThat(producers.topics()).flatMap(result -> result.partitions()).hasSize(1);

    DescribeConfigsResource resource =
        new DescribeConfigsResource()
            .setResourceType(ConfigResource.Type.TOPIC.id())
            .setResourceName(TOPIC);
    DescribeConfigsResponseData configs =
        fixture.exchangeRequest(
            1, new DescribeConfigsRequestData().setResources(List.of(resource, resource)), 4);
    assertThat(configs.results()).hasSize(1);
  }

  @Test
  void closesConnectionInsteadOfEncodingLargeResponseBeyondBudget() {
    fixture.awaitResult(fixture.admin.createTopicAsync("wide", 50, Map.of()));
    fixture.simulator.runFor(Duration.ofSeconds(2));
    assertThat(commitOffsets(GROUP, "m".repeat(4_096))).isEqualTo(Errors.NONE);
    int nodeId = fixture.findCoordinator();
    MemoryBudget budget = fixture.getResources(nodeId).responseBudget;
    budget.reserveBytes(2 * budget.getAvailableBytes());

    assertThatThrownBy(
            () ->
                fixture.exchangeRequest(nodeId, GroupFixture.createFetch(false).setTopics(null), 7))
        .hasMessageContaining("closed the connection");
    fixture.commitOffset(1);
  }

  @Test
  void refusesNewOffsetsRetriablyWhileOtherStateFillsTheNode() {
    fixture.awaitResult(fixture.admin.createTopicAsync("wide", 50, Map.of()));
    fixture.simulator.runFor(Duration.ofSeconds(2));
    assertThat(commitOffsets(GROUP, "")).isEqualTo(Errors.NONE);
    fixture.simulator.runFor(Duration.ofSeconds(2));
    NodeMemory memory = fixture.getResources(fixture.findCoordinator()).memory;
    MemoryBudget offsets = memory.getBudget(MemoryUse.CONSUMER_OFFSETS);
    offsets.reserveBytes(memory.getHeapBytes() / 4);
    MemoryBudget sequences = memory.getBudget(MemoryUse.SEQUENCES);
    sequences.reserveBytes(sequences.getLimitBytes());
    OffsetsBudget budget = new OffsetsBudget(getKeyedLog(), memory::getHeapBytes, offsets);

    assertThat(commitOffsets(GROUP, "")).as("existing offsets").isEqualTo(Errors.NONE);
    assertThatThrownBy(() -> budget.admitRecords(encodeOffsets(1)))
        .isInstanceOf(RetriableException.class);

    sequences.releaseBytes(sequences.getLimitBytes());
    budget.admitRecords(encodeOffsets(1));
  }

  private Errors subscribeToPattern(String memberId, String pattern) {
    ConsumerGroupHeartbeatRequestData join =
        new ConsumerGroupHeartbeatRequestData()
            .setGroupId(GROUP)
            .setMemberId(memberId)
            .setRebalanceTimeoutMs(1_000)
            .setTopicPartitions(List.of())
            .setSubscribedTopicRegex(pattern);
    return Errors.forCode(
        fixture
            .callCoordinator(join, 1, ConsumerGroupHeartbeatResponseData::errorCode)
            .errorCode());
  }

  private Errors commitOffsets(String groupId, String metadata) {
    OffsetCommitRequestTopic topic = new OffsetCommitRequestTopic().setName("wide");
    for (int index = 0; index < 50; index++) {
      topic
          .partitions()
          .add(
              new OffsetCommitRequestPartition()
                  .setPartitionIndex(index)
                  .setCommittedMetadata(metadata));
    }
    return fixture.commitOffset(
        new OffsetCommitRequestData().setGroupId(groupId).setTopics(List.of(topic)));
  }

  private KeyedLog getKeyedLog() {
    return Objects.requireNonNull(
        fixture.getOffsetsPartition(fixture.findCoordinator()).getKeyedLog());
  }

  private OffsetsBudget createBudget(long maxHeapBytes) {
    ClusterMetadata metadata =
        fixture.getResources(fixture.findCoordinator()).getLoop(0).getMetadata();
    MemoryBudget nodeBudget =
        new NodeMemory(new MemoryConfig(maxHeapBytes, Map.of()))
            .getBudget(MemoryUse.CONSUMER_OFFSETS);
    HeapShare share =
        new HeapShare(() -> metadata, OffsetsTopic.findPartition(metadata, GROUP), nodeBudget);
    return new OffsetsBudget(getKeyedLog(), share::getLimitBytes, nodeBudget);
  }

  private static List<OffsetsBudget.EncodedRecord> encodeOffsets(int count) {
    CoordinatorRecord record =
        CoordinatorRecord.record(
            new OffsetCommitKey(), new ApiMessageAndVersion(new OffsetCommitValue(), (short) 4));
    return Collections.nCopies(
        count, new OffsetsBudget.EncodedRecord(record, new byte[30], new byte[40]));
  }
}
