package io.verdict.client.kafka;

import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.FinalOutcome;
import io.verdict.client.Outcome;
import io.verdict.client.OutcomeProducer;
import io.verdict.client.RefusedException;
import io.verdict.client.Transaction;
import io.verdict.client.Unknown;
import io.verdict.protocol.transaction.TransactionHandle;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.MetricName;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.metrics.KafkaMetric;
import org.apache.kafka.common.serialization.Serializer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Replaces a transactional {@code KafkaProducer}, and takes the same constructor arguments.
 *
 * <p>{@link #commitTransaction} returns if the transaction committed, and throws a {@link
 * KafkaException} only if it certainly did not. Otherwise it throws {@link CommitInDoubtException}.
 *
 * <p>A record's metadata has its final offset, or none. It has none if the send completed before
 * the commit call, which happens after {@code linger.ms} or a {@link #flush}, or if the commit's
 * response was lost.
 *
 * <p>Any thread may send. Calls that begin or end a transaction must not overlap.
 */
public class VerdictKafkaProducer<K, V> implements Producer<K, V> {
  private static final long DEFAULT_MAX_BLOCK_MILLIS = 60_000;
  private static final long DEFAULT_LINGER_MILLIS = 5;
  private static final long DEFAULT_COMMIT_TIMEOUT_MILLIS = 9_000;
  private static final long RESOLVE_BACKOFF_MILLIS = 500;

  private final NativeClients clients;
  private final Serializer<K> keySerializer;
  private final Serializer<V> valueSerializer;
  private final long maxBlockMillis;
  private final long lingerMillis;
  private final Duration reopenTimeout;
  private final CommitMetrics metrics;
  private final ScheduledThreadPoolExecutor scheduler;
  private final AtomicBoolean isClosed = new AtomicBoolean();
  private volatile @Nullable OutcomeProducer<byte[], byte[]> producer;

  /** Null between transactions. As in Kafka, a failed commit leaves it set until an abort call. */
  private volatile @Nullable CurrentTransaction current;

  private record CurrentTransaction(Transaction transaction, PendingSends sends) {}

  /** Uses the serializers that {@code key.serializer} and {@code value.serializer} name. */
  public VerdictKafkaProducer(Map<?, ?> properties) {
    this(properties, null, null);
  }

  /**
   * Connects only in {@link #initTransactions}.
   *
   * @throws ConfigException without a {@code transactional.id}, or for an unsupported property
   */
  public VerdictKafkaProducer(
      Map<?, ?> properties,
      @Nullable Serializer<K> keySerializer,
      @Nullable Serializer<V> valueSerializer) {
    this(properties, keySerializer, valueSerializer, NativeClients::new);
  }

  VerdictKafkaProducer(
      Map<?, ?> source,
      @Nullable Serializer<K> keySerializer,
      @Nullable Serializer<V> valueSerializer,
      Function<Map<String, Object>, NativeClients> createClients) {
    KafkaProperties properties = new KafkaProperties(source);
    Map<String, Object> nativeProperties = properties.getProducerProperties();
    Object transactionalId = nativeProperties.get("transactional.id");
    if (transactionalId == null) {
      throw new ConfigException(
          "transactional.id is required; use KafkaProducer for records outside transactions");
    }
    maxBlockMillis = Math.max(1, properties.getMillis("max.block.ms", DEFAULT_MAX_BLOCK_MILLIS));
    lingerMillis = properties.getMillis("linger.ms", DEFAULT_LINGER_MILLIS);
    String clientId =
        nativeProperties
            .computeIfAbsent("client.id", name -> "producer-" + transactionalId)
            .toString();
    nativeProperties.put("max.block.ms", (int) maxBlockMillis);
    nativeProperties.put("default.api.timeout.ms", (int) maxBlockMillis);
    // At least half of max.block.ms remains for resolving.
    int commitTimeoutMillis =
        (int) Math.min(DEFAULT_COMMIT_TIMEOUT_MILLIS, (maxBlockMillis + 1) / 2);
    nativeProperties.putIfAbsent("commit.timeout.ms", commitTimeoutMillis);
    reopenTimeout = Duration.ofMillis(commitTimeoutMillis);
    this.keySerializer = properties.getOrCreateSerializer(keySerializer, true);
    this.valueSerializer = properties.getOrCreateSerializer(valueSerializer, false);
    clients = createClients.apply(nativeProperties);
    metrics = new CommitMetrics(clientId);
    scheduler =
        new ScheduledThreadPoolExecutor(
            1,
            task -> {
              Thread thread = new Thread(task, clientId + "-linger");
              thread.setDaemon(true);
              return thread;
            });
    scheduler.setRemoveOnCancelPolicy(true);
  }

  /** Fences the earlier producers of this {@code transactional.id}. */
  @Override
  public void initTransactions() {
    checkNotClosed();
    if (producer != null) {
      throw new IllegalStateException("initTransactions was already called");
    }
    OutcomeProducer<byte[], byte[]> opened = clients.openProducer();
    producer = opened;
    if (isClosed.get()) {
      opened.close();
    }
  }

  /**
   * Begins a transaction without any I/O.
   *
   * @throws KafkaException at once, caused by a {@link RefusedException}, without a quorum or under
   *     overload
   */
  @Override
  public void beginTransaction() {
    OutcomeProducer<byte[], byte[]> opened = getProducer();
    CurrentTransaction previous = current;
    if (previous != null) {
      throw new IllegalStateException(
          "Commit or abort transaction " + previous.transaction() + " first");
    }
    try {
      Transaction transaction = opened.beginTransaction();
      transaction.suspendTimeout();
      transaction.setBufferTimeout(Duration.ofMillis(maxBlockMillis));
      current =
          new CurrentTransaction(
              transaction,
              new PendingSends(opened, transaction, scheduler, lingerMillis, reopenTimeout));
    } catch (RefusedException refusal) {
      throw refusal.getReason() == Unknown.Reason.FENCED
          ? new ProducerFencedException(refusal.getMessage())
          : new KafkaException(refusal.getMessage(), refusal);
    }
  }

  /** Returns the current transaction's handle, which an application can store before it commits. */
  public TransactionHandle getTransactionHandle() {
    return getCurrentTransaction().transaction().getHandle();
  }

  @Override
  public Future<RecordMetadata> send(ProducerRecord<K, V> record) {
    return send(record, null);
  }

  @Override
  public Future<RecordMetadata> send(ProducerRecord<K, V> record, @Nullable Callback callback) {
    PendingSends sends = getCurrentTransaction().sends();
    byte[] key = keySerializer.serialize(record.topic(), record.headers(), record.key());
    byte[] value = valueSerializer.serialize(record.topic(), record.headers(), record.value());
    Long timestamp = Objects.requireNonNullElseGet(record.timestamp(), System::currentTimeMillis);
    return sends.sendRecord(
        new ProducerRecord<>(
            record.topic(), record.partition(), timestamp, key, value, record.headers()),
        callback);
  }

  @Override
  public void sendOffsetsToTransaction(
      Map<TopicPartition, OffsetAndMetadata> offsets, ConsumerGroupMetadata groupMetadata) {
    getProducer()
        .sendOffsetsToTransaction(getCurrentTransaction().transaction(), offsets, groupMetadata);
  }

  /** Implements the method that {@code Producer} has in kafka-clients 3.9. */
  @SuppressWarnings("removal")
  public void sendOffsetsToTransaction(
      Map<TopicPartition, OffsetAndMetadata> offsets, String groupId) {
    sendOffsetsToTransaction(offsets, new ConsumerGroupMetadata(groupId));
  }

  /**
   * Commits, and resolves the transaction if the commit gets no response.
   *
   * @throws KafkaException if the transaction is aborted; call {@link #abortTransaction} next
   * @throws CommitInDoubtException if there is no outcome within {@code max.block.ms}. Another call
   *     resolves the same transaction again
   */
  @Override
  public void commitTransaction() {
    CurrentTransaction ending = getCurrentTransaction();
    ending.sends().runCommitCall(() -> commitTransaction(ending));
  }

  private void commitTransaction(CurrentTransaction ending) {
    long startNanos = System.nanoTime();
    ending
        .sends()
        .prepareCommit(maxBlockMillis / 2, maxBlockMillis / 2 - DEFAULT_COMMIT_TIMEOUT_MILLIS);
    FinalOutcome outcome;
    try {
      outcome =
          resolveOutcome(
              ending,
              Objects.requireNonNull(producer).commitTransaction(ending.transaction()),
              startNanos);
    } catch (CommitInDoubtException inDoubt) {
      metrics.recordCommit(CommitMetrics.Result.UNKNOWN, startNanos);
      throw inDoubt;
    }
    if (outcome instanceof Aborted aborted) {
      metrics.recordCommit(CommitMetrics.Result.ABORTED, startNanos);
      KafkaException failure = ending.sends().createException(aborted);
      ending.sends().failSends(failure);
      throw failure;
    }
    metrics.recordCommit(CommitMetrics.Result.COMMITTED, startNanos);
    ending.sends().completeSends(((Committed) outcome).positions());
    current = null;
  }

  /**
   * Returns only if the current transaction, if any, is aborted.
   *
   * @throws CommitInDoubtException if its commit is still in doubt
   * @throws IllegalStateException if its commit was in doubt, and has succeeded; {@link
   *     #commitTransaction} then returns normally
   */
  @Override
  public void abortTransaction() {
    if (current == null) {
      return;
    }
    CurrentTransaction ending = sealTransaction();
    Outcome outcome = Objects.requireNonNull(producer).abortTransaction(ending.transaction());
    if (!(resolveOutcome(ending, outcome, System.nanoTime()) instanceof Aborted aborted)) {
      throw new IllegalStateException(
          "Transaction " + ending.transaction() + " has committed; do not repeat its work");
    }
    ending.sends().failSends(ending.sends().createException(aborted));
    current = null;
  }

  @Override
  public void flush() {
    CurrentTransaction open = current;
    if (open != null) {
      open.sends().flushSends();
    }
  }

  /** Asks the cluster at each call. The result lists no in-sync replicas. */
  @Override
  public List<PartitionInfo> partitionsFor(String topic) {
    return clients.listPartitions(topic);
  }

  @Override
  public Map<MetricName, ? extends Metric> metrics() {
    return metrics.getMetrics();
  }

  /** Throws, as Kafka does with {@code enable.metrics.push=false}. */
  @Override
  public Uuid clientInstanceId(Duration timeout) {
    throw new IllegalStateException("Verdict does not support Kafka's client telemetry");
  }

  /** Has no effect, as in Kafka with {@code enable.metrics.push=false}. */
  @Override
  public void registerMetricForSubscription(KafkaMetric metric) {}

  @Override
  public void unregisterMetricFromSubscription(KafkaMetric metric) {}

  @Override
  public void close() {
    close(Duration.ofMillis(maxBlockMillis));
  }

  /**
   * Aborts a transaction that has no commit call, and lets a commit call run for {@code timeout}.
   */
  @Override
  public void close(Duration timeout) {
    if (isClosed.getAndSet(true)) {
      return;
    }
    OutcomeProducer<byte[], byte[]> opened = producer;
    CurrentTransaction open = current;
    if (opened != null) {
      long startNanos = System.nanoTime();
      if (open != null) {
        // The native producer knows nothing of a commit call that still waits for sends or writes.
        open.sends().awaitCommitCall(TimeUnit.MILLISECONDS.convert(timeout));
      }
      if (open != null
          && open.sends().sealSends(/* timeoutMillis= */ 0)
          && opened.abortTransaction(open.transaction()) instanceof Aborted aborted) {
        open.sends().failSends(open.sends().createException(aborted));
      }
      opened.close(timeout.minusNanos(System.nanoTime() - startNanos));
    }
    scheduler.shutdown();
    metrics.close();
    Utils.closeQuietly(clients::closeAdmin, "admin client");
    Utils.closeQuietly(keySerializer, "key serializer");
    Utils.closeQuietly(valueSerializer, "value serializer");
  }

  /** Returns whether to go on resolving the current transaction after {@code max.block.ms}. */
  protected boolean resolvesWithoutTimeout() {
    return false;
  }

  /**
   * Returns a supplier of the cause that a retry of the current transaction's records would meet
   * again, such as a missing topic, or of null. An abort does not change its result.
   */
  protected final Supplier<@Nullable KafkaException> trackRejection() {
    PendingSends sends = getCurrentTransaction().sends();
    return () -> sends.findRejection("A record was refused");
  }

  private FinalOutcome resolveOutcome(CurrentTransaction ending, Outcome outcome, long startNanos) {
    if (outcome instanceof FinalOutcome decided) {
      return decided;
    }
    long timeoutMillis =
        maxBlockMillis - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    while (true) {
      try {
        return resolveHandle(ending.transaction().getHandle(), timeoutMillis);
      } catch (CommitInDoubtException inDoubt) {
        if (!resolvesWithoutTimeout() || inDoubt.isOutcomeLost() || !awaitResolveBackoff()) {
          ending.sends().failSends(inDoubt);
          throw inDoubt;
        }
        LoggerFactory.getLogger(VerdictKafkaProducer.class)
            .warn(
                "Transaction {} is still in doubt: {}",
                inDoubt.getHandle(),
                String.valueOf(inDoubt.getCause()));
        timeoutMillis = maxBlockMillis;
      }
    }
  }

  /** Returns false after an interrupt or a close. An unreadable trust store fails at once. */
  private boolean awaitResolveBackoff() {
    Utils.sleep(RESOLVE_BACKOFF_MILLIS); // It keeps the interrupt status.
    return !Thread.currentThread().isInterrupted() && !isClosed.get();
  }

  private FinalOutcome resolveHandle(TransactionHandle handle, long timeoutMillis) {
    try {
      return clients
          .getResolver()
          .resolveOutcomeAsync(handle)
          .get(timeoutMillis, TimeUnit.MILLISECONDS);
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
      throw new CommitInDoubtException(handle, interrupt);
    } catch (ExecutionException failure) {
      throw new CommitInDoubtException(handle, Objects.requireNonNull(failure.getCause()));
    } catch (TimeoutException | RuntimeException failure) {
      throw new CommitInDoubtException(handle, failure);
    }
  }

  /** Also works after a close, so that a commit in doubt is still reported as such. */
  private CurrentTransaction sealTransaction() {
    CurrentTransaction ending = getCurrentTransaction();
    ending.sends().checkNotInCallback();
    ending.sends().sealSends(/* timeoutMillis= */ 0);
    return ending;
  }

  private CurrentTransaction getCurrentTransaction() {
    CurrentTransaction open = current;
    if (open == null) {
      checkNotClosed();
      throw new IllegalStateException("No transaction is open; call beginTransaction first");
    }
    return open;
  }

  private OutcomeProducer<byte[], byte[]> getProducer() {
    checkNotClosed();
    OutcomeProducer<byte[], byte[]> opened = producer;
    if (opened == null) {
      throw new IllegalStateException("Call initTransactions first");
    }
    return opened;
  }

  private void checkNotClosed() {
    if (isClosed.get()) {
      throw new IllegalStateException("The producer is closed");
    }
  }
}
