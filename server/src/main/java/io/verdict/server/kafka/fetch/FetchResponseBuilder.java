package io.verdict.server.kafka.fetch;

import io.verdict.protocol.message.TraceMessage.Stage;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.trace.Tracer;
import io.verdict.server.kafka.common.Leadership;
import io.verdict.server.kafka.connection.BatchList;
import io.verdict.server.kafka.connection.PartitionKey;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.NodeEndpoint;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;

/** Collects the partitions of one Fetch response, by topic. */
final class FetchResponseBuilder {
  private static final int FIRST_VERSION_WITH_LEADER_HINT = 16;

  private final ClusterMetadata metadata;
  private final short version;
  private final FetchResponseData response;
  private final Map<PartitionKey, FetchableTopicResponse> topics = new HashMap<>();

  FetchResponseBuilder(ClusterMetadata metadata, short version, int sessionId) {
    this.metadata = metadata;
    this.version = version;
    this.response = new FetchResponseData().setSessionId(sessionId);
  }

  /**
   * The high watermark is the last stable offset too, so that a consumer of either isolation level
   * reaches it.
   */
  void addPartition(SessionPartition partition, BatchList records, Errors error) {
    Tracer.recordOffset(Stage.FETCHED, partition.groupId, partition.bufferOffset);
    // The last stable offset can drop at a failover, and a consumer's lag must not be negative.
    long endOffset =
        error == Errors.NONE ? Math.max(partition.lastStableOffset, partition.bufferOffset) : -1;
    PartitionData data =
        new PartitionData()
            .setPartitionIndex(partition.key.index())
            .setErrorCode(error.code())
            .setHighWatermark(endOffset)
            .setLastStableOffset(endOffset)
            .setLogStartOffset(partition.logStartOffset)
            .setRecords(records);
    Leadership.Hint hint = Leadership.findHint(metadata, partition.groupId, error);
    if (hint != null
        && hint.leaderEpoch() > partition.expectedLeaderEpoch
        && version >= FIRST_VERSION_WITH_LEADER_HINT) {
      addLeaderHint(data, hint);
    }
    PartitionKey topicKey = partition.key.getTopicKey();
    FetchableTopicResponse topic = topics.get(topicKey);
    (topic != null ? topic : addTopic(topicKey)).partitions().add(data);
  }

  FetchResponseData getResponse() {
    return response;
  }

  private FetchableTopicResponse addTopic(PartitionKey key) {
    FetchableTopicResponse topic =
        new FetchableTopicResponse().setTopic(key.topicName()).setTopicId(key.topicId());
    response.responses().add(topic);
    topics.put(key, topic);
    return topic;
  }

  private void addLeaderHint(PartitionData data, Leadership.Hint hint) {
    BrokerMetadata leader = hint.broker();
    data.currentLeader().setLeaderId(leader.nodeId()).setLeaderEpoch(hint.leaderEpoch());
    if (response.nodeEndpoints().find(leader.nodeId()) == null) {
      response
          .nodeEndpoints()
          .add(
              new NodeEndpoint()
                  .setNodeId(leader.nodeId())
                  .setHost(leader.address().host())
                  .setPort(leader.address().port())
                  .setRack(leader.rack()));
    }
  }
}
