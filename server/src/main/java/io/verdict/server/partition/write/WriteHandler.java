package io.verdict.server.partition.write;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.message.BrokerMessage.LocateWrite;
import io.verdict.protocol.message.BrokerMessage.ProducerPing;
import io.verdict.protocol.message.BrokerMessage.Write;
import io.verdict.protocol.message.BrokerMessage.WriteLocation;
import io.verdict.protocol.message.BrokerMessage.WriteResponse;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.trace.Tracer;
import io.verdict.protocol.transaction.Limits;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.partition.Partition;
import io.verdict.server.partition.PartitionLeader;
import io.verdict.server.partition.batch.BatchSequence;
import io.verdict.server.partition.batch.RecordBatches;
import io.verdict.server.partition.log.PartitionState;
import io.verdict.server.partition.log.WriteKind;
import io.verdict.server.partition.producer.ProducerEpoch;
import io.verdict.server.partition.producer.ProducerRegistry;
import io.verdict.server.partition.producer.SequenceOwner;
import io.verdict.server.partition.producer.SequenceState;
import io.verdict.server.partition.transaction.VoteSender;
import io.verdict.server.runtime.EnumCounter;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.TrafficMeter;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Validates the writes of one event loop, admits their producers, and routes them to a leader. */
public final class WriteHandler {
  private static final Logger LOG = LoggerFactory.getLogger(WriteHandler.class);

  /** Leaves room for the sequence state to advance without overflow. */
  private static final long MAX_SEQUENCE = 1L << 62;

  private static final int MAX_KAFKA_TRANSACTION_SEQUENCE = 1 << 30;
  private static final long NO_PRODUCER_ID = -1;

  private final ClusterView cluster;
  private final EnumCounter<ErrorCode> results;
  private final TrafficMeter traffic;
  private final EventLoop loop;
  private final BulkWriteQueue bulkWrites;
  private final ProducerRegistry producers;
  private final Int2ObjectHashMap<Partition> partitions;

  private record NativeResponder(
      EnumCounter<ErrorCode> results,
      Connection connection,
      TransactionId transactionId,
      int groupId,
      long sequence)
      implements WriteCallback {
    @Override
    public void onComplete(ErrorCode error, long baseOffset) {
      results.incrementCount(error);
      Tracer.recordDurableWrite(transactionId, groupId, baseOffset);
      boolean isUnknownError =
          error == ErrorCode.SEQUENCE_EXPIRED && !connection.supportsVersion(Versions.V4);
      connection.send(
          new WriteResponse(
              groupId, sequence, isUnknownError ? ErrorCode.WRITE_REJECTED : error, baseOffset));
    }

    @Override
    public long prefetchCompletion(PartitionState state) {
      return state.prefetchWrite(transactionId)
          + (connection instanceof VoteSender.VotingConnection voting ? voting.prefetchVote() : 0);
    }
  }

  public WriteHandler(
      LoopContext context, ProducerRegistry producers, Int2ObjectHashMap<Partition> partitions) {
    this.cluster = context.cluster();
    this.results = context.metrics().writeResults();
    this.traffic = context.metrics().traffic();
    this.loop = context.loop();
    this.bulkWrites = new BulkWriteQueue(context.background());
    this.producers = producers;
    this.partitions = partitions;
  }

  /**
   * Appends a Kafka producer's batch outside a transaction. A batch with a producer id follows
   * Kafka's sequence rules: a gap is OUT_OF_ORDER_WRITE, an older epoch is PRODUCER_FENCED, and a
   * sequence older than the known ones is WRITE_REJECTED. A malformed batch is INVALID_REQUEST, and
   * {@link RecordBatches#validateBatch} names its defect. A duplicate whose original is deleted may
   * get UNKNOWN_OFFSET.
   */
  public void appendKafkaBatch(
      int groupId, byte[] batch, SequenceRules rules, WriteCallback onComplete) {
    bulkWrites.submitWrite(
        groupId, batch, () -> admitKafkaBatch(groupId, batch, rules, onComplete));
  }

  /** Returns whether Kafka connections should hold back their writes. Any thread may call it. */
  public boolean hasBulkBacklog() {
    return bulkWrites.hasBacklog();
  }

  private void admitKafkaBatch(
      int groupId, byte[] batch, SequenceRules rules, WriteCallback onComplete) {
    admitRequest(
        groupId,
        batch.length,
        countResults(onComplete),
        (leader, callback) ->
            leader.expiredProducers.findState(
                batch,
                (error, expiredState) -> {
                  if (error == ErrorCode.NONE) {
                    routeKafkaBatch(groupId, batch, rules, expiredState, callback);
                  } else {
                    callback.onComplete(error, WriteCallback.UNKNOWN_OFFSET);
                  }
                }));
  }

  /**
   * Runs {@code handler} if the partition is led here and has memory for the request; otherwise
   * refuses. The handler must complete the callback that it is given.
   */
  private void admitRequest(
      int groupId,
      int batchBytes,
      WriteCallback callback,
      BiConsumer<PartitionLeader, WriteCallback> handler) {
    Partition partition = partitions.get(groupId);
    PartitionLeader leader = partition == null ? null : partition.getLeader();
    if (leader == null) {
      callback.onComplete(getRoutingError(groupId), WriteCallback.UNKNOWN_OFFSET);
      return;
    }
    WriteCallback admitted = leader.getRequestBudget().admitWrite(batchBytes, callback);
    if (admitted != null) {
      handler.accept(leader, admitted);
    }
  }

  private void routeKafkaBatch(
      int groupId,
      byte[] batch,
      SequenceRules rules,
      @Nullable SequenceState expiredState,
      WriteCallback callback) {
    boolean isExpiredRetry = isIdempotentRetry(batch, key -> expiredState);
    Partition partition =
        admitBatch(
            groupId,
            batch,
            /* isNative= */ false,
            leader -> isExpiredRetry || isIdempotentRetry(batch, leader::getSequenceState),
            callback);
    if (partition == null) {
      return;
    }
    ByteBuffer header = ByteBuffer.wrap(batch);
    long producerId = header.getLong(RecordBatches.PRODUCER_ID);
    short epoch = header.getShort(RecordBatches.PRODUCER_EPOCH);
    int sequence = header.getInt(RecordBatches.BASE_SEQUENCE);
    WriteKind kind = producerId == NO_PRODUCER_ID ? WriteKind.PLAIN : WriteKind.IDEMPOTENT;
    TransactionId producer =
        new TransactionId(new SequenceOwner.Idempotent(producerId).getKey(), epoch, 0, 0);
    PartitionLeader leader = Objects.requireNonNull(partition.getLeader());
    SequenceState previous = leader.getSequenceState(producer.producerId());
    boolean maySkipSequences =
        previous == null && rules.maySkipSequences() && partition.getState().hasExpiredProducers();
    WriteRequest request =
        new WriteRequest(
            kind,
            producer,
            sequence,
            maySkipSequences ? sequence : 0,
            0,
            batch,
            callback,
            /* carriesCommit= */ false,
            rules.hasUniqueSequences());
    if (RecordBatches.isTransactional(batch)
        || (kind == WriteKind.IDEMPOTENT && (producerId < 0 || epoch < 0 || sequence < 0))) {
      request.refuse(ErrorCode.INVALID_REQUEST);
    } else if (expiredState != null && isExpiredRetry) {
      leader.handleExpiredRetry(request, expiredState);
    } else {
      leader.handleWrite(request, previous);
    }
  }

  /**
   * Appends a batch of a Kafka producer that uses transaction protocol V2. Its record sequences
   * start at 0 in each transaction, and a batch of an earlier transaction is WRITE_REJECTED.
   *
   * @param transactionId the transaction that the batch's producer id and epoch stand for. All
   *     transactions of its producer epoch must use one shard
   */
  public void appendKafkaTransactionalBatch(
      int groupId,
      TransactionId transactionId,
      int timeoutMillis,
      String principal,
      byte[] batch,
      WriteRegistrar registrar,
      WriteCallback onComplete) {
    WriteCallback callback = countResults(onComplete);
    long firstSequence = getFirstSequence(transactionId);
    WriteRequest request =
        new WriteRequest(
            WriteKind.KAFKA_TRANSACTIONAL,
            transactionId,
            firstSequence + readBaseSequence(batch),
            firstSequence,
            timeoutMillis,
            batch,
            callback);
    Partition partition = admitTransactionalBatch(groupId, request);
    if (partition == null) {
      return;
    }
    if (!RecordBatches.isTransactional(batch)
        || transactionId.sequence() >= MAX_KAFKA_TRANSACTION_SEQUENCE) {
      request.refuse(ErrorCode.INVALID_REQUEST);
    } else {
      submitTransactionalWrite(partition, request, principal, null, registrar);
    }
  }

  /**
   * Each transaction of protocol V2 has its own sequences, and abandons the earlier ones' writes.
   */
  public static long getFirstSequence(TransactionId transactionId) {
    return transactionId.sequence() << 32;
  }

  /**
   * As {@link #appendKafkaTransactionalBatch} for protocol V1, whose record sequences continue
   * across the transactions of an epoch.
   */
  public void appendKafkaV1TransactionalBatch(
      int groupId,
      TransactionId transactionId,
      int timeoutMillis,
      String principal,
      byte[] batch,
      WriteRegistrar registrar,
      WriteCallback onComplete) {
    WriteCallback callback = countResults(onComplete);
    Partition partition = partitions.get(groupId);
    PartitionLeader leader = partition == null ? null : partition.getLeader();
    SequenceState previous =
        leader == null ? null : leader.getSequenceState(transactionId.producerId());
    int baseSequence = readBaseSequence(batch);
    long sequence = previous == null ? baseSequence : previous.unwrapKafkaSequence(baseSequence);
    WriteRequest request =
        new WriteRequest(
            WriteKind.KAFKA_TRANSACTIONAL,
            transactionId,
            sequence,
            0,
            timeoutMillis,
            batch,
            callback);
    if (partition == null) {
      request.refuse(getRoutingError(groupId));
    } else if (admitTransactionalBatch(groupId, request) != null) {
      submitTransactionalWrite(partition, request, principal, null, registrar);
    }
  }

  /** Returns -1 for a truncated header, which {@link #admitBatch} refuses. */
  private static int readBaseSequence(byte[] batch) {
    return batch.length < RecordBatches.BASE_SEQUENCE + Integer.BYTES
        ? -1
        : ByteBuffer.wrap(batch).getInt(RecordBatches.BASE_SEQUENCE);
  }

  /**
   * Reports NONE if a shard can decide {@code transactionId} and {@code principal} opened its
   * epoch. The answer may be cached, so the epoch may since have been fenced.
   */
  public void checkTransaction(
      TransactionId transactionId, String principal, Consumer<ErrorCode> callback) {
    if (isValidTransactionId(transactionId)) {
      checkProducer(
          new ProducerEpoch(transactionId.producerId(), transactionId.epoch()),
          principal,
          null,
          callback);
    } else {
      callback.accept(ErrorCode.INVALID_REQUEST);
    }
  }

  public void handleNativeWrite(Connection connection, Write write) {
    int groupId = write.groupId();
    long sequence = write.writeSequence();
    TransactionId transactionId = write.transactionId();
    WriteCallback callback =
        new NativeResponder(results, connection, transactionId, groupId, sequence);
    // Each voting write has its own wrapper, which would displace the producer's connections.
    Connection producer =
        connection instanceof VoteSender.VotingConnection voting ? voting.producer() : connection;
    byte[] batch = write.batch();
    traffic.recordBytes(
        connection.getPeer().principal(), null, batch.length, 0, loop.getRecentNanos());
    WriteRequest request =
        new WriteRequest(
            WriteKind.NATIVE,
            write.transactionId(),
            sequence,
            write.lowestPendingSequence(),
            write.timeoutMillis(),
            batch,
            callback,
            connection instanceof VoteSender.VotingConnection,
            /* hasUniqueSequences= */ true);
    Partition partition = admitTransactionalBatch(groupId, request);
    if (partition == null) {
      return;
    }
    if (RecordBatches.isTransactional(batch)
        || RecordBatches.getProducerId(batch) != NO_PRODUCER_ID) {
      request.refuse(ErrorCode.INVALID_REQUEST);
    } else {
      submitTransactionalWrite(partition, request, producer.getPeer().principal(), producer, null);
    }
  }

  public void locateWrite(Connection connection, LocateWrite request) {
    int groupId = request.groupId();
    WriteCallback callback =
        (error, baseOffset) ->
            connection.send(new WriteLocation(groupId, request.writeSequence(), error, baseOffset));
    admitRequest(
        groupId, 0, callback, (leader, admitted) -> leader.locator.locateWrite(request, admitted));
  }

  public void handlePing(Connection connection, ProducerPing ping) {
    if (cluster.getDescription() != null && ping.producerId() >= 0 && ping.epoch() >= 0) {
      ProducerEpoch producer = new ProducerEpoch(ping.producerId(), ping.epoch());
      checkProducer(producer, connection.getPeer().principal(), connection, error -> {});
    }
  }

  private void checkProducer(
      ProducerEpoch producer,
      String principal,
      @Nullable Connection connection,
      Consumer<ErrorCode> callback) {
    ErrorCode admission = producers.admitProducer(producer, principal, connection, 0);
    if (admission != null) {
      callback.accept(admission);
      return;
    }
    producers.awaitCheck(
        producer,
        error -> {
          if (error == ErrorCode.NONE) {
            checkProducer(producer, principal, connection, callback);
          } else {
            callback.accept(error);
          }
        });
  }

  private @Nullable Partition admitTransactionalBatch(int groupId, WriteRequest request) {
    boolean isNative = request.kind() == WriteKind.NATIVE;
    return admitBatch(groupId, request.batch(), isNative, request, request.callback());
  }

  /**
   * Returns the partition if it is led here and accepts {@code batch}; otherwise refuses.
   *
   * @param retryCheck tells whether the batch has a used sequence, and so cannot be appended. It is
   *     then exempt from the topic's settings, which may have changed since its original was stored
   */
  private @Nullable Partition admitBatch(
      int groupId, byte[] batch, boolean isNative, RetryCheck retryCheck, WriteCallback callback) {
    Partition partition = partitions.get(groupId);
    PartitionLeader leader = partition == null ? null : partition.getLeader();
    ErrorCode error;
    if (partition == null || leader == null) {
      error = getRoutingError(groupId);
    } else if (partition.isInternal()) {
      error = ErrorCode.NOT_AUTHORIZED;
    } else if (batch.length > partition.getMaxBatchBytes(isNative) && !retryCheck.isRetry(leader)) {
      error = ErrorCode.LIMIT_EXCEEDED;
    } else {
      String defect = RecordBatches.validateBatch(batch);
      if (defect == null
          && partition.getTopicConfig().isCompacted()
          && RecordBatches.hasRecordWithoutKey(batch)
          && !retryCheck.isRetry(leader)) {
        defect = RecordBatches.MISSING_KEY;
      }
      if (defect == null) {
        return partition;
      }
      LOG.debug("Refusing a write to group {}: {}", groupId, defect);
      error = ErrorCode.INVALID_REQUEST;
    }
    callback.onComplete(error, WriteCallback.UNKNOWN_OFFSET);
    return null;
  }

  private static boolean isIdempotentRetry(
      byte[] batch, LongFunction<@Nullable SequenceState> statesByKey) {
    BatchSequence header = BatchSequence.fromBatch(batch);
    if (header == null || RecordBatches.isTransactional(batch)) {
      return false;
    }
    SequenceState state =
        statesByKey.apply(new SequenceOwner.Idempotent(header.producerId()).getKey());
    return state != null
        && state.epoch() == header.epoch()
        && state.unwrapKafkaSequence(header.baseSequence()) < state.nextSequence();
  }

  /** Requires that {@code partition} is led here. */
  private void submitTransactionalWrite(
      Partition partition,
      WriteRequest request,
      String principal,
      @Nullable Connection connection,
      @Nullable WriteRegistrar registrar) {
    if (!isValidTransactionId(request.transactionId())
        || request.lowestPendingSequence() < 0
        || request.sequence() < request.lowestPendingSequence()
        || request.sequence() > MAX_SEQUENCE
        || request.timeoutMillis() < 0) {
      request.refuse(ErrorCode.INVALID_REQUEST);
    } else if (request.kind() == WriteKind.NATIVE
        && request.timeoutMillis() > Limits.MAX_TRANSACTION_TIMEOUT_MILLIS) {
      request.refuse(ErrorCode.LIMIT_EXCEEDED);
    } else {
      WriteCallback admitted =
          partition.requestBudget.admitWrite(request.batch().length, request.callback());
      if (admitted != null) {
        routeTransactionalWrite(
            partition.getGroupId(),
            partition,
            request.withCallback(admitted),
            principal,
            connection,
            registrar);
      }
    }
  }

  /** Writes that wait for a producer check or for {@code registrar} come back here, in order. */
  private void routeTransactionalWrite(
      int groupId,
      @Nullable Partition partition,
      WriteRequest request,
      String principal,
      @Nullable Connection connection,
      @Nullable WriteRegistrar registrar) {
    PartitionLeader leader = partition == null ? null : partition.getLeader();
    if (partition == null || leader == null) {
      request.refuse(getRoutingError(groupId));
      return;
    }
    ProducerEpoch producer =
        new ProducerEpoch(request.getProducerId(), request.transactionId().epoch());
    SequenceState previous = leader.getSequenceState(producer.producerId());
    long minCheckId = previous == null ? partition.getMinCheckId() : 0;
    ErrorCode admission = producers.admitProducer(producer, principal, connection, minCheckId);
    if (admission == null) {
      producers.awaitCheck(
          producer, createContinuation(groupId, request, principal, connection, registrar));
    } else if (admission != ErrorCode.NONE) {
      request.refuse(admission);
    } else if (registrar == null || request.hasUsedSequence(previous)) {
      // A delayed duplicate of protocol V1 must not register a later transaction.
      leader.handleWrite(request, previous);
    } else {
      registrar.registerWrite(createContinuation(groupId, request, principal, connection, null));
    }
  }

  private Consumer<ErrorCode> createContinuation(
      int groupId,
      WriteRequest request,
      String principal,
      @Nullable Connection connection,
      @Nullable WriteRegistrar registrar) {
    return error -> {
      if (error == ErrorCode.NONE) {
        routeTransactionalWrite(
            groupId, partitions.get(groupId), request, principal, connection, registrar);
      } else {
        request.refuse(error);
      }
    };
  }

  private boolean isValidTransactionId(TransactionId id) {
    ClusterDescription description = cluster.getDescription();
    return description != null
        && id.producerId() >= 0
        && id.epoch() >= 0
        && id.sequence() >= 0
        && id.shard() >= 0
        && id.shard() < description.shardCount();
  }

  private ErrorCode getRoutingError(int groupId) {
    ClusterMetadata metadata = cluster.getMetadata();
    return groupId < metadata.getNextGroupId() && metadata.getPartition(groupId) == null
        ? ErrorCode.UNKNOWN_TOPIC
        : ErrorCode.NOT_LEADER;
  }

  private WriteCallback countResults(WriteCallback callback) {
    return (error, baseOffset) -> {
      results.incrementCount(error);
      callback.onComplete(error, baseOffset);
    };
  }
}
