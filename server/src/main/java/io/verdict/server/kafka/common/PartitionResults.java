package io.verdict.server.kafka.common;

import java.util.LinkedHashSet;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData.AddPartitionsToTxnPartitionResult;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData.AddPartitionsToTxnTopicResult;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsPartitionResult;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsTopicResult;
import org.apache.kafka.common.protocol.Errors;

/** Builds the responses that have a hash table of partitions, with one error for all. */
public final class PartitionResults {
  private PartitionResults() {}

  public static AddPartitionsToTxnResponseData createResponse(
      AddPartitionsToTxnRequestData data, Errors error) {
    AddPartitionsToTxnResponseData response = new AddPartitionsToTxnResponseData();
    KafkaTables.reserveCapacity(
        response.resultsByTopicV3AndBelow(), data.v3AndBelowTopics().size());
    for (AddPartitionsToTxnTopic topic : data.v3AndBelowTopics()) {
      var result = new AddPartitionsToTxnTopicResult().setName(topic.name());
      KafkaTables.reserveCapacity(result.resultsByPartition(), topic.partitions().size());
      for (int index : new LinkedHashSet<>(topic.partitions())) {
        var partition = new AddPartitionsToTxnPartitionResult().setPartitionErrorCode(error.code());
        KafkaTables.appendByIndex(result.resultsByPartition(), partition::setPartitionIndex, index);
      }
      KafkaTables.appendElement(response.resultsByTopicV3AndBelow(), result);
    }
    return response;
  }

  public static DeleteRecordsResponseData createResponse(
      DeleteRecordsRequestData data, Errors error) {
    DeleteRecordsResponseData response = new DeleteRecordsResponseData();
    KafkaTables.reserveCapacity(response.topics(), data.topics().size());
    for (DeleteRecordsTopic topic : data.topics()) {
      var result = new DeleteRecordsTopicResult().setName(topic.name());
      KafkaTables.reserveCapacity(result.partitions(), topic.partitions().size());
      for (DeleteRecordsPartition requested : topic.partitions()) {
        var partition =
            new DeleteRecordsPartitionResult().setErrorCode(error.code()).setLowWatermark(-1);
        KafkaTables.appendByIndex(
            result.partitions(), partition::setPartitionIndex, requested.partitionIndex());
      }
      KafkaTables.appendElement(response.topics(), result);
    }
    return response;
  }
}
