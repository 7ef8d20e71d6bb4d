package io.verdict.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.verdict.client.kafka.VerdictKafkaProducer;
import io.verdict.protocol.message.BrokerMessage;
import io.verdict.protocol.message.CoordinatorMessage.CommitTransaction;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.netty.NettyNetwork;
import io.verdict.protocol.transaction.TransactionId;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.Serializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The behavior that depends on real threads. */
@Timeout(60)
@SuppressWarnings("FutureReturnValueIgnored")
class BlockingProducerTest {
  private static final ProducerRecord<String, String> RECORD = new ProducerRecord<>("orders", "a");

  private final NettyNetwork network = new NettyNetwork("scripted", 1, Throwable::printStackTrace);
  private final Semaphore commitRequests = new Semaphore(0);
  private Address address;
  private ScriptedCluster cluster;
  private VerdictProducer<String, String> producer;

  @BeforeEach
  void openProducer() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new Address(socket.getInetAddress().getHostAddress(), socket.getLocalPort());
    }
    cluster = new ScriptedCluster(network, address);
    producer =
        VerdictProducer.open(
            Map.of(
                "bootstrap.servers",
                address.toString(),
                "key.serializer",
                StringSerializer.class,
                "value.serializer",
                StringSerializer.class,
                "buffer.memory",
                10_000,
                "commit.timeout.ms",
                4_000));
  }

  @AfterEach
  void closeProducer() {
    producer.close(Duration.ZERO);
    network.close();
  }

  @Test
  void waitsForBufferMemoryInALargeTransaction() {
    Transaction transaction = producer.beginTransaction();
    for (int index = 0; index < 2_000; index++) {
      producer.sendRecord(transaction, RECORD);
    }

    assertThat(((Committed) producer.commitTransaction(transaction)).positions()).hasSize(2_000);
  }

  @Test
  void pingsDuringABurstOfSlowCallbacks() throws Exception {
    int transactionCount = 40;
    cluster.holdFilter = message -> message instanceof BrokerMessage.Write;
    List<CompletableFuture<Integer>> pingCounts = new ArrayList<>();
    for (int count = 0; count < transactionCount; count++) {
      Transaction transaction = producer.beginTransaction();
      producer.sendRecord(transaction, RECORD);
      pingCounts.add(
          producer
              .flushTransactionAsync(transaction)
              .thenApply(
                  unused -> {
                    Utils.sleep(50);
                    return cluster.getRequests(BrokerMessage.ProducerPing.class).size();
                  }));
    }
    while (cluster.getRequests(BrokerMessage.Write.class).size() < transactionCount) {
      Thread.sleep(1);
    }

    network.getLoops().get(0).execute(cluster::deliverHeldRequests);

    CompletableFuture.allOf(pingCounts.toArray(CompletableFuture[]::new)).get();
    IntSummaryStatistics counts =
        pingCounts.stream().mapToInt(CompletableFuture::join).summaryStatistics();
    assertThat(counts.getMax()).isGreaterThan(counts.getMin());
  }

  @ParameterizedTest
  @Execution(ExecutionMode.CONCURRENT) // Two cases wait for max.block.ms.
  @CsvSource({"none, 15000", "commit, 15000", "abort, 600000", "close, 600000"})
  void abortsAKafkaTransactionWhoseSendWaitsForBufferMemory(
      String concurrentCall, int maxBlockMillis) throws Exception {
    CountDownLatch writeReceived = new CountDownLatch(1);
    cluster.holdFilter =
        message -> {
          if (message instanceof BrokerMessage.Write) {
            writeReceived.countDown();
          }
          return message instanceof BrokerMessage.Write;
        };
    Map<String, Object> properties =
        Map.ofEntries(
            Map.entry("bootstrap.servers", address.toString()),
            Map.entry("transactional.id", "checkout"),
            Map.entry("buffer.memory", 10_000),
            Map.entry("linger.ms", 600_000),
            Map.entry("transaction.timeout.ms", 600_000),
            Map.entry("max.block.ms", maxBlockMillis));
    var adapter =
        new VerdictKafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
    try {
      adapter.initTransactions();
      adapter.beginTransaction();
      ProducerRecord<String, String> record = new ProducerRecord<>("orders", "x".repeat(6_000));
      Future<RecordMetadata> firstSend = adapter.send(record);
      FutureTask<Future<RecordMetadata>> blockedSend = new FutureTask<>(() -> adapter.send(record));
      new Thread(blockedSend).start();
      writeReceived.await();

      switch (concurrentCall) {
        case "commit" ->
            assertThatThrownBy(adapter::commitTransaction).isInstanceOf(KafkaException.class);
        case "abort" -> adapter.abortTransaction();
        case "close" -> adapter.close(Duration.ZERO);
        default -> {
          blockedSend.get();
          assertThatThrownBy(adapter::commitTransaction).hasMessageContaining("buffer.memory");
        }
      }

      assertThatThrownBy(firstSend::get).hasCauseInstanceOf(KafkaException.class);
      assertThatThrownBy(blockedSend.get()::get).hasCauseInstanceOf(KafkaException.class);
      assertThat(cluster.getRequests(CommitTransaction.class)).isEmpty();
    } finally {
      // Ends a send that is still blocked.
      network.getLoops().get(0).execute(cluster::deliverHeldRequests);
      adapter.close(Duration.ZERO);
    }
  }

  @Test
  void abortsACommitWhileASendLacksBufferMemory() throws Exception {
    CountDownLatch writeReceived = new CountDownLatch(1);
    cluster.holdFilter =
        message -> {
          if (message instanceof BrokerMessage.Write) {
            writeReceived.countDown();
          }
          return message instanceof BrokerMessage.Write;
        };
    Transaction transaction = beginWithRecord();
    ProducerRecord<String, String> oversized = new ProducerRecord<>("orders", "x".repeat(20_000));
    new Thread(new FutureTask<>(() -> producer.sendRecord(transaction, oversized), null)).start();
    writeReceived.await();

    CompletableFuture<Outcome> outcome = producer.commitTransactionAsync(transaction);

    // A later abort by the sending thread could lose against the commit request.
    assertThat(outcome.getNow(null)).isInstanceOf(Aborted.class);
  }

  @Test
  void endsCallsWhileACallbackBlocksTheEventLoop() throws Exception {
    Semaphore callbacks = new Semaphore(0);
    Transaction unsent = beginWithRecord();
    holdCommitRequests();
    Transaction first = beginWithRecord();
    CompletableFuture<Outcome> blocking = producer.commitTransactionAsync(first);
    CountDownLatch blocked = new CountDownLatch(1);
    blocking.thenRun(
        () -> {
          blocked.countDown();
          callbacks.acquireUninterruptibly();
        });
    commitRequests.acquire();
    CompletableFuture<Outcome> keyed = producer.commitRecordsAsync("key", List.of(RECORD));
    CompletableFuture<Outcome> sent = producer.commitTransactionAsync(beginWithRecord());

    commitRequests.acquire(2);
    // The first call's answer runs its callback on the event loop. It is lost if the producer has
    // replaced its bootstrap connection since, so a resent request must be answered too.
    cluster.holdFilter =
        message ->
            message instanceof CommitTransaction commit
                && !commit.transactionId().equals(first.state.id);
    network.getLoops().get(0).execute(cluster::deliverOldestHeldRequest);
    blocked.await();

    try {
      assertThat(keyed.get()).isInstanceOf(Unknown.class);
      assertThat(sent.get()).isInstanceOf(Unknown.class);
      assertThat(producer.commitTransaction(unsent)).isNotInstanceOf(Committed.class);
    } finally {
      callbacks.release();
    }
  }

  @Test
  void endsCallsWhileASuppliedLoopIsBlocked() throws Exception {
    Semaphore tasks = new Semaphore(0);
    try (NettyNetwork application =
        new NettyNetwork("application", 1, Throwable::printStackTrace)) {
      EventLoop loop = application.getLoops().get(0);
      Map<String, Object> properties =
          Map.of("bootstrap.servers", address.toString(), "commit.timeout.ms", 100);
      VerdictProducer<String, String> borrower =
          VerdictProducer.openAsync(
                  properties, new StringSerializer(), new StringSerializer(), loop)
              .get();
      loop.execute(tasks::acquireUninterruptibly);
      try {
        assertThat(borrower.commitRecordsAsync("key", List.of(RECORD)).get())
            .isInstanceOf(Unknown.class);
      } finally {
        tasks.release();
      }
    }
  }

  @Test
  void mapsInterruptionToAnOutcome() throws InterruptedException {
    cluster.holdFilter = message -> message instanceof BrokerMessage.Write;
    Transaction unacknowledged = beginWithRecord();
    producer.flushTransactionAsync(unacknowledged);
    Thread.currentThread().interrupt();
    assertThat(producer.commitTransaction(unacknowledged)).isInstanceOf(Aborted.class);
    assertThat(Thread.interrupted()).isTrue();

    holdCommitRequests();
    Transaction sent = beginWithRecord();
    producer.commitTransactionAsync(sent);
    commitRequests.acquire();
    Thread.currentThread().interrupt();
    assertThat(((Unknown) producer.commitTransaction(sent)).reason())
        .isEqualTo(Unknown.Reason.INTERRUPTED);
    assertThat(Thread.interrupted()).isTrue();
  }

  @Test
  void mapsCloseToAnOutcome() throws InterruptedException {
    holdCommitRequests();
    CompletableFuture<Outcome> commit = producer.commitTransactionAsync(beginWithRecord());
    commitRequests.acquire();

    producer.close(Duration.ZERO);

    assertThat(((Unknown) commit.getNow(null)).reason()).isEqualTo(Unknown.Reason.CLOSED);
  }

  private void holdCommitRequests() {
    Set<TransactionId> heldIds = new HashSet<>();
    cluster.holdFilter =
        message -> {
          if (message instanceof CommitTransaction commit && heldIds.add(commit.transactionId())) {
            commitRequests.release();
          }
          return message instanceof CommitTransaction;
        };
  }

  private Transaction beginWithRecord() {
    Transaction transaction = producer.beginTransaction();
    producer.sendRecord(transaction, RECORD);
    return transaction;
  }

  @Test
  void reportsAFailedEventLoopPermanently() throws Exception {
    try (NettyNetwork application = new NettyNetwork("application", 1, failure -> {})) {
      EventLoop loop = application.getLoops().get(0);
      Map<String, Object> properties = Map.of("bootstrap.servers", address.toString());
      VerdictProducer<String, String> borrower =
          VerdictProducer.openAsync(
                  properties, new StringSerializer(), new StringSerializer(), loop)
              .get();
      VerdictAdmin admin = VerdictAdmin.open(properties, loop);
      Transaction transaction = borrower.beginTransaction();
      borrower.sendRecord(transaction, RECORD);

      loop.execute(
          () -> {
            throw new IllegalStateException("Injected");
          });

      for (CompletableFuture<?> call :
          List.of(borrower.flushTransactionAsync(transaction), admin.listTopicsAsync())) {
        assertThat(call)
            .failsWithin(Duration.ofSeconds(20))
            .withThrowableThat()
            .withMessageContaining("event loop has stopped");
      }
      assertThat(((Unknown) borrower.commitRecords("key", List.of(RECORD))).reason())
          .isEqualTo(Unknown.Reason.CLOSED);
      borrower.closeAsync().get();
      admin.closeAsync().get();
    }
  }

  @Test
  void reportsASerializersCheckedExceptionAsAnOutcome() {
    Serializer<String> serializer =
        (topic, value) -> {
          UndeclaredExceptions.throwIoException();
          return null;
        };
    try (var failing =
        VerdictProducer.open(
            Map.of("bootstrap.servers", address.toString()), serializer, serializer)) {
      assertThat(failing.commitRecords("key", List.of(RECORD))).isInstanceOf(Unknown.class);
    }
  }
}
