package io.verdict.client.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.verdict.client.MockVerdictProducer;
import io.verdict.client.OutcomeProducer;
import io.verdict.client.OutcomeResolver;
import io.verdict.client.UndeclaredExceptions;
import io.verdict.client.Unknown;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.transaction.AbortReason;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.TransactionAbortableException;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings("FutureReturnValueIgnored")
class VerdictKafkaProducerTest {
  private static final ProducerRecord<String, String> RECORD =
      new ProducerRecord<>("orders", 3, 17L, "key", "value");

  private final MockVerdictProducer<byte[], byte[]> cluster = new MockVerdictProducer<>();
  private OutcomeProducer<byte[], byte[]> nativeProducer = cluster;
  private boolean resolvesWithoutTimeout;
  private final List<RuntimeException> resolverFailures = new ArrayList<>();

  @Test
  void runsCallbacksInOrderWithFinalOffsetsBeforeTheCommitReturns() {
    List<String> results = new ArrayList<>();
    try (var producer = beginTransaction(60_000)) {
      producer.send(
          RECORD,
          (metadata, failure) -> {
            throw new IllegalStateException("Injected");
          });
      for (int index = 0; index < 2; index++) {
        producer.send(
            RECORD,
            (metadata, failure) ->
                results.add(
                    metadata + " " + metadata.timestamp() + " " + metadata.serializedValueSize()));
      }
      producer.commitTransaction();
      assertThat(results).containsExactly("orders-3@1 17 5", "orders-3@2 17 5");
    }
  }

  @Test
  void reportsNoOffsetForASendThatCompletesBeforeTheCommit() throws Exception {
    try (var producer = beginTransaction(1)) {
      assertThat(producer.send(RECORD).get().hasOffset()).isFalse();
    }
  }

  @Test
  void resolvesACommitWithoutAResponse() throws Exception {
    try (var producer = beginTransaction(60_000)) {
      Future<RecordMetadata> send = producer.send(RECORD);
      cluster.dropNextCommitResponse();
      producer.commitTransaction();
      assertThat(send.get().hasOffset()).isFalse();

      producer.beginTransaction();
      producer.send(RECORD);
      cluster.dropNextCommitRequest(Unknown.Reason.TIMED_OUT);
      assertThatThrownBy(producer::commitTransaction)
          .isInstanceOf(TransactionAbortableException.class);
      producer.abortTransaction();
      producer.beginTransaction();
    }
    assertThat(cluster.getCommittedRecords()).hasSize(1);
  }

  @Test
  void neverReportsACommitInDoubtAsAborted() {
    try (var producer = beginTransaction(60_000)) {
      Future<RecordMetadata> send = producer.send(RECORD);
      cluster.dropNextCommitResponse();
      cluster.failNextResolve(ErrorCode.NO_QUORUM);
      cluster.failNextResolve(ErrorCode.NO_QUORUM);

      CommitInDoubtException inDoubt =
          catchThrowableOfType(CommitInDoubtException.class, producer::commitTransaction);

      assertThat(inDoubt).isNotInstanceOf(KafkaException.class);
      assertThat(inDoubt.getHandle()).isEqualTo(producer.getTransactionHandle());
      assertThatThrownBy(send::get).hasCauseInstanceOf(CommitInDoubtException.class);
      assertThatThrownBy(producer::abortTransaction).isInstanceOf(CommitInDoubtException.class);
      assertThatThrownBy(producer::abortTransaction).hasMessageContaining("has committed");
      assertThatThrownBy(producer::beginTransaction).isInstanceOf(IllegalStateException.class);
      producer.commitTransaction();
    }
    assertThat(cluster.getCommittedRecords()).hasSize(1);
  }

  @Test
  void resolvesWithoutTimeoutUntilAnErrorIsPermanent() {
    resolvesWithoutTimeout = true;
    try (var producer = beginTransaction(60_000)) {
      cluster.dropNextCommitResponse();
      cluster.failNextResolve(ErrorCode.NO_QUORUM);
      cluster.failNextResolve(ErrorCode.OUTCOME_LOST);

      assertThat(
              catchThrowableOfType(CommitInDoubtException.class, producer::commitTransaction)
                  .isClusterUnavailable())
          .isFalse();
    }
  }

  @Test
  void resolvesWithoutTimeoutThroughFailuresThatAnOperatorCanRepair() {
    resolvesWithoutTimeout = true;
    resolverFailures.add(new KafkaException("Failed to load the trust store"));
    try (var producer = beginTransaction(60_000)) {
      producer.send(RECORD);
      cluster.dropNextCommitResponse();
      cluster.failNextResolve(ErrorCode.NOT_AUTHORIZED);
      producer.commitTransaction();
    }
    assertThat(resolverFailures).isEmpty();
    assertThat(cluster.getCommittedRecords()).hasSize(1);
  }

  @Test
  void failsIncompleteSendsAtAnAbortOrClose() {
    List<Future<RecordMetadata>> sends = new ArrayList<>();
    try (var producer = beginTransaction(60_000)) {
      sends.add(producer.send(RECORD));
      producer.abortTransaction();
      producer.beginTransaction();
      sends.add(producer.send(RECORD));
    }
    sends.forEach(send -> assertThatThrownBy(send::get).hasCauseInstanceOf(KafkaException.class));
    assertThat(cluster.getCommittedRecords()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "partitioner.class, com.example.Custom",
    "partitioner.ignore.keys, true",
    "interceptor.classes, com.example.Custom",
    "transactional.id,",
    "linger.ms, -1",
    "key.serializer, java.lang.String"
  })
  void namesAnUnsupportedProperty(String name, String value) {
    Map<String, Object> properties = new HashMap<>(Map.of("transactional.id", "checkout"));
    properties.put(name, value);

    assertThatThrownBy(() -> new VerdictKafkaProducer<>(properties))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(name);
  }

  private VerdictKafkaProducer<String, String> beginTransaction(int lingerMillis) {
    NativeClients clients =
        new NativeClients(Map.of()) {
          @Override
          OutcomeProducer<byte[], byte[]> openProducer() {
            return nativeProducer;
          }

          @Override
          OutcomeResolver getResolver() {
            if (!resolverFailures.isEmpty()) {
              throw resolverFailures.remove(0);
            }
            return cluster;
          }
        };
    var producer =
        new VerdictKafkaProducer<>(
            Map.of("transactional.id", "checkout", "linger.ms", lingerMillis, "batch.size", 1),
            new StringSerializer(),
            new StringSerializer(),
            properties -> clients) {
          @Override
          protected boolean resolvesWithoutTimeout() {
            return resolvesWithoutTimeout;
          }
        };
    producer.initTransactions();
    producer.beginTransaction();
    return producer;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesALargeTransactionBeforeItsCommitTimeoutStarts(boolean closesMeanwhile)
      throws Exception {
    CompletableFuture<Void> written = new CompletableFuture<>();
    nativeProducer = replaceFlush(written);
    try (var producer = beginTransaction(60_000)) {
      ProducerRecord<String, String> largeRecord =
          new ProducerRecord<>("orders", "x".repeat(300_000));
      largeRecord.headers().add("trace", new byte[300_000]);
      producer.send(largeRecord);
      Future<RecordMetadata> send = producer.send(largeRecord);
      CompletableFuture<Void> commit = CompletableFuture.runAsync(producer::commitTransaction);
      waitUntilBlocked(commit, written, 1);
      assertThat(cluster.getCommittedRecords().size()).isZero();
      FutureTask<Void> close = new FutureTask<>(producer::close, null);
      if (closesMeanwhile) {
        startCallUntilTimedWait(close);
      }

      written.complete(null);
      commit.get();
      if (closesMeanwhile) {
        close.get();
      }
      assertThat(send.get().hasOffset()).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({"150000, 0, a, 0", "100, 4000, a, 1", "400, 1, €, 1000"})
  void countsFramingAndEncodedHeaderKeysInTheSizeOfATransaction(
      int recordCount, int headerCount, String keyCharacter, int keyLength) throws Exception {
    CompletableFuture<Void> written = new CompletableFuture<>();
    nativeProducer = replaceFlush(written);
    ProducerRecord<String, String> record = new ProducerRecord<>("orders", "xx");
    for (int index = 0; index < headerCount; index++) {
      record.headers().add(keyCharacter.repeat(keyLength), null);
    }
    try (var producer = beginTransaction(600_000)) {
      for (int index = 0; index < recordCount; index++) {
        producer.send(record);
      }
      CompletableFuture<Void> commit = CompletableFuture.runAsync(producer::commitTransaction);
      waitUntilBlocked(commit, written, 1);
      assertThat(cluster.getCommittedRecords().size()).isZero();

      written.complete(null);
      commit.get();
    }
  }

  @Test
  void closeWaitsForTheWritesOfALargeCommit() throws Exception {
    CompletableFuture<Void> written = new CompletableFuture<>();
    nativeProducer = replaceFlush(written);
    Executor newThread = task -> new Thread(task).start();
    var producer = beginTransaction(60_000);
    producer.send(new ProducerRecord<>("orders", "x".repeat(600_000)));
    producer.send(new ProducerRecord<>("orders", "x".repeat(600_000)));
    var commit = CompletableFuture.runAsync(producer::commitTransaction, newThread);
    waitUntilBlocked(commit, written, 1);
    Thread closer = startCallUntilTimedWait(producer::close);
    assertThat(closer.isAlive()).isTrue();
    assertThat(cluster.getCommittedRecords().size()).isZero();

    written.complete(null);

    commit.get();
    closer.join();
    assertThat(cluster.getCommittedRecords().size()).isEqualTo(2);
  }

  @Test
  void closeAbortsAWaitingCommitAfterItsTimeout() throws Exception {
    CompletableFuture<Void> written = new CompletableFuture<>();
    nativeProducer = replaceFlush(written);
    var producer = beginTransaction(60_000);
    producer.send(new ProducerRecord<>("orders", "x".repeat(600_000)));
    producer.send(new ProducerRecord<>("orders", "x".repeat(600_000)));
    var commit = CompletableFuture.runAsync(producer::commitTransaction);
    waitUntilBlocked(commit, written, 1);

    producer.close(Duration.ofMillis(10));
    written.complete(null);

    assertThatThrownBy(commit::get).hasCauseInstanceOf(KafkaException.class);
    assertThat(cluster.getCommittedRecords().size()).isZero();
  }

  @Test
  @Timeout(60)
  void closeInACallbackDoesNotWaitForItsCommitCall() {
    var producer = beginTransaction(60_000);
    producer.send(RECORD, (metadata, failure) -> producer.close(Duration.ofDays(1)));

    producer.commitTransaction();

    assertThat(cluster.getCommittedRecords()).hasSize(1);
  }

  @SuppressWarnings("unchecked")
  private void blockSendsUntil(CompletableFuture<Void> memoryReleased, Runnable onAbort) {
    nativeProducer =
        (OutcomeProducer<byte[], byte[]>)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {OutcomeProducer.class},
                (proxy, method, arguments) -> {
                  if (method.getName().equals("sendRecord")) {
                    memoryReleased.get();
                  }
                  Object result = method.invoke(cluster, arguments);
                  if (method.getName().equals("abortTransaction")) {
                    onAbort.run();
                  }
                  return result;
                });
  }

  private static void waitUntilBlocked(
      Future<?> call, CompletableFuture<?> blocker, int waiterCount) throws InterruptedException {
    while (!call.isDone() && blocker.getNumberOfDependents() < waiterCount) {
      Thread.sleep(1);
    }
  }

  @Test
  void commitsTheRecordOfASendThatWaitsAtTheCommitCall() throws Exception {
    CompletableFuture<Void> memoryReleased = new CompletableFuture<>();
    blockSendsUntil(memoryReleased, /* onAbort= */ () -> {});
    try (var producer = beginTransaction(60_000)) {
      FutureTask<Future<RecordMetadata>> send = new FutureTask<>(() -> producer.send(RECORD));
      new Thread(send).start();
      waitUntilBlocked(send, memoryReleased, 1);
      FutureTask<Void> commit = new FutureTask<>(producer::commitTransaction, null);
      Thread committer = new Thread(commit);
      committer.start();
      while (!commit.isDone() && committer.getState() == Thread.State.RUNNABLE) {
        Thread.sleep(1);
      }

      memoryReleased.complete(null);

      commit.get();
      assertThat(send.get().get().hasOffset()).isTrue();
    }
    assertThat(cluster.getCommittedRecords()).hasSize(1);
  }

  @Test
  void closeWaitsForACommitThatWaitsForASend() throws Exception {
    CompletableFuture<Void> memoryReleased = new CompletableFuture<>();
    blockSendsUntil(memoryReleased, /* onAbort= */ () -> memoryReleased.complete(null));
    var producer = beginTransaction(60_000);
    FutureTask<Future<RecordMetadata>> send = new FutureTask<>(() -> producer.send(RECORD));
    new Thread(send).start();
    waitUntilBlocked(send, memoryReleased, 1);
    Thread committer = startCallUntilTimedWait(producer::commitTransaction);
    Thread closer = startCallUntilTimedWait(producer::close);

    memoryReleased.complete(null);

    committer.join();
    closer.join();
    assertThat(cluster.getCommittedRecords()).hasSize(1);
  }

  /** Returns the thread of {@code call} once it has terminated or waits with a timeout. */
  private static Thread startCallUntilTimedWait(Runnable call) throws InterruptedException {
    Thread thread = new Thread(new FutureTask<Void>(call, null));
    thread.start();
    while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(1);
    }
    return thread;
  }

  @Test
  void completesASendAfterAnInterruptedFlush() {
    CompletableFuture<Void> written = new CompletableFuture<>();
    nativeProducer = replaceFlush(written);
    try (var producer = beginTransaction(60_000)) {
      Future<RecordMetadata> send = producer.send(RECORD);
      Thread.currentThread().interrupt();
      assertThatThrownBy(producer::flush).isInstanceOf(InterruptException.class);
      assertThat(Thread.interrupted()).isTrue();

      written.complete(null);

      assertThat(send).succeedsWithin(Duration.ofSeconds(20));
    }
  }

  @Test
  void doesNotReportAnEpochThatTheClusterClosedAsFencing() {
    try (var producer = beginTransaction(60_000)) {
      cluster.abortNextCommit(AbortReason.FENCED);

      assertThatThrownBy(producer::commitTransaction)
          .isInstanceOf(TransactionAbortableException.class);
    }
  }

  @SuppressWarnings("unchecked")
  private OutcomeProducer<byte[], byte[]> replaceFlush(CompletableFuture<Void> written) {
    return (OutcomeProducer<byte[], byte[]>)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {OutcomeProducer.class},
            (proxy, method, arguments) ->
                method.getName().equals("flushTransactionAsync")
                    ? written
                    : method.invoke(cluster, arguments));
  }

  @Test
  void commitsAlthoughACallbackThrowsACheckedException() {
    try (var producer = beginTransaction(60_000)) {
      producer.send(RECORD, (metadata, failure) -> UndeclaredExceptions.throwIoException());
      Future<RecordMetadata> later = producer.send(RECORD);

      producer.commitTransaction();

      assertThat(later).isDone();
    }
  }
}
