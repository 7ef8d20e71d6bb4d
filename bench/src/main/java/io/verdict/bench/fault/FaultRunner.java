package io.verdict.bench.fault;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import io.verdict.bench.report.FaultImpact;
import io.verdict.bench.report.FaultReport;
import io.verdict.bench.workload.FaultSpec;
import io.verdict.bench.workload.FaultSpec.ProducerAction;
import io.verdict.bench.workload.Workload;
import io.verdict.client.TopicDescription.Partition;
import io.verdict.client.VerdictException;
import io.verdict.protocol.fault.Fault;
import io.verdict.protocol.message.FaultMessage.ClearFaults;
import io.verdict.protocol.message.FaultMessage.GetFaults;
import io.verdict.testkit.history.CheckoutSummary;
import io.verdict.testkit.history.Event;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** Injects the {@code fault.*} entries of a workload. Each occurrence has its own thread. */
public final class FaultRunner implements FaultSchedule, AutoCloseable {

  private final Workload workload;
  private final FaultClient client;
  private final HangingTransactions hangingTransactions;
  private final BackgroundTraffic backgroundTraffic;
  private final OutageLog outages;
  private final UnaffectedCheckoutFilter unaffectedFilter;
  private final LeadershipLog leadership = new LeadershipLog();
  private final Queue<FaultOccurrence> occurrences = new ConcurrentLinkedQueue<>();
  private final Queue<String> errors = new ConcurrentLinkedQueue<>();
  private final Set<Integer> stoppedNodeIds = ConcurrentHashMap.newKeySet();

  private volatile long disruptedNanos;

  /** Fails unless every node accepts faults. The workload's topics must exist. */
  public FaultRunner(Workload workload, String bootstrapServers, long runId) throws IOException {
    this.workload = workload;
    client = new FaultClient(workload.createClientConfig(bootstrapServers));
    try {
      if (workload.faults().values().stream().anyMatch(spec -> !spec.targets().isEmpty())) {
        FaultClient.checkReplies(client.sendRequests(client.getNodeIds(), new GetFaults()));
      }
      outages =
          new OutageLog(
              client.getControllerIds(),
              LeadershipLog.listPartitions(workload, client).stream()
                  .map(Partition::replicaIds)
                  .toList());
    } catch (IOException | RuntimeException e) {
      client.close();
      throw e;
    }
    unaffectedFilter = new UnaffectedCheckoutFilter(workload, client, runId);
    backgroundTraffic = new BackgroundTraffic(workload, bootstrapServers, client.getAdmin());
    hangingTransactions =
        new HangingTransactions(workload, bootstrapServers, runId, client.getAdmin());
  }

  @Override
  public void injectFaults(LongSupplier runClock, Consumer<Event> history)
      throws InterruptedException {
    NodeFaults nodeFaults = new NodeFaults(client, outages, runClock);
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      threads.execute(
          () ->
              runTask("leader count", () -> leadership.sampleLeaders(workload, client, runClock)));
      for (Injection injection : Injection.planInjections(workload)) {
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

  /** Returns the nodes whose process a fault may have ended. */
  public Set<Integer> getStoppedNodeIds() {
    return Set.copyOf(stoppedNodeIds);
  }

  public List<FaultOccurrence> getOccurrences() {
    return List.copyOf(occurrences);
  }

  public FaultReport createReport(FaultStatistics statistics, ImpactStatistics impacts) {
    FaultImpact.Moves moves = leadership.countMoves(0, Long.MAX_VALUE);
    return new FaultReport(
        moves.electionCount(),
        moves.partitionLeaderChangeCount(),
        disruptedNanos / 1e9,
        impacts.getCalmLatency(),
        impacts.getImpacts(leadership),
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

  private FaultOccurrence injectFault(
      Injection injection, NodeFaults nodeFaults, LongSupplier runClock, Consumer<Event> history)
      throws IOException, InterruptedException {
    String name = injection.name();
    FaultSpec.Action action = injection.action();
    if (action instanceof ProducerAction producerAction) {
      return hangingTransactions.injectFault(name, producerAction, runClock, history);
    }
    if (action instanceof FaultSpec.Traffic traffic) {
      return backgroundTraffic.injectTraffic(injection, traffic, runClock);
    }
    if (action.impairsLoad()) {
      // The load processes inject it themselves.
      return new FaultOccurrence(
          name,
          action.toString(),
          injection.startNanos(),
          injection.getEndNanos(),
          unaffectedFilter.selectAvoidingProducers(injection));
    }
    if (action instanceof FaultSpec.ExternalAction) {
      List<Integer> nodeIds = injection.spec().drawNodeIds(client, Set.of(), injection.random());
      stoppedNodeIds.addAll(nodeIds);
      nodeIds.forEach(
          nodeId ->
              outages.addPossibleOutage(nodeId, injection.startNanos(), injection.getEndNanos()));
      return new FaultOccurrence(
          name,
          "External fault on nodes " + nodeIds,
          injection.startNanos(),
          injection.getEndNanos(),
          unaffectedFilter.selectAvoidingNodes(Set.copyOf(nodeIds)));
    }
    Map<Integer, Fault> faults =
        injection
            .spec()
            .drawFaults(action, client, nodeFaults.getDownNodeIds(), injection.random());
    stoppedNodeIds.addAll(Maps.filterValues(faults, Fault::endsProcess).keySet());
    Predicate<CheckoutSummary> isUnaffected = unaffectedFilter.selectAvoidingNodes(faults.keySet());
    long durationMillis = Math.max(1, NANOSECONDS.toMillis(injection.durationNanos()));
    if (!(action instanceof FaultSpec.RollingRestart restart)) {
      return nodeFaults.injectFaults(name, faults, durationMillis, isUnaffected);
    }
    List<Integer> restartedIds = new ArrayList<>();
    for (int nodeId : faults.keySet()) {
      if (runClock.getAsLong() < workload.getLoadDuration().toNanos()) {
        nodeFaults.injectFaults(
            name, Map.of(nodeId, new Fault.Stop()), durationMillis, isUnaffected);
        restartedIds.add(nodeId);
        NANOSECONDS.sleep(restart.interval().toNanos());
      }
    }
    return new FaultOccurrence(
        name,
        "Rolling restart of nodes " + restartedIds,
        injection.startNanos(),
        runClock.getAsLong(),
        isUnaffected);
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
