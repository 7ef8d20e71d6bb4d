package io.verdict.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.metadata.OffsetsTopic;
import io.verdict.testkit.simulator.SimulatedSocket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  @ExpectedToFail(
      value = "frequent-commits-block-other-client: each 500 ms wait sees another change",
      withExceptions = AssertionError.class)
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

  @Override
  public void onFrame(ByteBuffer frame) {
    errors.add(
        KafkaRequests.getError(AbstractResponse.parseResponse(frame, pendingHeaders.remove())));
  }

  @Override
  public void onClose() {}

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

  private static void commitOffset(BlockingKafkaClient client) {
    AbstractResponse response =
        client.callCoordinator(
            CoordinatorType.GROUP, GROUP_ID, KafkaRequests.createOffsetCommit(GROUP_ID, 0));
    assertThat(KafkaRequests.getError(response)).isEqualTo(Errors.NONE);
  }
}
