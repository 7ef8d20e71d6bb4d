package io.verdict.simulation;

import io.verdict.server.node.ComponentConfigs;
import io.verdict.server.runtime.MemoryConfig;
import io.verdict.server.wal.StorageConfig;
import io.verdict.simulation.load.LoadPlan;
import io.verdict.simulation.load.Setup;
import io.verdict.testkit.simulator.SimulatedMachine;
import io.verdict.testkit.simulator.SimulatedMachine.Specification;
import java.time.Duration;
import java.util.Map;

/** Creates the cluster of a {@link LoadPlan}: default settings, on the hardware of its setup. */
final class LoadCluster {
  private static final int SHARD_COUNT = 5;

  /** The lower of the limits that were measured on separate virtual machines. */
  private static final int PACKETS_PER_SECOND = 30_000;

  private static final Duration PACKET_COST = Duration.ofNanos(55_000);

  private LoadCluster() {}

  static SimulatedCluster createCluster(RunContext context, LoadPlan plan) {
    Setup setup = plan.setup();
    SimulatedCluster cluster =
        new SimulatedCluster(
            context,
            new ClusterPlan(
                setup.controllerCount,
                setup.brokerCount,
                0,
                SHARD_COUNT,
                getPartitionsPerTopic(plan),
                ComponentConfigs.DEFAULT));
    boolean sharesMachine = setup.sharedCoreCount > 0;
    SimulatedMachine sharedMachine =
        new SimulatedMachine(
            context.simulator,
            new Specification(
                setup.sharedCoreCount, Integer.MAX_VALUE, Duration.ZERO, Duration.ofMillis(30)));
    for (SimulatedNode node : cluster.nodes) {
      Setup.NodeSize size = node.isController() ? setup.controller : setup.broker;
      node.setMachine(
          sharesMachine ? sharedMachine : createMachine(context, node, size.coreCount()));
      node.setLoopCount(size.loopCount());
      node.setComponents(createComponents(getHeapBytes(plan, node), plan.scale()));
    }
    if (sharesMachine) {
      context.simulator.getNetwork().setDelay(Duration.ofNanos(10_000), Duration.ofNanos(50_000));
    } else {
      context.simulator.getNetwork().setDelay(Duration.ofMillis(1), Duration.ofNanos(1_500_000));
    }
    return cluster;
  }

  /** Returns a machine for one node, with the pacing limit that a server has on its own machine. */
  static SimulatedMachine createMachine(RunContext context, SimulatedNode node, int coreCount) {
    Duration maxPacingInterval = Duration.ofMillis(node.isController() ? 1 : 3);
    return new SimulatedMachine(
        context.simulator,
        new Specification(coreCount, PACKETS_PER_SECOND, PACKET_COST, maxPacingInterval));
  }

  static long getHeapBytes(LoadPlan plan, SimulatedNode node) {
    return (long) (node.isController() ? plan.setup().controller.heapMib() : plan.brokerHeapMib())
        << 20;
  }

  /** Returns a multiple of the brokers' loops, since few partitions would load them unevenly. */
  private static int getPartitionsPerTopic(LoadPlan plan) {
    int scale = plan.options().contains(LoadPlan.Option.UNSCALED_PARTITIONS) ? 1 : plan.scale();
    int loopCount = plan.setup().brokerCount * plan.setup().broker.loopCount();
    double partitionsPerLoop =
        (double) plan.partitionCount() / Topics.PERMANENT.size() / scale / loopCount;
    return loopCount * (int) Math.max(1, Math.round(partitionsPerLoop));
  }

  /**
   * The buffers and budgets that follow the heap shrink by the scale, as the bytes that fill them
   * do.
   */
  private static ComponentConfigs createComponents(long heapBytes, int scale) {
    StorageConfig storage = StorageConfig.createForHeap(heapBytes);
    ComponentConfigs defaults = ComponentConfigs.DEFAULT;
    return new ComponentConfigs(
        new StorageConfig(
            storage.walFileBytes() / scale,
            storage.checkpointBytes() / scale,
            storage.checkpointInterval(),
            storage.snapshotsPerIteration(),
            storage.cacheBytes() / scale,
            storage.chunkBytes(),
            storage.segmentBytes(),
            storage.indexIntervalBytes(),
            storage.reserveBytes()),
        defaults.raft(),
        defaults.controller(),
        defaults.coordinator(),
        defaults.broker(),
        new MemoryConfig(
            heapBytes / scale, Map.of(), MemoryConfig.DEFAULT.creditPoolBytes() / scale));
  }
}
