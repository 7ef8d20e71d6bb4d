package io.verdict.cli;

import static io.verdict.cli.StockClients.TIMEOUT;
import static io.verdict.cli.StockClients.beginTransaction;
import static io.verdict.cli.StockClients.getValues;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Field;
import java.util.HashSet;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * The Java producer's sender thread checks for unsent batches before it checks for an EndTxn. These
 * tests pause it between the two checks, as the scheduler can, while the application sends a record
 * and ends the transaction.
 */
class KafkaEndTxnRaceIT {
  private static TestCluster cluster;
  private static StockClients clients;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = TestCluster.startCluster(1, 3);
    clients = new StockClients(cluster);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void commitsARecordThatEndTxnOvertook() throws Exception {
    TopicPartition partition = clients.createTopic("commit", 1).get(0);
    try (KafkaProducer<String, String> producer = clients.openTransactionalProducer("commit")) {
      sendWhileSenderIsPaused(producer, "commit");
      producer.commitTransaction();
      beginTransaction(producer, "commit", "aborted");
      producer.abortTransaction();
    }

    assertThat(getValues(clients.readPartition(partition, 3))).containsExactly("first", "second");
  }

  @Test
  void abortsARecordThatEndTxnOvertook() throws Exception {
    TopicPartition partition = clients.createTopic("abort", 1).get(0);
    long endOffset;
    try (KafkaProducer<String, String> producer = clients.openTransactionalProducer("abort")) {
      sendWhileSenderIsPaused(producer, "abort");
      producer.abortTransaction();
      producer.beginTransaction();
      endOffset = producer.send(new ProducerRecord<>("abort", "committed")).get().offset() + 1;
      producer.commitTransaction();
    }

    assertThat(getValues(clients.readPartition(partition, endOffset))).containsExactly("committed");
  }

  private static void sendWhileSenderIsPaused(KafkaProducer<String, String> producer, String topic)
      throws ReflectiveOperationException {
    PausingBatchSet batches = new PausingBatchSet();
    Object accumulator = getField(producer, "accumulator").get(producer);
    Object incomplete = getField(accumulator, "incomplete").get(accumulator);
    getField(incomplete, "incomplete").set(incomplete, batches);

    producer.beginTransaction();
    var unusedFirst =
        producer.send(
            new ProducerRecord<>(topic, "first"), (metadata, error) -> batches.isArmed = true);
    assertThat(batches.paused).succeedsWithin(TIMEOUT);
    var unusedSecond = producer.send(new ProducerRecord<>(topic, "second"));
  }

  private static Field getField(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  /** Replaces the producer's set of incomplete batches, and delays one result of isEmpty. */
  @SuppressWarnings("serial")
  private static final class PausingBatchSet extends HashSet<Object> {
    private static final long PAUSE_MILLIS = 1_000;

    final CompletableFuture<Boolean> paused = new CompletableFuture<>();
    volatile boolean isArmed;

    @Override
    @SuppressWarnings("WaitNotInLoop") // It releases the caller's monitor, and has no condition.
    public boolean isEmpty() {
      boolean isEmpty = super.isEmpty();
      if (isEmpty && isArmed && paused.complete(true)) {
        try {
          wait(PAUSE_MILLIS);
        } catch (InterruptedException interruption) {
          Thread.currentThread().interrupt();
        }
      }
      return isEmpty;
    }
  }
}
