package io.verdict.server.kafka.metadata;

import io.verdict.protocol.ThrottledLog;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.transaction.Limits;
import io.verdict.server.kafka.connection.ApiHandler;
import io.verdict.server.kafka.connection.ClientLibrary;
import io.verdict.server.kafka.connection.KafkaLoop;
import io.verdict.server.kafka.connection.KafkaRequest;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.FindCoordinatorResponseData.Coordinator;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;

/** Names the broker for a group or a transactional id. Any broker can serve the latter. */
public final class FindCoordinatorHandler implements ApiHandler<FindCoordinatorRequestData> {
  private static final int FIRST_BATCHED_VERSION = 4;
  private static final ThrottledLog REFUSALS = new ThrottledLog(FindCoordinatorHandler.class);

  private final KafkaLoop loop;

  FindCoordinatorHandler(KafkaLoop loop) {
    this.loop = loop;
  }

  @Override
  public void handleRequest(KafkaRequest request, FindCoordinatorRequestData data) {
    EmptyBrokerListMonitor.recordCoordinatorRequest(loop, request.getConnection());
    Reachability.answerRequest(
        loop,
        request,
        reachability -> request.sendResponse(createResponse(request, data, reachability)));
  }

  private FindCoordinatorResponseData createResponse(
      KafkaRequest request, FindCoordinatorRequestData data, Reachability reachability) {
    FindCoordinatorResponseData response = new FindCoordinatorResponseData();
    if (request.getVersion() >= FIRST_BATCHED_VERSION) {
      for (String key : data.coordinatorKeys()) {
        response.coordinators().add(findCoordinator(data.keyType(), key, reachability).setKey(key));
      }
    } else {

      Coordinator result =
          data.keyType() == CoordinatorType.TRANSACTION.id()
                  && !request.getConnection().isLibrdkafka()
              ? refuseProtocolV1(data.key())
              : findCoordinator(data.keyType(), data.key(), reachability);
      response
          .setErrorCode(result.errorCode())
          .setErrorMessage(result.errorMessage())
          .setNodeId(result.nodeId())
          .setHost(result.host())
          .setPort(result.port());
    }
    return response;
  }

  /** Only V1 clients ask without a batch. Some retry every other error code without end. */
  private static Coordinator refuseProtocolV1(String transactionalId) {
    REFUSALS.logEvent(
        () ->
            "Refused transactional.id '%.255s': %s"
                .formatted(transactionalId, ClientLibrary.V1_REFUSAL));
    return createError(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED, ClientLibrary.V1_REFUSAL);
  }

  private Coordinator findCoordinator(byte keyType, String key, Reachability reachability) {
    BrokerMetadata broker;
    if (keyType == CoordinatorType.GROUP.id()) {
      broker = loop.getMetadata().getBroker(loop.findGroupCoordinator(key));
    } else if (keyType != CoordinatorType.TRANSACTION.id()) {
      return createError(Errors.INVALID_REQUEST, "keyType=" + keyType + " is not supported");
    } else if (Limits.isValidKey(key)) {
      broker = loop.coordinators.selectBroker(key);
    } else {
      return createError(
          Errors.INVALID_REQUEST,
          "transactional.id must have 1 to " + Limits.MAX_KEY_BYTES + " bytes");
    }
    if (broker == null || !broker.alive() || reachability.isCutOff()) {
      return createError(Errors.COORDINATOR_NOT_AVAILABLE, "No live broker coordinates this key");
    }
    return new Coordinator()
        .setErrorMessage(null)
        .setNodeId(broker.nodeId())
        .setHost(broker.address().host())
        .setPort(broker.address().port());
  }

  private static Coordinator createError(Errors error, String message) {
    return new Coordinator()
        .setErrorCode(error.code())
        .setErrorMessage(message)
        .setNodeId(-1)
        .setPort(-1);
  }
}
