package io.verdict.server.kafka.fetch;

import io.verdict.server.kafka.common.KafkaTables;
import io.verdict.server.kafka.common.Leadership;
import io.verdict.server.kafka.common.PendingResponse;
import io.verdict.server.kafka.connection.ApiHandler;
import io.verdict.server.kafka.connection.KafkaLoop;
import io.verdict.server.kafka.connection.KafkaRequest;
import io.verdict.server.kafka.connection.PartitionKey;
import io.verdict.server.partition.Broker;
import io.verdict.server.partition.Partition;
import io.verdict.server.partition.log.EpochOffset;
import java.util.function.Consumer;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Tells a consumer where a leader epoch ended. The current epoch ends at the log end offset: the
 * last stable offset can drop at a failover, which the consumer would take for truncation.
 */
final class OffsetForLeaderEpochHandler implements ApiHandler<OffsetForLeaderEpochRequestData> {
  private final KafkaLoop loop;

  OffsetForLeaderEpochHandler(KafkaLoop loop) {
    this.loop = loop;
  }

  @Override
  public void handleRequest(KafkaRequest request, OffsetForLeaderEpochRequestData data) {
    PositionValidation.getAttached(request).recordValidation();
    OffsetForLeaderEpochResponseData response = new OffsetForLeaderEpochResponseData();
    KafkaTables.reserveCapacity(response.topics(), data.topics().size());
    PendingResponse pending = new PendingResponse(() -> request.sendResponse(response));
    for (OffsetForLeaderTopic topic : data.topics()) {
      OffsetForLeaderTopicResult topicResult =
          new OffsetForLeaderTopicResult().setTopic(topic.topic());
      KafkaTables.appendElement(response.topics(), topicResult);
      for (OffsetForLeaderPartition query : topic.partitions()) {
        int groupId =
            new PartitionKey(topic.topic(), query.partition()).findGroupId(loop.getMetadata());
        if (groupId == PartitionKey.NO_GROUP) {
          topicResult.partitions().add(createResult(query, Errors.UNKNOWN_TOPIC_OR_PARTITION));
        } else {
          loop.<EpochEndOffset>callGroupLoop(
              groupId,
              (owner, callback) -> answerQuery(owner.getBroker(), groupId, query, callback),
              pending.addPart(topicResult.partitions()::add));
        }
      }
    }
    pending.completePart();
  }

  /** Waits for a takeover, because a refused consumer backs off for 100 ms. */
  private static void answerQuery(
      @Nullable Broker broker,
      int groupId,
      OffsetForLeaderPartition query,
      Consumer<EpochEndOffset> callback) {
    if (broker == null) {
      callback.accept(createResult(query, Errors.NOT_LEADER_OR_FOLLOWER));
    } else {
      broker.runAfterTakeover(
          groupId, () -> findConfirmedEpochEnd(broker.getPartition(groupId), query, callback));
    }
  }

  /**
   * A successor may have committed more of the current epoch, so a deposed leader's end is too low.
   * The end of an earlier epoch is final, because the current one's first entry is committed.
   */
  private static void findConfirmedEpochEnd(
      @Nullable Partition partition,
      OffsetForLeaderPartition query,
      Consumer<EpochEndOffset> callback) {
    Errors error = Leadership.checkLeader(partition, query.currentLeaderEpoch());
    if (partition == null || error != Errors.NONE) {
      callback.accept(createResult(query, error));
      return;
    }
    if (query.leaderEpoch() > 0 && query.leaderEpoch() < partition.getLeaderEpoch()) {
      callback.accept(findEpochEnd(partition, query));
      return;
    }
    partition
        .getReplica()
        .confirmLeadership(
            isConfirmed -> callback.accept(findEpochEnd(isConfirmed ? partition : null, query)));
  }

  private static EpochEndOffset findEpochEnd(
      @Nullable Partition partition, OffsetForLeaderPartition query) {
    Errors error = Leadership.checkLeader(partition, query.currentLeaderEpoch());
    if (partition == null || error != Errors.NONE || query.leaderEpoch() < 0) {
      return createResult(query, error);
    }
    if (query.leaderEpoch() > partition.getLeaderEpoch()) {
      // The position is from another log, such as a deleted topic's, so the consumer must reset it.
      return createResult(query, Errors.NONE);
    }
    // No leader has epoch 0, but release 0.2 gave it to valid positions in compacted records.
    EpochOffset end =
        query.leaderEpoch() == 0
            ? new EpochOffset(0, partition.getLogEndOffset())
            : partition.findEpochEnd(query.leaderEpoch());
    return createResult(query, Errors.NONE)
        .setLeaderEpoch(end.leaderEpoch())
        .setEndOffset(end.offset());
  }

  private static EpochEndOffset createResult(OffsetForLeaderPartition query, Errors error) {
    return new EpochEndOffset().setPartition(query.partition()).setErrorCode(error.code());
  }
}
