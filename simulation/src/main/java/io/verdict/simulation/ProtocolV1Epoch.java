package io.verdict.simulation;

import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Builds the requests of one epoch of a producer of transaction protocol V1. */
record ProtocolV1Epoch(String transactionalId, long producerId, short epoch) {
  ProtocolV1Epoch(String transactionalId, InitProducerIdResponseData response) {
    this(transactionalId, response.producerId(), response.producerEpoch());
  }

  AddPartitionsToTxnRequestData createAddPartition(TopicPartition partition) {
    var request =
        new AddPartitionsToTxnRequestData()
            .setV3AndBelowTransactionalId(transactionalId)
            .setV3AndBelowProducerId(producerId)
            .setV3AndBelowProducerEpoch(epoch);
    request
        .v3AndBelowTopics()
        .add(
            new AddPartitionsToTxnTopic()
                .setName(partition.topic())
                .setPartitions(List.of(partition.partition())));
    return request;
  }

  AddOffsetsToTxnRequestData createAddOffsets(String groupId) {
    return new AddOffsetsToTxnRequestData()
        .setTransactionalId(transactionalId)
        .setProducerId(producerId)
        .setProducerEpoch(epoch)
        .setGroupId(groupId);
  }

  ProduceRequestData createProduce(
      TopicPartition partition, int sequence, SimpleRecord... records) {
    return KafkaRequests.createProduce(
        transactionalId,
        partition,
        MemoryRecords.withTransactionalRecords(
            Compression.NONE, producerId, epoch, sequence, records));
  }

  /** Commits for partition 0 of the first permanent topic, without a membership. */
  TxnOffsetCommitRequestData createOffsetCommit(String groupId, long offset) {
    var topic =
        new TxnOffsetCommitRequestTopic()
            .setName(Topics.PERMANENT.get(0))
            .setPartitions(
                List.of(new TxnOffsetCommitRequestPartition().setCommittedOffset(offset)));
    return new TxnOffsetCommitRequestData()
        .setTransactionalId(transactionalId)
        .setProducerId(producerId)
        .setProducerEpoch(epoch)
        .setGroupId(groupId)
        .setTopics(List.of(topic));
  }

  EndTxnRequestData createEndTxn(boolean isCommit) {
    return new EndTxnRequestData()
        .setTransactionalId(transactionalId)
        .setProducerId(producerId)
        .setProducerEpoch(epoch)
        .setCommitted(isCommit);
  }
}
