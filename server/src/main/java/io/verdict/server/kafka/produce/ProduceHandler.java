package io.verdict.server.kafka.produce;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.ProxyMessage.AppendBatch;
import io.verdict.protocol.message.ProxyMessage.OperationResult;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.metadata.TopicConfig;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.security.Operation;
import io.verdict.protocol.security.ResourceType;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.Limits;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.kafka.common.KafkaTables;
import io.verdict.server.kafka.common.Leadership;
import io.verdict.server.kafka.common.PendingResponse;
import io.verdict.server.kafka.connection.ApiHandler;
import io.verdict.server.kafka.connection.ClientLibrary;
import io.verdict.server.kafka.connection.KafkaConnection;
import io.verdict.server.kafka.connection.KafkaLoop;
import io.verdict.server.kafka.connection.KafkaRequest;
import io.verdict.server.kafka.connection.PartitionKey;
import io.verdict.server.kafka.proxy.ProxyForwarder;
import io.verdict.server.kafka.proxy.ProxySelector;
import io.verdict.server.kafka.transaction.KafkaProducerId;
import io.verdict.server.partition.Broker;
import io.verdict.server.partition.Partition;
import io.verdict.server.partition.batch.BatchSequence;
import io.verdict.server.partition.batch.RecordBatches;
import io.verdict.server.partition.write.SequenceRules;
import io.verdict.server.partition.write.WriteCallback;
import io.verdict.server.partition.write.WriteRegistrar;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Appends the batches of plain, idempotent and transactional producers on a majority. */
final class ProduceHandler implements ApiHandler<ProduceRequestData> {
  private static final int FIRST_VERSION_WITH_LEADER_HINT = 10;
  private static final Result ABORTABLE_GAP =
      new Result(Errors.TRANSACTION_ABORTABLE, "An earlier batch is missing");

  /** This broker may be the isolated one, and only this error makes a client look elsewhere. */
  private static final Result STATE_LOG_UNAVAILABLE =
      new Result(Errors.NOT_LEADER_OR_FOLLOWER, "The transaction state log is unavailable");

  /** Fatal, since the Java client would report any other error as an abortable commit. */
  private static final Result COMMITTED_WITHOUT_BATCH =
      new Result(
          Errors.INVALID_PRODUCER_ID_MAPPING, "The transaction has committed without this batch");

  /** The refusals that can precede a registration, and after which the Java client aborts. */
  private static final Set<Errors> ABORTABLE_ERRORS =
      Set.of(Errors.TRANSACTION_ABORTABLE, Errors.MESSAGE_TOO_LARGE, Errors.INVALID_RECORD);

  private final KafkaLoop loop;
  private final ProxyForwarder proxy;

  private record Result(Errors error, @Nullable String message, long baseOffset, long startOffset) {
    Result(Errors error, @Nullable String message) {
      this(error, message, -1, -1);
    }

    boolean isGap() {
      return error == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER || equals(ABORTABLE_GAP);
    }
  }

  /** A batch, and what its partition's loop needs to know about its request. */
  private record Write(
      int groupId,
      byte[] batch,
      @Nullable TransactionId transactionId,
      String principal,
      SequenceRules rules,
      boolean isProtocolV1,
      boolean waitsForShardQuorum) {}

  ProduceHandler(KafkaLoop loop, ProxyForwarder proxy) {
    this.loop = loop;
    this.proxy = proxy;
    proxy.registerHandler(AppendBatch.class, ProduceHandler::appendForwardedBatch);
  }

  @Override
  public void handleRequest(KafkaRequest request, ProduceRequestData data) {
    if (data.topicData().isEmpty() && data.acks() != 0 && ProxySelector.isProxied(request)) {
      refuseEmptyRequest(request);
      return;
    }
    KafkaConnection connection = request.getConnection();
    BatchPipelines pipelines =
        connection.getAttachment(
            BatchPipelines.class,
            () -> new BatchPipelines(connection::close, connection.loop.node.sessionBudget));
    ProduceResponseData response = new ProduceResponseData();
    KafkaTables.reserveCapacity(response.responses(), data.topicData().size());
    PendingResponse pending = new PendingResponse(() -> sendResponse(request, data, response));
    for (TopicProduceData topic : data.topicData()) {
      TopicProduceResponse topicResponse =
          new TopicProduceResponse().setName(topic.name()).setTopicId(topic.topicId());
      KafkaTables.appendElement(response.responses(), topicResponse);
      for (PartitionProduceData partition : topic.partitionData()) {
        PartitionProduceResponse target =
            new PartitionProduceResponse().setIndex(partition.index());
        topicResponse.partitionResponses().add(target);
        PartitionKey key = new PartitionKey(topic.name(), topic.topicId(), partition.index());
        int groupId = key.findGroupId(loop.getMetadata());
        byte[] batch = copyBatch(partition);
        PartitionMetadata metadata = loop.getMetadata().getPartition(groupId);
        // In a transaction, a reported gap causes an abort instead of duplicates.
        BatchPipelines.Batch pipelined =
            pipelines.addBatch(
                key,
                batch,
                metadata == null ? Leadership.NO_EPOCH : metadata.leaderEpoch(),
                /* mayOvertakeOtherConnection= */ connection.isLibrdkafka()
                    && !RecordBatches.isTransactional(batch));
        Consumer<Result> callback =
            pending.addPart(
                result ->
                    copyResult(
                        completeBatch(pipelined, result), groupId, target, response, request));
        // The Java client answers a gap with a new epoch, so it never needs to skip sequences.
        SequenceRules rules =
            new SequenceRules(
                /* maySkipSequences= */ !connection.isJavaClient()
                    && pipelined != null
                    && !pipelined.mayHaveOvertakenPredecessor(),
                /* hasUniqueSequences= */ connection.isJavaClient() || connection.isLibrdkafka());
        Result refusal = findRefusal(request, data, key, groupId, batch);
        if (refusal != null) {
          callback.accept(refusal);
        } else if (!RecordBatches.isTransactional(batch) && ProxySelector.isProxied(request)) {
          forwardBatch(request, groupId, batch, rules, callback);
        } else if (!RecordBatches.isTransactional(batch)) {
          submitBatch(request, groupId, batch, rules, null, callback);
        } else if (request.isProtocolV1Write()) {
          submitToCurrentTransaction(request, groupId, batch, rules, callback);
        } else {
          TransactionId id = getTransactionId(batch, RecordBatches.getProducerEpoch(batch));
          submitBatch(
              request,
              groupId,
              batch,
              rules,
              id,
              mayFollowRejectedSend(request, batch)
                  ? result -> protectRepeatedCommit(request, data, groupId, id, result, callback)
                  : callback);
        }
      }
    }
    pending.completePart();
  }

  /**
   * kafkajs sends no topic to a broker that it has confused with another, or that an earlier
   * attempt has selected. It would count a success as that broker's answer to the whole call.
   */
  private static void refuseEmptyRequest(KafkaRequest request) {
    TopicProduceResponse topic = new TopicProduceResponse();
    topic
        .partitionResponses()
        .add(new PartitionProduceResponse().setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code()));
    ProduceResponseData response = new ProduceResponseData();
    response.responses().add(topic);
    request.sendResponse(response);
  }

  private void forwardBatch(
      KafkaRequest request,
      int groupId,
      byte[] batch,
      SequenceRules rules,
      Consumer<Result> callback) {
    if (batch.length > TopicConfig.MAX_MESSAGE_BYTES_LIMIT) {
      // No topic accepts it, and it may exceed the size of a native message.
      callback.accept(
          new Result(Errors.MESSAGE_TOO_LARGE, "The batch exceeds the limit of max.message.bytes"));
      return;
    }
    proxy.forwardBatch(
        request,
        groupId,
        new AppendBatch(batch, rules.maySkipSequences(), rules.hasUniqueSequences()),
        /* isIdempotent= */ BatchSequence.fromBatch(batch) != null,
        result ->
            callback.accept(
                new Result(
                    Errors.forCode(result.errorCode()),
                    result.errorMessage(),
                    result.offset(),
                    result.logStartOffset())));
  }

  /** The proxy has checked its client's ACLs, and only a transaction has an owner. */
  private static void appendForwardedBatch(
      KafkaLoop owner, int groupId, AppendBatch append, Consumer<OperationResult> callback) {
    SequenceRules rules = new SequenceRules(append.maySkipSequences(), append.hasUniqueSequences());
    appendBatch(
        owner,
        new Write(
            groupId,
            append.batch(),
            null,
            Peer.ANONYMOUS,
            rules,
            /* isProtocolV1= */ false,
            /* waitsForShardQuorum= */ true),
        result ->
            callback.accept(
                new OperationResult(
                    result.error().code(),
                    result.message(),
                    result.baseOffset(),
                    result.startOffset(),
                    -1,
                    Leadership.NO_EPOCH,
                    List.of())));
  }

  /** Returns the answer to a batch. A gap behind a batch in doubt closes when that is retried. */
  private static Result completeBatch(BatchPipelines.@Nullable Batch batch, Result result) {
    if (batch == null) {
      return result;
    }
    Result answer = result;
    if (result.isGap() && batch.mayHaveOvertakenPredecessor()) {
      batch.recordRetriableGap();
      answer = new Result(Errors.NOT_ENOUGH_REPLICAS, "An earlier batch must be retried first");
    }
    batch.recordResult(answer.error());
    return answer;
  }

  private static byte[] copyBatch(PartitionProduceData partition) {
    return partition.records() instanceof MemoryRecords records
        ? Utils.toArray(records.buffer())
        : new byte[0];
  }

  private @Nullable Result findRefusal(
      KafkaRequest request, ProduceRequestData data, PartitionKey key, int groupId, byte[] batch) {
    if (data.acks() < -1 || data.acks() > 1) {
      return new Result(Errors.INVALID_REQUIRED_ACKS, null);
    }
    if (data.transactionalId() != null
        && !request.isAllowed(
            Operation.WRITE, ResourceType.TRANSACTIONAL_ID, data.transactionalId())) {
      return new Result(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED, null);
    }
    if (!key.isAllowed(request, Operation.WRITE, loop.getMetadata())) {
      return new Result(Errors.TOPIC_AUTHORIZATION_FAILED, null);
    }
    if (groupId == PartitionKey.NO_GROUP) {
      return new Result(key.getUnknownError(loop.getMetadata()), null);
    }
    boolean isTransactional = RecordBatches.isTransactional(batch);
    if (isTransactional && request.isProtocolV1Write() && !request.getConnection().isLibrdkafka()) {
      return new Result(Errors.UNSUPPORTED_VERSION, ClientLibrary.V1_REFUSAL);
    }
    if (isTransactional && data.transactionalId() == null) {
      return new Result(Errors.INVALID_RECORD, "A transactional batch needs a transactional id");
    }
    if (isTransactional
        && !request.isValidTransactionTimeout(getProducer(batch).timeoutSeconds())) {
      return new Result(
          Errors.INVALID_TRANSACTION_TIMEOUT,
          "transaction.timeout.ms exceeds the partition leader's transaction.max.timeout.ms");
    }
    return null;
  }

  private static KafkaProducerId getProducer(byte[] batch) {
    return KafkaProducerId.decodeId(RecordBatches.getProducerId(batch));
  }

  private TransactionId getTransactionId(byte[] batch, long sequence) {
    return getProducer(batch).toTransactionId(sequence, loop.shards.getShardCount());
  }

  /**
   * The Java client's {@code send} throws during an unfinished commit, but keeps its record, and
   * transmits it if the transaction has written to that partition.
   */
  private boolean mayFollowRejectedSend(KafkaRequest request, byte[] batch) {
    BatchSequence sequence = BatchSequence.fromBatch(batch);
    return request.getConnection().isJavaClient()
        && sequence != null
        && sequence.baseSequence() > 0
        && !request.isFromKafkaStreams();
  }

  /**
   * The client gives a batch's error to its pending commit, so that error must not be abortable
   * after a commit. This decides nothing: the batch may be a delayed copy, whose error no client
   * receives.
   */
  private void protectRepeatedCommit(
      KafkaRequest request,
      ProduceRequestData data,
      int groupId,
      TransactionId id,
      Result result,
      Consumer<Result> callback) {
    if (!ABORTABLE_ERRORS.contains(result.error())) {
      callback.accept(result);
      return;
    }
    if (!loop.shards.hasQuorum(id.shard())) {
      // An open or aborted transaction must be refused at once. Any other waits for its outcome.
      loop.<Boolean>callGroupLoop(
          groupId,
          (owner, reply) -> {
            Partition partition = owner.getPartition(groupId);
            if (partition == null) {
              reply.accept(false);
            } else {
              partition.checkOpenOrAborted(id, reply);
            }
          },
          isAbortable -> callback.accept(isAbortable ? result : STATE_LOG_UNAVAILABLE));
      return;
    }
    CoordinatorRequests.checkOwner(
        loop,
        request,
        data.transactionalId(),
        id,
        error -> {
          if (error != Errors.NONE) {
            callback.accept(
                error.exception() instanceof RetriableException ? STATE_LOG_UNAVAILABLE : result);
            return;
          }
          loop.shards.getTransactionStatus(
              id,
              status -> {
                if (status == null) {
                  callback.accept(STATE_LOG_UNAVAILABLE);
                } else {
                  Decision decision = status.decision();
                  callback.accept(
                      decision != null && decision.isCommitted()
                          ? COMMITTED_WITHOUT_BATCH
                          : result);
                }
              });
        });
  }

  /**
   * Every batch of the epoch's earlier transactions was acknowledged, so its partition recognizes a
   * delayed copy as a duplicate. Only a recreated partition would not.
   */
  private void submitToCurrentTransaction(
      KafkaRequest request,
      int groupId,
      byte[] batch,
      SequenceRules rules,
      Consumer<Result> callback) {
    loop.currentTransactions.readTransaction(
        getProducer(batch),
        current -> {
          if (current == null) {
            callback.accept(STATE_LOG_UNAVAILABLE);
          } else if (!current.isOpen()) {
            callback.accept(new Result(Errors.TRANSACTION_ABORTABLE, "The transaction has ended"));
          } else if (current.sequence() > 0
              && request.getConnection().getSendTime().mayPrecedePartition(groupId)) {
            callback.accept(
                new Result(
                    Errors.NOT_ENOUGH_REPLICAS, "The batch may be older than its partition"));
          } else {
            submitBatch(
                request,
                groupId,
                batch,
                rules,
                getTransactionId(batch, current.sequence()),
                result ->
                    callback.accept(
                        // librdkafka treats a gap, which a recreated topic causes, as fatal.
                        result.error() == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER
                            ? ABORTABLE_GAP
                            : result));
          }
        });
  }

  private void submitBatch(
      KafkaRequest request,
      int groupId,
      byte[] batch,
      SequenceRules rules,
      @Nullable TransactionId id,
      Consumer<Result> callback) {
    KafkaConnection connection = request.getConnection();
    Write write =
        new Write(
            groupId,
            batch,
            id,
            connection.getPrincipal(),
            rules,
            request.isProtocolV1Write(),
            /* waitsForShardQuorum= */ request.isFromConnectSource());
    loop.callGroupLoop(groupId, (owner, reply) -> appendBatch(owner, write, reply), callback);
  }

  private static void appendBatch(KafkaLoop owner, Write write, Consumer<Result> callback) {
    int groupId = write.groupId();
    byte[] batch = write.batch();
    Broker broker = owner.getBroker();
    if (broker == null) {
      callback.accept(new Result(Errors.NOT_LEADER_OR_FOLLOWER, null));
      return;
    }
    WriteCallback onWrite =
        (error, baseOffset) -> {
          Partition partition = broker.getPartition(groupId);
          long startOffset = partition == null ? -1 : partition.getLogStartOffset();
          // Clients take this error for a success without an offset.
          Errors success =
              baseOffset == WriteCallback.UNKNOWN_OFFSET
                  ? Errors.DUPLICATE_SEQUENCE_NUMBER
                  : Errors.NONE;
          callback.accept(
              error == ErrorCode.NONE
                  ? new Result(success, null, baseOffset, startOffset)
                  : convertError(owner, write, error));
        };
    TransactionId id = write.transactionId();
    if (id == null) {
      broker.getWriteHandler().appendKafkaBatch(groupId, batch, write.rules(), onWrite);
      return;
    }
    int timeoutMillis = getProducer(batch).getTimeoutMillis();
    WriteRegistrar registrar =
        onResult -> owner.shards.registerWrite(id, groupId, timeoutMillis, onResult);
    if (write.isProtocolV1()) {
      broker
          .getWriteHandler()
          .appendKafkaV1TransactionalBatch(
              groupId, id, timeoutMillis, write.principal(), batch, registrar, onWrite);
    } else if (owner.shards.hasQuorum(id.shard())) {
      broker
          .getWriteHandler()
          .appendKafkaTransactionalBatch(
              groupId, id, timeoutMillis, write.principal(), batch, registrar, onWrite);
    } else if (write.waitsForShardQuorum()
        || Leadership.checkLeader(broker.getPartition(groupId), Leadership.NO_EPOCH)
            != Errors.NONE) {
      // This broker may be the isolated one, and only this error makes a client look elsewhere.
      callback.accept(new Result(Errors.NOT_LEADER_OR_FOLLOWER, null));
    } else {
      callback.accept(
          new Result(Errors.TRANSACTION_ABORTABLE, "The transaction state log has no quorum"));
    }
  }

  /**
   * An outage is retriable, as in Kafka. An abort would succeed at once, so an application that
   * limits its attempts, as Spring does by default, would exhaust them and skip its input.
   */
  private static Result convertError(KafkaLoop owner, Write write, ErrorCode error) {
    int groupId = write.groupId();
    byte[] batch = write.batch();
    boolean isTransactional = RecordBatches.isTransactional(batch);
    return switch (error) {
      // Unlike NOT_ENOUGH_REPLICAS, this makes the client look for an isolated leader's successor.
      case NOT_LEADER -> new Result(Errors.NOT_LEADER_OR_FOLLOWER, null);
      case NO_QUORUM ->
          new Result(Errors.NOT_LEADER_OR_FOLLOWER, "The leader cannot reach a quorum");
      case UNKNOWN_TOPIC -> new Result(Errors.UNKNOWN_TOPIC_OR_PARTITION, null);
      case OVERLOADED -> new Result(Errors.NOT_ENOUGH_REPLICAS, "The partition is overloaded");
      case DISK_FULL ->
          new Result(
              Errors.NOT_ENOUGH_REPLICAS,
              "DISK_FULL: the partition or the state log has no majority with free disk space");
      case LIMIT_EXCEEDED -> convertExceededLimit(owner.getPartition(groupId), batch);
      case NOT_AUTHORIZED ->
          new Result(
              Errors.TOPIC_AUTHORIZATION_FAILED,
              "The topic is internal, or another principal opened the producer");
      case UNKNOWN_PRODUCER -> new Result(Errors.INVALID_PRODUCER_ID_MAPPING, null);
      // The abort that follows finds out whether the epoch was replaced or only closed as idle.
      case PRODUCER_FENCED ->
          isTransactional
              ? new Result(Errors.TRANSACTION_ABORTABLE, "The producer's epoch is closed")
              : new Result(Errors.INVALID_PRODUCER_EPOCH, null);
      case WRITE_REJECTED ->
          isTransactional
              ? new Result(
                  Errors.TRANSACTION_ABORTABLE,
                  "The transaction has ended, or has waited too long for a broker's memory")
              : new Result(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER, null);
      case CONFLICT -> COMMITTED_WITHOUT_BATCH;
      case OUT_OF_ORDER_WRITE -> new Result(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER, null);
      case INVALID_REQUEST -> convertInvalidBatch(owner.getPartition(groupId), batch);
      default -> new Result(Errors.UNKNOWN_SERVER_ERROR, error.name());
    };
  }

  /** A client resends a batch after CORRUPT_MESSAGE, which repairs damage in transit. */
  private static Result convertInvalidBatch(@Nullable Partition partition, byte[] batch) {
    String defect = RecordBatches.validateBatch(batch);
    if (defect == null) {
      defect =
          partition != null
                  && partition.isLeader()
                  && partition.getTopicConfig().isCompacted()
                  && RecordBatches.hasRecordWithoutKey(batch)
              ? RecordBatches.MISSING_KEY
              : "The batch has an invalid producer id, epoch or sequence";
    }
    return new Result(
        defect.equals(RecordBatches.CHECKSUM_MISMATCH)
            ? Errors.CORRUPT_MESSAGE
            : Errors.INVALID_RECORD,
        defect);
  }

  /** The Java client splits and resends a batch after MESSAGE_TOO_LARGE, without a retry limit. */
  private static Result convertExceededLimit(@Nullable Partition partition, byte[] batch) {
    if (partition != null && batch.length > partition.getMaxBatchBytes(/* isNative= */ false)) {
      return new Result(
          Errors.MESSAGE_TOO_LARGE,
          "The batch of %d bytes exceeds max.message.bytes".formatted(batch.length));
    }
    return new Result(
        Errors.POLICY_VIOLATION,
        "The transaction exceeds %d bytes in this partition"
            .formatted(Limits.MAX_TRANSACTION_BYTES));
  }

  private void copyResult(
      Result result,
      int groupId,
      PartitionProduceResponse target,
      ProduceResponseData response,
      KafkaRequest request) {
    target
        .setErrorCode(request.encodeTransactionError(result.error()))
        .setErrorMessage(result.message())
        .setBaseOffset(result.baseOffset())
        .setLogStartOffset(result.startOffset());
    Leadership.Hint hint = Leadership.findHint(loop.getMetadata(), groupId, result.error());
    if (hint == null || request.getVersion() < FIRST_VERSION_WITH_LEADER_HINT) {
      return;
    }
    BrokerMetadata leader = hint.broker();
    target.currentLeader().setLeaderId(leader.nodeId()).setLeaderEpoch(hint.leaderEpoch());
    if (response.nodeEndpoints().find(leader.nodeId()) == null) {
      response
          .nodeEndpoints()
          .add(
              new ProduceResponseData.NodeEndpoint()
                  .setNodeId(leader.nodeId())
                  .setHost(leader.address().host())
                  .setPort(leader.address().port())
                  .setRack(leader.rack()));
    }
  }

  /** With acks=0, closing the connection is the only way to make a client refresh its metadata. */
  private static void sendResponse(
      KafkaRequest request, ProduceRequestData data, ProduceResponseData response) {
    if (data.acks() == 0) {
      if (hasError(response, error -> error != Errors.NONE)) {
        request.getConnection().close();
      }
      request.completeRequest();
    } else {
      request.sendResponse(response);
    }
  }

  private static boolean hasError(ProduceResponseData response, Predicate<Errors> predicate) {
    return response.responses().stream()
        .flatMap(topic -> topic.partitionResponses().stream())
        .anyMatch(partition -> predicate.test(Errors.forCode(partition.errorCode())));
  }
}
