package io.verdict.server.kafka.metadata;

import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.server.kafka.connection.ApiHandler;
import io.verdict.server.kafka.connection.AuthorizedOperations;
import io.verdict.server.kafka.connection.KafkaLoop;
import io.verdict.server.kafka.connection.KafkaRequest;
import org.apache.kafka.clients.admin.EndpointType;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.DescribeClusterResponseData.DescribeClusterBroker;
import org.apache.kafka.common.protocol.Errors;

/** Describes the brokers. One that is down counts as fenced. */
final class DescribeClusterHandler implements ApiHandler<DescribeClusterRequestData> {
  private final KafkaLoop loop;

  DescribeClusterHandler(KafkaLoop loop) {
    this.loop = loop;
  }

  @Override
  public void handleRequest(KafkaRequest request, DescribeClusterRequestData data) {
    DescribeClusterResponseData response = new DescribeClusterResponseData();
    if (data.endpointType() != EndpointType.BROKER.id()) {
      request.sendResponse(
          response
              .setErrorCode(Errors.MISMATCHED_ENDPOINT_TYPE.code())
              .setErrorMessage("Use bootstrap.servers, which may name controllers too"));
      return;
    }
    response
        .setClusterId(MetadataHandler.getClusterId(loop))
        .setControllerId(MetadataHandler.selectAdminBroker(loop));
    if (data.includeClusterAuthorizedOperations()) {
      response.setClusterAuthorizedOperations(AuthorizedOperations.encodeForCluster(request));
    }
    for (BrokerMetadata broker : loop.getMetadata().getBrokers()) {
      if (broker.alive() || data.includeFencedBrokers()) {
        response
            .brokers()
            .add(
                new DescribeClusterBroker()
                    .setBrokerId(broker.nodeId())
                    .setHost(broker.address().host())
                    .setPort(broker.address().port())
                    .setRack(broker.rack())
                    .setIsFenced(!broker.alive()));
      }
    }
    request.sendResponse(response);
  }
}
