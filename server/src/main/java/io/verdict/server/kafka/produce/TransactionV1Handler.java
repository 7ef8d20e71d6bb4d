package io.verdict.server.kafka.produce;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.CoordinatorMessage.CurrentTransaction;
import io.verdict.protocol.message.CoordinatorMessage.TransactionRegistration;
import io.verdict.protocol.message.CoordinatorMessage.TransactionStatus;
import io.verdict.protocol.timing.NodeTiming;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.kafka.common.PartitionResults;
import io.verdict.server.kafka.connection.ConnectionAttachment;
import io.verdict.server.kafka.connection.KafkaLoop;
import io.verdict.server.kafka.connection.KafkaRequest;
import io.verdict.server.kafka.connection.SendTimeBounds.Bound;
import io.verdict.server.kafka.transaction.KafkaProducerId;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Coordinates librdkafka's transactions, whose requests do not name their transaction. An add
 * request binds its connection to the shard's current transaction, and EndTxn decides that one. See
 * journal/decisions/kafka-transactions-v1.md.
 *
 * <p>It relies on three properties of librdkafka: it has one connection to its coordinator at a
 * time, it commits only after every write was acknowledged, and it answers UNKNOWN_PRODUCER_ID to
 * an abort by opening a new epoch.
 */
final class TransactionV1Handler {
  /** Fails a commit as abortable, and completes an abort. */
  private static final Errors ABORTED = Errors.UNKNOWN_PRODUCER_ID;

  /** Fatal for the client, since no other error leaves the outcome open. */
  private static final Errors OUTCOME_UNKNOWN = Errors.INVALID_TXN_STATE;

  private final KafkaLoop loop;
  private final TransactionStartQueue startQueue;

  /**
   * The result of a read for a connection.
   *
   * @param isExact whether it is the client's transaction. Otherwise the client may still be ending
   *     the previous one, which has committed
   */
  private record Binding(
      long kafkaProducerId, CurrentTransaction transaction, boolean isExact, long readNanos) {}

  private static final class ConnectionState implements ConnectionAttachment {
    @Nullable Binding binding;

    /** The binding of the last transaction whose commit this connection has reported. */
    @Nullable Binding committed;

    /**
     * The transaction that the last add request of each API found not to have begun. The client has
     * one request of each in flight, so only the next one of the same API follows that response.
     */
    final Map<ApiKeys, TransactionId> lastAddIds = new EnumMap<>(ApiKeys.class);
  }

  TransactionV1Handler(KafkaLoop loop) {
    this.loop = loop;
    startQueue = new TransactionStartQueue(loop);
  }

  /** Produce checks the partitions, and the permission to write to them. */
  void addPartitions(KafkaRequest request, AddPartitionsToTxnRequestData data) {
    bindTransaction(
        request,
        data.v3AndBelowTransactionalId(),
        data.v3AndBelowProducerId(),
        error -> request.sendResponse(PartitionResults.createResponse(data, error)));
  }

  void addOffsets(KafkaRequest request, AddOffsetsToTxnRequestData data) {
    bindTransaction(
        request,
        data.transactionalId(),
        data.producerId(),
        error ->
            request.sendResponse(new AddOffsetsToTxnResponseData().setErrorCode(error.code())));
  }

  /**
   * Succeeds even if the transaction cannot commit: after a permanent refusal, librdkafka would
   * abort without a request, and keep its epoch.
   */
  private void bindTransaction(
      KafkaRequest request, String transactionalId, long kafkaProducerId, Consumer<Errors> reply) {
    if (!request.getConnection().isLibrdkafka()) {
      // Its first write is refused, in a response that has room for the reason.
      reply.accept(Errors.NONE);
    } else if (!CoordinatorRequests.isCoordinator(loop)) {
      refuseAddRequest(request, kafkaProducerId, Errors.NOT_COORDINATOR, reply);
    } else {
      readTransaction(
          request,
          transactionalId,
          kafkaProducerId,
          error -> refuseAddRequest(request, kafkaProducerId, error, reply),
          current -> {
            getState(request).binding =
                new Binding(kafkaProducerId, current, /* isExact= */ true, getNowNanos());
            if (current.isOpen() && !current.hasBegun()) {
              registerTransaction(request, kafkaProducerId, current, reply);
            } else {
              reply.accept(Errors.NONE);
            }
          });
    }
  }

  /**
   * The client closes the connection after this refusal, and may next abort. Only this connection
   * shows that the request followed the previous commit, and so began the next transaction.
   */
  private void refuseAddRequest(
      KafkaRequest request, long kafkaProducerId, Errors error, Consumer<Errors> reply) {
    Binding committed = getState(request).committed;
    if (committed != null && committed.kafkaProducerId() == kafkaProducerId) {
      startQueue.registerStart(
          createRegistration(
              kafkaProducerId, committed.transaction().sequence() + 1, /* hasBegun= */ true));
    }
    reply.accept(error);
  }

  /**
   * An application can commit although its offsets were not written. Such a transaction must not
   * count as unused, or the next one would get its sequence, and with it its delayed commit.
   *
   * <p>An add request is no delayed copy if it follows a response that was sent after the previous
   * commit: that commit's own, or a refusal that makes the client repeat the request. Logging that
   * lets the client abort on another connection before it has written anything.
   */
  private void registerTransaction(
      KafkaRequest request,
      long kafkaProducerId,
      CurrentTransaction current,
      Consumer<Errors> reply) {
    ConnectionState state = getState(request);
    TransactionId id = getTransactionId(kafkaProducerId, current);
    TransactionId lastAddId = state.lastAddIds.put(request.getHeader().apiKey(), id);
    Binding committed = state.committed;
    boolean hasBegun =
        id.equals(lastAddId)
            || (committed != null
                && committed.kafkaProducerId() == kafkaProducerId
                && committed.transaction().sequence() + 1 == current.sequence());
    Errors result =
        hasBegun || current.sequence() == 0 ? Errors.NONE : Errors.CONCURRENT_TRANSACTIONS;
    var registration = createRegistration(kafkaProducerId, current.sequence(), hasBegun);
    if (request.getHeader().apiKey() == ApiKeys.ADD_OFFSETS_TO_TXN) {
      loop.shards.registerTransaction(
          registration,
          error -> {
            if (hasBegun) {
              startQueue.handleResult(registration, error);
            }
            reply.accept(
                error == ErrorCode.NO_QUORUM || error == ErrorCode.DISK_FULL
                    ? Errors.COORDINATOR_NOT_AVAILABLE
                    : result);
          });
      return;
    }
    if (hasBegun) {
      // No outcome depends on this record, so the client does not wait for it.
      startQueue.registerStart(registration);
    }
    reply.accept(result);
  }

  private TransactionRegistration createRegistration(
      long kafkaProducerId, long sequence, boolean hasBegun) {
    KafkaProducerId producer = KafkaProducerId.decodeId(kafkaProducerId);
    return new TransactionRegistration(
        producer.toTransactionId(sequence, loop.shards.getShardCount()),
        /* hasWrites= */ false,
        new int[0],
        producer.getTimeoutMillis(),
        hasBegun);
  }

  void endTransaction(KafkaRequest request, EndTxnRequestData data) {
    Binding binding = findBinding(request, data.producerId());
    if (!request.getConnection().isLibrdkafka()) {
      sendResult(request, Errors.UNSUPPORTED_VERSION);
    } else if (binding != null
        && (data.committed() ? wasSentAfter(request, binding) : binding.isExact())) {
      decideTransaction(request, data, binding);
    } else {
      endUnboundTransaction(request, data);
    }
  }

  private static boolean wasSentAfter(KafkaRequest request, Binding binding) {
    return request.getConnection().getSendTime().getProvenOrder(Bound::monotonicNanos).baseVersion()
        >= binding.readNanos();
  }

  /** The client has lost the connection on which it began, and perhaps ended, the transaction. */
  private void endUnboundTransaction(KafkaRequest request, EndTxnRequestData data) {
    readTransaction(
        request,
        data.transactionalId(),
        data.producerId(),
        error -> sendResult(request, error),
        current -> {
          boolean isExact = current.hasBegun() || current.sequence() == 0;
          Binding binding = new Binding(data.producerId(), current, isExact, getNowNanos());
          if (current.isOpen() && data.committed()) {
            commitUnboundTransaction(request, binding);
          } else if (isExact) {
            // A delayed abort is harmless, since the client commits nothing more in its epoch.
            decideTransaction(request, data, binding);
          } else if (current.isOpen()) {
            awaitInquiry(request, binding);
          } else {
            sendResult(request, current.sequence() < 0 ? Errors.PRODUCER_FENCED : OUTCOME_UNKNOWN);
          }
        });
  }

  /**
   * If the current transaction is unused, the client is repeating the previous one's commit.
   * Nothing is logged for that, so the shard's sequences stay equal to the client's count.
   */
  private void commitUnboundTransaction(KafkaRequest request, Binding binding) {
    if (binding.isExact()) {
      requireRepetition(request, binding);
      return;
    }
    loop.shards.getTransactionUsage(
        getTransactionId(binding.kafkaProducerId(), binding.transaction()),
        usage -> {
          if (usage == null) {
            sendResult(request, Errors.COORDINATOR_NOT_AVAILABLE);
          } else if (usage.isUnused()) {
            sendResult(request, Errors.NONE);
          } else {
            requireRepetition(request, binding);
          }
        });
  }

  /** A commit request may be older than the bound transaction, but its repetition is not. */
  private static void requireRepetition(KafkaRequest request, Binding binding) {
    getState(request).binding = binding;
    sendResult(request, Errors.CONCURRENT_TRANSACTIONS);
  }

  /**
   * librdkafka reports some connection errors during a commit as abortable. So an abort may concern
   * the previous transaction, and must not succeed unless a partition shows a later record.
   */
  private void awaitInquiry(KafkaRequest request, Binding binding) {
    Binding first =
        Objects.requireNonNullElse(findBinding(request, binding.kafkaProducerId()), binding);
    getState(request).binding = first;
    long timeoutNanos =
        new NodeTiming(loop.getContext().cluster().getTiming()).getDelegatedRequestTimeoutNanos();
    sendResult(
        request,
        getNowNanos() - first.readNanos() < timeoutNanos
            ? Errors.CONCURRENT_TRANSACTIONS
            : OUTCOME_UNKNOWN);
  }

  private void decideTransaction(KafkaRequest request, EndTxnRequestData data, Binding binding) {
    TransactionId id = getTransactionId(data.producerId(), binding.transaction());
    Consumer<@Nullable TransactionStatus> callback =
        status -> reportDecision(request, data, binding, status);
    if (!binding.transaction().isOpen()) {
      sendResult(request, ABORTED);
    } else if (data.committed()) {
      loop.shards.commitEvenIfEmpty(id, callback);
    } else {
      loop.shards.decideTransaction(id, /* commit= */ false, callback);
    }
  }

  private void reportDecision(
      KafkaRequest request,
      EndTxnRequestData data,
      Binding binding,
      @Nullable TransactionStatus status) {
    Decision decision = status == null ? null : status.decision();
    if (decision == null) {
      sendResult(request, CoordinatorRequests.convertFailure(status));
    } else if (decision.isCommitted()) {
      getState(request).binding = null;
      getState(request).committed = binding.isExact() ? binding : null;
      sendResult(request, data.committed() ? Errors.NONE : Errors.INVALID_TXN_STATE);
    } else if (binding.isExact()) {
      sendResult(request, ABORTED);
    } else {
      endUnboundTransaction(request, data);
    }
  }

  private void readTransaction(
      KafkaRequest request,
      String transactionalId,
      long kafkaProducerId,
      Consumer<Errors> onError,
      Consumer<CurrentTransaction> callback) {
    KafkaProducerId producer = KafkaProducerId.decodeId(kafkaProducerId);
    Consumer<@Nullable CurrentTransaction> onRead =
        current -> {
          if (current == null) {
            onError.accept(Errors.COORDINATOR_NOT_AVAILABLE);
          } else {
            callback.accept(current);
          }
        };
    CoordinatorRequests.checkOwner(
        loop,
        request,
        transactionalId,
        producer.toTransactionId(0, loop.shards.getShardCount()),
        error -> {
          if (error == Errors.NONE) {
            loop.currentTransactions.readTransaction(producer, onRead);
          } else {
            onError.accept(error);
          }
        });
  }

  private TransactionId getTransactionId(long kafkaProducerId, CurrentTransaction transaction) {
    return KafkaProducerId.decodeId(kafkaProducerId)
        .toTransactionId(transaction.sequence(), loop.shards.getShardCount());
  }

  private static @Nullable Binding findBinding(KafkaRequest request, long kafkaProducerId) {
    Binding binding = getState(request).binding;
    return binding != null && binding.kafkaProducerId() == kafkaProducerId ? binding : null;
  }

  private static ConnectionState getState(KafkaRequest request) {
    return request.getConnection().getAttachment(ConnectionState.class, ConnectionState::new);
  }

  private long getNowNanos() {
    return loop.getEventLoop().getMonotonicNanos();
  }

  private static void sendResult(KafkaRequest request, Errors error) {
    // librdkafka takes this error for an abort, but a recovery may have lost the epoch's commit.
    Errors result = error == Errors.INVALID_PRODUCER_ID_MAPPING ? OUTCOME_UNKNOWN : error;
    request.sendResponse(new EndTxnResponseData().setErrorCode(result.code()));
  }
}
