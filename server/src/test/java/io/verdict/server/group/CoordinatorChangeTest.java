package io.verdict.server.group;

import static io.verdict.server.group.GroupFixture.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  @ExpectedToFail(
      value = "list-groups-omits-moving-partitions: each broker answers at another time",
      withExceptions = AssertionError.class)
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
