package io.verdict.simulation;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.runtime.KeyValueStore;
import io.verdict.server.kafka.KafkaNode;
import io.verdict.server.node.ComponentConfigs;
import io.verdict.server.node.Node;
import io.verdict.server.node.NodeConfig;
import io.verdict.server.node.NodeConfig.Role;
import io.verdict.server.node.NodeEnvironment;
import io.verdict.server.node.NodeLoop;
import io.verdict.server.partition.Partition;
import io.verdict.server.raft.Replica;
import io.verdict.testkit.simulator.SimulatedDisk;
import io.verdict.testkit.simulator.SimulatedKeyValueStores;
import io.verdict.testkit.simulator.SimulatedMachine;
import io.verdict.testkit.simulator.SimulatedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** One machine: its disk, and the successive runs of a real {@link Node} on it. */
final class SimulatedNode {
  /** A change takes effect at the next start. */
  NodeConfig config;

  final SimulatedDisk disk;

  private final RunContext context;
  private ComponentConfigs components;

  /** The stores are not files of the disk, so {@link #countDiscardedLogs} ties them to its logs. */
  private Map<Long, SimulatedKeyValueStores> storesByGeneration = new TreeMap<>();

  private @Nullable SimulatedProcess process;
  private @Nullable Node runningNode;
  private @Nullable SimulatedMachine machine;
  private IntSupplier loopCounts;
  private long startNanos;

  private List<NodeLoop> loops = List.of();

  /** The causes of halts that the injected faults justify, as parts of exception texts. */
  private final Set<String> expectedHaltCauses = new TreeSet<>();

  /** A copy of a data directory. */
  record Backup(SimulatedDisk disk, Map<Long, SimulatedKeyValueStores> storesByGeneration) {}

  SimulatedNode(RunContext context, NodeConfig config, ComponentConfigs components) {
    this.context = context;
    this.config = config;
    this.components = components;
    this.disk = new SimulatedDisk(context.simulator);
    loopCounts = () -> context.random.nextInt(1, 4);
  }

  /** Gives the next processes costs, and the limits of {@code newMachine}. */
  void setMachine(SimulatedMachine newMachine) {
    machine = newMachine;
  }

  /** Replaces the random loop count of the next processes. */
  void setLoopCount(int loopCount) {
    loopCounts = () -> loopCount;
  }

  /** Sets the configuration of the next process. */
  void setComponents(ComponentConfigs newComponents) {
    components = newComponents;
  }

  int getNodeId() {
    return config.nodeId();
  }

  String getHost() {
    return config.listener().host();
  }

  boolean isController() {
    return config.roles().contains(Role.CONTROLLER);
  }

  boolean isBroker() {
    return config.roles().contains(Role.BROKER);
  }

  SimulatedProcess getProcess() {
    return requireNonNull(process);
  }

  KafkaNode getKafkaNode() {
    return requireNonNull(runningNode).getKafkaNode();
  }

  /** Returns the objects from which everything on the running process's heap is reachable. */
  List<Object> getHeapRoots() {
    List<Object> roots = getProcess().getHeapRoots();
    roots.add(requireNonNull(runningNode));
    return roots;
  }

  long getStartNanos() {
    return startNanos;
  }

  boolean isAlive() {
    return process != null && process.isAlive();
  }

  boolean isServing() {
    return isAlive() && !loops.isEmpty();
  }

  /** Returns no loops unless the node serves. */
  List<NodeLoop> getLoops() {
    return isAlive() ? loops : List.of();
  }

  /** Returns 0, which is no directory's id, until the running process has recovered. */
  long getDirectoryId() {
    NodeIdentity identity = process == null ? null : process.getIdentity();
    return identity == null ? 0 : identity.directoryId();
  }

  @Nullable NodeLoop findLoop(int groupId) {
    return isServing() ? loops.get(GroupIds.getLoopIndex(groupId, loops.size())) : null;
  }

  @Nullable Replica findReplica(int groupId) {
    NodeLoop loop = findLoop(groupId);
    return loop == null ? null : loop.raft().getReplica(groupId);
  }

  @Nullable Partition findPartition(int groupId) {
    NodeLoop loop = findLoop(groupId);
    return loop == null || loop.broker() == null ? null : loop.broker().getPartition(groupId);
  }

  /** Starts a process, with a new number of event loops, unless one is running. */
  void startProcess() {
    if (isAlive()) {
      return;
    }
    int loopCount = loopCounts.getAsInt();
    context.writeTrace("start %s, loopCount=%d", this, loopCount);
    SimulatedProcess started = context.simulator.startProcess(getHost(), loopCount, machine);
    process = started;
    startNanos = context.getNowNanos();
    loops = List.of();
    started.attachDisk(disk);
    started.setFatalErrorHandler(this::handleHalt);
    started.getLoops().get(0).execute(() -> startNode(started));
  }

  private void startNode(SimulatedProcess started) {
    KeyValueStore.Factory stores =
        shard ->
            storesByGeneration
                .computeIfAbsent(
                    countDiscardedLogs(),
                    generation -> new SimulatedKeyValueStores(context.random, context.simulator))
                .openStore(shard);
    Node node;
    try {
      node =
          Node.startNode(
              config,
              components,
              new NodeEnvironment(started, disk, started, stores, context.random, () -> 0));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    runningNode = node;
    context
        .simulator
        .getNetwork()
        .setSocketAcceptor(
            config.listener(), KafkaServerTransport.createAcceptor(node.getKafkaNode()));
    context.handleCompletion(
        node.getServingLoops(),
        (servingLoops, failure) -> {
          loops = requireNonNull(servingLoops);
          context.writeTrace("%s serves as %s", this, started.getIdentity());
        });
  }

  void killProcess() {
    context.writeTrace("kill %s", this);
    getProcess().kill();
  }

  void losePower() {
    context.writeTrace("power loss on %s", this);
    getProcess().losePower();
  }

  /** Permits halts whose causal chain mentions {@code cause}. Any other halt fails the run. */
  void expectHalt(String cause) {
    expectedHaltCauses.add(cause);
  }

  private void handleHalt(Throwable failure) {
    String causes = Throwables.getCausalChain(failure).toString();
    context.writeTrace("%s halted: %s", this, causes);
    String cause =
        expectedHaltCauses.stream()
            .filter(causes::contains)
            .findFirst()
            .orElseThrow(() -> new AssertionError(this + " halted: " + failure, failure));
    context.incrementCounter("halt: " + cause);
  }

  /** A real store is set aside with the logs. A new directory id alone keeps both. */
  private long countDiscardedLogs() {
    return disk.listFiles().stream()
        .filter(path -> path.matches("suspect-([^/]+/identity|group-0-[^/]+/checkpoint/current)"))
        .count();
  }

  Backup createBackup() {
    return new Backup(disk.createCopy(), copyStores(storesByGeneration));
  }

  void restoreBackup(Backup backup) {
    killProcess();
    disk.restoreFrom(backup.disk());
    storesByGeneration = copyStores(backup.storesByGeneration());
  }

  void eraseDisk() {
    restoreBackup(new Backup(new SimulatedDisk(context.simulator), Map.of()));
  }

  private static Map<Long, SimulatedKeyValueStores> copyStores(
      Map<Long, SimulatedKeyValueStores> source) {
    Map<Long, SimulatedKeyValueStores> copy = new TreeMap<>();
    source.forEach((generation, stores) -> copy.put(generation, stores.createCopy()));
    return copy;
  }

  @Override
  public String toString() {
    return getHost();
  }
}
