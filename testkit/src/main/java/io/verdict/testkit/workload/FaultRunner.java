package io.verdict.testkit.workload;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Throwables;
import io.verdict.client.TopicDescription.Partition;
import io.verdict.client.VerdictException;
import io.verdict.protocol.fault.Fault;
import io.verdict.protocol.message.FaultMessage.ClearFaults;
import io.verdict.protocol.message.FaultMessage.GetFaults;
import io.verdict.testkit.fault.FaultClient;
import io.verdict.testkit.fault.OutageLog;
import io.verdict.testkit.history.Event;
import io.verdict.testkit.workload.FaultSpec.ProducerAction;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Injects the {@code fault.*} entries of a workload. Each occurrence has its own thread. */
final class FaultRunner implements FaultSchedule, AutoCloseable {
  private record Injection(String name, FaultSpec spec, long startNanos, Random random) {}

  private final Workload workload;
  private final FaultClient client;
  private final HangingTransactions hangingTransactions;
  private final OutageLog outages;
  private final long loadEndNanos;
  private final Queue<FaultOccurrence> occurrences = new ConcurrentLinkedQueue<>();
  private final Queue<String> errors = new ConcurrentLinkedQueue<>();
  private volatile long electionCount;
  private volatile long leaderChangeCount;
  private volatile long disruptedNanos;

  /** Fails unless every node accepts faults. The workload's topics must exist. */
  FaultRunner(Workload workload, String bootstrapServers, long runId) throws IOException {
    this.workload = workload;
    loadEndNanos = workload.getLoadDuration().toNanos();
    client = new FaultClient(workload.createClientConfig(bootstrapServers));
    try {
      if (workload.faults().values().stream().anyMatch(spec -> !spec.targets().isEmpty())) {
        FaultClient.checkReplies(client.sendRequests(client.getNodeIds(), new GetFaults()));
      }
      outages =
          new OutageLog(
              client.getControllerIds(),
              listPartitions().stream().map(Partition::replicaIds).toList());
    } catch (IOException | RuntimeException e) {
      client.close();
      throw e;
    }
    hangingTransactions =
        new HangingTransactions(workload, bootstrapServers, runId, client.getAdmin());
  }

  @Override
  public void injectFaults(LongSupplier runClock, Consumer<Event> history)
      throws InterruptedException {
    NodeFaults nodeFaults = new NodeFaults(client, outages, runClock);
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      threads.execute(() -> runTask("leader count", () -> countLeaderChanges(runClock)));
      for (Injection injection : planInjections()) {
        NANOSECONDS.sleep(injection.startNanos() - runClock.getAsLong());
        threads.execute(
            () ->
                runTask(
                    injection.name(),
                    () -> occurrences.add(injectFault(injection, nodeFaults, runClock, history))));
      }
      threads.shutdown();
      threads.awaitTermination(Long.MAX_VALUE, NANOSECONDS);
    } finally {
      threads.shutdownNow();
    }
    long totalNanos = 0;
    for (Event event : outages.createEvents()) {
      history.accept(event);
      if (event instanceof Event.Disruption disruption) {
        totalNanos += disruption.endNanos() - disruption.timeNanos();
      }
    }
    disruptedNanos = totalNanos;
  }

  List<FaultOccurrence> getOccurrences() {
    return List.copyOf(occurrences);
  }

  FaultReport createReport(FaultStatistics statistics) {
    return new FaultReport(
        electionCount,
        leaderChangeCount,
        disruptedNanos / 1e9,
        statistics.getEffects(),
        List.copyOf(errors));
  }

  /** Clears the faults of a run that failed, and notices nodes that have halted. */
  @Override
  public void close() {
    if (workload.faults().values().stream().anyMatch(spec -> !spec.targets().isEmpty())) {
      runTask(
          "end of the run",
          () ->
              FaultClient.checkReplies(
                  client.sendRequests(client.getNodeIds(), new ClearFaults())));
    }
    client.close();
  }

  private List<Injection> planInjections() {
    List<Injection> injections = new ArrayList<>();
    for (Map.Entry<String, FaultSpec> entry : workload.faults().entrySet()) {
      FaultSpec spec = entry.getValue();
      Random seeds = new Random(((long) workload.seed() << 32) ^ entry.getKey().hashCode());
      long periodNanos = spec.period().isZero() ? loadEndNanos : spec.period().toNanos();
      for (long startNanos = Math.max(0, workload.warmup().plus(spec.start()).toNanos());
          startNanos < loadEndNanos;
          startNanos += periodNanos) {
        injections.add(
            new Injection(entry.getKey(), spec, startNanos, new Random(seeds.nextLong())));
      }
    }
    injections.sort(Comparator.comparingLong(Injection::startNanos));
    return injections;
  }

  private FaultOccurrence injectFault(
      Injection injection, NodeFaults nodeFaults, LongSupplier runClock, Consumer<Event> history)
      throws IOException, InterruptedException {
    FaultSpec spec = injection.spec();
    FaultSpec.Action action = spec.drawAction(injection.random());
    if (action instanceof ProducerAction producerAction) {
      return hangingTransactions.injectFault(injection.name(), producerAction, runClock, history);
    }
    Duration duration = spec.duration();
    if (duration.isZero()) {
      long nanos = loadEndNanos - injection.startNanos();
      duration =
          Duration.ofNanos(
              spec.period().isZero() ? nanos : Math.min(nanos, spec.period().toNanos()));
    }
    Map<Integer, Fault> faults =
        spec.drawFaults(action, client, nodeFaults.getDownNodeIds(), injection.random());
    return nodeFaults.injectFaults(injection.name(), faults, Math.max(1, duration.toMillis()));
  }

  private void countLeaderChanges(LongSupplier runClock) throws InterruptedException {
    // The counts are read just before a fault that starts with the measured time.
    NANOSECONDS.sleep(
        workload.warmup().toNanos() - MILLISECONDS.toNanos(200) - runClock.getAsLong());
    long firstEpochSum = sumLeaderEpochs();
    client.sendRequests(client.getControllerIds(), new GetFaults());
    long firstElectionCount = client.getElectionCount();
    NANOSECONDS.sleep(loadEndNanos - runClock.getAsLong());
    client.sendRequests(client.getControllerIds(), new GetFaults());
    electionCount = client.getElectionCount() - firstElectionCount;
    leaderChangeCount = sumLeaderEpochs() - firstEpochSum;
  }

  private long sumLeaderEpochs() {
    return listPartitions().stream().mapToLong(Partition::leaderEpoch).sum();
  }

  private List<Partition> listPartitions() {
    return workload.topics().stream()
        .flatMap(topic -> client.getAdmin().describeTopic(topic.name()).partitions().stream())
        .toList();
  }

  private interface Task {
    void run() throws IOException, InterruptedException;
  }

  /** A failure does not end the run, since its history may show the cause. */
  private void runTask(String name, Task task) {
    try {
      task.run();
    } catch (IOException | IllegalArgumentException | VerdictException e) {
      errors.add(name + ": " + e.getMessage());
    } catch (InterruptedException | RuntimeException e) {
      errors.add(name + ": " + Throwables.getStackTraceAsString(e));
    }
  }
}
