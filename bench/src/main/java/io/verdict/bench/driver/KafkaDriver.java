package io.verdict.bench.driver;

import io.verdict.bench.workload.Workload;
import io.verdict.client.kafka.VerdictKafkaProducer;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.transaction.Handle;
import io.verdict.testkit.history.Event.Answer;
import io.verdict.testkit.history.Event.Call;
import io.verdict.testkit.history.Event.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** Drives Kafka's producer interface. Its calls block, so each producer has a thread. */
public final class KafkaDriver implements Driver {
  private final DriverType driverType;
  private final Workload workload;
  private final String bootstrapServers;
  private final EventLoop loop;

  /** The latest instance of each transactional id, the only one that may initialize again. */
  private final Map<String, SerialProducer> latestInstances = new HashMap<>();

  public KafkaDriver(
      DriverType driverType, Workload workload, String bootstrapServers, EventLoop loop) {
    this.driverType = driverType;
    this.workload = workload;
    this.bootstrapServers = bootstrapServers;
    this.loop = loop;
  }

  @Override
  public boolean isKafkaProducer() {
    return true;
  }

  @Override
  public CompletableFuture<Producer> openProducer(String transactionalId) {
    Map<String, Object> config = workload.createClientConfig(bootstrapServers);
    config.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, transactionalId);
    config.put(
        ProducerConfig.TRANSACTION_TIMEOUT_CONFIG,
        (int) workload.checkouts().transactionTimeout().toMillis());
    config.put(ProducerConfig.LINGER_MS_CONFIG, 0);
    config.put(ProducerConfig.ENABLE_METRICS_PUSH_CONFIG, false);
    config.putAll(workload.producers().properties());
    SerialProducer producer = new SerialProducer(config);
    SerialProducer previous = latestInstances.put(transactionalId, producer);
    if (previous != null) {
      previous.isReplaced = true;
    }
    return producer.submitCall(
        () -> {
          producer.getClient();
          return producer;
        });
  }

  @Override
  public CompletableFuture<Reply> queryHandle(Call call, Handle handle) {
    throw new UnsupportedOperationException("A Kafka producer has no handles");
  }

  @Override
  public CompletableFuture<Reply> lookupKey(String key) {
    throw new UnsupportedOperationException("A Kafka producer has no idempotency keys");
  }

  private final class SerialProducer implements Producer {
    private final Map<String, Object> config;
    private final ExecutorService thread = Executors.newSingleThreadExecutor();
    private volatile boolean isReplaced;

    /** Confined to {@link #thread}; null after an error, when its state is unknown. */
    private org.apache.kafka.clients.producer.@Nullable Producer<byte[], byte[]> client;

    SerialProducer(Map<String, Object> config) {
      this.config = config;
    }

    @Override
    public @Nullable Transaction beginTransaction(@Nullable String key) {
      return thread.isShutdown() ? null : new SerialTransaction(this);
    }

    @Override
    public CompletableFuture<Reply> commitRecords(
        String key, List<ProducerRecord<byte[], byte[]>> records) {
      throw new UnsupportedOperationException("A Kafka producer has no idempotency keys");
    }

    @Override
    public void close() {
      if (!thread.isShutdown()) {
        thread.execute(this::discardClient);
        thread.shutdown();
      }
    }

    org.apache.kafka.clients.producer.Producer<byte[], byte[]> getClient() {
      if (client == null) {
        if (isReplaced) {
          throw new KafkaException("The producer has been replaced");
        }
        ByteArraySerializer serializer = new ByteArraySerializer();
        client =
            driverType == DriverType.KAFKA_INTERFACE
                ? new VerdictKafkaProducer<>(config, serializer, serializer)
                : new KafkaProducer<>(config, serializer, serializer);
        client.initTransactions();
      }
      return client;
    }

    void discardClient() {
      if (client != null) {
        client.close(Duration.ZERO);
        client = null;
      }
    }

    /** Runs {@code call} on the producer's thread, and completes the result on the loop. */
    <T> CompletableFuture<T> submitCall(Callable<T> call) {
      if (thread.isShutdown()) {
        return CompletableFuture.failedFuture(new KafkaException("The producer is closed"));
      }
      CompletableFuture<T> future = new CompletableFuture<>();
      thread.execute(
          () -> {
            try {
              T result = call.call();
              loop.execute(() -> future.complete(result));
            } catch (Exception e) {
              // The next client's initTransactions ends the transaction that this one leaves.
              discardClient();
              loop.execute(() -> future.completeExceptionally(e));
            }
          });
      return future;
    }
  }

  /** Buffers records, so that a whole checkout is one call on the producer's thread. */
  private static final class SerialTransaction implements Transaction {
    private final SerialProducer producer;
    private final List<ProducerRecord<byte[], byte[]>> records = new ArrayList<>();
    private final List<Future<RecordMetadata>> acknowledgements = new ArrayList<>();
    private org.apache.kafka.clients.producer.@Nullable Producer<byte[], byte[]> client;
    private boolean isCommitRequested;

    SerialTransaction(SerialProducer producer) {
      this.producer = producer;
    }

    @Override
    public void sendRecord(ProducerRecord<byte[], byte[]> record) {
      records.add(record);
    }

    @Override
    public CompletableFuture<?> flushRecords() {
      return producer.submitCall(
          () -> {
            sendBufferedRecords().flush();
            return computePositionDigest();
          });
    }

    @Override
    public CompletableFuture<Reply> commitTransaction() {
      return producer
          .submitCall(
              () -> {
                org.apache.kafka.clients.producer.Producer<byte[], byte[]> sender =
                    sendBufferedRecords();
                isCommitRequested = true;
                sender.commitTransaction();
                return new Reply(
                    Result.COMMITTED, null, "", false, Answer.NO_DIGEST, computePositionDigest());
              })
          // An exception from commitTransaction does not tell whether the transaction committed.
          .exceptionally(
              failure ->
                  new Reply(
                      isCommitRequested ? Result.UNKNOWN : Result.ABORTED,
                      null,
                      failure.getClass().getSimpleName()));
    }

    @Override
    public CompletableFuture<Reply> abortTransaction() {
      return producer
          .submitCall(
              () -> {
                if (client != null) {
                  client.abortTransaction();
                }
                return "REQUESTED";
              })
          // No commit was requested, so the transaction cannot commit even if the abort failed.
          .exceptionally(failure -> failure.getClass().getSimpleName())
          .thenApply(reason -> new Reply(Result.ABORTED, null, reason));
    }

    private org.apache.kafka.clients.producer.Producer<byte[], byte[]> sendBufferedRecords() {
      if (client == null) {
        client = producer.getClient();
        client.beginTransaction();
      }
      while (acknowledgements.size() < records.size()) {
        acknowledgements.add(client.send(records.get(acknowledgements.size())));
      }
      return Objects.requireNonNull(client);
    }

    private int computePositionDigest() throws ExecutionException, InterruptedException {
      int digest = 0;
      for (int index = 0; index < acknowledgements.size(); index++) {
        RecordMetadata position = acknowledgements.get(index).get();
        if (!position.hasOffset()) {
          return Answer.NO_DIGEST;
        }
        digest += Answer.hashPosition(index, position.partition(), position.offset());
      }
      return digest;
    }
  }
}
