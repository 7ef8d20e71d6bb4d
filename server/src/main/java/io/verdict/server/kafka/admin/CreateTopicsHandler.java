package io.verdict.server.kafka.admin;

import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.metadata.TopicConfig;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.server.kafka.common.KafkaTables;
import io.verdict.server.kafka.common.KafkaTypes;
import io.verdict.server.kafka.common.PendingResponse;
import io.verdict.server.kafka.connection.ApiHandler;
import io.verdict.server.kafka.connection.KafkaLoop;
import io.verdict.server.kafka.connection.KafkaRequest;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicConfigs;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.jspecify.annotations.Nullable;

/** Creates topics. The controller places their replicas. */
final class CreateTopicsHandler implements ApiHandler<CreateTopicsRequestData> {
  static final ApiError ASSIGNMENT_REFUSAL =
      new ApiError(
          Errors.INVALID_REPLICA_ASSIGNMENT,
          "A replica assignment is not supported here; reassign the partitions afterwards");

  private final KafkaLoop loop;

  CreateTopicsHandler(KafkaLoop loop) {
    this.loop = loop;
  }

  @Override
  public void handleRequest(KafkaRequest request, CreateTopicsRequestData data) {
    CreateTopicsResponseData response = new CreateTopicsResponseData();
    KafkaTables.reserveCapacity(response.topics(), data.topics().size());
    AdminForwarder forwarder = new AdminForwarder(request);
    PendingResponse pending = new PendingResponse(() -> request.sendResponse(response));
    for (CreatableTopic topic : data.topics()) {
      Map<String, String> configs = new LinkedHashMap<>();
      ApiError refusal = collectConfigs(topic, configs);
      Consumer<ApiError> callback =
          pending.addPart(error -> response.topics().add(createResult(topic, configs, error)));
      if (refusal != null) {
        callback.accept(refusal);
      } else {
        forwarder.sendOperation(
            new AdminOperation.CreateTopic(
                topic.name(), topic.numPartitions(), topic.replicationFactor(), configs),
            data.validateOnly(),
            data.timeoutMs(),
            callback);
      }
    }
    pending.completePart();
  }

  /** Fills {@code configs}, and returns why the topic is refused, or null. */
  private static @Nullable ApiError collectConfigs(
      CreatableTopic topic, Map<String, String> configs) {
    if (!topic.assignments().isEmpty()) {
      return ASSIGNMENT_REFUSAL;
    }
    Map<String, String> requested = new LinkedHashMap<>();
    for (CreatableTopicConfig config : topic.configs()) {
      if (config.value() == null || requested.put(config.name(), config.value()) != null) {
        return new ApiError(
            Errors.INVALID_CONFIG, "Topic setting '" + config.name() + "' is null or given twice");
      }
    }
    try {
      configs.putAll(getFixedSettings(topic).removeSettings(requested));
      TopicConfig.parse(configs);
    } catch (IllegalArgumentException e) {
      return new ApiError(Errors.INVALID_CONFIG, e.getMessage());
    }
    return AdminForwarder.refuseInternalTopic(topic.name());
  }

  private static FixedTopicSettings getFixedSettings(CreatableTopic topic) {
    return new FixedTopicSettings(
        topic.replicationFactor() > 0
            ? topic.replicationFactor()
            : TopicConfig.DEFAULT_REPLICATION_FACTOR);
  }

  private CreatableTopicResult createResult(
      CreatableTopic requested, Map<String, String> configs, ApiError error) {
    CreatableTopicResult result =
        new CreatableTopicResult()
            .setName(requested.name())
            .setErrorCode(error.error().code())
            .setErrorMessage(error.message());
    if (error.isFailure()) {
      return result;
    }
    result.setNumPartitions(requested.numPartitions());
    result.setReplicationFactor(requested.replicationFactor());
    TopicMetadata topic = loop.getMetadata().getTopic(requested.name());
    if (topic != null) {
      PartitionMetadata first =
          Objects.requireNonNull(loop.getMetadata().getPartition(topic.groupIds()[0]));
      result
          .setTopicId(KafkaTypes.toKafkaUuid(topic.topicId()))
          .setNumPartitions(topic.groupIds().length)
          .setReplicationFactor((short) first.targetNodeIds().length);
    }
    for (var config :
        DescribeConfigsHandler.describeConfigs(configs, getFixedSettings(requested))) {
      result
          .configs()
          .add(
              new CreatableTopicConfigs()
                  .setName(config.name())
                  .setValue(config.value())
                  .setConfigSource(config.configSource()));
    }
    return result;
  }
}
