package io.verdict.simulation;

import static java.util.Objects.requireNonNull;

import io.verdict.testkit.history.Event;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.InitProducerIdResponse;

/**
 * One instance of a producer of transaction protocol V1, with librdkafka's reactions to errors. A
 * delayed request that joined or ended a later transaction would show in the history as a partial
 * or repeated transaction, or here as a wrong consumer offset.
 */
final class LibrdkafkaProducer implements SequentialClient.Step {
  private static final double REPLACEMENT_PROBABILITY = 0.03;
  private static final double ABORT_PROBABILITY = 0.1;
  private static final double DISCONNECTION_PROBABILITY = 0.3;

  /** After a retriable error: a delivery timeout, or a connection error that is not retried. */
  private static final double ABANDONMENT_PROBABILITY = 0.15;

  private final RunContext context;
  private final KafkaWorkload workload;
  private final KafkaProtocolClient client;
  private final int number;
  private final int idNumber;
  private final String transactionalId;
  private final String groupId;
  private final int timeoutMillis;
  private final Map<TopicPartition, Integer> sequences = new HashMap<>();
  private ProtocolV1Epoch epoch;
  private long nextOffset;
  private long committedOffset = -1;
  private boolean isReplaced;
  private boolean hasFailed;

  LibrdkafkaProducer(RunContext context, KafkaWorkload workload, int idNumber) {
    this.context = context;
    this.workload = workload;
    this.idNumber = idNumber;
    number = workload.allocateNumber();
    client = workload.createClient(number, /* isJava= */ false);
    client.usesProtocolV1 = true;
    transactionalId = "librdkafka-" + idNumber;
    groupId = "librdkafka-group-" + number;
    timeoutMillis = context.drawElement(List.of(2_000, 10_000, 10_000));
    epoch = new ProtocolV1Epoch(transactionalId, -1, (short) -1);
  }

  @Override
  public void runStep(Runnable onCompletion) {
    if (hasFailed) {
      onCompletion.run();
    } else if (epoch.producerId() < 0) {
      long startNanos = context.createTimestamp();
      openEpoch(
          () -> {
            context.recordEvent(
                new Event.ProducerOpen(context.createTimestamp(), startNanos, idNumber, number));
            onCompletion.run();
          });
    } else {
      if (context.drawEvent(REPLACEMENT_PROBABILITY)) {
        startReplacement();
      }
      new Transaction(onCompletion).writeNextRecord();
    }
  }

  private void startReplacement() {
    if (!isReplaced) {
      isReplaced = true;
      workload.startClient(new LibrdkafkaProducer(context, workload, idNumber));
    }
  }

  private void openEpoch(Runnable onCompletion) {
    var request =
        new InitProducerIdRequestData()
            .setTransactionalId(transactionalId)
            .setTransactionTimeoutMs(timeoutMillis)
            .setProducerId(epoch.producerId())
            .setProducerEpoch(epoch.epoch());
    callCoordinator(
        CoordinatorType.TRANSACTION,
        request,
        (error, response) -> {
          hasFailed = error != Errors.NONE;
          checkResponse(
              !hasFailed || (error == Errors.PRODUCER_FENCED && isReplaced), request, error);
          epoch =
              new ProtocolV1Epoch(
                  transactionalId, ((InitProducerIdResponse) requireNonNull(response)).data());
          sequences.clear();
          onCompletion.run();
        });
  }

  private void checkCommittedOffset(Runnable onCompletion) {
    callCoordinator(
        CoordinatorType.GROUP,
        KafkaRequests.createOffsetFetch(groupId),
        (error, response) -> {
          long offset = KafkaRequests.getCommittedOffset(response);
          if (offset != committedOffset) {
            throw new AssertionError(
                "%s has offset %d, but its last committed transaction wrote %d"
                    .formatted(groupId, offset, committedOffset));
          }
          onCompletion.run();
        });
  }

  private void callCoordinator(
      CoordinatorType type, ApiMessage request, KafkaProtocolClient.Callback onResult) {
    String key = type == CoordinatorType.GROUP ? groupId : transactionalId;
    client.callWithRetries(
        callback -> client.sendToCoordinator(type, key, request, callback), onResult);
  }

  private void checkResponse(boolean isExpected, ApiMessage request, Errors error) {
    if (!isExpected) {
      throw new AssertionError(
          "%s of librdkafka producer %d failed with %s, isReplaced=%b"
              .formatted(ApiKeys.forId(request.apiKey()), number, error, isReplaced));
    }
  }

  /** Writes records, perhaps an offset, and commits or aborts. */
  private final class Transaction {
    private final Runnable onCompletion;
    private final KafkaCheckout checkout;
    private int remainingRecordCount = context.random.nextInt(1, 4);
    private long offset = committedOffset;

    /** At the last add. Only on a later connection may the outcome be unknown. */
    private int connectionCount;

    private boolean hasWritten;
    private boolean hasRepeatedEndTxn;

    Transaction(Runnable onCompletion) {
      this.onCompletion = onCompletion;
      checkout =
          workload.beginCheckout(number, Event.Api.KAFKA, remainingRecordCount, timeoutMillis);
    }

    void writeNextRecord() {
      TopicPartition partition = workload.drawPartition();
      int sequence = sequences.merge(partition, 1, Integer::sum) - 1;
      addToTransaction(
          epoch.createAddPartition(partition),
          () ->
              sendBatch(
                  partition, epoch.createProduce(partition, sequence, checkout.createRecords(1))));
    }

    private void addToTransaction(ApiMessage request, Runnable onSuccess) {
      callCoordinator(
          CoordinatorType.TRANSACTION,
          request,
          (error, response) -> {
            checkResponse(error == Errors.NONE, request, error);
            connectionCount = client.coordinatorConnectionCount;
            onSuccess.run();
          });
    }

    private void sendBatch(TopicPartition partition, ProduceRequestData request) {
      client.sendToLeader(
          partition,
          request,
          (error, response) -> {
            boolean isRetriable = error.exception() instanceof RetriableException;
            if (error == Errors.NONE) {
              checkout.recordPosition(partition, KafkaRequests.getBaseOffset(response));
              checkout.recordFlush();
              hasWritten = true;
              // A delayed request is most likely to arrive in a transaction that stays open.
              client.runAfter(
                  context.drawDuration(1, 500),
                  --remainingRecordCount > 0 ? this::writeNextRecord : this::writeOffset);
            } else if (isRetriable && !context.drawEvent(ABANDONMENT_PROBABILITY)) {
              client.retryLater(() -> sendBatch(partition, request));
            } else {
              checkResponse(isRetriable || error == Errors.UNKNOWN_PRODUCER_ID, request, error);
              sendEndTxn(/* isCommit= */ false);
            }
          });
    }

    private void writeOffset() {
      if (context.random.nextBoolean()) {
        endTransaction();
        return;
      }
      offset = nextOffset++;
      ApiMessage request = epoch.createOffsetCommit(groupId, offset);
      addToTransaction(
          epoch.createAddOffsets(groupId),
          () ->
              callCoordinator(
                  CoordinatorType.GROUP,
                  request,
                  (error, response) -> {
                    if (error == Errors.NONE) {
                      endTransaction();
                    } else {
                      checkResponse(error == Errors.UNKNOWN_PRODUCER_ID, request, error);
                      sendEndTxn(/* isCommit= */ false);
                    }
                  }));
    }

    private void endTransaction() {
      boolean isCommit = !context.drawEvent(ABORT_PROBABILITY);
      if (isCommit) {
        checkout.recordCommitCall();
      }
      if (context.drawEvent(DISCONNECTION_PROBABILITY)) {
        client.closeConnections();
      }
      sendEndTxn(isCommit);
    }

    private void sendEndTxn(boolean isCommit) {
      ApiMessage request = epoch.createEndTxn(isCommit);
      client.sendToCoordinator(
          CoordinatorType.TRANSACTION,
          transactionalId,
          request,
          (error, response) -> {
            if (error.exception() instanceof RetriableException) {
              hasRepeatedEndTxn = true;
              boolean isAbandoned = response == null && context.drawEvent(ABANDONMENT_PROBABILITY);
              if (isCommit && isAbandoned) {
                checkout.recordUnknownCommit();
              }
              client.retryLater(() -> sendEndTxn(isCommit && !isAbandoned));
            } else if (error == Errors.NONE && isCommit) {
              checkout.recordAnswer(Event.Call.COMMIT, /* isCommitted= */ true);
              context.incrementCounter("librdkafka commits");
              committedOffset = offset;
              checkCommittedOffset(onCompletion);
            } else if (error == Errors.UNKNOWN_PRODUCER_ID && isCommit) {
              checkout.recordAnswer(Event.Call.COMMIT, /* isCommitted= */ false);
              sendEndTxn(/* isCommit= */ false);
            } else if (error == Errors.UNKNOWN_PRODUCER_ID) {
              checkout.recordAnswer(Event.Call.ABORT, /* isCommitted= */ false);
              context.incrementCounter("librdkafka aborts");
              openEpoch(() -> checkCommittedOffset(onCompletion));
            } else {
              checkResponse(allowsUnknownOutcome(error), request, error);
              if (isCommit) {
                checkout.recordUnknownCommit();
              }
              context.incrementCounter("librdkafka unknown outcomes");
              hasFailed = true;
              startReplacement();
              onCompletion.run();
            }
          });
    }

    /**
     * On a new connection, an EndTxn may be the repetition of the previous transaction's. The shard
     * can exclude that only if the epoch is open and the current transaction has a write.
     */
    private boolean allowsUnknownOutcome(Errors error) {
      return client.coordinatorConnectionCount > connectionCount
          && (error == Errors.PRODUCER_FENCED
              || (error == Errors.INVALID_TXN_STATE && (hasRepeatedEndTxn || !hasWritten)));
    }
  }
}
