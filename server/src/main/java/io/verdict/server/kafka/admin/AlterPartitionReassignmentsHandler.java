package io.verdict.server.kafka.admin;

import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.server.kafka.common.PendingResponse;
import io.verdict.server.kafka.connection.ApiHandler;
import io.verdict.server.kafka.connection.KafkaLoop;
import io.verdict.server.kafka.connection.KafkaRequest;
import io.verdict.server.kafka.connection.PartitionKey;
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
  private final KafkaLoop loop;

  AlterPartitionReassignmentsHandler(KafkaLoop loop) {
    this.loop = loop;
  }

  @Override
  public void handleRequest(KafkaRequest request, AlterPartitionReassignmentsRequestData data) {
    AlterPartitionReassignmentsResponseData response =
        new AlterPartitionReassignmentsResponseData().setErrorMessage(null);
    AdminForwarder forwarder = new AdminForwarder(request);
    PendingResponse pending = new PendingResponse(() -> request.sendResponse(response));
    for (ReassignableTopic topic : data.topics()) {
      ReassignableTopicResponse topicResult = new ReassignableTopicResponse().setName(topic.name());
      response.responses().add(topicResult);
      for (ReassignablePartition partition : topic.partitions()) {
        ReassignablePartitionResponse result =
            new ReassignablePartitionResponse().setPartitionIndex(partition.partitionIndex());
        topicResult.partitions().add(result);
        reassignPartition(
            forwarder,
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
    return partition != null && !metadata.hasReassignment(partition)
        ? new ApiError(Errors.NO_REASSIGNMENT_IN_PROGRESS)
        : new ApiError(
            Errors.INVALID_REQUEST,
            "A reassignment cannot be cancelled; reassign the partition to its former brokers");
  }

  private void reassignPartition(
      AdminForwarder forwarder,
      String topicName,
      ReassignablePartition partition,
      int timeoutMillis,
      Consumer<ApiError> callback) {
    if (partition.replicas() == null) {
      callback.accept(
          refuseCancellation(
              loop.getMetadata(), new PartitionKey(topicName, partition.partitionIndex())));
      return;
    }
    int[] nodeIds = partition.replicas().stream().mapToInt(Integer::intValue).toArray();
    forwarder.sendOperation(
        new AdminOperation.ReassignPartition(topicName, partition.partitionIndex(), nodeIds),
        /* validateOnly= */ false,
        timeoutMillis,
        callback);
  }
}
