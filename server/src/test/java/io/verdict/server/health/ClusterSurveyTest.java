package io.verdict.server.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.ClusterLoss;
import io.verdict.client.ClusterStatus;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.HealthMessage.CallReport;
import io.verdict.protocol.message.HealthMessage.GroupStates;
import io.verdict.protocol.message.HealthMessage.LedGroup;
import io.verdict.protocol.message.HealthMessage.NodeHealth;
import io.verdict.protocol.message.NodeMessage.NodeStatus;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Versions;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ClusterSurveyTest {
  private static final int SHARD = GroupIds.getShardGroupId(0);
  private static final List<Integer> PARTITION_IDS = List.of(256, 257);

  @Test
  void partitionWithTwoLeadersHidesNoOfflineOne() {
    assertThat(
            createSurvey(2, createNode(1), createNode(11, 256), createNode(12, 256))
                .countOfflinePartitions())
        .isOne();
  }

  @Test
  void countsPartitionsThatTheClientMayNotDescribe() {
    assertThat(createSurvey(0, createNode(1), createNode(11, 256)).countOfflinePartitions())
        .isOne();
  }

  @Test
  void totalIncludesPartitionsThatTheClientMayNotDescribe() {
    assertThat(new Diagnosis(createSurvey(0, createNode(1), createNode(11, 256))).getProblems())
        .extracting(Problem::message)
        .contains("1 of 2 partitions have no leader with a quorum.");
  }

  @Test
  void countsTheGroupsOfOlderNodes() {
    assertThat(createSurvey(0, createOlderController(1)).countLeaderlessElectedGroups()).isOne();
    assertThat(createSurvey(0, createOlderController(2)).countLeaderlessElectedGroups()).isZero();
  }

  @Test
  void reportsNodesWithDifferentControllers() {
    ClusterSurvey.Node broker =
        new ClusterSurvey.Node(
            11,
            createStatus(11, 0),
            null,
            new GroupStates(
                0, List.of(), List.of(1, 2), 1, null, 0, List.of(), 0, null, List.of()));

    assertThat(
            new Diagnosis(
                    createSurvey(2, createNode(1, GroupIds.METADATA, SHARD, 256, 257), broker))
                .getProblems())
        .extracting(Problem::message)
        .containsExactly(
            "The setting controllers differs: nodes [1] list [1]; nodes [11] list [1, 2].");
  }

  @Test
  void clusterIsNotHealthyBeforeAControllerWithTheBrokerRoleHasRegistered() {
    ClusterSurvey.Node node = createNode(1, GroupIds.METADATA, SHARD, 256, 257);
    NodeHealth health =
        new NodeHealth(
            0,
            false,
            0,
            List.of(),
            List.of(),
            null,
            new CallReport(new long[0], 0, 0, 0),
            null,
            null,
            false,
            List.of(),
            /* hasBrokerRole= */ true);

    Diagnosis diagnosis =
        new Diagnosis(
            createSurvey(2, new ClusterSurvey.Node(1, node.status(), health, node.groups())));

    assertThat(diagnosis.getProblems())
        .extracting(Problem::kind)
        .containsExactly(Problem.Kind.NO_BROKER);
  }

  @Test
  void clusterWithoutABrokerIsNotHealthyIfTheCallerExpectsMoreNodes() {
    ClusterSurvey survey = createSurvey(2, createNode(1, GroupIds.METADATA, SHARD, 256, 257));
    Diagnosis diagnosis = new Diagnosis(survey, /* minNodeCount= */ 2);

    assertThat(diagnosis.getProblems())
        .extracting(Problem::kind)
        .containsExactly(Problem.Kind.NO_BROKER);
    assertThat(diagnosis.getStatus()).isEqualTo(Problem.Status.DEGRADED);
    assertThat(new Diagnosis(survey, /* minNodeCount= */ 1).getProblems()).isEmpty();
  }

  @Test
  void newPartitionHidesNoOfflineOne() {
    assertThat(createSurvey(2, createNode(1), createNode(11, 256, 258)).countOfflinePartitions())
        .isOne();
  }

  @Test
  void reportsNodeThatDoesNotHearALeader() {
    ClusterSurvey.Node node =
        new ClusterSurvey.Node(
            1,
            createStatus(1, 0),
            null,
            new GroupStates(0, List.of(), List.of(1), 1, null, 0, List.of(), 1, null, List.of()));

    assertThat(new Diagnosis(createSurvey(0, node)).getProblems())
        .extracting(Problem::kind)
        .contains(Problem.Kind.NODE_ISOLATED);
  }

  private static ClusterSurvey createSurvey(
      int visiblePartitionCount, ClusterSurvey.Node... nodes) {
    ClusterStatus.Leader leader = new ClusterStatus.Leader(1, true);
    return new ClusterSurvey(
        new ClusterStatus(
            new UUID(0, 1),
            List.of(new ClusterDescription.Controller(1, new Address("controller", 9092))),
            List.of(),
            leader,
            List.of(leader),
            visiblePartitionCount,
            List.of(),
            Versions.LATEST),
        List.of(nodes),
        List.of(),
        ClusterLoss.NONE,
        /* queryNanos= */ 0);
  }

  /** Node 1 is the controller. */
  private static ClusterSurvey.Node createNode(int nodeId, int... ledGroupIds) {
    List<LedGroup> groups =
        Arrays.stream(ledGroupIds).mapToObj(groupId -> new LedGroup(groupId, true)).toList();
    return new ClusterSurvey.Node(
        nodeId,
        createStatus(nodeId, groups.size()),
        null,
        new GroupStates(
            0,
            groups,
            List.of(1),
            1,
            nodeId == 1 ? PARTITION_IDS : null,
            0,
            List.of(),
            0,
            null,
            List.of()));
  }

  private static ClusterSurvey.Node createOlderController(int ledGroupCount) {
    return new ClusterSurvey.Node(1, createStatus(1, ledGroupCount), null, null);
  }

  private static NodeStatus createStatus(int nodeId, int ledGroupCount) {
    return new NodeStatus(
        0, nodeId, 1, 1, 1, 0, ledGroupCount, 0, new long[0], /* isWarmingUp= */ false);
  }
}
