package io.verdict.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.verdict.bench.driver.Driver;
import io.verdict.bench.workload.Payloads;
import io.verdict.bench.workload.Workload;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.transaction.Handle;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.testkit.history.Event;
import io.verdict.testkit.history.Event.Answer;
import io.verdict.testkit.history.Event.Arrival;
import io.verdict.testkit.history.Event.Begin;
import io.verdict.testkit.history.Event.Call;
import io.verdict.testkit.history.Event.Result;
import io.verdict.testkit.history.MemoryHistory;
import io.verdict.testkit.simulator.SimulatedProcess;
import io.verdict.testkit.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Runs a generator in simulated time, against a driver whose calls each take 100 ms. */
class LoadGeneratorTest {
  private static final long CALL_NANOS = Duration.ofMillis(100).toNanos();
  private static final Handle HANDLE =
      new TransactionHandle(new UUID(1, 1), new TransactionId(1, 0, 0, 0));

  private final Simulator simulator = new Simulator(1);
  private final SimulatedProcess process = simulator.startProcess("load", 1);
  private final EventLoop loop = process.getLoops().get(0);
  private final MemoryHistory history = new MemoryHistory();
  private final LoadCounters counters = new LoadCounters();

  /** The results of the next calls; later calls commit. */
  private final Queue<Result> scriptedResults = new ArrayDeque<>();

  private Executor replyExecutor = Runnable::run;

  @Test
  void keepsPoissonArrivalsWhileTheClusterFallsBehind() {
    runWorkload(Map.of("rate", "1000", "duration", "20s", "producer.max.in.flight", "50"));

    List<Arrival> arrivals = getEvents(Arrival.class);
    assertThat(arrivals.size()).isCloseTo(20_000, withinPercentage(3));
    int longIntervalCount = 0;
    for (int index = 1; index < arrivals.size(); index++) {
      long intervalNanos = arrivals.get(index).timeNanos() - arrivals.get(index - 1).timeNanos();
      longIntervalCount += intervalNanos > 2_000_000 ? 1 : 0;
    }
    assertThat((double) longIntervalCount / arrivals.size())
        .isCloseTo(Math.exp(-2), withinPercentage(10));
    // 50 in flight commit 500 per second, so the last checkout waits for about 20 s.
    List<Begin> begins = getEvents(Begin.class);
    assertThat(begins).hasSameSizeAs(arrivals);
    assertThat(begins.get(begins.size() - 1).timeNanos() - begins.get(0).timeNanos())
        .isCloseTo(Duration.ofSeconds(40).toNanos(), withinPercentage(5));
  }

  @Test
  void followsTheRateSchedule() {
    runWorkload(Map.of("rate", "0s:0, 10s:2000", "duration", "10s"));

    assertThat(getEvents(Arrival.class).size()).isCloseTo(10_000, withinPercentage(3));
  }

  @Test
  void failsCheckoutsAboveTheInFlightLimitWithoutRetries() {
    runWorkload(
        Map.of(
            "rate",
            "1000",
            "duration",
            "5s",
            "producer.max.in.flight",
            "10",
            "retry.timeout",
            "0s"));

    assertThat(counters.committedCheckouts.sum()).isCloseTo(500, withinPercentage(5));
    assertThat(counters.committedCheckouts.sum() + counters.failedCheckouts.sum())
        .isEqualTo(getEvents(Arrival.class).size());
  }

  @Test
  void retriesAKeyWithoutResolvingIt() {
    scriptedResults.addAll(List.of(Result.REFUSED, Result.UNKNOWN, Result.DUPLICATE_KEY));

    assertThat(runFirstCheckout(Map.of()))
        .containsExactly("0 COMMIT REFUSED", "1 COMMIT UNKNOWN", "2 COMMIT DUPLICATE_KEY");
    assertThat(counters.failedCheckouts.sum()).isZero();
  }

  @Test
  void closesAnUnknownKeyWhenItStopsRetrying() {
    scriptedResults.addAll(List.of(Result.UNKNOWN, Result.REFUSED, Result.KEY_CLOSED));

    assertThat(runFirstCheckout(Map.of("retry.timeout", "150ms")))
        .containsExactly("0 COMMIT UNKNOWN", "1 COMMIT REFUSED", "1 RESOLVE_KEY KEY_CLOSED");
    assertThat(counters.failedCheckouts.sum()).isEqualTo(1);
  }

  @Test
  void retriesWithoutAKeyOnlyAfterAnAbort() {
    scriptedResults.addAll(List.of(Result.UNKNOWN, Result.ERROR, Result.ABORTED));

    assertThat(runFirstCheckout(Map.of("idempotency.keys", "false")))
        .containsExactly(
            "0 COMMIT UNKNOWN", "0 RESOLVE ERROR", "0 RESOLVE ABORTED", "1 COMMIT COMMITTED");
  }

  @Test
  void givesAnUnansweredKeyToAnotherProducerWhileTheFirstCallContinues() {
    scriptedResults.addAll(List.of(Result.UNKNOWN, Result.COMMITTED, Result.DUPLICATE_KEY));

    // The calls start at 0, 60 and 120 ms. The first is neither retried nor resolved.
    assertThat(runSingleCheckout(Map.of("hedge.delay", "60ms")))
        .containsExactly("0 COMMIT UNKNOWN", "1 COMMIT COMMITTED", "2 COMMIT DUPLICATE_KEY");
    assertThat(getEvents(Begin.class)).map(Begin::producer).containsExactly(0, 1, 0);
    assertThat(counters.committedCheckouts.sum()).isEqualTo(1);
  }

  @Test
  void hedgesNoAnsweredCall() {
    assertThat(runSingleCheckout(Map.of("hedge.delay", "150ms")))
        .containsExactly("0 COMMIT COMMITTED");
  }

  @Test
  void closesAHedgedKeyOnlyAfterTheRetryTimeout() {
    scriptedResults.addAll(
        List.of(Result.UNKNOWN, Result.UNKNOWN, Result.KEY_CLOSED, Result.KEY_CLOSED));

    assertThat(runSingleCheckout(Map.of("hedge.delay", "60ms", "retry.timeout", "110ms")))
        .containsExactly(
            "0 COMMIT UNKNOWN",
            "1 COMMIT UNKNOWN",
            "1 RESOLVE_KEY KEY_CLOSED",
            "0 RESOLVE_KEY KEY_CLOSED");
    assertThat(counters.failedCheckouts.sum()).isEqualTo(1);
  }

  @Test
  void looksUpEveryOutcomeOnlyDuringALookupFault() {
    runWorkload(
        Map.of("rate", "1000", "duration", "10s", "fault.flood", "load-lookups at=2s for=3s"));

    assertThat(
            getEvents(Answer.class).stream().filter(answer -> answer.call() != Call.COMMIT).count())
        .isCloseTo(3_000, withinPercentage(5));
  }

  @Test
  void timesAnAnswerWhenItsCallReturnsOnAnotherThread() {
    replyExecutor =
        completion -> {
          CompletableFuture.runAsync(completion, task -> new Thread(task).start()).join();
          process.pauseFor(Duration.ofSeconds(2));
        };

    assertThat(runFirstCheckout(Map.of())).containsExactly("0 COMMIT COMMITTED");
    Answer answer = getEvents(Answer.class).get(0);
    assertThat(answer.timeNanos() - answer.callStartNanos())
        .isCloseTo(CALL_NANOS, withinPercentage(5));
  }

  /** Runs two producers, and returns the answers. The seed draws one arrival, at the first one. */
  private List<String> runSingleCheckout(Map<String, String> overrides) {
    Map<String, String> entries = new HashMap<>(overrides);
    entries.putAll(Map.of("rate", "1", "duration", "1s", "producers", "2", "producer.skew", "10"));
    runWorkload(entries);
    assertThat(getEvents(Arrival.class)).hasSize(1);
    return formatFirstAnswers();
  }

  /** Runs a serial closed loop, and returns the answers about its first checkout. */
  private List<String> runFirstCheckout(Map<String, String> overrides) {
    Map<String, String> entries = new HashMap<>(overrides);
    entries.putAll(Map.of("rate", "unlimited", "duration", "1s", "producer.max.in.flight", "1"));
    runWorkload(entries);
    return formatFirstAnswers();
  }

  private List<String> formatFirstAnswers() {
    return getEvents(Answer.class).stream()
        .filter(answer -> answer.checkoutId() == 0)
        .map(answer -> answer.attempt() + " " + answer.call() + " " + answer.result())
        .toList();
  }

  private void runWorkload(Map<String, String> overrides) {
    Map<String, String> entries = new HashMap<>(overrides);
    entries.put("topics", "orders");
    Workload workload = Workload.parse(entries);
    var context =
        new LoadContext(
            workload,
            new Payloads(workload, 1),
            new ScriptedDriver(),
            counters,
            new SplittableRandom(1),
            loop,
            loop::getMonotonicNanos,
            history);
    LoadGenerator generator = new LoadGenerator(context, 0, 1);
    loop.execute(
        () -> {
          assertThat(generator.openProducers()).isCompleted();
          generator.startLoad(loop.getMonotonicNanos());
        });
    simulator.runFor(Duration.ofMinutes(1));
    counters.throwIfFailed();
    assertThat(counters.runningGenerators.sum() + counters.pendingRequests.sum()).isZero();
  }

  private <T extends Event> List<T> getEvents(Class<T> type) {
    return history.getEvents().stream().filter(type::isInstance).map(type::cast).toList();
  }

  private final class ScriptedDriver implements Driver, Driver.Producer, Driver.Transaction {
    private CompletableFuture<Reply> createReply() {
      Result result = Objects.requireNonNullElse(scriptedResults.poll(), Result.COMMITTED);
      CompletableFuture<Reply> reply = new CompletableFuture<>();
      loop.schedule(
          CALL_NANOS,
          () -> replyExecutor.execute(() -> reply.complete(new Reply(result, HANDLE, ""))));
      return reply;
    }

    @Override
    public boolean isKafkaProducer() {
      return false;
    }

    @Override
    public CompletableFuture<Producer> openProducer(String transactionalId) {
      return CompletableFuture.completedFuture(this);
    }

    @Override
    public CompletableFuture<Reply> queryHandle(Call call, Handle handle) {
      return createReply();
    }

    @Override
    public CompletableFuture<Reply> lookupKey(String key) {
      return createReply();
    }

    @Override
    public Transaction beginTransaction(@Nullable String key) {
      return this;
    }

    @Override
    public CompletableFuture<Reply> commitRecords(
        String key, List<ProducerRecord<byte[], byte[]>> records) {
      return createReply();
    }

    @Override
    public void close() {}

    @Override
    public void sendRecord(ProducerRecord<byte[], byte[]> record) {}

    @Override
    public CompletableFuture<?> flushRecords() {
      return createReply();
    }

    @Override
    public CompletableFuture<Reply> commitTransaction() {
      return createReply();
    }

    @Override
    public CompletableFuture<Reply> abortTransaction() {
      return createReply();
    }
  }
}
