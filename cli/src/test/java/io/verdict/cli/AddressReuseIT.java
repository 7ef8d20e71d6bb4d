package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Clients that mean broker 2 reach controller 1, as if it had taken over the broker's address. */
class AddressReuseIT {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = TestCluster.startCluster(1, 1);
    assertThat(
            cluster
                .runClientCommand(
                    "topic", "create", "orders", "--partitions=1", "--replication-factor=1")
                .exitCode())
        .isZero();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void tellsAClientThatNamesAnotherNodeToBootstrapAgain() throws IOException {
    try (RawKafkaClient client = connectToController()) {
      String clusterId =
          client
              .exchangeRequest(
                  new DescribeClusterRequestData(), 0, DescribeClusterResponseData.class)
              .clusterId();

      assertThat(checkDestination(client, clusterId, 1)).isEqualTo(Errors.NONE);
      assertThat(checkDestination(client, null, -1)).isEqualTo(Errors.NONE);
      assertThat(checkDestination(client, clusterId, 2)).isEqualTo(Errors.REBOOTSTRAP_REQUIRED);
      assertThat(checkDestination(client, "other", 1)).isEqualTo(Errors.REBOOTSTRAP_REQUIRED);
      assertThat(checkDestination(client, null, 1)).isEqualTo(Errors.INVALID_REQUEST);
    }
  }

  @Test
  void disconnectsAClientThatKeepsAskingForAnotherNodesPartition() throws IOException {
    try (RawKafkaClient client = connectToController()) {
      await().until(() -> listOffsets(client), Errors.NOT_LEADER_OR_FOLLOWER::equals);

      await().atMost(Duration.ofMinutes(1)).until(() -> isDisconnected(client));
    }
  }

  private static RawKafkaClient connectToController() throws IOException {
    var address = cluster.processes().getNode(1).config().listener();
    return new RawKafkaClient(new Socket(address.host(), address.port()));
  }

  private static Errors checkDestination(RawKafkaClient client, String clusterId, int nodeId)
      throws IOException {
    var request = new ApiVersionsRequestData().setClusterId(clusterId).setNodeId(nodeId);
    return Errors.forCode(
        client.exchangeRequest(request, 5, ApiVersionsResponseData.class).errorCode());
  }

  private static boolean isDisconnected(RawKafkaClient client) {
    try {
      listOffsets(client);
      return false;
    } catch (IOException disconnection) {
      return true;
    }
  }

  private static Errors listOffsets(RawKafkaClient client) throws IOException {
    var topic =
        new ListOffsetsTopic()
            .setName("orders")
            .setPartitions(List.of(new ListOffsetsPartition().setTimestamp(-1)));
    var request = new ListOffsetsRequestData().setReplicaId(-1).setTopics(List.of(topic));
    return Errors.forCode(
        client
            .exchangeRequest(request, 4, ListOffsetsResponseData.class)
            .topics()
            .get(0)
            .partitions()
            .get(0)
            .errorCode());
  }
}
