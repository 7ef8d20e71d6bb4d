package io.verdict.server.kafka.group;

import static io.verdict.server.kafka.group.GroupFixture.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.metadata.AdminOperation.ReassignPartition;
import io.verdict.protocol.metadata.OffsetsTopic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The answers of the brokers must together have every group, or one must have an error. */
class GroupListingTest {
  private static final String JAVA = "apache-kafka-java";
  private static final String LIBRDKAFKA = "librdkafka";

  private final GroupFixture fixture = new GroupFixture();
  private final ListGroupsRequestData request = new ListGroupsRequestData();
  private final List<String> listedIds = new ArrayList<>();
  private final List<Errors> errors = new ArrayList<>();
  private int coordinatorId;

  @BeforeEach
  void createGroup() {
    fixture.commitOffset(1);
    coordinatorId = fixture.findCoordinator();
  }

  @ParameterizedTest
  @ValueSource(strings = {JAVA, LIBRDKAFKA, "other"})
  void reportsAnErrorWhileAPartitionHasNoLiveReplica(String clientSoftwareName) {
    fixture.clientSoftwareName = clientSoftwareName;
    fixture.awaitResult(
        fixture.admin.performOperationAsync(
            new ReassignPartition(
                OffsetsTopic.NAME, getPartitionIndex(GROUP), new int[] {coordinatorId})));
    fixture.simulator.runFor(Duration.ofSeconds(10));
    fixture.getProcess(coordinatorId).losePower();
    fixture.simulator.runFor(Duration.ofSeconds(30));

    listGroupsAtOtherBrokers();

    assertThat(errors).containsOnly(Errors.COORDINATOR_LOAD_IN_PROGRESS);
  }

  @Test
  void listsEachGroupOnceForLibrdkafkaAfterAFailover() {
    fixture.clientSoftwareName = LIBRDKAFKA;
    fixture.failOverCoordinator();
    fixture.simulator.runFor(Duration.ofMinutes(3));

    listGroupsAtOtherBrokers();
    listGroups(coordinatorId);

    assertThat(errors).containsOnly(Errors.NONE);
    assertThat(listedIds).containsExactly(GROUP);
  }

  @Test
  void javaListingOfAnyDurationIsComplete() {
    listGroupsAroundAPause(JAVA, Duration.ofSeconds(12));

    assertThat(errors).containsOnly(Errors.NONE);
    assertThat(listedIds).contains(GROUP);
  }

  @Test
  void librdkafkaListingAroundAPauseHasAnError() {
    listGroupsAroundAPause(LIBRDKAFKA, Duration.ofSeconds(1));

    assertThat(errors).contains(Errors.COORDINATOR_LOAD_IN_PROGRESS);
  }

  @Test
  void librdkafkaListingAroundARestartHasAnError() {
    fixture.clientSoftwareName = LIBRDKAFKA;
    listGroupsAtOtherBrokers();
    fixture.failOverCoordinator();
    fixture.simulator.runFor(Duration.ofSeconds(1));
    listGroups(coordinatorId);

    assertThat(errors).contains(Errors.COORDINATOR_LOAD_IN_PROGRESS);
  }

  @Test
  void legacyLibrdkafkaListingGetsGroupsInsteadOfAnError() {
    fixture.clientSoftwareName = LIBRDKAFKA;
    fixture.failOverCoordinator();
    fixture.simulator.runFor(Duration.ofSeconds(1));

    ListGroupsResponseData response = fixture.exchangeRequest(coordinatorId, request, 0);

    assertThat(response.errorCode()).isZero();
    assertThat(response.groups()).extracting(ListedGroup::groupId).contains(GROUP);
  }

  @Test
  void legacyLibrdkafkaListingIncludesPartitionsLostSinceItsConnectionOpened() {
    fixture.clientSoftwareName = LIBRDKAFKA;
    Duration requestDelay = Duration.ofSeconds(25);
    fixture.requestDelayNanos = requestDelay.toNanos();
    CompletableFuture<ListGroupsResponseData> responseFuture =
        fixture.sendRequest(coordinatorId, request, 0);
    fixture.awaitResult(
        fixture.admin.performOperationAsync(
            new ReassignPartition(
                OffsetsTopic.NAME, getPartitionIndex(GROUP), new int[] {coordinatorId % 3 + 1})));
    fixture.simulator.runFor(requestDelay);

    ListGroupsResponseData response = fixture.awaitResult(responseFuture);

    assertThat(response.errorCode()).isZero();
    assertThat(response.groups()).extracting(ListedGroup::groupId).containsExactly(GROUP);
  }

  /** A request does not tell when its listing began. The Java client has no such limit. */
  @Test
  void slowLibrdkafkaListingOmitsAMovedGroupUntilItIsRepeated() {
    listGroupsAroundAPause(LIBRDKAFKA, Duration.ofSeconds(12));
    assertThat(errors).containsOnly(Errors.NONE);
    assertThat(listedIds).isEmpty();

    IntStream.rangeClosed(1, 3).forEach(this::listGroups);

    assertThat(listedIds).containsExactly(GROUP);
  }

  @Test
  void listsSeveralPagesOfAnotherBrokersPartition() {
    List<String> expectedIds = new ArrayList<>(List.of(GROUP));
    for (int index = 0; expectedIds.size() <= 300; index++) {
      String groupId = "g".repeat(1_000) + index;
      if (getPartitionIndex(groupId) == getPartitionIndex(GROUP)) {
        fixture.commitOffset(
            GroupFixture.createCommit(GroupFixture.TOPIC, 1, "").setGroupId(groupId));
        expectedIds.add(groupId);
      }
    }
    fixture.clientSoftwareName = JAVA;

    listGroups(coordinatorId % 3 + 1);

    assertThat(listedIds).containsExactlyInAnyOrderElementsOf(expectedIds);
  }

  @Test
  void filtersByStateAndTypeInAnyCase() {
    request.setStatesFilter(List.of("Stable"));
    listGroups(coordinatorId);
    request.setStatesFilter(List.of(" EMPTY ")).setTypesFilter(List.of("consumer"));
    listGroups(coordinatorId);
    assertThat(listedIds).isEmpty();

    request.setTypesFilter(List.of("Classic"));
    listGroups(coordinatorId);
    assertThat(listedIds).containsExactly(GROUP);
  }

  private static int getPartitionIndex(String groupId) {
    return Math.floorMod(groupId.hashCode(), 16);
  }

  private void listGroupsAroundAPause(String clientSoftwareName, Duration lastRequestDelay) {
    fixture.clientSoftwareName = clientSoftwareName;
    listGroupsAtOtherBrokers();
    fixture.getProcess(coordinatorId).pause();
    fixture.waitForOtherCoordinator(coordinatorId);
    fixture.getProcess(coordinatorId).resume();
    fixture.simulator.runFor(lastRequestDelay);
    listGroups(coordinatorId);
  }

  private void listGroupsAtOtherBrokers() {
    IntStream.rangeClosed(1, 3).filter(id -> id != coordinatorId).forEach(this::listGroups);
  }

  private void listGroups(int brokerId) {
    ListGroupsResponseData response = fixture.exchangeRequest(brokerId, request, 5);
    errors.add(Errors.forCode(response.errorCode()));
    response.groups().stream().map(ListedGroup::groupId).forEach(listedIds::add);
  }
}
