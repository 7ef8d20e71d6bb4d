package io.verdict.server.kafka.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.junit.jupiter.api.Test;

class MisdirectionDetectorTest {
  private final MisdirectionDetector detector = new MisdirectionDetector();
  private long nowNanos;
  private short version = 4;

  @Test
  void detectsRefusalsBetweenMetadataRefreshes() {
    assertThat(
            countRoundsUntilDetection(
                new MetadataResponseData(), createFetch(Errors.NOT_LEADER_OR_FOLLOWER)))
        .isEqualTo(30);
  }

  @Test
  void detectsRefusalsOfAGroup() {
    assertThat(
            countRoundsUntilDetection(
                new HeartbeatResponseData().setErrorCode(Errors.NOT_COORDINATOR.code())))
        .isEqualTo(30);
  }

  @Test
  void keepsAConnectionThatServesAnotherPartition() {
    assertThat(countRoundsUntilDetection(createFetch(Errors.NOT_LEADER_OR_FOLLOWER, Errors.NONE)))
        .isNegative();
  }

  @Test
  void detectsRefusalsOfASmallProduceRequest() {
    assertThat(countRoundsUntilDetection(createProduceRefusal(10))).isEqualTo(30);
  }

  @Test
  void detectsRefusalsOfALargeProduceRequest() {
    assertThat(countRoundsUntilDetection(createProduceRefusal(200))).isEqualTo(30);
  }

  @Test
  void detectsRefusalsWithTaggedFields() {
    version = ApiKeys.FETCH.latestVersion();
    FetchResponseData response = createFetch(Errors.NOT_LEADER_OR_FOLLOWER);
    response.responses().get(0).partitions().get(0).currentLeader().setLeaderId(2);
    response.nodeEndpoints().add(new FetchResponseData.NodeEndpoint().setNodeId(2));

    assertThat(countRoundsUntilDetection(response)).isEqualTo(30);
  }

  /** Sends {@code responses} every 100 ms for a minute. Returns -1 without a detection. */
  private int countRoundsUntilDetection(ApiMessage... responses) {
    return IntStream.range(0, 600).filter(round -> sendRound(responses)).findFirst().orElse(-1);
  }

  private boolean sendRound(ApiMessage... responses) {
    nowNanos += MILLISECONDS.toNanos(100);
    boolean isDetected = false;
    for (ApiMessage response : responses) {
      RequestHeader request = new RequestHeader(ApiKeys.forId(response.apiKey()), version, "", 1);
      ResponseHeader header = request.toResponseHeader();
      isDetected |=
          detector.recordResponse(
              request,
              RequestUtils.serialize(header.data(), header.headerVersion(), response, version),
              nowNanos);
    }
    return isDetected;
  }

  private static ProduceResponseData createProduceRefusal(int partitionCount) {
    var topic = new ProduceResponseData.TopicProduceResponse().setName("orders");
    for (int index = 0; index < partitionCount; index++) {
      topic
          .partitionResponses()
          .add(
              new ProduceResponseData.PartitionProduceResponse()
                  .setIndex(index)
                  .setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code()));
    }
    ProduceResponseData response = new ProduceResponseData();
    response.responses().add(topic);
    return response;
  }

  private static FetchResponseData createFetch(Errors... errors) {
    var topic = new FetchResponseData.FetchableTopicResponse().setTopic("orders");
    for (Errors error : errors) {
      topic
          .partitions()
          .add(
              new FetchResponseData.PartitionData()
                  .setPartitionIndex(topic.partitions().size())
                  .setErrorCode(error.code()));
    }
    FetchResponseData response = new FetchResponseData();
    response.responses().add(topic);
    return response;
  }
}
