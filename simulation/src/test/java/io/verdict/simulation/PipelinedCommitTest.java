package io.verdict.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.metadata.OffsetsTopic;
import io.verdict.testkit.simulator.SimulatedSocket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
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
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Commits offsets without waiting for the responses, as {@code commitAsync} does. */
class PipelinedCommitTest implements SimulatedSocket.Handler {
  private static final String GROUP_ID = "group";

  private final Scenario scenario = Scenario.startCluster(3, 4, 1);
  private final Queue<RequestHeader> pendingHeaders = new ArrayDeque<>();
  private final List<Errors> errors = new ArrayList<>();
  private int heartbeatIntervalMillis;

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

    for (int offset = 0; offset < 100; offset++) {
      commitOffset(other);
      if (pendingHeaders.isEmpty()) {
        sendRequest(socket, KafkaRequests.createOffsetCommit(GROUP_ID, offset));
      }
      scenario.runFor(Duration.ofMillis(100));
    }

    assertThat(errors).contains(Errors.NONE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"apache-kafka-java", "librdkafka"})
  void pipelinedCommitsSucceedWhileAnotherClientCommits(String softwareName) {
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
    assertThat(errors.subList(0, 45)).containsOnly(Errors.NONE);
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

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyCommittedTransactionsSupersedeACommit(boolean isCommit) {
    BlockingKafkaClient other = new BlockingKafkaClient(scenario, /* isJava= */ true);
    commitOffset(other);
    InitProducerIdResponseData producer = other.initializeProducer("id");
    SimulatedSocket socket = connectToCoordinator("apache-kafka-java");
    errors.clear();

    for (int step = 0; step < 30; step++) {
      sendTransactionalOffset(other, producer, 0);
      assertThat(other.endTransaction("id", producer, isCommit)).isEqualTo(Errors.NONE);
      producer.setProducerEpoch((short) (producer.producerEpoch() + 1));
      if (step == 3) {
        sendRequest(socket, KafkaRequests.createOffsetCommit(GROUP_ID, 7));
      }
      scenario.runFor(Duration.ofMillis(100));
    }

    assertThat(errors)
        .containsExactly(isCommit ? Errors.NONE : Errors.COORDINATOR_LOAD_IN_PROGRESS);
  }

  @Test
  void abandonedPipelinedCommitsDoNotSupersedeALaterCommit() {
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

  @ParameterizedTest
  @CsvSource({"true, true, 3", "true, false, 3", "false, true, 2", "false, false, 2"})
  void retriedCommitKeepsTheOffsetOfALaterTransaction(
      boolean isCommit, boolean isPendingAtRetry, long expectedOffset) {
    BlockingKafkaClient other = new BlockingKafkaClient(scenario, /* isJava= */ true);
    commitOffset(other);
    InitProducerIdResponseData producer = other.initializeProducer("id");
    SimulatedSocket socket = connectToCoordinator("librdkafka");
    commitOffset(other);
    sendRequest(socket, KafkaRequests.createOffsetCommit(GROUP_ID, 2));
    scenario.runFor(Duration.ofMillis(100));
    sendTransactionalOffset(other, producer, 3);
    assertThat(awaitLastError()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);

    if (isPendingAtRetry) {
      sendRequest(socket, KafkaRequests.createOffsetCommit(GROUP_ID, 2));
      scenario.runFor(Duration.ofSeconds(1));
    }
    assertThat(other.endTransaction("id", producer, isCommit)).isEqualTo(Errors.NONE);
    if (!isPendingAtRetry) {
      sendRequest(socket, KafkaRequests.createOffsetCommit(GROUP_ID, 2));
    }

    if (isCommit) {
      assertThat(awaitLastError()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
      sendRequest(socket, KafkaRequests.createOffsetCommit(GROUP_ID, 2));
    }
    assertThat(awaitLastError())
        .isEqualTo(isCommit ? Errors.COORDINATOR_LOAD_IN_PROGRESS : Errors.NONE);
    assertThat(fetchOffset(other)).isEqualTo(expectedOffset);
    sendRequest(socket, KafkaRequests.createOffsetCommit(GROUP_ID, 2));
    assertThat(awaitLastError()).isEqualTo(Errors.NONE);
    assertThat(fetchOffset(other)).as("after a new call").isEqualTo(2);
  }

  @Test
  void retriedCommitKeepsALaterCommitOfItsConnection() {
    BlockingKafkaClient other = new BlockingKafkaClient(scenario, /* isJava= */ true);
    commitOffset(other);
    InitProducerIdResponseData producer = other.initializeProducer("id");
    SimulatedSocket socket = connectToCoordinator("librdkafka");
    commitOffset(other);
    sendRequest(socket, KafkaRequests.createOffsetCommit(GROUP_ID, 2));
    scenario.runFor(Duration.ofMillis(100));
    sendTransactionalOffset(other, producer, 3);
    other.endTransaction("id", producer, /* isCommit= */ false);
    assertThat(awaitLastError()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);

    sendRequest(socket, KafkaRequests.createOffsetCommit(GROUP_ID, 4));
    sendRequest(socket, KafkaRequests.createOffsetCommit(GROUP_ID, 2));

    assertThat(awaitLastError()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(fetchOffset(other)).isEqualTo(4);
  }

  @Test
  void retriedCommitAppliesThePartitionsThatNoTransactionWrote() {
    BlockingKafkaClient other = new BlockingKafkaClient(scenario, /* isJava= */ true);
    commitOffset(other);
    InitProducerIdResponseData producer = other.initializeProducer("id");
    SimulatedSocket socket = connectToCoordinator("librdkafka");
    commitOffset(other);
    OffsetCommitRequestData commit = KafkaRequests.createOffsetCommit(GROUP_ID, 2);
    var secondTopic = KafkaRequests.createOffsetCommit(GROUP_ID, 7).topics().get(0);
    commit.setTopics(List.of(commit.topics().get(0), secondTopic.setName(Topics.PERMANENT.get(1))));
    sendRequest(socket, commit);
    scenario.runFor(Duration.ofMillis(100));
    sendTransactionalOffset(other, producer, 3);
    assertThat(awaitLastError()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    other.endTransaction("id", producer, /* isCommit= */ true);

    sendRequest(socket, commit);

    assertThat(awaitLastError()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    var response =
        (OffsetFetchResponse)
            other.callCoordinator(
                CoordinatorType.GROUP, GROUP_ID, KafkaRequests.createOffsetFetch(GROUP_ID));
    assertThat(response.data().groups().get(0).topics())
        .extracting(topic -> topic.partitions().get(0).committedOffset())
        .containsExactlyInAnyOrder(3L, 7L);
  }

  @Test
  void laterTransactionSupersedesTheRetriedCommitOfAMember() {
    BlockingKafkaClient other = new BlockingKafkaClient(scenario, /* isJava= */ true);
    ApiMessage commit = createMemberCommit(other);
    InitProducerIdResponseData producer = other.initializeProducer("id");
    SimulatedSocket socket = connectToCoordinator("librdkafka");
    sendTransactionalOffset(other, producer, 1);
    sendRequest(socket, commit);
    assertThat(awaitLastError()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    sendTransactionalOffset(other, producer, 3);
    other.endTransaction("id", producer, /* isCommit= */ true);

    sendRequest(socket, commit);

    assertThat(awaitLastError()).isEqualTo(Errors.NONE);
    assertThat(fetchOffset(other)).isEqualTo(3);
  }

  @Test
  void laterTransactionSupersedesQueuedCommitsWithoutAnEarlierConflict() {
    BlockingKafkaClient other = new BlockingKafkaClient(scenario, /* isJava= */ true);
    commitOffset(other);
    InitProducerIdResponseData producer = other.initializeProducer("id");
    scenario.runFor(Duration.ofSeconds(10));
    SimulatedSocket socket = connectToCoordinator("librdkafka");
    for (int offset = 1; offset < 300; offset++) {
      sendRequest(socket, KafkaRequests.createOffsetCommit(GROUP_ID, offset));
    }
    scenario.runFor(Duration.ofMillis(20));
    assertThat(pendingHeaders).isNotEmpty();
    sendTransactionalOffset(other, producer, 300);
    other.endTransaction("id", producer, /* isCommit= */ true);

    awaitLastError();
    for (int offset = 1; offset < 300; offset++) {
      if (errors.get(offset) != Errors.NONE) {
        sendRequest(socket, KafkaRequests.createOffsetCommit(GROUP_ID, offset));
      }
    }

    awaitLastError();
    assertThat(fetchOffset(other)).isEqualTo(300);
  }

  @Test
  void repeatedResetReplacesAnotherClientsCommits() {
    BlockingKafkaClient other = new BlockingKafkaClient(scenario, /* isJava= */ true);
    commitOffset(other);
    SimulatedSocket socket = connectToCoordinator("librdkafka");
    commitOffset(other);
    commitOffset(other);
    sendRequest(socket, KafkaRequests.createOffsetCommit(GROUP_ID, 7));
    scenario.runFor(Duration.ofMillis(100));
    commitOffset(other);
    assertThat(awaitLastError()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    commitOffset(new BlockingKafkaClient(scenario, /* isJava= */ true, "last"));

    sendRequest(socket, KafkaRequests.createOffsetCommit(GROUP_ID, 7));

    assertThat(awaitLastError()).isEqualTo(Errors.NONE);
    assertThat(fetchOffset(other)).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void commitsQueuedBeforeATransactionSucceedWithoutARetry(boolean isMember) {
    Pipeline pipeline = new Pipeline(isMember);
    pipeline.sendCommits(300);
    scenario.runFor(Duration.ofMillis(20));
    pipeline.writeOffset(3);
    assertThat(pendingHeaders).isNotEmpty();
    scenario.runFor(Duration.ofMillis(50));
    pipeline.commitTransaction();

    awaitLastError();
    assertThat(errors).containsOnly(Errors.NONE);
    assertThat(fetchOffset(pipeline.client)).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"true, NONE", "false, COORDINATOR_LOAD_IN_PROGRESS"})
  void retriesOfEqualQueuedCommitsKeepALaterTransactionsOffset(
      boolean isMember, Errors expectedError) {
    Pipeline pipeline = new Pipeline(isMember);
    pipeline.sendCommits(300);
    scenario.runFor(Duration.ofMillis(20));
    pipeline.writeOffset(3);
    assertThat(awaitLastError()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    pipeline.commitTransaction();

    pipeline.retryRefusedCommits();

    assertThat(errors).containsOnly(expectedError);
    assertThat(fetchOffset(pipeline.client)).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 10})
  void retryAfterAnEqualCallKeepsALaterTransactionsOffset(int callCount) {
    assertRetryAfterAnEqualCallKeepsOffset(callCount, Duration.ofMillis(100));
  }

  @Test
  @ExpectedToFail(
      value = "equal-async-commits-undo-transaction: the commit equals a deliberate rewind",
      withExceptions = AssertionError.class)
  void lateRetryAfterAnEqualCallKeepsALaterTransactionsOffset() {
    assertRetryAfterAnEqualCallKeepsOffset(1, Duration.ofSeconds(1));
  }

  @Test
  @ExpectedToFail(
      value = "equal-async-commits-undo-transaction: the commit equals a deliberate rewind",
      withExceptions = AssertionError.class)
  void commitSentAfterALaterTransactionsWriteKeepsItsOffset() {
    Pipeline pipeline = new Pipeline(/* isMember= */ true);
    pipeline.writeOffset(3);
    pipeline.sendCommits(1);
    pipeline.commitTransaction();

    pipeline.retryRefusedCommits();

    assertThat(fetchOffset(pipeline.client)).isEqualTo(3);
  }

  @Test
  void overlappingEqualCallsDoNotExhaustEachOthersAttempts() {
    Pipeline pipeline = new Pipeline(/* isMember= */ true);
    pipeline.sendConflictingCommit(1);
    // A second call's first attempt, and the first call's retry.
    pipeline.sendCommits(1);
    scenario.runFor(Duration.ofMillis(20));
    pipeline.writeOffset(3);
    pipeline.sendCommits(1);
    assertThat(awaitLastError()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    // The second call's second attempt is refused, and the first call's last attempt succeeds.
    pipeline.sendCommits(1);
    scenario.runFor(Duration.ofMillis(100));
    pipeline.sendCommits(1);
    scenario.waitUntil(Duration.ofSeconds(10), () -> pendingHeaders.size() == 1);
    pipeline.commitTransaction();

    pipeline.sendCommits(1);

    awaitLastError();
    errors.subList(0, errors.size() - 1).clear();
    pipeline.retryRefusedCommits();
    assertThat(fetchOffset(pipeline.client)).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"true, true, 3", "true, false, 3", "false, true, 2", "false, false, 2"})
  void retriedCommitOfAMemberSucceedsAndKeepsTheOffsetOfALaterTransaction(
      boolean isCommit, boolean isPendingAtRetry, long expectedOffset) {
    Pipeline pipeline = new Pipeline(/* isMember= */ true);
    pipeline.writeOffset(1);
    pipeline.commitTransaction();
    // After this response, the commit waits for a close instead of being refused at once.
    sendRequest(pipeline.socket, KafkaRequests.createOffsetFetch(GROUP_ID));
    awaitLastError();
    pipeline.sendCommits(1);
    scenario.runFor(Duration.ofMillis(100));
    pipeline.writeOffset(3);
    assertThat(awaitLastError()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);

    if (isPendingAtRetry) {
      pipeline.sendCommits(1);
      scenario.runFor(Duration.ofSeconds(1));
    }
    assertThat(pipeline.client.endTransaction("id", pipeline.producer, isCommit))
        .isEqualTo(Errors.NONE);
    if (!isPendingAtRetry) {
      pipeline.sendCommits(1);
    }

    assertThat(awaitLastError()).isEqualTo(Errors.NONE);
    assertThat(fetchOffset(pipeline.client)).isEqualTo(expectedOffset);
    pipeline.sendCommits(1);
    assertThat(awaitLastError()).isEqualTo(Errors.NONE);
    assertThat(fetchOffset(pipeline.client)).as("after a new call").isEqualTo(2);
  }

  @Test
  void retriedCommitOfAMemberSucceedsAndKeepsALaterCommitOfItsConnection() {
    Pipeline pipeline = new Pipeline(/* isMember= */ true);
    pipeline.sendConflictingCommit(1);

    var laterTopics = KafkaRequests.createOffsetCommit(GROUP_ID, 4).topics();
    sendRequest(pipeline.socket, pipeline.commit.duplicate().setTopics(laterTopics));
    pipeline.sendCommits(1);

    assertThat(awaitLastError()).isEqualTo(Errors.NONE);
    assertThat(fetchOffset(pipeline.client)).isEqualTo(4);
  }

  @Test
  @ExpectedToFail(
      value = "equal-async-commits-undo-transaction: only an idle connection's bound advances",
      withExceptions = AssertionError.class)
  void retrySucceedsOnAConnectionThatIsNeverIdle() {
    Pipeline pipeline = new Pipeline(/* isMember= */ true);
    OffsetCommitRequestData unrelatedCommit = pipeline.commit.duplicate();
    unrelatedCommit.topics().get(0).setName(Topics.PERMANENT.get(1));
    pipeline.writeOffset(1);
    pipeline.commitTransaction();

    sendRequest(pipeline.socket, unrelatedCommit);
    for (int attempt = 1; attempt <= 3; attempt++) {
      pipeline.sendCommits(1);
      for (int index = 0; index < 300; index++) {
        sendRequest(pipeline.socket, unrelatedCommit);
      }
      for (int step = 0; step < 10_000 && pendingHeaders.size() > 300; step++) {
        scenario.runFor(Duration.ofMillis(1));
      }
    }

    awaitLastError();
    assertThat(Collections.frequency(errors, Errors.COORDINATOR_LOAD_IN_PROGRESS)).isLessThan(3);
  }

  @Test
  void synchronousRewindsToARefusedOffsetAreApplied() {
    Pipeline pipeline = new Pipeline(/* isMember= */ true);
    for (int offset = 3; offset < 8; offset++) {
      pipeline.sendConflictingCommit(offset);

      pipeline.retryRefusedCommits();

      assertThat(errors).containsExactly(Errors.NONE);
      assertThat(fetchOffset(pipeline.client)).isEqualTo(2);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, NONE, 2", "1, COORDINATOR_LOAD_IN_PROGRESS, 3"})
  void rewindDuringAnEqualCallIsAppliedOrFails(
      int earlyRetryCount, Errors expectedError, long expectedOffset) {
    Pipeline pipeline = new Pipeline(/* isMember= */ true);
    pipeline.sendConflictingCommit(1);
    errors.clear();
    pipeline.sendCommits(earlyRetryCount);
    scenario.runFor(Duration.ofMillis(20));
    pipeline.writeOffset(3);
    pipeline.commitTransaction();

    pipeline.sendCommits(2 - earlyRetryCount);
    pipeline.retryRefusedCommits();

    assertThat(awaitLastError()).isEqualTo(expectedError);
    assertThat(fetchOffset(pipeline.client)).isEqualTo(expectedOffset);
  }

  private void assertRetryAfterAnEqualCallKeepsOffset(int callCount, Duration retryBackoff) {
    Pipeline pipeline = new Pipeline(/* isMember= */ true);
    pipeline.sendConflictingCommit(1);
    errors.clear();
    pipeline.sendCommits(callCount);
    scenario.runFor(Duration.ofMillis(20));
    pipeline.writeOffset(3);
    pipeline.commitTransaction();
    scenario.runFor(retryBackoff);

    pipeline.sendCommits(1);
    if (awaitLastError() != Errors.NONE) {
      pipeline.sendCommits(1);
      awaitLastError();
    }

    assertThat(fetchOffset(pipeline.client)).isEqualTo(3);
  }

  @Test
  void ambiguousCommitOfTheStoredOffsetSucceeds() {
    Pipeline pipeline = new Pipeline(/* isMember= */ true);
    pipeline.sendConflictingCommit(1);
    pipeline.sendCommits(1);
    scenario.runFor(Duration.ofMillis(20));
    pipeline.writeOffset(2);
    pipeline.commitTransaction();

    pipeline.sendCommits(1);

    assertThat(awaitLastError()).isEqualTo(Errors.NONE);
    assertThat(fetchOffset(pipeline.client)).isEqualTo(2);
  }

  @Test
  void commitOfTheStoredOffsetIsRefusedWhileAnotherRetryIsDue() {
    Pipeline pipeline = new Pipeline(/* isMember= */ true);
    OffsetCommitRequestData other = pipeline.commit.duplicate();
    other.topics().get(0).partitions().get(0).setCommittedOffset(6);
    pipeline.sendConflictingCommit(1);
    pipeline.sendCommits(1);
    scenario.runFor(Duration.ofMillis(20));
    pipeline.writeOffset(2);
    pipeline.commitTransaction();

    sendRequest(pipeline.socket, other);
    pipeline.sendCommits(1);
    awaitLastError();

    assertThat(errors)
        .endsWith(Errors.COORDINATOR_LOAD_IN_PROGRESS, Errors.COORDINATOR_LOAD_IN_PROGRESS);
  }

  @Test
  @ExpectedToFail(
      value = "synchronous-rewind-matched-as-retry: the rewind equals the retry",
      withExceptions = AssertionError.class)
  void rewindBeforeTheRetryOfAnEqualCommitIsStoredOrFails() {
    Pipeline pipeline = new Pipeline(/* isMember= */ true);
    pipeline.sendConflictingCommit(1);
    pipeline.writeOffset(3);
    pipeline.commitTransaction();

    pipeline.sendCommits(1);

    long expectedOffset = awaitLastError() == Errors.NONE ? 2 : 3;
    assertThat(fetchOffset(pipeline.client)).isEqualTo(expectedOffset);
  }

  @Test
  @ExpectedToFail(
      value = "synchronous-rewind-matched-as-retry: the rewind equals the retry",
      withExceptions = AssertionError.class)
  void rewindAfterARetryAndATransactionIsRefusedWhileAnEqualRetryIsDue() {
    Pipeline pipeline = new Pipeline(/* isMember= */ true);
    pipeline.writeOffset(1);
    pipeline.commitTransaction();
    pipeline.sendCommits(2);
    assertThat(awaitLastError()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    pipeline.sendCommits(1);
    scenario.runFor(Duration.ofMillis(20));
    pipeline.writeOffset(3);
    pipeline.commitTransaction();

    pipeline.sendCommits(1);

    assertThat(awaitLastError()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(fetchOffset(pipeline.client)).isEqualTo(3);
  }

  @Test
  void commitOfTheStoredOffsetSucceedsWhileAnotherPartitionsRetryIsDue() {
    Pipeline pipeline = new Pipeline(/* isMember= */ true);
    OffsetCommitRequestData other = pipeline.commit.duplicate();
    var secondTopic = KafkaRequests.createOffsetCommit(GROUP_ID, 6).topics().get(0);
    other.setTopics(List.of(other.topics().get(0), secondTopic.setName(Topics.PERMANENT.get(1))));
    pipeline.sendConflictingCommit(1);
    pipeline.sendCommits(1);
    scenario.runFor(Duration.ofMillis(20));
    pipeline.writeOffset(2);
    pipeline.commitTransaction();

    sendRequest(pipeline.socket, other);
    pipeline.sendCommits(1);
    awaitLastError();

    assertThat(errors).endsWith(Errors.COORDINATOR_LOAD_IN_PROGRESS, Errors.NONE);
  }

  @Test
  @ExpectedToFail(
      value = "stored-offset-commit-undone-by-earlier-retry: the rewind equals the retry",
      withExceptions = AssertionError.class)
  void rewindBetweenTheRetriesOfEqualCommitsIsAppliedOrFails() {
    Pipeline pipeline = new Pipeline(/* isMember= */ true);
    pipeline.writeOffset(1);
    pipeline.commitTransaction();
    pipeline.sendCommits(2);
    assertThat(awaitLastError()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    errors.clear();

    // The first retry, a commit of offset 6, the rewind, and the second retry.
    pipeline.sendCommits(1);
    scenario.runFor(Duration.ofMillis(10));
    pipeline.sendCommitOfOffset(6);
    scenario.runFor(Duration.ofMillis(10));
    pipeline.sendCommits(2);
    if (awaitLastError() != Errors.NONE) {
      pipeline.sendCommits(1);
      awaitLastError();
    }

    Errors rewindError = errors.get(2);
    assertThat(fetchOffset(pipeline.client))
        .as("errors=%s", errors)
        .isEqualTo(rewindError == Errors.NONE ? 2 : 6);
  }

  @Test
  void librdkafkasHeartbeatIntervalExceedsTheLongestWaitOfACommit() {
    Pipeline pipeline = new Pipeline(/* isMember= */ false);
    sendRequest(
        pipeline.socket,
        new ConsumerGroupHeartbeatRequestData()
            .setGroupId(GROUP_ID)
            .setMemberId("member")
            .setRebalanceTimeoutMs(60_000)
            .setSubscribedTopicNames(List.of(Topics.PERMANENT.get(0)))
            .setTopicPartitions(List.of()));

    assertThat(awaitLastError()).isEqualTo(Errors.NONE);
    assertThat(heartbeatIntervalMillis).isGreaterThan(2_500);
  }

  /** A transactional producer, and a librdkafka consumer whose commits all have offset 2. */
  private final class Pipeline {
    private final BlockingKafkaClient client =
        new BlockingKafkaClient(scenario, /* isJava= */ true);
    private final OffsetCommitRequestData commit;
    private final InitProducerIdResponseData producer;
    private final SimulatedSocket socket;

    Pipeline(boolean isMember) {
      commitOffset(client);
      commit =
          isMember ? createMemberCommit(client) : KafkaRequests.createOffsetCommit(GROUP_ID, 2);
      producer = client.initializeProducer("id");
      socket = connectToCoordinator("librdkafka");
    }

    void sendCommits(int commitCount) {
      for (int index = 0; index < commitCount; index++) {
        sendRequest(socket, commit);
      }
    }

    void sendCommitOfOffset(long offset) {
      OffsetCommitRequestData request = commit.duplicate();
      request.topics().get(0).partitions().get(0).setCommittedOffset(offset);
      sendRequest(socket, request);
    }

    void sendConflictingCommit(long transactionOffset) {
      writeOffset(transactionOffset);
      commitTransaction();
      sendCommits(1);
      assertThat(awaitLastError()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    }

    /** Retries twice, as librdkafka does. {@code errors} keeps the last round's responses. */
    void retryRefusedCommits() {
      awaitLastError();
      for (int round = 0; round < 2; round++) {
        int refusalCount = Collections.frequency(errors, Errors.COORDINATOR_LOAD_IN_PROGRESS);
        if (refusalCount > 0) {
          errors.clear();
          sendCommits(refusalCount);
          awaitLastError();
        }
      }
    }

    void writeOffset(long offset) {
      sendTransactionalOffset(client, producer, offset);
    }

    void commitTransaction() {
      assertThat(client.endTransaction("id", producer, /* isCommit= */ true))
          .isEqualTo(Errors.NONE);
      producer.setProducerEpoch((short) (producer.producerEpoch() + 1));
    }
  }

  @Override
  public void onFrame(ByteBuffer frame) {
    AbstractResponse response = AbstractResponse.parseResponse(frame, pendingHeaders.remove());
    if (response.data() instanceof ConsumerGroupHeartbeatResponseData heartbeat) {
      heartbeatIntervalMillis = heartbeat.heartbeatIntervalMs();
    }
    errors.add(KafkaRequests.getError(response));
  }

  @Override
  public void onClose() {}

  private Errors awaitLastError() {
    scenario.waitUntil(Duration.ofSeconds(10), pendingHeaders::isEmpty);
    return errors.get(errors.size() - 1);
  }

  private SimulatedSocket connectToCoordinator(String softwareName) {
    int groupId = OffsetsTopic.findPartition(scenario.cluster.getMetadata(), GROUP_ID);
    SimulatedSocket socket =
        SimulatedSocket.openSocket(
            scenario.context.simulator,
            scenario.context.simulator.startProcess("pipelining", 1),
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

  /** Joins the group, and returns the member's commit of offset 2. */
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

  private static void sendTransactionalOffset(
      BlockingKafkaClient client, InitProducerIdResponseData producer, long offset) {
    var topic =
        new TxnOffsetCommitRequestTopic()
            .setName(Topics.PERMANENT.get(0))
            .setPartitions(
                List.of(new TxnOffsetCommitRequestPartition().setCommittedOffset(offset)));
    client.callCoordinator(
        CoordinatorType.GROUP,
        GROUP_ID,
        new TxnOffsetCommitRequestData()
            .setGroupId(GROUP_ID)
            .setTransactionalId("id")
            .setProducerId(producer.producerId())
            .setProducerEpoch(producer.producerEpoch())
            .setTopics(List.of(topic)));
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
