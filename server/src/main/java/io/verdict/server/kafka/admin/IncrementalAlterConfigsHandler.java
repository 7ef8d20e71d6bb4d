package io.verdict.server.kafka.admin;

import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.TopicConfig;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.server.kafka.common.PendingResponse;
import io.verdict.server.kafka.connection.ApiHandler;
import io.verdict.server.kafka.connection.KafkaLoop;
import io.verdict.server.kafka.connection.KafkaRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterConfigsResource;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterableConfig;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData.AlterConfigsResourceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;

/** Sets and resets the settings of topics. */
final class IncrementalAlterConfigsHandler
    implements ApiHandler<IncrementalAlterConfigsRequestData> {
  private final KafkaLoop loop;

  IncrementalAlterConfigsHandler(KafkaLoop loop) {
    this.loop = loop;
  }

  @Override
  public void handleRequest(KafkaRequest request, IncrementalAlterConfigsRequestData data) {
    IncrementalAlterConfigsResponseData response = new IncrementalAlterConfigsResponseData();
    AdminForwarder forwarder = new AdminForwarder(request);
    PendingResponse pending = new PendingResponse(() -> request.sendResponse(response));
    for (AlterConfigsResource resource : data.resources()) {
      AlterConfigsResourceResponse result =
          new AlterConfigsResourceResponse()
              .setResourceType(resource.resourceType())
              .setResourceName(resource.resourceName());
      response.responses().add(result);
      alterResource(
          forwarder,
          resource,
          data.validateOnly(),
          pending.addPart(
              error -> result.setErrorCode(error.error().code()).setErrorMessage(error.message())));
    }
    pending.completePart();
  }

  private void alterResource(
      AdminForwarder forwarder,
      AlterConfigsResource resource,
      boolean validateOnly,
      Consumer<ApiError> callback) {
    ApiError refusal =
        resource.resourceType() == ConfigResource.Type.TOPIC.id()
            ? AdminForwarder.refuseInternalTopic(resource.resourceName())
            : new ApiError(Errors.INVALID_REQUEST, "Only the settings of topics can be changed");
    Map<String, String> configs = new LinkedHashMap<>();
    List<String> removedKeys = new ArrayList<>();
    Set<String> names = new HashSet<>();
    for (AlterableConfig config : resource.configs()) {
      if (!names.add(config.name())) {
        refusal = new ApiError(Errors.INVALID_CONFIG, "'" + config.name() + "' is given twice");
      } else if (config.configOperation() == OpType.DELETE.id()) {
        removedKeys.add(config.name());
      } else if (config.configOperation() == OpType.SET.id() && config.value() != null) {
        configs.put(config.name(), config.value());
      } else {
        refusal =
            new ApiError(
                Errors.INVALID_CONFIG, "'" + config.name() + "' must be set to a value or deleted");
      }
    }
    // MirrorMaker deletes every setting that its source topic does not override.
    removedKeys.removeIf(key -> !TopicConfig.isSupportedKey(key));
    ClusterMetadata metadata = loop.getMetadata();
    TopicMetadata topic = metadata.getTopic(resource.resourceName());
    if (refusal == null && topic != null) {
      try {
        configs = FixedTopicSettings.forTopic(metadata, topic).removeSettings(configs);
      } catch (IllegalArgumentException e) {
        refusal = new ApiError(Errors.INVALID_CONFIG, e.getMessage());
      }
    }
    if (refusal != null) {
      callback.accept(refusal);
    } else {
      forwarder.sendOperation(
          new AdminOperation.ConfigureTopic(resource.resourceName(), configs, removedKeys),
          validateOnly,
          AdminForwarder.DEFAULT_TIMEOUT_MILLIS,
          callback);
    }
  }
}
