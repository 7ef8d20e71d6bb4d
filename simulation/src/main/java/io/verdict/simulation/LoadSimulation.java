package io.verdict.simulation;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.ErrorCode;
import io.verdict.simulation.LoadStatistics.Interval;
import io.verdict.simulation.load.LoadPlan;
import io.verdict.simulation.load.LoadResult;
import io.verdict.simulation.load.LoadResult.Criterion;
import io.verdict.simulation.load.LoadResult.Failure;
import io.verdict.simulation.load.Phase;
import io.verdict.testkit.history.CheckResult;
import io.verdict.testkit.history.HistoryChecker;
import io.verdict.testkit.history.Violation;
import io.verdict.testkit.simulator.ProcessResources;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Runs one seed of a {@link LoadPlan}: founds a cluster, runs the phases, lets the cluster finish
 * at its real speed, and checks the phases and the history. Start it through {@link LoadRunner}.
 */
final class LoadSimulation {
  private static final Duration STARTUP_TIMEOUT = Duration.ofSeconds(45);
  private static final Duration FETCH_SESSION_DELAY = Duration.ofMillis(500);
  private static final Duration IDLE_PERIOD = Duration.ofSeconds(2);

  /** For the last checkouts, before the nodes get their real speed and retries end. */
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(2);

  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration INSPECTION_INTERVAL = Duration.ofMillis(250);

  /** The collector and the libraries need the rest. */
  private static final double MAX_HEAP_FRACTION = 0.85;

  private static final Set<Violation> TIME_LIMITS =
      Set.of(Violation.LATE_ANSWER, Violation.LATE_RESOLUTION, Violation.STALLED_READER);

  private final LoadPlan plan;
  private final RunContext context;
  private final SimulatedCluster cluster;
  private final LoadStatistics statistics;
  private final LoadFaults faults;
  private final List<Failure> failures = new ArrayList<>();

  /** Null unless the plan has probes or a phase of lookups. */
  private @Nullable LoadQueries queries;

  // In simulated checkouts per second.
  private double peakRate;
  private double previousRate;

  private LoadSimulation(LoadPlan plan, long seed) {
    this.plan = plan;
    context = new RunContext(seed, null);
    context.valueSizes = plan.valueSizes();
    cluster = LoadCluster.createCluster(context, plan);
    statistics = new LoadStatistics(context, cluster, plan.scale());
    faults = new LoadFaults(context, cluster);
  }

  static LoadResult runPlan(LoadPlan plan, long seed) {
    LoadSimulation simulation = new LoadSimulation(plan, seed);
    try {
      simulation.runLoad();
    } catch (AssertionError | RuntimeException violation) {
      simulation.failures.add(new Failure(Criterion.SAFETY, violation.toString()));
    }
    return new LoadResult(
        seed,
        plan.scale(),
        (long) (simulation.peakRate * plan.scale()),
        simulation.statistics.createReport(),
        simulation.failures,
        Long.toHexString(simulation.context.simulator.getTraceHash()));
  }

  private void runLoad() {
    startCluster();
    LoadWorkload workload = new LoadWorkload(context, cluster, plan, statistics);
    if (plan.options().contains(LoadPlan.Option.QUERY_PROBES)
        || plan.phases().stream().anyMatch(phase -> phase.kind() == Phase.Kind.LOOKUPS)) {
      queries = new LoadQueries(context, cluster, statistics);
    }
    KafkaReader reader = startReader(workload);
    context.waitUntil("the producers are open", STARTUP_TIMEOUT, workload::areProducersOpen);
    context.simulator.runFor(FETCH_SESSION_DELAY);
    forEachNode(ProcessResources::startIdlePeriod);
    context.simulator.runFor(IDLE_PERIOD);
    forEachNode(resources -> resources.setScale(plan.scale(), IDLE_PERIOD));

    HeapMonitor heaps =
        new HeapMonitor(cluster.nodes, plan.scale(), node -> LoadCluster.getHeapBytes(plan, node));
    statistics.startFirstInterval();
    for (Phase phase : plan.phases()) {
      if (!runPhase(phase, workload, heaps)) {
        break;
      }
    }

    workload.stopArrivals();
    if (queries != null) {
      queries.stopQueries();
    }
    context.simulator.tryRunUntil(workload::isIdle, GRACE_PERIOD);
    workload.stopRetries();
    forEachNode(ProcessResources::resetScale);
    context.waitUntil(
        "every call has returned",
        DRAIN_TIMEOUT,
        () -> workload.isIdle() && (queries == null || queries.isIdle()));
    context.waitUntil(
        "the reader reaches the end", DRAIN_TIMEOUT, () -> reader.hasReachedEnd(cluster));
    workload.reportCheckouts();
    failures.addAll(
        LoadCriteria.checkPhases(plan.phases(), statistics.getIntervals(), plan.scale()));
    checkHistory();
  }

  private void startCluster() {
    SafetyMonitor monitor = new SafetyMonitor(context, cluster, INSPECTION_INTERVAL);
    context
        .simulator
        .getNetwork()
        .setInterceptor(
            (sourceHost, targetHost, message) -> {
              monitor.inspectMessage(message);
              return faults.drawMessageDelayNanos();
            });
    cluster.startNodes();
    if (plan.options().contains(LoadPlan.Option.COLD_START)) {
      forEachNode(ProcessResources::discardCompiledCode);
    }
    context.waitUntil(
        "all brokers are registered",
        STARTUP_TIMEOUT,
        () -> cluster.getMetadata().getBrokers().size() == cluster.brokers.size());
    Resolver admin = new Resolver(context, cluster, "admin");
    for (String topic : Topics.PERMANENT) {
      admin.performOperation(
          Topics.createOperation(topic, cluster.plan.partitionCount()), ErrorCode.TOPIC_EXISTS);
    }
    context.waitUntil(
        "the topics are replicated",
        STARTUP_TIMEOUT,
        () -> admin.isIdle() && cluster.isFullyReplicated());
  }

  private KafkaReader startReader(LoadWorkload workload) {
    List<TopicPartition> partitions = new ArrayList<>();
    for (String topic : Topics.PERMANENT) {
      for (int index = 0; index < cluster.plan.partitionCount(); index++) {
        partitions.add(new TopicPartition(topic, index));
      }
    }
    KafkaProtocolClient client =
        new KafkaProtocolClient(context, cluster, "consumer", /* isJava= */ true);
    client.requestTimeout = Duration.ofSeconds(30);
    // The scale multiplies the cost of each fetch, so the consumer must fetch less often.
    Duration fetchInterval = Duration.ofMillis(Math.min(2 + plan.scale() / 2, 20));
    return new KafkaReader(client, 0, partitions, fetchInterval, workload::recordDelivery);
  }

  /** Returns false if a node has run out of memory. */
  private boolean runPhase(Phase phase, LoadWorkload workload, HeapMonitor heaps) {
    startPhase(phase, workload);
    for (int second = 0; second < phase.seconds(); second++) {
      context.simulator.runFor(Duration.ofSeconds(1));
      SimulatedNode node = heaps.sampleNodes();
      statistics.endInterval(phase.kind(), heaps.getEstimatedBytes(node));
      if (heaps.getUsedFraction(node) > MAX_HEAP_FRACTION) {
        failures.add(
            new Failure(
                Criterion.HEAP,
                "Second %d: %s retains %d MiB of a heap of %d MiB"
                    .formatted(
                        statistics.getIntervals().size(),
                        node,
                        heaps.getEstimatedBytes(node) >> 20,
                        LoadCluster.getHeapBytes(plan, node) >> 20)));
        return false;
      }
    }
    if (phase.kind() == Phase.Kind.PEAK) {
      List<Interval> intervals = statistics.getIntervals();
      peakRate =
          LoadCriteria.computePeakRate(
              intervals.subList(intervals.size() - phase.seconds(), intervals.size()));
    }
    return true;
  }

  private void startPhase(Phase phase, LoadWorkload workload) {
    double startRate = previousRate;
    double rate = phase.isRelativeToPeak() ? phase.rate() * peakRate : phase.rate() / plan.scale();
    boolean isLookupRate = phase.kind() == Phase.Kind.LOOKUPS;
    previousRate = isLookupRate ? startRate : rate;
    if (queries != null) {
      queries.setLookupRate(isLookupRate ? rate : 0);
    }
    long startNanos = context.getNowNanos();
    switch (phase.kind()) {
      case PEAK -> workload.startClosedLoop();
      case RAMP ->
          workload.startOpenLoop(
              () -> {
                double progress = (context.getNowNanos() - startNanos) / 1e9 / phase.seconds();
                return startRate + (rate - startRate) * progress;
              });
      case LOOKUPS -> workload.startOpenLoop(() -> startRate);
      case STEADY, OVERLOAD, STALL, STORM, FAILURES, RECOVERY -> workload.startOpenLoop(() -> rate);
    }
    faults.startPhase(phase);
  }

  private void checkHistory() {
    CheckResult result = HistoryChecker.checkHistory(context.history);
    for (CheckResult.Finding finding : result.findings()) {
      failures.add(
          new Failure(
              TIME_LIMITS.contains(finding.violation()) ? Criterion.TIME_LIMIT : Criterion.SAFETY,
              "%d times %s, such as: %s"
                  .formatted(finding.count(), finding.violation(), finding.examples().get(0))));
    }
  }

  private void forEachNode(Consumer<ProcessResources> action) {
    cluster.nodes.forEach(node -> action.accept(requireNonNull(node.getProcess().getResources())));
  }
}
