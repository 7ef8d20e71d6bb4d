package io.verdict.server.kafka.admin;

import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.server.kafka.common.KafkaTables;
import io.verdict.server.kafka.common.PendingResponse;
import io.verdict.server.kafka.connection.ApiHandler;
import io.verdict.server.kafka.connection.KafkaRequest;
import java.util.LinkedHashSet;
import java.util.function.Consumer;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;
import org.apache.kafka.common.requests.ApiError;

/** Deletes topics by name. */
final class DeleteTopicsHandler implements ApiHandler<DeleteTopicsRequestData> {
  @Override
  public void handleRequest(KafkaRequest request, DeleteTopicsRequestData data) {
    DeleteTopicsResponseData response = new DeleteTopicsResponseData();
    KafkaTables.reserveCapacity(response.responses(), data.topicNames().size());
    AdminForwarder forwarder = new AdminForwarder(request);
    PendingResponse pending = new PendingResponse(() -> request.sendResponse(response));
    for (String name : new LinkedHashSet<>(data.topicNames())) {
      DeletableTopicResult result = new DeletableTopicResult().setName(name);
      response.responses().add(result);
      Consumer<ApiError> callback =
          pending.addPart(
              error -> result.setErrorCode(error.error().code()).setErrorMessage(error.message()));
      ApiError refusal = AdminForwarder.refuseInternalTopic(name);
      if (refusal != null) {
        callback.accept(refusal);
      } else {
        forwarder.sendOperation(
            new AdminOperation.DeleteTopic(name),
            /* validateOnly= */ false,
            data.timeoutMs(),
            callback);
      }
    }
    pending.completePart();
  }
}
