package io.verdict.server.kafka.admin;

import io.verdict.protocol.metadata.TopicConfig;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.server.kafka.connection.ApiHandler;
import io.verdict.server.kafka.connection.KafkaLoop;
import io.verdict.server.kafka.connection.KafkaRequest;
import io.verdict.server.kafka.metadata.MetadataHandler;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigType;

/** Describes the settings of topics. A broker has none that Kafka's names would describe. */
final class DescribeConfigsHandler implements ApiHandler<DescribeConfigsRequestData> {
  private final KafkaLoop loop;

  DescribeConfigsHandler(KafkaLoop loop) {
    this.loop = loop;
  }

  @Override
  public void handleRequest(KafkaRequest request, DescribeConfigsRequestData data) {
    // Repeating a resource must not multiply the response. Strings resist hash collisions.
    Set<String> seenResources = new HashSet<>();
    request.sendResponse(
        new DescribeConfigsResponseData()
            .setResults(
                data.resources().stream()
                    .filter(resource -> seenResources.add(resource.toString()))
                    .map(this::describeResource)
                    .collect(Collectors.toCollection(ArrayList::new))));
  }

  private DescribeConfigsResult describeResource(DescribeConfigsResource resource) {
    DescribeConfigsResult result =
        new DescribeConfigsResult()
            .setResourceType(resource.resourceType())
            .setResourceName(resource.resourceName())
            .setErrorMessage(null);
    ConfigResource.Type type = ConfigResource.Type.forId(resource.resourceType());
    if (type == ConfigResource.Type.BROKER) {
      return result;
    }
    if (type != ConfigResource.Type.TOPIC) {
      return result
          .setErrorCode(Errors.INVALID_REQUEST.code())
          .setErrorMessage("Resources of type " + type + " have no settings");
    }
    TopicMetadata topic = loop.getMetadata().getTopic(resource.resourceName());
    if (topic == null) {
      return result.setErrorCode(
          MetadataHandler.getAbsentTopicError(resource.resourceName()).code());
    }
    List<String> keys = resource.configurationKeys();
    return result.setConfigs(
        describeConfigs(topic.configs(), FixedTopicSettings.forTopic(loop.getMetadata(), topic))
            .stream()
            .filter(config -> keys == null || keys.isEmpty() || keys.contains(config.name()))
            .toList());
  }

  /** Returns every setting of a topic with the valid, normalized {@code overrides}. */
  static List<DescribeConfigsResourceResult> describeConfigs(
      Map<String, String> overrides, FixedTopicSettings fixedSettings) {
    Map<String, String> values = TopicConfig.parse(overrides).toMap();
    values.putAll(fixedSettings.getValues());
    List<DescribeConfigsResourceResult> configs = new ArrayList<>();
    values.forEach(
        (name, value) -> {
          ConfigSource source =
              overrides.containsKey(name) ? ConfigSource.TOPIC_CONFIG : ConfigSource.DEFAULT_CONFIG;
          configs.add(
              new DescribeConfigsResourceResult()
                  .setName(name)
                  .setValue(value)
                  .setConfigSource(source.id())
                  .setConfigType(getConfigType(name).id())
                  .setDocumentation(null));
        });
    return configs;
  }

  private static ConfigType getConfigType(String name) {
    return switch (name) {
      case "cleanup.policy" -> ConfigType.LIST;
      case "compression.type", "message.timestamp.type" -> ConfigType.STRING;
      case "max.message.bytes", "min.insync.replicas", "segment.bytes" -> ConfigType.INT;
      case "min.cleanable.dirty.ratio" -> ConfigType.DOUBLE;
      case "unclean.leader.election.enable" -> ConfigType.BOOLEAN;
      default -> ConfigType.LONG;
    };
  }
}
