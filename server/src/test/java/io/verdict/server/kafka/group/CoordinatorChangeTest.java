package io.verdict.server.kafka.group;

import static io.verdict.server.kafka.group.GroupFixture.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The coordinator changes between two requests of one operation. */
class CoordinatorChangeTest {
  private final GroupFixture fixture = new GroupFixture();

  @Test
  void fencesOnlyTheReplacedIdOfAStaticMemberThatRestartedInARebalance() {
    JoinGroupResponseData replaced = joinGroup(createJoin("restarting"));
    var sync =
        new SyncGroupRequestData()
            .setGroupId(GROUP)
            .setMemberId(replaced.memberId())
            .setGenerationId(replaced.generationId());
    assertThat(fixture.callCoordinator(sync, 3, SyncGroupResponseData::errorCode).errorCode())
        .isZero();
    CompletableFuture<JoinGroupResponseData> added =
        fixture.sendRequest(fixture.findCoordinator(), createJoin("added"), 5);
    fixture.simulator.runFor(Duration.ofSeconds(1));
    JoinGroupResponseData restarted = joinGroup(createJoin("restarting"));
    assertThat(fixture.awaitResult(added).generationId()).isEqualTo(restarted.generationId());

    fixture.failOverCoordinator();

    var heartbeat =
        new HeartbeatRequestData()
            .setGroupId(GROUP)
            .setGroupInstanceId("restarting")
            .setMemberId(replaced.memberId())
            .setGenerationId(replaced.generationId());
    JoinGroupResponseData rejoined =
        joinGroup(createJoin("restarting").setMemberId(restarted.memberId()));
    assertThat(Errors.forCode(rejoined.errorCode())).isEqualTo(Errors.NONE);
    assertThat(rejoined.leader()).isEqualTo(restarted.memberId());
    assertThat(fixture.callCoordinator(heartbeat, 3, HeartbeatResponseData::errorCode).errorCode())
        .isEqualTo(Errors.FENCED_INSTANCE_ID.code());
  }

  @Test
  void listsAGroupWhoseCoordinatorChangesDuringTheListing() {
    fixture.commitOffset(1);
    int previousId = fixture.findCoordinator();
    List<String> listedIds = new ArrayList<>();
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      if (brokerId != previousId) {
        listedIds.addAll(listGroups(brokerId));
      }
    }
    fixture.getProcess(previousId).pause();
    fixture.waitForOtherCoordinator(previousId);
    fixture.getProcess(previousId).resume();
    listedIds.addAll(listGroups(previousId));

    assertThat(listedIds).contains(GROUP);
  }

  /** The retry equals a deliberate rewind. That of a synchronous commit precedes later work. */
  @ParameterizedTest
  @CsvSource({"true, 3", "false, 2"})
  void retriedCommitWithoutAMembershipKeepsALaterTransactionsOffsetOnlyIfSynchronous(
      boolean isSynchronous, long expectedOffset) {
    fixture.commitOffset(1);
    int previousId = fixture.findCoordinator();
    fixture.getProcess(previousId).pause();
    var unused =
        fixture.sendRequest(previousId, GroupFixture.createCommit(GroupFixture.TOPIC, 2, ""), 9);
    fixture.waitForOtherCoordinator(previousId);
    var transaction = fixture.openKafkaProducer("id", 60_000);
    fixture.clientSoftwareName = "librdkafka";

    if (isSynchronous) {
      fixture.commitOffset(2);
    }
    fixture.sendOffset(transaction, GroupFixture.Member.NONE, 3);
    fixture.endTransaction(transaction, /* commit= */ true);
    if (!isSynchronous) {
      fixture.commitOffset(2);
    }

    assertThat(fixture.waitForStableOffset()).isEqualTo(expectedOffset);
  }

  @Test
  void expiresDepartedClassicMemberEarlyAtNextCoordinator() {
    JoinGroupRequestData join = createJoin("departing").setGroupInstanceId(null);
    String memberId = fixture.joinGroup(60_000).memberId();
    int previousId = fixture.findCoordinator();
    // With a pending member, the group does not become empty, which would be stored.
    assertThat(joinGroup(join.setSessionTimeoutMs(6_000)).errorCode())
        .isEqualTo(Errors.MEMBER_ID_REQUIRED.code());
    var leave = new LeaveGroupRequestData().setGroupId(GROUP).setMemberId(memberId);
    assertThat(fixture.<LeaveGroupResponseData>exchangeRequest(previousId, leave, 0).errorCode())
        .isZero();

    fixture.getProcess(previousId).losePower();
    fixture.simulator.runFor(Duration.ofSeconds(10));

    DescribeGroupsResponseData described =
        fixture.callCoordinator(
            new DescribeGroupsRequestData().setGroups(List.of(GROUP)),
            5,
            response -> response.groups().get(0).errorCode());
    assertThat(described.groups().get(0).members()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"librdkafka, KAFKA_STORAGE_ERROR", "apache-kafka-java, NOT_COORDINATOR"})
  void answersOffsetFetchAtPreviousCoordinatorWithAnErrorThatTheClientRetries(
      String clientSoftwareName, Errors expectedError) {
    fixture.commitOffset(1);
    fixture.clientSoftwareName = clientSoftwareName;
    int previousId = fixture.findCoordinator();
    fixture.getProcess(previousId).pause();
    CompletableFuture<OffsetFetchResponseData> response =
        fixture.sendRequest(previousId, GroupFixture.createFetch(true), 7);
    fixture.waitForOtherCoordinator(previousId);
    fixture.getProcess(previousId).resume();

    assertThat(Errors.forCode(fixture.awaitResult(response).errorCode())).isEqualTo(expectedError);
  }

  private List<String> listGroups(int brokerId) {
    ListGroupsResponseData response =
        fixture.repeatUntil(
            () -> fixture.exchangeRequest(brokerId, new ListGroupsRequestData(), 4),
            result -> result.errorCode() == Errors.NONE.code());
    return response.groups().stream().map(ListGroupsResponseData.ListedGroup::groupId).toList();
  }

  private JoinGroupResponseData joinGroup(JoinGroupRequestData join) {
    return fixture.callCoordinator(join, 5, JoinGroupResponseData::errorCode);
  }

  private static JoinGroupRequestData createJoin(String instanceId) {
    JoinGroupRequestData join =
        new JoinGroupRequestData()
            .setGroupId(GROUP)
            .setGroupInstanceId(instanceId)
            .setProtocolType("test")
            .setSessionTimeoutMs(60_000)
            .setRebalanceTimeoutMs(60_000);
    join.protocols().add(new JoinGroupRequestProtocol().setName("range").setMetadata(new byte[0]));
    return join;
  }
}
