package io.verdict.server.kafka.admin;

import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.server.kafka.common.PendingResponse;
import io.verdict.server.kafka.connection.ApiHandler;
import io.verdict.server.kafka.connection.KafkaRequest;
import java.util.function.Consumer;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreatePartitionsResponseData.CreatePartitionsTopicResult;
import org.apache.kafka.common.requests.ApiError;

/** Adds partitions to topics. */
final class CreatePartitionsHandler implements ApiHandler<CreatePartitionsRequestData> {
  @Override
  public void handleRequest(KafkaRequest request, CreatePartitionsRequestData data) {
    CreatePartitionsResponseData response = new CreatePartitionsResponseData();
    AdminForwarder forwarder = new AdminForwarder(request);
    PendingResponse pending = new PendingResponse(() -> request.sendResponse(response));
    for (CreatePartitionsTopic topic : data.topics()) {
      CreatePartitionsTopicResult result = new CreatePartitionsTopicResult().setName(topic.name());
      response.results().add(result);
      Consumer<ApiError> callback =
          pending.addPart(
              error -> result.setErrorCode(error.error().code()).setErrorMessage(error.message()));
      ApiError refusal =
          topic.assignments() == null || topic.assignments().isEmpty()
              ? AdminForwarder.refuseInternalTopic(topic.name())
              : CreateTopicsHandler.ASSIGNMENT_REFUSAL;
      if (refusal != null) {
        callback.accept(refusal);
      } else {
        forwarder.sendOperation(
            new AdminOperation.GrowTopic(topic.name(), topic.count()),
            data.validateOnly(),
            data.timeoutMs(),
            callback);
      }
    }
    pending.completePart();
  }
}
