package io.verdict.bench.load;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.verdict.bench.driver.Driver;
import io.verdict.bench.driver.DriverType;
import io.verdict.bench.driver.HttpDriver;
import io.verdict.bench.driver.KafkaDriver;
import io.verdict.bench.driver.NativeDriver;
import io.verdict.bench.fault.Injection;
import io.verdict.bench.fault.LoadImpairment;
import io.verdict.bench.load.ControlMessage.ConsumerTask;
import io.verdict.bench.load.ControlMessage.Counts;
import io.verdict.bench.load.ControlMessage.Finished;
import io.verdict.bench.load.ControlMessage.Prepare;
import io.verdict.bench.load.ControlMessage.StreamSize;
import io.verdict.bench.workload.Payloads;
import io.verdict.bench.workload.Workload;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.netty.NettyNetwork;
import io.verdict.protocol.trace.Tracer;
import io.verdict.testkit.history.HistoryWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** The generators, consumers and history streams of one load process, for the rest of its life. */
final class LoadRunner {
  private static final Duration OPEN_TIMEOUT = Duration.ofMinutes(2);

  private record LoopGenerator(EventLoop loop, LoadGenerator generator) {}

  private final Workload workload;
  private final DriverType driverType;
  private final String bootstrapServers;
  private final Path directory;
  private final Prepare task;
  private final Payloads payloads;
  private final LoadCounters counters = new LoadCounters();
  private final List<LoopGenerator> generators = new ArrayList<>();
  private final List<RecordConsumer> consumers = new ArrayList<>();
  private final List<HistoryWriter> writers = new ArrayList<>();

  // By producer index.
  private final ListMultimap<Integer, LoadImpairment> impairments = ArrayListMultimap.create();
  private final Map<Integer, ImpairedLoop> impairedLoops = new HashMap<>();

  LoadRunner(
      Workload workload,
      DriverType driverType,
      String bootstrapServers,
      Path directory,
      Prepare task) {
    this.workload = workload;
    this.driverType = driverType;
    this.bootstrapServers = bootstrapServers;
    this.directory = directory;
    this.task = task;
    payloads = new Payloads(workload, task.runId());
    for (Injection injection : Injection.planInjections(workload)) {
      impairments.putAll(LoadImpairment.drawImpairments(injection, workload.producers().count()));
    }
    Workload.require(
        impairments.isEmpty() || driverType == DriverType.NATIVE,
        "load-delay, load-pause and load-isolate need the native driver");
  }

  void openClients() throws IOException, InterruptedException, ExecutionException {
    List<CompletableFuture<Void>> opens = new ArrayList<>();
    List<Integer> indexes = task.generatorIndexes();
    List<EventLoop> loops =
        new NettyNetwork("producers", Math.max(1, indexes.size()), counters::reportFailure)
            .getLoops();
    for (int index = 0; index < indexes.size(); index++) {
      EventLoop loop = loops.get(index);
      LoadGenerator generator = createGenerator(loop, indexes.get(index));
      generators.add(new LoopGenerator(loop, generator));
      opens.add(
          CompletableFuture.completedFuture(generator)
              .thenComposeAsync(LoadGenerator::openProducers, loop));
    }
    for (ConsumerTask consumerTask : task.consumers()) {
      var consumer =
          new RecordConsumer(
              workload, bootstrapServers, consumerTask, payloads, counters, createWriter());
      consumers.add(consumer);
      opens.add(consumer.startConsumer());
    }
    if (!awaitAll(opens, OPEN_TIMEOUT)) {
      throw new IllegalStateException(
          "The producers and consumers did not open within " + OPEN_TIMEOUT.toSeconds() + " s");
    }
  }

  private LoadGenerator createGenerator(EventLoop loop, int generatorIndex) throws IOException {
    Driver driver =
        driverType == DriverType.NATIVE
            ? new NativeDriver(
                workload, bootstrapServers, loop, createImpairedLoops(loop, generatorIndex))
            : new KafkaDriver(driverType, workload, bootstrapServers, loop);
    if (!workload.producers().httpServers().isEmpty()) {
      Workload.require(
          workload.checkouts().isKeyed(), "producer.http.servers needs idempotency.keys = true");
      driver = new HttpDriver(driver, workload.producers().httpServers(), loop);
    }
    var random = new SplittableRandom(((long) workload.seed() << 32) + generatorIndex).split();
    var context =
        new LoadContext(
            workload, payloads, driver, counters, random, loop, System::nanoTime, createWriter());
    return new LoadGenerator(context, generatorIndex, task.generatorCount());
  }

  private Map<String, EventLoop> createImpairedLoops(EventLoop loop, int generatorIndex) {
    Map<String, EventLoop> loopsByTransactionalId = new HashMap<>();
    for (int producerIndex : impairments.keySet()) {
      if (producerIndex % task.generatorCount() == generatorIndex) {
        ImpairedLoop impairedLoop = new ImpairedLoop(loop);
        impairedLoops.put(producerIndex, impairedLoop);
        loopsByTransactionalId.put(payloads.createTransactionalId(producerIndex), impairedLoop);
      }
    }
    return loopsByTransactionalId;
  }

  private HistoryWriter createWriter() throws IOException {
    HistoryWriter writer = new HistoryWriter(getStreamFile(writers.size()));
    writers.add(writer);
    return writer;
  }

  private Path getStreamFile(int streamIndex) {
    return directory.resolve(Integer.toString(streamIndex));
  }

  void startLoad(long timeNanos) throws InterruptedException, ExecutionException {
    impairedLoops.forEach(
        (producerIndex, loop) ->
            impairments
                .get(producerIndex)
                .forEach(impairment -> loop.scheduleImpairment(impairment, timeNanos)));
    runOnLoops(generator -> generator.startLoad(timeNanos));
  }

  Counts getCounts() {
    counters.throwIfFailed();
    // Read in this order, so that once both are 0, the counts of checkouts are final.
    long runningGenerators = counters.runningGenerators.sum();
    long pendingRequests = counters.pendingRequests.sum();
    return new Counts(
        counters.arrivedCheckouts.sum(),
        counters.committedCheckouts.sum(),
        counters.failedCheckouts.sum(),
        runningGenerators,
        pendingRequests,
        counters.committedRecords.sum(),
        counters.deliveredRecords.sum(),
        counters.commitMicros.getIntervalHistogram().getValueAtPercentile(99),
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos(),
        Tracer.takeEvents(workload.timelinePeriod()));
  }

  void drainAndStop(Duration timeout) throws InterruptedException, ExecutionException, IOException {
    runOnLoops(LoadGenerator::stopLoad);
    if (!awaitAll(consumers.stream().map(RecordConsumer::drainPartitions).toList(), timeout)) {
      counters.countReason("DRAIN TIMED_OUT");
    }
    consumers.forEach(RecordConsumer::requestStop);
    for (RecordConsumer consumer : consumers) {
      consumer.awaitStop();
    }
    counters.throwIfFailed();
    for (HistoryWriter writer : writers) {
      writer.close();
    }
  }

  void sendHistory(ControlChannel channel) throws IOException {
    List<StreamSize> sizes = new ArrayList<>();
    for (int index = 0; index < writers.size(); index++) {
      sizes.add(
          new StreamSize(writers.get(index).getEventCount(), Files.size(getStreamFile(index))));
    }
    channel.sendMessage(new Finished(sizes, counters.getReasonCounts()));
    for (int index = 0; index < writers.size(); index++) {
      channel.sendFile(getStreamFile(index));
    }
  }

  private void runOnLoops(Consumer<LoadGenerator> action)
      throws InterruptedException, ExecutionException {
    for (LoopGenerator entry : generators) {
      CompletableFuture.runAsync(() -> action.accept(entry.generator()), entry.loop()).get();
    }
  }

  /** Returns false on timeout. */
  private static boolean awaitAll(List<CompletableFuture<Void>> futures, Duration timeout)
      throws InterruptedException, ExecutionException {
    try {
      CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
          .get(timeout.toNanos(), TimeUnit.NANOSECONDS);
      return true;
    } catch (TimeoutException e) {
      return false;
    }
  }
}
