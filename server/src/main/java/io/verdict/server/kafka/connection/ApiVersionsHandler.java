package io.verdict.server.kafka.connection;

import io.verdict.protocol.net.NodeIdentity;
import io.verdict.server.kafka.common.KafkaTypes;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.message.ApiVersionsResponseData.FinalizedFeatureKey;
import org.apache.kafka.common.message.ApiVersionsResponseData.SupportedFeatureKey;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** Advertises exactly the registered handlers. */
final class ApiVersionsHandler implements ApiHandler<ApiVersionsRequestData> {
  /** A producer uses transaction protocol V2 only if this feature is finalized at level 2. */
  private static final String TRANSACTION_FEATURE = "transaction.version";

  private static final short TRANSACTION_VERSION = 2;

  private final KafkaLoop loop;

  ApiVersionsHandler(KafkaLoop loop) {
    this.loop = loop;
  }

  @Override
  public void handleRequest(KafkaRequest request, ApiVersionsRequestData data) {
    Errors destinationError = checkDestination(data);
    if (destinationError != Errors.NONE) {
      request.sendResponse(new ApiVersionsResponseData().setErrorCode(destinationError.code()));
      return;
    }
    request
        .getConnection()
        .setLibrary(
            ClientLibrary.identifyLibrary(
                request.getVersion(), data.clientSoftwareName(), data.clientSoftwareVersion()));
    ApiVersionsResponseData response = createResponse().setFinalizedFeaturesEpoch(0);
    response
        .supportedFeatures()
        .add(
            new SupportedFeatureKey()
                .setName(TRANSACTION_FEATURE)
                .setMinVersion(TRANSACTION_VERSION)
                .setMaxVersion(TRANSACTION_VERSION));
    response
        .finalizedFeatures()
        .add(
            new FinalizedFeatureKey()
                .setName(TRANSACTION_FEATURE)
                .setMinVersionLevel(TRANSACTION_VERSION)
                .setMaxVersionLevel(TRANSACTION_VERSION));
    request.sendResponse(response);
  }

  /**
   * Answers a later version in the format of version 0, so that the client can downgrade. If other
   * APIs were listed, franz-go would not ask again, and so would miss the features.
   */
  void refuseVersion(KafkaRequest request) {
    ApiVersionsResponseData response =
        createResponse().setErrorCode(Errors.UNSUPPORTED_VERSION.code());
    response.apiKeys().removeIf(api -> api.apiKey() != ApiKeys.API_VERSIONS.id);
    request.sendResponse(response, (short) 0);
  }

  /** Tells a client that this node has taken over the address of the intended one (KIP-1242). */
  private Errors checkDestination(ApiVersionsRequestData data) {
    if ((data.clusterId() == null) != (data.nodeId() == NodeIdentity.NO_NODE)) {
      return Errors.INVALID_REQUEST;
    }
    NodeIdentity identity = loop.getContext().identity();
    return data.clusterId() == null
            || (data.nodeId() == identity.nodeId()
                && data.clusterId().equals(KafkaTypes.toKafkaUuid(identity.clusterId()).toString()))
        ? Errors.NONE
        : Errors.REBOOTSTRAP_REQUIRED;
  }

  private ApiVersionsResponseData createResponse() {
    ApiVersionsResponseData response = new ApiVersionsResponseData();
    for (KafkaLoop.Api api : loop.getApis()) {
      // Older librdkafka compresses only if Produce version 0 is listed; Kafka lists it too.
      short minVersion = api.key() == ApiKeys.PRODUCE ? 0 : api.minVersion();
      response
          .apiKeys()
          .add(
              new ApiVersion()
                  .setApiKey(api.key().id)
                  .setMinVersion(minVersion)
                  .setMaxVersion(api.maxVersion()));
    }
    return response;
  }
}
