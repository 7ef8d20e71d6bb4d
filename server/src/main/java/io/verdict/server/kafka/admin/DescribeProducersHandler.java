package io.verdict.server.kafka.admin;

import io.verdict.server.kafka.common.PendingResponse;
import io.verdict.server.kafka.connection.ApiHandler;
import io.verdict.server.kafka.connection.KafkaLoop;
import io.verdict.server.kafka.connection.KafkaRequest;
import io.verdict.server.kafka.connection.PartitionKey;
import io.verdict.server.partition.Partition;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersRequestData.TopicRequest;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.DescribeProducersResponseData.PartitionResponse;
import org.apache.kafka.common.message.DescribeProducersResponseData.ProducerState;
import org.apache.kafka.common.message.DescribeProducersResponseData.TopicResponse;
import org.apache.kafka.common.protocol.Errors;

/** Lists the open transactions of partitions, each as a producer, oldest first. */
final class DescribeProducersHandler implements ApiHandler<DescribeProducersRequestData> {
  /**
   * Only native transactions are omitted beyond this, since Flink aborts the ones that it finds.
   */
  private static final int OLDEST_TRANSACTION_COUNT = 100;

  private final KafkaLoop loop;

  DescribeProducersHandler(KafkaLoop loop) {
    this.loop = loop;
  }

  @Override
  public void handleRequest(KafkaRequest request, DescribeProducersRequestData data) {
    DescribeProducersResponseData response = new DescribeProducersResponseData();
    PendingResponse pending = new PendingResponse(() -> request.sendResponse(response));
    // Repeating a topic must not multiply the response.
    Set<Integer> describedGroupIds = new HashSet<>();
    for (TopicRequest topic : data.topics()) {
      TopicResponse topicResult = new TopicResponse().setName(topic.name());
      response.topics().add(topicResult);
      for (int index : new LinkedHashSet<>(topic.partitionIndexes())) {
        int groupId = new PartitionKey(topic.name(), index).findGroupId(loop.getMetadata());
        if (groupId == PartitionKey.NO_GROUP) {
          topicResult.partitions().add(createResult(index, Errors.UNKNOWN_TOPIC_OR_PARTITION));
        } else if (describedGroupIds.add(groupId)) {
          loop.<PartitionResponse>callGroupLoop(
              groupId,
              (owner, callback) -> callback.accept(describePartition(owner, groupId, index)),
              pending.addPart(topicResult.partitions()::add));
        }
      }
    }
    pending.completePart();
  }

  private static PartitionResponse describePartition(KafkaLoop owner, int groupId, int index) {
    Partition partition = owner.getPartition(groupId);
    if (partition == null || !partition.isLeader()) {
      return createResult(index, Errors.NOT_LEADER_OR_FOLLOWER);
    }
    long nowMillis = owner.getEventLoop().getWallClockMillis();
    return createResult(index, Errors.NONE)
        .setActiveProducers(
            partition.listOldestAndKafkaTransactions(OLDEST_TRANSACTION_COUNT).stream()
                .map(
                    open ->
                        new ProducerState()
                            .setProducerId(open.transactionId().producerId())
                            .setProducerEpoch(open.transactionId().epoch())
                            .setLastTimestamp(nowMillis - open.ageMillis())
                            .setCoordinatorEpoch(-1)
                            .setCurrentTxnStartOffset(open.firstOffset()))
                .toList());
  }

  private static PartitionResponse createResult(int index, Errors error) {
    return new PartitionResponse().setPartitionIndex(index).setErrorCode(error.code());
  }
}
