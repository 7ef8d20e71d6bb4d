package io.verdict.simulation;

import com.google.common.base.Throwables;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.log.GroupIds;
import io.verdict.server.partition.Partition;
import io.verdict.server.partition.compaction.PartitionCleaner;
import io.verdict.server.runtime.MemoryUse;
import io.verdict.testkit.history.CheckResult;
import io.verdict.testkit.history.Event;
import io.verdict.testkit.history.Event.Api;
import io.verdict.testkit.history.Event.Delivery;
import io.verdict.testkit.history.Event.Result;
import io.verdict.testkit.history.HistoryChecker;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one seed: a cluster is founded and serves checkouts under faults, the faults end, and the
 * cluster must recover in time and account for every answer that it gave.
 */
public final class ClusterSimulation {
  private static final Duration MIN_FAULT_DURATION = Duration.ofSeconds(60);
  private static final Duration MAX_FAULT_DURATION = Duration.ofMinutes(10);
  private static final int MIN_COMMITS_UNDER_FAULTS = 30;
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(15);

  /** The longest transaction timeout of a {@link ProducerPool}, plus the promised 15 s. */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(25);

  /** How far a follower may trail its leader during a compaction pass. */
  private static final Duration MAX_COMPACTION_LAG = Duration.ofSeconds(1);

  /** For the passes that are running when {@link #READ_TIMEOUT} ends. */
  private static final Duration COMPACTION_TIMEOUT = Duration.ofSeconds(25);

  /** The other seeds keep the interleavings that only instantaneous iterations have. */
  private static final double COST_PROBABILITY = 0.5;

  private static final double AUDIT_PROBABILITY = 0.2;
  private static final double KAFKA_PROBABILITY = 0.5;
  private static final double COMPACTION_PROBABILITY = 0.3;
  private static final double PARTIAL_FAILURE_PROBABILITY = 0.3;

  private static final List<String> CHECKOUT_TOPICS =
      List.of(Topics.PERMANENT.get(0), Topics.PERMANENT.get(1), Topics.TEMPORARY);

  /** The budgets that idle producers and readers keep using. */
  private static final EnumSet<MemoryUse> LASTING_MEMORY_USES =
      EnumSet.of(
          MemoryUse.SEQUENCES,
          MemoryUse.CONSUMER_OFFSETS,
          MemoryUse.JOINING_MEMBERS,
          MemoryUse.OPEN_PRODUCERS,
          MemoryUse.OPEN_TRANSACTIONS,
          MemoryUse.PRODUCER_CHECKS,
          MemoryUse.REMOTE_CLIENTS,
          MemoryUse.KAFKA_REQUESTS,
          MemoryUse.KAFKA_SESSIONS,
          MemoryUse.KAFKA_RESPONSES);

  final RunContext context;
  final SimulatedCluster cluster;
  final CheckoutWorkload workload;
  final KafkaWorkload kafka;
  final ActiveFaults faults;

  final SafetyMonitor monitor;
  final CompactionWorkload compaction;
  private final List<SimulatedReader> readers = new ArrayList<>();

  /** The records of {@link Topics#TEMPORARY}, which are not part of the history. */
  private final List<Delivery> temporaryDeliveries = new ArrayList<>();

  ClusterSimulation(RunContext context, ClusterPlan plan) {
    this(context, plan, /* hasCosts= */ false);
  }

  /** With {@code hasCosts}, each node runs on a machine with few cores. */
  private ClusterSimulation(RunContext context, ClusterPlan plan, boolean hasCosts) {
    this.context = context;
    context.writeTrace("%s", plan);
    cluster = new SimulatedCluster(context, plan);
    if (hasCosts) {
      context.incrementCounter("seeds with costs");
      cluster.nodes.forEach(
          node ->
              node.setMachine(
                  LoadCluster.createMachine(context, node, context.random.nextInt(1, 3))));
    }
    monitor = new SafetyMonitor(context, cluster);
    workload = new CheckoutWorkload(context, cluster);
    kafka = new KafkaWorkload(context, cluster, workload);
    faults = new ActiveFaults(context, cluster);
    compaction = new CompactionWorkload(context, cluster, workload);
    startReader(/* readsFollowers= */ false);
    setInterceptor((sourceHost, targetHost, message) -> 0);
    cluster.startNodes();
    for (String topic : CHECKOUT_TOPICS) {
      workload
          .resolvers
          .get(0)
          .performOperation(
              Topics.createOperation(topic, plan.partitionCount()), ErrorCode.TOPIC_EXISTS);
    }
  }

  /**
   * Runs {@code seed} on the calling thread.
   *
   * @param traceOutput receives each fault, leader change and history event, if it is not null
   * @param tracesMessages whether it receives each message too
   */
  public static SimulationResult runSeed(
      long seed, @Nullable Consumer<String> traceOutput, boolean tracesMessages) {
    RunContext context = new RunContext(seed, traceOutput);
    ClusterSimulation simulation =
        new ClusterSimulation(
            context, ClusterPlan.drawPlan(context), context.drawEvent(COST_PROBABILITY));
    String failure = null;
    try {
      simulation.runFaults(tracesMessages);
      simulation.checkRecovery();
      if (context.drawEvent(PARTIAL_FAILURE_PROBABILITY)) {
        AvailabilityCheck.checkAvailability(simulation);
      }
      simulation.auditAnswers();
      simulation.compaction.checkLatestValues(READ_TIMEOUT);
      simulation.checkHistory();
      simulation.checkMemoryIsReleased();
    } catch (AssertionError | RuntimeException violation) {
      failure = String.valueOf(violation.getMessage());
      context.writeTrace(
          "%s%s",
          Throwables.getStackTraceAsString(violation), simulation.cluster.describeReplicas());
    }
    return new SimulationResult(
        seed,
        failure,
        context.getNowNanos() / 1e9,
        simulation.workload.countCommittedCheckouts(),
        Long.toHexString(context.simulator.getTraceHash()),
        context.getCounters());
  }

  /** Lets {@code interceptor} delay messages, all of which the safety monitor sees first. */
  void setInterceptor(SimulatedNetwork.Interceptor interceptor) {
    context
        .simulator
        .getNetwork()
        .setInterceptor(
            (sourceHost, targetHost, message) -> {
              monitor.inspectMessage(message);
              return interceptor.interceptMessage(sourceHost, targetHost, message);
            });
  }

  boolean hasTopics() {
    return Topics.PERMANENT.stream().allMatch(name -> cluster.getMetadata().getTopic(name) != null);
  }

  void runFaults(boolean tracesMessages) {
    FaultInjector injector = new FaultInjector(context, cluster, workload, faults);
    setInterceptor(
        (sourceHost, targetHost, message) -> {
          if (tracesMessages) {
            context.writeTrace("%s -> %s %s", sourceHost, targetHost, message);
          }
          return injector.interceptMessage(sourceHost, message);
        });
    runFaultsUntil(injector, "the topics exist", this::hasTopics);
    workload.startArrivals();
    if (context.drawEvent(KAFKA_PROBABILITY)) {
      kafka.startClients();
    }
    if (context.drawEvent(COMPACTION_PROBABILITY)) {
      compaction.startClients();
    }
    long endNanos = context.getNowNanos() + MIN_FAULT_DURATION.toNanos();
    runFaultsUntil(
        injector,
        MIN_COMMITS_UNDER_FAULTS + " checkouts commit",
        () ->
            context.getNowNanos() >= endNanos
                && workload.countCommittedCheckouts() >= MIN_COMMITS_UNDER_FAULTS);
    injector.endAllFaults();
  }

  private void runFaultsUntil(FaultInjector injector, String goal, BooleanSupplier condition) {
    long deadlineNanos = context.getNowNanos() + MAX_FAULT_DURATION.toNanos();
    while (!condition.getAsBoolean()) {
      if (context.getNowNanos() > deadlineNanos) {
        throw new AssertionError("Timed out under faults waiting until " + goal);
      }
      injector.runStep();
    }
  }

  /**
   * Checks that a cluster without faults commits, releases its readers and restores its replicas.
   */
  void checkRecovery() {
    workload.stopArrivals();
    kafka.stopClients();
    compaction.stopClients();
    commitToAllPartitions();
    context.waitUntil(
        "every call has returned",
        Duration.ofSeconds(45),
        () -> workload.isIdle() && kafka.isIdle() && compaction.isIdle());
    startReader(/* readsFollowers= */ context.drawEvent(0.5));
    waitUntilConverged();
    context.waitUntil("the readers reach the end", READ_TIMEOUT, this::haveReadersReachedEnd);
  }

  /** A leaked reservation would make a node refuse work until it restarts. */
  private void checkMemoryIsReleased() {
    for (MemoryUse use : EnumSet.complementOf(LASTING_MEMORY_USES)) {
      for (SimulatedNode node : cluster.nodes) {
        context.waitUntil(
            "an idle node has released its budget " + use,
            READ_TIMEOUT,
            () ->
                node.getLoops().stream()
                    .allMatch(loop -> loop.context().getBudget(use).getUsedBytes() == 0));
      }
    }
  }

  private void startReader(boolean readsFollowers) {
    int readerId = readers.size();
    context.recordEvent(new Event.Subscription(context.createTimestamp(), readerId));
    SimulatedReader.Sink sink =
        (topicIndex, partitionIndex, record) -> {
          Delivery delivery =
              Topics.parseDelivery(
                  context, readerId, topicIndex, partitionIndex, record.offset(), record.value());
          if (topicIndex < Topics.PERMANENT.size()) {
            context.recordEvent(delivery);
          } else {
            temporaryDeliveries.add(delivery);
          }
        };
    readers.add(new SimulatedReader(context, cluster, CHECKOUT_TOPICS, readsFollowers, sink));
  }

  private boolean haveReadersReachedEnd() {
    return readers.stream().allMatch(SimulatedReader::hasReachedEnd) && kafka.hasReachedEnd();
  }

  private void commitToAllPartitions() {
    CheckoutAttempt.Script script =
        new CheckoutAttempt.Script(
            Api.TRANSACTION,
            Event.Intent.COMMIT,
            workload.listPermanentPartitions(),
            0,
            Duration.ZERO);
    SimulatedProducer producer =
        new SimulatedProducer(context, cluster.createClientConfig(), -1, -1, 10_000);
    Checkout checkout = workload.createCheckout(/* isKeyed= */ false);
    context.waitUntil(
        "a transaction commits on all partitions",
        RECOVERY_TIMEOUT,
        () -> {
          cluster.startNodes();
          if (producer.isOpen()
              && !checkout.isCommitted()
              && checkout.attempts.stream().noneMatch(CheckoutAttempt::isPending)) {
            CheckoutAttempt attempt =
                new CheckoutAttempt(context, checkout, producer, script, ended -> {});
            producer.getLoop().execute(attempt::startAttempt);
          }
          return checkout.isCommitted();
        });
  }

  /**
   * Followers apply entries in batches while appends continue, so they trail their leader during a
   * compaction pass, which appends one chunk per round trip. A partition whose pass is running at
   * the deadline must have restored its replicas by then too, and must converge after the pass.
   */
  void waitUntilConverged() {
    long deadlineNanos = context.getNowNanos() + READ_TIMEOUT.toNanos();
    NavigableMap<Long, Map<Integer, Long>> samplesByNanos = new TreeMap<>();
    BooleanSupplier isRestored =
        () -> {
          if (hasConverged()) {
            return true;
          }
          sampleAppliedIndexes(samplesByNanos);
          return context.getNowNanos() >= deadlineNanos
              && cluster.isFullyReplicated()
              && cluster.getGroupIds().stream()
                  .allMatch(
                      groupId ->
                          hasEqualAppliedIndexes(groupId)
                              || (isCompacting(groupId) && isWithinLag(groupId, samplesByNanos)));
        };
    context.waitUntil("all replicas are restored", READ_TIMEOUT, isRestored);
    context.waitUntil(
        "all compaction passes have ended",
        COMPACTION_TIMEOUT,
        () -> {
          if (hasConverged()) {
            return true;
          }
          sampleAppliedIndexes(samplesByNanos);
          for (int groupId : cluster.getGroupIds()) {
            if (!hasEqualAppliedIndexes(groupId) && !isWithinLag(groupId, samplesByNanos)) {
              throw new AssertionError(
                  "A replica of groupId=%d lags by over %s".formatted(groupId, MAX_COMPACTION_LAG));
            }
          }
          return false;
        });
  }

  /** Returns whether every replica votes and has applied what its leader has. */
  private boolean hasConverged() {
    cluster.startNodes();
    return cluster.isFullyReplicated()
        && cluster.getGroupIds().stream().allMatch(this::hasEqualAppliedIndexes);
  }

  private boolean hasEqualAppliedIndexes(int groupId) {
    LongSummaryStatistics indexes = getAppliedIndexes(groupId);
    return indexes.getMin() == indexes.getMax();
  }

  /** Returns whether every replica has applied what any had {@link #MAX_COMPACTION_LAG} ago. */
  private boolean isWithinLag(int groupId, NavigableMap<Long, Map<Integer, Long>> samplesByNanos) {
    var sample = samplesByNanos.floorEntry(context.getNowNanos() - MAX_COMPACTION_LAG.toNanos());
    return sample != null
        && getAppliedIndexes(groupId).getMin()
            >= sample.getValue().getOrDefault(groupId, Long.MAX_VALUE);
  }

  private void sampleAppliedIndexes(Map<Long, Map<Integer, Long>> samplesByNanos) {
    Map<Integer, Long> maxIndexesByGroupId = new TreeMap<>();
    samplesByNanos.put(context.getNowNanos(), maxIndexesByGroupId);
    for (int groupId : cluster.getGroupIds()) {
      maxIndexesByGroupId.put(groupId, getAppliedIndexes(groupId).getMax());
    }
  }

  /** A host without a replica counts as -1. */
  private LongSummaryStatistics getAppliedIndexes(int groupId) {
    return cluster.getHosts(groupId).stream()
        .map(node -> node.findReplica(groupId))
        .mapToLong(replica -> replica == null ? -1 : replica.getAppliedIndex())
        .summaryStatistics();
  }

  boolean isCompacting(int groupId) {
    SimulatedNode leader = GroupIds.isPartition(groupId) ? cluster.findLeader(groupId) : null;
    Partition partition = leader == null ? null : leader.findPartition(groupId);
    PartitionCleaner cleaner = partition == null ? null : partition.getCleaner();
    return cleaner != null && cleaner.isPassRunning();
  }

  /**
   * Cuts the power of every machine, starts a bare majority of the controllers, and resolves from a
   * new client every attempt without a final answer and a sample of the others.
   */
  void auditAnswers() {
    workload.producers.stopProducers();
    cluster.nodes.forEach(SimulatedNode::losePower);
    faults.updateHistory();
    List<SimulatedNode> candidates = new ArrayList<>(cluster.controllers);
    while (candidates.size() > (cluster.controllers.size() - 1) / 2) {
      candidates.remove(context.random.nextInt(candidates.size())).startProcess();
    }
    Resolver auditor = new Resolver(context, cluster, "auditor");
    for (Checkout checkout : workload.getCheckouts()) {
      for (CheckoutAttempt attempt : checkout.attempts) {
        Result result = attempt.getProducerResult();
        if (result == null || result == Result.UNKNOWN || context.drawEvent(AUDIT_PROBABILITY)) {
          CheckoutWorkload.resolveAttempt(auditor, attempt);
        }
      }
    }
    context.waitUntil("a controller majority resolves", Duration.ofSeconds(10), auditor::isIdle);
    // Commits that were in flight when the readers reached the end are visible only now.
    cluster.startNodes();
    waitUntilConverged();
    context.waitUntil("the readers reach the end", READ_TIMEOUT, this::haveReadersReachedEnd);
  }

  void checkHistory() {
    faults.endIntervals();
    Set<Long> deliveredCheckoutIds = new HashSet<>();
    Set<List<Long>> deliveredAttempts = new HashSet<>();
    for (Event event : context.history.getEvents()) {
      if (event instanceof Delivery) {
        deliveredCheckoutIds.add(event.checkoutId());
        deliveredAttempts.add(List.of(event.checkoutId(), (long) event.attempt()));
      }
    }
    workload.getCheckouts().stream()
        .filter(checkout -> !deliveredCheckoutIds.contains(checkout.id))
        .forEach(Checkout::recordLateClosure);
    CheckResult result = HistoryChecker.checkHistory(context.history);
    if (!result.isPassed()) {
      throw new AssertionError(result.formatText());
    }
    for (Delivery delivery : temporaryDeliveries) {
      // Each record of the temporary topic must belong to a transaction that was delivered.
      if (!delivery.intact()
          || !deliveredAttempts.contains(
              List.of(delivery.checkoutId(), (long) delivery.attempt()))) {
        throw new AssertionError("An uncommitted record was delivered: " + delivery);
      }
    }
  }
}
