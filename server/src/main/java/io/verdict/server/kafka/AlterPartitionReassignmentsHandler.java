package io.verdict.server.kafka;

import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.PartitionMetadata;
import java.util.function.Consumer;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData.ReassignablePartition;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData.ReassignableTopic;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData.ReassignablePartitionResponse;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData.ReassignableTopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;

/** Starts moving partitions to other brokers. */
final class AlterPartitionReassignmentsHandler
    implements ApiHandler<AlterPartitionReassignmentsRequestData> {
  @Override
  public void handleRequest(KafkaRequest request, AlterPartitionReassignmentsRequestData data) {
    AlterPartitionReassignmentsResponseData response =
        new AlterPartitionReassignmentsResponseData().setErrorMessage(null);
    PendingResponse pending = new PendingResponse(() -> request.sendResponse(response));
    for (ReassignableTopic topic : data.topics()) {
      ReassignableTopicResponse topicResult = new ReassignableTopicResponse().setName(topic.name());
      response.responses().add(topicResult);
      for (ReassignablePartition partition : topic.partitions()) {
        ReassignablePartitionResponse result =
            new ReassignablePartitionResponse().setPartitionIndex(partition.partitionIndex());
        topicResult.partitions().add(result);
        reassignPartition(
            request,
            topic.name(),
            partition,
            data.timeoutMs(),
            pending.addPart(
                error ->
                    result.setErrorCode(error.error().code()).setErrorMessage(error.message())));
      }
    }
    pending.completePart();
  }

  private static ApiError refuseCancellation(ClusterMetadata metadata, PartitionKey key) {
    PartitionMetadata partition = metadata.getPartition(key.findGroupId(metadata));
    return partition != null && !partition.isReassigning()
        ? new ApiError(Errors.NO_REASSIGNMENT_IN_PROGRESS)
        : new ApiError(
            Errors.INVALID_REQUEST,
            "A reassignment cannot be cancelled; reassign the partition to its former brokers");
  }

  private void reassignPartition(
      KafkaRequest request,
      String topicName,
      ReassignablePartition partition,
      int timeoutMillis,
      Consumer<ApiError> callback) {
    if (partition.replicas() == null) {
      callback.accept(
          refuseCancellation(
              request.getConnection().loop.getMetadata(),
              new PartitionKey(topicName, partition.partitionIndex())));
      return;
    }
    int[] nodeIds = partition.replicas().stream().mapToInt(Integer::intValue).toArray();
    AdminForwarder.sendOperation(
        request,
        new AdminOperation.ReassignPartition(topicName, partition.partitionIndex(), nodeIds),
        /* validateOnly= */ false,
        timeoutMillis,
        callback);
  }
}
