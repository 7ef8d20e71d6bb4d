package io.verdict.server.kafka.produce;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.CoordinatorMessage.TransactionStatus;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.kafka.connection.ApiHandler;
import io.verdict.server.kafka.connection.ConnectionAttachment;
import io.verdict.server.kafka.connection.KafkaLoop;
import io.verdict.server.kafka.connection.KafkaRequest;
import io.verdict.server.kafka.transaction.KafkaProducerId;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Commits or aborts a Kafka producer's transaction with one state-log record. The response depends
 * only on the log, so a retry on any broker, even after fencing, gets the logged outcome.
 *
 * <p>The Java client's first EndTxn can overtake records that it has not sent yet, which would then
 * become part of its next transaction. It sends them before any retry, so the first EndTxn gets a
 * retriable error. See journal/decisions/kafka-protocol.md.
 *
 * <p>Version 4 comes from a Java process that ends another one's transaction, as Flink does at
 * recovery, and so has no records to overtake. {@link ResumptionState} recognizes its later
 * requests.
 */
final class EndTxnHandler implements ApiHandler<EndTxnRequestData> {
  private static final int RESUMING_VERSION = 4;

  /** Kafka's epoch has 15 bits, so the transaction with this one is followed by a new epoch. */
  private static final short LAST_KAFKA_EPOCH = Short.MAX_VALUE - 1;

  /** Limits the retry rate of a producer with a small {@code retry.backoff.ms}. */
  private static final long UNAVAILABLE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final KafkaLoop loop;
  private final TransactionV1Handler protocolV1;

  private static final class PreviousRequest implements ConnectionAttachment {
    private @Nullable EndTxnRequestData previous;

    /** Returns whether {@code request} repeats the connection's previous EndTxn. */
    boolean recordRequest(EndTxnRequestData request) {
      boolean isRepeated = request.equals(previous);
      previous = request;
      return isRepeated;
    }
  }

  EndTxnHandler(KafkaLoop loop, TransactionV1Handler protocolV1) {
    this.loop = loop;
    this.protocolV1 = protocolV1;
  }

  @Override
  public void handleRequest(KafkaRequest request, EndTxnRequestData data) {
    if (request.getVersion() < RESUMING_VERSION
        || (hasResumingVersion(request) && request.getConnection().isLibrdkafka())) {
      protocolV1.endTransaction(request, data);
    } else if (!CoordinatorRequests.isCoordinator(loop)) {
      sendError(request, Errors.NOT_COORDINATOR);
    } else if (mayOvertakeRecords(request, data)
        && !request
            .getConnection()
            .getAttachment(PreviousRequest.class, PreviousRequest::new)
            .recordRequest(data)) {
      sendError(request, Errors.CONCURRENT_TRANSACTIONS);
    } else {
      decideTransaction(request, data);
    }
  }

  /** Kafka Streams flushes before it commits, but not before it aborts. */
  private boolean mayOvertakeRecords(KafkaRequest request, EndTxnRequestData data) {
    return loop.node.isEndTxnRetryRequired()
        && !hasResumingVersion(request)
        && !(data.committed() && request.isFromKafkaStreams());
  }

  private void decideTransaction(KafkaRequest request, EndTxnRequestData data) {
    if (hasResumingVersion(request)) {
      ResumptionState.getState(request).recordResumption();
    }
    TransactionId id =
        KafkaProducerId.decodeId(data.producerId())
            .toTransactionId(data.producerEpoch(), loop.shards.getShardCount());
    CoordinatorRequests.checkOwner(
        loop,
        request,
        data.transactionalId(),
        id,
        error -> {
          if (error == Errors.NONE) {
            loop.shards.decideTransaction(
                id, data.committed(), status -> handleStatus(request, data, status));
          } else {
            sendError(request, error);
          }
        });
  }

  private void handleStatus(
      KafkaRequest request, EndTxnRequestData data, @Nullable TransactionStatus status) {
    Decision decision = status == null ? null : status.decision();
    if (status != null && status.error() == ErrorCode.UNKNOWN_TOPIC && data.committed()) {
      handleDeletedTopic(request, data, status.transactionId());
    } else if (decision == null) {
      sendError(request, CoordinatorRequests.convertFailure(status));
    } else if (decision.isCommitted() && !data.committed()) {
      sendError(request, Errors.INVALID_TXN_STATE);
    } else if (hasResumingVersion(request)
        || (isResumed(request, data) && decision.isCommitted() != data.committed())) {
      reportOutcome(request, data, decision);
    } else if (decision.isAbortedFor(AbortReason.FENCED)) {
      reopenClosedEpoch(request, data);
    } else if (!decision.isCommitted() && data.committed()) {
      sendError(request, Errors.TRANSACTION_ABORTABLE);
    } else if (data.producerEpoch() < LAST_KAFKA_EPOCH) {
      sendNextEpoch(request, data.producerId(), data.producerEpoch() + 1);
    } else {
      rollOverEpoch(request, data);
    }
  }

  /** A producer can abort and write its records again, but a process that resumes cannot. */
  private void handleDeletedTopic(KafkaRequest request, EndTxnRequestData data, TransactionId id) {
    if (isResumed(request, data)) {
      loop.shards.commitRemainingPartitions(id, status -> handleStatus(request, data, status));
    } else {
      sendError(request, Errors.TRANSACTION_ABORTABLE);
    }
  }

  private static boolean isResumed(KafkaRequest request, EndTxnRequestData data) {
    return ResumptionState.getState(request).isResumed(data.transactionalId());
  }

  private static boolean hasResumingVersion(KafkaRequest request) {
    return request.getVersion() == RESUMING_VERSION;
  }

  /** The response cannot carry a next epoch, so the client must initialize before it continues. */
  private void reportOutcome(KafkaRequest request, EndTxnRequestData data, Decision decision) {
    if (decision.isAbortedFor(AbortReason.FENCED)) {
      sendError(request, Errors.PRODUCER_FENCED);
    } else if (decision.isCommitted() != data.committed()) {
      sendError(request, Errors.INVALID_TXN_STATE);
    } else {
      request.sendResponse(new EndTxnResponseData());
    }
  }

  /** If no other instance has replaced the producer, its epoch was only closed as idle. */
  private void reopenClosedEpoch(KafkaRequest request, EndTxnRequestData data) {
    openSuccessor(
        request,
        data,
        (error, producerId) -> {
          if (error != Errors.NONE) {
            sendError(request, error);
          } else if (data.committed()) {
            // The client now aborts, which gets the same successor.
            sendError(request, Errors.TRANSACTION_ABORTABLE);
          } else {
            sendNextEpoch(request, producerId, 0);
          }
        });
  }

  private void rollOverEpoch(KafkaRequest request, EndTxnRequestData data) {
    openSuccessor(
        request,
        data,
        (error, producerId) -> {
          if (error == Errors.NONE) {
            sendNextEpoch(request, producerId, 0);
          } else if (error == Errors.COORDINATOR_NOT_AVAILABLE) {
            sendError(request, error);
          } else {
            // This outcome must be reported. The epoch is closed, so the next transaction fails.
            sendNextEpoch(request, data.producerId(), Short.MAX_VALUE);
          }
        });
  }

  private void openSuccessor(
      KafkaRequest request, EndTxnRequestData data, BiConsumer<Errors, Long> callback) {
    KafkaProducerId previous = KafkaProducerId.decodeId(data.producerId());
    InitProducerIdHandler.openEpoch(
        loop, request, data.transactionalId(), previous, previous.timeoutSeconds(), callback);
  }

  private static void sendNextEpoch(KafkaRequest request, long producerId, int kafkaEpoch) {
    request.sendResponse(
        new EndTxnResponseData().setProducerId(producerId).setProducerEpoch((short) kafkaEpoch));
  }

  private void sendError(KafkaRequest request, Errors error) {
    EndTxnResponseData response =
        new EndTxnResponseData().setErrorCode(request.encodeTransactionError(error));
    if (error == Errors.COORDINATOR_NOT_AVAILABLE) {
      loop.getEventLoop().schedule(UNAVAILABLE_DELAY_NANOS, () -> request.sendResponse(response));
    } else {
      request.sendResponse(response);
    }
  }
}
