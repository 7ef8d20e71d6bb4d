package io.verdict.simulation;

import io.verdict.testkit.history.Event;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.jspecify.annotations.Nullable;

/**
 * Writes batches to one partition. It also repeats acknowledged batches, and reuses their sequences
 * for other records, as kafkajs does after a failed send.
 */
final class IdempotentKafkaProducer implements SequentialClient.Step {
  private record Batch(
      ProduceRequestData request, int sequence, int recordCount, long baseOffset) {}

  private final RunContext context;
  private final KafkaWorkload workload;
  private final KafkaProtocolClient client;
  private final int number;
  private final TopicPartition partition;
  private long producerId = -1;
  private @Nullable Batch lastBatch;

  IdempotentKafkaProducer(RunContext context, KafkaWorkload workload) {
    this.context = context;
    this.workload = workload;
    number = workload.allocateNumber();
    client = workload.createClient(number);
    partition = workload.drawPartition();
  }

  @Override
  public void runStep(Runnable onCompletion) {
    Batch last = lastBatch;
    if (producerId < 0) {
      initializeProducer(onCompletion);
    } else if (last != null && context.drawEvent(0.15)) {
      repeatBatch(last, onCompletion);
    } else if (last != null && last.recordCount() > 1 && context.drawEvent(0.15)) {
      writeBatch(
          last.sequence() + context.random.nextInt(2),
          last.recordCount() - 1,
          Errors.OUT_OF_ORDER_SEQUENCE_NUMBER,
          onCompletion);
    } else {
      writeBatch(
          last == null ? 0 : last.sequence() + last.recordCount(),
          context.random.nextInt(1, 4),
          Errors.NONE,
          onCompletion);
    }
  }

  private void initializeProducer(Runnable onCompletion) {
    client.sendToNode(
        client.drawBrokerId(),
        new InitProducerIdRequestData().setTransactionalId(null),
        (error, response) -> {
          if (response instanceof InitProducerIdResponse initialized) {
            producerId = initialized.data().producerId();
          }
          onCompletion.run();
        });
  }

  private void writeBatch(
      int sequence, int recordCount, Errors expectedError, Runnable onCompletion) {
    KafkaCheckout checkout = workload.beginCheckout(number, Event.Api.KAFKA_BATCH, recordCount, 0);
    ProduceRequestData request =
        KafkaRequests.createProduce(
            null,
            partition,
            MemoryRecords.withIdempotentRecords(
                Compression.NONE,
                producerId,
                (short) 0,
                sequence,
                checkout.createRecords(recordCount)));
    checkout.recordCommitCall();
    client.callWithRetries(
        callback -> client.sendToLeader(partition, request, callback),
        (error, response) -> {
          if (error != expectedError) {
            throw new AssertionError(
                "A batch with sequence=%d and recordCount=%d got %s, expected %s"
                    .formatted(sequence, recordCount, error, expectedError));
          }
          if (error == Errors.NONE) {
            lastBatch =
                new Batch(request, sequence, recordCount, KafkaRequests.getBaseOffset(response));
            checkout.recordPosition(partition, lastBatch.baseOffset());
          }
          checkout.recordAnswer(Event.Call.COMMIT, error == Errors.NONE);
          onCompletion.run();
        });
  }

  private void repeatBatch(Batch batch, Runnable onCompletion) {
    client.callWithRetries(
        callback -> client.sendToLeader(partition, batch.request(), callback),
        (error, response) -> {
          long baseOffset = KafkaRequests.getBaseOffset(response);
          if (error != Errors.NONE || baseOffset != batch.baseOffset()) {
            throw new AssertionError(
                "A repeated batch got %s and baseOffset=%d, expected %d"
                    .formatted(error, baseOffset, batch.baseOffset()));
          }
          onCompletion.run();
        });
  }
}
