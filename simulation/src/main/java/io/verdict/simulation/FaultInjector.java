package io.verdict.simulation;

import io.verdict.protocol.message.ControllerMessage;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.testkit.simulator.SimulatedNetwork;
import io.verdict.testkit.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Draws and injects the faults of one run, and restarts the nodes that they stop. */
final class FaultInjector {
  private final RunContext context;
  private final SimulatedCluster cluster;
  private final CheckoutWorkload workload;
  private final SimulatedNetwork network;
  private final ActiveFaults faults;
  private final DiskDamage damage;
  private final List<FaultKind> kinds = new ArrayList<>();
  private final double maxIntervalMillis;
  private final double maxDurationMillis;

  /** Whether each fault lasts alone for longer than the time limits, which it then tests. */
  private final boolean isSequential;

  private final Set<Integer> restartingNodeIds = new TreeSet<>();

  /** The message types seen so far, which faults can aim at. */
  private final Set<Class<?>> messageTypes = new LinkedHashSet<>();

  private @Nullable Class<?> crashMessageType;
  private @Nullable Class<?> delayedMessageType;

  FaultInjector(
      RunContext context,
      SimulatedCluster cluster,
      CheckoutWorkload workload,
      ActiveFaults faults) {
    this.context = context;
    this.cluster = cluster;
    this.workload = workload;
    this.faults = faults;
    network = context.simulator.getNetwork();
    damage = new DiskDamage(context, cluster);
    double kindProbability = context.drawElement(List.of(0.15, 0.4, 1.0));
    while (kinds.size() < 2) {
      Stream.of(FaultKind.values())
          .filter(kind -> context.drawEvent(kindProbability))
          .forEach(kinds::add);
    }
    maxIntervalMillis = context.drawElement(List.of(1_000.0, 4_000.0, 15_000.0));
    maxDurationMillis = context.drawElement(List.of(2_000.0, 8_000.0, 30_000.0));
    isSequential = context.drawEvent(0.15);
    network.setDelay(Duration.ofNanos(20_000), context.drawDuration(0.1, 50));
    context.writeTrace("faults: %s", kinds);
  }

  /** Injects one fault, or ends all of them, and then lets some time pass. */
  void runStep() {
    if (isSequential) {
      Duration duration = context.drawDuration(12_000, 25_000);
      FaultKind kind = context.drawElement(kinds);
      injectFault(kind, drawNode(), duration);
      runFor(duration);
      if (kind == FaultKind.PRODUCER_PAUSE || kind == FaultKind.PRODUCER_ISOLATION) {
        runFor(Duration.ofSeconds(3)); // It may be the only producer.
      }
    } else if (context.drawEvent(maxIntervalMillis < 2_000 ? 0.03 : 0.1)) {
      endAllFaults();
      runFor(context.drawDuration(1_000, 6_000));
    } else {
      injectFault(
          context.drawElement(kinds), drawNode(), context.drawDuration(50, maxDurationMillis));
      runFor(context.drawDuration(20, maxIntervalMillis));
    }
  }

  void endAllFaults() {
    context.writeTrace("all faults end");
    faults.endAllFaults();
    crashMessageType = null;
    // The request that ends a drain may have overtaken the one that started it.
    cluster.getMetadata().getBrokers().stream()
        .filter(BrokerMetadata::draining)
        .forEach(broker -> submitOperation(new AdminOperation.DrainBroker(broker.nodeId(), false)));
    cluster.nodes.forEach(node -> node.disk.clearFaults());
    cluster.startNodes();
  }

  /** Returns the extra delay of a message that is being sent. */
  long interceptMessage(String sourceHost, Message message) {
    messageTypes.add(message.getClass());
    if (message.getClass().equals(crashMessageType)) {
      crashMessageType = null;
      for (SimulatedNode node : cluster.nodes) {
        if (node.getHost().equals(sourceHost)) {
          // Peers would not receive the message from a host without power.
          context.simulator.schedule(context.drawDuration(0.01, 2), () -> crashAndRestart(node));
        }
      }
    }
    return message.getClass().equals(delayedMessageType)
        ? context.drawDuration(1, 1_500).toNanos()
        : 0;
  }

  private void crashAndRestart(SimulatedNode node) {
    node.losePower();
    node.startProcess();
  }

  private void runFor(Duration duration) {
    Duration step = Duration.ofMillis(100);
    for (Duration left = duration; !left.isNegative(); left = left.minus(step)) {
      scheduleRestarts();
      context.simulator.runFor(Collections.min(List.of(left, step)));
    }
  }

  private void scheduleRestarts() {
    for (SimulatedNode node : cluster.nodes) {
      if (!node.isAlive() && restartingNodeIds.add(node.getNodeId())) {
        faults.addFault(
            isSequential ? Duration.ofSeconds(12) : context.drawDuration(5, maxDurationMillis),
            List.of(),
            () -> {
              restartingNodeIds.remove(node.getNodeId());
              node.startProcess();
            });
      }
    }
  }

  private SimulatedNode drawNode() {
    SimulatedNode leader = cluster.findLeader(context.drawElement(cluster.getGroupIds()));
    return leader != null && context.drawEvent(0.5) ? leader : context.drawElement(cluster.nodes);
  }

  private void injectFault(FaultKind kind, SimulatedNode node, Duration duration) {
    context.writeTrace("fault %s, target %s", kind, node);
    context.incrementCounter("fault " + kind);
    SimulatedProcess process = node.getProcess();
    switch (kind) {
      case KILL -> node.killProcess();
      case POWER_LOSS -> node.losePower();
      case MASS_POWER_LOSS ->
          context
              .drawElement(List.of(cluster.nodes, cluster.controllers, cluster.brokers))
              .forEach(SimulatedNode::losePower);
      case CRASH_DURING_DISK_OPERATION -> crashDuringDiskOperation(node);
      case CRASH_AFTER_MESSAGE -> crashMessageType = drawMessageType();
      case PAUSE -> {
        process.pause();
        faults.addFault(duration, List.of(node), process::resume);
      }
      case SCHEDULING_JITTER -> {
        process.setSchedulingJitter(context.drawDuration(5, 1_500));
        faults.addDelayFault(duration, () -> process.setSchedulingJitter(Duration.ZERO));
      }
      case DEPOSE_LEADERS ->
          node.getLoops()
              .forEach(loop -> loop.context().loop().execute(loop.raft()::deposeLeaders));
      case DISK_STALL -> stallDisk(node, duration);
      case SYNC_ERROR -> {
        node.expectHalt("Injected fsync error");
        node.disk.failNextSync();
      }
      case DISK_FULL -> fillDisk(node, duration);
      case DISK_WIPE, DISK_ROLLBACK, DISK_CORRUPTION -> damageDisk(kind, node);
      case CLOCK_STEP ->
          process.stepWallClock(Duration.ofSeconds(context.random.nextInt(-3_600, 3_600)));
      case CLOCK_DRIFT -> process.setClockRate(context.random.nextDouble(0.98, 1.02));
      case NODE_ISOLATION ->
          faults.addLinkFault(duration, List.of(node), () -> network.isolateHost(node.getHost()));
      case NETWORK_PARTITION -> partitionNetwork(duration);
      case CONTROLLER_CUT -> cutController(context.drawElement(cluster.controllers), duration);
      case LINK_DELAY -> delayLinks(node, duration);
      case MESSAGE_DELAY -> {
        // Nodes that act on old metadata are a source of races of their own.
        delayedMessageType =
            context.drawEvent(0.3) ? ControllerMessage.MetadataUpdate.class : drawMessageType();
        faults.addDelayFault(duration, () -> delayedMessageType = null);
      }
      case CONNECTION_RESET -> network.resetConnections(context.drawElement(listHosts()));
      case PRODUCER_KILL -> applyToProducer(SimulatedProducer::killProcess);
      case PRODUCER_PAUSE -> applyToProducer(producer -> producer.pauseProcess(duration));
      case PRODUCER_CLOSE -> applyToProducer(SimulatedProducer::closeClient);
      case PRODUCER_ISOLATION ->
          applyToProducer(
              producer ->
                  faults.addLinkFault(
                      duration, List.of(), () -> network.isolateHost(producer.process.getHost())));
      case PRODUCER_REPLACEMENT -> workload.producers.openReplacement();
      case REASSIGNMENT ->
          reassignPartition(
              drawTopic(),
              context.random.nextInt(cluster.plan.partitionCount()),
              context.random.nextInt(1, 4));
      case DRAIN -> drainBroker(context.drawElement(cluster.brokers), duration);
      case CLEANUP_POLICY_CHANGE ->
          submitOperation(
              new AdminOperation.ConfigureTopic(
                  drawTopic(),
                  Topics.createCompactionSettings(
                      context.drawElement(List.of("compact", "compact,delete", "delete"))),
                  List.of()));
      case TOPIC_RECREATION ->
          submitOperation(
              cluster.getMetadata().getTopic(Topics.TEMPORARY) == null
                  ? Topics.createOperation(Topics.TEMPORARY, cluster.plan.partitionCount())
                  : new AdminOperation.DeleteTopic(Topics.TEMPORARY));
    }
  }

  private String drawTopic() {
    return context.drawEvent(0.3) ? Topics.TEMPORARY : context.drawElement(Topics.PERMANENT);
  }

  private @Nullable Class<?> drawMessageType() {
    return messageTypes.isEmpty() ? null : context.drawElement(List.copyOf(messageTypes));
  }

  /** Half of the time the operation is one of a recovery. */
  private void crashDuringDiskOperation(SimulatedNode node) {
    if (context.random.nextBoolean()) {
      crashAndRestart(node);
    }
    node.disk.failAfterOperations(
        context.random.nextInt(40),
        context.random.nextBoolean() ? node::losePower : node::killProcess);
  }

  private void stallDisk(SimulatedNode node, Duration duration) {
    node.disk.stallFor(duration);
    faults.addFault(duration, List.of(node), () -> {});
  }

  /** Leaves less than the reserve. If another program takes that too, the node may halt. */
  private void fillDisk(SimulatedNode node, Duration duration) {
    node.expectHalt("No space left on device");
    long reserveBytes = cluster.plan.components().storage().reserveBytes();
    node.disk.limitUsableBytes(context.drawEvent(0.2) ? 0 : context.random.nextLong(reserveBytes));
    faults.addFault(duration, List.of(node), () -> node.disk.setCapacityBytes(1L << 40));
  }

  private void damageDisk(FaultKind kind, SimulatedNode candidate) {
    SimulatedNode node = damage.selectTarget(candidate);
    if (node == null) {
      return;
    }
    if (kind == FaultKind.DISK_WIPE) {
      damage.eraseDisk(node);
      return;
    }
    endAllFaults();
    if (kind == FaultKind.DISK_ROLLBACK) {
      damage.rollBackDisk(node);
    } else {
      damage.corruptDisk(node);
    }
  }

  private List<String> listHosts() {
    List<String> hosts = new ArrayList<>();
    cluster.nodes.forEach(node -> hosts.add(node.getHost()));
    workload.producers.getProducers().forEach(producer -> hosts.add(producer.process.getHost()));
    workload.resolvers.forEach(resolver -> hosts.add(resolver.process.getHost()));
    return hosts;
  }

  private void partitionNetwork(Duration duration) {
    List<String> sources = new ArrayList<>();
    List<String> targets = new ArrayList<>();
    double bridgeProbability = context.drawElement(List.of(0.0, 0.3, 0.6));
    for (String host : listHosts()) {
      if (!context.drawEvent(bridgeProbability)) {
        (context.drawEvent(0.35) ? sources : targets).add(host);
      }
    }
    boolean isOneWay = context.drawEvent(0.3);
    context.writeTrace("  %s %s %s", sources, isOneWay ? "cannot send to" : "is cut from", targets);
    faults.addLinkFault(
        duration,
        cluster.nodes,
        () -> {
          if (isOneWay) {
            sources.forEach(source -> targets.forEach(target -> network.blockLink(source, target)));
          } else {
            network.partitionHosts(sources, targets);
          }
        });
  }

  private void cutController(SimulatedNode controller, Duration duration) {
    List<String> hosts =
        listHosts().stream()
            .filter(host -> context.drawEvent(0.6))
            .collect(Collectors.toCollection(ArrayList::new));
    cluster.controllers.forEach(node -> hosts.remove(node.getHost()));
    faults.addLinkFault(
        duration,
        List.of(controller),
        () -> network.partitionHosts(List.of(controller.getHost()), hosts));
  }

  private void delayLinks(SimulatedNode node, Duration duration) {
    Duration maxDelay = context.drawDuration(20, 2_000);
    List<String> hosts = listHosts().stream().filter(host -> context.drawEvent(0.7)).toList();
    faults.addLinkFault(
        duration,
        cluster.nodes,
        () ->
            hosts.forEach(
                host -> network.setLinkDelay(node.getHost(), host, Duration.ZERO, maxDelay)));
  }

  private void applyToProducer(Consumer<SimulatedProducer> fault) {
    List<SimulatedProducer> producers = workload.producers.getProducers();
    if (!producers.isEmpty()) {
      fault.accept(context.drawElement(producers));
    }
  }

  /** Moves a partition {@code moveCount} times in quick succession. */
  private void reassignPartition(String topic, int partitionIndex, int moveCount) {
    List<SimulatedNode> candidates = new ArrayList<>(cluster.brokers);
    int[] targetIds = new int[SimulatedCluster.REPLICATION_FACTOR];
    Arrays.setAll(
        targetIds,
        index -> candidates.remove(context.random.nextInt(candidates.size())).getNodeId());
    submitOperation(new AdminOperation.ReassignPartition(topic, partitionIndex, targetIds));
    if (moveCount > 1) {
      faults.addFault(
          context.drawDuration(100, 2_000),
          List.of(),
          () -> reassignPartition(topic, partitionIndex, moveCount - 1));
    }
  }

  private void drainBroker(SimulatedNode broker, Duration duration) {
    submitOperation(new AdminOperation.DrainBroker(broker.getNodeId(), true));
    faults.addFault(
        duration,
        List.of(),
        () -> {
          submitOperation(new AdminOperation.DrainBroker(broker.getNodeId(), false));
          submitOperation(new AdminOperation.Rebalance(true));
        });
  }

  /** Submits it once; the cluster may refuse it. */
  private void submitOperation(AdminOperation operation) {
    context.writeTrace("  %s", operation);
    context.handleCompletion(
        context.drawElement(workload.resolvers).admin.performOperationAsync(operation),
        (unused, failure) -> {
          if (failure == null) {
            context.incrementCounter("operation " + operation.getClass().getSimpleName());
          }
        });
  }
}
