package io.verdict.simulation;

import io.verdict.server.controller.ControllerConfig;
import io.verdict.server.coordinator.CoordinatorConfig;
import io.verdict.server.node.ComponentConfigs;
import io.verdict.server.partition.BrokerConfig;
import io.verdict.server.raft.RaftConfig;
import io.verdict.server.runtime.MemoryConfig;
import io.verdict.server.runtime.MemoryUse;
import io.verdict.server.wal.StorageConfig;
import java.time.Duration;
import java.util.List;

/**
 * The shape and settings of a simulated cluster.
 *
 * @param sharedNodeCount the number of controllers that are brokers too
 * @param partitionCount the number of partitions of each topic
 */
record ClusterPlan(
    int controllerCount,
    int brokerCount,
    int sharedNodeCount,
    int shardCount,
    int partitionCount,
    ComponentConfigs components) {
  private static final int KIB = 1 << 10;

  /** Returns a plan with separate roles and the default timeouts. */
  static ClusterPlan createDefault(int controllerCount, int brokerCount, int partitionCount) {
    return new ClusterPlan(
        controllerCount,
        brokerCount,
        0,
        3,
        partitionCount,
        new ComponentConfigs(
            StorageConfig.createForHeap(0),
            RaftConfig.DEFAULT,
            ControllerConfig.DEFAULT,
            CoordinatorConfig.DEFAULT,
            BrokerConfig.DEFAULT));
  }

  /** Draws limits small enough that a run of a few thousand transactions reaches them. */
  static ClusterPlan drawPlan(RunContext context) {
    int controllerCount = context.drawElement(List.of(1, 3, 3, 3, 3, 5, 5));
    return new ClusterPlan(
        controllerCount,
        context.random.nextInt(3, 6),
        Math.min(controllerCount, context.drawElement(List.of(0, 0, 1, 3))),
        context.random.nextInt(1, 4),
        context.random.nextInt(1, 4),
        new ComponentConfigs(
            drawStorageConfig(context),
            drawRaftConfig(context),
            drawControllerConfig(context),
            drawCoordinatorConfig(context),
            drawBrokerConfig(context),
            drawMemoryConfig(context)));
  }

  ClusterPlan withComponents(ComponentConfigs configs) {
    return new ClusterPlan(
        controllerCount, brokerCount, sharedNodeCount, shardCount, partitionCount, configs);
  }

  int getNodeCount() {
    return controllerCount + brokerCount - sharedNodeCount;
  }

  private static StorageConfig drawStorageConfig(RunContext context) {
    return new StorageConfig(
        context.drawElement(List.of(4, 16, 64)) * KIB,
        context.drawElement(List.of(16, 64, 256)) * KIB,
        context.drawDuration(1_000, 30_000),
        context.random.nextInt(1, 5),
        context.drawElement(List.of(32, 128, 512)) * KIB,
        context.drawElement(List.of(1, 4)) * KIB,
        context.drawElement(List.of(2, 8, 32)) * KIB,
        512,
        1024 * KIB);
  }

  private static RaftConfig drawRaftConfig(RunContext context) {

    return new RaftConfig(
        context.drawDuration(3_000, 30_000).toNanos(),
        context.drawElement(List.of(1, 4, 1024)) * KIB,
        context.drawElement(List.of(8, 8192)) * KIB,
        context.drawElement(List.of(64, 16_384)) * KIB,
        context.drawElement(List.of(32, 65_536)) * KIB,
        context.drawElement(List.of(512, 65_536)) * KIB);
  }

  private static ControllerConfig drawControllerConfig(RunContext context) {
    ControllerConfig defaults = ControllerConfig.DEFAULT;
    return new ControllerConfig(
        context.drawDuration(2_000, 30_000),
        context.random.nextInt(1, 5),
        defaults.maxClusterVersion(),
        /* minBalancedWriteRate= */ 1,
        context.drawElement(List.of(1, defaults.minBrokersPerWithdrawal())),
        defaults.rackPreference());
  }

  private static CoordinatorConfig drawCoordinatorConfig(RunContext context) {
    CoordinatorConfig defaults = CoordinatorConfig.DEFAULT;
    boolean keysExpire = context.drawEvent(0.4);
    return new CoordinatorConfig(
        keysExpire ? Duration.ofSeconds(30) : defaults.keyRetention(),
        keysExpire ? context.drawDuration(2_000, 20_000) : defaults.resolveWindow(),
        context.drawEvent(0.5)
            ? context.drawDuration(2_000, 20_000)
            : defaults.producerIdleTimeout(),
        defaults.maxOpenProducers(),
        context.drawElement(List.of(32, defaults.maxPendingRequests())),
        context.drawElement(List.of(1, 16, 1024)) * KIB);
  }

  private static MemoryConfig drawMemoryConfig(RunContext context) {
    MemoryConfig config = MemoryConfig.DEFAULT;
    for (MemoryUse use : List.of(MemoryUse.WRITES, MemoryUse.SENT_VOTES, MemoryUse.VOTE_TALLIES)) {
      if (context.drawEvent(0.4)) {
        config = config.withLimit(use, context.drawElement(List.of(16, 64)) * KIB);
      }
    }
    return config;
  }

  private static BrokerConfig drawBrokerConfig(RunContext context) {
    BrokerConfig defaults = BrokerConfig.DEFAULT;
    return new BrokerConfig(
        context.drawElement(List.of(0, 0, 20, defaults.deferralDelayPercent())),
        context.drawDuration(100, 20_000),
        context.drawDuration(1_000, 60_000),
        defaults.idempotentProducerExpiration(),
        context.drawDuration(500, 5_000),
        context.drawElement(List.of(KIB, 8 * KIB, defaults.chunkBytes())),
        defaults.maxProducers(),
        context.drawElement(List.of(32, defaults.maxOpenTransactions())),
        context.drawEvent(0.3) ? 1 : defaults.minRelayBrokerCount());
  }
}
