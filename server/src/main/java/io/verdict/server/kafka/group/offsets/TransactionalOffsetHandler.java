package io.verdict.server.kafka.group.offsets;

import com.google.common.base.Ascii;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.RequestOrder;
import io.verdict.protocol.ThrottledLog;
import io.verdict.protocol.message.BrokerMessage.ConsumerOffset;
import io.verdict.protocol.message.BrokerMessage.WriteOffsets;
import io.verdict.protocol.message.BrokerMessage.WriteOffsetsResponse;
import io.verdict.protocol.message.CoordinatorMessage.TransactionRegistration;
import io.verdict.protocol.metadata.OffsetsTopic;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.security.Operation;
import io.verdict.protocol.security.ResourceType;
import io.verdict.protocol.transaction.Limits;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.kafka.connection.KafkaRequest;
import io.verdict.server.kafka.connection.SendTimeBounds.Bound;
import io.verdict.server.kafka.group.ClientContext;
import io.verdict.server.kafka.group.GroupLoop;
import io.verdict.server.kafka.group.PartitionCoordinator;
import io.verdict.server.kafka.group.Reply;
import io.verdict.server.kafka.group.RequestValidator;
import io.verdict.server.kafka.group.RequestValidator.Topic;
import io.verdict.server.kafka.transaction.KafkaProducerId;
import io.verdict.server.kafka.transaction.ShardClient;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData.TxnOffsetCommitResponsePartition;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData.TxnOffsetCommitResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.TxnOffsetCommitRequest;

/** Adds offsets to the transactions of Kafka producers and of native producers. */
public final class TransactionalOffsetHandler {
  /** Selects the error codes that Kafka's state machine reports for a native request. */
  private static final int NATIVE_API_VERSION = 6;

  private static final int MAX_TOPIC_NAME_LENGTH = 249;

  /** The errors of {@link OffsetsBudget} and of {@link OffsetsLog}'s limit on one change. */
  private static final Set<Errors> SIZE_ERRORS =
      Set.of(Errors.POLICY_VIOLATION, Errors.INVALID_COMMIT_OFFSET_SIZE);

  private static final ThrottledLog REFUSALS = new ThrottledLog(TransactionalOffsetHandler.class);

  private final GroupLoop loop;

  public TransactionalOffsetHandler(GroupLoop loop) {
    this.loop = loop;
  }

  public void commitOffsets(KafkaRequest request, TxnOffsetCommitRequestData data) {
    RequestValidator validator =
        new RequestValidator(loop.getContext(), request.getConnection().getPrincipal());
    if (loop.getContext().authorizer().isReady()
        && !validator.isAllowed(
            Operation.WRITE, ResourceType.TRANSACTIONAL_ID, data.transactionalId())) {
      sendError(request, data, Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);
      return;
    }
    if (!request.isProtocolV1Write()) {
      commitKafkaOffsets(request, data, data.producerEpoch(), coordinator -> {});
    } else if (request.getConnection().isLibrdkafka()) {
      commitToCurrentTransaction(request, data);
    } else {
      sendError(request, data, Errors.UNSUPPORTED_VERSION);
    }
  }

  /** The check of the connection follows the read, so it covers every commit that the read saw. */
  private void commitToCurrentTransaction(KafkaRequest request, TxnOffsetCommitRequestData data) {
    RequestOrder order =
        request.getConnection().getSendTime().getProvenOrder(Bound::monotonicNanos);
    loop.getCurrentTransactions()
        .readTransaction(
            KafkaProducerId.decodeId(data.producerId()),
            current -> {
              if (current == null) {
                sendError(request, data, Errors.COORDINATOR_NOT_AVAILABLE);
              } else if (!current.isOpen()) {
                sendError(request, data, Errors.TRANSACTION_ABORTABLE);
              } else {
                commitKafkaOffsets(
                    request,
                    data,
                    current.sequence(),
                    coordinator -> {
                      if (!coordinator
                              .getProducerConnections()
                              .recordRequest(data.producerId(), order)
                          && current.sequence() > 0) {
                        throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
                      }
                    });
              }
            });
  }

  private void commitKafkaOffsets(
      KafkaRequest request,
      TxnOffsetCommitRequestData data,
      long sequence,
      Consumer<PartitionCoordinator> precondition) {
    KafkaProducerId producer = KafkaProducerId.decodeId(data.producerId());
    int shardCount =
        Objects.requireNonNull(loop.getContext().cluster().getDescription()).shardCount();
    TransactionId id = producer.toTransactionId(sequence, shardCount);
    commitOffsets(
        ClientContext.fromRequest(request),
        data,
        new OffsetTransaction(id, producer.getTimeoutMillis(), /* watchesProducer= */ false),
        request.isValidTransactionTimeout(producer.timeoutSeconds()),
        precondition,
        response -> {
          // Protocol V1 registers its transaction in AddOffsetsToTxn.
          if (request.isProtocolV1Write() || !hasWrittenOffset(response)) {
            sendResponse(request, response);
          } else {
            registerOffsets(request, data, id, producer.getTimeoutMillis(), response);
          }
        });
  }

  private static boolean hasWrittenOffset(TxnOffsetCommitResponseData response) {
    return response.topics().stream()
        .flatMap(topic -> topic.partitions().stream())
        .anyMatch(partition -> partition.errorCode() == Errors.NONE.code());
  }

  /**
   * Sends {@code response} once the shard has logged the transaction, whose epoch then outlasts an
   * outage of the offsets partition. EndTxn reports a transaction that has already ended.
   */
  private void registerOffsets(
      KafkaRequest request,
      TxnOffsetCommitRequestData data,
      TransactionId id,
      int timeoutMillis,
      TxnOffsetCommitResponseData response) {
    ShardClient shards = loop.getShards();
    if (!shards.hasQuorum(id.shard())) {
      sendError(request, data, Errors.TRANSACTION_ABORTABLE);
      return;
    }
    // This loop's metadata may be older than that of the partition's loop.
    int groupId =
        OffsetsTopic.findPartition(loop.getContext().cluster().getMetadata(), data.groupId());
    int[] groupIds = groupId == OffsetsTopic.NO_PARTITION ? new int[0] : new int[] {groupId};
    shards.registerTransaction(
        new TransactionRegistration(id, /* hasWrites= */ false, groupIds, timeoutMillis),
        error -> {
          if (error == ErrorCode.DISK_FULL
              || error == ErrorCode.NO_QUORUM
              || error == ErrorCode.OVERLOADED) {
            sendError(request, data, Errors.COORDINATOR_NOT_AVAILABLE);
          } else {
            sendResponse(request, response);
          }
        });
  }

  private static void sendError(
      KafkaRequest request, TxnOffsetCommitRequestData data, Errors error) {
    sendResponse(request, TxnOffsetCommitRequest.getErrorResponse(data, error));
  }

  private static void sendResponse(KafkaRequest request, TxnOffsetCommitResponseData response) {
    for (TxnOffsetCommitResponseTopic topic : response.topics()) {
      for (TxnOffsetCommitResponsePartition partition : topic.partitions()) {
        Errors error = Errors.forCode(partition.errorCode());
        partition.setErrorCode(request.encodeTransactionError(convertError(request, error)));
      }
    }
    request.sendResponse(response);
  }

  /** The Java producer treats an error that it does not expect as fatal; librdkafka aborts. */
  private static Errors convertError(KafkaRequest request, Errors error) {
    if (SIZE_ERRORS.contains(error) && !request.isProtocolV1Write()) {
      REFUSALS.logEvent(
          () ->
              "Refusing a transaction's offsets at a size limit of %s: clientId=%s, error=%s"
                  .formatted(OffsetsTopic.NAME, request.getHeader().clientId(), error.name()));
      return Errors.TRANSACTION_ABORTABLE;
    }
    // Spring Kafka skips a record after ten aborts, so a full disk must be retriable.
    return error == PartitionCoordinator.DISK_FULL ? Errors.COORDINATOR_NOT_AVAILABLE : error;
  }

  public void writeOffsets(Connection connection, WriteOffsets request) {
    Consumer<TxnOffsetCommitResponseData> sink =
        response -> connection.send(convertResponse(request.requestId(), response));
    if (request.offsets().isEmpty()
        || request.offsets().size() > Limits.MAX_OFFSETS_PER_TRANSACTION) {
      connection.send(
          new WriteOffsetsResponse(
              request.requestId(),
              ErrorCode.WRITE_REJECTED,
              "The offset count must be from 1 to " + Limits.MAX_OFFSETS_PER_TRANSACTION));
      return;
    }
    ClientContext client =
        new ClientContext(
            connection.getPeer().principal(),
            "",
            "",
            ApiKeys.TXN_OFFSET_COMMIT.id,
            NATIVE_API_VERSION);
    commitOffsets(
        client,
        convertRequest(request),
        new OffsetTransaction(
            request.transactionId(), request.timeoutMillis(), /* watchesProducer= */ true),
        request.timeoutMillis() >= 0
            && request.timeoutMillis() <= Limits.MAX_TRANSACTION_TIMEOUT_MILLIS,
        coordinator -> {},
        sink);
  }

  private void commitOffsets(
      ClientContext client,
      TxnOffsetCommitRequestData data,
      OffsetTransaction transaction,
      boolean isValidTimeout,
      Consumer<PartitionCoordinator> precondition,
      Consumer<TxnOffsetCommitResponseData> sink) {
    RequestValidator validator = new RequestValidator(loop.getContext(), client.principalName());
    Errors refusal =
        isValidTimeout
            ? validator.checkGroup(Operation.READ, data.groupId())
            : Errors.INVALID_TRANSACTION_TIMEOUT;
    List<TxnOffsetCommitResponseTopic> refusedTopics = new ArrayList<>();
    if (refusal == Errors.NONE) {
      data.topics().forEach(topic -> refusedTopics.add(removeInvalidPartitions(validator, topic)));
      refusedTopics.removeIf(topic -> topic.partitions().isEmpty());
      data.topics().removeIf(topic -> topic.partitions().isEmpty());
      if (data.topics().isEmpty()) {
        sink.accept(new TxnOffsetCommitResponseData().setTopics(refusedTopics));
        return;
      }
    }
    Reply<TxnOffsetCommitResponseData> reply =
        new Reply<>(
            result -> {
              refusedTopics.addAll(result.topics());
              sink.accept(result.setTopics(refusedTopics));
            },
            error -> TxnOffsetCommitRequest.getErrorResponse(data, error.error()));
    loop.callCoordinator(
        refusal,
        data.groupId(),
        reply,
        (coordinator, result) ->
            coordinator.executeTransactionalWrite(
                transaction,
                client.principalName(),
                groups -> {
                  precondition.accept(coordinator);
                  var commit = groups.commitTransactionalOffset(client, data);
                  coordinator.getOwnership().validateCommit(transaction.id(), data);
                  TransactionFloors.addFloors(commit.records(), data.memberId());
                  return commit;
                },
                result));
  }

  /** Returns the errors of the partitions that it removed from {@code requested}. */
  private static TxnOffsetCommitResponseTopic removeInvalidPartitions(
      RequestValidator validator, TxnOffsetCommitRequestTopic requested) {
    Topic topic = validator.resolveTopic(Operation.READ, requested.name(), requested.topicId());
    requested.setName(topic.name()).setTopicId(topic.id());
    TxnOffsetCommitResponseTopic refused =
        new TxnOffsetCommitResponseTopic().setName(topic.name()).setTopicId(topic.id());
    topic.removeInvalidPartitions(
        requested.partitions(),
        partition -> partition.partitionIndex(),
        (error, index) ->
            refused
                .partitions()
                .add(
                    new TxnOffsetCommitResponsePartition()
                        .setPartitionIndex(index)
                        .setErrorCode(error.code())));
    return refused;
  }

  private static TxnOffsetCommitRequestData convertRequest(WriteOffsets request) {
    Map<String, TxnOffsetCommitRequestTopic> topics = new LinkedHashMap<>();
    for (ConsumerOffset offset : request.offsets()) {
      topics
          .computeIfAbsent(offset.topic(), name -> new TxnOffsetCommitRequestTopic().setName(name))
          .partitions()
          .add(
              new TxnOffsetCommitRequestPartition()
                  .setPartitionIndex(offset.partition())
                  .setCommittedOffset(offset.offset())
                  .setCommittedLeaderEpoch(offset.leaderEpoch())
                  .setCommittedMetadata(offset.metadata()));
    }
    return new TxnOffsetCommitRequestData()
        .setGroupId(request.consumerGroupId())
        .setGenerationIdOrMemberEpoch(request.generationId())
        .setMemberId(request.memberId())
        .setGroupInstanceId(request.groupInstanceId())
        .setTopics(new ArrayList<>(topics.values()));
  }

  /** Reports the first error. Refused partitions come first, and their errors are permanent. */
  private static WriteOffsetsResponse convertResponse(
      long requestId, TxnOffsetCommitResponseData response) {
    for (TxnOffsetCommitResponseTopic topic : response.topics()) {
      for (TxnOffsetCommitResponsePartition partition : topic.partitions()) {
        Errors error = Errors.forCode(partition.errorCode());
        if (error != Errors.NONE) {
          ErrorCode code =
              switch (error) {
                case NOT_COORDINATOR, COORDINATOR_NOT_AVAILABLE, COORDINATOR_LOAD_IN_PROGRESS ->
                    ErrorCode.NOT_LEADER;
                default -> ErrorCode.WRITE_REJECTED;
              };
          return new WriteOffsetsResponse(
              requestId,
              code,
              "%s for %s-%d"
                  .formatted(
                      error == PartitionCoordinator.DISK_FULL
                          ? ErrorCode.DISK_FULL.name()
                          : error.name(),
                      Ascii.truncate(topic.name(), MAX_TOPIC_NAME_LENGTH, "..."),
                      partition.partitionIndex()));
        }
      }
    }
    return new WriteOffsetsResponse(requestId, ErrorCode.NONE, "");
  }
}
