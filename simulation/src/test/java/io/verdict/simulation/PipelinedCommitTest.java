package io.verdict.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.verdict.protocol.metadata.OffsetsTopic;
import io.verdict.testkit.simulator.SimulatedSocket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.JoinGroupResponse;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Commits offsets without waiting for the responses, as {@code commitAsync} does. */
class PipelinedCommitTest implements SimulatedSocket.Handler {
  private static final String GROUP_ID = "group";

  private final Scenario scenario = Scenario.startCluster(3, 4, 1);
  private final Queue<RequestHeader> pendingHeaders = new ArrayDeque<>();
  private final List<Errors> errors = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(strings = {"apache-kafka-java", "librdkafka"})
  void commitsSucceedAgainAfterAnotherClientChangesTheOffset(String softwareName) {
    BlockingKafkaClient other = new BlockingKafkaClient(scenario, /* isJava= */ true);
    commitOffset(other);
    SimulatedSocket socket = connectToCoordinator(softwareName);

    for (int offset = 0; offset < 100; offset++) {
      if (offset == 10 || offset == 12) {
        commitOffset(other);
      }
      sendRequest(socket, KafkaRequests.createOffsetCommit(GROUP_ID, offset));
      scenario.runFor(Duration.ofMillis(100));
    }

    assertThat(pendingHeaders).as("unanswered commits").isEmpty();
    assertThat(errors.subList(30, errors.size())).containsOnly(Errors.NONE);
  }

  @Test
  void commitSucceedsWhileAnotherClientCommitsTenTimesPerSecond() {
    BlockingKafkaClient other = new BlockingKafkaClient(scenario, /* isJava= */ true);
    commitOffset(other);
    SimulatedSocket socket = connectToCoordinator("apache-kafka-java");
    errors.clear();

    List<Errors> otherErrors = new ArrayList<>();
    int otherCallCount = 0;

    for (int offset = 0; offset < 100; offset++) {
      if (otherErrors.size() == otherCallCount) {
        otherCallCount++;
        ApiMessage commit = KafkaRequests.createOffsetCommit(GROUP_ID, 0);
        other.connections.callWithRetries(
            callback ->
                other.connections.sendToCoordinator(
                    CoordinatorType.GROUP, GROUP_ID, commit, callback),
            (error, response) -> otherErrors.add(error));
      }
      scenario.runFor(Duration.ofMillis(50));
      if (pendingHeaders.isEmpty()) {
        sendRequest(socket, KafkaRequests.createOffsetCommit(GROUP_ID, offset));
      }
      scenario.runFor(Duration.ofMillis(50));
    }

    assertThat(errors).filteredOn(Errors.NONE::equals).hasSizeGreaterThan(2);
    assertThat(errors)
        .isSubsetOf(Errors.NONE, Errors.COORDINATOR_LOAD_IN_PROGRESS)
        .as("the retry of each refused commit succeeds")
        .doesNotContainSequence(
            Errors.COORDINATOR_LOAD_IN_PROGRESS, Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(otherErrors).hasSizeGreaterThan(2).containsOnly(Errors.NONE);
  }

  @Test
  void blockingCommitsSucceedWhileAnotherClientCommitsAfterEachOne() {
    BlockingKafkaClient other = new BlockingKafkaClient(scenario, /* isJava= */ true);
    commitOffset(other);
    SimulatedSocket socket = connectToCoordinator("apache-kafka-java");
    errors.clear();

    for (int offset = 1; offset <= 100; offset++) {
      commitOffset(other);
      if (pendingHeaders.isEmpty()) {
        sendRequest(socket, KafkaRequests.createOffsetCommit(GROUP_ID, offset));
      }
      scenario.runFor(Duration.ofMillis(100));
    }

    assertThat(errors).hasSize(100).isSubsetOf(Errors.NONE, Errors.COORDINATOR_LOAD_IN_PROGRESS);
    sendRequest(socket, KafkaRequests.createOffsetCommit(GROUP_ID, 101));
    assertThat(awaitLastError()).as("a retry before the other's commit").isEqualTo(Errors.NONE);
    assertThat(fetchOffset(other)).isEqualTo(101);

    commitOffset(other);
    assertThat(fetchOffset(other)).isZero();
  }

  /** Each of the 65 Java commits that directly follow the other client's may be a delayed one. */
  @ParameterizedTest
  @CsvSource({"apache-kafka-java, 65", "librdkafka, 0"})
  void pipelinedCommitsSucceedWhileAnotherClientCommits(String softwareName, int maxErrorCount) {
    BlockingKafkaClient other = new BlockingKafkaClient(scenario, /* isJava= */ true);
    commitOffset(other);
    SimulatedSocket socket = connectToCoordinator(softwareName);

    for (int offset = 1; offset <= 100; offset++) {
      if (offset <= 70) {
        commitOffset(other);
      }
      if (offset > 5) {
        sendRequest(socket, KafkaRequests.createOffsetCommit(GROUP_ID, offset));
      }
      scenario.runFor(Duration.ofMillis(100));
    }

    assertThat(pendingHeaders).as("unanswered commits").isEmpty();
    assertThat(errors)
        .filteredOn(error -> error != Errors.NONE)
        .isSubsetOf(Errors.COORDINATOR_LOAD_IN_PROGRESS)
        .hasSizeLessThanOrEqualTo(maxErrorCount);
    assertThat(errors.subList(errors.size() - 30, errors.size()))
        .as("the commits that follow no commit of the other client")
        .containsOnly(Errors.NONE);
    assertThat(fetchOffset(other)).isEqualTo(100);
  }

  @Test
  void commitSucceedsWhileAnotherClientAlternatesBetweenItsPartitions() {
    BlockingKafkaClient other = new BlockingKafkaClient(scenario, /* isJava= */ true);
    commitOffset(other);
    SimulatedSocket socket = connectToCoordinator("apache-kafka-java");
    errors.clear();
    OffsetCommitRequestData commit = KafkaRequests.createOffsetCommit(GROUP_ID, 1);
    commit.setTopics(
        Topics.PERMANENT.stream()
            .map(name -> commit.topics().get(0).duplicate().setName(name))
            .toList());

    for (int step = 0; step < 100; step++) {
      if (step % 4 == 0) {
        other.connections.sendToCoordinator(
            CoordinatorType.GROUP,
            GROUP_ID,
            commit.duplicate().setTopics(List.of(commit.topics().get(step / 4 % 2))),
            (error, response) -> {});
      } else if (pendingHeaders.isEmpty()) {
        sendRequest(socket, commit);
      }
      scenario.runFor(Duration.ofMillis(100));
    }

    assertThat(errors).contains(Errors.NONE);
  }

  @Test
  void abandonedPipelinedCommitsKeepALaterCommit() {
    BlockingKafkaClient other = new BlockingKafkaClient(scenario, /* isJava= */ true);
    commitOffset(other);
    SimulatedSocket abandoned = connectToCoordinator("apache-kafka-java");
    List<Errors> laterErrors = new ArrayList<>();

    for (int offset = 1; offset <= 8; offset++) {
      sendRequest(abandoned, KafkaRequests.createOffsetCommit(GROUP_ID, offset));
      scenario.runFor(Duration.ofMillis(50));
      if (offset == 2) {
        ApiMessage later = KafkaRequests.createOffsetCommit(GROUP_ID, 100);
        other.connections.callWithRetries(
            callback ->
                other.connections.sendToCoordinator(
                    CoordinatorType.GROUP, GROUP_ID, later, callback),
            (error, response) -> laterErrors.add(error));
      }
    }
    abandoned.close();
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(laterErrors).containsExactly(Errors.NONE);
    assertThat(fetchOffset(other)).isEqualTo(100);
  }

  @Test
  void delayedJavaCommitKeepsACommitThatIsStoredDuringItsWait() {
    BlockingKafkaClient other = new BlockingKafkaClient(scenario, /* isJava= */ true);
    commitOffset(other);
    SimulatedSocket socket = connectToCoordinator("apache-kafka-java");
    commitOffset(other);
    sendRequest(socket, KafkaRequests.createOffsetFetch(GROUP_ID));
    scenario.runFor(Duration.ofSeconds(5));
    sendRequest(socket, KafkaRequests.createOffsetCommit(GROUP_ID, 2));
    scenario.runFor(Duration.ofMillis(100));
    assertThat(pendingHeaders).as("waiting commits").hasSize(1);

    commitOffset(other);

    assertThat(awaitLastError()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(fetchOffset(other)).isZero();
  }

  /** The connection stays open, as it does when the close is delayed further than the commit. */
  @Test
  void brieflyDelayedJavaCommitKeepsALaterCommit() {
    BlockingKafkaClient other = new BlockingKafkaClient(scenario, /* isJava= */ true);
    commitOffset(other);
    SimulatedSocket socket = connectToCoordinator("apache-kafka-java");
    sendRequest(socket, KafkaRequests.createOffsetFetch(GROUP_ID));
    awaitLastError();
    socket.delayOutput(Duration.ofMillis(400));
    sendRequest(socket, KafkaRequests.createOffsetCommit(GROUP_ID, 2));

    commitOffset(other);

    assertThat(awaitLastError()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(fetchOffset(other)).isZero();
  }

  /** The backoff is the Java client's longest. */
  @Test
  void retriedJavaCommitSucceedsWhileLibrdkafkaCommitsContinuously() {
    BlockingKafkaClient client = new BlockingKafkaClient(scenario, /* isJava= */ true);
    commitOffset(client);
    SimulatedSocket other = connectToCoordinator("librdkafka");
    List<Errors> javaErrors = new ArrayList<>();

    for (int step = 0; step < 36; step++) {
      sendRequest(other, KafkaRequests.createOffsetCommit(GROUP_ID, step));
      if (step == 10 || step == 22) {
        client.connections.sendToCoordinator(
            CoordinatorType.GROUP,
            GROUP_ID,
            KafkaRequests.createOffsetCommit(GROUP_ID, 0),
            (error, response) -> javaErrors.add(error));
      }
      scenario.runFor(Duration.ofMillis(100));
    }

    assertThat(javaErrors).containsExactly(Errors.COORDINATOR_LOAD_IN_PROGRESS, Errors.NONE);
    awaitLastError();
    assertThat(errors).containsOnly(Errors.NONE);
  }

  /** On resumption, the timer and the close are both due, and run in a random order. */
  @Test
  void closeThatArrivesDuringAPauseEndsTheWait() {
    BlockingKafkaClient other = new BlockingKafkaClient(scenario, /* isJava= */ true);
    commitOffset(other);
    for (int round = 0; round < 10; round++) {
      SimulatedSocket socket = connectToCoordinator("librdkafka", "round" + round);
      commitOffset(other);
      sendRequest(socket, KafkaRequests.createOffsetCommit(GROUP_ID, 2));
      scenario.runFor(Duration.ofMillis(400));

      scenario.cluster.brokers.forEach(node -> node.getProcess().pauseFor(Duration.ofMillis(150)));
      socket.close();
      pendingHeaders.clear();
      scenario.runFor(Duration.ofSeconds(1));

      assertThat(fetchOffset(other)).isZero();
    }
  }

  @Test
  void commitThatIsAbandonedDuringItsWaitKeepsTheCommitOfANewConnection() {
    Pipeline pipeline = new Pipeline(Sender.NON_MEMBER);
    commitOffset(pipeline.client);
    pipeline.sendCommit(2);
    scenario.runFor(Duration.ofMillis(100));

    commitOffset(new BlockingKafkaClient(scenario, /* isJava= */ true, "reconnected"));

    assertThat(awaitLastError()).isEqualTo(Errors.POLICY_VIOLATION);
    assertThat(fetchOffset(pipeline.client)).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void commitAfterATransactionIsStoredWithoutARetry(Sender sender) {
    Pipeline pipeline = new Pipeline(sender);
    for (int offset = 1; offset < 10; offset += 2) {
      pipeline.runTransaction(offset);

      pipeline.sendCommit(offset + 1);

      assertThat(awaitLastError()).isEqualTo(Errors.NONE);
      assertThat(fetchOffset(pipeline.client)).isEqualTo(offset + 1);
    }
  }

  /** Without a membership, the sender may be an admin client whose call has timed out. */
  @ParameterizedTest
  @CsvSource({"MEMBER, NONE, 2", "NON_MEMBER, POLICY_VIOLATION, 1"})
  void onlyAMembersCommitAfterATransactionIsStoredAfterAPause(
      Sender sender, Errors expectedError, long expectedOffset) {
    Pipeline pipeline = new Pipeline(sender);
    // A pause of every node causes no failover.
    scenario.cluster.nodes.forEach(node -> node.getProcess().pause());
    scenario.runFor(Duration.ofSeconds(1));
    scenario.cluster.nodes.forEach(node -> node.getProcess().resume());
    pipeline.runTransaction(1);

    pipeline.sendCommit(2);

    assertThat(awaitLastError()).isEqualTo(expectedError);
    assertThat(fetchOffset(pipeline.client)).isEqualTo(expectedOffset);
  }

  /** The transaction may also rewind the group. */
  @ParameterizedTest
  @CsvSource({"MEMBER, 2", "MEMBER, 9", "NON_MEMBER, 2", "NON_MEMBER, 9"})
  void waitingCommitThatATransactionOvertakesFails(Sender sender, long offset) {
    Pipeline pipeline = new Pipeline(sender);
    pipeline.runTransaction(1);
    pipeline.sendCommit(offset);
    scenario.runFor(Duration.ofMillis(100));

    pipeline.writeOffset(3);

    assertThat(awaitLastError()).isEqualTo(Errors.POLICY_VIOLATION);
    pipeline.endTransaction(/* isCommit= */ true);
    assertThat(fetchOffset(pipeline.client)).isEqualTo(3);
  }

  @ParameterizedTest
  @EnumSource
  void queuedCommitsThatATransactionOvertakesFail(Sender sender) {
    Pipeline pipeline = new Pipeline(sender);
    for (int offset = 1; offset < 300; offset++) {
      pipeline.sendCommit(offset);
    }
    scenario.runFor(Duration.ofMillis(20));
    assertThat(pendingHeaders).isNotEmpty();
    pipeline.runTransaction(300);

    assertThat(awaitLastError()).isEqualTo(Errors.POLICY_VIOLATION);
    assertThat(errors).containsOnly(Errors.NONE, Errors.POLICY_VIOLATION);
    assertThat(fetchOffset(pipeline.client)).isEqualTo(300);
  }

  @Test
  void overtakenCommitStoresThePartitionsThatNoTransactionWrote() {
    Pipeline pipeline = new Pipeline(Sender.NON_MEMBER);
    commitOffset(pipeline.client);
    OffsetCommitRequestData commit = KafkaRequests.createOffsetCommit(GROUP_ID, 2);
    var secondTopic = KafkaRequests.createOffsetCommit(GROUP_ID, 7).topics().get(0);
    commit.setTopics(List.of(commit.topics().get(0), secondTopic.setName(Topics.PERMANENT.get(1))));
    sendRequest(pipeline.socket, commit);
    scenario.runFor(Duration.ofMillis(100));

    pipeline.runTransaction(3);

    assertThat(awaitLastError()).isEqualTo(Errors.POLICY_VIOLATION);
    var response =
        (OffsetFetchResponse)
            pipeline.client.callCoordinator(
                CoordinatorType.GROUP, GROUP_ID, KafkaRequests.createOffsetFetch(GROUP_ID));
    assertThat(response.data().groups().get(0).topics())
        .extracting(topic -> topic.partitions().get(0).committedOffset())
        .containsExactlyInAnyOrder(3L, 7L);
  }

  /** The first attempt equals an abandoned commit whose connection closes late. */
  @Test
  void membersRewindBelowATransactionWithoutAMemberIdIsStoredWhenRepeated() {
    Pipeline pipeline = new Pipeline(Sender.MEMBER_OUTSIDE_TRANSACTIONS);
    pipeline.runTransaction(3);

    pipeline.sendCommit(2);
    assertThat(awaitLastError()).isEqualTo(Errors.POLICY_VIOLATION);
    assertThat(fetchOffset(pipeline.client)).isEqualTo(3);

    pipeline.sendCommit(2);
    assertThat(awaitLastError()).isEqualTo(Errors.NONE);
    assertThat(fetchOffset(pipeline.client)).isEqualTo(2);
  }

  @Test
  void rewindWithoutAMembershipIsStored() {
    Pipeline pipeline = new Pipeline(Sender.NON_MEMBER);
    pipeline.runTransaction(3);

    pipeline.sendCommit(2);

    assertThat(awaitLastError()).isEqualTo(Errors.NONE);
    assertThat(fetchOffset(pipeline.client)).isEqualTo(2);
  }

  @ParameterizedTest
  @EnumSource
  void abandonedCommitKeepsTheLowerOffsetOfALaterTransaction(Sender sender) {
    Pipeline pipeline = new Pipeline(sender);
    pipeline.socket.delayOutput(Duration.ofSeconds(5));
    pipeline.sendCommit(9);
    pipeline.socket.close();

    pipeline.runTransaction(3);
    scenario.runFor(Duration.ofSeconds(10));

    assertThat(fetchOffset(pipeline.client)).isEqualTo(3);
  }

  /** The connection stays open, as it does when the close is delayed further than the commit. */
  @ParameterizedTest
  @CsvSource({"MEMBER, false", "MEMBER, true", "MEMBER_OUTSIDE_TRANSACTIONS, false"})
  void delayedCommitKeepsTheRewindOfALaterTransaction(Sender sender, boolean advancesAgain) {
    Pipeline pipeline = new Pipeline(sender);
    pipeline.sendCommit(5);
    assertThat(awaitLastError()).isEqualTo(Errors.NONE);
    pipeline.socket.delayOutput(Duration.ofSeconds(5));
    pipeline.sendCommit(9);

    pipeline.runTransaction(3);
    if (advancesAgain) {
      pipeline.runTransaction(6);
    }

    assertThat(awaitLastError()).isEqualTo(Errors.POLICY_VIOLATION);
    assertThat(fetchOffset(pipeline.client)).isEqualTo(advancesAgain ? 6 : 3);
    pipeline.sendCommit(7);
    assertThat(awaitLastError()).isEqualTo(Errors.NONE);
    assertThat(fetchOffset(pipeline.client)).isEqualTo(7);
  }

  /** A consumer has one connection to its coordinator, so it has abandoned the earlier one. */
  @Test
  void delayedCommitOnAReplacedConnectionKeepsTheLowerOffsetOfALaterTransaction() {
    Pipeline pipeline = new Pipeline(Sender.MEMBER);
    pipeline.sendCommit(2);
    assertThat(awaitLastError()).isEqualTo(Errors.NONE);
    pipeline.socket.delayOutput(Duration.ofSeconds(5));
    pipeline.sendCommit(9);
    RequestHeader delayedHeader = pendingHeaders.remove();
    pipeline.sendHeartbeat(connectToCoordinator("librdkafka", "reconnected"));
    assertThat(awaitLastError()).isEqualTo(Errors.NONE);
    pendingHeaders.add(delayedHeader);

    pipeline.runTransaction(3);
    assertThat(fetchOffset(pipeline.client)).isEqualTo(3);
    awaitLastError();

    assertThat(errors).last().isEqualTo(Errors.POLICY_VIOLATION);
    assertThat(fetchOffset(pipeline.client)).isEqualTo(3);
  }

  @Test
  void delayedHeartbeatOnAReplacedConnectionRefusesNoCommitOnTheCurrentOne() {
    Pipeline pipeline = new Pipeline(Sender.MEMBER);
    pipeline.socket.delayOutput(Duration.ofSeconds(5));
    pipeline.sendHeartbeat(pipeline.socket);
    RequestHeader delayedHeader = pendingHeaders.remove();
    SimulatedSocket currentSocket = connectToCoordinator("librdkafka", "reconnected");
    pipeline.sendHeartbeat(currentSocket);
    assertThat(awaitLastError()).isEqualTo(Errors.NONE);
    pendingHeaders.add(delayedHeader);
    assertThat(awaitLastError()).isEqualTo(Errors.NONE);

    pipeline.runTransaction(3);
    pipeline.commit.topics().get(0).partitions().get(0).setCommittedOffset(9);
    sendRequest(currentSocket, pipeline.commit);

    assertThat(awaitLastError()).isEqualTo(Errors.NONE);
    assertThat(fetchOffset(pipeline.client)).isEqualTo(9);
  }

  @Test
  void commitsSucceedOnAConnectionThatIsNeverIdle() {
    Pipeline pipeline = new Pipeline(Sender.MEMBER);
    for (int offset = 1; offset <= 2_000; offset++) {
      if (offset == 100) {
        pipeline.runTransaction(offset);
      }
      pipeline.sendCommit(offset);
      scenario.runFor(Duration.ofMillis(1));
    }

    awaitLastError();
    assertThat(errors.subList(100, errors.size())).containsOnly(Errors.NONE);
    assertThat(fetchOffset(pipeline.client)).isEqualTo(2_000);
  }

  /** The commits of another partition arrive faster than they are replicated. */
  @Test
  @ExpectedToFail(
      value = "delayed-kafka-request: the send time's bound advances only on an idle connection",
      withExceptions = MultipleFailuresError.class)
  void javaCommitsSucceedOnAConnectionThatIsNeverIdle() {
    Pipeline pipeline = new Pipeline(Sender.MEMBER, "apache-kafka-java");
    OffsetCommitRequestData otherCommit = pipeline.commit.duplicate();
    otherCommit.topics().get(0).setName(Topics.PERMANENT.get(1));
    scenario.network.setDelay(Duration.ofMillis(5), Duration.ofMillis(5));

    for (int offset = 1; offset <= 300; offset++) {
      if (offset == 100) {
        pipeline.runTransaction(offset);
      }
      otherCommit.topics().get(0).partitions().get(0).setCommittedOffset(offset);
      sendRequest(pipeline.socket, otherCommit);
      pipeline.sendCommit(offset);
      scenario.runFor(Duration.ofMillis(2));
    }
    Errors lastError = awaitLastError();

    assertAll(() -> assertThat(lastError).isEqualTo(Errors.NONE));
  }

  /** Whether a consumer's commits, and its transactions, have a member id. */
  enum Sender {
    MEMBER,
    MEMBER_OUTSIDE_TRANSACTIONS,
    NON_MEMBER
  }

  /** A consumer, by default of librdkafka, and its transactional producer. */
  private final class Pipeline {
    private final BlockingKafkaClient client =
        new BlockingKafkaClient(scenario, /* isJava= */ true);
    private final Sender sender;
    private final OffsetCommitRequestData commit;
    private final InitProducerIdResponseData producer;
    private final SimulatedSocket socket;

    Pipeline(Sender sender) {
      this(sender, "librdkafka");
    }

    Pipeline(Sender sender, String softwareName) {
      this.sender = sender;
      commitOffset(client);
      commit =
          sender == Sender.NON_MEMBER
              ? KafkaRequests.createOffsetCommit(GROUP_ID, 0)
              : createMemberCommit(client);
      producer = client.initializeProducer("id");
      socket = connectToCoordinator(softwareName);
    }

    void sendCommit(long offset) {
      commit.topics().get(0).partitions().get(0).setCommittedOffset(offset);
      sendRequest(socket, commit);
    }

    void sendHeartbeat(SimulatedSocket connection) {
      sendRequest(
          connection,
          new HeartbeatRequestData()
              .setGroupId(GROUP_ID)
              .setMemberId(commit.memberId())
              .setGenerationId(commit.generationIdOrMemberEpoch()));
    }

    void runTransaction(long offset) {
      writeOffset(offset);
      endTransaction(/* isCommit= */ true);
    }

    void writeOffset(long offset) {
      var topic =
          new TxnOffsetCommitRequestTopic()
              .setName(Topics.PERMANENT.get(0))
              .setPartitions(
                  List.of(new TxnOffsetCommitRequestPartition().setCommittedOffset(offset)));
      var request =
          new TxnOffsetCommitRequestData()
              .setGroupId(GROUP_ID)
              .setTransactionalId("id")
              .setProducerId(producer.producerId())
              .setProducerEpoch(producer.producerEpoch())
              .setTopics(List.of(topic));
      if (sender == Sender.MEMBER) {
        request
            .setMemberId(commit.memberId())
            .setGenerationIdOrMemberEpoch(commit.generationIdOrMemberEpoch());
      }
      AbstractResponse response = client.callCoordinator(CoordinatorType.GROUP, GROUP_ID, request);
      assertThat(KafkaRequests.getError(response)).isEqualTo(Errors.NONE);
    }

    void endTransaction(boolean isCommit) {
      assertThat(client.endTransaction("id", producer, isCommit)).isEqualTo(Errors.NONE);
      producer.setProducerEpoch((short) (producer.producerEpoch() + 1));
    }
  }

  @Override
  public void onFrame(ByteBuffer frame) {
    AbstractResponse response = AbstractResponse.parseResponse(frame, pendingHeaders.remove());
    errors.add(KafkaRequests.getError(response));
  }

  @Override
  public void onClose() {}

  private Errors awaitLastError() {
    scenario.waitUntil(Duration.ofSeconds(10), pendingHeaders::isEmpty);
    return errors.get(errors.size() - 1);
  }

  private SimulatedSocket connectToCoordinator(String softwareName) {
    return connectToCoordinator(softwareName, "pipelining");
  }

  private SimulatedSocket connectToCoordinator(String softwareName, String host) {
    int groupId = OffsetsTopic.findPartition(scenario.cluster.getMetadata(), GROUP_ID);
    SimulatedSocket socket =
        SimulatedSocket.openSocket(
            scenario.context.simulator,
            scenario.context.simulator.startProcess(host, 1),
            requireNonNull(scenario.cluster.findLeader(groupId)).config.listener(),
            this);
    sendRequest(
        socket,
        new ApiVersionsRequestData()
            .setClientSoftwareName(softwareName)
            .setClientSoftwareVersion("1"));
    scenario.runFor(Duration.ofSeconds(1));
    return socket;
  }

  private void sendRequest(SimulatedSocket socket, ApiMessage request) {
    ApiKeys apiKey = ApiKeys.forId(request.apiKey());
    short version = KafkaRequests.getVersion(apiKey, /* usesProtocolV1= */ false);
    RequestHeader header = new RequestHeader(apiKey, version, "pipelining", 0);
    pendingHeaders.add(header);
    socket.sendFrame(
        RequestUtils.serialize(header.data(), header.headerVersion(), request, version));
  }

  /** Joins the group, and returns a commit of the member. */
  private static OffsetCommitRequestData createMemberCommit(BlockingKafkaClient client) {
    client.connections.requestTimeout = Duration.ofSeconds(5);
    var join =
        new JoinGroupRequestData()
            .setGroupId(GROUP_ID)
            .setGroupInstanceId("instance")
            .setProtocolType("test")
            .setSessionTimeoutMs(60_000);
    join.protocols().add(new JoinGroupRequestProtocol().setName("test"));
    var member =
        ((JoinGroupResponse) client.callCoordinator(CoordinatorType.GROUP, GROUP_ID, join)).data();
    client.callCoordinator(
        CoordinatorType.GROUP,
        GROUP_ID,
        new SyncGroupRequestData()
            .setGroupId(GROUP_ID)
            .setMemberId(member.memberId())
            .setGenerationId(member.generationId())
            .setProtocolType("test")
            .setProtocolName("test"));
    return KafkaRequests.createOffsetCommit(GROUP_ID, 2)
        .setMemberId(member.memberId())
        .setGenerationIdOrMemberEpoch(member.generationId());
  }

  private static long fetchOffset(BlockingKafkaClient client) {
    return KafkaRequests.getCommittedOffset(
        client.callCoordinator(
            CoordinatorType.GROUP, GROUP_ID, KafkaRequests.createOffsetFetch(GROUP_ID)));
  }

  private static void commitOffset(BlockingKafkaClient client) {
    AbstractResponse response =
        client.callCoordinator(
            CoordinatorType.GROUP, GROUP_ID, KafkaRequests.createOffsetCommit(GROUP_ID, 0));
    assertThat(KafkaRequests.getError(response)).isEqualTo(Errors.NONE);
  }
}
