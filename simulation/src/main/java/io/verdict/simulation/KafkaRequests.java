package io.verdict.simulation;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterConfigsResource;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterableConfig;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.common.requests.ProduceResponse;
import org.jspecify.annotations.Nullable;

/** Builds the Kafka requests of the simulated clients. */
final class KafkaRequests {
  private static final int TIMEOUT_MILLIS = 30_000;

  private KafkaRequests() {}

  /** Returns the last version that names topics instead of using their ids. */
  static short getVersion(ApiKeys apiKey, boolean usesProtocolV1) {
    return switch (apiKey) {
      case PRODUCE -> (short) (usesProtocolV1 ? 10 : 12);
      case INIT_PRODUCER_ID -> (short) (usesProtocolV1 ? 4 : 5);
      case END_TXN -> (short) (usesProtocolV1 ? 1 : 5);
      case TXN_OFFSET_COMMIT -> (short) (usesProtocolV1 ? 3 : 5);
      case FETCH, METADATA -> 12;
      case OFFSET_COMMIT, OFFSET_FETCH, JOIN_GROUP -> 9;
      case CREATE_TOPICS, DELETE_TOPICS -> 5;
      case API_VERSIONS, FIND_COORDINATOR, HEARTBEAT, LIST_OFFSETS -> 4;
      default -> apiKey.oldestVersion();
    };
  }

  static Errors getError(AbstractResponse response) {
    return response.errorCounts().keySet().stream()
        .filter(error -> error != Errors.NONE)
        .min(Comparator.naturalOrder())
        .orElse(Errors.NONE);
  }

  static ProduceRequestData createProduce(
      @Nullable String transactionalId, TopicPartition partition, MemoryRecords batch) {
    ProduceRequestData request =
        new ProduceRequestData()
            .setTransactionalId(transactionalId)
            .setAcks((short) -1)
            .setTimeoutMs(TIMEOUT_MILLIS);
    request
        .topicData()
        .add(
            new TopicProduceData()
                .setName(partition.topic())
                .setPartitionData(
                    List.of(
                        new PartitionProduceData()
                            .setIndex(partition.partition())
                            .setRecords(batch))));
    return request;
  }

  static long getBaseOffset(@Nullable AbstractResponse response) {
    return ((ProduceResponse) requireNonNull(response))
        .data()
        .responses()
        .iterator()
        .next()
        .partitionResponses()
        .get(0)
        .baseOffset();
  }

  static CreateTopicsRequestData createTopicCreation(String topic) {
    CreateTopicsRequestData request = new CreateTopicsRequestData().setTimeoutMs(TIMEOUT_MILLIS);
    request
        .topics()
        .add(
            new CreatableTopic()
                .setName(topic)
                .setNumPartitions(1)
                .setReplicationFactor((short) SimulatedCluster.REPLICATION_FACTOR));
    return request;
  }

  static DeleteTopicsRequestData createTopicDeletion(String topic) {
    return new DeleteTopicsRequestData().setTopicNames(List.of(topic)).setTimeoutMs(TIMEOUT_MILLIS);
  }

  static IncrementalAlterConfigsRequestData createConfigChange(
      String topic, String key, String value) {
    AlterConfigsResource resource =
        new AlterConfigsResource()
            .setResourceType(ConfigResource.Type.TOPIC.id())
            .setResourceName(topic);
    resource.configs().add(new AlterableConfig().setName(key).setValue(value));
    IncrementalAlterConfigsRequestData request = new IncrementalAlterConfigsRequestData();
    request.resources().add(resource);
    return request;
  }

  /** Commits for partition 0 of the first permanent topic, without a membership. */
  static OffsetCommitRequestData createOffsetCommit(String groupId, long offset) {
    return new OffsetCommitRequestData()
        .setGroupId(groupId)
        .setTopics(
            List.of(
                new OffsetCommitRequestTopic()
                    .setName(Topics.PERMANENT.get(0))
                    .setPartitions(
                        List.of(new OffsetCommitRequestPartition().setCommittedOffset(offset)))));
  }

  static OffsetFetchRequestData createOffsetFetch(String groupId) {
    return new OffsetFetchRequestData()
        .setGroups(List.of(new OffsetFetchRequestGroup().setGroupId(groupId).setTopics(null)));
  }

  /** Returns -1 if the group has no offset. */
  static long getCommittedOffset(@Nullable AbstractResponse response) {
    var topics = ((OffsetFetchResponse) requireNonNull(response)).data().groups().get(0).topics();
    return topics.isEmpty() ? -1 : topics.get(0).partitions().get(0).committedOffset();
  }
}
