package io.verdict.client;

import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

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
            message instanceof CommitTransaction commit && !commit.transactionId().equals(first.id);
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
