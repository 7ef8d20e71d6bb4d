package io.verdict.server.controller;

import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.MetadataDelta.Change;
import io.verdict.protocol.metadata.PartitionChanges;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.net.Clock;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.Long2LongCounterMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Relieves a broker with far more traffic than its peers, usually that of a hot key, by making them
 * the preferred leaders of its other partitions. No data moves.
 *
 * <p>Every change lowers the higher of the two brokers' rates, so steady traffic causes no cycle.
 * The rates are those of the preferred leaders, so a failover causes no change.
 */
final class TrafficBalancer {
  private static final Logger LOG = LoggerFactory.getLogger(TrafficBalancer.class);
  private static final double MAX_RATE_RATIO = 1.5;
  private static final double NEGLIGIBLE_SHARE = 0.003;

  /** After a restart, these compile the broker's code before its hot partition returns. */
  private static final int MIN_PARTITION_COUNT = 5;

  private final Clock clock;
  private final ClusterMetadata metadata;
  private final BrokerLiveness liveness;
  private final PartitionTraffic traffic;
  private final ControllerConfig config;
  private Map<Integer, Long> imbalanceStartNanosByNodeId = Map.of();

  TrafficBalancer(
      Clock clock,
      ClusterMetadata metadata,
      BrokerLiveness liveness,
      PartitionTraffic traffic,
      ControllerConfig config) {
    this.clock = clock;
    this.metadata = metadata;
    this.liveness = liveness;
    this.traffic = traffic;
    this.config = config;
  }

  /** Must be called periodically, since an imbalance counts only once it has lasted. */
  List<Change> planChanges() {
    Long2LongCounterMap rates = traffic.sumRates(this::getPreferredId);
    long nowNanos = clock.getActiveNanos();
    updateImbalances(rates, nowNanos);
    PartitionChanges changes = new PartitionChanges();
    imbalanceStartNanosByNodeId.forEach(
        (nodeId, startNanos) -> {
          if (nowNanos - startNanos >= config.preferredLeaderDelay().toNanos() / 3) {
            moveLeadersFromBroker(nodeId, rates, changes);
          }
        });
    return changes.toChanges();
  }

  private void updateImbalances(Long2LongCounterMap rates, long nowNanos) {
    Map<Integer, Long> previousStarts = imbalanceStartNanosByNodeId;
    imbalanceStartNanosByNodeId = new TreeMap<>();
    if (metadata.isRebalancing()
        || !metadata.getPartitions().stream().allMatch(traffic::isMeasured)) {
      return;
    }
    long lowestRate =
        metadata.getBrokers().stream()
            .mapToLong(broker -> rates.get(broker.nodeId()))
            .min()
            .orElse(0);
    double minRate = Math.max(config.minBalancedWriteRate(), MAX_RATE_RATIO * lowestRate);
    for (PartitionMetadata partition : metadata.getPartitions()) {
      int nodeId = getPreferredId(partition);
      long rate = rates.get(nodeId);
      if (rate >= minRate
          && rate > MAX_RATE_RATIO * rates.get(findLeastLoadedId(partition, rates))) {
        imbalanceStartNanosByNodeId.put(nodeId, previousStarts.getOrDefault(nodeId, nowNanos));
      }
    }
  }

  /** Offers the busiest partitions first, so that few of them move. */
  private void moveLeadersFromBroker(
      int nodeId, Long2LongCounterMap rates, PartitionChanges changes) {
    long initialRate = rates.get(nodeId);
    List<PartitionMetadata> partitions =
        metadata.getPartitions().stream()
            .filter(partition -> getPreferredId(partition) == nodeId)
            .filter(partition -> traffic.getRate(partition) > NEGLIGIBLE_SHARE * initialRate)
            .sorted(Comparator.comparingLong(traffic::getRate).reversed())
            .toList();

    int movedCount = 0;
    for (PartitionMetadata partition : partitions) {
      int peerId = findLeastLoadedId(partition, rates);
      long rate = traffic.getRate(partition);
      // The margin keeps a hot partition from moving for a gain that is only noise.
      if (rates.get(peerId) + rate + rate / 2 < rates.get(nodeId)
          && partitions.size() - movedCount > MIN_PARTITION_COUNT) {
        ReassignmentPlanner.setTargets(
            changes, partition, NodeIds.createUnion(new int[] {peerId}, partition.targetNodeIds()));
        rates.addAndGet(nodeId, -rate);
        rates.addAndGet(peerId, rate);
        movedCount++;
      }
    }
    if (movedCount > 0) {
      LOG.info(
          "Broker {} is no longer the preferred leader of {} partitions, which lowers its writes from {} to {} per second",
          nodeId,
          movedCount,
          initialRate,
          rates.get(nodeId));
    }
  }

  /** Returns the preferred leader itself if no replica can replace it. */
  private int findLeastLoadedId(PartitionMetadata partition, Long2LongCounterMap rates) {
    return Arrays.stream(partition.targetNodeIds())
        .filter(nodeId -> !partition.isReassigning() && acceptsLeaderships(nodeId))
        .filter(nodeId -> getPriority(nodeId) == getPriority(getPreferredId(partition)))
        .boxed()
        .min(Comparator.comparingLong(nodeId -> rates.get(nodeId)))
        .orElse(getPreferredId(partition));
  }

  private boolean acceptsLeaderships(int nodeId) {
    BrokerMetadata broker = metadata.getBroker(nodeId);
    return broker != null && !broker.draining() && liveness.isHealthyFor(nodeId, 0);
  }

  private int getPriority(int nodeId) {
    return config.rackPreference().getPriority(metadata, nodeId);
  }

  private int getPreferredId(PartitionMetadata partition) {
    int[] nodeIds = partition.targetNodeIds();
    return nodeIds[config.rackPreference().selectLeaderIndex(metadata, nodeIds)];
  }
}
