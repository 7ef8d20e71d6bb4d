package io.verdict.independent.record;

import io.verdict.independent.history.Event.Ending;
import io.verdict.independent.history.Event.ProducerOpening;
import io.verdict.independent.history.Event.Result;
import io.verdict.independent.history.Event.Run;
import io.verdict.independent.history.Event.Submission;
import io.verdict.independent.history.Event.Write;
import io.verdict.independent.history.HistoryFile;
import io.verdict.independent.history.Interval;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;

/**
 * One thread's {@code KafkaProducer}, which is replaced after an exception. The thread calls either
 * {@link #runTransaction} or {@link #sendRecord}, never both.
 */
final class StockProducer {
  private record Instance(int producerId, KafkaProducer<String, String> client) {}

  private final String bootstrapServers;
  private final Run run;
  private final HistoryFile history;
  private final IdAllocator ids;
  private final String transactionalId;
  private @Nullable Instance current;

  StockProducer(String bootstrapServers, Run run, HistoryFile history, IdAllocator ids) {
    this.bootstrapServers = bootstrapServers;
    this.run = run;
    this.history = history;
    this.ids = ids;
    transactionalId = run.runId() + "-stock-" + ids.allocateId();
  }

  /** Sends one record outside a transaction. */
  void sendRecord() {
    if (current == null) {
      current = createInstance(Map.of());
    }
    Attempt attempt = new Attempt(current);
    attempt.recordResult(
        Ending.KAFKA_SEND,
        () -> {
          attempt.sendRecord(attempt.records.get(0));
          return attempt.offsets.get(0).join() < 0 ? Result.UNKNOWN : Result.COMMITTED;
        });
  }

  /** Commits or aborts a transaction. One in 50 is fenced first. */
  void runTransaction() {
    Instance instance = current;
    if (instance == null) {
      openTransactionalInstance();
      return;
    }
    Attempt attempt = new Attempt(instance);
    int percentile = ThreadLocalRandom.current().nextInt(100);
    attempt.recordResult(
        Ending.KAFKA_TRANSACTION,
        () -> {
          instance.client().beginTransaction();
          attempt.records.forEach(attempt::sendRecord);
          if (percentile < 10) {
            instance.client().flush();
          }
          if (percentile < 2) {
            openTransactionalInstance();
          } else if (percentile < 15) {
            instance.client().abortTransaction();
            return Result.ABORTED;
          }
          attempt.callStartMicros = Interval.getNowMicros();
          try {
            instance.client().commitTransaction();
            return Result.COMMITTED;
          } catch (KafkaException exception) {
            // This throws too, unless the commit's error was definite.
            instance.client().abortTransaction();
            return Result.ABORTED;
          }
        });
  }

  private void openTransactionalInstance() {
    Instance instance =
        createInstance(
            Map.of(
                "transactional.id",
                transactionalId,
                "transaction.timeout.ms",
                Long.toString(run.transactionTimeoutMicros() / 1000)));
    long startMicros = Interval.getNowMicros();
    try {
      instance.client().initTransactions();
      history.appendEvent(
          new ProducerOpening(
              instance.producerId(), transactionalId, Interval.measureSince(startMicros)));
      current = instance;
    } catch (KafkaException exception) {
      System.err.println("initTransactions failed: " + exception);
      instance.client().close(Duration.ZERO);
    }
  }

  private Instance createInstance(Map<String, String> overrides) {
    Map<String, Object> properties = new HashMap<>(overrides);
    properties.put("bootstrap.servers", bootstrapServers);
    properties.put("linger.ms", "0");
    properties.put("retry.backoff.ms", "10");
    // Shorter than the faults, so that a request and its retry overlap.
    properties.put("request.timeout.ms", "1500");
    properties.put("max.block.ms", "10000");
    return new Instance(
        ids.allocateId(),
        new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer()));
  }

  /** One transaction, or one record outside a transaction. */
  private final class Attempt {
    final long submissionId = ids.allocateId();
    final List<ProducerRecord<String, String>> records =
        RecordValue.createRecords(run, submissionId, 0);
    final long beginMicros = Interval.getNowMicros();
    long callStartMicros = beginMicros;

    private final Instance instance;
    private final List<Write> writes = new ArrayList<>();
    private final List<CompletableFuture<Long>> offsets = new ArrayList<>();

    Attempt(Instance instance) {
      this.instance = instance;
    }

    void sendRecord(ProducerRecord<String, String> record) {
      CompletableFuture<Long> offset = new CompletableFuture<>();
      long startMicros = Interval.getNowMicros();
      try {
        var unused =
            instance
                .client()
                .send(record, (metadata, failure) -> offset.complete(metadata.offset()));
      } finally {
        int partitionIndex = run.getPartitionIndex(record.topic(), record.partition());
        writes.add(new Write(partitionIndex, Interval.measureSince(startMicros)));
        offsets.add(offset);
      }
    }

    void recordResult(Ending ending, Supplier<Result> calls) {
      Result result = Result.UNKNOWN;
      String reason = "";
      try {
        result = calls.get();
      } catch (KafkaException | IllegalStateException exception) {
        reason = exception.getClass().getSimpleName();
        if (instance.equals(current)) {
          current = null;
        }
      }
      if (!instance.equals(current)) {
        instance.client().close(Duration.ZERO);
      }
      history.appendEvent(
          new Submission(
              submissionId,
              instance.producerId(),
              null,
              null,
              ending,
              beginMicros,
              writes,
              Interval.measureSince(callStartMicros),
              result,
              reason,
              1,
              offsets.stream().map(offset -> offset.getNow(-1L)).toList()));
    }
  }
}
