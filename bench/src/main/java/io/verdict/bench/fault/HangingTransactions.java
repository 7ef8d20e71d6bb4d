package io.verdict.bench.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.verdict.bench.driver.Replies;
import io.verdict.bench.workload.FaultSpec.ProducerAction;
import io.verdict.bench.workload.Payloads;
import io.verdict.bench.workload.Workload;
import io.verdict.client.Transaction;
import io.verdict.client.TransactionStatus;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.transaction.Handle;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.runtime.ProcessFaults;
import io.verdict.testkit.history.Event;
import io.verdict.testkit.history.Event.Answer;
import io.verdict.testkit.history.Event.Api;
import io.verdict.testkit.history.Event.Call;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Injects producer faults. A separate process leaves a transaction open, and a <em>probe</em>
 * checkout then commits to the same partitions; its delivery shows when the readers are released.
 * Both are part of the history.
 */
final class HangingTransactions {
  /** Above the checkout ids and producer numbers of any load. */
  private static final long FIRST_CHECKOUT_ID = 1L << 38;

  private static final int FIRST_PRODUCER_NUMBER = 1 << 30;

  /** Beyond the limit of promise 6, which counts from the transaction's timeout. */
  private static final Duration ABORT_MARGIN = Duration.ofSeconds(20);

  private final Workload workload;
  private final String bootstrapServers;
  private final long runId;
  private final VerdictAdmin admin;
  private final Payloads payloads;
  private final int timeoutMillis;
  private final AtomicInteger nextIndex = new AtomicInteger();

  HangingTransactions(Workload workload, String bootstrapServers, long runId, VerdictAdmin admin) {
    this.workload = workload;
    this.bootstrapServers = bootstrapServers;
    this.runId = runId;
    this.admin = admin;
    payloads = new Payloads(workload, runId);
    timeoutMillis = (int) workload.checkouts().transactionTimeout().toMillis();
  }

  static VerdictProducer<byte[], byte[]> openProducer(
      Workload workload, String bootstrapServers, String transactionalId) {
    Map<String, Object> config = workload.createClientConfig(bootstrapServers);
    config.put("transactional.id", transactionalId);
    config.put(
        "transaction.timeout.ms", (int) workload.checkouts().transactionTimeout().toMillis());
    return VerdictProducer.open(config, new ByteArraySerializer(), new ByteArraySerializer());
  }

  /** Returns when the cluster has aborted the transaction without being asked to. */
  FaultOccurrence injectFault(
      String name, ProducerAction action, LongSupplier runClock, Consumer<Event> history)
      throws IOException, InterruptedException {
    int index = nextIndex.getAndAdd(2);
    int partitionCount = action.partitionCount();
    long checkoutId = FIRST_CHECKOUT_ID + index;
    String transactionalId = payloads.createName("hanging-" + index);
    long maxWaitMillis = timeoutMillis + ABORT_MARGIN.toMillis();
    history.accept(createBegin(runClock.getAsLong(), index, partitionCount));
    history.accept(new Event.Flush(runClock.getAsLong(), checkoutId, 0, partitionCount));
    try (var probeProducer = openProducer(workload, bootstrapServers, transactionalId + "-probe")) {
      Process process = startProducer(transactionalId, checkoutId, partitionCount);
      try {
        String handleText = process.inputReader(UTF_8).readLine();
        if (handleText == null) {
          throw new IOException("The hanging producer exited before it flushed its transaction");
        }
        long startNanos = runClock.getAsLong();
        switch (action.failure()) {
          case KILL -> process.destroyForcibly();
          case PAUSE -> ProcessFaults.pauseProcess(process.pid(), maxWaitMillis);
          case REPLACE -> openProducer(workload, bootstrapServers, transactionalId).close();
          case IDLE -> {}
        }
        commitProbe(probeProducer, index + 1, partitionCount, runClock, history);
        long callStartNanos = runClock.getAsLong();
        TransactionStatus status =
            waitForDecision((TransactionHandle) Handle.parse(handleText), maxWaitMillis);
        long endNanos = runClock.getAsLong();
        Event.Result result = Replies.convertStatus(status).result();
        history.accept(new Answer(endNanos, checkoutId, 0, Call.STATUS, callStartNanos, result));
        return new FaultOccurrence(
            name,
            "%s of a producer with %d open partitions".formatted(action.failure(), partitionCount),
            startNanos,
            endNanos,
            endNanos,
            FaultOccurrence.NOT_MEASURED,
            checkoutId + 1,
            checkout -> true);
      } finally {
        process.destroyForcibly();
      }
    }
  }

  private Process startProducer(String transactionalId, long checkoutId, int partitionCount)
      throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                HangingProducer.class.getName())
            .redirectError(Redirect.INHERIT)
            .start();
    byte[] launch =
        HangingProducer.LAUNCH_CODEC.encode(
            new HangingProducer.Launch(
                workload.entries(),
                bootstrapServers,
                runId,
                transactionalId,
                checkoutId,
                partitionCount));
    DataOutputStream input = new DataOutputStream(process.getOutputStream());
    input.writeInt(launch.length);
    input.write(launch);
    input.flush();
    return process;
  }

  private void commitProbe(
      VerdictProducer<byte[], byte[]> producer,
      int index,
      int partitionCount,
      LongSupplier runClock,
      Consumer<Event> history) {
    long checkoutId = FIRST_CHECKOUT_ID + index;
    long startNanos = runClock.getAsLong();
    Transaction transaction = producer.beginTransaction();
    history.accept(new Event.Arrival(startNanos, checkoutId, Event.Intent.COMMIT));
    history.accept(createBegin(startNanos, index, partitionCount));
    payloads
        .createPartitionRecords(checkoutId, partitionCount)
        .forEach(record -> producer.sendRecord(transaction, record));
    long commitNanos = runClock.getAsLong();
    history.accept(new Event.CommitCall(commitNanos, checkoutId, 0));
    Event.Result result = Replies.convertOutcome(producer.commitTransaction(transaction)).result();
    history.accept(
        new Answer(runClock.getAsLong(), checkoutId, 0, Call.COMMIT, commitNanos, result));
    if (result == Event.Result.UNKNOWN) {
      long resolveNanos = runClock.getAsLong();
      result = Replies.convertOutcome(admin.resolveOutcome(transaction.getHandle())).result();
      history.accept(
          new Answer(runClock.getAsLong(), checkoutId, 0, Call.RESOLVE, resolveNanos, result));
    }
  }

  private TransactionStatus waitForDecision(TransactionHandle handle, long maxWaitMillis)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + Duration.ofMillis(maxWaitMillis).toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      TransactionStatus status = admin.getStatus(handle);
      if (status.state() != TransactionStatus.State.OPEN) {
        return status;
      }
      Thread.sleep(100);
    }
    throw new IOException("Transaction " + handle + " is open after " + maxWaitMillis + " ms");
  }

  private Event createBegin(long timeNanos, int index, int recordCount) {
    return new Event.Begin(
        timeNanos,
        FIRST_CHECKOUT_ID + index,
        0,
        FIRST_PRODUCER_NUMBER + index,
        Api.TRANSACTION,
        recordCount,
        timeoutMillis);
  }
}
