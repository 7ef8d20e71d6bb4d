package io.verdict.server.kafka;

import io.verdict.protocol.metadata.TopicConfig;
import io.verdict.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
    request.sendResponse(
        new DescribeConfigsResponseData()
            .setResults(data.resources().stream().map(this::describeResource).toList()));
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
      return result.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
    }
    List<String> keys = resource.configurationKeys();
    return result.setConfigs(
        describeConfigs(topic.configs()).stream()
            .filter(config -> keys == null || keys.isEmpty() || keys.contains(config.name()))
            .toList());
  }

  /** Returns every setting of a topic with the valid, normalized {@code overrides}. */
  static List<DescribeConfigsResourceResult> describeConfigs(Map<String, String> overrides) {
    List<DescribeConfigsResourceResult> configs = new ArrayList<>();
    TopicConfig.parse(overrides)
        .toMap()
        .forEach(
            (name, value) -> {
              ConfigSource source =
                  overrides.containsKey(name)
                      ? ConfigSource.TOPIC_CONFIG
                      : ConfigSource.DEFAULT_CONFIG;
              ConfigType type = name.equals("cleanup.policy") ? ConfigType.LIST : ConfigType.LONG;
              configs.add(
                  new DescribeConfigsResourceResult()
                      .setName(name)
                      .setValue(value)
                      .setConfigSource(source.id())
                      .setConfigType(type.id())
                      .setDocumentation(null));
            });
    return configs;
  }
}
