package io.verdict.server.kafka.admin;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.RequestOrder;
import io.verdict.protocol.message.ProxyMessage.OperationResult;
import io.verdict.protocol.message.ProxyMessage.TruncateRecords;
import io.verdict.server.kafka.common.KafkaTables;
import io.verdict.server.kafka.common.PendingResponse;
import io.verdict.server.kafka.connection.ApiHandler;
import io.verdict.server.kafka.connection.ConnectionAttachment;
import io.verdict.server.kafka.connection.KafkaConnection;
import io.verdict.server.kafka.connection.KafkaLoop;
import io.verdict.server.kafka.connection.KafkaRequest;
import io.verdict.server.kafka.connection.PartitionKey;
import io.verdict.server.kafka.connection.SendTimeBounds;
import io.verdict.server.kafka.proxy.ProxyForwarder;
import io.verdict.server.kafka.proxy.ProxySelector;
import io.verdict.server.partition.Partition;
import io.verdict.server.partition.compaction.PartitionCleaner;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsPartitionResult;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsTopicResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DeleteRecordsRequest;

/** Advances the log start offsets of partitions, on a majority of their replicas. */
final class DeleteRecordsHandler implements ApiHandler<DeleteRecordsRequestData> {
  /** Exceeds the Java client's default {@code retry.backoff.ms} of 100 ms. */
  private static final long INITIAL_RETRY_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final KafkaLoop loop;
  private final ProxyForwarder proxy;
  private final TopicDeletionTracker deletions;

  private record Result(Errors error, long offset) {
    Result(Errors error) {
      this(error, -1);
    }

    OperationResult toOperationResult() {
      return new OperationResult(error.code(), null, offset, -1, -1, -1, List.of());
    }
  }

  /** A high watermark. A request within {@code retryWindowNanos} of it counts as undelayed. */
  private record Observation(long offset, long timeNanos, long retryWindowNanos) {}

  /** What a connection's requests for offset -1 have found, until they are repeated. */
  private static final class ObservedHighWatermarks implements ConnectionAttachment {
    final Map<Integer, Observation> offsetsByGroupId = new HashMap<>();
  }

  DeleteRecordsHandler(KafkaLoop loop, ProxyForwarder proxy) {
    this.loop = loop;
    this.proxy = proxy;
    this.deletions = new TopicDeletionTracker(loop.getContext());
    proxy.registerHandler(
        TruncateRecords.class,
        (owner, groupId, operation, callback) ->
            deleteAsLeader(
                owner,
                groupId,
                operation.offset(),
                result -> callback.accept(result.toOperationResult())));
  }

  @Override
  public void handleRequest(KafkaRequest request, DeleteRecordsRequestData data) {
    DeleteRecordsResponseData response = new DeleteRecordsResponseData();
    KafkaTables.reserveCapacity(response.topics(), data.topics().size());
    PendingResponse pending = new PendingResponse(() -> request.sendResponse(response));
    for (DeleteRecordsTopic topic : data.topics()) {
      DeleteRecordsTopicResult topicResult = new DeleteRecordsTopicResult().setName(topic.name());
      KafkaTables.appendElement(response.topics(), topicResult);
      KafkaTables.reserveCapacity(topicResult.partitions(), topic.partitions().size());
      for (DeleteRecordsPartition deletion : topic.partitions()) {
        int index = deletion.partitionIndex();
        DeleteRecordsPartitionResult target = new DeleteRecordsPartitionResult();
        KafkaTables.appendByIndex(topicResult.partitions(), target::setPartitionIndex, index);
        Consumer<Result> callback =
            pending.addPart(
                result ->
                    target.setErrorCode(result.error().code()).setLowWatermark(result.offset()));
        int groupId = new PartitionKey(topic.name(), index).findGroupId(loop.getMetadata());
        if (groupId == PartitionKey.NO_GROUP) {
          callback.accept(new Result(Errors.UNKNOWN_TOPIC_OR_PARTITION));

        } else if (deletion.offset() == DeleteRecordsRequest.HIGH_WATERMARK) {
          deleteAllRecords(request, groupId, callback);
        } else {
          deleteFromSameTopic(request, topic.name(), groupId, deletion.offset(), callback);
        }
      }
    }
    pending.completePart();
  }

  /** A delayed request may be for a deleted topic of the same name. */
  private void deleteFromSameTopic(
      KafkaRequest request, String topicName, int groupId, long offset, Consumer<Result> callback) {
    KafkaConnection connection = request.getConnection();
    SendTimeBounds sendTime = connection.getSendTime();
    // The Java admin client never pipelines.
    boolean mayPrecedePartition =
        connection.isJavaClient()
            ? sendTime.mayPrecedePartition(groupId)
            : groupId >= sendTime.getSettledOrder(SendTimeBounds.Bound::nextGroupId).baseVersion();
    if (!mayPrecedePartition) {
      callLeader(request, groupId, offset, callback);
      return;
    }
    Runnable refuse = () -> callback.accept(new Result(Errors.LEADER_NOT_AVAILABLE));
    RequestOrder undelayedOrder = sendTime.getUndelayedOrder(SendTimeBounds.Bound::monotonicNanos);
    sendTime.handleConflict(
        SendTimeBounds.Bound::nextGroupId,
        arrival -> {
          if (groupId < arrival.baseVersion()
              && !deletions.mayPrecedeDeletion(topicName, undelayedOrder)) {
            callLeader(request, groupId, offset, callback);
          } else {
            refuse.run();
          }
        },
        refuse);
  }

  /**
   * A delayed request must not delete later records. So the high watermark is read first, and is
   * used once the client has shown that it still waits. A retry is identical to a new request, so
   * an earlier attempt's high watermark is never used in place of the current one.
   */
  private void deleteAllRecords(KafkaRequest request, int groupId, Consumer<Result> callback) {
    KafkaConnection connection = request.getConnection();
    Map<Integer, Observation> observedOffsets =
        connection.getAttachment(ObservedHighWatermarks.class, ObservedHighWatermarks::new)
            .offsetsByGroupId;
    Observation previous = observedOffsets.remove(groupId);
    boolean isUndelayed =
        previous != null
            && loop.getEventLoop().getMonotonicNanos() - previous.timeNanos()
                <= previous.retryWindowNanos();
    // The window grows, so that a client with any backoff succeeds.
    long retryWindowNanos =
        previous == null ? INITIAL_RETRY_WINDOW_NANOS : 2 * previous.retryWindowNanos();
    callLeader(
        request,
        groupId,
        DeleteRecordsRequest.HIGH_WATERMARK,
        result -> {
          if (result.error() != Errors.NONE) {
            callback.accept(result);
            return;
          }
          Runnable delete = () -> callLeader(request, groupId, result.offset(), callback);
          Runnable refuse =
              () -> {
                long nowNanos = loop.getEventLoop().getMonotonicNanos();
                observedOffsets.put(
                    groupId, new Observation(result.offset(), nowNanos, retryWindowNanos));
                callback.accept(new Result(Errors.LEADER_NOT_AVAILABLE));
              };
          SendTimeBounds sendTime = connection.getSendTime();
          if (previous != null && previous.offset() == result.offset()) {
            delete.run();
          } else if (isUndelayed) {
            sendTime.awaitClose(delete, refuse);
          } else {
            sendTime.handleConflict(
                SendTimeBounds.Bound::monotonicNanos, order -> delete.run(), refuse);
          }
        });
  }

  /** Deletes the records below {@code offset}, or only reads the high watermark if it is -1. */
  private void callLeader(
      KafkaRequest request, int groupId, long offset, Consumer<Result> callback) {
    if (ProxySelector.isProxied(request)) {
      proxy.forwardOperation(
          request.getConnection(),
          groupId,
          new TruncateRecords(offset),
          /* isIdempotent= */ true,
          result ->
              callback.accept(new Result(Errors.forCode(result.errorCode()), result.offset())));
    } else {
      loop.callGroupLoop(
          groupId, (owner, reply) -> deleteAsLeader(owner, groupId, offset, reply), callback);
    }
  }

  private static void deleteAsLeader(
      KafkaLoop owner, int groupId, long offset, Consumer<Result> callback) {
    Partition partition = owner.getPartition(groupId);
    if (partition == null || !partition.isLeader()) {
      callback.accept(new Result(Errors.NOT_LEADER_OR_FOLLOWER));
    } else {
      partition
          .getReplica()
          .confirmLeadership(
              isConfirmed -> deleteRecords(partition, isConfirmed, offset, callback));
    }
  }

  private static void deleteRecords(
      Partition partition, boolean isConfirmed, long offset, Consumer<Result> callback) {
    PartitionCleaner cleaner = partition.getCleaner();
    long stableOffset = partition.getLastStableOffset();
    if (cleaner == null || !isConfirmed) {
      callback.accept(new Result(Errors.NOT_LEADER_OR_FOLLOWER));
    } else if (partition.isInternal()) {
      callback.accept(new Result(Errors.INVALID_TOPIC_EXCEPTION));
    } else if (!partition.getTopicConfig().hasRetention()) {
      callback.accept(new Result(Errors.POLICY_VIOLATION));
    } else if (offset >= 0 && offset <= stableOffset) {
      cleaner.deleteRecords(
          offset,
          error ->
              callback.accept(
                  error == ErrorCode.NONE
                      ? new Result(Errors.NONE, partition.getLogStartOffset())
                      : new Result(Errors.NOT_LEADER_OR_FOLLOWER)));
    } else if (!partition.hasResolvedInheritedTransactions()) {
      callback.accept(new Result(Errors.LEADER_NOT_AVAILABLE));
    } else if (offset == DeleteRecordsRequest.HIGH_WATERMARK) {
      callback.accept(new Result(Errors.NONE, stableOffset));
    } else {
      callback.accept(new Result(Errors.OFFSET_OUT_OF_RANGE));
    }
  }
}
