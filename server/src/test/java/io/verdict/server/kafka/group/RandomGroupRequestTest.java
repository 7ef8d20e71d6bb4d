package io.verdict.server.kafka.group;

import static io.verdict.server.kafka.group.GroupFixture.GROUP;
import static io.verdict.server.kafka.group.GroupFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.server.partition.Partition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Mixes both protocols, in every version, in one group. No request may halt a node or stay
 * unanswered, and each new coordinator must be able to load what the previous one left.
 */
@Execution(ExecutionMode.CONCURRENT)
class RandomGroupRequestTest {
  private static final int REQUEST_COUNT = 1_500;
  private static final int FAILOVER_INTERVAL = 150;

  private final GroupFixture fixture = new GroupFixture();
  private final Map<String, Integer> epochsByMemberId = new LinkedHashMap<>();
  private final List<CompletableFuture<ApiMessage>> responses = new ArrayList<>();
  private final Set<ApiKeys> successfulApis = new TreeSet<>();
  private Random random;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void answersEveryRequestAndReloadsItsState(int seed) {
    runRequests(seed, () -> {});
  }

  /** Each load then replays unstable writes, from which the superseded ones were dropped. */
  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6})
  void reloadsItsStateBehindOpenTransactions(int seed) {
    runRequests(seed, this::openTransaction);
  }

  private void openTransaction() {
    // This group shares its partition with GROUP.
    var commit =
        GroupFixture.createCommit(
                fixture.openKafkaProducer("open-" + responses.size(), 900_000),
                GroupFixture.Member.NONE,
                1)
            .setGroupId("Group");
    fixture.callCoordinator(commit, 5, GroupFixture::getTransactionalErrorCode);
    Partition partition = fixture.getOffsetsPartition(fixture.findCoordinator());
    assertThat(partition.getLastStableOffset()).isLessThan(partition.getLogEndOffset());
  }

  private void runRequests(int seed, Runnable afterFailover) {
    random = new Random(seed);
    fixture.commitOffset(0);
    for (int index = 1; index <= REQUEST_COUNT; index++) {
      sendRandomRequest();
      fixture.simulator.runFor(
          Duration.ofMillis(random.nextInt(50) == 0 ? 50_000 : random.nextInt(1, 500)));
      if (index % FAILOVER_INTERVAL == 0) {
        long expectedOffset = fixture.waitForStableOffset();
        // Unlike a kill, isolation lets every waiting request get its answer.
        int previous = fixture.findCoordinator();
        fixture.simulator.getNetwork().isolateHost(GroupFixture.getHost(previous));
        fixture.waitForOtherCoordinator(previous);
        fixture.simulator.getNetwork().healLinks();
        fixture.simulator.runFor(Duration.ofSeconds(3));
        assertThat(fixture.waitForStableOffset()).isEqualTo(expectedOffset);
        afterFailover.run();
      }
    }

    assertThat(responses)
        .allMatch(response -> response.isDone() && !response.isCompletedExceptionally());
    // As in Kafka, a join fails this way if it changes a pending member into a static one.
    assertThat(responses)
        .map(response -> response.join().toString())
        .filteredOn(text -> !text.startsWith("JoinGroup"))
        .noneMatch(text -> text.contains("errorCode=-1"));
    assertThat(successfulApis)
        .containsExactly(ApiKeys.JOIN_GROUP, ApiKeys.CONSUMER_GROUP_HEARTBEAT);
  }

  private void sendRandomRequest() {
    List<String> memberIds = new ArrayList<>(epochsByMemberId.keySet());
    String memberId =
        memberIds.isEmpty()
            ? ""
            : memberIds.get(Math.max(0, memberIds.size() - 1 - random.nextInt(3)));
    int epoch = epochsByMemberId.getOrDefault(memberId, -1);
    String topic = random.nextInt(5) == 0 ? "missing" : TOPIC;
    switch (random.nextInt(14)) {
      case 0, 1 -> sendJoin(random.nextBoolean() ? "" : memberId);
      case 2, 3 -> sendSync(memberId, epoch);
      case 4 ->
          sendRequest(
              new HeartbeatRequestData()
                  .setGroupId(GROUP)
                  .setMemberId(memberId)
                  .setGenerationId(epoch),
              0,
              4);
      case 5 -> sendLeave(memberId);
      case 6 -> sendConsumerHeartbeat("member-" + random.nextInt(3), 0);
      case 7, 8 -> sendConsumerHeartbeat(memberId, random.nextInt(3) == 0 ? -1 : epoch);
      case 9 ->
          sendRequest(
              GroupFixture.createCommit(topic, random.nextInt(100), "")
                  .setMemberId(memberId)
                  .setGenerationIdOrMemberEpoch(random.nextBoolean() ? epoch : -1),
              2,
              10);
      case 10 -> sendRequest(GroupFixture.createFetch(false), 1, 7);
      case 11 -> {
        sendRequest(new DescribeGroupsRequestData().setGroups(List.of(GROUP, "", "absent")), 0, 6);
        sendRequest(
            new ConsumerGroupDescribeRequestData().setGroupIds(List.of(GROUP, "", "absent")), 0, 1);
        sendRequest(new ListGroupsRequestData(), 0, 5);
      }
      case 12 ->
          sendRequest(
              new DeleteGroupsRequestData().setGroupsNames(List.of(GROUP, GROUP, "")), 0, 3);
      default -> {
        OffsetDeleteRequestData request = new OffsetDeleteRequestData().setGroupId(GROUP);
        request
            .topics()
            .add(
                new OffsetDeleteRequestTopic()
                    .setName(topic)
                    .setPartitions(
                        List.of(
                            new OffsetDeleteRequestPartition(),
                            new OffsetDeleteRequestPartition().setPartitionIndex(9))));
        sendRequest(request, 0, 0);
      }
    }
  }

  private void sendJoin(String memberId) {
    JoinGroupRequestData request =
        new JoinGroupRequestData()
            .setGroupId(GROUP)
            .setMemberId(memberId)
            .setProtocolType("consumer")
            .setSessionTimeoutMs(10_000)
            .setRebalanceTimeoutMs(1_000);
    byte[] subscription =
        Utils.toArray(ConsumerProtocol.serializeSubscription(new Subscription(List.of(TOPIC))));
    request
        .protocols()
        .add(new JoinGroupRequestProtocol().setName("range").setMetadata(subscription));
    boolean isStatic = random.nextInt(4) == 0;
    sendRequest(request.setGroupInstanceId(isStatic ? "instance" : null), isStatic ? 5 : 0, 9);
  }

  private void sendSync(String memberId, int generationId) {
    byte[] assignment =
        Utils.toArray(
            ConsumerProtocol.serializeAssignment(
                new Assignment(List.of(new TopicPartition(TOPIC, 0)))));
    sendRequest(
        new SyncGroupRequestData()
            .setGroupId(GROUP)
            .setMemberId(memberId)
            .setGenerationId(generationId)
            .setProtocolType("consumer")
            .setProtocolName("range")
            .setAssignments(
                List.of(
                    new SyncGroupRequestAssignment()
                        .setMemberId(memberId)
                        .setAssignment(assignment))),
        0,
        5);
  }

  private void sendLeave(String memberId) {
    LeaveGroupRequestData request = new LeaveGroupRequestData().setGroupId(GROUP);
    if (random.nextBoolean()) {
      sendRequest(request.setMemberId(memberId), 0, 2);
    } else {
      sendRequest(request.setMembers(List.of(new MemberIdentity().setMemberId(memberId))), 3, 5);
    }
  }

  private void sendConsumerHeartbeat(String memberId, int epoch) {
    boolean hasPattern = random.nextInt(4) == 0;
    sendRequest(
        new ConsumerGroupHeartbeatRequestData()
            .setGroupId(GROUP)
            .setMemberId(memberId)
            .setMemberEpoch(epoch)
            .setRebalanceTimeoutMs(1_000)
            .setSubscribedTopicNames(List.of(TOPIC))
            .setSubscribedTopicRegex(hasPattern ? "in.*" : null)
            .setTopicPartitions(List.of()),
        hasPattern ? 1 : 0,
        1);
  }

  private void sendRequest(ApiMessage request, int minVersion, int maxVersion) {
    responses.add(
        fixture
            .<ApiMessage>sendRequest(
                fixture.findCoordinator(), request, random.nextInt(minVersion, maxVersion + 1))
            .thenApply(this::recordMember));
  }

  private ApiMessage recordMember(ApiMessage response) {
    if (response instanceof JoinGroupResponseData join && !join.memberId().isEmpty()) {
      epochsByMemberId.remove(join.memberId());
      epochsByMemberId.put(join.memberId(), join.generationId());
      if (join.errorCode() == 0) {
        successfulApis.add(ApiKeys.JOIN_GROUP);
      }
    } else if (response instanceof ConsumerGroupHeartbeatResponseData heartbeat
        && heartbeat.errorCode() == 0) {
      epochsByMemberId.remove(heartbeat.memberId());
      epochsByMemberId.put(heartbeat.memberId(), heartbeat.memberEpoch());
      successfulApis.add(ApiKeys.CONSUMER_GROUP_HEARTBEAT);
    }
    return response;
  }
}
