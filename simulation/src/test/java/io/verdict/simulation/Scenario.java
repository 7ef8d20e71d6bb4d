package io.verdict.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.FinalOutcome;
import io.verdict.protocol.message.ControllerMessage.AdminRequest;
import io.verdict.protocol.message.ControllerMessage.OrderedAdminRequest;
import io.verdict.protocol.message.GatewayMessage.OutcomeBatch;
import io.verdict.protocol.message.GatewayMessage.VoteBatch;
import io.verdict.protocol.message.TunnelMessage.OpenTunnel;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.metadata.ClusterDescription.Controller;
import io.verdict.server.controller.ControllerConfig;
import io.verdict.server.node.ComponentConfigs;
import io.verdict.server.node.NodeConfig;
import io.verdict.server.raft.RaftConfig;
import io.verdict.server.wal.StorageConfig;
import io.verdict.testkit.history.Event;
import io.verdict.testkit.history.Event.Api;
import io.verdict.testkit.history.Event.Result;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** A simulated cluster without random faults, for tests that script their own. */
final class Scenario {
  static final int TRANSACTION_TIMEOUT_MILLIS = 10_000;

  final RunContext context = new RunContext(1, null);
  final ClusterSimulation simulation;
  final SimulatedCluster cluster;
  final SimulatedNetwork network = context.simulator.getNetwork();

  /** Above the numbers that the producer pool uses. */
  private int nextProducerNumber = 1_000;

  Scenario(ClusterPlan plan) {
    this(plan, /* rackCount= */ 0);
  }

  private Scenario(ClusterPlan plan, int rackCount) {
    context.rackCount = rackCount;
    simulation = new ClusterSimulation(context, plan);
    cluster = simulation.cluster;
  }

  static Scenario startCluster(int controllerCount, int brokerCount, int partitionCount) {
    return startCluster(ClusterPlan.createDefault(controllerCount, brokerCount, partitionCount));
  }

  static Scenario startCluster(ClusterPlan plan) {
    return startCluster(plan, /* rackCount= */ 0);
  }

  static Scenario startCluster(ClusterPlan plan, int rackCount) {
    Scenario scenario = new Scenario(plan, rackCount);
    // The topics must not be placed before every broker has registered.
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            message instanceof AdminRequest || message instanceof OrderedAdminRequest
                ? SimulatedNetwork.Interceptor.DROP
                : 0);
    scenario.waitUntil(
        Duration.ofSeconds(20),
        () -> scenario.cluster.getMetadata().getBrokers().size() == plan.brokerCount());
    scenario.simulation.setInterceptor((source, target, message) -> 0);
    scenario.waitUntilReplicated();
    return scenario;
  }

  /** Gives each vote, push and answer the cost of a message. */
  void splitBatches() {
    network.splitBatches(
        message -> message instanceof VoteBatch || message instanceof OutcomeBatch);
  }

  /** Returns {@code plan} with controllers that stay at or below {@code clusterVersion}. */
  static ClusterPlan limitClusterVersion(ClusterPlan plan, int clusterVersion) {
    ComponentConfigs components = plan.components();
    ControllerConfig controller = components.controller();
    return plan.withComponents(
        components.withController(
            controller.withSettings(clusterVersion, controller.minBalancedWriteRate())));
  }

  /** Starts three nodes with both roles, whose WAL files and segments fill quickly. */
  static Scenario startClusterWithTinyStorage() {
    ComponentConfigs components = ComponentConfigs.DEFAULT.withStorage(StorageConfig.TINY);
    Scenario scenario = new Scenario(new ClusterPlan(3, 3, 3, 1, 1, components));
    scenario.waitUntilReplicated();
    return scenario;
  }

  /** Limits each append, and the entries in flight to a follower, to {@code maxBytes}. */
  static Scenario startClusterWithSmallAppends(int maxBytes) {
    return startClusterWithSmallAppends(3, maxBytes);
  }

  static Scenario startClusterWithSmallAppends(int brokerCount, int maxBytes) {
    ComponentConfigs defaults = ClusterPlan.createDefault(3, 3, 1).components();
    RaftConfig raft = defaults.raft();
    RaftConfig limited =
        new RaftConfig(
            raft.rebalanceDelayNanos(),
            maxBytes,
            maxBytes,
            raft.maxConnectionInFlightBytes(),
            raft.maxUncommittedBytes(),
            raft.catchUpBytesPerSecond());
    return startCluster(new ClusterPlan(3, brokerCount, 0, 1, 1, defaults.withRaft(limited)));
  }

  void waitUntilReplicated() {
    waitUntil(Duration.ofSeconds(20), () -> simulation.hasTopics() && cluster.isFullyReplicated());
  }

  void waitUntil(Duration timeout, BooleanSupplier condition) {
    context.waitUntil("the test's condition holds", timeout, condition);
  }

  void runFor(Duration duration) {
    context.simulator.runFor(duration);
  }

  /** Performs an admin operation, and lets the brokers learn of it. */
  void performOperation(AdminOperation operation) {
    var call = simulation.workload.resolvers.get(0).admin.performOperationAsync(operation);
    waitUntil(Duration.ofSeconds(10), call::isDone);
    call.join();
    runFor(Duration.ofMillis(300));
  }

  SimulatedProducer openProducer() {
    SimulatedProducer producer =
        new SimulatedProducer(
            context,
            cluster.createClientConfig(),
            nextProducerNumber++,
            -1,
            TRANSACTION_TIMEOUT_MILLIS);
    waitUntil(Duration.ofSeconds(10), producer::isOpen);
    return producer;
  }

  /** Starts a transaction that writes one record to each partition. */
  CheckoutAttempt startCheckout(SimulatedProducer producer, Api api, Event.Intent intent) {
    List<CheckoutAttempt.Target> targets = simulation.workload.listPermanentPartitions();
    int flushCount = intent == Event.Intent.COMMIT ? 0 : targets.size();
    return startCheckout(
        producer, new CheckoutAttempt.Script(api, intent, targets, flushCount, Duration.ZERO));
  }

  CheckoutAttempt startCheckout(SimulatedProducer producer, CheckoutAttempt.Script script) {
    Checkout checkout = simulation.workload.createCheckout(script.api().isKeyed());
    CheckoutAttempt attempt = new CheckoutAttempt(context, checkout, producer, script, ended -> {});
    producer.getLoop().execute(attempt::startAttempt);
    return attempt;
  }

  CheckoutAttempt commitTransaction(SimulatedProducer producer) {
    CheckoutAttempt attempt = startCheckout(producer, Api.TRANSACTION, Event.Intent.COMMIT);
    waitUntil(Duration.ofSeconds(10), () -> !attempt.isPending());
    assertThat(attempt.getProducerResult()).isEqualTo(Result.COMMITTED);
    return attempt;
  }

  /** Resolves the handle of {@code attempt} from a new client. */
  CompletableFuture<FinalOutcome> resolveHandle(CheckoutAttempt attempt) {
    return new Resolver(context, cluster, "resolver")
        .admin.resolveOutcomeAsync(requireNonNull(attempt.getHandle()));
  }

  /** Keeps the traffic of blocked links from taking a third node. It replaces the interceptor. */
  void disableRouting() {
    simulation.setInterceptor(
        (source, target, message) ->
            message instanceof OpenTunnel ? SimulatedNetwork.Interceptor.DROP : 0);
  }

  /** Restarts {@code node} with another value of the setting {@code controllers}. */
  void restartController(SimulatedNode node, List<Controller> controllers) {
    NodeConfig config = node.config;
    node.killProcess();
    node.config =
        new NodeConfig(
            config.nodeId(),
            config.roles(),
            controllers,
            config.listener(),
            config.advertisedListener(),
            config.rack(),
            config.shardCount(),
            config.timing());
    node.startProcess();
    runFor(Duration.ofSeconds(3));
  }

  void deposeLeaders() {
    for (SimulatedNode node : cluster.controllers) {
      node.getLoops().forEach(loop -> loop.context().loop().execute(loop.raft()::deposeLeaders));
    }
  }

  long getElectionCount() {
    return context.getCounters().get("elections");
  }

  /** Restarts all nodes, and checks recovery and the history as a seed does. */
  void checkPromises() {
    simulation.faults.endAllFaults();
    network.healLinks();
    simulation.checkRecovery();
    simulation.checkHistory();
  }
}
