package io.verdict.server.kafka.fetch;

import io.verdict.protocol.message.ProxyMessage.FindOffset;
import io.verdict.protocol.message.ProxyMessage.OperationResult;
import io.verdict.server.kafka.common.Leadership;
import io.verdict.server.kafka.common.PendingResponse;
import io.verdict.server.kafka.connection.ApiHandler;
import io.verdict.server.kafka.connection.KafkaLoop;
import io.verdict.server.kafka.connection.KafkaRequest;
import io.verdict.server.kafka.connection.PartitionKey;
import io.verdict.server.kafka.proxy.ProxyForwarder;
import io.verdict.server.kafka.proxy.ProxySelector;
import io.verdict.server.partition.Partition;
import io.verdict.server.partition.read.PartitionReader;
import io.verdict.server.partition.read.ReadResult;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.jspecify.annotations.Nullable;

/**
 * Finds offsets of committed records. With read_uncommitted, the latest offset is the log end:
 * Kafka Streams and Connect read up to it, so that they miss no committed record behind an open
 * transaction. A search by timestamp reaches the latest offset, because a client that finds nothing
 * continues there.
 */
final class ListOffsetsHandler implements ApiHandler<ListOffsetsRequestData> {
  private static final int FIRST_VERSION_WITH_EPOCH = 4;
  private static final int FIRST_VERSION_WITH_OFFSET_NOT_AVAILABLE = 5;

  private final KafkaLoop loop;
  private final ProxyForwarder proxy;

  private record Result(Errors error, long offset, long timestamp, int leaderEpoch) {
    Result(Errors error) {
      this(error, -1, -1, Leadership.NO_EPOCH);
    }

    Result(OperationResult result) {
      this(
          Errors.forCode(result.errorCode()),
          result.offset(),
          result.timestamp(),
          result.leaderEpoch());
    }

    OperationResult toOperationResult() {
      return new OperationResult(error.code(), null, offset, -1, timestamp, leaderEpoch, List.of());
    }
  }

  ListOffsetsHandler(KafkaLoop loop, ProxyForwarder proxy) {
    this.loop = loop;
    this.proxy = proxy;
    proxy.registerHandler(
        FindOffset.class,
        (owner, groupId, query, callback) ->
            findConfirmedOffset(
                owner.getPartition(groupId),
                query,
                result -> callback.accept(result.toOperationResult())));
  }

  @Override
  public void handleRequest(KafkaRequest request, ListOffsetsRequestData data) {
    ListOffsetsResponseData response = new ListOffsetsResponseData();
    PendingResponse pending = new PendingResponse(() -> request.sendResponse(response));
    boolean isReadCommitted = data.isolationLevel() == IsolationLevel.READ_COMMITTED.id();
    Set<PartitionKey> keys = new HashSet<>();
    for (ListOffsetsTopic topic : data.topics()) {
      ListOffsetsTopicResponse topicResponse = new ListOffsetsTopicResponse().setName(topic.name());
      response.topics().add(topicResponse);
      for (ListOffsetsPartition query : topic.partitions()) {
        ListOffsetsPartitionResponse target =
            new ListOffsetsPartitionResponse().setPartitionIndex(query.partitionIndex());
        topicResponse.partitions().add(target);
        PartitionKey key = new PartitionKey(topic.name(), query.partitionIndex());
        int groupId = key.findGroupId(loop.getMetadata());
        if (groupId == PartitionKey.NO_GROUP) {
          target.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
        } else if (!keys.add(key)) {
          target.setErrorCode(Errors.INVALID_REQUEST.code());
        } else {
          callLeader(
              request,
              groupId,
              new FindOffset(query.timestamp(), query.currentLeaderEpoch(), isReadCommitted),
              pending.addPart(result -> copyResult(result, target, request.getVersion())));
        }
      }
    }
    pending.completePart();
  }

  private void callLeader(
      KafkaRequest request, int groupId, FindOffset query, Consumer<Result> callback) {
    if (ProxySelector.isProxied(request)) {
      proxy.forwardOperation(
          request.getConnection(),
          groupId,
          query,
          /* isIdempotent= */ true,
          result -> callback.accept(new Result(result)));
    } else {
      loop.callGroupLoop(
          groupId,
          (owner, reply) -> findConfirmedOffset(owner.getPartition(groupId), query, reply),
          callback);
    }
  }

  private static void copyResult(
      Result result, ListOffsetsPartitionResponse target, short version) {
    Errors error =
        result.error() == Errors.OFFSET_NOT_AVAILABLE
                && version < FIRST_VERSION_WITH_OFFSET_NOT_AVAILABLE
            ? Errors.LEADER_NOT_AVAILABLE
            : result.error();
    target.setErrorCode(error.code()).setOffset(result.offset()).setTimestamp(result.timestamp());
    if (version >= FIRST_VERSION_WITH_EPOCH) {
      target.setLeaderEpoch(result.leaderEpoch());
    }
  }

  /** A leader learns of its successor late, and its end offset would omit committed records. */
  private static void findConfirmedOffset(
      @Nullable Partition partition, FindOffset query, Consumer<Result> callback) {
    Errors error = Leadership.checkLeader(partition, query.expectedLeaderEpoch());
    if (partition == null || error != Errors.NONE) {
      callback.accept(new Result(error));
      return;
    }
    Consumer<Boolean> runQuery =
        isCurrent -> findOffset(isCurrent ? partition : null, query, callback);
    // Deferred commits can wait for disk space, and they do not change the log start offset.
    boolean dependsOnCommits = query.timestamp() != ListOffsetsRequest.EARLIEST_TIMESTAMP;
    partition
        .getReplica()
        .confirmLeadership(
            isConfirmed -> {
              if (isConfirmed && dependsOnCommits) {
                partition.runAfterDeferredCommits(runQuery);
              } else {
                runQuery.accept(isConfirmed);
              }
            });
  }

  private static void findOffset(
      @Nullable Partition partition, FindOffset query, Consumer<Result> callback) {
    Errors error = Leadership.checkLeader(partition, query.expectedLeaderEpoch());
    long timestamp = query.timestamp();
    if (partition == null || error != Errors.NONE) {
      callback.accept(new Result(error));
    } else if (timestamp == ListOffsetsRequest.EARLIEST_TIMESTAMP) {
      callback.accept(createResult(partition, partition.getLogStartOffset()));
    } else if (timestamp == ListOffsetsRequest.LATEST_TIMESTAMP && !query.isReadCommitted()) {
      callback.accept(createResult(partition, partition.getLogEndOffset()));
    } else if (!partition.hasResolvedInheritedTransactions()) {
      // The last stable offset may still be below the one that the previous leader reported.
      callback.accept(new Result(Errors.OFFSET_NOT_AVAILABLE));
    } else if (timestamp == ListOffsetsRequest.LATEST_TIMESTAMP) {
      callback.accept(createResult(partition, partition.getLastStableOffset()));
    } else if (timestamp < 0) {
      callback.accept(new Result(Errors.UNSUPPORTED_VERSION));
    } else {
      long endOffset =
          query.isReadCommitted() ? partition.getLastStableOffset() : partition.getLogEndOffset();
      partition
          .getReader()
          .findOffsetByTimestamp(
              timestamp, endOffset, found -> callback.accept(convertResult(found)));
    }
  }

  private static Result createResult(Partition partition, long offset) {
    return new Result(Errors.NONE, offset, -1, Leadership.findEpochOfOffset(partition, offset));
  }

  private static Result convertResult(PartitionReader.TimestampOffset found) {
    return found.status() == ReadResult.Status.OK
        ? new Result(Errors.NONE, found.offset(), found.timestamp(), found.leaderEpoch())
        : new Result(Errors.OFFSET_NOT_AVAILABLE);
  }
}
