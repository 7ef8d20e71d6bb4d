package io.verdict.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.server.kafka.connection.KafkaConnection;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.Test;

/** A session on loop 0 fetches a partition of another loop, which stalls. */
class StalledLoopFetchTest extends UnboundedKafkaTransport {
  private static final String TOPIC = Topics.PERMANENT.get(0);

  private final Scenario scenario = Scenario.startCluster(3, 6, 12);
  private int groupId;
  private KafkaConnection connection;
  private ByteBuffer response;

  /** No broker leaves the service in the metadata change that moves the partition. */
  @Test
  void reportsAMoveLongAfterTheBrokerWasDemoted() {
    scenario.runFor(ofSeconds(4));
    groupId =
        Arrays.stream(scenario.cluster.getMetadata().getTopic(TOPIC).groupIds())
            .filter(id -> scenario.cluster.findLeader(id).findLoop(id).context().loopIndex() > 0)
            .findFirst()
            .orElseThrow();
    SimulatedNode leader = scenario.cluster.findLeader(groupId);
    List<SimulatedNode> followers =
        scenario.cluster.brokers.stream()
            .filter(node -> !node.equals(leader) && node.findPartition(groupId) != null)
            .toList();
    var sessionLoop = leader.getProcess().getLoops().get(0);
    sessionLoop.execute(() -> connection = leader.getKafkaNode().openConnection(0, this));
    scenario.waitUntil(ofSeconds(1), () -> connection != null);
    assertThat(fetchErrors(1)).containsOnlyKeys(Errors.NONE);

    leader.getProcess().stallLoop(leader.findLoop(groupId).context().loopIndex(), ofSeconds(100));
    followers.forEach(SimulatedNode::killProcess);
    fetchErrors(50);
    assertThat(getPartition().leaderId()).isEqualTo(leader.getNodeId());
    followers.forEach(SimulatedNode::startProcess);
    for (int count = 0; count < 300 && getPartition().leaderId() == leader.getNodeId(); count++) {
      fetchErrors(1);
    }

    assertThat(getPartition().leaderId()).isNotEqualTo(leader.getNodeId());
    assertThat(fetchErrors(3)).containsKey(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  private PartitionMetadata getPartition() {
    return scenario.cluster.getMetadata().getPartition(groupId);
  }

  /** Returns the errors of the last of {@code fetchCount} fetches. */
  private Map<Errors, Integer> fetchErrors(int fetchCount) {
    var data = new FetchRequest.PartitionData(Uuid.ZERO_UUID, 0, -1, 1 << 20, Optional.empty());
    var partitions = Map.of(new TopicPartition(TOPIC, getPartition().partitionIndex()), data);
    FetchRequest request = FetchRequest.Builder.forConsumer((short) 12, 100, 1, partitions).build();
    RequestHeader header = new RequestHeader(request.apiKey(), request.version(), "test", 1);
    for (int count = 0; count < fetchCount; count++) {
      response = null;
      ByteBuffer frame = request.serializeWithHeader(header);
      connection.loop.getEventLoop().execute(() -> connection.receiveRequest(frame));
      scenario.waitUntil(ofSeconds(1), () -> response != null);
    }
    return AbstractResponse.parseResponse(response, header).errorCounts();
  }

  @Override
  public void sendResponse(ByteBuffer bytes) {
    response = bytes;
  }

  @Override
  public void close() {
    throw new AssertionError("The broker closed the connection");
  }
}
