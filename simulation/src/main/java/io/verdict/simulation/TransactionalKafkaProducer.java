package io.verdict.simulation;

import static java.util.Objects.requireNonNull;

import io.verdict.testkit.history.Event;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.EndTxnResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.InitProducerIdResponse;

/**
 * One instance of a producer of transaction protocol V2. At some point it starts its replacement,
 * and goes on until it is fenced, which must not happen earlier.
 */
final class TransactionalKafkaProducer implements SequentialClient.Step {
  private final RunContext context;
  private final KafkaWorkload workload;
  private final KafkaProtocolClient client;
  private final int number;
  private final int idNumber;
  private final String transactionalId;
  private final int timeoutMillis;
  private final double replacementProbability;
  private final Map<TopicPartition, Integer> sequences = new HashMap<>();
  private long producerId = -1;
  private short epoch;
  private boolean isReplaced;
  private boolean isFenced;
  private boolean hasCommitted;

  TransactionalKafkaProducer(
      RunContext context, KafkaWorkload workload, int idNumber, double replacementProbability) {
    this.replacementProbability = replacementProbability;
    this.context = context;
    this.workload = workload;
    this.idNumber = idNumber;
    number = workload.allocateNumber();
    client = workload.createClient(number);
    transactionalId = "instance-" + idNumber;
    timeoutMillis = context.drawElement(List.of(1_000, 3_000, 10_000));
  }

  boolean hasCommitted() {
    return hasCommitted;
  }

  @Override
  public void runStep(Runnable onCompletion) {
    if (isFenced) {
      onCompletion.run();
    } else if (producerId < 0) {
      initializeProducer(onCompletion);
    } else {
      if (!isReplaced && context.drawEvent(replacementProbability)) {
        isReplaced = true;
        workload.startClient(
            new TransactionalKafkaProducer(context, workload, idNumber, replacementProbability));
      }
      int recordCount = context.random.nextInt(1, 4);
      sequences.clear();
      writeRecords(
          workload.beginCheckout(number, Event.Api.KAFKA, recordCount, timeoutMillis),
          recordCount,
          onCompletion);
    }
  }

  private void initializeProducer(Runnable onCompletion) {
    long startNanos = context.createTimestamp();
    callCoordinator(
        new InitProducerIdRequestData()
            .setTransactionalId(transactionalId)
            .setTransactionTimeoutMs(timeoutMillis),
        (error, response) -> {
          checkResponse(error == Errors.NONE, ApiKeys.INIT_PRODUCER_ID, error);
          InitProducerIdResponseData data =
              ((InitProducerIdResponse) requireNonNull(response)).data();
          producerId = data.producerId();
          epoch = data.producerEpoch();
          context.recordEvent(
              new Event.ProducerOpen(context.createTimestamp(), startNanos, idNumber, number));
          onCompletion.run();
        });
  }

  private void writeRecords(KafkaCheckout checkout, int remainingCount, Runnable onCompletion) {
    if (remainingCount == 0) {
      endTransaction(checkout, context.drawEvent(0.85), onCompletion);
      return;
    }
    TopicPartition partition = workload.drawPartition();
    int sequence = sequences.merge(partition, 1, Integer::sum) - 1;
    ProduceRequestData request =
        KafkaRequests.createProduce(
            transactionalId,
            partition,
            MemoryRecords.withTransactionalRecords(
                Compression.NONE, producerId, epoch, sequence, checkout.createRecords(1)));
    KafkaProtocolClient.Callback onResult =
        (error, response) -> {
          if (error == Errors.NONE) {
            checkout.recordPosition(partition, KafkaRequests.getBaseOffset(response));
            checkout.recordFlush();
            writeRecords(checkout, remainingCount - 1, onCompletion);
          } else {
            checkResponse(
                error == Errors.TRANSACTION_ABORTABLE
                    || error.exception() instanceof RetriableException,
                ApiKeys.PRODUCE,
                error);
            endTransaction(checkout, /* isCommit= */ false, onCompletion);
          }
        };
    if (context.drawEvent(0.2)) {
      // Its delivery timeout expires, so a delayed batch arrives after the abort.
      client.sendToLeader(partition, request, onResult);
    } else {
      client.callWithRetries(
          callback -> client.sendToLeader(partition, request, callback), onResult);
    }
  }

  private void endTransaction(KafkaCheckout checkout, boolean isCommit, Runnable onCompletion) {
    if (isCommit) {
      checkout.recordCommitCall();
    }
    callCoordinator(
        new EndTxnRequestData()
            .setTransactionalId(transactionalId)
            .setProducerId(producerId)
            .setProducerEpoch(epoch)
            .setCommitted(isCommit),
        (error, response) -> {
          isFenced = error == Errors.PRODUCER_FENCED;
          boolean mustAbort = isCommit && error == Errors.TRANSACTION_ABORTABLE;
          checkResponse(
              error == Errors.NONE || mustAbort || (isFenced && isReplaced),
              ApiKeys.END_TXN,
              error);
          checkout.recordAnswer(
              isCommit ? Event.Call.COMMIT : Event.Call.ABORT, isCommit && error == Errors.NONE);
          hasCommitted |= isCommit && error == Errors.NONE;
          if (mustAbort) {
            endTransaction(checkout, /* isCommit= */ false, onCompletion);
            return;
          }
          EndTxnResponseData data = ((EndTxnResponse) requireNonNull(response)).data();
          producerId = data.producerId();
          epoch = data.producerEpoch();
          onCompletion.run();
        });
  }

  private void callCoordinator(ApiMessage request, KafkaProtocolClient.Callback onResult) {
    client.callWithRetries(
        callback ->
            client.sendToCoordinator(
                CoordinatorType.TRANSACTION, transactionalId, request, callback),
        onResult);
  }

  private void checkResponse(boolean isExpected, ApiKeys apiKey, Errors error) {
    if (!isExpected) {
      throw new AssertionError(
          "%s of Kafka producer %d failed with %s, isReplaced=%b"
              .formatted(apiKey, number, error, isReplaced));
    }
  }
}
